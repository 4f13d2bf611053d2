#include "transfer/migration_target.h"

#include "transfer/import_records.h"
#include "transfer/slot_records.h"
#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// Leaves space for the writes that the source accepts during the copy.
uint64_t add_growth_margin(uint64_t offered_bytes) {
  return offered_bytes + offered_bytes / 4 + 64 * kKiB;
}

PullRequest make_pull_request(const IncomingMigration& job, const ImportJob& import_job) {
  return {.request_id = job.id,
          .slots = job.slots,
          .import_id = import_job.id,
          .import_run_id = import_job.get_run_id()};
}

void store_dependencies(TransferContext& context, MessageDependencies added) {
  const TransferEnvironment& environment = context.environment;
  std::erase_if(added, [&](const MessageDependency& dependency) {
    return dependency.source_id == environment.shard_id;
  });
  if (!added.empty()) {
    MessageDependencies dependencies = read_dependencies(context.keyspace.get_records());
    merge_dependencies(dependencies, added, environment.next_log_index);
    context.keyspace.set_record(kDependencyRecordName, encode_value(dependencies));
  }
}

// The commit of such an import frees budget that the younger job `number` may be waiting for.
bool is_awaited_by_import_before(const JobTable& jobs, const IncomingMigration& migration,
                                 JobNumber number) {
  return jobs.imports.find_record([&](const ImportJob& job) {
    return job.is_committing && job.number < number && job.slots.overlaps(migration.slots);
  }) != nullptr;
}

// The history is bounded, but this shard's epochs reach that of a handoff only after its
// activation. A slot plan raises them too, but only once the source has ended the job.
bool has_activated_handoff(const TransferContext& context, const DecisionNotice& notice) {
  if (const EndedMigration* ended = context.jobs.ended_migrations.find_by_id(notice.id)) {
    return ended->decision.is_handoff();
  }
  return !notice.slots.is_empty() && std::ranges::all_of(notice.slots.list_slots(), [&](Slot slot) {
    return context.keyspace.get_slot_status(slot).epoch >= notice.epoch;
  });
}

}  // namespace

template <typename Modifier>
void MigrationTarget::update_job(const IncomingMigration& job, Modifier modifier) {
  context_.jobs.incoming.modify_record(job, [&](IncomingMigration& record) {
    modifier(record);
    record.update_time = context_.environment.shard_time;
  });
}

const IncomingMigration& MigrationTarget::create_job(IncomingMigration job) {
  job.number = context_.jobs.allocate_number();
  job.create_time = job.update_time = context_.environment.shard_time;
  return context_.jobs.incoming.store_record(std::move(job));
}

MigrationTarget::Session& MigrationTarget::get_session(const IncomingMigration& job) {
  return sessions_.try_emplace(job.number, Session{.last_contact_time = context_.environment.now})
      .first->second;
}

MigrationProgress MigrationTarget::make_progress(const IncomingMigration& job,
                                                 bool has_missing_chunks) {
  TransferPacer& pacer = context_.pacer;
  return {.id = job.id,
          .attempt = job.attempt,
          .state = job.state,
          .chunk_count = job.chunk_count,
          .has_missing_chunks = has_missing_chunks,
          .is_target_busy = pacer.is_busy() || context_.environment.has_lagging_member,
          .turn_bytes = pacer.needs_turns() ? pacer.get_iteration_bytes() : 0,
          .max_window_bytes = context_.budget.get_window_share(),
          .turn_delay = job.state == TargetState::kReceiving
                            ? pacer.reserve_turn(get_session(job).stream)
                            : Duration{}};
}

void MigrationTarget::renew_lease(const IncomingMigration& job) {
  Session& session = get_session(job);
  session.last_contact_time = context_.environment.now;
  session.retry_timer.restart_timer(context_.environment.now, 2 * kTransferHeartbeatInterval);
}

void MigrationTarget::request_slots(SlotSet slots, ShardId source, JobNumber import_number) {
  create_job({.id = {context_.random() | 1},
              .slots = std::move(slots),
              .peer_shard_id = source,
              .import_number = import_number});
}

void MigrationTarget::abort_job(const IncomingMigration& job, const std::string& reason,
                                MigrationOutcome outcome) {
  SLOTKV_CHECK(job.state != TargetState::kPrepared);
  context_.messenger.send_to_primary(
      job.peer_shard_id, MigrationRefusal{job.id, reason, outcome == MigrationOutcome::kCancelled});
  end_job(job, {outcome, reason, context_.environment.shard_time});
}

void MigrationTarget::fail_job(const IncomingMigration& job, const std::string& reason,
                               ImportReasonCode reason_code) {
  get_session(job).import_reason_code = reason_code;
  abort_job(job, reason);
}

void MigrationTarget::cancel_job(const IncomingMigration& job, const std::string& reason) {
  if (job.state != TargetState::kPrepared) {
    return abort_job(job, reason, MigrationOutcome::kCancelled);
  }
  context_.messenger.send_on_all_paths(job.peer_shard_id,
                                       MigrationRefusal{job.id, reason, /*is_cancellation=*/true});
}

void MigrationTarget::handle_message(const TransferSender& sender, const MigrationOffer& offer) {
  // A source repeats its offer, so this also ends a job that was open when an upgrade began.
  if (const Status status = context_.check_transfers_enabled(sender.format_version); !status) {
    return context_.messenger.send_to_primary(
        sender.shard_id, MigrationRefusal{offer.id, status.get_error().message});
  }
  const IncomingMigration* job = context_.jobs.incoming.find_by_id(offer.id);
  if (!job) {
    job = accept_offer(sender.shard_id, offer);
  }
  if (!job || offer.attempt < job->attempt || get_session(*job).handoff_time) {
    return;
  }
  if (offer.attempt > job->attempt) {
    // The source has committed the new attempt, so it will never hand off an earlier one.
    stager_.drop_staging(*job);
    get_session(*job).deferred_chunks = {};
    update_job(*job, [&](IncomingMigration& record) {
      record.state = TargetState::kQueued;
      record.attempt = offer.attempt;
      record.reserved_bytes = record.chunk_count = record.digest = 0;
    });
  }
  if (job->state == TargetState::kQueued && job->offered_bytes != offer.memory_bytes) {
    update_job(*job, [&](IncomingMigration& record) { record.offered_bytes = offer.memory_bytes; });
  }
  renew_lease(*job);
  const uint64_t received_count =
      job->chunk_count + get_session(*job).deferred_chunks.count_chunks();
  context_.messenger.send_to_primary(sender.shard_id,
                                     make_progress(*job, offer.chunk_count > received_count));
}

const IncomingMigration* MigrationTarget::accept_offer(ShardId source,
                                                       const MigrationOffer& offer) {
  if (const Status status = check_offer(offer); !status) {
    context_.messenger.send_to_primary(source,
                                       MigrationRefusal{offer.id, status.get_error().message});
    return nullptr;
  }
  const IncomingMigration* job = context_.jobs.incoming.find_by_id(offer.request_id);
  if (!job) {
    // The source defers an import's request until this migration has ended.
    context_.jobs.incoming.visit_records([&](const IncomingMigration& other) {
      if (other.state == TargetState::kRequested && other.slots.overlaps(offer.slots)) {
        withdraw_request(other);
      }
    });
    // Of two overlapping migrations one has ended on its source, which a heartbeat will reveal.
    if (context_.jobs.find_incoming(offer.slots) ||
        context_.jobs.incoming.count_records() >= kMaxRunningJobCount) {
      return nullptr;
    }
    job = &create_job({.id = offer.id, .slots = offer.slots, .peer_shard_id = source});
  }
  update_job(*job, [&](IncomingMigration& record) {
    record.id = offer.id;
    record.state = TargetState::kQueued;
    record.epoch = offer.epoch;
    record.reserved_slots = offer.reserved_slots;
  });
  return job;
}

Status MigrationTarget::check_offer(const MigrationOffer& offer) const {
  if (const EndedMigration* ended = context_.jobs.ended_migrations.find_by_id(offer.id)) {
    return Error{ended->decision.is_handoff() ? "the target shard has already activated the slots"
                                              : ended->decision.reason};
  }
  if (offer.request_id && !context_.jobs.incoming.find_by_id(offer.request_id)) {
    return Error{"the target shard has withdrawn its request"};
  }
  // The history is bounded. The epochs are what keeps a migration from being activated twice.
  for (const Slot slot : offer.slots.list_slots()) {
    const SlotStatus& status = context_.keyspace.get_slot_status(slot);
    if (status.state != SlotState::kAbsent || status.epoch >= offer.epoch) {
      return make_error("slot {} is offered at epoch {}, but the target shard knows epoch {}",
                        slot.value, offer.epoch.value, status.epoch.value);
    }
  }
  return context_.check_accepts_slots(/*is_requested=*/bool{offer.request_id});
}

StepProgress MigrationTarget::admit_queued_jobs() {
  TransferBudget& budget = context_.budget;
  StepProgress progress = StepProgress::kDone;
  const IncomingMigration* blocked_job = nullptr;  // The oldest.
  bool has_running_job = false;
  context_.jobs.incoming.visit_records([&](const IncomingMigration& job) {
    has_running_job |= job.has_reservation();
    if (job.state != TargetState::kQueued || progress == StepProgress::kPending ||
        (blocked_job && !is_awaited_by_import_before(context_.jobs, job, blocked_job->number))) {
      return;
    }
    budget.recompute_reservations();
    if (const Status status = check_capacity(job); !status) {
      return fail_job(job,
                      "the slots do not fit on the target shard: " + status.get_error().message,
                      ImportReasonCode::kBudget);
    }
    if (preparer_.delays_migration(job)) {
      progress = StepProgress::kPending;
      return;
    }
    // A job does without its full margin only if waiting for older ones would not provide it.
    const uint64_t preferred_bytes = add_growth_margin(job.offered_bytes);
    const uint64_t available_bytes = budget.get_available_bytes();
    if (available_bytes < (has_running_job ? preferred_bytes : job.offered_bytes)) {
      blocked_job = blocked_job ? blocked_job : &job;
    } else {
      update_job(job, [&](IncomingMigration& record) {
        record.state = TargetState::kReceiving;
        record.reserved_bytes = std::min(preferred_bytes, available_bytes);
      });
      has_running_job = true;
      context_.messenger.send_to_primary(job.peer_shard_id, make_progress(job));
    }
  });
  return progress;
}

Status MigrationTarget::check_capacity(const IncomingMigration& job) const {
  const uint64_t staging_limit = context_.budget.get_staging_limit();
  if (job.offered_bytes > staging_limit) {
    return make_error(
        "requested_bytes={} exceeds staging_limit_bytes={} of import_budget_bytes={}; raise it "
        "with CONFIG SET import-budget, or move fewer slots at once",
        job.offered_bytes, staging_limit, context_.environment.memory_limits.import_budget_bytes);
  }
  return context_.budget.check_serving_headroom(job.offered_bytes);
}

void MigrationTarget::handle_message(const TransferSender& sender, const MigrationData& data) {
  const IncomingMigration* job = context_.jobs.incoming.find_by_id(data.id);
  if (!job || job->state < TargetState::kReceiving || data.attempt != job->attempt ||
      data.first_sequence > job->chunk_count + get_session(*job).deferred_chunks.count_chunks()) {
    return;
  }
  DeferredChunks& deferred_chunks = get_session(*job).deferred_chunks;
  for (size_t index = job->chunk_count + deferred_chunks.count_chunks() - data.first_sequence;
       index < data.chunks.size(); ++index) {
    revoke_seal(*job);
    if (const Status status = context_.check_clock_skew(sender); !status) {
      return abort_job(*job, status.get_error().message);
    }
    const MigrationChunk& chunk = data.chunks[index];
    const Result<ChunkOutcome> outcome =
        deferred_chunks.is_empty() ? stage_chunk(*job, chunk) : ChunkOutcome::kAwaitsCommit;
    if (!outcome) {
      return abort_job(*job, outcome.get_error().message);
    }
    if (*outcome == ChunkOutcome::kAwaitsMemory) {
      break;
    }
    if (*outcome == ChunkOutcome::kAwaitsCommit) {
      deferred_chunks.append_chunk(chunk);
    }
  }
  renew_lease(*job);
  // The source's repeated offers are still answered, so the copy slows down but never stops.
  const bool is_delayed =
      context_.environment.has_lagging_member && job->state != TargetState::kPrepared;
  get_session(*job).is_acknowledgement_delayed = is_delayed;
  if (!is_delayed) {
    context_.messenger.send_to_primary(sender.shard_id, make_progress(*job));
  }
}

void MigrationTarget::revoke_seal(const IncomingMigration& job) {
  if (job.state == TargetState::kPrepared) {
    update_job(job, [](IncomingMigration& record) { record.state = TargetState::kReceiving; });
  }
}

uint64_t MigrationTarget::count_deferred_bytes() const {
  uint64_t byte_count = 0;
  for (const auto& [number, session] : sessions_) {
    byte_count += session.deferred_chunks.get_memory_bytes();
  }
  return byte_count;
}

void MigrationTarget::trim_deferred_chunks() {
  if (sessions_.empty()) [[likely]] {
    return;
  }
  const uint64_t max_bytes = subtract_saturating(context_.budget.get_message_limit(),
                                                 uint64_t{context_.messenger.get_queued_bytes()});
  uint64_t byte_count = count_deferred_bytes();
  for (auto& [number, session] : sessions_ | std::views::reverse) {
    DeferredChunks& chunks = session.deferred_chunks;
    while (byte_count > max_bytes && !chunks.is_empty() &&
           (chunks.count_chunks() > 1 || byte_count > chunks.get_memory_bytes())) {
      byte_count -= chunks.get_memory_bytes();
      chunks.drop_last();
      byte_count += chunks.get_memory_bytes();
    }
  }
}

Status MigrationTarget::stage_deferred_chunks(const IncomingMigration& job) {
  Session& session = get_session(job);
  DeferredChunks& chunks = session.deferred_chunks;
  while (!chunks.is_empty()) {
    revoke_seal(job);
    const Result<ChunkOutcome> outcome = stage_chunk(job, chunks.get_first());
    if (!outcome) {
      return outcome.get_error();
    }
    if (*outcome == ChunkOutcome::kAwaitsCommit) {
      context_.request_wakeup(context_.environment.now + 1ms);
      break;
    }
    if (*outcome == ChunkOutcome::kAwaitsMemory) {
      chunks = {};
      break;
    }
    chunks.drop_first();
    session.is_acknowledgement_delayed = job.state != TargetState::kPrepared;
    if (!session.is_acknowledgement_delayed) {
      context_.messenger.send_to_primary(job.peer_shard_id, make_progress(job));
    }
  }
  return {};
}

Result<MigrationTarget::ChunkOutcome> MigrationTarget::stage_chunk(const IncomingMigration& job,
                                                                   const MigrationChunk& chunk) {
  if (stager_.is_at_undo_limit()) {
    return ChunkOutcome::kAwaitsCommit;
  }
  // The outcome of a lock could create a key after the check for conflicts.
  if (chunk.seal) {
    if (const SlotSet slots = context_.jobs.list_unpulled_conflict_slots(job);
        !slots.is_empty() && !context_.drain_locks(slots)) {
      return ChunkOutcome::kAwaitsCommit;
    }
  }
  Keyspace& keyspace = context_.keyspace;
  SLOTKV_ASSIGN_OR_RETURN(const bool has_log_space,
                          context_.environment.request_log_space(
                              keyspace.get_open_effects().size() + chunk.effects.size()));
  if (!has_log_space) {
    return ChunkOutcome::kAwaitsCommit;
  }
  const StagingId staging_id = get_staging_id(job.number);
  const ChunkStager::StagingSavepoint savepoint = stager_.get_savepoint();
  const bool is_freeing_memory = context_.budget.is_freeing_memory();
  const Result<StepProgress> progress = stager_.stage_effects(job, chunk.effects);
  if (!progress) {
    stager_.roll_back_to(savepoint);
    if (progress.get_error().code == ErrorCode::kUnavailable && is_freeing_memory) {
      return ChunkOutcome::kAwaitsMemory;
    }
    get_session(job).import_reason_code = ImportReasonCode::kBudget;
    return progress.get_error();
  }

  const KeyCounters staged = keyspace.get_staging_counters(staging_id);
  TransferBudget& budget = context_.budget;
  budget.recompute_reservations();
  if (staged.memory_bytes > job.reserved_bytes ? budget.is_overcommitted() : budget.is_exceeded()) {
    stager_.roll_back_to(savepoint);
    if (is_freeing_memory) {
      return ChunkOutcome::kAwaitsMemory;
    }
    get_session(job).import_reason_code = ImportReasonCode::kBudget;
    return make_error(
        "the slots grew to {} bytes during the copy, beyond reserved_bytes={}, and "
        "import_budget_bytes={} is used up",
        staged.memory_bytes, job.reserved_bytes,
        context_.environment.memory_limits.import_budget_bytes);
  }
  SLOTKV_RETURN_IF_ERROR(budget.check_serving_reservations());
  if (*progress == StepProgress::kPending) {
    return ChunkOutcome::kAwaitsCommit;
  }
  const uint64_t digest = extend_chunk_digest(job.digest, chunk.effects);
  if (chunk.seal && (chunk.seal->key_count != staged.key_count || chunk.seal->digest != digest)) {
    return make_error("the copy has key_count={} and digest={:x}, but the source has {} and {:x}",
                      staged.key_count, digest, chunk.seal->key_count, chunk.seal->digest);
  }
  // Once the job is prepared, its import can no longer roll back.
  if (chunk.seal && job.import_number) {
    const ImportJob& import_job = *context_.jobs.imports.find_by_number(*job.import_number);
    if (const Status status = check_no_conflicts(context_, import_job, &job); !status) {
      get_session(job).import_reason_code = ImportReasonCode::kConflict;
      return status.get_error();
    }
  }
  update_job(job, [&](IncomingMigration& record) {
    ++record.chunk_count;
    record.digest = digest;
    record.state = chunk.seal ? TargetState::kPrepared : TargetState::kReceiving;
    record.version = chunk.seal ? chunk.seal->version : CopyVersion{};
    record.slot_records = chunk.seal ? chunk.seal->slot_records : SlotRecords{};
  });
  context_.pacer.charge_bytes(get_session(job).stream, chunk.effects.size());
  return ChunkOutcome::kStaged;
}

void MigrationTarget::handle_message(const TransferSender& sender, const DecisionNotice& notice) {
  if (const IncomingMigration* job = context_.jobs.incoming.find_by_id(notice.id)) {
    if (notice.decision.is_handoff()) {
      if (job->state == TargetState::kPrepared) {
        Session& session = get_session(*job);
        session.handoff_time = notice.decision.time;
        session.slot_records = notice.slot_records;
      }
      return;
    }
    end_job(*job, notice.decision);
  }
  context_.messenger.send_to_primary(
      sender.shard_id, DecisionConfirmation{notice.id, has_activated_handoff(context_, notice)});
}

void MigrationTarget::handle_message(const TransferSender&, const PullRefusal& refusal) {
  const IncomingMigration* job = context_.jobs.incoming.find_by_id(refusal.request_id);
  if (!job || job->state != TargetState::kRequested) {
    return;
  }
  if (refusal.is_temporary) {
    get_session(*job).last_contact_time = context_.environment.now;
  } else {
    abort_job(*job, "the source shard refused: " + refusal.reason);
  }
}

void MigrationTarget::handle_partial_message(const Endpoint& sender) {
  for (auto& [number, session] : sessions_) {
    const IncomingMigration* job = context_.jobs.incoming.find_by_number(number);
    const ShardRecord* source = job ? context_.cluster_map.find_shard(job->peer_shard_id) : nullptr;
    if (source && std::ranges::any_of(source->nodes, [&](const NodeRecord& node) {
          return node.address.get_peer_endpoint() == sender;
        })) {
      session.last_contact_time = context_.environment.now;
    }
  }
}

void MigrationTarget::run_timers() {
  context_.jobs.incoming.visit_records(
      [this](const IncomingMigration& job) { run_job_timers(job); });
}

void MigrationTarget::run_job_timers(const IncomingMigration& job) {
  Session& session = get_session(job);
  if (session.handoff_time) {
    // Serving before the source's time would revive the keys that the source saw expire, and
    // stepping to that time would expire this shard's own keys early.
    const Milliseconds remaining = *session.handoff_time - context_.environment.shard_time;
    if (remaining <= 0ms) {
      return activate_slots(job);
    }
    return context_.request_wakeup(context_.environment.now + std::min(remaining, 100ms));
  }
  if (job.state == TargetState::kRequested &&
      context_.find_common_owner(job.slots) != job.peer_shard_id) {
    return withdraw_request(job);
  }
  if (context_.cluster_map.is_shard_removed(job.peer_shard_id)) {
    return resolve_job_without_source(job);
  }
  if (job.state < TargetState::kQueued && !job.import_number) {
    return cancel_job(job, "CLUSTER SETSLOT MIGRATING did not follow IMPORTING before the upgrade");
  }
  const Duration timeout = context_.config.migration_timeout;
  if (job.state != TargetState::kPrepared &&
      context_.poll_deadline(session.last_contact_time + timeout)) {
    return abort_job(job, format_text("the source shard did not respond for {} ms", timeout / 1ms));
  }
  if (const Status status = stage_deferred_chunks(job); !status) {
    return abort_job(job, status.get_error().message);
  }
  if (!context_.environment.has_lagging_member &&
      std::exchange(session.is_acknowledgement_delayed, false)) {
    context_.messenger.send_to_primary(job.peer_shard_id, make_progress(job));
  }
  if (!session.retry_timer.poll_timer(context_)) {
    return;
  }
  if (job.state == TargetState::kRequested) {
    const ImportJob& import_job = *context_.jobs.imports.find_by_number(*job.import_number);
    context_.messenger.send_to_members(job.peer_shard_id, make_pull_request(job, import_job));
  } else {
    context_.messenger.send_to_members(job.peer_shard_id, make_progress(job));
  }
}

// A source that was lost may have committed the handoff. The map then assigns the slots to this
// shard, and otherwise to the source's substitute. Both can arrive after the tombstone.
void MigrationTarget::resolve_job_without_source(const IncomingMigration& job) {
  if (job.state == TargetState::kPrepared) {
    const SlotAssignment handoff{job.epoch, context_.environment.shard_id};
    bool is_handed_off = false;
    bool is_contradicted = false;
    for (const Slot slot : job.slots.list_slots()) {
      const SlotAssignment assignment = context_.cluster_map.get_assignment(slot);
      if (assignment.epoch < job.epoch && context_.cluster_map.is_shard_removed(assignment.owner)) {
        return context_.request_wakeup(context_.environment.now + 100ms);
      }
      is_handed_off = is_handed_off || assignment == handoff;
      is_contradicted = is_contradicted || (assignment != handoff && assignment.epoch <= job.epoch);
    }
    if (is_handed_off && !is_contradicted) {
      return activate_slots(job);
    }
  }
  end_job(job, {MigrationOutcome::kFailed, "the source shard was removed",
                context_.environment.shard_time});
}

void MigrationTarget::activate_slots(const IncomingMigration& job) {
  if (job.import_number) {
    const ImportJob& import_job = *context_.jobs.imports.find_by_number(*job.import_number);
    if (advance_replacement_deletions(context_, import_job, &job) == StepProgress::kPending ||
        !context_.drain_locks(import_job.slots)) {
      return;
    }
  }
  const TransferEnvironment& environment = context_.environment;
  for (const Slot slot : job.slots.list_slots()) {
    context_.keyspace.set_slot_status(slot, {SlotState::kStable, job.epoch, environment.shard_id});
    context_.keyspace.publish_staged_slot(get_staging_id(job.number), slot,
                                          MergePolicy::kReplaceLiveKeys, environment.shard_time);
  }
  store_slot_records(context_, job.slots, get_session(job).slot_records);
  store_dependencies(context_, get_session(job).slot_records.message_dependencies);
  context_.messenger.send_to_primary(job.peer_shard_id,
                                     DecisionConfirmation{job.id, /*is_activated=*/true});
  end_job(job, {.outcome = MigrationOutcome::kSuccess, .time = environment.shard_time});
}

void MigrationTarget::abandon_job(const IncomingMigration& job, const std::string& reason) {
  if (job.state == TargetState::kPrepared) {
    for (const Slot slot : job.slots.list_slots()) {
      context_.keyspace.retain_slot(slot, get_staging_id(job.number), get_retained_id(job.number));
    }
    context_.jobs.retained_copies.store_record({job.number, job.id, job.slots, job.epoch,
                                                CopyOrigin::kPrepared, job.slot_records,
                                                job.reserved_slots, job.version});
  }
  end_job(job, {MigrationOutcome::kFailed, reason, context_.environment.shard_time});
}

void MigrationTarget::withdraw_request(const IncomingMigration& job) {
  sessions_.erase(job.number);
  context_.jobs.incoming.erase_record(job.number);
}

void MigrationTarget::end_job(const IncomingMigration& job, const MigrationDecision& decision) {
  log_info("migration of slots {} from shard {} ended: {}", format_slot_set(job.slots),
           format_identifier(job.peer_shard_id),
           decision.is_handoff() ? "success" : decision.reason);
  if (job.import_number) {
    const ImportJob* import_job = context_.jobs.imports.find_by_number(*job.import_number);
    SLOTKV_CHECK(import_job);
    if (decision.is_handoff()) {
      publish_import(context_, *import_job);
    } else {
      roll_back_import(context_, *import_job, decision.reason, get_session(job).import_reason_code);
    }
  }
  stager_.drop_staging(job);
  context_.jobs.add_to_history(EndedMigration{.id = job.id,
                                              .slots = job.slots,
                                              .peer_shard_id = job.peer_shard_id,
                                              .create_time = job.create_time,
                                              .update_time = context_.environment.shard_time,
                                              .decision = decision});
  sessions_.erase(job.number);
  context_.jobs.incoming.erase_record(job.number);
}

}  // namespace slotkv
