#include "pubsub/pubsub_router.h"

#include "util/serialization.h"

namespace slotkv {

PubSubRouter::PubSubRouter(const ClusterMap& map, PeerSender& peers, CountingFilter& filter,
                           PubSubStatistics& statistics, uint64_t run_id)
    : map_(map),
      sender_(map, peers, run_id),
      advertiser_(filter, sender_),
      forwarder_(map, environment_, sender_, statistics) {}

std::optional<MessageBatch> PubSubRouter::handle_message(const Endpoint& sender,
                                                         std::string_view message) {
  const std::optional<PubSubPeerMessage> decoded = decode_value<PubSubPeerMessage>(message);
  if (!decoded || !decoded->cluster_id || decoded->cluster_id != map_.get_cluster_id()) {
    return {};
  }
  const MonotonicTime now = environment_.now;
  const PubSubPeerMessage::Body& body = decoded->body;
  if (const auto* batch = std::get_if<MessageBatch>(&body)) {
    return receiver_.accept_batch(sender, decoded->run_id, *batch, now) ? std::optional(*batch)
                                                                        : std::nullopt;
  }
  if (const auto* report = std::get_if<ProgressReport>(&body)) {
    return MessageBatch{.origin = {report->shard_id, report->position, /*is_logged=*/true}};
  }
  if (const auto* request = std::get_if<FilterRequest>(&body)) {
    advertiser_.handle_request(sender, *request, now);
  } else if (const auto* update = std::get_if<FilterUpdate>(&body)) {
    forwarder_.handle_update(sender, decoded->run_id, *update);
  } else if (const auto* acknowledgement = std::get_if<BatchAcknowledgement>(&body)) {
    forwarder_.handle_acknowledgement(sender, *acknowledgement);
  } else if (const auto* receipt = std::get_if<DependencyReceipt>(&body)) {
    forwarder_.handle_receipt(sender, decoded->run_id, *receipt);
  } else if (const auto* removed = std::get_if<RemovedShards>(&body)) {
    removed_shard_ids_.insert(removed_shard_ids_.end(), removed->shard_ids.begin(),
                              removed->shard_ids.end());
  } else if (const auto* query = std::get_if<ProgressRequest>(&body)) {
    if (query->shard_id == environment_.shard_id && environment_.forwarded_position &&
        !forwarder_.has_backlog(sender)) {
      sender_.send_message(sender,
                           ProgressReport{query->shard_id, *environment_.forwarded_position});
    }
  } else {
    event_demand_.handle_request(sender, std::get<EventRequest>(body), now);
  }
  return {};
}

void PubSubRouter::request_progress(ShardId shard_id) {
  if (const ShardRecord* shard = map_.find_shard(shard_id)) {
    for (const NodeRecord& node : shard->nodes) {
      sender_.send_message(node.address.get_peer_endpoint(), ProgressRequest{shard_id});
    }
  }
}

void PubSubRouter::handle_disconnect(const Endpoint& peer) {
  advertiser_.handle_disconnect(peer);
  forwarder_.handle_disconnect(peer);
  event_demand_.handle_disconnect(environment_.now);
}

void PubSubRouter::flush_output(EventRequest local_request) {
  forwarder_.run_timers();
  next_wakeup_ = advertiser_.flush_output(environment_.now);
  next_wakeup_ = std::min(next_wakeup_, event_demand_.flush_output(local_request));
}

}  // namespace slotkv
