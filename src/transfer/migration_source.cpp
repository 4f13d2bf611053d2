#include "transfer/migration_source.h"

#include "transfer/discoverable_shards.h"
#include "transfer/group_records.h"
#include "transfer/import_fingerprints.h"
#include "transfer/owner_position.h"
#include "transfer/slot_imports.h"
#include "transfer/slot_records.h"
#include "util/features.h"
#include "util/log.h"
#include "util/recovery_epoch.h"

namespace slotkv {
namespace {

constexpr uint64_t kMaxAttemptCount = 16;

std::string describe_timeout(const TransferContext& context, const OutgoingMigration& job) {
  if (!is_shard_discoverable(context.keyspace, job.peer_shard_id)) {
    return format_text(
        "the member {} has not stored the addition of the target shard: start it or run `slotkv "
        "cluster replace-node`, and retry",
        context.environment.outdated_member_address);
  }
  return format_text("the target shard did not respond for {} ms",
                     context.config.migration_timeout / 1ms);
}

}  // namespace

Status MigrationSource::check_can_migrate(const SlotSet& slots, size_t new_job_count) const {
  SLOTKV_RETURN_IF_ERROR(context_.check_transfers_enabled());
  SLOTKV_RETURN_IF_ERROR(context_.check_can_move_slots());
  SLOTKV_RETURN_IF_ERROR(check_whole_groups(slots));
  if (const OutgoingMigration* job = context_.jobs.find_outgoing(slots)) {
    const std::vector<Slot> candidates = slots.list_slots();
    const auto is_migrating = [&](Slot slot) { return job->slots.contains(slot); };
    return make_error("I am already migrating slot {}.",
                      std::ranges::find_if(candidates, is_migrating)->value);
  }
  if (const ImportJob* job = context_.jobs.find_import(slots)) {
    return make_error("The slots cannot leave their shard while import '{}' is open",
                      sanitize_text(job->id));
  }
  if (context_.jobs.outgoing.count_records() + new_job_count > kMaxRunningJobCount) {
    return make_error("A shard runs at most {} outgoing migrations", kMaxRunningJobCount);
  }
  return {};
}

Status MigrationSource::check_whole_groups(const SlotSet& slots) const {
  return check_moves_whole_groups(read_slot_groups(context_.keyspace, slots), slots);
}

Status MigrationSource::check_not_reserved(const SlotSet& slots) const {
  if (const SlotSet reserved_slots = context_.find_reserved_slots(slots);
      !reserved_slots.is_empty()) {
    return make_error("Slot {} is reserved, and cannot migrate until it is imported",
                      reserved_slots.ranges.front().first.value);
  }
  return {};
}

void MigrationSource::start_job(SlotSet slots, ShardId target, MigrationId request_id) {
  SlotEpoch highest_epoch;
  for (const Slot slot : slots.list_slots()) {
    const SlotStatus& status = context_.keyspace.get_slot_status(slot);
    SLOTKV_CHECK(status.state != SlotState::kAbsent);
    highest_epoch = std::max(highest_epoch, status.epoch);
  }
  record_owner_position(context_);
  SlotSet reserved_slots = context_.find_reserved_slots(slots);
  start_attempt(context_.jobs.outgoing.store_record({.number = context_.jobs.allocate_number(),
                                                     .id = {context_.random() | 1},
                                                     .slots = std::move(slots),
                                                     .peer_shard_id = target,
                                                     .create_time = context_.environment.shard_time,
                                                     .update_time = context_.environment.shard_time,
                                                     .request_id = request_id,
                                                     .epoch = highest_epoch + 1,
                                                     .reserved_slots = std::move(reserved_slots)}));
}

void MigrationSource::restart_copy(const OutgoingMigration& job, const std::string& reason) {
  const uint64_t attempt_count = job.attempt - get_first_term(get_recovery_epoch(job.attempt));
  log_warning("attempt {} to copy slots {} to shard {} failed: {}", attempt_count,
              format_slot_set(job.slots), format_identifier(job.peer_shard_id), reason);
  if (attempt_count >= kMaxAttemptCount) {
    return decide_job(
        job, MigrationOutcome::kFailed,
        format_text("the copy was interrupted {} times, last because {}", attempt_count, reason));
  }
  start_attempt(job);
}

void MigrationSource::start_attempt(const OutgoingMigration& job) {
  change_slot_states(job.slots, SlotState::kMigrating, SlotState::kStable);
  // The target may hold data of an attempt that a forced recovery has lost.
  const uint64_t first_term = get_first_term(get_recovery_epoch(context_.environment.primary_term));
  context_.jobs.outgoing.modify_record(job, [&](OutgoingMigration& record) {
    record.attempt = std::max(record.attempt, first_term) + 1;
  });
  set_state(job, SourceState::kCopying);
  replace_session(job);
}

void MigrationSource::hand_off_slots(const OutgoingMigration& job) {
  if (const Status status = check_fingerprints_fit_handoff(context_.keyspace); !status) {
    return decide_job(job, MigrationOutcome::kFailed, status.get_error().message);
  }
  decide_job(job, MigrationOutcome::kSuccess, {});
}

void MigrationSource::decide_job(const OutgoingMigration& job, MigrationOutcome outcome,
                                 std::string reason) {
  SLOTKV_CHECK(!job.is_decided());
  SlotRecords slot_records;
  // Only a handoff that version 0.3.0 has approved can reach a shard without this feature.
  const bool retains_keys = outcome == MigrationOutcome::kSuccess &&
                            kRetainedSlotsFeature.is_enabled(context_.environment.format_version);
  CopyVersion version =
      retains_keys ? read_copy_version(context_.keyspace, job.slots) : CopyVersion{};
  if (outcome == MigrationOutcome::kSuccess) {
    SLOTKV_CHECK(job.is_frozen());
    for (const Slot slot : job.slots.list_slots()) {
      if (retains_keys) {
        context_.keyspace.retain_slot(slot, {}, get_retained_id(job.number));
      }
      context_.keyspace.set_slot_status(slot, {SlotState::kAbsent, job.epoch, job.peer_shard_id});
    }
    const TransferEnvironment& environment = context_.environment;
    slot_records = extract_slot_records(context_, job.slots);
    slot_records.message_dependencies =
        select_dependencies(read_dependencies(context_.keyspace.get_records()), UINT64_MAX);
    slot_records.message_dependencies.push_back(
        {environment.shard_id, environment.primary_term, environment.next_log_index});
  } else {
    change_slot_states(job.slots, SlotState::kMigrating, SlotState::kStable);
  }
  context_.jobs.outgoing.modify_record(job, [&](OutgoingMigration& record) {
    record.state = SourceState::kDecided;
    record.update_time = context_.environment.shard_time;
    record.decision = {outcome, std::move(reason), record.update_time};
    record.slot_records = std::move(slot_records);
    record.has_retained_keys = retains_keys;
    record.retained_version = std::move(version);
  });
  replace_session(job);
}

void MigrationSource::abandon_job(const OutgoingMigration& job, const std::string& reason) {
  if (!job.is_decided()) {
    decide_job(job, MigrationOutcome::kFailed, reason);
  }
  end_job(job);
}

MigrationSource::Session& MigrationSource::get_session(const OutgoingMigration& job) {
  if (const auto position = sessions_.find(job.number); position != sessions_.end()) {
    return position->second;
  }
  if (job.can_roll_back() && job.attempt == 0) {
    decide_job(job, MigrationOutcome::kCancelled,
               "CLUSTER SETSLOT MIGRATING did not follow IMPORTING before the upgrade");
  } else if (job.can_roll_back()) {
    restart_copy(job, "the source shard has a new primary");
  }
  return replace_session(job);
}

MigrationSource::Session& MigrationSource::replace_session(const OutgoingMigration& job) {
  const MonotonicTime now = context_.environment.now;
  // A copy that waits for turns rarely ends within the first announcement.
  const Duration duration = context_.pacer.needs_turns() ? Duration{} : kAnnouncementDuration;
  return sessions_[job.number] =
             Session{.last_contact_time = now, .first_announcement_end_time = now + duration};
}

void MigrationSource::set_state(const OutgoingMigration& job, SourceState state) {
  context_.jobs.outgoing.modify_record(job, [&](OutgoingMigration& record) {
    record.state = state;
    record.update_time = context_.environment.shard_time;
  });
}

void MigrationSource::change_slot_states(const SlotSet& slots, SlotState from, SlotState to) {
  for (const Slot slot : slots.list_slots()) {
    const SlotStatus status = context_.keyspace.get_slot_status(slot);
    if (status.state == from) {
      context_.keyspace.set_slot_status(slot, {to, status.epoch, status.owner});
    }
  }
}

void MigrationSource::run_timers() {
  context_.jobs.outgoing.visit_records([this](const OutgoingMigration& job) {
    if (const Session& session = get_session(job); session.copier && session.copier->is_broken()) {
      restart_copy(job, session.copier->get_status().get_error().message);
    }
    if (job.can_roll_back()) {
      run_undecided_timers(job);
    }
    if (job.state == SourceState::kApproved) {
      context_.cluster_map.is_shard_removed(job.peer_shard_id)
          ? decide_job(job, MigrationOutcome::kFailed, "the target shard was removed")
          : decide_job(job, MigrationOutcome::kSuccess, {});
    }
    if (job.is_decided()) {
      run_decided_timers(job);
    }
  });
}

void MigrationSource::run_undecided_timers(const OutgoingMigration& job) {
  Session& session = get_session(job);
  const Duration timeout = context_.config.migration_timeout;
  if (context_.cluster_map.is_shard_removed(job.peer_shard_id)) {
    return decide_job(job, MigrationOutcome::kFailed, "the target shard was removed");
  }
  if (const Status status = context_.check_transfers_enabled(); !status) {
    return decide_job(job, MigrationOutcome::kFailed, status.get_error().message);
  }
  if (context_.poll_deadline(session.last_contact_time + timeout)) {
    return decide_job(job, MigrationOutcome::kFailed, describe_timeout(context_, job));
  }
  if (session.has_missed_backlog_deadline) {
    return decide_job(
        job, MigrationOutcome::kFailed,
        format_text(
            "throttled writes to the slots outran the copy for {} ms, with pending_bytes={}: "
            "pause their clients, or raise the target's import-budget",
            timeout / 1ms, get_pending_bytes(job)));
  }
  if (job.is_frozen() && session.is_target_prepared && !is_handoff_paused(job)) {
    return hand_off_slots(job);
  }
  if (job.state == SourceState::kFrozen && !session.is_target_prepared &&
      context_.poll_deadline(session.freeze_deadline)) {
    resume_writes(job, session);
  }
  if (session.retry_timer.poll_timer(context_) &&
      is_shard_discoverable(context_.keyspace, job.peer_shard_id)) {
    context_.messenger.send_to_members(
        job.peer_shard_id,
        MigrationOffer{.id = job.id,
                       .request_id = job.request_id,
                       .slots = job.slots,
                       .epoch = job.epoch,
                       .attempt = job.attempt,
                       .memory_bytes = sum_slot_counters(context_.keyspace, job.slots).memory_bytes,
                       .chunk_count = session.window.get_sent_count(),
                       .reserved_slots = job.reserved_slots});
  }
}

bool MigrationSource::is_handoff_paused(const OutgoingMigration& job) const {
  const auto position = sessions_.find(job.number);
  return job.is_frozen() && position != sessions_.end() && position->second.is_target_prepared &&
         job.slots.overlaps(context_.config.paused_handoff_slots);
}

void MigrationSource::run_decided_timers(const OutgoingMigration& job) {
  Session& session = get_session(job);
  if (context_.cluster_map.is_shard_removed(job.peer_shard_id)) {
    return end_job(job);
  }
  // An abort can be forgotten unconfirmed, because an unknown migration counts as aborted.
  if (!job.decision.is_handoff() &&
      context_.poll_deadline(session.last_contact_time + context_.config.migration_timeout)) {
    return end_job(job);
  }
  if (session.retry_timer.poll_timer(context_)) {
    // No shard serves handed-off slots until this arrives.
    DecisionNotice notice{job.id, job.decision, job.slot_records};
    if (job.has_retained_keys) {
      notice.slots = job.slots;
      notice.epoch = job.epoch;
    }
    context_.messenger.send_on_all_paths(job.peer_shard_id, std::move(notice));
  }
}

void MigrationSource::end_job(const OutgoingMigration& job, bool is_activation_confirmed) {
  if (job.has_retained_keys && is_activation_confirmed) {
    context_.keyspace.drop_staging(get_retained_id(job.number));
  } else if (job.has_retained_keys) {
    context_.jobs.retained_copies.store_record({job.number, job.id, job.slots, job.epoch,
                                                CopyOrigin::kHandedOff, job.slot_records,
                                                job.reserved_slots, job.retained_version});
    log_warning("retaining the keys of slots {}: their target has confirmed no activation",
                format_slot_set(job.slots));
  }
  log_info("migration of slots {} to shard {} ended: {}", format_slot_set(job.slots),
           format_identifier(job.peer_shard_id),
           job.decision.is_handoff() ? "success" : job.decision.reason);
  context_.jobs.add_to_history(EndedMigration{.id = job.id,
                                              .slots = job.slots,
                                              .peer_shard_id = job.peer_shard_id,
                                              .create_time = job.create_time,
                                              .update_time = context_.environment.shard_time,
                                              .is_outgoing = true,
                                              .request_id = job.request_id,
                                              .decision = job.decision});
  sessions_.erase(job.number);
  context_.jobs.outgoing.erase_record(job.number);
}

void MigrationSource::handle_message(const TransferSender& sender,
                                     const MigrationProgress& progress) {
  const OutgoingMigration* job = context_.jobs.outgoing.find_by_id(progress.id);
  if (!job) {
    // A handoff is remembered until the target has activated it, so this cannot contradict one.
    return context_.messenger.send_to_primary(
        sender.shard_id,
        DecisionNotice{progress.id, {.reason = "the source shard has ended the migration"}});
  }
  get_session(*job);  // A new primary must not take progress for that of its own attempt.
  if (!job->can_roll_back()) {
    return;
  }
  if (const Status status = check_target(sender); !status) {
    return decide_job(*job, MigrationOutcome::kFailed, status.get_error().message);
  }
  handle_acknowledgement(*job, progress);
}

Status MigrationSource::check_target(const TransferSender& target) const {
  SLOTKV_RETURN_IF_ERROR(context_.check_transfers_enabled(target.format_version));
  return context_.check_clock_skew(target);
}

void MigrationSource::handle_acknowledgement(const OutgoingMigration& job,
                                             const MigrationProgress& progress) {
  Session& session = get_session(job);
  ChunkWindow& window = session.window;
  if (progress.attempt != job.attempt || progress.chunk_count < window.get_acknowledged_count() ||
      progress.chunk_count > window.get_sent_count()) {
    return;
  }
  const MonotonicTime now = context_.environment.now;
  const bool has_advanced = progress.chunk_count > window.get_acknowledged_count();
  session.last_contact_time = now;
  session.is_target_busy = progress.is_target_busy;
  session.target_window_bytes = progress.max_window_bytes;
  session.target_turn_bytes = progress.turn_bytes;
  session.target_turn_time =
      now + std::clamp(progress.turn_delay, Duration{}, TransferScheduler::kMaxDelay);
  session.is_accepted |= progress.state >= TargetState::kReceiving;
  window.acknowledge_chunks(progress.chunk_count);
  if (window.is_empty()) {
    session.retry_timer.restart_timer(now, kTransferHeartbeatInterval);
  } else if (progress.has_missing_chunks) {
    send_data(job, session, progress.chunk_count);
  } else if (has_advanced) {
    session.retry_timer.restart_timer(now, kMinTransferRetryInterval);
  }

  // An empty window shows that the target has prepared the latest seal, not a revoked one.
  if (session.is_sealed && progress.state == TargetState::kPrepared && window.is_empty()) {
    session.is_target_prepared = true;
  }
}

void MigrationSource::handle_message(const TransferSender&, const MigrationRefusal& refusal) {
  const OutgoingMigration* job = context_.jobs.outgoing.find_by_id(refusal.id);
  if (job && job->can_roll_back()) {
    decide_job(*job,
               refusal.is_cancellation ? MigrationOutcome::kCancelled : MigrationOutcome::kFailed,
               refusal.reason);
  }
}

void MigrationSource::handle_message(const TransferSender&,
                                     const DecisionConfirmation& confirmation) {
  const OutgoingMigration* job = context_.jobs.outgoing.find_by_id(confirmation.id);
  if (job && job->is_decided()) {
    end_job(*job, confirmation.is_activated);
  }
}

Status MigrationSource::check_pull_request(const PullRequest& request) const {
  SLOTKV_RETURN_IF_ERROR(check_whole_groups(request.slots));
  // Both still hold at the handoff, since no import publishes slots that are migrating.
  SLOTKV_RETURN_IF_ERROR(
      check_import_not_committed(context_.keyspace, request.import_id, request.slots));
  return request.import_run_id
             ? check_slots_claimed(context_.keyspace, request.slots, *request.import_run_id)
             : Status{};
}

void MigrationSource::handle_message(const TransferSender& sender, const PullRequest& request) {
  const auto has_request_id = [&](const auto& job) { return job.request_id == request.request_id; };
  // A requester with an outdated cluster map asks the real owner once gossip has reached it.
  if (context_.find_common_owner(request.slots) != context_.environment.shard_id ||
      context_.jobs.outgoing.find_record(has_request_id) ||
      context_.jobs.ended_migrations.find_record(has_request_id)) {
    return;
  }
  if (const Status status = check_pull_request(request); !status) {
    return context_.messenger.send_to_primary(
        sender.shard_id, PullRefusal{request.request_id, status.get_error().message});
  }
  if (const Status status = check_can_migrate(request.slots); !status) {
    const bool is_temporary = context_.jobs.find_outgoing(request.slots) != nullptr;
    return context_.messenger.send_to_primary(
        sender.shard_id, PullRefusal{request.request_id, status.get_error().message, is_temporary});
  }
  start_job(request.slots, sender.shard_id, request.request_id);
}

}  // namespace slotkv
