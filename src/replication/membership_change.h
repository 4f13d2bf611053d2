#pragma once

// The membership changes that an operator can request of a serving leader, and their preconditions.

#include "replication/leader.h"

namespace slotkv {

Status request_learner_addition(RaftLeader& leader, NodeId id, const NodeAddress& address);
Status request_learner_promotion(RaftLeader& leader, NodeId id);
// `id` must not be the leader's own.
Status request_member_removal(RaftLeader& leader, NodeId id, size_t min_voter_count);

// Records that `new_id` replaces the voter `old_id`, and adds it as a learner. This supersedes an
// earlier replacement, whose learner stays if it has `address`. Removing either member, or
// promoting the learner, cancels it.
Status request_member_replacement(RaftLeader& leader, NodeId old_id, NodeId new_id,
                                  const NodeAddress& address, bool is_automatic);

// Requests the next step of the recorded replacement, if there is one and it is due:
//
//   1. Once the learner has caught up, set MemberReplacement::is_swapping. If the leader is
//      confirmed, the learner must be too, so that it can confirm a member that restarts.
//   2. Make it a voter and the old voter a learner, in one entry. Until that commits, a quorum is a
//      majority of both the old and the new voters (quorum.h).
//   3. If the old member leads, transfer leadership.
//   4. Remove the old member and the record.
void advance_replacement(RaftLeader& leader, NodeId leader_id, const MembershipEvidence& evidence);

}  // namespace slotkv
