#pragma once

// Selects a prefix of each shard's stream, so that no prefix depends on an effect outside the
// others. The dependencies between shards are those of cross-shard transactions and of handoffs.

#include <deque>

#include "cli/backup/pending_commits.h"
#include "storage/transaction_records.h"

namespace slotkv::cli {

// The effects between two marks.
struct StreamBatch {
  std::string control_effects;  // All effects, if the states also hold the keys.
  uint64_t end_offset = 0;
  UnixTime time;
  std::optional<MonotonicTime> commit_time;  // See MarkDetails.
};

struct ShardTimeline {
  bool has_recovered = false;       // A forced recovery may have lost what other shards depend on.
  uint64_t offset = 0;              // The end of the prefix.
  std::deque<StreamBatch> batches;  // Those that may follow it.
  // Any of the transactions whose prepares precede the batches.
  std::deque<TransactionId> earlier_prepare_ids;
};

std::optional<TransactionChange> decode_transaction_change(const Effect& effect);

// `states` are the control states at the offsets of `timelines`. Advances both as far as the
// dependencies allow, and removes the batches that they pass. Fails if the initial states have a
// dependency that no batch satisfies. An absent shard that is not in `removed_shard_ids` may have
// been added after the cut, so a batch that shares a transaction with it is left out. Any other
// dependency on an absent shard counts as satisfied.
Status advance_to_causal_cut(std::map<ShardId, ShardTimeline>& timelines, ControlStates& states,
                             const std::set<ShardId>& removed_shard_ids);
// The two steps of advance_to_causal_cut, for a caller that uses the states only if they include
// all peers of transactions. The first fails only for an inapplicable effect.
Status advance_timelines(std::map<ShardId, ShardTimeline>& timelines, ControlStates& states);
Status check_causal_cut(std::map<ShardId, ShardTimeline>& timelines, ControlStates& states);

}  // namespace slotkv::cli
