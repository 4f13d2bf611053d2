#include "transfer/migration_control.h"

#include <array>

#include "transfer/group_records.h"
#include "util/log.h"

namespace slotkv {
namespace {

// How long CLUSTER SETSLOT NODE waits for gossip to report a new owner.
constexpr Duration kGossipTimeout = 3s;
// How long CLUSTER SETSLOT STABLE waits for the target to confirm a rollback.
constexpr Duration kRollbackConfirmationTimeout = 1s;

// Indexed by MigrationOutcome, SourceState and TargetState.
constexpr std::array kOutcomeNames = {"success", "failed", "cancelled"};
constexpr std::array kSourceStateNames = {"waiting-to-snapshot", "snapshotting",
                                          "failover-paused",     "failover-paused",
                                          "failover-granted",    "failover-granted"};
constexpr std::array kTargetStateNames = {"waiting-for-ack", "waiting-for-ack",
                                          "waiting-for-budget", "receiving-snapshot",
                                          "failover-requested"};

SlotSet make_slot_set(Slot slot) { return {{{slot, slot}}}; }

template <typename Record>
MigrationSummary summarize_job(const Record& job, bool is_outgoing, ShardId local_shard_id,
                               std::string_view state) {
  return {.id = job.id,
          .is_outgoing = is_outgoing,
          .slots = job.slots,
          .source = is_outgoing ? local_shard_id : job.peer_shard_id,
          .target = is_outgoing ? job.peer_shard_id : local_shard_id,
          .create_time = job.create_time,
          .update_time = job.update_time,
          .state = state};
}

void add_decision(MigrationSummary& summary, const MigrationDecision& decision) {
  summary.state = kOutcomeNames[static_cast<size_t>(decision.outcome)];
  summary.message = decision.reason;
}

Error describe_other_migration(Slot slot) {
  return make_error("Slot {} is part of another migration", slot.value);
}

Error describe_missing_copy(Slot slot) {
  return make_error(
      "Slot {0} is not migrating: run CLUSTER SETSLOT {0} MIGRATING on its owner first",
      slot.value);
}

}  // namespace

Status MigrationControl::start_migrations(std::span<const MigrationRequest> requests) {
  SlotSet all_slots;
  for (const MigrationRequest& request : requests) {
    if (all_slots.overlaps(request.slots)) {
      return Error{"Slot ranges in migrations overlap"};
    }
    SLOTKV_RETURN_IF_ERROR(source_.check_not_reserved(request.slots));
    if (!serves_all_slots(request.slots)) {
      return Error{"Slots are not served by this node."};
    }
    if (request.target == context_.environment.shard_id) {
      return Error{"Target node can not be this node."};
    }
    SLOTKV_RETURN_IF_ERROR(source_.check_whole_groups(request.slots));
    all_slots.insert_set(request.slots);
  }
  SLOTKV_RETURN_IF_ERROR(source_.check_can_migrate(all_slots, requests.size()));
  for (const MigrationRequest& request : requests) {
    source_.start_job(request.slots, request.target);
  }
  return {};
}

Status MigrationControl::cancel_migrations() {
  Status status = Error{"No migrations ongoing"};
  for (const OutgoingMigration& job : context_.jobs.outgoing.get_records()) {
    if (job.can_roll_back()) {
      source_.decide_job(job, MigrationOutcome::kCancelled,
                         "cancelled by CLUSTER CANCELSLOTMIGRATIONS");
      status = {};
    }
  }
  return status;
}

std::vector<MigrationSummary> MigrationControl::list_migrations() const {
  const JobTable& jobs = context_.jobs;
  const ShardId shard_id = context_.environment.shard_id;
  std::vector<MigrationSummary> summaries;
  for (const OutgoingMigration& job : jobs.outgoing.get_records() | std::views::reverse) {
    summaries.push_back(summarize_job(job, /*is_outgoing=*/true, shard_id,
                                      kSourceStateNames[static_cast<size_t>(job.state)]));
    summaries.back().pending_bytes = source_.get_pending_bytes(job);
    if (source_.is_handoff_paused(job)) {
      summaries.back().message = "paused by debug-paused-handoff-slots";
    }
    // A handoff is reported as a success only once the target serves.
    if (job.is_decided() && !job.decision.is_handoff()) {
      add_decision(summaries.back(), job.decision);
    }
  }
  for (const IncomingMigration& job : jobs.incoming.get_records() | std::views::reverse) {
    summaries.push_back(summarize_job(job, /*is_outgoing=*/false, shard_id,
                                      kTargetStateNames[static_cast<size_t>(job.state)]));
  }
  for (const EndedMigration& job : jobs.ended_migrations.get_records() | std::views::reverse) {
    summaries.push_back(summarize_job(job, job.is_outgoing, shard_id, {}));
    add_decision(summaries.back(), job.decision);
  }
  return summaries;
}

Status MigrationControl::add_slot_group(const SlotGroup& group) {
  const std::vector<SlotGroup> groups = read_slot_groups(context_.keyspace);
  SLOTKV_RETURN_IF_ERROR(check_new_group(groups, group));
  if (std::ranges::count(groups, group) > 0) {
    return {};
  }
  if (context_.find_common_owner(group.slots) != context_.environment.shard_id) {
    return Error{
        "this shard does not own all slots of the group; 'slotkv cluster group add' moves them"};
  }
  if (const OutgoingMigration* job = context_.jobs.find_outgoing(group.slots)) {
    return make_error("slots {} are migrating to another shard",
                      sanitize_text(format_slot_set(job->slots)));
  }
  write_slot_group(context_.keyspace, group);
  return {};
}

bool MigrationControl::remove_slot_group(std::string_view name) {
  SlotSet slots;
  for (const SlotGroup& group : read_slot_groups(context_.keyspace)) {
    if (group.name == name) {
      slots.insert_set(group.slots);
    }
  }
  return !extract_slot_groups(context_.keyspace, slots).empty();
}

Result<StepProgress> MigrationControl::set_slot_importing(Slot slot, ShardId source, WaitTime) {
  const ShardId owner = context_.find_owner(slot);
  if (owner == context_.environment.shard_id) {
    return make_error("I'm already the owner of hash slot {}", slot.value);
  }
  if (owner != source) {
    return make_error("The source node is not the owner of hash slot {}", slot.value);
  }
  SLOTKV_RETURN_IF_ERROR(context_.check_accepts_slots());
  return StepProgress::kDone;
}

Result<StepProgress> MigrationControl::set_slot_migrating(Slot slot, ShardId target,
                                                          WaitTime waited) {
  const MigrationRequest request{make_slot_set(slot), target};
  if (const OutgoingMigration* job = context_.jobs.find_outgoing(request.slots)) {
    if (job->peer_shard_id != target) {
      return describe_other_migration(slot);
    }
    return StepProgress::kPending;
  }
  if (waited) {
    return context_.find_owner(slot) == target ? await_activation(slot, waited)
                                               : describe_ended_migration(slot);
  }
  if (context_.keyspace.get_slot_state(slot) == SlotState::kAbsent) {
    return make_error("I'm not the owner of hash slot {}", slot.value);
  }
  SLOTKV_RETURN_IF_ERROR(start_migrations({&request, 1}));
  return StepProgress::kPending;
}

Result<StepProgress> MigrationControl::set_slot_owner(Slot slot, ShardId owner, WaitTime waited) {
  const ShardId local_shard_id = context_.environment.shard_id;
  const ShardId current_owner = context_.find_owner(slot);
  if (current_owner == owner) {
    return await_activation(slot, waited);
  }
  if (const OutgoingMigration* job = context_.jobs.find_outgoing(make_slot_set(slot))) {
    if (job->peer_shard_id != owner) {
      return describe_other_migration(slot);
    }
    return StepProgress::kPending;
  }
  if (const IncomingMigration* job = context_.jobs.find_incoming(make_slot_set(slot));
      job != nullptr && owner == local_shard_id) {
    return await_source(*job, slot, waited);
  }
  if (current_owner == local_shard_id || owner == local_shard_id) {
    return waited ? describe_ended_migration(slot) : describe_missing_copy(slot);
  }
  // Tools also send this step to uninvolved shards, which learn the new owner by gossip.
  if (waited < kGossipTimeout) {
    return StepProgress::kPending;
  }
  return describe_missing_copy(slot);
}

Result<StepProgress> MigrationControl::set_slot_stable(Slot slot, WaitTime waited) {
  const SlotSet slots = make_slot_set(slot);
  const std::string reason = "cancelled by CLUSTER SETSLOT STABLE";
  const Error handed_off = make_error("Slot {} was already handed off", slot.value);
  if (const OutgoingMigration* job = context_.jobs.find_outgoing(slots)) {
    if (!job->can_roll_back()) {
      return handed_off;
    }
    source_.decide_job(*job, MigrationOutcome::kCancelled, reason);
    return StepProgress::kPending;
  }
  if (const IncomingMigration* job = context_.jobs.find_incoming(slots)) {
    if (waited) {
      return await_source(*job, slot, waited);
    }
    target_.cancel_job(*job, reason + " on the target");
    return StepProgress::kPending;
  }
  if (const OutgoingMigration* job = find_unconfirmed_decision(slot)) {
    if (job->decision.is_handoff() && !waited) {
      return handed_off;
    }
    return waited < kRollbackConfirmationTimeout ? StepProgress::kPending : StepProgress::kDone;
  }
  // The source may have decided before the target's request reached it.
  if (const std::optional<MigrationSummary> latest = find_latest_migration(slot);
      waited && latest && !latest->is_outgoing && serves_all_slots(slots)) {
    return handed_off;
  }
  return StepProgress::kDone;
}

bool MigrationControl::serves_all_slots(const SlotSet& slots) const {
  return std::ranges::all_of(slots.list_slots(), [this](Slot slot) {
    const SlotState state = context_.keyspace.get_slot_status(slot).state;
    return state == SlotState::kStable || state == SlotState::kMigrating;
  });
}

Result<StepProgress> MigrationControl::await_activation(Slot slot, WaitTime waited) const {
  const OutgoingMigration* job = find_unconfirmed_decision(slot);
  if (job == nullptr || !job->decision.is_handoff()) {
    return StepProgress::kDone;
  }
  const Duration timeout = context_.config.migration_timeout;
  if (waited > timeout && context_.environment.shard_time - job->update_time > timeout) {
    return make_error(
        "Slot {} is handed off, but the target shard has not confirmed that for {} ms. It serves "
        "the slot once it responds",
        slot.value, timeout / 1ms);
  }
  return StepProgress::kPending;
}

Result<StepProgress> MigrationControl::await_source(const IncomingMigration& job, Slot slot,
                                                    WaitTime waited) const {
  const Duration timeout = context_.config.migration_timeout;
  if (job.state == TargetState::kPrepared && waited > timeout &&
      context_.environment.shard_time - job.update_time > timeout) {
    return make_error("The source shard has not decided the migration of slot {} for {} ms",
                      slot.value, timeout / 1ms);
  }
  return StepProgress::kPending;
}

const OutgoingMigration* MigrationControl::find_unconfirmed_decision(Slot slot) const {
  const SlotEpoch epoch = context_.keyspace.get_slot_status(slot).epoch;
  for (const OutgoingMigration& job : context_.jobs.outgoing.get_records() | std::views::reverse) {
    if (job.is_decided() && job.epoch >= epoch && job.slots.contains(slot)) {
      return &job;
    }
  }
  return nullptr;
}

std::optional<MigrationSummary> MigrationControl::find_latest_migration(Slot slot) const {
  for (MigrationSummary& summary : list_migrations()) {
    if (summary.slots.contains(slot)) {
      return std::move(summary);
    }
  }
  return std::nullopt;
}

Error MigrationControl::describe_ended_migration(Slot slot) const {
  const std::optional<MigrationSummary> latest = find_latest_migration(slot);
  return make_error("The migration of slot {} has ended: {}", slot.value,
                    latest && !latest->message.empty() ? latest->message : "the slot has moved");
}

}  // namespace slotkv
