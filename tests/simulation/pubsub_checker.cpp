#include "simulation/pubsub_checker.h"

#include <algorithm>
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
      check_completeness(subscriber);
      check_gaps(subscriber);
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
      violations_.push_back(format_text("a subscriber on {} {}: number={}", subscriber.machine_name,
                                        problem, number));
    }
  }

  void check_messages(const SubscriberHistory& subscriber) {
    for (const std::vector<uint64_t>* numbers :
         {&subscriber.transaction_messages, &subscriber.shard_messages,
          &subscriber.immediate_messages, &subscriber.expired_holds}) {
      std::set<uint64_t> received;
      for (const uint64_t number : *numbers) {
        require(received.insert(number).second, subscriber, "received a duplicate", number);
        require(numbers == &subscriber.immediate_messages || commit_indexes_.contains(number),
                subscriber, "observed an uncommitted transaction", number);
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

  void check_completeness(const SubscriberHistory& subscriber) {
    for (const uint64_t number : history_.committed_transactions) {
      if (subscriber.first_required_number != 0 && number >= subscriber.first_required_number) {
        require(std::ranges::count(subscriber.transaction_messages, number) > 0, subscriber,
                "missed a committed message", number);
      }
    }
  }

  void check_gaps(const SubscriberHistory& subscriber) {
    const auto is_promised = [&](uint64_t number) {
      return subscriber.first_gapless_number != 0 && number >= subscriber.first_gapless_number;
    };
    auto committed = history_.committed_transactions | std::views::filter(is_promised);
    auto received = subscriber.transaction_messages | std::views::filter(is_promised);
    if (const auto [expected, actual] = std::ranges::mismatch(committed, received);
        expected != committed.end()) {
      require(actual == received.end(), subscriber, "stayed connected across a gap", *expected);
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
