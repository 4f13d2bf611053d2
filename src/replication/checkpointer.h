#pragma once

#include <optional>

#include "health/observer_clock.h"
#include "replication/checkpoint_output.h"
#include "replication/checkpoint_pacer.h"
#include "replication/checkpoint_schedule.h"
#include "replication/disk_budget.h"
#include "replication/free_space_tracker.h"
#include "replication/local_log.h"
#include "replication/replication_config.h"
#include "replication/shard_clock.h"
#include "replication/snapshot_reader.h"
#include "util/retry_backoff.h"

namespace slotkv {

// Decides when to checkpoint the local state, and copies it to disk one chunk per iteration.
class Checkpointer {
 public:
  Checkpointer(const ReplicationConfig& config, const ObserverClock& clock, LocalLog& log,
               const ShardClock& shard_clock, CheckpointOutput& output, DiskBudget& budget)
      : config_(config),
        clock_(clock),
        log_(log),
        shard_clock_(shard_clock),
        output_(output),
        budget_(budget) {}

  void request_checkpoint() {
    requested_index_ = log_.get_state_position().index;
    backoff_.clear_failures();
  }
  void record_free_disk_bytes(uint64_t byte_count) { free_space_.record_free_bytes(byte_count); }
  // Releases the CheckpointOutput. Fails if the file is already being synced or activated.
  bool try_cancel();
  // While `is_suspended`, no chunk is read.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }

  void flush_output();
  MonotonicTime get_next_wakeup() const { return get_next_chunk_time(); }

 private:
  bool poll_start();
  bool poll_schedule();
  uint64_t get_log_offset() const;
  uint64_t get_max_log_bytes() const;
  CheckpointPacer::Progress get_progress() const;
  MonotonicTime get_next_chunk_time() const;
  void advance_copy();
  bool is_space_scarce() const;
  bool is_due_for_low_space() const;
  void close_checkpoint();
  void remove_unused_files_if_idle();
  void remove_unused_files_if_scarce();

  const ReplicationConfig& config_;
  const ObserverClock& clock_;
  LocalLog& log_;
  const ShardClock& shard_clock_;
  CheckpointOutput& output_;
  DiskBudget& budget_;
  std::optional<SnapshotReader> reader_;  // Present while this object uses `output_`.
  CheckpointSchedule schedule_;
  FreeSpaceTracker free_space_;
  std::optional<CheckpointPacer> pacer_;  // Of `reader_`.
  bool is_suspended_ = false;
  LogIndex requested_index_;
  RetryBackoff backoff_{1s, 16s};
  MonotonicTime idle_check_time_ = clock_.get_time();
  MonotonicTime next_removal_time_ = clock_.get_time();
  MonotonicTime next_low_space_start_time_ = clock_.get_time();
  uint64_t idle_check_log_offset_ = 0;
};

}  // namespace slotkv
