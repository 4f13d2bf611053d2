#pragma once

// The one rule that decides which member of a shard should be its primary.

#include <optional>
#include <span>
#include <vector>

#include "metrics/primary_move_reason.h"
#include "util/identifiers.h"

namespace slotkv {

// What speaks against a member as the primary, in ascending order of severity.
enum class Impairment : uint8_t {
  kNone,
  kSuspected,  // It is in its hold-off, or most nodes of its host are slow.
  kSlow,
  kCriticalDiskSpace,
  kDraining,
  kSlowClock,
  kFailedDisk,
};

// What the cluster map adds to the knowledge of a shard's primary.
struct PlacementAdvice {
  std::vector<NodeId> draining_ids;
  std::vector<NodeId> slow_host_ids;
  NodeId successor_id;  // The successor that leaves the primaries most even. May be zero.
  bool should_balance = false;
};

struct SuccessorCandidate {
  NodeId id;
  Impairment impairment = Impairment::kNone;
  bool is_caught_up = true;  // A transfer to it would not keep clients waiting.
  uint64_t match_index = 0;
};

struct PrimaryMove {
  NodeId successor_id;
  PrimaryMoveReason reason{};
};

// Null if there is no candidate.
const SuccessorCandidate* select_successor(std::span<const SuccessorCandidate> candidates,
                                           const PlacementAdvice& advice);

// A primary with `impairment` moves only to a less impaired member, or for balance between
// unimpaired ones. So equal impairments move nothing.
std::optional<PrimaryMove> select_primary_move(Impairment impairment,
                                               std::span<const SuccessorCandidate> candidates,
                                               const PlacementAdvice& advice);

}  // namespace slotkv
