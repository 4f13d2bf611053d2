#include "transfer/import_supervisor.h"

#include <functional>

#include "transfer/import_fingerprints.h"
#include "transfer/import_records.h"
#include "transfer/slot_imports.h"
#include "util/slot_filter.h"

namespace slotkv {

void ImportSupervisor::run_timers() {
  // The jobs that end in one iteration take a few milliseconds: about a step for each slot of a
  // commit, and for each table of a rollback.
  constexpr uint64_t kStepsPerJob = 64;
  uint64_t step_count = 0;
  const std::set<JobNumber> next_commits = preparer_.list_next_commits();
  context_.jobs.imports.visit_records([&](const ImportJob& job) {
    if (step_count >= kSlotCount) {
      return context_.request_wakeup(context_.environment.now);
    }
    const size_t job_count = context_.jobs.imports.count_records();
    const uint64_t job_step_count =
        job.is_committing
            ? job.slots.count_slots()
            : context_.keyspace.get_staging_counters(get_staging_id(job.number)).key_count;
    if (!job.is_committing) {
      check_leases(job);
    } else if (const IncomingMigration* migration = context_.jobs.find_incoming(job.slots)) {
      check_awaited_migration(job, *migration);
    } else if (next_commits.contains(job.number)) {
      advance_commit(job);
    }
    if (context_.jobs.imports.count_records() < job_count) {
      step_count += kStepsPerJob + job_step_count;
      context_.request_wakeup(context_.environment.now);  // Another import may have waited.
    }
  });
  sessions_.remove_ended_sessions();
}

void ImportSupervisor::check_leases(const ImportJob& job) {
  const TransferConfig& config = context_.config;
  ImportSession& session = sessions_.get_session(job);
  if (!session.grace_deadline && sessions_.get_connections().count_sources(job.number) == 0) {
    session.grace_deadline = context_.environment.now + config.import_grace;
  }
  if (session.grace_deadline && context_.poll_deadline(*session.grace_deadline)) {
    roll_back_job(job, format_text("no source was connected for {} ms", config.import_grace / 1ms));
  } else if (context_.poll_deadline(session.last_progress_time + config.import_idle_timeout)) {
    roll_back_job(
        job, format_text("no command was applied for {} ms", config.import_idle_timeout / 1ms));
  }
}

void ImportSupervisor::advance_commit(const ImportJob& job) {
  SlotSet foreign_slots = filter_slots(job.slots, [this](Slot slot) {
    return context_.keyspace.get_slot_status(slot).state == SlotState::kAbsent;
  });
  if (foreign_slots.is_empty() && !preparer_.is_ready(job)) {
    return;
  }
  // The fingerprint may have arrived, with its slot, since IMPORT BEGIN.
  if (const Status status = check_import_not_committed(context_.keyspace, job.id, job.slots);
      !status) {
    return roll_back_job(job, status.get_error().message);
  }
  if (job.legacy_origin) {
    return roll_back_job(job, "the upgrade has replaced the origins on which its commit relies");
  }
  // The owner of `foreign_slots` checks their claims when it receives the request.
  if (const std::optional<uint64_t> run_id = job.get_run_id()) {
    SlotSet owned_slots = job.slots;
    owned_slots.erase_set(foreign_slots);
    if (const Status status = check_slots_claimed(context_.keyspace, owned_slots, *run_id);
        !status) {
      return roll_back_job(job, status.get_error().message);
    }
    if (const Status status = check_finished_runs_fit(context_.keyspace, job); !status) {
      return roll_back_job(job, status.get_error().message);
    }
  }
  if (foreign_slots.is_empty()) {
    // A publication that cannot isolate the backlog announces it at once, at any pace of the
    // subscribers. That check is too slow to repeat in each iteration.
    const UnixTime now = context_.environment.shard_time;
    bool& awaits_backlog = sessions_.get_session(job).awaits_expiry_backlog;
    awaits_backlog = context_.keyspace.has_expiry_event_backlog(job.slots, now) &&
                     (awaits_backlog || !context_.keyspace.can_isolate_expiry_backlog(
                                            get_staging_id(job.number), job.slots, now));
    if (awaits_backlog) {
      return context_.request_wakeup(context_.environment.now + 10ms);
    }
    if (advance_replacement_deletions(context_, job) == StepProgress::kPending ||
        !context_.drain_locks(job.slots)) {
      return;
    }
    if (const Status status = check_no_conflicts(context_, job); !status) {
      return roll_back_job(job, status.get_error().message, ImportReasonCode::kConflict);
    }
    return publish_import(context_, job);
  }
  const ShardId owner = context_.find_common_owner(foreign_slots);
  if (!owner) {
    return roll_back_job(job, "its slots no longer have one owner");
  }
  target_.request_slots(std::move(foreign_slots), owner, job.number);
  context_.request_wakeup(context_.environment.now);
}

void ImportSupervisor::check_awaited_migration(const ImportJob& job,
                                               const IncomingMigration& migration) {
  const TransferBudget& budget = context_.budget;
  const bool is_queued = migration.state == TargetState::kQueued;
  const uint64_t staged_bytes = get_staged_bytes(context_.keyspace, job.number);
  const uint64_t budget_bytes = context_.environment.memory_limits.import_budget_bytes;
  if (is_queued && can_roll_back(job) &&
      staged_bytes + migration.offered_bytes > budget.get_staging_limit()) {
    context_.request_wakeup(context_.environment.now);
    return roll_back_job(
        job,
        format_text("its {} bytes and the {} bytes of its slots exceed staging_limit_bytes={} "
                    "of import_budget_bytes={}",
                    staged_bytes, migration.offered_bytes, budget.get_staging_limit(),
                    budget_bytes),
        ImportReasonCode::kBudget);
  }
  // A queued migration can wait indefinitely for an idle import.
  ImportSession& session = sessions_.get_session(job);
  const bool has_usage_changed = std::exchange(session.observed_used_bytes,
                                               budget.get_used_bytes()) != budget.get_used_bytes();
  // The source defers a request while the slots migrate to a third shard. That migration can in
  // turn wait, through an import there, for one that is queued here.
  const bool may_await_budget =
      is_queued || (migration.state == TargetState::kRequested &&
                    context_.jobs.incoming.find_record([](const IncomingMigration& other) {
                      return other.state == TargetState::kQueued;
                    }));
  const bool has_progress =
      !may_await_budget || has_usage_changed || preparer_.delays_migration(migration) ||
      context_.jobs.incoming.find_record(std::mem_fn(&IncomingMigration::has_reservation));
  const Duration timeout = context_.config.import_idle_timeout;
  if (has_progress) {
    session.last_progress_time = context_.environment.now;
  }
  if (context_.poll_deadline(session.last_progress_time + timeout) && can_roll_back(job)) {
    context_.request_wakeup(context_.environment.now);
    roll_back_job(job,
                  format_text("its slots got no share of import_budget_bytes={} within {} ms",
                              budget_bytes, timeout / 1ms),
                  ImportReasonCode::kBudget);
  }
}

void ImportSupervisor::resolve_budget_deadlock() {
  const JobTable& jobs = context_.jobs;
  if (context_.budget.is_freeing_memory() ||
      jobs.incoming.find_record(std::mem_fn(&IncomingMigration::has_reservation))) {
    return;  // Space is about to become available.
  }
  const ImportJob* youngest = nullptr;
  size_t blocked_count = 0;
  for (const ImportJob& job : jobs.imports.get_records()) {
    if (is_blocked_by_budget(job)) {
      youngest = &job;
      ++blocked_count;
    }
  }
  if (!youngest) {
    return;
  }
  // A queued migration holds no memory, so rolling one back would not help.
  const bool blocks_older_migration = jobs.incoming.find_record([&](const IncomingMigration& job) {
    return job.state == TargetState::kQueued && job.number < youngest->number;
  });
  const bool blocks_own_slots = youngest->is_committing && jobs.imports.count_records() == 1;
  if (blocked_count > 1 || blocks_older_migration || blocks_own_slots) {
    roll_back_job(
        *youngest,
        format_text("an older import or a migration needs its share of import_budget_bytes={}",
                    context_.environment.memory_limits.import_budget_bytes),
        ImportReasonCode::kBudget);
    context_.request_wakeup(context_.environment.now);
  }
}

bool ImportSupervisor::is_blocked_by_budget(const ImportJob& job) {
  if (job.is_committing) {
    const IncomingMigration* migration = context_.jobs.find_incoming(job.slots);
    return migration && migration->state == TargetState::kQueued;
  }
  return sessions_.get_session(job).refused_bytes > context_.budget.get_available_bytes();
}

bool ImportSupervisor::can_roll_back(const ImportJob& job) const {
  const IncomingMigration* pull = find_pull(job);
  return !pull || pull->state != TargetState::kPrepared;
}

void ImportSupervisor::roll_back_job(const ImportJob& job, const std::string& reason,
                                     ImportReasonCode reason_code) {
  if (const IncomingMigration* pull = find_pull(job)) {
    target_.fail_job(*pull, reason, reason_code);
  } else {
    roll_back_import(context_, job, reason, reason_code);
  }
  sessions_.remove_ended_sessions();
}

const IncomingMigration* ImportSupervisor::find_pull(const ImportJob& job) const {
  return context_.jobs.incoming.find_record(
      [&](const IncomingMigration& migration) { return migration.import_number == job.number; });
}

}  // namespace slotkv
