#pragma once

#include <algorithm>
#include <cstdint>

#include "util/byte_size.h"
#include "util/clock.h"

namespace slotkv {

// Limits a leader's uncommitted entries to what its shard has lately committed in a fixed time, as
// a congestion window does. So a backlog on slow links waits in the clients, where it delays
// neither other writes nor a leadership transfer. Each commit of a full window at least doubles it
// on fast links. See journal/progress-deadlines.md.
class CommitWindow {
 public:
  // `commit_offset` is the total size of the committed entries, from an arbitrary origin.
  CommitWindow(MonotonicTime now, uint64_t commit_offset)
      : sample_time_(now), commit_offset_(commit_offset) {}

  // A stalled commit is a sample only once it ends, so a short stall makes no writer wait.
  void record_progress(MonotonicTime now, uint64_t commit_offset, bool has_uncommitted_entries) {
    if (commit_offset != commit_offset_ || !has_uncommitted_entries) {
      const std::chrono::duration<double> decay_time = kInterval + (now - sample_time_);
      recent_bytes_ += static_cast<double>(commit_offset - commit_offset_);
      recent_bytes_ = std::max(recent_bytes_ * (kInterval / decay_time), kMinWindowBytes);
      sample_time_ = now;
      commit_offset_ = commit_offset;
    }
  }

  uint64_t get_heavy_writer_limit() const { return static_cast<uint64_t>(recent_bytes_); }
  uint64_t get_limit() const { return 2 * get_heavy_writer_limit(); }

 private:
  static constexpr Duration kInterval = 250ms;
  static constexpr double kMinWindowBytes = 256 * kKiB;

  MonotonicTime sample_time_;
  uint64_t commit_offset_;
  double recent_bytes_ = kMinWindowBytes;  // A moving average of the bytes committed per kInterval.
};

}  // namespace slotkv
