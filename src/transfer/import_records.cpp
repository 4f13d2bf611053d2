#include "transfer/import_records.h"

#include "transfer/control_records.h"
#include "transfer/slot_imports.h"
#include "util/features.h"
#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

std::string make_source_record_name(JobNumber number, std::string_view source_name) {
  return format_text("transfer/source/{}/{}", number.value, source_name);
}

void end_import(TransferContext& context, const ImportJob& job, EndedImport result) {
  result.id = job.id;
  result.slots = job.slots;
  result.command_count = job.command_count;
  context.jobs.add_to_history(std::move(result));
  context.keyspace.drop_staging(get_staging_id(job.number));
  delete_records_with_prefix(context.keyspace, make_source_record_name(job.number, ""));
  context.jobs.imports.erase_record(job.number);
}

}  // namespace

uint64_t read_source_sequence(const Keyspace& keyspace, JobNumber number,
                              std::string_view source_name) {
  return read_counter_record(keyspace, make_source_record_name(number, source_name));
}

void write_source_sequence(Keyspace& keyspace, JobNumber number, std::string_view source_name,
                           uint64_t sequence) {
  keyspace.set_record(make_source_record_name(number, source_name), encode_value(sequence));
}

StepProgress advance_replacement_deletions(TransferContext& context, const ImportJob& job,
                                           const IncomingMigration* pull) {
  if (job.policy != MergePolicy::kReplaceLiveKeys ||
      get_staged_bytes(context.keyspace, job.number) <= kMaxUnitEffectBytes / 2) {
    return StepProgress::kDone;
  }
  const auto delete_keys = [&](StagingId base_id) {
    return context.keyspace.delete_expired_replacements(get_staging_id(job.number), job.slots,
                                                        context.environment.shard_time,
                                                        kMaxUnitEffectBytes / 16, base_id);
  };
  if (delete_keys({}) && (pull == nullptr || delete_keys(get_staging_id(pull->number)))) {
    return StepProgress::kDone;
  }
  context.request_wakeup(context.environment.now);
  return StepProgress::kPending;
}

Status check_no_conflicts(const TransferContext& context, const ImportJob& job,
                          const IncomingMigration* pull) {
  if (!job.refuses_conflicts) {
    return {};
  }
  MergeConflicts conflicts;
  for (const Slot slot : job.slots.list_slots()) {
    const StagingId base_id =
        pull != nullptr && pull->slots.contains(slot) ? get_staging_id(pull->number) : StagingId{};
    context.keyspace.find_conflicts(get_staging_id(job.number), slot, base_id,
                                    context.environment.shard_time, conflicts);
  }
  if (conflicts.key_count > 0) {
    return make_error("{} of its keys already exist, such as '{}'", conflicts.key_count,
                      sanitize_text(conflicts.samples.front()));
  }
  return {};
}

void publish_import(TransferContext& context, const ImportJob& job) {
  Keyspace& keyspace = context.keyspace;
  const StagingId staging_id = get_staging_id(job.number);
  const KeyCounters counters = keyspace.get_staging_counters(staging_id);
  if (job.policy == MergePolicy::kReplaceLiveKeys) {
    keyspace.delete_expired_replacements(staging_id, job.slots, context.environment.shard_time);
  }
  if (const UnixTime now = context.environment.shard_time;
      !keyspace.has_expiry_event_backlog(job.slots, now) ||
      !keyspace.isolate_expiry_backlog(staging_id, job.slots, now)) {
    keyspace.suppress_staged_expiries(
        job.slots, now, kImportTimesFeature.is_enabled(context.environment.format_version));
  }
  finish_slot_runs(keyspace, job);
  MergeConflicts conflicts;
  for (const Slot slot : job.slots.list_slots()) {
    if (const SlotStatus status = keyspace.get_slot_status(slot);
        status.state == SlotState::kReserved) {
      keyspace.set_slot_status(slot, {SlotState::kStable, status.epoch, status.owner});
    }
    keyspace.publish_staged_slot(staging_id, slot, job.policy, context.environment.shard_time,
                                 &conflicts);
  }
  log_info("import '{}' publishes {} keys: conflict_count={}", job.id, counters.key_count,
           conflicts.key_count);
  end_import(context, job,
             {.is_committed = true, .published = counters, .conflicts = std::move(conflicts)});
}

void roll_back_import(TransferContext& context, const ImportJob& job, std::string reason,
                      ImportReasonCode reason_code) {
  log_info("import '{}' rolls back: {}", job.id, reason);
  const bool stores_code = kTransfersFeature.is_enabled(context.environment.format_version);
  end_import(context, job,
             {.reason = std::move(reason),
              .reason_code = stores_code ? reason_code : ImportReasonCode::kOther});
}

}  // namespace slotkv
