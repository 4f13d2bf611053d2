#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "pubsub/channel_filter.h"
#include "pubsub/pattern_index.h"
#include "util/auto_unlink_list.h"
#include "util/glob.h"
#include "util/identifiers.h"
#include "util/result.h"

namespace slotkv {

class Subscriber;
class SubscriptionTable;

struct Subscription : AutoUnlinkHook {
  ClientId client_id;
  MonotonicTime subscribe_time;  // See SubscriptionTable::get_last_subscribe_time.
};

// A channel, pattern or shard channel that has subscribers. Its hook links a pattern to its group
// in the index, and a shard channel to those of its slot.
struct Topic : PatternIndexHook {
  Topic(SubscriptionKind topic_kind, std::string_view topic_name)
      : kind(topic_kind), name(topic_name) {}

  SubscriptionKind kind;
  mutable uint32_t candidate_index = 0;  // Its last one among the table's candidate patterns.
  std::string name;
  GlobPattern pattern{name};
  AutoUnlinkList<Subscription> subscriptions;
  size_t subscriber_count = 0;
  uint64_t version = 0;  // Of the table, at the last change of `subscriber_count`.
};

struct TopicCount {
  SubscriptionKind kind = SubscriptionKind::kChannel;
  std::string_view name;
  uint32_t subscriber_count = 0;

  bool is_valid() const { return static_cast<size_t>(kind) < kSubscriptionKindCount; }
};

// Brings a copy of a SubscriptionTable's counts from at least `base_version` to `version`.
struct TopicChanges {
  uint64_t base_version = 0;  // Zero replaces the copy.
  uint64_t version = 0;
  std::vector<TopicCount> counts;
};

// The subscriptions of one connection. Destruction ends them.
class Subscriber {
 public:
  Subscriber(SubscriptionTable& table, ClientId client_id);
  Subscriber(const Subscriber&) = delete;
  Subscriber& operator=(const Subscriber&) = delete;
  ~Subscriber();

  // Both are idempotent. `name` may come from list_names.
  void add_subscription(SubscriptionKind kind, std::string_view name);
  void remove_subscription(SubscriptionKind kind, std::string_view name);

  size_t count_subscriptions(SubscriptionKind kind) const {
    return subscriptions_[static_cast<size_t>(kind)].size();
  }
  bool is_empty() const;
  bool has_subscription_through(MonotonicTime subscribe_time, bool includes_shard_channels) const;
  // Each name is valid until its subscription ends.
  std::vector<std::string_view> list_names(SubscriptionKind kind) const;

 private:
  SubscriptionTable& table_;
  ClientId client_id_;
  // The keys refer to Topic::name.
  std::array<std::map<std::string_view, Subscription>, kSubscriptionKindCount> subscriptions_;
};

// A client that has subscribed, and whose output waits until the feeds have passed a barrier.
struct UnconfirmedClient {
  ClientId id;
  MonotonicTime subscribe_time;
  uint64_t filter_version = 0;  // It includes the subscription.
};

// The subscriptions of all connections of a process. It must outlive its Subscribers.
class SubscriptionTable {
 public:
  // Bounds the memory of one subscription and its topic.
  static size_t compute_subscription_bytes(SubscriptionKind kind, std::string_view name);

  static constexpr size_t kEvaluationBytes = 32;  // The charge for a pattern, besides the channel.

  explicit SubscriptionTable(uint64_t hash_seed);

  // Calls `visitor`, which must not change the table, with each topic that receives `message`.
  // Returns the number of patterns that it has evaluated.
  template <typename Visitor>
  size_t visit_matching_topics(const PublishedMessage& message, const Visitor& visitor) const {
    using enum SubscriptionKind;
    if (const Topic* topic =
            find_topic(message.is_sharded ? kShardChannel : kChannel, message.channel)) {
      visitor(*topic);
    }
    const uint64_t prefix_sizes = filter_.get_filter().prefix_sizes;
    if (message.is_sharded || prefix_sizes == 0) {
      return 0;
    }
    size_t evaluated_count = 0;
    for (const PatternIndex::Group* group : patterns_.find_groups(message.channel, prefix_sizes)) {
      evaluated_count += group->pattern_count;
      for (const PatternIndexHook& hook : group->patterns) {
        const auto& topic = static_cast<const Topic&>(hook);
        if (topic.pattern.matches(message.channel)) {
          visitor(topic);
        }
      }
    }
    return evaluated_count;
  }
  // These two omit the subscriptions after the started time.
  size_t count_receivers(const PublishedMessage& message) const;
  size_t count_started_subscribers(const Topic& topic) const;
  // The subscriptions through `time` receive the messages that this node publishes from now on.
  void set_started_time(MonotonicTime time) { started_time_ = time; }
  MonotonicTime get_started_time() const { return started_time_; }
  bool has_unstarted_subscriptions() const { return last_subscribe_time_ > started_time_; }
  // Counts the subscribers of another process, in a table that has no Subscriber.
  void add_remote_subscribers(SubscriptionKind kind, std::string_view name, int64_t delta);
  // The sum of compute_matching_bytes over all calls of count_receivers.
  uint64_t get_counting_bytes() const { return counting_bytes_; }

  // Matching is charged by bytes. The first patterns of a message are exempt, because their cost is
  // linear in the input.
  static size_t compute_matching_bytes(size_t pattern_count, std::string_view channel);
  // Predicts that charge for a long channel, and returns zero for another.
  size_t predict_matching_bytes(const PublishedMessage& message) const;
  // Fails if count_receivers would block the process.
  Status check_matching_cost(const PublishedMessage& message) const;
  // For matching in several steps: stores the patterns that may match `channel`.
  void collect_candidate_patterns(std::string_view channel);
  // Removes and returns one of those that still exist, or returns null.
  const Topic* take_candidate_pattern();

  const Topic* find_topic(SubscriptionKind kind, std::string_view name) const;
  size_t count_topics(SubscriptionKind kind) const {
    return topics_[static_cast<size_t>(kind)].size();
  }
  std::vector<std::string_view> list_names(SubscriptionKind kind) const;
  const std::map<Slot, AutoUnlinkList<Topic>>& get_shard_channels() const {
    return shard_channels_by_slot_;
  }
  size_t count_subscribers() const { return subscriber_count_; }
  // A client awaits its confirmation even if it has already unsubscribed.
  bool has_clients() const { return subscriber_count_ > 0 || !unconfirmed_clients_.empty(); }
  size_t get_memory_bytes() const { return memory_bytes_; }
  CountingFilter& get_filter() { return filter_; }
  // Returns the slots that have gained their first shard channel since the last call.
  std::vector<Slot> take_new_slots() { return std::exchange(new_slots_, {}); }
  // A request that subscribes calls the first before it adds its subscriptions, and then the
  // second.
  void advance_subscribe_time(MonotonicTime now) {
    last_subscribe_time_ = std::max(now, last_subscribe_time_ + Duration{1});
    ++version_;
  }
  void add_unconfirmed_client(ClientId id) {
    unconfirmed_clients_.push_back({id, last_subscribe_time_, filter_.get_version()});
  }
  // It is unique to each request, and so also orders the subscriptions.
  MonotonicTime get_last_subscribe_time() const { return last_subscribe_time_; }
  std::deque<UnconfirmedClient>& get_unconfirmed_clients() { return unconfirmed_clients_; }

  // Increases with each change of a topic's subscriber count, and with each subscribing request.
  uint64_t get_version() const { return version_; }
  // Returns the first changes after `version`, up to a size limit.
  TopicChanges list_changes_after(uint64_t version) const;
  // Removes the subscribers that have not started from `changes`, and lowers its version so that
  // the next changes repeat their topics.
  void omit_unstarted_subscribers(TopicChanges& changes) const;
  // Whether list_changes_after includes every topic that was removed after `version`.
  bool has_removals_after(uint64_t version) const { return version >= evicted_removal_version_; }

 private:
  friend class Subscriber;

  struct NameHash {
    using is_avalanching = void;

    KeyHasher hasher{0};
    size_t operator()(std::string_view name) const { return hasher.hash_bytes(name); }
  };
  using TopicMap = boost::unordered_flat_map<std::string_view, std::unique_ptr<Topic>, NameHash>;

  struct RemovedTopic {
    uint64_t version = 0;
    SubscriptionKind kind;
    std::string name;
  };

  // Each counts subscribers, and creates or destroys the topic as needed.
  Topic& acquire_topic(SubscriptionKind kind, std::string_view name, size_t count);
  void release_topic(SubscriptionKind kind, std::string_view name, size_t count);
  // Follows each change of the count of `topic` by a Subscriber.
  void record_change(Topic& topic);

  std::array<TopicMap, kSubscriptionKindCount> topics_;
  PatternIndex patterns_;
  std::vector<const Topic*> candidate_patterns_;  // Null for one that was released.
  std::map<Slot, AutoUnlinkList<Topic>> shard_channels_by_slot_;
  CountingFilter filter_;
  std::vector<Slot> new_slots_;
  std::deque<UnconfirmedClient> unconfirmed_clients_;
  MonotonicTime last_subscribe_time_;
  MonotonicTime started_time_ = MonotonicTime::max();
  uint64_t version_ = 1;
  std::map<uint64_t, const Topic*> topics_by_version_;
  std::deque<RemovedTopic> removed_topics_;  // The latest ones, oldest first.
  size_t removed_topic_bytes_ = 0;
  uint64_t evicted_removal_version_ = 0;
  size_t subscriber_count_ = 0;
  size_t memory_bytes_ = 0;
  mutable uint64_t counting_bytes_ = 0;
};

}  // namespace slotkv
