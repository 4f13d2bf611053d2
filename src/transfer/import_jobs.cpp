#include "transfer/import_jobs.h"

#include "transfer/import_fingerprints.h"
#include "transfer/import_records.h"
#include "transfer/import_supervisor.h"
#include "transfer/slot_imports.h"
#include "util/features.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

// A job is not opened with less space than this for its first commands.
constexpr uint64_t kMinInitialBytes = 4 * kKiB;
// Added to the effects of a command, so that a turn also bounds the CPU time of small commands.
constexpr size_t kCommandChargeBytes = 64;

Status add_full_code(Status status) {
  if (!status) {
    return Error{"IMPORTFULL import rejected: " + status.get_error().message};
  }
  return status;
}

Status check_name(std::string_view kind, std::string_view name) {
  if (name.empty() || name.size() > kMaxImportNameBytes) {
    return make_error("ERR the {} must have 1 to {} bytes, but has {}", kind, kMaxImportNameBytes,
                      name.size());
  }
  return {};
}

Status check_runs(const std::vector<SlotRun>& runs, const SlotSet& slots) {
  for (const SlotRun& run : runs) {
    if (run.value.size() > kMaxRunValueBytes) {
      return make_error("ERR the value of run {} must have at most {} bytes, but has {}",
                        run.run_id, kMaxRunValueBytes, run.value.size());
    }
    if (intersect_slots(run.slots, slots) != run.slots) {
      return make_error("ERR the slots of run {} must be among slots {}", run.run_id,
                        sanitize_text(format_slot_set(slots)));
    }
  }
  return {};
}

Status check_finished_runs(const std::vector<SlotRun>& runs, const ImportJob& job) {
  SLOTKV_RETURN_IF_ERROR(check_runs(runs, job.slots));
  SlotSet slots;
  size_t slot_count = 0;
  for (const SlotRun& run : runs) {
    slots.insert_set(run.slots);
    slot_count += run.slots.count_slots();
  }
  if (!runs.empty() && (slots != job.slots || slot_count != slots.count_slots())) {
    return make_error("ERR RUN must name each slot of import '{}' once", sanitize_text(job.id));
  }
  return {};
}

Status check_keys(const ImportJob& job, std::span<const SlotKey> keys) {
  for (const SlotKey& key : keys) {
    if (!job.slots.contains(key.get_slot())) {
      return make_error("ERR key '{}' is in slot {}, which is not part of import '{}'",
                        sanitize_text(key.get_name()), key.get_slot().value, sanitize_text(job.id));
    }
  }
  return {};
}

Status check_command_count(std::string_view id, uint64_t applied_count, uint64_t expected_count) {
  if (applied_count != expected_count) {
    return make_error("ERR import '{}' has applied {} commands, but command_count is {}",
                      sanitize_text(id), applied_count, expected_count);
  }
  return {};
}

ImportSummary summarize_ended_job(const EndedImport& job) {
  return {.id = job.id,
          .state = job.is_committed ? "committed" : "aborted",
          .command_count = job.command_count,
          .keys = job.published,
          .reason = job.reason,
          .slots = job.slots,
          .conflicts = job.is_committed ? job.conflicts : MergeConflicts{},
          .reason_code = job.reason_code};
}

}  // namespace

Status ImportJobs::begin_import(ClientId client_id, std::string_view id, SlotSet slots,
                                MergePolicy policy, bool refuses_conflicts) {
  SLOTKV_RETURN_IF_ERROR(check_name("import ID", id));
  const ImportJob* job = context_.jobs.imports.find_by_id(id);
  if ((job && job->is_committing) || context_.jobs.ended_imports.find_by_id(id)) {
    return describe_closed_import(id);
  }
  if (!job) {
    if (const Status status = check_import_not_committed(context_.keyspace, id, slots); !status) {
      return Error{"ERR " + status.get_error().message};
    }
    SLOTKV_RETURN_IF_ERROR(check_slots(slots));
    ImportJob new_job{.id = std::string(id),
                      .slots = std::move(slots),
                      .policy = policy,
                      .refuses_conflicts = refuses_conflicts};
    const uint64_t record_bytes = compute_record_bytes(new_job);
    SLOTKV_RETURN_IF_ERROR(add_full_code(check_space_for_job(record_bytes)));
    new_job.number = context_.jobs.allocate_number();
    job = &context_.jobs.imports.store_record(std::move(new_job));
    context_.budget.charge_record(record_bytes);
  } else if (job->slots != slots || job->policy != policy ||
             job->refuses_conflicts != refuses_conflicts) {
    return make_error("ERR import '{}' is already open with other slots or options",
                      sanitize_text(id));
  }
  sessions_.register_source(client_id, *job);
  return {};
}

Status ImportJobs::check_slots(const SlotSet& slots) const {
  if (const Status status = context_.check_accepts_slots(); !status) {
    return Error{"ERR " + status.get_error().message};
  }
  if (const OutgoingMigration* migration = context_.jobs.find_outgoing(slots)) {
    return make_error("ERR slots {} are migrating to another shard",
                      sanitize_text(format_slot_set(migration->slots)));
  }
  SlotSet arriving_slots;
  for (const IncomingMigration& migration : context_.jobs.incoming.get_records()) {
    arriving_slots.insert_set(migration.slots);
  }
  const SlotSet other_slots =
      filter_slots(slots, [&](Slot slot) { return !arriving_slots.contains(slot); });
  if (!other_slots.is_empty() && !context_.find_common_owner(other_slots)) {
    return Error{"ERR the slots of an import must have one current owner"};
  }
  return {};
}

Status ImportJobs::check_space_for_job(uint64_t record_bytes) const {
  if (context_.jobs.imports.count_records() >= kMaxRunningJobCount) {
    return make_error("a shard runs at most {} imports", kMaxRunningJobCount);
  }
  if (const size_t count = count_import_fingerprints(context_.keyspace);
      count >= context_.config.max_import_fingerprint_count) {
    return make_error(
        "the shard remembers the IDs of {} committed imports; once no source can retry them, run "
        "IMPORT FORGET",
        count);
  }
  // A new job must not take the space that an older one waits for.
  const uint64_t requested_bytes =
      std::max(kMinInitialBytes + record_bytes, sessions_.compute_max_refused_bytes());
  SLOTKV_RETURN_IF_ERROR(context_.budget.check_staging_space(requested_bytes));
  return context_.budget.check_serving_headroom(kMinInitialBytes);
}

Status ImportJobs::apply_command(ClientId client_id, const ImportCommand& command) {
  const ImportJob* job = context_.jobs.imports.find_by_id(command.job_id);
  if (!job || job->is_committing) {
    return describe_closed_import(command.job_id);
  }
  SLOTKV_RETURN_IF_ERROR(kTransfersFeature.check_enabled(context_.environment.format_version));
  SLOTKV_RETURN_IF_ERROR(check_name("source name", command.source_name));
  ImportSession& session = sessions_.register_source(client_id, *job);
  ImportSession::BatchProgress& batch = session.batch;
  const auto position = batch.sequences.find(command.source_name);
  const uint64_t last_sequence =
      position != batch.sequences.end()
          ? position->second
          : read_source_sequence(context_.keyspace, job->number, command.source_name);
  if (command.sequence <= last_sequence) {
    return {};
  }
  if (command.sequence > last_sequence + 1) {
    // The commands that were pipelined behind a refused one report the same cause.
    SLOTKV_RETURN_IF_ERROR(
        add_full_code(context_.budget.check_staging_space(session.refused_bytes)));
    return make_error("ERR sequence gap for source '{}': expected {}, received {}",
                      sanitize_text(command.source_name), last_sequence + 1, command.sequence);
  }
  const bool is_new_name = last_sequence == 0;
  if (is_new_name && job->source_name_count + batch.new_source_name_count >= kMaxSourceNameCount) {
    return add_full_code(make_error("an import has at most {} source names", kMaxSourceNameCount));
  }
  SLOTKV_RETURN_IF_ERROR(check_keys(*job, command.keys));
  const size_t old_effect_bytes = context_.keyspace.get_open_effects().size();
  SLOTKV_RETURN_IF_ERROR(
      stage_command(*job, session, command, is_new_name ? kImportRecordBytes : 0));
  context_.pacer.charge_bytes(context_.import_stream, context_.keyspace.get_open_effects().size() -
                                                          old_effect_bytes + kCommandChargeBytes);

  if (position != batch.sequences.end()) {
    position->second = command.sequence;
  } else {
    batch.sequences.emplace(command.source_name, command.sequence);
  }
  if (is_new_name) {
    ++batch.new_source_name_count;
    context_.budget.charge_record(kImportRecordBytes);
  }
  ++batch.command_count;
  session.last_progress_time = context_.environment.now;
  return {};
}

Status ImportJobs::stage_command(const ImportJob& job, ImportSession& session,
                                 const ImportCommand& command, uint64_t record_bytes) {
  Keyspace& keyspace = context_.keyspace;
  const TransferBudget& budget = context_.budget;
  const Savepoint savepoint = keyspace.get_savepoint();
  const uint64_t previous_bytes = budget.get_used_bytes();
  const uint64_t previous_staged_bytes = keyspace.get_memory_usage().staged_bytes;
  // The next command would free a refused one's garbage as it allocates, and so appear not to grow.
  const auto discard_changes = [&] {
    keyspace.roll_back_to(savepoint);
    while (budget.get_used_bytes() > previous_bytes && budget.is_overcommitted() &&
           keyspace.run_maintenance(kFreeingStepCount)) {
    }
  };
  Status limit_status;
  if (command.execute) {
    const UnixTime now = context_.environment.shard_time;
    KeyWriter writer(keyspace, now, get_staging_id(job.number));
    writer.begin_unit(budget.get_command_limits());
    Status status;
    limit_status =
        writer.run_within_limits([&] { status = command.execute(writer, now, context_.random); });
    if (!status) {
      discard_changes();
      return status;
    }
  }
  // Only running a command reveals its size: SETRANGE and COPY stage more than their arguments.
  const uint64_t used_bytes = budget.get_used_bytes() + record_bytes;
  const uint64_t requested_bytes = std::max(
      subtract_saturating(used_bytes, previous_bytes),
      subtract_saturating(keyspace.get_memory_usage().staged_bytes, previous_staged_bytes));
  if (requested_bytes > 0 && budget.is_overcommitted(record_bytes)) {
    discard_changes();
    session.lacks_serving_memory = false;
    if (requested_bytes <= budget.get_staging_limit()) {
      session.refused_bytes = requested_bytes;
      context_.request_wakeup(context_.environment.now);
    }
    return add_full_code(budget.describe_shortage(requested_bytes));
  }
  if (!limit_status) {
    discard_changes();
    return limit_status;
  }
  if (requested_bytes == 0) {
    return {};
  }
  if (Status status = budget.check_serving_headroom(get_staged_bytes(keyspace, job.number));
      !status) {
    discard_changes();
    session.lacks_serving_memory = true;
    return add_full_code(std::move(status));
  }
  session.lacks_serving_memory = false;
  session.refused_bytes = 0;
  return {};
}

Result<StepProgress> ImportJobs::commit_import(std::string_view id, uint64_t command_count,
                                               const std::vector<SlotRun>& finished_runs) {
  const ImportJob* job = context_.jobs.imports.find_by_id(id);
  if (!job) {
    const EndedImport* ended = context_.jobs.ended_imports.find_by_id(id);
    // Any other error would tell the source that the import was not published.
    if (!ended && context_.jobs.may_have_evicted_commit()) {
      return make_error("UNKNOWN import '{}' is not among the last {} committed imports",
                        sanitize_text(id), kMaxEndedJobCount);
    }
    if (!ended || !ended->is_committed) {
      return describe_closed_import(id);
    }
    SLOTKV_RETURN_IF_ERROR(check_command_count(id, ended->command_count, command_count));
    return StepProgress::kDone;
  }
  ImportSession& session = sessions_.get_session(*job);
  SLOTKV_RETURN_IF_ERROR(
      check_command_count(id, sessions_.count_applied_commands(*job), command_count));
  if (!job->is_committing) {
    SLOTKV_RETURN_IF_ERROR(kTransfersFeature.check_enabled(context_.environment.format_version));
    SLOTKV_RETURN_IF_ERROR(check_finished_runs(finished_runs, *job));
    const uint64_t staged_bytes = get_staged_bytes(context_.keyspace, job->number);
    SLOTKV_RETURN_IF_ERROR(add_full_code(context_.budget.check_serving_headroom(staged_bytes)));
    context_.jobs.imports.modify_record(*job, [&](ImportJob& record) {
      record.is_committing = true;
      record.finished_runs = finished_runs;
    });
    context_.budget.reserve_serving_bytes(staged_bytes);
    session.last_progress_time = context_.environment.now;
    session.refused_bytes = 0;
  }
  return StepProgress::kPending;
}

Status ImportJobs::abort_import(std::string_view id) {
  const ImportJob* job = context_.jobs.imports.find_by_id(id);
  if (!job) {
    const EndedImport* ended = context_.jobs.ended_imports.find_by_id(id);
    return ended && !ended->is_committed ? Status{} : describe_closed_import(id);
  }
  if (!supervisor_.can_roll_back(*job)) {
    return make_error("ERR import '{}' is committing and can no longer be aborted",
                      sanitize_text(id));
  }
  sessions_.record_job_progress(*job);
  supervisor_.roll_back_job(*job, "aborted by IMPORT ABORT");
  return {};
}

Status ImportJobs::replace_runs(const SlotSet& slots, uint64_t expected_digest,
                                const std::vector<SlotRun>& runs) {
  SLOTKV_RETURN_IF_ERROR(kTransfersFeature.check_enabled(context_.environment.format_version));
  SLOTKV_RETURN_IF_ERROR(check_runs(runs, slots));
  const JobTable& jobs = context_.jobs;
  // A commit that pulls slots has its claims checked before it publishes, so they must not change.
  const bool is_committing = jobs.incoming.find_record([&](const IncomingMigration& pull) {
    return pull.import_number &&
           jobs.imports.find_by_number(*pull.import_number)->slots.overlaps(slots);
  }) != nullptr || jobs.outgoing.find_record([&](const OutgoingMigration& job) {
    return (job.request_id || job.is_frozen()) && !job.is_decided() && job.slots.overlaps(slots);
  }) != nullptr;
  if (is_committing || std::ranges::any_of(slots.list_slots(), [this](Slot slot) {
        return context_.keyspace.get_slot_state(slot) == SlotState::kAbsent;
      })) {
    return Error{"TRYAGAIN the slots are changing their owner, or belong to another shard"};
  }
  if (expected_digest != compute_slot_imports_digest(read_records(slots), slots)) {
    return Error{"TRYAGAIN the import records of the slots have changed since they were read"};
  }
  if (const Status status = replace_slot_runs(context_.keyspace, slots, runs); !status) {
    return Error{"ERR " + status.get_error().message};
  }
  return {};
}

Status ImportJobs::replace_records(const SlotSet& slots, const SlotRecords& records) {
  SlotImports imports{records.imports.runs, intersect_slots(records.imports.imported_slots, slots)};
  for (SlotRun& run : imports.runs) {
    run.slots = intersect_slots(run.slots, slots);
  }
  SLOTKV_RETURN_IF_ERROR(
      replace_runs(slots, compute_slot_imports_digest(read_records(slots), slots), imports.runs));
  merge_slot_imports(context_.keyspace, slots, {.imports = std::move(imports)});
  std::vector<ImportFingerprintPage> pages = records.fingerprint_pages;
  std::erase_if(pages, [&](const auto& page) { return !page.slots.overlaps(slots); });
  delete_import_fingerprints(context_.keyspace);
  merge_import_fingerprints(context_.keyspace, pages);
  context_.needs_fingerprint_compaction = true;
  return {};
}

void ImportJobs::forget_old_imports() {
  convert_legacy_imports(context_.keyspace);
  delete_import_fingerprints(context_.keyspace);
  context_.jobs.restore_listed_fingerprints();
}

Result<ImportSummary> ImportJobs::describe_import(std::string_view id) const {
  if (const ImportJob* job = context_.jobs.imports.find_by_id(id)) {
    return summarize_job(*job);
  }
  if (const EndedImport* job = context_.jobs.ended_imports.find_by_id(id)) {
    return summarize_ended_job(*job);
  }
  return describe_closed_import(id);
}

std::vector<ImportSummary> ImportJobs::list_imports() const {
  std::vector<ImportSummary> summaries;
  for (const ImportJob& job : context_.jobs.imports.get_records() | std::views::reverse) {
    summaries.push_back(summarize_job(job));
  }
  for (const EndedImport& job : context_.jobs.ended_imports.get_records() | std::views::reverse) {
    summaries.push_back(summarize_ended_job(job));
  }
  return summaries;
}

SlotImports ImportJobs::read_records(const SlotSet& slots) const {
  return read_slot_imports(context_.keyspace, slots);
}

StagingId ImportJobs::find_staging_id(std::string_view id) const {
  const ImportJob* job = context_.jobs.imports.find_by_id(id);
  return job ? get_staging_id(job->number) : StagingId{};
}

ImportSummary ImportJobs::summarize_job(const ImportJob& job) const {
  return {.id = job.id,
          .state = job.is_committing ? "committing" : "open",
          .command_count = sessions_.count_applied_commands(job),
          .keys = context_.keyspace.get_staging_counters(get_staging_id(job.number)),
          .source_count = sessions_.get_connections().count_sources(job.number),
          .slots = job.slots,
          .reason_code = sessions_.lacks_serving_memory(job) ? ImportReasonCode::kServingMemory
                                                             : ImportReasonCode::kOther};
}

Error ImportJobs::describe_closed_import(std::string_view id) const {
  const std::string name = sanitize_text(id);
  if (context_.jobs.imports.find_by_id(id)) {
    return make_error("ERR import '{}' is committing", name);
  }
  const EndedImport* job = context_.jobs.ended_imports.find_by_id(id);
  if (!job) {
    return make_error("ERR unknown import '{}'", name);
  }
  return job->is_committed ? make_error("ERR import '{}' is already committed", name)
                           : make_error("ERR import '{}' was aborted: {}", name, job->reason);
}

}  // namespace slotkv
