#pragma once

#include <map>
#include <set>

#include "clients/message_dispatcher.h"
#include "proxy/link_table.h"
#include "proxy/node_feed.h"
#include "topology/message_dependency.h"

namespace slotkv {

// While a proxy has subscribers, keeps a feed from every node, and delivers each message once.
//
// All members of a shard send its logged messages, so the failure of one loses none. The primary's
// feed is preferred, because it orders them among the messages that bypass the log.
//
// A logged message is delivered only when the feeds have covered all earlier entries of its shard.
// If no feed can cover them, the subscribers are closed. A removed shard has no later entry, so
// the feed of its last primary must report its end. Until then it is *draining*, and the messages
// of other shards wait, because its publishers continue there.
class FeedMerger {
 public:
  FeedMerger(const ProxySettings& settings, LinkTable& links, ClientTable& clients,
             PubSubStatistics& statistics, MessageDispatcher::PushHolder hold_push,
             const MonotonicTime& now)
      : settings_(settings),
        links_(links),
        clients_(clients),
        subscriptions_(clients.get_subscriptions()),
        dispatcher_(clients, statistics, std::move(hold_push)),
        now_(now) {}

  // A link or the map has changed. Must precede the requests that waited for a link, so that they
  // follow its feed.
  void handle_route_change();
  // Runs after the requests of each iteration.
  void update_if_due() {
    if (subscriptions_.has_clients() || !feeds_.empty() || dispatcher_.has_queued_messages())
        [[unlikely]] {
      update_feeds();
    }
  }
  MonotonicTime get_next_wakeup() const {
    if (dispatcher_.has_queued_messages()) {
      return now_;
    }
    return feeds_.empty() ? MonotonicTime::max() : next_wakeup_;
  }

 private:
  struct ShardProgress {
    LogPosition delivered_position;  // Of the last message.
    LogPosition
        covered_position;  // No undelivered message precedes it. Zero before the first feed.
    LogPosition overtaken_position;      // Messages that depend on it were delivered.
    bool has_had_version2_feed = false;  // It covers entries without reporting their position.
    bool is_required = false;  // A confirmed subscriber has been entitled to its messages.
    std::optional<MonotonicTime>
        gap_time;  // Since when a batch waits for covered_position to move.
    SharedDependencies delivered_dependencies;   // The overtaken positions include them.
    std::optional<Endpoint> primary_endpoint;    // It outlasts the shard's removal from the map.
    std::map<Term, Endpoint> primaries_by_term;  // Of the latest terms.
    std::optional<MonotonicTime> removal_time;
    bool is_overtaken = false;  // Another shard's message was delivered while it was draining.
    bool has_ended = false;     // It is removed, and no subscriber awaits any of its messages.

    // Whether the entry's messages are duplicates, or precede the subscriptions and are overtaken.
    bool is_obsolete(LogPosition position) const {
      return position <=
             std::max(delivered_position, std::min(covered_position, overtaken_position));
    }
    void advance_covered_position(LogPosition position) {
      if (position > covered_position) {
        covered_position = position;
        gap_time.reset();
      }
    }
  };
  enum class BatchAction : uint8_t { kDeliver, kWait, kDiscard };

  void update_feeds();
  void update_filters();
  // Gives each link a feed that has been sent the promised version of the filter.
  void send_filters();
  void confirm_subscriptions();
  // Delays the first confirmation until each shard has a feed, and afterwards sets is_required.
  void require_shards();
  // Closes the subscribers if the last messages of a removed shard can no longer arrive.
  void end_removed_shards();
  void update_draining_shards();
  void close_subscribers();
  std::span<const MessageDependency> list_new_dependencies(const NodeFeed::QueuedBatch& batch);
  void deliver_batches(NodeFeed& feed);
  // Whether `batch` must wait for messages of the former owners of its shard's slots, or of a
  // draining shard.
  bool awaits_dependencies(const NodeFeed& feed, const NodeFeed::QueuedBatch& batch);
  bool awaits_dependency(const MessageDependency& dependency, Duration delay);
  BatchAction admit_logged_batch(NodeFeed& feed, const NodeFeed::QueuedBatch& batch);
  BatchAction admit_replica_batch(const NodeFeed& feed, const NodeFeed::QueuedBatch& batch,
                                  NodeFeed& primary_feed);
  // Advances the shard's covered position to `position`, unless other feeds need more time for
  // that.
  bool cover_entries(ShardId shard_id, LogPosition position, bool can_wait);
  void deliver_batch(NodeFeed& feed, const NodeFeed::QueuedBatch& batch);
  NodeFeed* find_primary_feed(ShardId shard_id);
  // The feed of the node that has written the entry at `origin`, if its term has ended.
  NodeFeed* find_former_primary_feed(const MessageOrigin& origin);
  // Whether the term of `batch` has ended without a recorded primary, and a member's feed other
  // than `feed` may have an earlier unlogged message. Requests the position of each such feed.
  bool awaits_unknown_primary(const NodeFeed& feed, const NodeFeed::QueuedBatch& batch);

  const ProxySettings& settings_;
  LinkTable& links_;
  ClientTable& clients_;
  SubscriptionTable& subscriptions_;
  MessageDispatcher dispatcher_;
  const MonotonicTime& now_;

  bool has_input_ = false;
  MonotonicTime next_wakeup_;
  uint64_t change_count_ = 0;
  uint64_t confirmed_version_ = 0;
  uint64_t promised_version_ = 0;  // See NodeFeed.
  bool has_backlogged_feed_ =
      false;  // A node's reply to the filter follows batches that still arrive.
  bool has_confirmed_subscriber_ = false;
  std::map<ShardId, ShardProgress> shard_progress_;
  std::set<ShardId> draining_shard_ids_;
  std::map<Endpoint, NodeFeed> feeds_;
};

}  // namespace slotkv
