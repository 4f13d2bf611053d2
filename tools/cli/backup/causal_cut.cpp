#include "cli/backup/causal_cut.h"

#include "cli/cluster/node_state.h"
#include "storage/transaction_table.h"
#include "transfer/job_table.h"
#include "util/serialization.h"

namespace slotkv::cli {
namespace {

// Stands for an absent shard.
const Keyspace& get_empty_state() {
  static const Keyspace kEmptyState(/*hash_seed=*/0);
  return kEmptyState;
}

// What the timeline of a participant shows about its transactions.
struct PrepareLog {
  // The number of batches through each prepare. Zero for one that precedes them.
  boost::unordered_flat_map<TransactionId, size_t> batch_counts;
  std::map<ShardId, OutcomeSequence> applied_sequences;  // By decider, after all batches.
  size_t applied_batch_count = 0;
};

// Each find_blocker returns the shard that has yet to reach what its argument depends on, or zero.
// A dependency stays satisfied as the shards advance, so the order of the steps does not matter.
class CausalReplay {
 public:
  CausalReplay(std::map<ShardId, ShardTimeline>& timelines, ControlStates& states)
      : timelines_(timelines), states_(states) {
    for (const auto& [shard_id, state] : states_) {
      JobTable& jobs = jobs_.try_emplace(shard_id, *state).first->second;
      state->take_changed_records();
      for (const auto& [name, value] : state->get_records()) {
        jobs.reload_record(name);
      }
      record_prepares(shard_id);
    }
  }

  // Without `removed_shard_ids`, no absent shard blocks a batch.
  Status advance_shards(const std::set<ShardId>* removed_shard_ids = nullptr) {
    for (bool has_advanced = true; std::exchange(has_advanced, false);) {
      for (auto& [shard_id, timeline] : timelines_) {
        for (auto& batches = timeline.batches;
             !batches.empty() && !is_blocked(shard_id, batches.front(), removed_shard_ids);
             batches.pop_front()) {
          SLOTKV_RETURN_IF_ERROR(
              states_.at(shard_id)->apply_effects(batches.front().control_effects));
          reload_jobs(shard_id);
          ++prepare_logs_.at(shard_id).applied_batch_count;
          timeline.offset = batches.front().end_offset;
          has_advanced = true;
        }
      }
    }
    return {};
  }

  // No step has checked the effects that made the initial states.
  Status check_final_states() const {
    for (const auto& [shard_id, state] : states_) {
      ByteBuffer effects;
      state->get_transactions().encode_state(effects);
      std::set<ShardId> blocker_ids = list_blockers(shard_id, effects.get_view());
      add_slot_blockers(*state, blocker_ids);
      for (const ShardId blocker_id : blocker_ids) {
        if (const auto blocker = timelines_.find(blocker_id);
            blocker != timelines_.end() && !blocker->second.has_recovered) {
          return make_error(
              "shard {} depends on writes that shard {} has only at a later time, so their clocks "
              "differ. Choose a later time",
              abbreviate_id(shard_id), abbreviate_id(blocker_id));
        }
      }
    }
    return {};
  }

 private:
  bool is_blocked(ShardId shard_id, const StreamBatch& batch,
                  const std::set<ShardId>* removed_shard_ids) const {
    return std::ranges::any_of(
        list_blockers(shard_id, batch.control_effects), [&](ShardId blocker_id) {
          return states_.contains(blocker_id) ||
                 (removed_shard_ids != nullptr && !removed_shard_ids->contains(blocker_id));
        });
  }

  void reload_jobs(ShardId shard_id) {
    for (const std::string& name : states_.at(shard_id)->take_changed_records()) {
      jobs_.at(shard_id).reload_record(name);
    }
  }

  void record_prepares(ShardId shard_id) {
    const ShardTimeline& timeline = timelines_.at(shard_id);
    PrepareLog& log = prepare_logs_[shard_id];
    for (const TransactionId id : timeline.earlier_prepare_ids) {
      log.batch_counts[id] = 0;
    }
    for (const auto& prepare : states_.at(shard_id)->get_transactions().get_prepares()) {
      log.batch_counts[prepare.record.id] = 0;
    }
    size_t batch_count = 0;
    for (const StreamBatch& batch : timeline.batches) {
      ++batch_count;
      visit_effects(batch.control_effects, [&](const Effect& effect) {
        const std::optional<TransactionChange> change = decode_transaction_change(effect);
        if (const auto* prepare = change ? std::get_if<PrepareRecord>(&change->record) : nullptr) {
          log.batch_counts[prepare->id] = batch_count;
        } else if (const auto* advance =
                       change ? std::get_if<InboxAdvance>(&change->record) : nullptr) {
          log.applied_sequences[advance->decider_id] = advance->sequence;
        }
      });
    }
  }

  // A shard must not own a slot that `state` has at a later epoch, or be about to activate it.
  void add_slot_blockers(const Keyspace& state, std::set<ShardId>& blocker_ids) const {
    for (size_t index = 0; index < kSlotCount; ++index) {
      const Slot slot = make_slot(index);
      if (state.get_slot_state(slot) == SlotState::kAbsent) {
        continue;
      }
      for (const auto& [other_id, other] : states_) {
        const SlotStatus& status = other->get_slot_status(slot);
        if (!status.owner || status.epoch >= state.get_slot_status(slot).epoch) {
          continue;
        }
        if (status.state != SlotState::kAbsent) {
          blocker_ids.insert(other_id);
        } else if (const ShardId blocker_id = find_epoch_blocker(status.owner, slot, status.epoch);
                   blocker_id && !timelines_.at(other_id).has_recovered) {
          blocker_ids.insert(blocker_id);
        }
      }
    }
  }

  std::set<ShardId> list_blockers(ShardId shard_id, std::string_view effects) const {
    std::set<ShardId> blocker_ids;
    visit_effects(effects, [&](const Effect& effect) {
      if (const ShardId blocker_id = find_blocker(shard_id, effect)) {
        blocker_ids.insert(blocker_id);
      }
    });
    return blocker_ids;
  }

  ShardId find_blocker(ShardId shard_id, const Effect& effect) const {
    const JobTable& jobs = jobs_.at(shard_id);
    if (const std::optional<TransactionChange> change = decode_transaction_change(effect)) {
      return std::visit([&](const auto& record) { return find_blocker(shard_id, record); },
                        change->record);
    }
    if (effect.kind == EffectKind::kSetSlotStatus) {  // An activation follows its handoff.
      const IncomingMigration* job = jobs.incoming.find_record([&](const IncomingMigration& other) {
        return other.epoch == effect.status.epoch && other.slots.contains(effect.slot);
      });
      return job == nullptr ? ShardId{}
                            : find_epoch_blocker(job->peer_shard_id, effect.slot, job->epoch);
    }
    if (effect.kind == EffectKind::kSetRecord && effect.name.starts_with(kEndedMigrationPrefix)) {
      // The deletion of the retained keys follows the activation.
      const auto ended_job = decode_value<EndedMigration>(effect.value);
      const OutgoingMigration* job = ended_job ? jobs.outgoing.find_by_id(ended_job->id) : nullptr;
      if (job != nullptr && job->has_retained_keys) {
        return find_epoch_blocker(job->peer_shard_id, job->slots.ranges.front().first, job->epoch);
      }
    }
    return {};
  }

  ShardId find_epoch_blocker(ShardId peer_id, Slot slot, SlotEpoch epoch) const {
    const auto peer = states_.find(peer_id);
    return peer != states_.end() && peer->second->get_slot_status(slot).epoch < epoch ? peer_id
                                                                                      : ShardId{};
  }

  template <typename Predicate>
  ShardId find_table_blocker(ShardId peer_id, const Predicate& is_satisfied) const {
    const auto peer = states_.find(peer_id);
    const Keyspace& state = peer == states_.end() ? get_empty_state() : *peer->second;
    return is_satisfied(state.get_transactions()) ? ShardId{} : peer_id;
  }

  // Whether the participant is proven to have passed the prepare, which it may have released since.
  bool has_passed_prepare(ShardId decider_id, const OutboxAppend& append) const {
    const auto log = prepare_logs_.find(append.participant_id);
    if (log == prepare_logs_.end()) {
      return false;
    }
    const auto& [batch_counts, applied_sequences, applied_batch_count] = log->second;
    if (const auto count = batch_counts.find(append.outcome.id); count != batch_counts.end()) {
      return count->second <= applied_batch_count;
    }
    // The prepare precedes the application of its outcome, so it precedes the batches if it is not
    // among those that reach that application.
    const auto sequence = applied_sequences.find(decider_id);
    return sequence != applied_sequences.end() && sequence->second >= append.outcome.sequence;
  }

  // An outcome follows its prepare. That includes an abort, which a participant that has only read
  // also gets for a committed transaction. Only the prepare of an abort can be released earlier.
  ShardId find_blocker(ShardId decider_id, const OutboxAppend& append) const {
    if (!append.outcome.is_commit && has_passed_prepare(decider_id, append)) {
      return {};
    }
    return find_table_blocker(append.participant_id, [&](const TransactionTable& participant) {
      return participant.find_prepare(append.outcome.id) != nullptr ||
             participant.get_peer(decider_id).applied_sequence >= append.outcome.sequence;
    });
  }

  // The application of an outcome follows its decision. The start of an epoch is no outcome.
  ShardId find_blocker(ShardId participant_id, const InboxAdvance& advance) const {
    return find_table_blocker(advance.decider_id, [&](const TransactionTable& decider) {
      return decider.get_peer(participant_id).get_last_sequence() >= advance.sequence ||
             advance.sequence ==
                 get_epoch_start({advance.sequence.value >> ReadPosition::kIndexBits});
    });
  }

  // The deletion of an outcome follows its application, or the removal of its participant.
  ShardId find_blocker(ShardId decider_id, const OutboxTrim& trim) const {
    if (!states_.contains(trim.participant_id)) {
      return {};
    }
    return find_table_blocker(trim.participant_id, [&](const TransactionTable& participant) {
      return participant.get_peer(decider_id).applied_sequence >= trim.sequence;
    });
  }

  static ShardId find_blocker(ShardId /*shard_id*/, const PrepareRecord& /*record*/) { return {}; }
  // The InboxAdvance of the same batch has its dependency.
  static ShardId find_blocker(ShardId /*shard_id*/, PrepareRemoval /*removal*/) { return {}; }

  std::map<ShardId, ShardTimeline>& timelines_;
  ControlStates& states_;
  std::map<ShardId, JobTable> jobs_;
  std::map<ShardId, PrepareLog> prepare_logs_;
};

}  // namespace

std::optional<TransactionChange> decode_transaction_change(const Effect& effect) {
  return effect.kind == EffectKind::kChangeTransactions
             ? decode_value<TransactionChange>(effect.value)
             : std::nullopt;
}

Status advance_to_causal_cut(std::map<ShardId, ShardTimeline>& timelines, ControlStates& states,
                             const std::set<ShardId>& removed_shard_ids) {
  CausalReplay replay(timelines, states);
  SLOTKV_RETURN_IF_ERROR(replay.advance_shards(&removed_shard_ids));
  return replay.check_final_states();
}

Status advance_timelines(std::map<ShardId, ShardTimeline>& timelines, ControlStates& states) {
  return CausalReplay(timelines, states).advance_shards();
}

Status check_causal_cut(std::map<ShardId, ShardTimeline>& timelines, ControlStates& states) {
  return CausalReplay(timelines, states).check_final_states();
}

}  // namespace slotkv::cli
