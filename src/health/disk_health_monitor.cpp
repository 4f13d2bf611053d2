#include "health/disk_health_monitor.h"

#include <algorithm>
#include <utility>

#include "health/bulk_delay.h"

namespace slotkv {
namespace {

// So short that the last write of an idle disk cannot make it slow by itself.
constexpr Duration kSyncDelayLifetime = 300ms;

// Longer than one stall timeout, so that a leadership transfer is tried first.
constexpr int kMinCommitStallTimeouts = 3;
// Congested disks are as slow under any other leader, so slow recent commits raise that limit.
constexpr int kCommitStallPeakMultiplier = 32;
constexpr int kMaxCommitStallTimeouts = 15;

// Two log faults that end within this time are reported for as long afterwards, so that the
// successful writes between them do not hide an unreliable disk.
constexpr Duration kRecurrenceInterval = 5s;
// Longer than the delay before a failed checkpoint is tried again.
constexpr Duration kCheckpointFaultRetention = 300s;
constexpr Duration kCheckpointStallTimeout = 30s;
constexpr size_t kMaxUnfinishedCheckpointCount = 3;

}  // namespace

void DiskHealthMonitor::record_submission(DiskOperation operation, size_t entry_bytes) {
  if (operation == DiskOperation::kLogWrite || operation == DiskOperation::kActivation) {
    SLOTKV_CHECK(!log_operation_);
    log_operation_ = operation;
    log_entry_bytes_ = entry_bytes;
    log_start_time_ = clock_.get_time();
    return;
  }
  if (bulk_operations_.empty()) {
    bulk_start_time_ = clock_.get_time();
  }
  bulk_operations_.push_back(operation);
  unfinished_checkpoint_count_ += operation == DiskOperation::kCheckpointStart ? 1 : 0;
}

void DiskHealthMonitor::record_log_completion(const Status& status) {
  SLOTKV_CHECK(log_operation_);
  const Duration duration = get_log_wait();
  if (std::exchange(log_operation_, std::nullopt) == DiskOperation::kLogWrite) {
    record_log_write(status, duration);
  } else if (status) {
    checkpoint_fault_ = {};
    unfinished_checkpoint_count_ = 0;
  } else {
    record_checkpoint_failure(status.get_error());
  }
}

void DiskHealthMonitor::record_bulk_completion(const Status& status) {
  SLOTKV_CHECK(!bulk_operations_.empty());
  if (!status && bulk_operations_.front() != DiskOperation::kCleanup) {
    record_checkpoint_failure(status.get_error());
  }
  bulk_operations_.pop_front();
  bulk_start_time_ = clock_.get_time();
}

void DiskHealthMonitor::record_checkpoint_failure(const Error& error) {
  checkpoint_fault_ = {"checkpoint writes fail: " + error.message,
                       clock_.get_time() + kCheckpointFaultRetention};
}

void DiskHealthMonitor::record_log_write(const Status& status, Duration duration) {
  const bool had_failed = std::exchange(has_failed_write_, !status);
  if (!status) {
    log_error_ = status.get_error().message;
    return;
  }
  const MonotonicTime now = clock_.get_time();
  last_sync_delay_ = duration - compute_bulk_delay(log_entry_bytes_);
  last_sync_time_ = now;
  const bool ends_fault = had_failed || duration >= stall_timeout_;
  if (ends_fault && now < std::exchange(log_recovery_time_, now) + duration + kRecurrenceInterval) {
    recurring_log_fault_ = {
        had_failed ? "log writes fail repeatedly: " + log_error_
                   : format_text("log writes stall repeatedly: one took {} ms", duration / 1ms),
        now + kRecurrenceInterval};
  }
}

void DiskHealthMonitor::collect_problems(std::vector<HealthProblem>& problems) const {
  using enum HealthProblemKind;
  const MonotonicTime now = clock_.get_time();
  if (has_failed_write_) {
    problems.push_back({kLogWrites, "log writes fail: " + log_error_});
  } else if (const Duration wait = get_log_wait(); wait >= stall_timeout_) {
    problems.push_back({kLogWrites, format_text("a log write has stalled for {} ms", wait / 1ms)});
  } else if (now < recurring_log_fault_.expiry_time) {
    problems.push_back({kLogWrites, recurring_log_fault_.description});
  }

  if (now < checkpoint_fault_.expiry_time) {
    problems.push_back({kCheckpoints, checkpoint_fault_.description});
  } else if (!bulk_operations_.empty() && now - bulk_start_time_ >= kCheckpointStallTimeout) {
    problems.push_back({kCheckpoints, format_text("a checkpoint write has stalled for {} s",
                                                  (now - bulk_start_time_) / 1s)});
  } else if (unfinished_checkpoint_count_ > kMaxUnfinishedCheckpointCount) {
    problems.push_back(
        {kCheckpoints, format_text("{} consecutive checkpoints or snapshots have not finished",
                                   unfinished_checkpoint_count_)});
  }
}

Duration DiskHealthMonitor::get_sync_delay() const {
  const bool is_recent = clock_.get_time() - last_sync_time_ < kSyncDelayLifetime;
  return std::max({Duration{}, is_recent ? last_sync_delay_ : Duration{},
                   get_log_wait() - compute_bulk_delay(log_entry_bytes_)});
}

void DiskHealthMonitor::record_progress(uint64_t last_index, uint64_t commit_index) {
  const MonotonicTime now = clock_.get_time();
  const bool has_advanced = std::exchange(term_.commit_index, commit_index) != commit_index;
  std::optional<MonotonicTime>& start_time = term_.commit_wait_start_time;
  if (has_advanced || !start_time) {
    term_.commit_wait_peak.add_sample(now, now - start_time.value_or(now));
    start_time = commit_index < last_index ? std::optional(now) : std::nullopt;
  }
}

bool DiskHealthMonitor::is_commit_stalled() const {
  if (!term_.commit_wait_start_time) {
    return false;
  }
  const Duration unit = std::max(stall_timeout_, clock_.extend_timeout(election_timeout_));
  const Duration timeout =
      std::clamp(kCommitStallPeakMultiplier * term_.commit_wait_peak.get_peak(),
                 kMinCommitStallTimeouts * unit, kMaxCommitStallTimeouts * unit);
  return clock_.get_time() - std::max(*term_.commit_wait_start_time, term_.postponement_time) >=
         timeout;
}

void DiskHealthMonitor::postpone_commit_stall() {
  if (is_healthy()) {
    term_.postponement_time = clock_.get_time();
  }
}

}  // namespace slotkv
