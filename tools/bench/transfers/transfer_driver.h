#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "bench/transfers/import_job.h"
#include "bench/transfers/transfer_plan.h"

namespace slotkv::bench {

// Moves a slot range back and forth until the run ends. While import data remains, each move has
// an import job on its target, which begins before the migration starts and commits afterwards.
class TransferDriver {
 public:
  TransferDriver(const OnsaleConfig& config, const RunSchedule& schedule, TopologyWatcher& topology,
                 const TransferRange& range);

  // Blocks until the run has ended and the last transfer has finished.
  void run_transfers();

  const Statistics& get_statistics() const { return context_.statistics; }
  // The jobs whose outcome is known.
  const std::vector<ImportedKeys>& get_import_jobs() const { return import_jobs_; }

 private:
  // A job grows beyond its minimum while the migration of its slots is running.
  struct JobSize {
    uint64_t min_key_count = 0;
    uint64_t max_key_count = 0;
  };

  bool is_migrating() const { return range_.home_anchor != range_.away_anchor; }
  bool is_sweeping() const { return context_.config.transfers.pattern == TransferPattern::kSweep; }
  PrimaryConnection& get_source() { return shards_[source_index_]; }
  PrimaryConnection& get_target() { return shards_[1 - source_index_]; }

  uint64_t count_remaining_bytes() const;
  void record_error(const Error& error);

  Status run_cycle();
  Status check_ownership(PrimaryConnection& shard) const;
  Status find_source();
  void request_migration();
  // Succeeds once the target serves the slots, and calls request_migration until then.
  Status poll_migration();
  bool should_await_migration() const;
  Status finish_migration();
  void record_migrated_keys();

  Status run_import();
  Status stream_keys(ImportJob& job, const JobSize& size);
  Result<JobSize> compute_job_size();
  void finish_import(ImportJob& job, bool is_abandoned);
  void check_visibility(const ImportedKeys& keys);

  TransferContext context_;
  TransferRange range_;
  std::array<PrimaryConnection, 2> shards_;
  size_t source_index_ = 0;
  MonotonicTime start_time_;
  MonotonicTime migration_restart_at_;
  std::string last_migration_reply_;
  double import_bytes_per_second_;
  double last_ending_ = context_.random.draw_fraction();  // Selects abandon, abort or commit.
  uint32_t offered_key_count_ = 0;
  std::vector<ImportedKeys> import_jobs_;
};

}  // namespace slotkv::bench
