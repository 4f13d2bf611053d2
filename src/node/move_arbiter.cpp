#include "node/move_arbiter.h"

#include <algorithm>

#include "commands/cluster/member_stop.h"
#include "replication/replicated_log.h"
#include "topology/cluster_map.h"
#include "util/features.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kRequestInterval = 100ms;
constexpr Duration kWaiterTimeout = 3 * kRequestInterval;
// An agent needs five of its polls to begin a move.
constexpr Duration kLeaseDuration = 800ms;
// After a lease or a term, the map shows within this time that a member has stopped.
constexpr Duration kStopDelay = 700ms;

}  // namespace

void MoveArbiter::send_body(const Endpoint& recipient, GossipMessage::Body body) {
  peers_.send_message(
      recipient, PeerChannel::kGossip,
      encode_value(GossipMessage{node_.cluster_map.get_cluster_id(), std::move(body)},
                   kHotSlotsFeature.min_version));
}

bool MoveArbiter::has_lease() const {
  return lease_.holder_id == node_.log.get_node_id() && lease_.term == node_.log.get_term() &&
         node_.now.monotonic - kLeaseDuration < lease_.start_time;
}

bool MoveArbiter::has_granted_lease() const {
  return lease_.holder_id != node_.log.get_node_id() &&
         node_.now.monotonic - kLeaseDuration - kStopDelay < lease_.start_time;
}

// The queue keeps a member whose agent cannot move it from starving the others.
bool MoveArbiter::try_grant_lease(NodeId member_id) {
  const MonotonicTime now = node_.now.monotonic;
  const ShardRecord* shard = node_.cluster_map.find_shard(node_.log.get_shard_id());
  if (node_.serving_state != ServingState::kPrimary || term_ != node_.log.get_term() ||
      shard == nullptr || shard->find_node(member_id) == nullptr) {
    return false;
  }
  std::erase_if(waiters_,
                [&](const Waiter& waiter) { return now - waiter.request_time > kWaiterTimeout; });
  if (const auto waiter = std::ranges::find(waiters_, member_id, &Waiter::id);
      waiter != waiters_.end()) {
    waiter->request_time = now;
  } else {
    waiters_.push_back({member_id, now});
  }
  if (waiters_.front().id != member_id || now - kLeaseDuration - kStopDelay < lease_.start_time ||
      now - kStopDelay < term_start_time_ || !may_grant_ ||
      !check_member_can_stop(node_, *shard, member_id)) {
    return false;
  }
  waiters_.pop_front();
  lease_ = {member_id, term_, now};
  return true;
}

void MoveArbiter::handle_message(const Endpoint& sender, const GossipMessage::Body& body) {
  if (const auto* request = std::get_if<GossipMessage::MoveRequest>(&body)) {
    if (try_grant_lease(request->node_id)) {
      send_body(sender, GossipMessage::MoveGrant{*request, term_.value});
    }
  } else if (const auto* grant = std::get_if<GossipMessage::MoveGrant>(&body);
             grant != nullptr && grant->request.node_id == node_.log.get_node_id() &&
             grant->request.send_time <= node_.now.monotonic) {
    // It starts at the request, so it ends here before it ends on the primary.
    lease_ = {grant->request.node_id, Term{grant->term}, grant->request.send_time};
  }
}

void MoveArbiter::run_timers(bool needs_lease, bool may_grant) {
  may_grant_ = may_grant;
  const MonotonicTime now = node_.now.monotonic;
  if (std::exchange(term_, node_.log.get_term()) != term_) [[unlikely]] {
    term_start_time_ = now;
  }
  if (!needs_lease || has_lease() || now - kRequestInterval < request_time_) [[likely]] {
    return;
  }
  request_time_ = now;
  const NodeId node_id = node_.log.get_node_id();
  const Member* primary = node_.log.find_primary();
  if (node_.serving_state == ServingState::kPrimary) {
    try_grant_lease(node_id);
  } else if (primary != nullptr && kHotSlotsFeature.is_enabled(node_.log.get_format_version())) {
    send_body(primary->address.get_peer_endpoint(), GossipMessage::MoveRequest{node_id, now});
  }
}

}  // namespace slotkv
