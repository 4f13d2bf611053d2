#pragma once

#include <vector>

#include "storage/key_reader.h"
#include "storage/transaction_records.h"

namespace slotkv {

struct ExportedValue {
  std::string_view name;
  bool is_writable = false;
  std::string_view effects;  // See Keyspace::export_key.

  bool is_valid() const { return name.size() <= kMaxKeyBytes; }
};

// What a participant tells the decider, through the proxy. The first five fields repeat the
// PrepareRecord.
struct Vote {
  TransactionId id;
  ShardId decider_id;  // Zero for a kRead, which holds no lock.
  RecoveryEpoch decider_epoch;
  RecoveryEpoch participant_epoch;
  OutcomeSequence base;
  ShardId participant_id;
  OutcomeSequence acknowledged_sequence;  // See TransactionTable::Peer.
  ExpiryDependency dependency;
  std::vector<ExportedValue> exports;
  bool is_read_only = false;      // The prepare holds only read locks and has no effects.
  uint64_t max_growth_bytes = 0;  // The participant's free memory for the exported keys.
};

}  // namespace slotkv
