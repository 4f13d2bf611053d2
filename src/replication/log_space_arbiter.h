#pragma once

#include <list>
#include <optional>

#include "replication/disk_budget.h"
#include "replication/replicator.h"

namespace slotkv {

// Combines the LogSpace of a shard's members into its leader's limits. A write that exceeds them
// asks the members to reserve its size, because the nodes of a file system get equal shares.
class LogSpaceArbiter {
 public:
  LogSpaceArbiter(const ObserverClock& clock, const LocalLog& log, const DiskBudget& budget,
                  const std::list<Replicator>& replicators)
      : clock_(clock), log_(log), budget_(budget), replicators_(replicators) {}

  // The size of the entries that may follow the log, if they add data, and otherwise.
  uint64_t compute_write_credit() const;
  uint64_t compute_entry_credit() const;
  // Whether `byte_count` is within compute_write_credit, or may be later.
  LogSpaceVerdict request_bytes(uint64_t byte_count);
  // The largest pending request, or zero.
  uint64_t get_requested_bytes() const {
    return clock_.get_time() < request_expiry_time_ ? requested_bytes_ : 0;
  }

 private:
  bool is_space_ample() const;
  bool is_any_member_reclaiming() const;
  // The greatest value of `get_bytes(LogSpace)` that a quorum of responsive members reaches.
  template <typename GetBytes>
  uint64_t compute_quorum_bytes(const GetBytes& get_bytes) const;

  const ObserverClock& clock_;
  const LocalLog& log_;
  const DiskBudget& budget_;
  const std::list<Replicator>& replicators_;
  uint64_t requested_bytes_ = 0;
  MonotonicTime request_expiry_time_ = MonotonicTime::min();
  MonotonicTime refusal_time_;  // Of the pending request.
};

}  // namespace slotkv
