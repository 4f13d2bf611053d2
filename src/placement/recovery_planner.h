#pragma once

// Decides which copy of each slot serves after forced recoveries, as a pure function of what the
// shards have committed (journal/recovery-plan.md). These structs are sent in CLUSTER SLOTREPORT,
// PREPAREPLAN and COMMITPLAN.
//
// A plan takes two rounds. Every shard first prepares it: if its report still has the digest that
// the planner saw, it ends the migrations that the plan affects and gives up the slots that go
// elsewhere. Only then does any shard commit the plan and serve its slots. So an interrupted or
// concurrent plan never leaves a slot with two owners, and no round deletes a key.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "placement/copy_origin.h"
#include "placement/copy_version.h"
#include "topology/cluster_map.h"
#include "topology/recovery_state.h"
#include "util/recovery_epoch.h"

namespace slotkv {

// Keys that a shard holds and does not serve.
struct SlotCopy {
  uint64_t number = 0;  // Unique in its shard.
  SlotSet slots;
  SlotEpoch epoch;  // Of its migration's handoff. Zero for kActivated.
  CopyOrigin origin = CopyOrigin::kPrepared;
  ShardId peer_id;  // The other shard of its migration, or zero once that has ended.
  CopyVersion version;

  bool is_valid() const { return origin <= CopyOrigin::kActivated; }
};

struct SlotReport {
  ShardId shard_id;
  RecoveryEpoch recovery_epoch;
  RecoveryState state = RecoveryState::kCurrent;
  // From the shard's log. The shard has activated the slots whose assignment names it.
  std::vector<AssignedRange> assignments;
  std::vector<SlotCopy> copies;
  OwnerPosition position;  // Of the activated slots.
  SlotSet outgoing_slots;  // Of undecided migrations.

  bool is_valid() const { return state <= RecoveryState::kAwaitsSkippedShards; }
};

// What the owner in a SlotDecision does. Every other shard gives the slots up.
enum class SlotAction : uint8_t {
  kNone,          // It keeps its copy and its epoch. Only recovered shards give the slots up.
  kRaiseEpoch,    // It keeps its copy, under an epoch above any that a lost log can have issued.
  kActivateCopy,  // It serves the copy `copy_number`.
  kActivateEmpty,
};

struct SlotDecision {
  SlotSet slots;
  SlotAssignment assignment;
  SlotAction action = SlotAction::kNone;
  uint64_t copy_number = 0;
  bool may_be_outdated = false;  // A migration may have continued from this copy.

  bool is_valid() const { return action <= SlotAction::kActivateEmpty; }
};

struct RecoveryPlan {
  std::vector<ShardId> recovered_ids;  // The shards whose state is not kCurrent.
  // The shards without a report. If there are any, all decisions have the action kNone.
  std::vector<ShardId> skipped_ids;
  std::vector<SlotDecision> decisions;
  SlotSet lost_slots;  // No shard has a copy of them, and the plan leaves them unserved.

  bool is_empty() const { return recovered_ids.empty() && decisions.empty(); }
  bool is_recovered(ShardId id) const;
  // Whether the shard of `report` must prepare and commit this plan.
  bool involves_shard(const SlotReport& report) const;
  // Returns the slots of the decisions whose action is not kNone.
  SlotSet get_reassigned_slots() const;
};

// Selects the copy of `slot` with the greatest version. Returns a decision without slots, or
// nothing if no shard has to act. `mapped` is the cluster map's assignment. A skipped shard may
// serve any slot, so a plan that is not `is_complete` neither activates a copy nor raises an epoch.
std::optional<SlotDecision> decide_slot(Slot slot, SlotAssignment mapped,
                                        std::span<const SlotReport> reports, SlotEpoch plan_epoch,
                                        bool is_complete);

// Runs decide_slot for every slot. A slot without a copy is served empty only if
// `accepts_data_loss`.
RecoveryPlan plan_recovery(const ClusterMap& map, std::span<const SlotReport> reports,
                           bool accepts_data_loss);

// Returns a digest of the part of `report` on which `plan` depends. Migrations of other slots
// between shards that were not recovered do not change it.
std::string compute_report_digest(const SlotReport& report, const RecoveryPlan& plan);

}  // namespace slotkv
