#pragma once

// While a membership is uncommitted, a quorum is a majority of its voters and a majority of the
// previous voters. Plain Raft needs only the former. The restart protocol needs both, so that a
// node with an old disk learns of each membership from another voter of the one before.

#include <algorithm>
#include <array>

#include "replication/local_log.h"

namespace slotkv {

// Returns the greatest value that `get_value(NodeId)` reaches for a majority of the voters.
template <typename GetValue>
auto compute_majority_value(const Membership& membership, const GetValue& get_value) {
  using Value = decltype(get_value(NodeId{}));
  std::array<Value, kMaxShardMembers> descending{};
  size_t voter_count = 0;
  for (const Member& member : membership.members) {
    if (member.is_voter) {
      size_t index = voter_count++;
      descending[index] = get_value(member.id);
      for (; index > 0 && descending[index - 1] < descending[index]; --index) {
        std::swap(descending[index - 1], descending[index]);
      }
    }
  }
  return descending[voter_count / 2];
}

// The same for a majority that includes the voters which a suspension requires.
template <typename GetValue>
auto compute_membership_value(const Membership& membership,
                              std::span<const SurvivorDecisions> known_decisions,
                              const GetValue& get_value) {
  auto value = compute_majority_value(membership, get_value);
  if (!membership.suspension) [[likely]] {
    return value;
  }
  const SurvivorDecisions& decisions = find_decisions(known_decisions, *membership.suspension);
  for (const Member& member : membership.members) {
    if (member.is_voter && member.id != membership.suspension->voter_id &&
        decisions.count_decisions(*membership.suspension, /*excluded_id=*/member.id) == 0) {
      value = std::min(value, get_value(member.id));
    }
  }
  return value;
}

// Returns the greatest value that `get_value(NodeId)` reaches for a quorum.
template <typename GetValue>
auto compute_quorum_value(const LocalLog& log, const GetValue& get_value) {
  const auto compute_value = [&](const Membership& membership) {
    return compute_membership_value(membership, log.get_survivor_decisions(), get_value);
  };
  const auto value = compute_value(log.get_committed_membership());
  return log.has_pending_membership() ? std::min(value, compute_value(log.get_latest_membership()))
                                      : value;
}

template <typename Predicate>
bool has_quorum(const LocalLog& log, const Predicate& is_included) {
  return compute_quorum_value(log, is_included);
}

}  // namespace slotkv
