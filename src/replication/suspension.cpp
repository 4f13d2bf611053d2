#include "replication/suspension.h"

#include <algorithm>

#include "util/features.h"
#include "util/log.h"

namespace slotkv {
namespace {

bool can_change_membership(const RaftLeader& leader) {
  return leader.is_serving() && !leader.is_changing_membership();
}

template <typename Predicate>
bool do_other_voters_satisfy(const LocalLog& log, NodeId excluded_id, const Predicate& predicate) {
  return std::ranges::all_of(log.get_committed_membership().members, [&](const Member& member) {
    return !member.is_voter || member.id == excluded_id || predicate(member.id);
  });
}

bool are_other_voters_serving(const RaftLeader& leader, const LocalLog& log, NodeId excluded_id) {
  return do_other_voters_satisfy(log, excluded_id, [&](NodeId id) {
    return leader.is_member_serving(id) && leader.is_member_usable(id) &&
           !leader.is_behind_majority(id);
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
    if (member.is_voter && member.id != log.get_node_id() &&
        leader.get_replicator(member.id).has_failed() &&
        are_other_voters_serving(leader, log, member.id)) {
      return member.id;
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
    log_info("suspending the voter {}, which is silent or cannot write: witnesses={}",
             format_endpoint(log.find_member(id)->address.get_client_endpoint()),
             endpoints.empty() ? "none" : endpoints);
    set_suspension(leader, Suspension{log.get_last(), id, std::move(witnesses)});
  }
}

void renew_suspension(RaftLeader& leader, const LocalLog& log,
                      std::vector<SuspensionWitness> witnesses) {
  const std::optional<Suspension>& suspension = log.get_committed_membership().suspension;
  if (suspension && can_change_membership(leader) &&
      are_other_voters_serving(leader, log, suspension->voter_id)) {
    set_suspension(leader, witnesses.empty()
                               ? std::nullopt
                               : std::optional(Suspension{log.get_last(), suspension->voter_id,
                                                          std::move(witnesses)}));
  }
}

void advance_suspension(RaftLeader& leader, const LocalLog& log) {
  const Membership& membership = log.get_committed_membership();
  if (!membership.suspension || !can_change_membership(leader)) [[likely]] {
    return;
  }
  if (leader.is_member_usable(membership.suspension->voter_id) ||
      membership.suspension->voter_id == log.get_node_id()) {
    set_suspension(leader, std::nullopt);
  } else if (find_decisions(log.get_survivor_decisions(), *membership.suspension)
                 .count_decisions(*membership.suspension) > 0) {
    renew_suspension(leader, log, /*witnesses=*/{});
  }
}

NodeId select_leaders_survivor(const RaftLeader& leader, const Membership& membership,
                               bool is_probed) {
  const bool has_returned = leader.can_acknowledge(membership.suspension->voter_id);
  // A voter that is behind blocks commits only if the suspended one can acknowledge in its stead.
  const auto can_continue = [&](NodeId id) {
    return leader.can_acknowledge(id) && !(has_returned && leader.is_behind_majority(id));
  };
  return is_probed || has_returned ? membership.find_sole_required_voter(can_continue) : NodeId{};
}

}  // namespace slotkv
