// The requests of a client with CLIENT TRACKING. See TrackingRelay.
//
// A client must not read its cache behind its own write. A node sends the invalidations of an entry
// before its replies, so the pipeline has them when it outputs such a reply. If another node may
// track a written key, or the channel may have a backlog, the pipeline invalidates that key itself.

#include "clients/tracked_reply_releaser.h"
#include "proxy/invalidation_planner.h"
#include "proxy/request_pipeline.h"
#include "proxy/tracking_relay.h"

namespace slotkv {
namespace {

// Beyond this, an invalidation of all keys replaces those that the pipeline makes for one write.
constexpr size_t kMaxLateKeyCount = 32768;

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
  if (!keys.is_empty()) {
    cache_summary_->last_read_number = request.number;
  }
  request.tracking.get_mutable().first_covering_number =
      std::max(cache_summary_->last_read_number, first_request_->number);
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
  attach_invalidations(client.get_pending_invalidations(), &request);
  const bool is_aborted =
      (request.ends_watch || request.may_block) && (reply == "_\r\n" || reply == "*-1\r\n");
  const bool has_failed =
      reply.starts_with('-') && !reply.starts_with("-UNKNOWN") && !request.has_partial_reply;
  if (request.shard == nullptr || is_aborted || has_failed) {
    return;
  }
  Invalidations invalidations = list_late_invalidations(request);
  if (receives_own_pushes(connection_.session)) {
    return attach_pushes(request, std::move(invalidations));
  }
  if (invalidations.covers_all_keys) {
    client.invalidate_all_keys();
  }
  for (const std::string& key : invalidations.keys) {
    client.invalidate_key(key);
  }
}

Invalidations RequestPipeline::list_late_invalidations(const PendingRequest& request) {
  const TrackedClient& client = *connection_.session.tracking;
  const TrackingRelay& relay = *proxy_.tracking_relay;
  const KeyHashSet& written_keys = request.tracking->written_keys;
  // A recovered reply has no circuit, and may precede the invalidations of the failed link.
  const bool may_be_late =
      cache_summary_->has_replica_reads || request.circuit == nullptr ||
      (count_route_changes(proxy_.routes) > cache_summary_->first_route_change_count &&
       relay.has_recent_route_change()) ||
      relay.may_have_backlog(connection_.session, request.circuit->link, request.send_time);
  if (may_be_late && (written_keys.has_all_keys ||
                      (request.capture != nullptr && request.route.is_keyspace_wide))) {
    const uint64_t clear_number = cache_summary_->last_clear_number;
    return {.covers_all_keys = !written_keys.has_all_keys || clear_number > request.number ||
                               clear_number < request.tracking->first_covering_number};
  }
  if (!may_be_late && !request.tracking->has_several_slots) [[likely]] {
    return {};
  }
  RequestParser parser;
  RequestList requests;
  parse_commands(request, parser, requests);
  Invalidations invalidations;
  for (const SlotKey& key : requests.get_all_keys()) {
    const bool may_be_cached =
        client.options.is_broadcast
            ? client.find_prefix_of(key.get_name()) != nullptr
            : cache_summary_->key_bits.test(key.get_hash() % CacheSummary::kBitCount);
    if (may_be_cached && written_keys.contains(key.get_hash()) &&
        (may_be_late || proxy_.routes.find_owner(key.get_slot()) != request.shard)) {
      invalidations.keys.emplace_back(key.get_name());
    }
  }
  return invalidations.keys.size() > kMaxLateKeyCount ? Invalidations{.covers_all_keys = true}
                                                      : invalidations;
}

void RequestPipeline::attach_pushes(PendingRequest& request, Invalidations invalidations) {
  if (invalidations.is_empty() || request.tracking->has_pushed_all_keys) {
    return;
  }
  TrackedRequest& tracked = request.tracking.get_mutable();
  if (invalidations.covers_all_keys) {
    tracked.has_pushed_all_keys = true;
    connection_.forwarded_bytes -= std::exchange(tracked.pushes, {}).size();
    cache_summary_->last_clear_number = request.number;
  }
  std::erase_if(invalidations.keys,
                [&](const std::string& key) { return !tracked.pushed_keys.insert(key).second; });
  if (!invalidations.is_empty()) {
    const Session& session = connection_.session;
    ByteBuffer push;
    write_invalidations(*session.tracking, std::move(invalidations.keys), session.resp_version,
                        push);
    tracked.pushes += push.get_view();
    connection_.forwarded_bytes += push.size();
  }
}

void RequestPipeline::attach_invalidations(Invalidations& invalidations,
                                           const PendingRequest* finished_request) {
  const Session& session = connection_.session;
  if (is_empty() || invalidations.is_empty() || !receives_own_pushes(session) ||
      (has_blocking_request() && finished_request == nullptr)) {
    return;
  }
  InvalidationPlanner planner(std::exchange(invalidations, {}));
  for (PendingRequest* request = first_request_.get(); request != nullptr;
       request = request->next.get()) {
    if (request->tracking.is_allocated()) {
      attach_pushes(*request, planner.add_request(*request->tracking));
    }
  }
  invalidations = planner.list_remaining_invalidations();
  // Otherwise each further reply of this iteration would plan them again.
  if (finished_request != nullptr && !has_blocking_request() && !invalidations.is_empty()) {
    ByteBuffer push;
    write_invalidations(*session.tracking, std::exchange(invalidations, {}).keys,
                        session.resp_version, push);
    append_output(push.get_view());
  }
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
