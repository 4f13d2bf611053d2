#pragma once

#include <optional>

#include "health/observer_clock.h"
#include "replication/checkpoint_output.h"
#include "replication/local_log.h"
#include "replication/log_space.h"

namespace slotkv {

// One node's share of its file system's free space. All nodes there keep one reserve, with which
// their checkpoints fit in turn, and divide the rest. See docs/internals/disk-space.md.
class DiskBudget {
 public:
  DiskBudget(const ObserverClock& clock, const LocalLog& log, const CheckpointOutput& output,
             DiskQueue& disk)
      : clock_(clock), log_(log), output_(output), disk_(disk) {}

  bool is_sample_due() const;
  void record_free_bytes(uint64_t free_bytes, uint64_t min_free_bytes);
  // From the next sample on, reserves space for an entry of `byte_count` if it fits.
  void request_log_bytes(uint64_t byte_count) {
    is_sample_outdated_ |= std::exchange(requested_bytes_, byte_count) != byte_count;
  }
  uint64_t get_requested_bytes() const { return requested_bytes_; }

  // Each returns whether the file fits now, and then charges it while the CheckpointOutput is open.
  // A snapshot replaces the open file. Its `state_bytes` is zero if the sender does not state it.
  bool try_reserve_checkpoint(bool is_forced);
  bool try_reserve_snapshot(uint64_t state_bytes);
  void publish_closed_file();
  // Whether a checkpoint fitted at the last sample.
  bool has_room_for_checkpoint() const;
  // False if the open file has outgrown its estimate, and is about to fill the disk.
  bool has_room_for_chunk(uint64_t byte_count) const;

  // Absent while the space is ample.
  std::optional<LogSpace> get_log_space() const;
  // Whether the space is below min-free-disk-space, or below the margin, and checkpoints cannot
  // change that.
  bool is_low() const { return is_low_; }
  bool is_critical() const;
  bool is_margin_reached() const { return is_margin_reached_; }
  // Whether no file should be kept for reuse.
  bool is_tight() const { return is_tight_; }
  // Whether the nodes must release their logs, and whether this one's checkpoint is worth it.
  bool is_scarce() const { return is_scarce_; }
  bool is_checkpoint_due() const;

 private:
  uint64_t get_log_offset() const;
  bool is_file_open() const { return output_.get_phase() != CheckpointOutput::Phase::kClosed; }
  uint64_t count_remaining_file_bytes() const;
  uint64_t count_releasable_bytes() const;
  uint64_t estimate_checkpoint_bytes() const;
  uint64_t get_margin_bytes() const;
  uint64_t get_available_bytes() const;
  DiskDemand measure_demand() const;
  bool try_reserve_file(uint64_t state_bytes, uint64_t required_bytes);
  void update_progress(const DiskDemand& old_total);
  void update_allowance();

  const ObserverClock& clock_;
  const LocalLog& log_;
  const CheckpointOutput& output_;
  DiskQueue& disk_;

  uint64_t requested_bytes_ = 0;
  uint64_t file_state_bytes_ = 0;  // Of the open file, or of the last snapshot that was offered.
  uint64_t file_log_offset_ = 0;

  // As of the last sample.
  uint64_t free_bytes_ = UINT64_MAX;
  uint64_t min_free_bytes_ = 0;
  DiskDemand own_;
  DiskDemand total_;
  std::optional<LogSpace> space_;
  uint64_t sample_log_offset_ = 0;
  uint64_t sample_file_bytes_ = 0;
  uint64_t min_due_log_bytes_ = 0;
  bool is_low_ = false;
  bool is_margin_reached_ = false;
  bool is_tight_ = false;
  bool is_scarce_ = false;
  bool is_sample_outdated_ = true;
  MonotonicTime sample_time_;

  // The last time at which checkpoints advanced, or none was due.
  MonotonicTime progress_time_ = clock_.get_time();
  MonotonicTime removal_end_time_ = MonotonicTime::min();  // Of the files that were last released.
  // Logs shrink before their files are removed, so the peaks of two periods count.
  struct Potential {
    int64_t spare_bytes = INT64_MIN;  // Beyond the reserve, after a checkpoint of each node.
    uint64_t log_bytes = 0;
  };
  Potential potential_;
  Potential previous_potential_;
  MonotonicTime period_end_time_ = MonotonicTime::min();
};

}  // namespace slotkv
