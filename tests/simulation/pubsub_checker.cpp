#include "simulation/pubsub_checker.h"

#include <algorithm>
#include <functional>
#include <map>
#include <ranges>

#include "util/result.h"
#include "util/text.h"

namespace slotkv::simulation {
namespace {

class PubSubChecker {
 public:
  explicit PubSubChecker(const PubSubHistory& history) : history_(history) {
    for (const uint64_t number : history.committed_transactions) {
      commit_indexes_.emplace(number, commit_indexes_.size());
    }
  }

  std::vector<std::string> list_violations() {
    for (const SubscriberHistory& subscriber : history_.subscribers) {
      check_messages(subscriber);
      check_expiries(subscriber);
      check_transaction_gaps(subscriber);
      check_plain_gaps(subscriber);
    }
    for (const uint64_t number : history_.committed_transactions) {
      if (history_.is_complete && !history_.renewed_holds.contains(number) &&
          !expiry_shards_.contains(number)) {
        violations_.push_back(format_text("no subscriber received the expiry of hold {}", number));
      }
    }
    return violations_;
  }

 private:
  void require(bool condition, const SubscriberHistory& subscriber, std::string_view problem,
               uint64_t number) {
    if (!condition) {
      violations_.push_back(
          format_text("a subscriber on {} {}: number={} subscribe_time_ms={} first_number={}",
                      subscriber.machine_name, problem, number, subscriber.subscribe_time / 1ms,
                      subscriber.first_number));
    }
  }

  void check_messages(const SubscriberHistory& subscriber) {
    for (const std::vector<uint64_t>* numbers :
         {&subscriber.transaction_messages, &subscriber.shard_messages, &subscriber.plain_messages,
          &subscriber.expired_holds}) {
      std::set<uint64_t> received;
      for (const uint64_t number : *numbers) {
        require(received.insert(number).second, subscriber, "received a duplicate", number);
        require(numbers == &subscriber.plain_messages || commit_indexes_.contains(number),
                subscriber, "observed an uncommitted transaction", number);
        const auto message = history_.acknowledged_messages.find(number);
        require(numbers == &subscriber.expired_holds ||
                    message == history_.acknowledged_messages.end() ||
                    message->second.reply_time >= subscriber.subscribe_time,
                subscriber, "received a message from before its subscription", number);
      }
    }
    size_t last_index = 0;
    for (const uint64_t number : subscriber.shard_messages) {
      if (const auto entry = commit_indexes_.find(number); entry != commit_indexes_.end()) {
        require(std::exchange(last_index, entry->second) <= entry->second, subscriber,
                "received a shard message out of order", number);
      }
    }
  }

  void check_expiries(const SubscriberHistory& subscriber) {
    for (const uint64_t number : subscriber.expired_holds) {
      require(!history_.renewed_holds.contains(number), subscriber,
              "received the expiry of a renewed hold", number);
      require(!subscriber.shard_id ||
                  expiry_shards_.emplace(number, subscriber.shard_id).first->second ==
                      subscriber.shard_id,
              subscriber, "received an expiry that another shard has announced", number);
    }
  }

  static bool is_promised(const SubscriberHistory& subscriber, uint64_t number) {
    return subscriber.first_number != 0 && number >= subscriber.first_number;
  }

  void check_transaction_gaps(const SubscriberHistory& subscriber) {
    const auto promised = std::views::filter(std::bind_front(is_promised, std::cref(subscriber)));
    auto committed = history_.committed_transactions | promised;
    auto received = subscriber.transaction_messages | promised;
    if (const auto [expected, actual] = std::ranges::mismatch(committed, received);
        expected != committed.end()) {
      require(actual == received.end(), subscriber, "stayed connected across a gap", *expected);
      require(actual != received.end() || !subscriber.is_current, subscriber,
              "missed a committed message", *expected);
    }
  }

  // A message must precede each one of its shard that was sent after its reply.
  void check_plain_gaps(const SubscriberHistory& subscriber) {
    const std::vector<uint64_t>& numbers = subscriber.plain_messages;
    for (const auto& [number, message] : history_.acknowledged_messages) {
      if (!message.shard_id || !is_promised(subscriber, number)) {
        continue;
      }
      const auto is_later = [&](uint64_t other_number) {
        const auto other = history_.acknowledged_messages.find(other_number);
        return other != history_.acknowledged_messages.end() &&
               other->second.shard_id == message.shard_id &&
               other->second.send_time > message.reply_time;
      };
      const auto position = std::ranges::find(numbers, number);
      const bool has_gap = std::any_of(numbers.begin(), position, is_later);
      require(!has_gap, subscriber, "stayed connected across a gap", number);
      require(has_gap || position != numbers.end() || !subscriber.is_current, subscriber,
              "missed an acknowledged message", number);
    }
  }

  const PubSubHistory& history_;
  std::map<uint64_t, size_t> commit_indexes_;
  std::map<uint64_t, ShardId> expiry_shards_;
  std::vector<std::string> violations_;
};

}  // namespace

std::vector<std::string> check_pubsub_history(const PubSubHistory& history) {
  return PubSubChecker(history).list_violations();
}

}  // namespace slotkv::simulation
