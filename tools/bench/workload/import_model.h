#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "bench/transfers/imported_keys.h"
#include "bench/workload/workload_context.h"

namespace slotkv::bench {

// Audits one thread's share of the keys of finished import jobs.
class ImportModel {
 public:
  ImportModel(WorkloadContext& context, uint32_t thread_index)
      : context_(context), thread_index_(thread_index) {}

  void add_jobs(std::span<const ImportedKeys> jobs, uint32_t value_bytes);

  size_t count_audit_items() const { return end_indexes_.empty() ? 0 : end_indexes_.back(); }
  bool prepare_audit(Operation& operation, size_t index) const;

  size_t encode_request(const Operation& operation, ByteBuffer& output) const;
  void check_response(const Operation& operation, const Response& response);

 private:
  InlineText make_operation_key(const Operation& operation) const;

  WorkloadContext& context_;
  uint32_t thread_index_;
  std::optional<ValueCodec> values_;
  std::vector<ImportedKeys> jobs_;
  std::vector<size_t> end_indexes_;  // The running total of the jobs' key counts.
};

}  // namespace slotkv::bench
