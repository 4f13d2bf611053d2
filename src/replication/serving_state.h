#pragma once

#include <cstdint>

#include "replication/replication_types.h"

namespace slotkv {

// The one answer to whether a replica may use its shard's state. ServingRole is only Raft's part of
// that answer: a discarded node can be the primary of its own, outdated membership.
enum class ServingState : uint8_t {
  kUnconfigured,          // The node is empty or a spare.
  kRemoved,               // The cluster map shows that the shard or this member was removed.
  kUnavailable,           // Raft is recovering, electing or catching up.
  kConfirmingMembership,  // After a restart, the map may not show a removal yet.
  kReplica,
  kPrimary,
};

struct ServingInputs {
  ServingRole role = ServingRole::kUnconfigured;
  bool is_removed = false;
  bool is_membership_check_pending = false;
};

constexpr ServingState compute_serving_state(const ServingInputs& inputs) {
  if (inputs.role == ServingRole::kUnconfigured) {
    return ServingState::kUnconfigured;
  }
  if (inputs.is_removed) {
    return ServingState::kRemoved;
  }
  if (inputs.role == ServingRole::kUnavailable) {
    return ServingState::kUnavailable;
  }
  if (inputs.is_membership_check_pending) {
    return ServingState::kConfirmingMembership;
  }
  return inputs.role == ServingRole::kPrimary ? ServingState::kPrimary : ServingState::kReplica;
}

constexpr bool is_serving_state(ServingState state) {
  return state == ServingState::kReplica || state == ServingState::kPrimary;
}

}  // namespace slotkv
