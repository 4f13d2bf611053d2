#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "bench/workload/monotonic_register.h"
#include "bench/workload/workload_context.h"

namespace slotkv::bench {

// Returns the value in a reply to GET or INCR, which is 0 for an absent key.
std::optional<int64_t> decode_count(client::ReplyView reply);

// One worker's counters. Each section has a view counter, which INCR operations change, and a sales
// counter, which checkouts change. Many increments of one counter can be in flight.
class CounterModel {
 public:
  explicit CounterModel(WorkloadContext& context);

  static uint32_t get_view_counter(SectionIndex section) { return 2U * section; }
  static uint32_t get_sales_counter(SectionIndex section) { return 2U * section + 1; }
  InlineText make_counter_key(uint32_t index) const;

  void begin_increment(uint32_t index);
  void finish_increment(uint32_t index, Outcome outcome);
  // Checks the reply to GET, INCR or INCRBY of counter `index`.
  void check_value(uint32_t index, uint32_t minimum, const Operation& operation,
                   const Response& response);

  void prepare_read(Operation& operation);
  void prepare_increment(Operation& operation);

  size_t count_audit_items() const { return counters_.size(); }
  bool prepare_audit(Operation& operation, size_t index) const;

  size_t encode_request(Operation& operation, ByteBuffer& output);

 private:
  Slot get_counter_slot(uint32_t index) const { return context_.sections.get_slot(index / 2); }
  void select_counter(Operation& operation, uint32_t index) const;

  WorkloadContext& context_;
  std::vector<MonotonicRegister> counters_;
};

}  // namespace slotkv::bench
