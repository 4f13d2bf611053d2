#include "cli/backup/pending_commits.h"

#include "storage/transaction_table.h"

namespace slotkv::cli {

std::set<ShardId> list_missing_deciders(const ControlStates& states) {
  std::set<ShardId> decider_ids;
  for (const auto& [shard_id, state] : states) {
    for (const TransactionTable::Prepare& prepare : state->get_transactions().get_prepares()) {
      if (!states.contains(prepare.record.decider_id)) {
        decider_ids.insert(prepare.record.decider_id);
      }
    }
  }
  return decider_ids;
}

// Prepares of different deciders write no common key, so only the order within an outbox matters.
std::string collect_pending_effects(const ControlStates& states, ShardId participant_id) {
  const TransactionTable& participant = states.at(participant_id)->get_transactions();
  std::string effects;
  for (const auto& [decider_id, state] : states) {
    for (const Outcome& outcome : state->get_transactions().get_peer(participant_id).outbox) {
      // An outcome that the participant has applied has no prepare any more.
      const TransactionTable::Prepare* prepare = participant.find_prepare(outcome.id);
      if (outcome.is_commit && prepare != nullptr) {
        effects.append(prepare->record.effects).append(outcome.effects);
      }
    }
  }
  return effects;
}

}  // namespace slotkv::cli
