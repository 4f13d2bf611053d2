#pragma once

// A forced recovery can lose one shard's half of a transaction. The participant that finds evidence
// of that keeps it in a control record.

#include <string>
#include <vector>

#include "storage/keyspace.h"
#include "storage/transaction_records.h"

namespace slotkv {

inline constexpr std::string_view kBrokenTransactionPrefix = "transaction/broken/";
// Beyond this many, one further entry with kUnlisted counts the rest.
inline constexpr size_t kMaxBrokenTransactionCount = 4096;

enum class BreakReason : uint8_t {
  kLostPrepare,      // The decider has committed, but this shard could not apply its part.
  kUnknownDecision,  // This shard has dropped its part, but the decider may have committed.
  kLostDecision,     // This shard has applied its part, but the decider has lost its own.
  kLostOutcomes,     // This shard has lost outcomes that the decider has deleted.
  kUnlisted,
};

struct BrokenTransaction {
  BreakReason reason = BreakReason::kLostPrepare;
  ShardId decider_id;
  TransactionId id;  // Zero if no shard remembers it. `count` is then an upper bound.
  uint64_t count = 1;
  std::vector<std::string> keys;  // Some of this shard's, if they are known.

  bool is_valid() const { return reason <= BreakReason::kUnlisted; }
};

void record_broken_transaction(Keyspace& keyspace, const BrokenTransaction& transaction);
std::vector<BrokenTransaction> list_broken_transactions(const Keyspace& keyspace);
void delete_broken_transactions(Keyspace& keyspace);
// Removes the prepare `id`, which must exist, and records it as broken.
void abandon_prepare(Keyspace& keyspace, TransactionId id, BreakReason reason);
// Precedes the loss of `slots` in a recovery.
void abandon_prepares(Keyspace& keyspace, const SlotSet& slots);

}  // namespace slotkv
