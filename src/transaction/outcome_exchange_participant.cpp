// The functions of OutcomeExchange that resolve this shard's prepares.

#include "transaction/broken_transactions.h"
#include "transaction/outcome_exchange.h"

namespace slotkv {
namespace {

constexpr size_t kMaxOverduePrepareCount = 4096;  // In one status.

// Whether `effects` change only keys that `prepare` has locked for writing.
bool are_effects_locked(const Keyspace& keyspace, const TransactionTable::Prepare& prepare,
                        std::string_view effects) {
  Effect effect;
  for (ByteReader reader(effects); !reader.is_at_end() && decode_effect(reader, effect);) {
    const std::optional<SlotKey> key = effect.make_key(keyspace.get_hasher());
    if (key && std::ranges::none_of(
                   keyspace.get_transactions().get_lock_holders(*key), [&](const auto& holder) {
                     return holder.prepare == &prepare && holder.mode != LockMode::kRead;
                   })) {
      return false;
    }
  }
  return true;
}

// Returns at least the number of outcomes after `first` through `last`.
uint64_t count_outcomes_between(OutcomeSequence first, OutcomeSequence last) {
  const OutcomeSequence epoch_start = get_epoch_start({last.value >> ReadPosition::kIndexBits});
  return last - std::max(first, epoch_start);
}

}  // namespace

void OutcomeExchange::handle_message(ShardId decider_id, const OutcomeBatch& batch) {
  const OutcomeSequence old_sequence = table_.get_peer(decider_id).applied_sequence;
  if (batch.previous_sequence > old_sequence) {
    if (!batch.is_previous_deleted) {
      // The next poll repeats the request, so a long gap causes only one.
      if (MonotonicTime& request_time = peer_states_[decider_id].gap_request_time;
          environment_.now >= request_time) {
        request_time = environment_.now + kPollInterval;
        send_status(decider_id, /*needs_outcomes=*/true);
      }
      return;
    }
    skip_deleted_outcomes(decider_id, batch.previous_sequence);
  }
  OutcomeSequence applied_sequence = std::max(old_sequence, batch.previous_sequence);
  OutcomeSequence previous_sequence = batch.previous_sequence;
  const OutcomeSequence epoch_start = get_epoch_start(batch.decider_epoch);
  const auto enter_epoch = [&] {
    if (applied_sequence < epoch_start) [[unlikely]] {
      report_lost_decisions(decider_id, previous_sequence, applied_sequence);
      applied_sequence = epoch_start;
    }
  };
  for (const Outcome& outcome : batch.outcomes) {
    if (outcome.sequence > epoch_start) {
      enter_epoch();
    }
    if (outcome.sequence > applied_sequence) {
      apply_outcome(decider_id, batch.decider_epoch, outcome);
      applied_sequence = outcome.sequence;
    }
    previous_sequence = outcome.sequence;
  }
  if (batch.is_last) {
    enter_epoch();
  }
  if (applied_sequence > old_sequence) {
    keyspace_.change_transactions({InboxAdvance{decider_id, applied_sequence}});
    peer_states_[decider_id].progress_time = environment_.now;
  }
  if (batch.needs_status) {
    send_status(decider_id, /*needs_outcomes=*/false);
  }
}

void OutcomeExchange::apply_outcome(ShardId decider_id, RecoveryEpoch decider_epoch,
                                    const Outcome& outcome) {
  const TransactionTable::Prepare* prepare = table_.find_prepare(outcome.id);
  if (prepare == nullptr || prepare->record.decider_id != decider_id) {
    if (outcome.is_commit) {
      record_broken_transaction(keyspace_, {BreakReason::kLostPrepare, decider_id, outcome.id});
    }
    return;
  }
  if (outcome.is_commit) {
    const Savepoint savepoint = keyspace_.get_savepoint();
    if (!are_effects_locked(keyspace_, *prepare, outcome.effects) ||
        !keyspace_.execute_effects(prepare->record.effects) ||
        !keyspace_.execute_effects(outcome.effects)) {
      keyspace_.roll_back_to(savepoint);
      return abandon_prepare(keyspace_, outcome.id, BreakReason::kLostPrepare);
    }
    recent_commits_.push_back({decider_id, outcome.sequence, outcome.id});
  } else if (prepare->record.decider_epoch < decider_epoch &&
             outcome.sequence > get_epoch_start(decider_epoch)) {
    // Another participant may have received a commit that the decider has lost.
    return abandon_prepare(keyspace_, outcome.id, BreakReason::kUnknownDecision);
  } else {
    Effect event;
    for (ByteReader reader(outcome.effects);
         !reader.is_at_end() && decode_effect(reader, event) && event.is_notification();) {
      keyspace_.record_notification(event);
    }
  }
  keyspace_.change_transactions({PrepareRemoval{outcome.id}});
}

// This shard had acknowledged them before its recovery. No prepare with an earlier base can commit
// any more, and each one from before the recovery was resolved in the lost part of the log.
void OutcomeExchange::skip_deleted_outcomes(ShardId decider_id, OutcomeSequence trimmed_sequence) {
  const TransactionTable::Peer& peer = table_.get_peer(decider_id);
  record_broken_transaction(
      keyspace_, {.reason = BreakReason::kLostOutcomes,
                  .decider_id = decider_id,
                  .count = count_outcomes_between(peer.applied_sequence, trimmed_sequence)});
  while (!peer.prepares.empty()) {
    const PrepareRecord& record = peer.prepares.front().record;
    if (record.participant_epoch < get_recovery_epoch(environment_.primary_term)) {
      abandon_prepare(keyspace_, record.id, BreakReason::kUnknownDecision);
    } else {
      keyspace_.change_transactions({PrepareRemoval{record.id}});
    }
  }
}

void OutcomeExchange::report_lost_decisions(ShardId decider_id, OutcomeSequence last_kept_sequence,
                                            OutcomeSequence applied_sequence) {
  if (applied_sequence <= last_kept_sequence) {
    return;
  }
  uint64_t unnamed_count = count_outcomes_between(last_kept_sequence, applied_sequence);
  for (const AppliedCommit& commit : recent_commits_) {
    if (commit.decider_id == decider_id && commit.sequence > last_kept_sequence) {
      record_broken_transaction(keyspace_, {BreakReason::kLostDecision, decider_id, commit.id});
      unnamed_count -= std::min<uint64_t>(unnamed_count, 1);
    }
  }
  if (unnamed_count > 0) {
    record_broken_transaction(
        keyspace_,
        {.reason = BreakReason::kLostDecision, .decider_id = decider_id, .count = unnamed_count});
  }
}

void OutcomeExchange::query_decider(ShardId decider_id, const TransactionTable::Peer& peer) {
  // A shard retires only with empty outboxes, but one that was lost may have committed.
  if (cluster_map_.is_shard_removed(decider_id)) {
    while (!peer.prepares.empty()) {
      abandon_prepare(keyspace_, peer.prepares.front().record.id, BreakReason::kUnknownDecision);
    }
    return;
  }
  const bool is_overdue = std::ranges::any_of(peer.prepares, [&](const auto& prepare) {
    return prepare.is_overdue(environment_.shard_time);
  });
  if (is_overdue) {
    use_all_paths(decider_id);
  }
  const bool is_silent =
      environment_.shard_time - peer.prepares.front().record.prepare_time >= kPollInterval &&
      environment_.now >= peer_states_[decider_id].progress_time + kPollInterval;
  if (is_overdue || is_silent) {
    send_status(decider_id, /*needs_outcomes=*/is_silent);
  }
}

void OutcomeExchange::send_status(ShardId decider_id, bool needs_outcomes) {
  const TransactionTable::Peer& peer = table_.get_peer(decider_id);
  InboxStatus status{peer.applied_sequence, peer.get_acknowledged_sequence(), needs_outcomes};
  for (const TransactionTable::Prepare& prepare : peer.prepares) {
    if (status.overdue_prepares.size() == kMaxOverduePrepareCount) {
      break;
    }
    if (prepare.is_overdue(environment_.shard_time)) {
      status.overdue_prepares.push_back({prepare.record.id, prepare.record.base});
    }
  }
  send_message(decider_id, std::move(status));
}

}  // namespace slotkv
