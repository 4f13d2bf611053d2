#pragma once

#include <string>

#include "util/clock.h"
#include "wal/disk_request.h"

namespace slotkv {

// Tests whether a node could store a vote. Its entries go to its server's log, and an idle shard
// has none, so nothing else writes to its data directory before an election or a checkpoint.
class DirectoryProber {
 public:
  DirectoryProber(DiskQueue& disk, Duration disk_stall_timeout);

  // The log's wake-ups suffice for it. A node that is not serving only repeats failed probes.
  void run_timers(MonotonicTime now, bool is_serving);
  // As of the last sample.
  bool has_fault() const { return has_fault_; }
  // Empty unless the last probe has failed, or the present one has stalled.
  std::string describe_problem() const;

 private:
  DiskQueue& disk_;
  Duration stall_timeout_;
  MonotonicTime sample_time_ = MonotonicTime::min();
  // These count samples, so they omit the time in which the process did not run.
  Duration idle_time_{};
  Duration stall_time_{};
  uint64_t server_probe_count_ = 0;
  bool has_fault_ = false;
};

}  // namespace slotkv
