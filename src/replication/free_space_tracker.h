#pragma once

#include <algorithm>
#include <cstdint>

#include "replication/disk_space_level.h"

namespace slotkv {

// Decides whether a node must write its checkpoint early, while the file system still has room.
//
// A log is released only after the checkpoints of all nodes of its server, which need at most about
// as much new space as the logs have taken since the previous ones. Other servers can share the
// file system, so the decline of its free space stands for their logs. See journal/disk-tail.md and
// journal/full-disks.md.
class FreeSpaceTracker {
 public:
  void record_free_bytes(uint64_t byte_count, uint64_t min_free_bytes = 0) {
    free_bytes_ = byte_count;
    min_free_bytes_ = min_free_bytes;
    peak_free_bytes_ = std::max(peak_free_bytes_, byte_count);
  }
  uint64_t get_free_bytes() const { return free_bytes_; }
  void record_checkpoint() { peak_free_bytes_ = 0; }

  // `checkpoint_bytes` is the space that the node's next checkpoint still needs.
  DiskSpaceLevel get_level(uint64_t checkpoint_bytes) const {
    if (free_bytes_ < checkpoint_bytes + std::min(min_free_bytes_ / 2, kMaxCriticalMarginBytes)) {
      return DiskSpaceLevel::kCritical;
    }
    return free_bytes_ < checkpoint_bytes + min_free_bytes_ ? DiskSpaceLevel::kLow
                                                            : DiskSpaceLevel::kSufficient;
  }
  // `log_bytes` is the node's log since its last checkpoint.
  bool is_space_scarce(uint64_t log_bytes) const {
    const uint64_t declined_bytes = std::max(peak_free_bytes_, free_bytes_) - free_bytes_;
    return free_bytes_ / 2 < std::max(declined_bytes, log_bytes);
  }
  // Whether a checkpoint fits, and releases enough log to be worth its writes.
  bool permits_checkpoint(uint64_t log_bytes, uint64_t state_bytes) const {
    return state_bytes < free_bytes_ && log_bytes > std::max(state_bytes / 4, kMinLogBytes);
  }

 private:
  static constexpr uint64_t kMinLogBytes = 16 * 1024;
  // For the entries that arrive until the leader has learned of the level.
  static constexpr uint64_t kMaxCriticalMarginBytes = uint64_t{32} << 20;

  uint64_t free_bytes_ = UINT64_MAX;
  uint64_t min_free_bytes_ = 0;
  uint64_t peak_free_bytes_ = 0;  // Since the last checkpoint.
};

}  // namespace slotkv
