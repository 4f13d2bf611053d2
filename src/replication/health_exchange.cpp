#include "replication/health_exchange.h"

#include <algorithm>

#include "health/bulk_delay.h"
#include "replication/leader.h"

namespace slotkv {

Impairment HealthExchange::get_impairment(NodeId id, bool is_primary) const {
  if (std::ranges::count(advice_.draining_ids, id) > 0) {
    return Impairment::kDraining;
  }
  if (!policy_.evicts_slow_hosts) {
    return Impairment::kNone;
  }
  if (detector_.is_still_slow(id)) {
    return Impairment::kSlow;
  }
  return (detector_.is_slow(id) && !is_primary) || std::ranges::count(advice_.slow_host_ids, id) > 0
             ? Impairment::kSuspected
             : Impairment::kNone;
}

void HealthExchange::handle_report(const ReplicationHeader& header, const HealthReport& report) {
  if (log_.find_member(header.sender_id) == nullptr) {
    return;
  }
  if (report.requests_reports && !detector_.is_exchanging_reports()) {
    sample_time_ = clock_.get_time();
  }
  detector_.record_report(header.sender_id, header.sender_incarnation.value, report);
}

void HealthExchange::handle_busy_member(const Endpoint& endpoint) {
  for (const Member& member : log_.get_committed_membership().members) {
    if (member.address.get_peer_endpoint() == endpoint) {
      detector_.record_busy_signal(member.id);
    }
  }
}

// The loop sees the completion of a write only after its present iteration.
LocalDelays HealthExchange::measure_local_delays() {
  const Duration sync_delay = disk_health_.get_sync_delay();
  if (std::exchange(last_sync_delay_, sync_delay) != sync_delay) {
    explained_sync_delay_ = {};
  }
  explained_sync_delay_ = std::max(explained_sync_delay_, loop_delays_.longest_iteration);
  return {std::max(sync_delay - explained_sync_delay_, Duration{}), loop_delays_};
}

void HealthExchange::take_sample(RaftLeader* leader, const Member* primary) {
  sample_time_ = clock_.get_time() + kHealthSampleInterval;
  const Membership& membership = log_.get_committed_membership();
  const NodeId local_id = log_.get_node_id();
  if (membership.find_member(local_id) == nullptr) {
    return;
  }
  const LocalDelays delays = measure_local_delays();
  detector_.record_symptom(std::max(delays.sync_delay, delays.loop.scheduling_delay));
  std::vector<ObservedMember> members;
  members.reserve(membership.members.size());
  for (const Member& member : membership.members) {
    members.push_back({.id = member.id,
                       .endpoint = member.address.get_client_endpoint(),
                       .is_voter = member.is_voter,
                       .is_primary = primary != nullptr && primary->id == member.id});
    if (const Replicator* replicator =
            leader != nullptr ? leader->find_replicator(member.id) : nullptr) {
      members.back().queueing_delay = compute_bulk_delay(replicator->count_inflight_bytes());
      detector_.record_symptom(replicator->get_detector().get_reply_delay());
    }
  }
  detector_.set_members(local_id, members);
  if (!detector_.is_exchanging_reports()) [[likely]] {
    return;
  }
  detector_.record_sample(delays);
  for (const Member& member : membership.members) {
    if (member.id != local_id) {
      messenger_.send_message({member.id, member.address.get_peer_endpoint()},
                              detector_.make_report(member.id));
    }
  }
}

}  // namespace slotkv
