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

// The log indexes of a leader.
struct LogProgress {
  uint64_t last_index = 0;
  uint64_t durable_index = 0;
  uint64_t remote_quorum_index = 0;  // Durable on a quorum that excludes the leader.
  uint64_t commit_index = 0;
};

// The only judge of a node's disk, for the protocol and for operators. Every verdict is a function
// of the samples and of `clock`, which must outlive it.
//
// Errors and stalls are absolute. Slowness is only relative to the other members, because equally
// slow disks are no faster under another leader. See journal/slow-primary-disk.md.
class DiskHealthMonitor {
 public:
  DiskHealthMonitor(const ObserverClock& clock, Duration stall_timeout, Duration election_timeout)
      : clock_(clock), stall_timeout_(stall_timeout), election_timeout_(election_timeout) {}

  // For every node.

  void record_submission(DiskOperation operation);
  // Each completes the oldest operation of its lane.
  void record_log_completion(const Status& status);
  void record_bulk_completion(const Status& status);

  // False after a failed log write, and while the log lane has stalled for `stall_timeout`.
  bool is_healthy() const { return !has_failed_write_ && get_log_wait() < stall_timeout_; }
  void collect_problems(std::vector<HealthProblem>& problems) const;

  // For a leader.

  // Discards the progress samples of earlier terms.
  void begin_term() { term_ = {}; }
  void record_progress(const LogProgress& progress);

  // Whether entries take several times as long to become durable here as on a quorum of the other
  // members. Only new entries can show that it has ended.
  bool is_lagging() const { return term_.lag_start_time.has_value(); }
  // Whether another member would commit faster, because log writes fail or have lagged for long.
  bool is_impaired() const;
  // Whether no quorum of disks completes the writes, so that clients should get an error.
  bool is_commit_stalled() const;
  // A busy or catching-up member explains the wait for a commit, unless this disk is unhealthy.
  void postpone_commit_stall();

 private:
  // Times one entry after another, from the end of the log until it is durable.
  struct LatencyProbe {
    // Returns the latency of the last timed entry, or the age of the present one if it is greater.
    Duration measure_latency(MonotonicTime now, uint64_t last_index, uint64_t durable_index);

    std::optional<uint64_t> timed_index;
    MonotonicTime start_time;
    Duration last_latency{};
  };
  struct TermSamples {
    LatencyProbe local_probe;
    LatencyProbe quorum_probe;
    RecentPeak quorum_peak;
    std::optional<MonotonicTime> lag_start_time;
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
  void measure_lag(const LogProgress& progress);
  void measure_commit_wait(const LogProgress& progress);

  const ObserverClock& clock_;
  Duration stall_timeout_;
  Duration election_timeout_;
  MonotonicTime log_start_time_;
  std::optional<DiskOperation> log_operation_;
  bool has_failed_write_ = false;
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
