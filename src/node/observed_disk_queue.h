#pragma once

#include <array>
#include <deque>
#include <vector>

#include "metrics/health_problem.h"
#include "wal/disk_request.h"

namespace slotkv {

// Forwards a node's disk requests, and derives the disk's health from their completions.
class ObservedDiskQueue final : public DiskQueue {
 public:
  // `now` is the node's present time. A log write that takes `stall_timeout` is a fault. Both may
  // change between calls.
  ObservedDiskQueue(DiskQueue& disk, const MonotonicTime& now, const Duration& stall_timeout)
      : disk_(disk), now_(now), stall_timeout_(stall_timeout) {}

  void submit_request(DiskRequest request) override;
  bool is_write_shared() const override { return disk_.is_write_shared(); }
  void record_completion(const DiskCompletion& completion);
  void collect_problems(std::vector<HealthProblem>& problems) const;

 private:
  enum class Purpose : uint8_t { kLogWrite, kCheckpoint, kActivation, kCleanup };
  struct Lane {
    std::deque<Purpose> requests;
    MonotonicTime start_time;  // Of the first request.
  };
  struct Fault {
    std::string description;
    MonotonicTime expiry_time = MonotonicTime::min();  // It is reported until then.
  };

  static Purpose classify_request(const DiskRequest& request);
  Duration measure_running_time(DiskLane lane) const;
  void record_log_write(const Status& status, Duration duration);

  DiskQueue& disk_;
  const MonotonicTime& now_;
  const Duration& stall_timeout_;
  std::array<Lane, 2> lanes_;
  Status log_status_;  // Of the last log write.
  MonotonicTime log_recovery_time_ = MonotonicTime::min();
  Fault recurring_log_fault_;
  Fault checkpoint_fault_;
  size_t unfinished_checkpoint_count_ = 0;  // Begun since the last activation.
};

}  // namespace slotkv
