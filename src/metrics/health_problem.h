#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace slotkv {

enum class HealthProblemKind : uint8_t {
  kLogWrites,
  kCheckpoints,
  kClock,
  kReplicaLag,
  kTransfer,
  kRepair
};

// Indexed by HealthProblemKind.
inline constexpr auto kHealthProblemNames = std::to_array<std::string_view>(
    {"log_writes", "checkpoints", "clock", "replica_lag", "transfer", "repair"});

// A condition that needs an operator, although the node may still serve.
struct HealthProblem {
  HealthProblemKind kind{};
  std::string description;  // Includes no key or value.
};

}  // namespace slotkv
