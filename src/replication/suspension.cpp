#include "replication/suspension.h"

#include <algorithm>

#include "util/features.h"
#include "util/log.h"

namespace slotkv {
namespace {

bool can_change_membership(const RaftLeader& leader) {
  return leader.is_serving() && !leader.is_changing_membership();
}

bool can_acknowledge(const RaftLeader& leader, const LocalLog& log, NodeId id) {
  if (id == log.get_node_id()) {
    return true;
  }
  const Replicator& replicator = leader.get_replicator(id);
  const std::optional<AppendReply>& reply = replicator.get_last_reply();
  return replicator.is_responsive() && reply && reply->is_disk_healthy;
}

template <typename Predicate>
bool do_other_voters_satisfy(const LocalLog& log, NodeId excluded_id, const Predicate& predicate) {
  return std::ranges::all_of(log.get_committed_membership().members, [&](const Member& member) {
    return !member.is_voter || member.id == excluded_id || predicate(member.id);
  });
}

bool are_other_voters_serving(const RaftLeader& leader, const LocalLog& log, NodeId excluded_id) {
  return do_other_voters_satisfy(log, excluded_id, [&](NodeId id) {
    return leader.is_member_serving(id) && can_acknowledge(leader, log, id);
  });
}

void set_suspension(RaftLeader& leader, std::optional<Suspension> suspension) {
  Membership membership = leader.get_target_membership();
  membership.suspension = std::move(suspension);
  const Status status = leader.request_membership(std::move(membership));
  SLOTKV_CHECK(status);
}

}  // namespace

NodeId find_suspendable_voter(const RaftLeader& leader, const LocalLog& log) {
  const Membership& membership = log.get_committed_membership();
  if (!can_change_membership(leader) || membership.suspension || membership.count_voters() != 3 ||
      !kSilentVotersFeature.is_enabled(membership.format_version)) {
    return {};
  }
  for (const Member& member : membership.members) {
    if (member.is_voter && member.id != log.get_node_id()) {
      const FailureDetector& detector = leader.get_replicator(member.id).get_detector();
      if (detector.get_silence() >= detector.get_response_timeout() &&
          are_other_voters_serving(leader, log, member.id)) {
        return member.id;
      }
    }
  }
  return {};
}

void request_suspension(RaftLeader& leader, const LocalLog& log,
                        std::vector<SuspensionWitness> witnesses) {
  if (const NodeId id = find_suspendable_voter(leader, log)) {
    std::string endpoints;
    for (const SuspensionWitness& witness : witnesses) {
      endpoints += (endpoints.empty() ? "" : ",") + format_endpoint(witness.endpoint);
    }
    log_info("suspending the silent voter {}: witnesses={}",
             format_endpoint(log.find_member(id)->address.get_client_endpoint()),
             endpoints.empty() ? "none" : endpoints);
    set_suspension(leader, Suspension{log.get_last(), id, std::move(witnesses)});
  }
}

void renew_suspension(RaftLeader& leader, const LocalLog& log) {
  const std::optional<Suspension>& suspension = log.get_committed_membership().suspension;
  if (suspension && can_change_membership(leader) &&
      are_other_voters_serving(leader, log, suspension->voter_id)) {
    set_suspension(leader, std::nullopt);
  }
}

void advance_suspension(RaftLeader& leader, const LocalLog& log) {
  const Membership& membership = log.get_committed_membership();
  if (!membership.suspension || !can_change_membership(leader)) [[likely]] {
    return;
  }
  if (can_acknowledge(leader, log, membership.suspension->voter_id)) {
    set_suspension(leader, std::nullopt);
  } else if (log.get_survivor_decisions().count_decisions(*membership.suspension) > 0) {
    renew_suspension(leader, log);
  }
}

bool should_leader_survive(const RaftLeader& leader, const LocalLog& log, bool is_probed) {
  const NodeId suspended_id = log.find_suspension()->voter_id;
  const auto is_acknowledging = [&](NodeId id) { return can_acknowledge(leader, log, id); };
  return suspended_id != log.get_node_id() && (is_probed || is_acknowledging(suspended_id)) &&
         !do_other_voters_satisfy(log, suspended_id, is_acknowledging);
}

}  // namespace slotkv
