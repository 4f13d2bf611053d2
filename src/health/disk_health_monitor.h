#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "health/observer_clock.h"
#include "health/recent_peak.h"
#include "metrics/health_problem.h"
#include "util/result.h"

namespace slotkv {

// The first two run on the log lane, one at a time. The others queue on the bulk lane.
enum class DiskOperation : uint8_t {
  kLogWrite,
  kActivation,
  kCheckpointStart,
  kCheckpointWrite,
  kCleanup
};

// Judges a node's disk, for the protocol and for operators. Every verdict is a function
// of the samples and of `clock`, which must outlive it.
//
// Errors and stalls are absolute. Slowness is relative, so SlowMemberDetector judges it.
class DiskHealthMonitor {
 public:
  DiskHealthMonitor(const ObserverClock& clock, Duration stall_timeout, Duration election_timeout)
      : clock_(clock), stall_timeout_(stall_timeout), election_timeout_(election_timeout) {}

  // For every node.

  void record_submission(DiskOperation operation, size_t entry_bytes = 0);
  // Each completes the oldest operation of its lane.
  void record_write_extension(size_t entry_bytes) { log_entry_bytes_ += entry_bytes; }
  void record_log_completion(const Status& status);
  void record_bulk_completion(const Status& status);

  // False after a failed log write, and while the log lane has stalled for `stall_timeout`.
  bool is_healthy() const { return !has_failed_write_ && get_log_wait() < stall_timeout_; }
  bool has_failed_write() const { return has_failed_write_; }
  // A probe of the data directory has failed or stalled, so the node could store no vote or epoch.
  void set_directory_fault(bool has_fault) { has_directory_fault_ = has_fault; }
  bool has_directory_fault() const { return has_directory_fault_; }
  // The duration of the last or the present log write, less what its size explains.
  Duration get_sync_delay() const;
  void collect_problems(std::vector<HealthProblem>& problems) const;

  // For a leader.

  // Discards the progress samples of earlier terms.
  void begin_term() { term_ = {}; }
  void record_progress(uint64_t last_index, uint64_t commit_index);

  // Whether no quorum of disks completes the writes, so that clients should get an error.
  bool is_commit_stalled() const;
  // A busy or catching-up member explains the wait for a commit, unless this disk is unhealthy.
  void postpone_commit_stall();

 private:
  struct TermSamples {
    uint64_t commit_index = 0;
    std::optional<MonotonicTime> commit_wait_start_time;  // Absent while all is committed.
    RecentPeak commit_wait_peak;
    MonotonicTime postponement_time;
  };
  struct Fault {
    std::string description;
    MonotonicTime expiry_time = MonotonicTime::min();  // It is reported until then.
  };

  Duration get_log_wait() const {
    return log_operation_ ? clock_.get_time() - log_start_time_ : Duration{};
  }
  void record_log_write(const Status& status, Duration duration);
  void record_checkpoint_failure(const Error& error);

  const ObserverClock& clock_;
  Duration stall_timeout_;
  Duration election_timeout_;
  MonotonicTime log_start_time_;
  std::optional<DiskOperation> log_operation_;
  size_t log_entry_bytes_ = 0;  // Of log_operation_.
  Duration last_sync_delay_{};
  MonotonicTime last_sync_time_;
  bool has_failed_write_ = false;
  bool has_directory_fault_ = false;
  TermSamples term_;

  // The rest is only for collect_problems.
  std::string log_error_;
  MonotonicTime log_recovery_time_ = MonotonicTime::min();
  Fault recurring_log_fault_;
  std::deque<DiskOperation> bulk_operations_;
  MonotonicTime bulk_start_time_;  // Of the first operation.
  Fault checkpoint_fault_;
  size_t unfinished_checkpoint_count_ = 0;  // Begun since the last activation.
};

}  // namespace slotkv
