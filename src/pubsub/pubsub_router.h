#pragma once

#include "pubsub/batch_receiver.h"
#include "pubsub/event_demand.h"
#include "pubsub/filter_advertiser.h"
#include "pubsub/message_forwarder.h"
#include "pubsub/publication_history.h"

namespace slotkv {

// A node's end of PeerChannel::kPubSub. Performs no I/O and reads no clock.
class PubSubRouter {
 public:
  PubSubRouter(const ClusterMap& map, PeerSender& peers, CountingFilter& filter,
               PubSubStatistics& statistics, uint64_t run_id);

  void set_environment(const PubSubEnvironment& environment) { environment_ = environment; }
  MessageForwarder& get_forwarder() { return forwarder_; }
  const BatchReceiver& get_receiver() const { return receiver_; }
  EventDemand& get_event_demand() { return event_demand_; }
  PublicationHistory& get_publication_history() { return publication_history_; }
  uint64_t get_confirmed_filter_version() const { return advertiser_.get_confirmed_version(); }
  // The classes of the keyspace events that any member of the shard publishes.
  KeyEventFlags get_shard_event_classes() const {
    return event_demand_.get_shard_request().classes;
  }
  EventRequest get_shard_request() const { return event_demand_.get_shard_request(); }

  // Returns the batch for this node's subscribers, which points into `message`, and is empty for a
  // ProgressReport. Drops a malformed or foreign message.
  std::optional<MessageBatch> handle_message(const Endpoint& sender, std::string_view message);
  // Returns the shards that peers have reported as removed since the last call.
  std::vector<ShardId> take_removed_shard_ids() { return std::exchange(removed_shard_ids_, {}); }
  void request_progress(ShardId shard_id);
  void handle_disconnect(const Endpoint& peer);
  // Must follow each of those, and each change of the filter or of `local_request`.
  void flush_output(EventRequest local_request);
  MonotonicTime get_next_wakeup() const {
    return std::min(next_wakeup_, forwarder_.get_next_wakeup());
  }

 private:
  const ClusterMap& map_;
  PubSubEnvironment environment_;
  PubSubSender sender_;
  FilterAdvertiser advertiser_;
  MessageForwarder forwarder_;
  BatchReceiver receiver_{sender_};
  EventDemand event_demand_{map_, environment_, sender_};
  PublicationHistory publication_history_;
  std::vector<ShardId> removed_shard_ids_;
  MonotonicTime next_wakeup_ = MonotonicTime::max();
};

}  // namespace slotkv
