#include "transfer/transfer_budget.h"

#include <algorithm>

namespace slotkv {

void TransferBudget::recompute_reservations() {
  unused_reserved_bytes_ = record_bytes_ = reserved_serving_bytes_ = 0;
  for (const IncomingMigration& job : jobs_.incoming.get_records()) {
    const uint64_t staged_bytes = get_staged_bytes(keyspace_, job.number);
    unused_reserved_bytes_ += subtract_saturating(job.reserved_bytes, staged_bytes);
    if (job.has_reservation()) {
      reserved_serving_bytes_ += std::max(job.offered_bytes, staged_bytes);
    }
  }
  for (const ImportJob& job : jobs_.imports.get_records()) {
    record_bytes_ += compute_record_bytes(job) + job.source_name_count * kImportRecordBytes;
    if (job.is_committing) {
      reserved_serving_bytes_ += get_staged_bytes(keyspace_, job.number);
    }
  }
}

uint64_t TransferBudget::get_source_buffer_bytes() const {
  return jobs_.imports.is_empty() ? 0
                                  : std::min(environment_.source_buffer_bytes, get_buffer_limit());
}

// A window gets half of its share, because a seal or a retransmission repeats its chunks.
uint64_t TransferBudget::get_window_share() const {
  constexpr uint64_t kMinWindowBytes = 8 * kKiB;
  const uint64_t job_count =
      std::ranges::count_if(jobs_.incoming.get_records(), &IncomingMigration::has_reservation);
  return std::max(get_message_limit() / 2 / std::max<uint64_t>(job_count, 1), kMinWindowBytes);
}

uint64_t TransferBudget::get_allocated_bytes() const {
  const MemoryUsage usage = keyspace_.get_memory_usage();
  return usage.staged_bytes + usage.dropped_staged_bytes + record_bytes_;
}

uint64_t TransferBudget::get_capacity_bytes() const {
  const MemoryBudget memory(keyspace_, environment_.memory_limits, reserved_serving_bytes_);
  return subtract_saturating(get_staging_limit(), memory.get_staging_fragmentation_bytes());
}

bool TransferBudget::is_freeing_memory() const {
  return keyspace_.get_memory_usage().dropped_staged_bytes > 0 ||
         get_capacity_bytes() < get_staging_limit();
}

uint64_t TransferBudget::get_available_bytes() const {
  return subtract_saturating(get_capacity_bytes(), get_used_bytes());
}

Status TransferBudget::check_staging_space(uint64_t requested_bytes) const {
  return requested_bytes > get_available_bytes() ? describe_shortage(requested_bytes) : Status{};
}

Error TransferBudget::describe_shortage(uint64_t requested_bytes) const {
  return make_error("requested_bytes={} exceeds available_bytes={} of import_budget_bytes={}",
                    requested_bytes, get_available_bytes(),
                    environment_.memory_limits.import_budget_bytes);
}

Status TransferBudget::check_serving_headroom(uint64_t requested_bytes) const {
  const uint64_t serving_bytes = environment_.memory_limits.get_serving_bytes();
  const uint64_t available_bytes = subtract_saturating(
      serving_bytes - serving_bytes / 10, keyspace_.get_data_bytes() + reserved_serving_bytes_);
  if (requested_bytes > available_bytes) {
    return make_error(
        "requested_bytes={} exceeds available_bytes={} of serving memory (maxmemory={}, "
        "import_budget_bytes={})",
        requested_bytes, available_bytes, environment_.memory_limits.max_memory_bytes,
        environment_.memory_limits.import_budget_bytes);
  }
  return {};
}

Status TransferBudget::check_serving_reservations() const {
  const uint64_t serving_bytes = environment_.memory_limits.get_serving_bytes();
  const uint64_t served_bytes = keyspace_.get_data_bytes();
  if (served_bytes + reserved_serving_bytes_ > serving_bytes - serving_bytes / 20) {
    return make_error(
        "served_bytes={} and arriving_bytes={} exceed 95% of serving memory of {} bytes",
        served_bytes, reserved_serving_bytes_, serving_bytes);
  }
  return {};
}

uint64_t compute_record_bytes(const ImportJob& job) {
  return kImportRecordBytes +
         2 * sizeof(SlotRange) * subtract_saturating(job.slots.ranges.size(), 1);
}

uint64_t get_staged_bytes(const Keyspace& keyspace, JobNumber number) {
  return keyspace.get_staging_counters(get_staging_id(number)).memory_bytes;
}

}  // namespace slotkv
