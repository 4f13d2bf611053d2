#pragma once

// An abstract model of one slot on three shards, which runs the real decide_slot. It enumerates
// every history of writes, migrations, uncommitted log suffixes, forced recoveries from any earlier
// disk, and complete, interrupted and partial plans (journal/copy-order.md).

#include <cstddef>
#include <cstdint>
#include <string>

namespace slotkv::recovery_model {

// Each value after kNone replaces one part of the order of copies by a rule that loses writes.
enum class OrderingBug : uint8_t {
  kNone,
  kActivatedCopyAlwaysWins,
  kAbortFollowsEverySeal,
  kHandoffFollowsEverySeal,
  kOrdersByHandoffEpoch,
  kIgnoresTermOfWrites,
  kRecoveryAdvancesPosition,
  kPartialPlanKeepsPosition,
};

struct ModelOptions {
  size_t max_step_count = 0;  // Excludes the losses of disks.
  size_t max_loss_count = 0;
  OrderingBug bug = OrderingBug::kNone;
};

struct ModelResult {
  size_t state_count = 0;
  std::string counterexample;  // The violated property and its history, or empty.
};

// Checks in every state that at most one shard serves the slot, and that a complete plan
// - selects a copy with every acknowledged write of every surviving copy, if one such copy exists,
// - sets may_be_outdated if none exists, and
// - leaves the selected shard with the greatest assignment.
// A write that an earlier plan has already lost does not count. A partial plan counts as a write.
ModelResult explore_histories(const ModelOptions& options);

}  // namespace slotkv::recovery_model
