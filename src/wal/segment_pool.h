#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <memory>
#include <mutex>
#include <optional>

#include "util/random.h"
#include "wal/batch_meter.h"
#include "wal/file_system.h"
#include "wal/log_options.h"
#include "wal/segment_prewriter.h"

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
// unless batches are large or the disk is saturated: fdatasync then has no metadata to commit
// (journal/durability.md).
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
  void set_batch_statistics(const BatchStatistics& statistics);
  // Reports the used part of the last segment's capacity, which paces the prewriting of the next.
  void set_used_fraction(double fraction) { used_fraction_ = fraction; }
  bool is_prewrite_due() const { return used_fraction_ >= due_fraction_; }
  // The size beyond which a segment takes too much of the free space.
  uint64_t compute_oversize_bytes() const { return kOversizeFactor * compute_max_segment_bytes(); }

  // One thread at a time. Removes released segments, and starts to prepare the spare one.
  Status maintain_segments(bool should_recycle);
  // Continues that preparation. After a failure, the next maintenance starts it again.
  Status prewrite_segment();
  // Keeps only max_recycled_segment_count released segments until the next release.
  void keep_fewer_segments();

 private:
  // The file kTemporarySegmentName.
  struct TemporarySegment {
    OpenSegment segment;
    SegmentPrewriter prewriter;
  };
  // Keeps a small change from replacing a segment.
  static constexpr uint64_t kOversizeFactor = 2;
  static constexpr double kNeverDue = std::numeric_limits<double>::infinity();

  bool is_prewriting() const { return options_.durability == Durability::kFsync; }
  uint64_t compute_max_segment_bytes() const;
  // Removes the spare or temporary segment if its capacity exceeds `max_bytes`.
  Status remove_oversized_segment(uint64_t max_bytes);
  Result<std::vector<uint64_t>> list_segment_numbers();
  // Returns the name of a released segment that was kept for reuse, if there is one.
  Result<std::optional<std::string>> remove_released_segments(bool should_recycle);
  Result<OpenSegment> open_segment(const std::string& name, bool should_create);
  Status create_temporary_segment();
  Status advance_temporary_segment(double used_fraction);
  // Removes the temporary segment if `status` is an error, and returns `status`.
  Status discard_on_error(Status status);
  // Makes `segment`, whose file is `old_name`, the spare one.
  Status publish_spare_segment(OpenSegment segment, const std::string& old_name);

  FileSystem& file_system_;
  LogOptions options_;
  Random random_;
  std::atomic<uint64_t> last_number_ = 0;  // Of the newest segment, the spare one included.
  uint64_t last_capacity_bytes_ = 0;
  std::optional<TemporarySegment> temporary_;
  std::atomic<double> used_fraction_ = 0;
  std::atomic<double> due_fraction_ = kNeverDue;  // Of the next step of `temporary_`.

  std::mutex mutex_;  // Guards the members below. Never held during I/O.
  std::optional<OpenSegment> spare_;
  BatchStatistics batch_statistics_;
  uint64_t first_used_number_ = 0;
  // The greatest recent length of the log in segments, and its last segment at that time.
  uint64_t peak_segment_count_ = 0;
  uint64_t peak_last_number_ = 0;
};

}  // namespace slotkv
