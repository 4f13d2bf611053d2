#pragma once

// The membership changes that an operator can request of a serving leader, and their preconditions.

#include "replication/leader.h"

namespace slotkv {

Status request_learner_addition(RaftLeader& leader, NodeId id, const NodeAddress& address);
Status request_learner_promotion(RaftLeader& leader, NodeId id);
// `id` must not be the leader's own.
Status request_member_removal(RaftLeader& leader, NodeId id);

}  // namespace slotkv
