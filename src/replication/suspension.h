#pragma once

// When a leader suspends a voter and lifts that. Safety depends on none of these choices, only on
// quorum.h and on each witness naming one survivor at most.

#include <vector>

#include "replication/leader.h"

namespace slotkv {

// Returns the voter that has failed while the other two of three serve and are not behind, unless
// the membership has a suspension or cannot change. Otherwise returns zero.
NodeId find_suspendable_voter(const RaftLeader& leader, const LocalLog& log);
// Does nothing if find_suspendable_voter returns zero.
void request_suspension(RaftLeader& leader, const LocalLog& log,
                        std::vector<SuspensionWitness> witnesses);
// If both required voters serve, replaces the suspension with one that has `witnesses`. Without any
// it lifts the suspension, so that another can follow.
void renew_suspension(RaftLeader& leader, const LocalLog& log,
                      std::vector<SuspensionWitness> witnesses);
// Lifts the suspension once its voter is usable, and renews one that has a survivor.
void advance_suspension(RaftLeader& leader, const LocalLog& log);
// Returns the required voter of `membership` with which the shard could continue after the other
// one has failed or is behind, or zero. `is_probed`: a member is recovering. Requires a suspension.
NodeId select_leaders_survivor(const RaftLeader& leader, const Membership& membership,
                               bool is_probed);

}  // namespace slotkv
