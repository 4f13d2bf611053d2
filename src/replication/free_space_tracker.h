#pragma once

#include <algorithm>
#include <cstdint>

namespace slotkv {

// Decides whether a node must write its checkpoint early, while the file system still has room.
//
// The decline of the free space stands for the writers that the DiskBudget does not know, such as
// servers in other containers. See journal/disk-tail.md and journal/full-disks.md.
class FreeSpaceTracker {
 public:
  void record_free_bytes(uint64_t byte_count) {
    free_bytes_ = byte_count;
    peak_free_bytes_ = std::max(peak_free_bytes_, byte_count);
  }
  uint64_t get_free_bytes() const { return free_bytes_; }
  void record_checkpoint() { peak_free_bytes_ = 0; }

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

  uint64_t free_bytes_ = UINT64_MAX;
  uint64_t peak_free_bytes_ = 0;  // Since the last checkpoint.
};

}  // namespace slotkv
