#pragma once

#include "storage/memory_budget.h"
#include "transfer/job_table.h"
#include "transfer/transfer_environment.h"

namespace slotkv {

// The charge for the control record of one import job or source name.
inline constexpr uint64_t kImportRecordBytes = 320;
// The steps of Keyspace::run_maintenance between two checks of the budget.
inline constexpr size_t kFreeingStepCount = 256;

// Accounts for the memory of migrations and imports. One eighth of the import budget is set aside
// for buffered input. The rest, the staging limit, holds staged data until it is freed, control
// records, the unused part of each migration's reservation, and fragmentation (see MemoryBudget).
//
// A reservation is a field of its job's record, so ending or undoing the job releases it.
class TransferBudget {
 public:
  TransferBudget(const Keyspace& keyspace, const JobTable& jobs,
                 const TransferEnvironment& environment)
      : keyspace_(keyspace), jobs_(jobs), environment_(environment) {}

  // Derives the reservations and record charges from the job table.
  void recompute_reservations();
  // Charges for a record that the job table will show at the end of the batch.
  void charge_record(uint64_t byte_count) { record_bytes_ += byte_count; }
  // Accounts for an import that has begun to commit in this batch.
  void reserve_serving_bytes(uint64_t byte_count) { reserved_serving_bytes_ += byte_count; }

  uint64_t get_buffer_limit() const {
    return environment_.memory_limits.import_budget_bytes - get_staging_limit();
  }
  // The part of the buffer limit that the input of import sources occupies.
  uint64_t get_source_buffer_bytes() const;
  // The rest, for queued messages and deferred chunks. Those yield, because they are sent again.
  uint64_t get_message_limit() const { return get_buffer_limit() - get_source_buffer_bytes(); }
  // Divides the message limit among the running incoming migrations.
  uint64_t get_window_share() const;
  uint64_t get_staging_limit() const { return environment_.memory_limits.get_staging_bytes(); }
  // The memory that transfers occupy now.
  uint64_t get_allocated_bytes() const;
  uint64_t get_used_bytes() const { return get_allocated_bytes() + unused_reserved_bytes_; }
  uint64_t get_available_bytes() const;
  bool is_exceeded() const { return get_allocated_bytes() > get_capacity_bytes(); }
  bool is_overcommitted(uint64_t added_bytes = 0) const {
    return get_used_bytes() + added_bytes > get_capacity_bytes();
  }
  // A command of an import that exceeds max_value_bytes leaves the budget overcommitted.
  UnitLimits get_command_limits() const {
    return MemoryBudget::get_staging_unit_limits(get_available_bytes() +
                                                 keyspace_.get_memory_usage().dropped_staged_bytes);
  }
  // Whether a commit, freeing or compaction is about to make more memory available.
  bool is_freeing_memory() const;
  uint64_t get_reserved_serving_bytes() const { return reserved_serving_bytes_; }

  // The errors of these checks state the figures and have no error code.
  Status check_staging_space(uint64_t requested_bytes) const;
  Error describe_shortage(uint64_t requested_bytes) const;
  // Fails if serving `requested_bytes` more would leave less than a tenth of the serving memory.
  Status check_serving_headroom(uint64_t requested_bytes) const;
  // Fails once the served and the arriving keys have grown into half of that tenth.
  Status check_serving_reservations() const;

 private:
  // The part of the staging limit that fragmentation leaves.
  uint64_t get_capacity_bytes() const;

  const Keyspace& keyspace_;
  const JobTable& jobs_;
  const TransferEnvironment& environment_;
  uint64_t unused_reserved_bytes_ = 0;
  uint64_t record_bytes_ = 0;
  uint64_t reserved_serving_bytes_ = 0;
};

// The charge for the record of `job` and its cached copy, without the source names.
uint64_t compute_record_bytes(const ImportJob& job);
uint64_t get_staged_bytes(const Keyspace& keyspace, JobNumber number);

}  // namespace slotkv
