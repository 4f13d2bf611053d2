// The requests of a client with CLIENT TRACKING. See TrackingRelay.
//
// A client must not read its cache behind its own write. A node sends the invalidations of an entry
// before its replies, so the pipeline has them when it outputs such a reply. If another node may
// track a written key, the pipeline invalidates that key itself.

#include "proxy/request_pipeline.h"
#include "proxy/tracking_relay.h"

namespace slotkv {
namespace {

// Of the owners of slots, and of the members of shards.
uint64_t count_route_changes(const RoutingTable& routes) {
  return routes.get_version() + routes.count_merged_records();
}

}  // namespace

void RequestPipeline::send_adoption(const PendingRequest& request, NodeLink& link,
                                    const std::function<void(std::string_view)>& send_command) {
  const Session& session = connection_.session;
  const bool hides_write = request.route.may_write && session.tracking->options.skips_own_writes;
  if (request.may_block || !(request.tracks_reads || hides_write)) {
    return;
  }
  // A link's circuits must be first used in the order in which they were opened.
  if (!proxy_.tracking_relay->has_channel(session, link)) {
    send_command(encode_command({"PING"}));
  }
  const std::string command =
      proxy_.tracking_relay->encode_adoption(session, link, request.tracks_reads);
  if (!command.empty()) {
    send_command(command);
  }
}

void RequestPipeline::record_tracked_request(PendingRequest& request) {
  request.tracking.get_mutable().has_several_slots = !request.route.other_slots.empty();
  if (!cache_summary_) {
    cache_summary_ =
        std::make_unique<CacheSummary>(CacheSummary{count_route_changes(proxy_.routes)});
  }
  const KeyHashSet& keys = request.tracking->read_keys;
  cache_summary_->has_replica_reads |= request.tracks_reads && request.route.allows_replica;
  if (keys.has_all_keys) {
    cache_summary_->key_bits.set();
  }
  for (const uint64_t hash : keys.hashes) {
    cache_summary_->key_bits.set(hash % CacheSummary::kBitCount);
  }
}

void RequestPipeline::finish_tracked_write(PendingRequest& request, std::string_view reply) {
  TrackedClient& client = *connection_.session.tracking;
  if (!cache_summary_ || client.options.skips_own_writes || connection_.session.is_closing) {
    return;
  }
  const bool is_aborted =
      (request.ends_watch || request.may_block) && (reply == "_\r\n" || reply == "*-1\r\n");
  const bool has_failed =
      reply.starts_with('-') && !reply.starts_with("-UNKNOWN") && !request.has_partial_reply;
  if (request.shard != nullptr && !is_aborted && !has_failed) {
    invalidate_written_keys(request);
  }
  attach_invalidations(client.get_pending_invalidations(), &request);
}

void RequestPipeline::invalidate_written_keys(const PendingRequest& request) {
  TrackedClient& client = *connection_.session.tracking;
  const KeyHashSet& written_keys = request.tracking->written_keys;
  // A recovered reply has no circuit, and may precede the invalidations of the failed link.
  const bool is_tracked_elsewhere =
      cache_summary_->has_replica_reads || request.circuit == nullptr ||
      (count_route_changes(proxy_.routes) > cache_summary_->first_route_change_count &&
       proxy_.tracking_relay->has_recent_route_change());
  if (is_tracked_elsewhere && (written_keys.has_all_keys ||
                               (request.capture != nullptr && request.route.is_keyspace_wide))) {
    return client.invalidate_all_keys();
  }
  if (!is_tracked_elsewhere && !request.tracking->has_several_slots) [[likely]] {
    return;
  }
  RequestParser parser;
  RequestList requests;
  parse_commands(request, parser, requests);
  for (const SlotKey& key : requests.get_all_keys()) {
    const bool may_be_cached =
        client.options.is_broadcast
            ? client.find_prefix_of(key.get_name()) != nullptr
            : cache_summary_->key_bits.test(key.get_hash() % CacheSummary::kBitCount);
    if (may_be_cached && written_keys.contains(key.get_hash()) &&
        (is_tracked_elsewhere || proxy_.routes.find_owner(key.get_slot()) != request.shard)) {
      client.invalidate_key(key.get_name());
    }
  }
}

void RequestPipeline::attach_invalidations(Invalidations& invalidations,
                                           const PendingRequest* finished_request) {
  const Session& session = connection_.session;
  if (is_empty() || invalidations.is_empty() || session.tracking->options.redirect_id ||
      session.resp_version != RespVersion::kResp3 ||
      (has_blocking_request() && finished_request == nullptr)) {
    return;
  }
  // An invalidation of all keys has one element without a hash.
  struct Target {
    std::optional<uint64_t> hash;
    bool is_attached = false;  // After the last read so far.
  };
  std::vector<Target> targets(std::max<size_t>(invalidations.keys.size(), 1));
  for (size_t index = 0; index < invalidations.keys.size(); ++index) {
    targets[index].hash = KeyHasher(0).make_key(invalidations.keys[index]).get_hash();
  }
  for (PendingRequest* request = first_request_.get(); request != nullptr;
       request = request->next.get()) {
    const TrackedRequest& tracked = *request->tracking;
    Invalidations attached;
    for (size_t index = 0; request->tracking.is_allocated() && index < targets.size(); ++index) {
      Target& target = targets[index];
      target.is_attached &= !tracked.read_keys.contains(target.hash);
      if (tracked.written_keys.contains(target.hash) && !std::exchange(target.is_attached, true)) {
        attached.covers_all_keys = !target.hash;
        if (target.hash) {
          attached.keys.push_back(invalidations.keys[index]);
        }
      }
    }
    if (!attached.is_empty()) {
      ByteBuffer push;
      write_invalidations(*session.tracking, std::move(attached.keys), session.resp_version, push);
      request->tracking.get_mutable().pushes += push.get_view();
      connection_.forwarded_bytes += push.size();
    }
  }
  invalidations.covers_all_keys &= !targets.front().is_attached;
  std::vector<std::string> remaining_keys;
  for (size_t index = 0; index < invalidations.keys.size(); ++index) {
    if (!targets[index].is_attached) {
      remaining_keys.push_back(std::move(invalidations.keys[index]));
    }
  }
  invalidations.keys = std::move(remaining_keys);
}

// Pushes overtake a blocking command, and an exported key is not read on its own shard. So the keys
// of such requests are invalidated at once instead of being tracked.
void RequestPipeline::invalidate_untracked_read(const PendingRequest& request) {
  if (!request.tracks_reads || connection_.session.tracking == nullptr ||
      connection_.session.is_closing) {
    return;
  }
  RequestParser parser;
  RequestList requests;
  parse_commands(request, parser, requests);
  for (const SlotKey& key : requests.get_all_keys()) {
    connection_.session.tracking->invalidate_key(key.get_name());
  }
}

}  // namespace slotkv
