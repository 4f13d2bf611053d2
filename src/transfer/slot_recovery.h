#pragma once

#include <span>

#include "placement/recovery_planner.h"
#include "transfer/migration_source.h"
#include "transfer/migration_target.h"

namespace slotkv {

// `recovery_epoch` is that of the node's term.
RecoveryState read_recovery_state(const Keyspace& keyspace, RecoveryEpoch recovery_epoch);

// One shard's part in a RecoveryPlan. Only a primary calls these functions, and each one that fails
// changes nothing.
class SlotRecovery {
 public:
  SlotRecovery(TransferContext& context, MigrationSource& source, MigrationTarget& target)
      : context_(context), source_(source), target_(target) {}

  SlotReport make_report() const;
  // Ends the migrations that `plan` affects, and retains the keys of the slots that it assigns to
  // other shards. Fails unless compute_report_digest still returns `expected_digest`.
  Status prepare_plan(const RecoveryPlan& plan, std::string_view expected_digest);
  // Serves the slots that `plan` assigns to this shard. Every involved shard must have prepared it.
  // Fails if this shard has prepared another plan or had a forced recovery since.
  Status commit_plan(const RecoveryPlan& plan);
  // Deletes the RetainedCopy `number`, if it exists.
  void drop_copy(JobNumber number);

 private:
  RecoveryEpoch get_recovery_epoch() const;
  std::string identify_plan(const RecoveryPlan& plan) const;
  void release_slots(const SlotDecision& decision);
  void activate_slots(const SlotDecision& decision);
  // Moves the slot records of `slots` out of `copy`, which it erases once it has no slot left.
  void restore_slot_records(RetainedCopy copy, const SlotSet& slots);

  TransferContext& context_;
  MigrationSource& source_;
  MigrationTarget& target_;
};

}  // namespace slotkv
