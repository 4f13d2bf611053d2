#pragma once

// The history of the cross-shard workload, and its check.
//
// A register is a journal key and a hold with a short lifetime, both in one slot. Each write
// appends its transaction's ID to the journal, and each access returns the journal's length before
// it. So the final journals give the order of the writes, and checking needs no search.

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "simulation/history.h"

namespace slotkv::simulation {

struct RegisterAccess {
  size_t register_index = 0;
  bool is_write = false;
  // The state before the write, if the transaction has succeeded.
  size_t version = 0;
  bool has_hold = false;
  // A write renews a hold that it finds. It may also create one.
  bool creates_hold = false;
  Duration hold_lifetime{};
};

struct RegisterTransaction {
  std::vector<RegisterAccess> accesses;
  Outcome outcome = Outcome::kUnknown;
  Duration start_time{};
  Duration end_time{};
  size_t connection_id = 0;
  bool may_be_stale = false;  // It only reads, and follows READONLY.
};

struct CrossShardHistory {
  // A transaction's ID is its index. Those of one connection are in the order of sending.
  std::deque<RegisterTransaction> transactions;
  std::vector<std::vector<size_t>> final_journals;  // The IDs, by register index.
};

// Returns a description of each violation of atomicity, strict serializability or expiry.
std::vector<std::string> check_cross_shard_history(const CrossShardHistory& history,
                                                   const ClockToleranceLog& clock_tolerances);

}  // namespace slotkv::simulation
