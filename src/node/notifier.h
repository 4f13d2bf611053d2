#pragma once

#include "clients/wait_queue.h"
#include "node/commit_pipeline.h"
#include "node/lost_slot_monitor.h"
#include "node/node_feeds.h"
#include "node/publish_forwarder.h"
#include "node/read_tracker.h"
#include "pubsub/event_demand.h"
#include "pubsub/expiry_window.h"

namespace slotkv {

// Runs a node's side of pub/sub: its feeds, the forwarding of a replica's messages, the choice of
// the logged keyspace events, and the pace of mass expiries.
class Notifier {
 public:
  Notifier(NodeServices& node, Keyspace& keyspace, FeedHistory& history, const Executor& executor,
           ClientTable& clients, CommitPipeline& pipeline, WaitQueue& wait_queue,
           PubSubSender& sender);

  // Takes the result of Executor::get_unlogged_notifications for a request that has succeeded.
  void log_notifications(std::string_view effects, ClientConnection& connection,
                         size_t reply_bytes);
  void handle_record_change(std::string_view name);
  // Adds the event classes and the messages of replicas to the open batch of a primary.
  void add_effects();
  void handle_peer_message(const Endpoint& sender, std::string_view message);
  void handle_peer_disconnect(const Endpoint& peer);

  // Runs before the release of replies and after the requests of each batch.
  bool is_flush_due() const {
    return node_.now.monotonic >= get_next_wakeup() ||
           node_.settings.keyspace_event_flags != event_flags_ ||
           history_.has_unstamped_entries() || feeds_.is_active() || has_events_;
  }
  void flush_if_due() {
    if (is_flush_due()) [[unlikely]] {
      flush_output();
    }
  }
  void send_invalidations() { tracker_.send_if_due(); }
  MonotonicTime get_next_wakeup() const {
    return dispatcher_.has_queued_messages() ? node_.now.monotonic
                                             : std::min(next_wakeup_, tracker_.get_next_wakeup());
  }

  // Precedes each step of the deletion of expired keys.
  bool are_expiry_subscribers_behind();

 private:
  void flush_output();
  void update_event_demand();
  MonotonicTime end_lost_subscriptions();  // Returns the time for the next call.

  NodeServices& node_;
  Keyspace& keyspace_;
  FeedHistory& history_;
  const Executor& executor_;
  WaitQueue& wait_queue_;
  SubscriptionTable& subscriptions_;
  MessageDispatcher dispatcher_;
  NodeFeeds feeds_;
  PublishForwarder forwarder_;
  ReadTracker tracker_;
  LostSlotMonitor lost_slots_;
  ExpiryWindow key_window_;
  ExpiryWindow field_window_;

  // The inputs and results of the last flush_output.
  MonotonicTime next_wakeup_ = MonotonicTime::max();
  MonotonicTime demand_wakeup_ = MonotonicTime::max();
  KeyEventFlags event_flags_ = 0;
  uint64_t table_version_ = 0;
  uint64_t map_version_ = 0;
  EventRequest event_request_;
  LogIndex consumed_index_;
  bool has_events_ = false;
  bool is_removed_ = false;
};

}  // namespace slotkv
