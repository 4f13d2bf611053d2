#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "util/identifiers.h"

namespace slotkv {

enum class HealthProblemKind : uint8_t {
  kLogWrites,
  kCheckpoints,
  kClock,
  kReplicaLag,
  kTransfer,
  kRepair,
  kLink
};

// Indexed by HealthProblemKind.
inline constexpr auto kHealthProblemNames = std::to_array<std::string_view>(
    {"log_writes", "checkpoints", "clock", "replica_lag", "transfer", "repair", "link"});

// A condition that needs an operator, although the node may still serve.
struct HealthProblem {
  HealthProblemKind kind{};
  std::string description;  // Includes no key or value.
  // The members that are not *usable voters* together: one that cannot store entries, vote or
  // confirm the time, or two that cannot serve with each other. The shard survives the stop of a
  // member only if this includes it, or is empty.
  std::vector<NodeId> impaired_ids;
};

}  // namespace slotkv
