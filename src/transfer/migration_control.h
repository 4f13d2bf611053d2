#pragma once

#include <span>

#include "transfer/migration_source.h"
#include "transfer/migration_target.h"

namespace slotkv {

// One NODE clause of CLUSTER MIGRATESLOTS.
struct MigrationRequest {
  SlotSet slots;
  ShardId target;
};

// One element of CLUSTER GETSLOTMIGRATIONS.
struct MigrationSummary {
  MigrationId id;
  bool is_outgoing = false;
  SlotSet slots;
  ShardId source;
  ShardId target;
  UnixTime create_time;
  UnixTime update_time;
  std::string_view state;  // Valkey's name for the closest state.
  std::string message;
  uint64_t pending_bytes = 0;
};

// The operator's view of migrations. Only a primary calls the non-const functions. One that fails
// has changed nothing, and its error has no error code.
class MigrationControl {
 public:
  MigrationControl(TransferContext& context, MigrationSource& source, MigrationTarget& target)
      : context_(context), source_(source), target_(target) {}

  // Starts all of the migrations or none.
  Status start_migrations(std::span<const MigrationRequest> requests);
  // Cancels every undecided outgoing migration.
  Status cancel_migrations();
  // Running migrations, then ended ones, each newest first.
  std::vector<MigrationSummary> list_migrations() const;

  // Idempotent. This shard must own all slots of `group`, and none of them may be migrating.
  Status add_slot_group(const SlotGroup& group);
  // Returns whether this shard had the group.
  bool remove_slot_group(std::string_view name);

  // The forms of CLUSTER SETSLOT. MIGRATING runs a whole migration of `slot`, and STABLE cancels
  // one. IMPORTING only validates, and NODE only checks the owner. `waited` is absent in a
  // command's first call, and is the time since then in each repetition.
  using WaitTime = std::optional<Duration>;
  Result<StepProgress> set_slot_importing(Slot slot, ShardId source, WaitTime waited);
  Result<StepProgress> set_slot_migrating(Slot slot, ShardId target, WaitTime waited);
  Result<StepProgress> set_slot_owner(Slot slot, ShardId owner, WaitTime waited);
  Result<StepProgress> set_slot_stable(Slot slot, WaitTime waited);

 private:
  bool serves_all_slots(const SlotSet& slots) const;
  // These two wait for the other shard's part of a handoff, for at most the migration timeout.
  Result<StepProgress> await_activation(Slot slot, WaitTime waited) const;
  Result<StepProgress> await_source(const IncomingMigration& job, Slot slot, WaitTime waited) const;
  // Returns the newest one, unless `slot` has changed its owner again since then.
  const OutgoingMigration* find_unconfirmed_decision(Slot slot) const;
  std::optional<MigrationSummary> find_latest_migration(Slot slot) const;
  // Explains why the latest migration of `slot` ended before a step was done.
  Error describe_ended_migration(Slot slot) const;

  TransferContext& context_;
  MigrationSource& source_;
  MigrationTarget& target_;
};

}  // namespace slotkv
