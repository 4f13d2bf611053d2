#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "placement/slot_group.h"
#include "util/identifiers.h"
#include "util/slot_set.h"

namespace slotkv {

struct SlotUsage {
  ShardId owner;
  uint64_t weight = 0;  // The quantity to balance.
  uint64_t memory_bytes = 0;
  bool is_pinned = false;  // The slot cannot migrate.
};

struct RebalanceInput {
  std::vector<SlotUsage> slots = std::vector<SlotUsage>(kSlotCount);
  // The shards that are to own slots; at least one. Every other owner is drained.
  std::vector<ShardId> shard_ids;
  // Sets that must each end on one shard. They may overlap. One with a pinned slot does not move.
  std::vector<SlotSet> groups;
  // No slot moves while every shard's weight is within this fraction of the mean.
  double tolerance = 0;
  // For weights that are loads. Hot slots and groups first move apart, to cold shards. A shard
  // whose weight then comes mostly from hot ones keeps its many cold slots, whose move would gain
  // little.
  bool isolates_hot_slots = false;
  // A job exceeds these only if a single slot or group does.
  size_t max_job_slot_count = kSlotCount;
  uint64_t max_job_bytes = UINT64_MAX;
  // The largest job that each shard can receive.
  std::map<ShardId, uint64_t> staging_limit_bytes;
};

// Slots that change their owner in one step.
struct MigrationJob {
  ShardId source_id;
  ShardId target_id;
  SlotSet slots;
  uint64_t memory_bytes = 0;
};

// Returns the jobs that even out the shards' weights. They are independent: a slot is in at most
// one. The heaviest slots move first, so few slots move, and slots of equal weight move as ranges.
std::vector<MigrationJob> plan_rebalance(const RebalanceInput& input);

struct GatheringPlan {
  ShardId owner;
  std::vector<MigrationJob> jobs;
};

// Brings `slots` to the shard that has their pinned slots, or else to `preferred_owner` if that is
// among input.shard_ids, or else to the one with most of their bytes. They need not move in one
// job. Fails if several shards have pinned ones.
Result<GatheringPlan> plan_gathering(const RebalanceInput& input, const SlotSet& slots,
                                     ShardId preferred_owner = {});

// Returns a shard for each of the disjoint input.groups, so that gathering them keeps the weights
// even. It is an owner of the group's slots that has at least half as many of its bytes as any
// other.
std::vector<ShardId> plan_group_owners(const RebalanceInput& input);

// Fails if one of input.shard_ids, apart from the owner, cannot receive `group` in one job.
Status check_group_fits(const RebalanceInput& input, const SlotGroup& group);

// Replaces the sets that share slots, directly or through other sets, by their union.
std::vector<SlotSet> merge_overlapping_sets(const std::vector<SlotSet>& sets);

// Returns each shard's total weight once `jobs` have run.
std::map<ShardId, uint64_t> compute_shard_weights(const RebalanceInput& input,
                                                  const std::vector<MigrationJob>& jobs);

}  // namespace slotkv
