#pragma once

#include <deque>
#include <map>
#include <set>

#include "clients/message_dispatcher.h"
#include "pubsub/feed_reader.h"
#include "pubsub/message_order.h"
#include "util/transaction_id.h"

namespace slotkv {

// Gives the subscribers of a node or proxy each shard's committed messages in log order without a
// gap, or closes them. It reads feeds only while there are subscribers.
//
// A subscription *starts* in a feed at a barrier, which follows every write that was acknowledged
// before it. It is confirmed once it has a barrier in each feed that responds. In any other feed, a
// message before the barrier may be older or newer than the subscription, and so closes it.
// Only in an added shard can it start earlier: if it had started in that shard's *witness* before
// the witness named it (see kWitnessRecordName).
//
// A new feed skips the earlier entries, and with them the order that they impose on other shards'
// messages. So no subscription starts in any feed until each feed that responds has a cursor.
//
// Every shard that the map or a dependency names has a feed until that has ended, even if the
// consumer has missed its record and so knows none of its members.
class FeedConsumer {
 public:
  FeedConsumer(FeedTransport& transport, SubscriptionTable& subscriptions,
               MessageDispatcher& dispatcher, const MonotonicTime& now, uint64_t consumer_id)
      : context_{transport, subscriptions, now, consumer_id}, dispatcher_(dispatcher) {}

  void handle_map_change() { has_map_changed_ = true; }
  void handle_response(FeedResponse response);
  void handle_disconnect(const Endpoint& member);
  // At `time`, a member of `shard_id` could publish without its log, so subscribers miss messages.
  void handle_outdated_shard(ShardId shard_id, MonotonicTime time = MonotonicTime::max());
  // Sends the due requests, delivers messages and confirms subscriptions. It must follow the calls
  // above and each change of the subscriptions. Returns whether it has confirmed one.
  bool update_feeds();

  // Returns whether the messages of `shard_id` through `index` are delivered, and else hastens
  // that.
  bool await_delivery(ShardId shard_id, LogIndex index);

  bool is_active() const { return !feeds_.empty() || context_.subscriptions.has_clients(); }
  MonotonicTime get_next_wakeup() const { return next_wakeup_; }
  MonotonicTime get_confirmed_time() const { return context_.confirmed_time; }
  // The next requests report it to the members.
  void set_consumption(ExpiryConsumptions consumption) {
    if (std::exchange(context_.consumption, consumption) != consumption) {
      has_news_ = true;
      next_wakeup_ = context_.now;
    }
  }

 private:
  // The batch of a response or, without effects, its start or end.
  struct Delivery {
    FeedCursor cursor;
    std::string effects;
    MonotonicTime required_time;  // The subscriptions through it may have preceded the messages.
    MonotonicTime barrier_time;
    bool is_skip = false;              // The messages before `cursor` are missing.
    MessagePredecessors predecessors;  // Those that may be undelivered.
    bool has_given_up_predecessor = false;
  };
  // The subscriptions through `time` have started in a feed, no later than in `epoch`.
  struct FeedStart {
    MonotonicTime time;
    RecoveryEpoch epoch;
  };
  struct Feed {
    FeedReader reader;
    // Of the other shards, when this one became known.
    std::map<ShardId, FeedStart> other_starts;
    LogIndex first_index;  // The entries through it have preceded every confirmation.
    std::deque<Delivery> deliveries;
    size_t queued_bytes = 0;
    FeedCursor delivered_cursor;
    MonotonicTime start_time;     // The subscriptions through it have started.
    MonotonicTime progress_time;  // When a response has last advanced the feed.
    MonotonicTime response_time;  // Of the last response, whatever its status.
    MonotonicTime refusal_time;   // The subscriptions through it were closed for an upgrade.
    // Since when a subscription has awaited a barrier, without any progress of the feed.
    std::optional<MonotonicTime> barrier_wait_time;
    std::optional<MonotonicTime> first_barrier_wait_time;  // The same, whatever the progress.
    FeedDependencies dependencies;                         // Those that may be unsatisfied.
    std::optional<MonotonicTime> dependency_wait_time;
    std::optional<MessageDependency> awaited_handoff;  // One that blocks the first delivery.
    FeedCursor reordered_cursor;      // Messages that depend on the feed through it were delivered.
    ReadPosition reordered_position;  // The same, for a MessagePredecessor.
    std::optional<MonotonicTime> predecessor_wait_time;
    // For each prepare that a barrier has skipped: the subscriptions through it have preceded that.
    std::map<TransactionId, MonotonicTime> skipped_prepares;
    std::optional<MonotonicTime> removal_time;
    bool has_ended = false;  // `deliveries` has the last messages of a removed shard.

    MonotonicTime get_answered_time() const {
      return std::max(reader.get_barrier_time(), refusal_time);
    }
    bool has_members() const { return !reader.get_source().members.empty(); }
  };
  using FeedKey = std::pair<ShardId, FeedScope>;

  void detect_clock_gap();
  void update_sources();
  void add_feed(FeedSource source);
  // Adds a feed without members, unless `shard_id` has a feed or needs none.
  void ensure_feed(ShardId shard_id);
  void poll_feed(Feed& feed);
  void deliver_pending_feeds();
  void deliver_messages(Feed& feed, const Delivery& delivery);
  // Whether the feed's entry at `index` must wait for another feed.
  bool awaits_dependencies(Feed& feed, LogIndex index);
  // Whether `delivery`, the first of `feed`, must wait for earlier messages of its publishers.
  bool awaits_predecessors(Feed& feed, Delivery& delivery);
  bool is_undelivered(const Feed& feed, const MessagePredecessor& predecessor);
  // Whether `delivery` may have undelivered predecessors that no delivered entry has named.
  bool has_unknown_predecessors(const Feed& feed, const Delivery& delivery);
  // Requires is_undelivered.
  bool awaits_predecessor(const Feed& feed, const MessagePredecessor& predecessor);
  // Whether a chain of MessagePredecessors puts the first delivery of `feed` before that of
  // `source`.
  bool is_preceded_by(const Feed& source, const Feed& feed);
  bool awaits_source(const Feed& feed, ShardId source_id, FeedCursor cursor, bool is_recent);
  // Whether `source` awaits a handoff of `feed`, directly or through other feeds.
  bool is_blocked_by(const Feed& source, const Feed& feed);
  Feed* find_feed(ShardId shard_id);
  void adopt_witness(Feed& feed);
  // Starts the timeouts of a feed that lacks a barrier. Returns false once one has ended.
  bool awaits_answer(Feed& feed);
  void release_subscriptions();
  bool confirm_subscriptions();
  void close_subscribers(const Feed& feed, MonotonicTime subscribe_time, std::string_view reason);

  FeedReaderContext context_;
  MessageDispatcher& dispatcher_;
  std::map<FeedKey, Feed> feeds_;
  std::set<ShardId> removed_shard_ids_;  // As of the last update_sources.
  std::set<FeedKey> pending_keys_;       // Of the feeds with deliveries or without a request.
  // Of the first subscription that needs the node's own shard, and that needs all shards.
  std::optional<MonotonicTime> open_time_;
  std::optional<MonotonicTime> cluster_open_time_;
  std::optional<MonotonicTime> close_time_;  // While there are feeds but no subscribers.
  uint64_t table_version_ = 0;
  uint64_t filter_version_ = 0;
  MonotonicTime started_time_;
  bool has_map_changed_ = false;
  bool has_news_ = false;  // Any reader may have a request to send.
  MonotonicTime poll_time_ = MonotonicTime::max();
  MonotonicTime next_wakeup_ = MonotonicTime::max();
};

}  // namespace slotkv
