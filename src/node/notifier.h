#pragma once

#include <vector>

#include "clients/message_dispatcher.h"
#include "clients/wait_queue.h"
#include "node/commit_pipeline.h"
#include "node/message_sequencer.h"
#include "pubsub/expiry_window.h"
#include "pubsub/pubsub_router.h"

namespace slotkv {

// Takes messages and keyspace events from requests, committed log entries and peers to this node's
// subscribers, to the feeds of proxies and to other nodes.
class Notifier {
 public:
  Notifier(NodeServices& node, Keyspace& keyspace, ClientTable& clients, CommitPipeline& pipeline,
           WaitQueue& wait_queue);

  // This process has proposed the entries of `own_term`.
  void deliver_committed_entry(const LogEntry& entry, Term own_term);
  // Takes the notifications of a request that has succeeded.
  void deliver_immediate(std::string_view effects);
  // For when the notifications of an entry are lost. The next flush tells the proxies.
  void restart_feeds() {
    are_feeds_restarting_ = true;
    next_wakeup_ = node_.now.monotonic;
  }
  void close_subscribers() { dispatcher_.close_subscribers(); }
  void handle_record_change(std::string_view name);
  // Adds to the open batch of a primary.
  void store_event_classes();
  void handle_peer_message(const Endpoint& sender, std::string_view message);
  void handle_peer_disconnect(const Endpoint& peer);

  // Runs before and after the requests of each batch.
  void flush_if_due() {
    if (node_.now.monotonic >= get_next_wakeup() ||
        node_.settings.keyspace_event_flags != event_flags_ || subscriptions_.has_clients() ||
        had_subscribers_ || sequencer_.has_held_batches() || has_events_ || is_retired_ ||
        !deferred_entries_.empty() || !subscriptions_.get_congested_feeds().empty()) [[unlikely]] {
      flush_output();
    }
  }
  MonotonicTime get_next_wakeup() const {
    return dispatcher_.has_queued_messages() ? node_.now.monotonic : next_wakeup_;
  }

  // Precedes each step of the deletion of expired keys.
  bool are_expiry_subscribers_behind();

 private:
  struct FeedState {
    uint64_t dependency_digest = 0;  // Of the last dependencies that were sent.
    bool has_ended = false;
  };

  void flush_output();
  PubSubRouter& get_router();
  void deliver_notification(const Effect& effect, bool is_for_feeds);
  void flush_immediate_messages();
  const DependencySelector::Selection& select_entry_dependencies(LogIndex index);
  void flush_feeds(const MessageOrigin& origin);
  // Tells the proxies that they have all messages of a removed shard.
  void end_feeds();
  FeedState& get_feed_state(ClientId client_id);
  void write_feed_batch(ClientConnection& connection, std::string_view encoded_batch);
  void update_congested_feeds();
  // Keeps `entry` until the membership is confirmed, or else closes those who would miss it.
  void defer_entry(const LogEntry& entry, Term own_term);
  void deliver_deferred_entries();
  void end_lost_subscriptions();
  void update_consumption();

  NodeServices& node_;
  Keyspace& keyspace_;
  ClientTable& clients_;
  WaitQueue& wait_queue_;
  SubscriptionTable& subscriptions_ = clients_.get_subscriptions();
  MessageDispatcher dispatcher_;
  MessageSequencer sequencer_{node_.cluster_map, node_.now.monotonic, dispatcher_};

  std::string channel_buffer_;
  ByteBuffer unforwarded_messages_;  // The immediate ones of this batch.
  ByteBuffer feed_messages_;         // The candidates for the next FeedBatch.
  LogPosition last_position_;        // Of the last entry that this node has forwarded.
  std::vector<std::pair<LogEntry, Term>> deferred_entries_;
  size_t deferred_bytes_ = 0;
  std::map<Slot, SlotEpoch> subscription_epochs_;  // When the slot got its first shard channel.
  ExpiryWindow expiry_window_;
  DependencySelector dependency_selector_;
  std::map<ClientId, FeedState> feed_states_;

  // The inputs and results of the last flush_output.
  MonotonicTime next_wakeup_ = MonotonicTime::max();
  KeyEventFlags event_flags_ = 0;
  uint64_t change_count_ = 0;
  uint64_t map_version_ = 0;
  ExpiryConsumption consumption_ = ExpiryConsumption::kNoSubscriber;
  LogIndex consumed_index_;
  bool are_feeds_restarting_ = false;
  bool has_router_input_ = false;
  bool had_subscribers_ = false;
  bool has_events_ = false;
  bool is_removed_ = false;
  bool is_retired_ = false;  // The shard has the record of its removal.
};

}  // namespace slotkv
