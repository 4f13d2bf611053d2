// The functions of MigrationSource that pace and send the chunks, seal the copy and freeze
// its slots.

#include "storage/table/entry.h"
#include "transfer/import_fingerprints.h"
#include "transfer/migration_source.h"
#include "transfer/owner_position.h"
#include "transfer/slot_imports.h"
#include "transfer/slot_records.h"

namespace slotkv {
namespace {

constexpr size_t kMaxBacklogBytes = 2 * kMaxValueBytes;
// One full chunk of backlog restores half of the default window.
constexpr size_t kWindowBytesPerBacklogByte = 8;
// A backlog adds up to this many windows.
constexpr size_t kMaxExcessWindowCount = 3;
// A target delays its acknowledgements while one of its members lags.
constexpr Duration kTargetStallTimeout = 2s;
constexpr unsigned kMaxFreezeTimeoutDoublings = 6;
// After so many, the cause is a target that lags behind the writes rather than one pause of it.
constexpr unsigned kFreezeTimeoutsUntilThrottling = 2;
// A slow target then acknowledges often enough for the BacklogMonitor.
constexpr size_t kMinChunksPerWindow = 8;
// A seal can carry all import fingerprints, so a shard with more of them does not repeat seals.
constexpr size_t kMaxUnfrozenSealFingerprintCount = 8192;

// Each handoff can carry all of the shard's import fingerprints, so many of those allow few at
// once.
class HandoffLimiter {
 public:
  explicit HandoffLimiter(const TransferContext& context) : keyspace_(context.keyspace) {
    for (const OutgoingMigration& job : context.jobs.outgoing.get_records()) {
      if (job.is_decided() && job.decision.is_handoff()) {
        ++unconfirmed_counts_[job.peer_shard_id];
      } else if (job.is_frozen()) {
        add_sealed_job();
      }
    }
  }

  void add_sealed_job() { ++sealed_count_; }
  bool admits_handoff(ShardId target_id) {
    constexpr size_t kMaxFingerprintCount = kMiB / sizeof(uint64_t);
    const size_t handoff_count = sealed_count_ + unconfirmed_counts_[target_id];
    if (handoff_count > 0 && !fingerprint_count_) {
      fingerprint_count_ = count_import_fingerprints(keyspace_);
    }
    return handoff_count * fingerprint_count_.value_or(0) < kMaxFingerprintCount;
  }

 private:
  const Keyspace& keyspace_;
  size_t sealed_count_ = 0;
  std::map<ShardId, size_t> unconfirmed_counts_;  // A target that is down delays no other.
  std::optional<size_t> fingerprint_count_;
};

// A small debt is left to the paced copy, so that ordinary writes do not widen its window.
size_t count_unpaced_bytes(const SlotCopier& copier) {
  const CopyPacer& pacer = copier.get_pacer();
  return pacer.exceeds_debt_limit() ? pacer.get_debt_bytes() : copier.get_backlog_bytes();
}

uint64_t read_imports_digest(const Keyspace& keyspace, const SlotSet& slots) {
  return compute_slot_imports_digest(read_slot_imports(keyspace, slots), slots);
}

// Describes the slots as of this batch. If the fingerprints exceed the limit of a
// record, the seal has no slot records, and the handoff fails.
ChunkSeal make_seal(const TransferContext& context, const OutgoingMigration& job,
                    uint64_t key_count) {
  ChunkSeal seal{.key_count = key_count, .version = make_seal_version(context, job.slots)};
  if (check_fingerprints_fit_handoff(context.keyspace)) {
    seal.slot_records = read_slot_records(context.keyspace, job.slots);
  }
  return seal;
}

}  // namespace

KeyCounters sum_slot_counters(const Keyspace& keyspace, const SlotSet& slots) {
  KeyCounters total;
  for (const Slot slot : slots.list_slots()) {
    const KeyCounters counters = keyspace.get_slot_counters(slot);
    total.key_count += counters.key_count;
    total.memory_bytes += counters.memory_bytes;
  }
  return total;
}

uint64_t MigrationSource::get_pending_bytes(const OutgoingMigration& job) const {
  const auto position = sessions_.find(job.number);
  if (position == sessions_.end() || !position->second.copier) {
    return 0;
  }
  const Session& session = position->second;
  return session.window.get_unacknowledged_bytes() + session.copier->get_backlog_bytes();
}

bool MigrationSource::is_handoff_imminent(const OutgoingMigration& job) const {
  const auto position = sessions_.find(job.number);
  return job.state != SourceState::kCopying || position == sessions_.end() ||
         position->second.earliest_freeze_time ||
         context_.environment.now < position->second.first_announcement_end_time;
}

SlotSet MigrationSource::list_throttled_slots() const {
  const MonotonicTime now = context_.environment.now;
  SlotSet slots;
  for (const auto& [number, session] : sessions_) {
    if ((session.backlog_monitor.is_throttling(now) ||
         session.freeze_timeout_count >= kFreezeTimeoutsUntilThrottling) &&
        now < session.last_contact_time + kTargetStallTimeout) {
      slots.insert_set(context_.jobs.outgoing.find_by_number(number)->slots);
    }
  }
  return slots;
}

void MigrationSource::send_chunks() {
  // The jobs for one target share a window, which bounds the queue ahead of a sealed chunk.
  std::map<ShardId, size_t> window_bytes_by_target;
  std::vector<std::pair<const OutgoingMigration*, Session*>> copying_jobs;
  for (auto& [number, session] : sessions_) {
    if (session.is_accepted) {
      const OutgoingMigration* job = context_.jobs.outgoing.find_by_number(number);
      window_bytes_by_target[job->peer_shard_id] += session.window.get_unacknowledged_bytes();
      if (job->state == SourceState::kCopying && !(session.copier && session.copier->is_broken())) {
        copying_jobs.emplace_back(job, &session);
      }
    }
  }

  const size_t max_sent_bytes = context_.config.max_bytes_per_iteration;
  size_t sent_bytes = 0;
  std::vector<std::pair<const OutgoingMigration*, SealKind>> sealed_jobs;
  HandoffLimiter handoffs(context_);
  for (const auto& [job, session] : copying_jobs) {
    if (session->is_handoff_admitted()) {
      handoffs.add_sealed_job();
    }
  }
  for (const auto& [job, session] : copying_jobs) {
    if (session->has_current_seal()) {
      continue;
    }
    size_t& window_bytes = window_bytes_by_target[job->peer_shard_id];
    // Pacing applies to the copy alone, so that the copy advances under any rate of forwarded
    // writes.
    const TransferPacer& pacer = context_.pacer;
    const size_t backlog_bytes = session->copier ? count_unpaced_bytes(*session->copier) : 0;
    // Many light writers can outrun both limits together, and should not be throttled for that.
    const size_t forwarded_bytes = session->copier ? session->copier->get_backlog_bytes() : 0;
    const size_t excess_bytes =
        forwarded_bytes < max_sent_bytes
            ? 0
            : std::min(forwarded_bytes, kMaxExcessWindowCount * context_.config.max_window_bytes);
    const size_t previous_bytes = session->window.get_unacknowledged_bytes();
    if (previous_bytes >= session->target_window_bytes ||
        window_bytes >= std::min(context_.config.max_window_bytes + excess_bytes,
                                 pacer.get_window_bytes(session->is_target_busy) +
                                     kWindowBytesPerBacklogByte * backlog_bytes)) {
      continue;
    }
    if (sent_bytes >= max_sent_bytes) {
      context_.request_wakeup(context_.environment.now);
      break;
    }
    // A wait for a turn would prolong the announcement, during which proxies delay requests.
    const bool is_copied = session->copier && session->copier->has_copied_all_keys();
    if (backlog_bytes < max_sent_bytes && !is_copied && !poll_turn(*session)) {
      continue;
    }
    size_t copied_bytes = pacer.get_iteration_bytes(session->is_target_busy);
    if (const size_t turn_bytes = session->target_turn_bytes; turn_bytes > 0) {
      copied_bytes = pacer.is_busy() ? std::min(copied_bytes, turn_bytes) : turn_bytes;
    }
    const size_t paced_bytes = backlog_bytes + copied_bytes;
    const size_t max_chunk_bytes =
        max_sent_bytes - sent_bytes + std::min(excess_bytes, context_.config.max_window_bytes);
    const size_t max_buffered_bytes = std::min(session->target_window_bytes - previous_bytes,
                                               session->target_window_bytes / kMinChunksPerWindow);
    const bool was_admitted = session->is_handoff_admitted();
    const SealKind seal = send_next_chunk(
        *job, *session, std::min({paced_bytes, max_chunk_bytes, max_buffered_bytes}),
        was_admitted || handoffs.admits_handoff(job->peer_shard_id));
    if (seal != SealKind::kNone) {
      sealed_jobs.emplace_back(job, seal);
      if (!was_admitted) {
        handoffs.add_sealed_job();
      }
    }
    const size_t chunk_bytes = session->window.get_unacknowledged_bytes() - previous_bytes;
    pacer.charge_bytes(stream_, subtract_saturating(chunk_bytes, backlog_bytes));
    window_bytes += chunk_bytes;
    sent_bytes += chunk_bytes;
  }
  // This comes last, because no copier can be read after a change.
  for (const auto& [job, seal] : sealed_jobs) {
    seal == SealKind::kFrozen ? freeze_slots(*job) : record_owner_position(context_);
  }
}

void MigrationSource::freeze_prepared_slots() {
  for (auto& [number, session] : sessions_) {
    if (!session.is_target_prepared || !session.has_current_seal()) {
      continue;
    }
    const OutgoingMigration& job = *context_.jobs.outgoing.find_by_number(number);
    if (job.is_frozen() || !context_.poll_deadline(*session.earliest_freeze_time)) {
      continue;
    }
    if (session.sealed_imports_digest != read_imports_digest(context_.keyspace, job.slots)) {
      session.is_sealed = session.is_target_prepared = false;
      context_.request_wakeup(context_.environment.now);
    } else if (context_.drain_locks(job.slots)) {
      freeze_slots(job);
    }
  }
}

bool MigrationSource::poll_turn(const Session& session) {
  // A second chunk follows only if the target's last turn had no delay, so its rate is not used up.
  const uint64_t max_unacknowledged_bytes =
      session.target_turn_time > session.last_contact_time ? 0 : session.target_turn_bytes * 3 / 2;
  if (session.target_turn_bytes > 0 &&
      session.window.get_unacknowledged_bytes() > max_unacknowledged_bytes) {
    return false;
  }
  return context_.poll_deadline(std::max(
      session.target_turn_time, context_.environment.now + context_.pacer.reserve_turn(stream_)));
}

void MigrationSource::begin_catch_up(Session& session) const {
  session.catch_up_chunk_count = session.window.get_sent_count();
  session.catch_up_start_time = context_.environment.now;
}

// A freeze waits for the writes of the last round. While throttling shortens the rounds, another
// one therefore costs less than a freeze that is long enough for them.
bool MigrationSource::finish_catch_up(Session& session) const {
  if (session.window.get_acknowledged_count() < *session.catch_up_chunk_count) {
    return false;
  }
  const Duration duration = context_.environment.now - session.catch_up_start_time;
  if (session.freeze_timeout_count < kFreezeTimeoutsUntilThrottling || session.window.is_empty() ||
      duration <= context_.config.freeze_timeout ||
      duration > session.last_catch_up_duration / 4 * 3) {
    return true;
  }
  session.last_catch_up_duration = duration;
  begin_catch_up(session);
  return false;
}

MigrationSource::SealKind MigrationSource::select_seal(const OutgoingMigration& job,
                                                       Session& session, bool may_seal) {
  if (!session.catch_up_chunk_count) {
    begin_catch_up(session);
  }
  if (!session.earliest_freeze_time) {
    session.earliest_freeze_time =
        context_.environment.now + (is_handoff_imminent(job) ? Duration{} : kAnnouncementDuration);
  }
  if (!may_seal || !finish_catch_up(session)) {
    return SealKind::kNone;
  }
  // The seal of a pull stops writes on its target, for the commit of the import.
  const bool must_freeze =
      job.request_id || session.unfrozen_seal_count >= context_.config.max_unfrozen_seal_count ||
      session.freeze_timeout_count > 0 ||
      count_import_fingerprints(context_.keyspace) > kMaxUnfrozenSealFingerprintCount;
  if ((must_freeze && !context_.poll_deadline(*session.earliest_freeze_time)) ||
      !context_.drain_locks(job.slots)) {
    return SealKind::kNone;
  }
  return must_freeze ? SealKind::kFrozen : SealKind::kUnfrozen;
}

MigrationSource::SealKind MigrationSource::send_next_chunk(const OutgoingMigration& job,
                                                           Session& session, size_t target_bytes,
                                                           bool may_seal) {
  if (!session.copier) {
    session.copier = std::make_unique<SlotCopier>(context_.keyspace, job.slots, kMaxBacklogBytes);
    session.copier->get_pacer().set_min_stall_timeout(kTargetStallTimeout);
  }
  if (!session.copier->is_caught_up()) {
    session.copied_index = context_.environment.next_log_index - 1;
  }
  ByteBuffer effects;
  if (context_.pacer.needs_turns() && !session.copier->has_copied_all_keys()) {
    effects.prepare_append(target_bytes + target_bytes / 4);  // Saves the copies of its growth.
  }
  session.copier->read_chunk(target_bytes, effects);
  session.has_missed_backlog_deadline |= !session.backlog_monitor.record_chunk(
      context_.environment.now, session.copier->get_backlog_bytes(),
      context_.config.migration_timeout);

  SealKind seal = SealKind::kNone;
  if (session.copier->is_caught_up()) {
    seal = select_seal(job, session, may_seal);
  } else {
    context_.request_wakeup(context_.environment.now);
  }
  std::optional<uint64_t> sealed_key_count;
  if (seal != SealKind::kNone) {
    session.copier->delete_aliases(effects);
    sealed_key_count = sum_slot_counters(context_.keyspace, job.slots).key_count;
  }
  if (seal == SealKind::kUnfrozen) {
    ++session.unfrozen_seal_count;
    session.sealed_imports_digest = read_imports_digest(context_.keyspace, job.slots);
  }
  session.is_sealed = session.is_target_prepared = false;
  if (!effects.empty() || sealed_key_count) {
    send_new_chunk(job, session, std::move(effects), sealed_key_count);
  }
  return seal;
}

void MigrationSource::send_new_chunk(const OutgoingMigration& job, Session& session,
                                     ByteBuffer effects, std::optional<uint64_t> sealed_key_count) {
  if (session.window.is_empty()) {
    session.retry_timer.restart_timer(context_.environment.now, kMinTransferRetryInterval);
  }
  session.is_sealed = sealed_key_count.has_value();
  session.window.append_chunk(
      std::move(effects),
      sealed_key_count ? std::optional(make_seal(context_, job, *sealed_key_count)) : std::nullopt);
  // A slot plan can select a sealed copy. With an uncommitted write, that would keep only the part
  // of its transaction that is in these slots.
  if (!sealed_key_count || session.copied_index > context_.environment.commit_index) {
    return send_data(job, session, session.window.get_sent_count() - 1);
  }
  // The target prepares while this batch commits. Its copy is served only after the handoff, which
  // follows in the same term. Earlier chunks may still be waiting for their batch's commit.
  const uint64_t sequence = session.window.get_acknowledged_count();
  context_.messenger.send_speculatively(
      job.peer_shard_id,
      MigrationData{job.id, job.attempt, sequence, session.window.list_chunks(sequence)});
}

void MigrationSource::send_data(const OutgoingMigration& job, const Session& session,
                                uint64_t first_sequence) {
  context_.messenger.send_to_primary(
      job.peer_shard_id,
      MigrationData{job.id, job.attempt, first_sequence,
                    session.window.list_chunks(first_sequence, session.target_window_bytes)});
}

void MigrationSource::freeze_slots(const OutgoingMigration& job) {
  change_slot_states(job.slots, SlotState::kStable, SlotState::kMigrating);
  set_state(job, SourceState::kFrozen);
  record_owner_position(context_);
  Session& session = get_session(job);
  const int factor = 1 << std::min(session.freeze_timeout_count, kMaxFreezeTimeoutDoublings);
  session.freeze_deadline = context_.environment.now + factor * context_.config.freeze_timeout;
}

void MigrationSource::resume_writes(const OutgoingMigration& job, Session& session) {
  change_slot_states(job.slots, SlotState::kMigrating, SlotState::kStable);
  set_state(job, SourceState::kCopying);
  // An unsealed chunk revokes the seal, and its acknowledgement shows that the target is back.
  send_new_chunk(job, session, {}, std::nullopt);
  begin_catch_up(session);
  session.last_catch_up_duration = Duration::max();
  ++session.freeze_timeout_count;
}

}  // namespace slotkv
