#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "bench/workload/workload_context.h"

namespace slotkv::bench {

// The counters that every confirmed checkout of every worker increments by one, so they are always
// equal. A worker checks the replies that it receives. Statistics::audit_hot_counters checks the
// totals of all workers.
class HotCounterModel {
 public:
  explicit HotCounterModel(WorkloadContext& context);

  size_t count_counters() const { return slots_.size(); }
  Slot get_counter_slot(size_t index) const { return slots_[index]; }

  // Appends one INCR for each counter, and returns their number.
  size_t encode_increments(Operation& operation, ByteBuffer& output) const;
  // Checks the first count_counters() elements of a reply to EXEC.
  void check_increments(const Operation& operation, const Response& response);

  size_t count_audit_items() const { return slots_.empty() ? 0 : 1; }
  bool prepare_audit(Operation& operation, size_t index) const;
  size_t encode_request(const Operation& operation, ByteBuffer& output) const;
  void check_response(const Operation& operation, const Response& response);

 private:
  InlineText make_counter_key(size_t index) const;
  // Returns the value of all counters, or reports a violation if they have no common value.
  std::optional<uint32_t> observe_values(const Operation& operation, const Response& response);

  WorkloadContext& context_;
  std::vector<Slot> slots_;
  std::vector<bool> is_value_returned_;  // By the value that an INCR of this worker has returned.
};

}  // namespace slotkv::bench
