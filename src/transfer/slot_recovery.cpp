#include "transfer/slot_recovery.h"

#include "transaction/broken_transactions.h"
#include "transfer/owner_position.h"
#include "transfer/slot_records.h"
#include "util/features.h"
#include "util/log.h"
#include "util/serialization.h"
#include "util/sha1.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

// The values are the latest recovery epochs in which the shard has committed a complete plan, and
// one with skipped shards. Version 0.3.0 uses both records, so their names are fixed.
constexpr std::string_view kCompleteEpochRecord = "topology/surveyed-epoch";
constexpr std::string_view kPartialEpochRecord = "topology/waived-epoch";
// The value identifies the plan that the shard has prepared and not committed.
constexpr std::string_view kPreparedPlanRecord = "topology/prepared-plan";

bool has_record(const Keyspace& keyspace, std::string_view name, std::string_view value) {
  const auto record = keyspace.get_records().find(name);
  return record != keyspace.get_records().end() && record->second == value;
}

}  // namespace

RecoveryState read_recovery_state(const Keyspace& keyspace, RecoveryEpoch recovery_epoch) {
  if (recovery_epoch == RecoveryEpoch{}) [[likely]] {
    return RecoveryState::kCurrent;
  }
  const std::string epoch_text = std::to_string(recovery_epoch.value);
  if (has_record(keyspace, kCompleteEpochRecord, epoch_text)) {
    return RecoveryState::kCurrent;
  }
  return has_record(keyspace, kPartialEpochRecord, epoch_text) ? RecoveryState::kAwaitsSkippedShards
                                                               : RecoveryState::kAwaitsPlan;
}

RecoveryEpoch SlotRecovery::get_recovery_epoch() const {
  return slotkv::get_recovery_epoch(context_.environment.primary_term);
}

std::string SlotRecovery::identify_plan(const RecoveryPlan& plan) const {
  return format_text("{} {}", get_recovery_epoch().value, compute_sha1(encode_value(plan)));
}

SlotReport SlotRecovery::make_report() const {
  SlotReport report{context_.environment.shard_id, get_recovery_epoch(),
                    read_recovery_state(context_.keyspace, get_recovery_epoch())};
  for (const Slot slot : SlotSet{{kAllSlots}}.list_slots()) {
    if (const SlotStatus& status = context_.keyspace.get_slot_status(slot); status.owner) {
      append_assignment(report.assignments, slot, {status.epoch, status.owner});
    }
  }
  report.position = read_owner_position(context_.keyspace);
  for (const OutgoingMigration& job : context_.jobs.outgoing.get_records()) {
    if (!job.is_decided()) {
      report.outgoing_slots.insert_set(job.slots);
    }
    if (job.has_retained_keys) {
      report.copies.push_back({job.number.value, job.slots, job.epoch, CopyOrigin::kHandedOff,
                               job.peer_shard_id, job.retained_version});
    }
  }
  for (const IncomingMigration& job : context_.jobs.incoming.get_records()) {
    if (job.state == TargetState::kPrepared) {
      report.copies.push_back({job.number.value, job.slots, job.epoch, CopyOrigin::kPrepared,
                               job.peer_shard_id, job.version});
    }
  }
  for (const RetainedCopy& copy : context_.jobs.retained_copies.get_records()) {
    report.copies.push_back(
        {copy.number.value, copy.slots, copy.epoch, copy.origin, ShardId{}, copy.version});
  }
  return report;
}

Status SlotRecovery::prepare_plan(const RecoveryPlan& plan, std::string_view expected_digest) {
  if (compute_report_digest(make_report(), plan) != expected_digest) {
    return Error{"TRYAGAIN the shard's slots have changed since its report"};
  }
  const bool is_complete = plan.skipped_ids.empty();
  const SlotSet reassigned_slots = plan.get_reassigned_slots();
  const auto is_affected = [&](const auto& job) {
    return plan.is_recovered(context_.environment.shard_id) ||
           plan.is_recovered(job.peer_shard_id) || job.slots.overlaps(reassigned_slots);
  };
  // A skipped shard may still decide or await a handoff, so a partial plan leaves those open.
  const auto ends_incoming = [&](const IncomingMigration& job) {
    return is_complete && is_affected(job);
  };
  if (context_.jobs.incoming.find_record([&](const IncomingMigration& job) {
        return ends_incoming(job) && job.state == TargetState::kPrepared;
      })) {
    SLOTKV_RETURN_IF_ERROR(
        kRetainedSlotsFeature.check_enabled(context_.environment.format_version));
  }
  const std::string reason = "a forced recovery has ended the migration";
  context_.jobs.outgoing.visit_records([&](const OutgoingMigration& job) {
    if (is_affected(job) && (is_complete || !job.is_decided())) {
      source_.abandon_job(job, reason);
    }
  });
  context_.jobs.incoming.visit_records([&](const IncomingMigration& job) {
    if (ends_incoming(job)) {
      target_.abandon_job(job, reason);
    }
  });
  for (const SlotDecision& decision : plan.decisions) {
    if (decision.assignment.owner != context_.environment.shard_id &&
        (decision.action != SlotAction::kNone ||
         plan.is_recovered(context_.environment.shard_id))) {
      release_slots(decision);
    }
  }
  context_.keyspace.set_record(kPreparedPlanRecord, identify_plan(plan));
  return {};
}

// Another shard has activated a later copy, so a shard that cannot retain the keys may delete them.
void SlotRecovery::release_slots(const SlotDecision& decision) {
  Keyspace& keyspace = context_.keyspace;
  SlotSet slots;
  for (const Slot slot : decision.slots.list_slots()) {
    if (keyspace.get_slot_state(slot) != SlotState::kAbsent) {
      slots.insert_slot(slot);
    }
  }
  if (slots.is_empty()) {
    return;
  }
  log_warning("giving up slots {}, of which shard {} has a later copy", format_slot_set(slots),
              format_identifier(decision.assignment.owner));
  abandon_prepares(keyspace, slots);
  const bool retains_keys = kRetainedSlotsFeature.is_enabled(context_.environment.format_version);
  RetainedCopy copy{.number = context_.jobs.allocate_number(),
                    .slots = slots,
                    .origin = CopyOrigin::kActivated,
                    .reserved_slots = context_.find_reserved_slots(slots),
                    .version = read_copy_version(keyspace, slots)};
  for (const Slot slot : slots.list_slots()) {
    if (retains_keys) {
      keyspace.retain_slot(slot, {}, get_retained_id(copy.number));
    }
    keyspace.set_slot_status(
        slot, {SlotState::kAbsent, decision.assignment.epoch, decision.assignment.owner});
  }
  copy.slot_records = extract_slot_records(context_, slots);
  if (retains_keys) {
    context_.jobs.retained_copies.store_record(std::move(copy));
  }
}

Status SlotRecovery::commit_plan(const RecoveryPlan& plan) {
  Keyspace& keyspace = context_.keyspace;
  const ShardId shard_id = context_.environment.shard_id;
  if (!has_record(keyspace, kPreparedPlanRecord, identify_plan(plan))) {
    return Error{"TRYAGAIN the shard has not prepared this plan"};
  }
  for (const SlotDecision& decision : plan.decisions) {
    if (decision.assignment.owner == shard_id && decision.action == SlotAction::kActivateCopy &&
        !context_.jobs.retained_copies.find_by_number(JobNumber{decision.copy_number})) {
      return make_error("TRYAGAIN the shard has no retained copy {}", decision.copy_number);
    }
    // A shard that was not recovered can start a migration between the two rounds.
    if (decision.assignment.owner == shard_id && decision.action == SlotAction::kRaiseEpoch &&
        (context_.jobs.find_outgoing(decision.slots) != nullptr ||
         std::ranges::any_of(decision.slots.list_slots(), [&](Slot slot) {
           return keyspace.get_slot_state(slot) == SlotState::kAbsent;
         }))) {
      return Error{"TRYAGAIN the shard has started to migrate slots of this plan"};
    }
  }
  for (const SlotDecision& decision : plan.decisions) {
    if (decision.assignment.owner == shard_id && decision.action != SlotAction::kNone) {
      activate_slots(decision);
    }
  }
  keyspace.delete_record(kPreparedPlanRecord);
  // A shard accepts no slot after its retirement, so a forced recovery has committed that entry.
  if (keyspace.count_slots(SlotState::kAbsent) < kSlotCount ||
      context_.cluster_map.group_slots_by_owner().contains(shard_id)) {
    keyspace.delete_record(kRetiredRecordName);
  }
  if (plan.is_recovered(shard_id)) {
    log_info("committed a recovery plan: skipped_shard_count={}", plan.skipped_ids.size());
    keyspace.set_record(plan.skipped_ids.empty() ? kCompleteEpochRecord : kPartialEpochRecord,
                        std::to_string(get_recovery_epoch().value));
    // After a plan with skipped shards, the shard serves writes under its former slot epochs.
    if (kRetainedSlotsFeature.is_enabled(context_.environment.format_version)) {
      record_owner_position(context_);
    }
  }
  return {};
}

void SlotRecovery::activate_slots(const SlotDecision& decision) {
  Keyspace& keyspace = context_.keyspace;
  const JobNumber number{decision.copy_number};
  const RetainedCopy* copy = context_.jobs.retained_copies.find_by_number(number);
  for (const Slot slot : decision.slots.list_slots()) {
    const SlotState state = keyspace.get_slot_state(slot);
    const SlotState copied_state = copy != nullptr && copy->reserved_slots.contains(slot)
                                       ? SlotState::kReserved
                                       : SlotState::kStable;
    keyspace.set_slot_status(slot, {state == SlotState::kAbsent ? copied_state : state,
                                    decision.assignment.epoch, decision.assignment.owner});
    if (decision.action == SlotAction::kActivateCopy && state == SlotState::kAbsent) {
      keyspace.publish_staged_slot(get_retained_id(number), slot, MergePolicy::kReplaceLiveKeys,
                                   context_.environment.shard_time);
    }
  }
  if (decision.action == SlotAction::kActivateEmpty) {
    log_warning("serving slots {} empty: no shard has a copy", format_slot_set(decision.slots));
  } else if (copy != nullptr) {
    log_warning("serving the retained copy of slots {}", format_slot_set(decision.slots));
    restore_slot_records(*copy, decision.slots);
  }
}

void SlotRecovery::restore_slot_records(RetainedCopy copy, const SlotSet& slots) {
  copy.slots.erase_set(slots);
  if (copy.slots.is_empty()) {
    store_slot_records(context_, slots, copy.slot_records);
    return context_.jobs.retained_copies.erase_record(copy.number);
  }
  // The shard may serve a later copy of the remaining slots, whose records must stay.
  const SlotRecords served_records = extract_slot_records(context_, copy.slots);
  SlotSet copied_slots = slots;
  copied_slots.insert_set(copy.slots);
  store_slot_records(context_, copied_slots, copy.slot_records);
  copy.slot_records = extract_slot_records(context_, copy.slots);
  store_slot_records(context_, copy.slots, served_records);
  context_.jobs.retained_copies.store_record(std::move(copy));
}

void SlotRecovery::drop_copy(JobNumber number) {
  if (const RetainedCopy* copy = context_.jobs.retained_copies.find_by_number(number)) {
    log_warning("dropping the retained copy of slots {}", format_slot_set(copy->slots));
    context_.keyspace.drop_staging(get_retained_id(number));
    context_.jobs.retained_copies.erase_record(number);
  }
}

}  // namespace slotkv
