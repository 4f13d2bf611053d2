#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>

#include "util/random.h"
#include "wal/file_system.h"
#include "wal/log_options.h"

namespace slotkv {

inline constexpr const char* kTemporarySegmentName = "wal.tmp";

// A segment whose name and header are durable.
struct OpenSegment {
  uint64_t number = 0;
  uint64_t salt = 0;
  uint64_t capacity_bytes = 0;  // Writes beyond it succeed, but sync more slowly.
  std::unique_ptr<File> file;
  // The least capacity that a batch uses. It limits the slow syncs of small batches in a segment
  // that was meant for large ones.
  uint64_t min_batch_charge_bytes = 0;
};

// Creates, recycles and removes segment files in the background, so that a change of segment costs
// the group commit no I/O. With Durability::kFsync every block of a segment is written in advance,
// unless batches are large or the disk is saturated: fdatasync then has no
// metadata to commit (journal/durability.md).
class SegmentPool {
 public:
  SegmentPool(FileSystem& file_system, const LogOptions& options, uint64_t random_seed)
      : file_system_(file_system), options_(options), random_(random_seed) {}

  // Before the first batch.
  Result<OpenSegment> create_first_segment();
  // Removes the segments after `number`, which hold no part of the log.
  Result<OpenSegment> reopen_last_segment(uint64_t number, uint64_t salt);

  // Any thread. Returns the successor of the last segment, if it has been prepared.
  std::optional<OpenSegment> take_spare_segment();
  // Reports that no restart will read the segments before `number`.
  void release_segments_before(uint64_t number);
  uint64_t get_first_used_number();
  void set_mean_batch_bytes(uint64_t byte_count) { mean_batch_bytes_ = byte_count; }

  // One thread at a time. Removes released segments and prepares the spare one.
  Status maintain_segments(bool should_recycle);
  // Keeps only max_recycled_segment_count released segments until the next release.
  void keep_fewer_segments();

 private:
  bool is_prewriting() const { return options_.durability == Durability::kFsync; }
  Result<std::vector<uint64_t>> list_segment_numbers();
  // Returns the name of a released segment that was kept for reuse, if there is one.
  Result<std::optional<std::string>> remove_released_segments(bool should_recycle);
  Result<OpenSegment> open_segment(const std::string& name, bool should_create);
  Result<OpenSegment> prepare_next_segment(const std::optional<std::string>& recycled_name);
  Result<OpenSegment> create_temporary_segment();

  FileSystem& file_system_;
  LogOptions options_;
  Random random_;
  std::atomic<uint64_t> last_number_ = 0;  // Of the newest segment, the spare one included.
  uint64_t last_capacity_bytes_ = 0;
  std::atomic<uint64_t> mean_batch_bytes_ = 0;

  std::mutex mutex_;  // Guards the members below. Never held during I/O.
  std::optional<OpenSegment> spare_;
  uint64_t first_used_number_ = 0;
  // The greatest recent length of the log in segments, and its last segment at that time.
  uint64_t peak_segment_count_ = 0;
  uint64_t peak_last_number_ = 0;
};

}  // namespace slotkv
