#include "bench/workload/import_model.h"

#include <algorithm>

namespace slotkv::bench {

void ImportModel::add_jobs(std::span<const ImportedKeys> jobs, uint32_t value_bytes) {
  values_.emplace(value_bytes, value_bytes);
  for (ImportedKeys job : jobs) {
    const size_t begin = size_t{job.key_count} * thread_index_ / context_.config.thread_count;
    const size_t end = size_t{job.key_count} * (thread_index_ + 1) / context_.config.thread_count;
    job.first_number += begin;
    job.key_count = end - begin;
    jobs_.push_back(job);
    end_indexes_.push_back(count_audit_items() + job.key_count);
  }
}

bool ImportModel::prepare_audit(Operation& operation, size_t index) const {
  const auto end_index = std::ranges::upper_bound(end_indexes_, index);
  const ImportedKeys& job = jobs_[end_index - end_indexes_.begin()];
  operation.kind = OperationKind::kReadImported;
  operation.index = job.first_number + (*end_index - 1 - index);
  operation.slot = job.get_slot(operation.index);
  operation.minimum = job.is_committed ? 1 : 0;
  return true;
}

InlineText ImportModel::make_operation_key(const Operation& operation) const {
  return make_imported_key(context_.scope.run_id, operation.slot, operation.index);
}

size_t ImportModel::encode_request(const Operation& operation, ByteBuffer& output) const {
  return encode_command(output, {"GET", make_operation_key(operation)});
}

void ImportModel::check_response(const Operation& operation, const Response& response) {
  const bool is_committed = operation.minimum > 0;
  if (const std::optional<Violation> violation = check_imported_value(
          *values_, operation.slot, operation.index, is_committed, response.reply.get_text())) {
    context_.report_violation(*violation, operation, make_operation_key(operation), response,
                              is_committed ? "its job committed" : "its job did not commit");
  }
}

}  // namespace slotkv::bench
