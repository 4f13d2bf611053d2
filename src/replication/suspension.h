#pragma once

// When a leader suspends a voter and lifts that. Safety depends on none of these choices, only on
// quorum.h and on each witness naming one survivor at most.

#include <vector>

#include "replication/leader.h"

namespace slotkv {

// Returns the voter that is down while the other two of three serve, unless the membership has a
// suspension or cannot change. Otherwise returns zero.
NodeId find_suspendable_voter(const RaftLeader& leader, const LocalLog& log);
// Does nothing if find_suspendable_voter returns zero.
void request_suspension(RaftLeader& leader, const LocalLog& log,
                        std::vector<SuspensionWitness> witnesses);
// Lifts the suspension if both voters that it requires serve, so that another can follow.
void renew_suspension(RaftLeader& leader, const LocalLog& log);
// Lifts the suspension once its voter answers, and renews one that has a survivor.
void advance_suspension(RaftLeader& leader, const LocalLog& log);
// Whether the other required voter has failed, and the leader could continue as the survivor.
// `is_probed`: a member is recovering. Requires a suspension.
bool should_leader_survive(const RaftLeader& leader, const LocalLog& log, bool is_probed);

}  // namespace slotkv
