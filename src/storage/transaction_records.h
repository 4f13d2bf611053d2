#pragma once

// The replicated state of cross-shard transactions, as the value of a kChangeTransactions effect.
// docs/internals/cross-shard-protocol.md describes the protocol.

#include <algorithm>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "util/clock.h"
#include "util/read_position.h"
#include "util/transaction_id.h"

namespace slotkv {

// Numbers the outcomes from one decider to one participant. The high bits are the decider's
// recovery epoch, so a number is never reused.
using OutcomeSequence = Ordinal<struct OutcomeSequenceTag>;

// Lies between the outcomes of earlier epochs and those of `epoch`.
constexpr OutcomeSequence get_epoch_start(RecoveryEpoch epoch) {
  return {make_read_position(epoch, 0).value};
}

// Read locks are compatible with each other, and so are the shared write locks of one decider.
enum class LockMode : uint8_t { kRead, kSharedWrite, kWrite };

struct KeyLock {
  std::string_view name;
  LockMode mode = LockMode::kRead;

  bool is_valid() const { return mode <= LockMode::kWrite; }
};

struct PrepareRecord {
  TransactionId id;
  ShardId decider_id;
  RecoveryEpoch decider_epoch;  // According to the participant's cluster map.
  RecoveryEpoch participant_epoch;
  OutcomeSequence base;  // The decider's last outcome that was applied before this prepare.
  uint64_t start_time_us = 0;
  UnixTime prepare_time;
  Milliseconds timeout{};
  UnixTime earliest_live = kNoDeadline;  // See ExpiryDependency.
  uint64_t growth_bytes = 0;   // What `effects` and the outcome may add to the served keys.
  std::vector<KeyLock> locks;  // Of distinct keys.
  std::string_view effects;

  bool is_read_only() const {
    return effects.empty() && std::ranges::all_of(locks, [](const KeyLock& lock) {
             return lock.mode == LockMode::kRead;
           });
  }
};

struct PrepareRemoval {
  TransactionId id;
};

struct Outcome {
  OutcomeSequence sequence;
  TransactionId id;
  bool is_commit = false;
  // For each exported key that was written, consecutive effects that replace it. Then the
  // notifications. An outcome that is no commit can have only keymiss events, of a prepare that
  // reads.
  std::string effects;
};

struct OutboxAppend {
  ShardId participant_id;
  Outcome outcome;
};

// Deletes the outcomes through `sequence`.
struct OutboxTrim {
  ShardId participant_id;
  OutcomeSequence sequence;
};

// The participant has applied the decider's outcomes through `sequence`.
struct InboxAdvance {
  ShardId decider_id;
  OutcomeSequence sequence;
};

struct TransactionChange {
  std::variant<PrepareRecord, PrepareRemoval, OutboxAppend, OutboxTrim, InboxAdvance> record;
};

}  // namespace slotkv
