#pragma once

#include <list>

#include "storage/transaction_table.h"

namespace slotkv {

// The drains that a primary runs for the reads of its replicas. Each ends with the first log entry
// after which none of its keys is locked. The replica runs the read between that entry and the
// next, so its lag delays no prepare.
class ReplicaDrains {
 public:
  explicit ReplicaDrains(TransactionTable& table) : table_(table) {}

  void start_drain(const DrainScope& scope, MonotonicTime now, UnixTime shard_time);
  // Follows the last prepare of each log entry.
  void end_finished_drains(MonotonicTime now, UnixTime shard_time);
  void clear() { drains_.clear(); }

 private:
  TransactionTable& table_;
  std::list<LockDrains::Drain> drains_;
};

}  // namespace slotkv
