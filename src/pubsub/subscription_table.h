#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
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
  // Each name is valid until its subscription ends.
  std::vector<std::string_view> list_names(SubscriptionKind kind) const;

 private:
  SubscriptionTable& table_;
  ClientId client_id_;
  // The keys refer to Topic::name.
  std::array<std::map<std::string_view, Subscription>, kSubscriptionKindCount> subscriptions_;
};

// A client that has subscribed, and whose output waits until all publishers know of that.
struct UnconfirmedClient {
  ClientId id;
  MonotonicTime subscribe_time;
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
  size_t count_receivers(const PublishedMessage& message) const;
  // The sum of compute_matching_bytes over all those calls.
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
  std::vector<UnconfirmedClient>& get_unconfirmed_clients() { return unconfirmed_clients_; }
  // The filters of the connections that have sent PUBSUB FEED.
  std::map<ClientId, ChannelFilter>& get_feeds() { return feeds_; }
  // Those of them for which publishers wait, in ascending order.
  std::vector<ClientId>& get_congested_feeds() { return congested_feeds_; }
  bool may_reach_congested_feed(const PublishedMessage& message) const {
    return std::ranges::any_of(congested_feeds_, [&](ClientId id) {
      const auto feed = feeds_.find(id);
      return feed != feeds_.end() && feed->second.may_match(message);
    });
  }

 private:
  friend class Subscriber;

  struct NameHash {
    using is_avalanching = void;

    KeyHasher hasher{0};
    size_t operator()(std::string_view name) const { return hasher.hash_bytes(name); }
  };
  using TopicMap = boost::unordered_flat_map<std::string_view, std::unique_ptr<Topic>, NameHash>;

  // Each counts one subscriber, and creates or destroys the topic as needed.
  Topic& acquire_topic(SubscriptionKind kind, std::string_view name);
  void release_topic(SubscriptionKind kind, std::string_view name);

  std::array<TopicMap, kSubscriptionKindCount> topics_;
  PatternIndex patterns_;
  std::vector<const Topic*> candidate_patterns_;  // Null for one that was released.
  std::map<Slot, AutoUnlinkList<Topic>> shard_channels_by_slot_;
  CountingFilter filter_;
  std::vector<Slot> new_slots_;
  std::vector<UnconfirmedClient> unconfirmed_clients_;
  std::map<ClientId, ChannelFilter> feeds_;
  std::vector<ClientId> congested_feeds_;
  size_t subscriber_count_ = 0;
  size_t memory_bytes_ = 0;
  mutable uint64_t counting_bytes_ = 0;
};

}  // namespace slotkv
