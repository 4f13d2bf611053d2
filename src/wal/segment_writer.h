#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "wal/segment_format.h"
#include "wal/segment_pool.h"

namespace slotkv {

// Appends batches to a log. A write never modifies synced data.
//
// A failed sync may leave every batch since the last successful one clean in the page cache, and
// absent from the disk. They are written again from the cache. If it has evicted one, the log has a
// gap, and accepts no batch until none of the earlier ones is needed.
class SegmentWriter {
 public:
  // Everything before `end` must be synced. `segment_start` and `end` are in `segment`.
  SegmentWriter(SegmentPool& pool, const LogOptions& options, uint64_t run_id, OpenSegment segment,
                const LogCursor& segment_start, const LogCursor& end);

  // Returns where the batch starts. The next batch overwrites a failed one. `requires_sync` makes
  // the whole log durable in either durability mode.
  Result<LogCursor> append_batch(std::span<const std::string_view> body_parts, bool requires_sync);
  // Makes all batches durable, or fails.
  Status sync_batches();

  // If the last segment exceeds `max_bytes`, makes the next batch leave it and returns true.
  bool finish_oversized_segment(uint64_t max_bytes);

  bool has_gap() const { return has_gap_; }
  // Returns a durable location at which the log can start without any of its present batches.
  Result<LogCursor> prepare_empty_log();
  // Reports that the log starts there.
  void close_gap();

  // Returns true when the next segment should be started, and then once for each half of its
  // capacity.
  bool take_maintenance_request();

 private:
  struct UnsyncedSegment {
    OpenSegment segment;
    LogCursor synced_end;
    uint64_t end_offset = 0;
  };

  // Requires that no batch has to be rewritten.
  Status sync_segments();
  Status rewrite_unsynced_batches();
  Status rewrite_batches(const OpenSegment& segment, const LogCursor& start, uint64_t end_offset);
  uint64_t count_segment_batches() const { return end_.batch_count - segment_start_.batch_count; }
  // The part of the last segment's capacity that its batches have used.
  uint64_t count_charged_bytes() const;
  uint64_t get_first_maintenance_offset() const;
  void report_used_fraction();
  void switch_to_spare_segment();
  void close_released_segments();

  SegmentPool& pool_;
  const LogOptions& options_;
  uint64_t run_id_;
  OpenSegment segment_;
  std::deque<UnsyncedSegment> unsynced_segments_;  // Those of the log that precede `segment_`.
  LogCursor segment_start_;
  LogCursor synced_end_;  // In `segment_`.
  LogCursor end_;
  uint64_t synced_batch_count_;
  uint64_t maintenance_offset_;
  // An abandoned batch may be intact at the end of the log. Unless the next batch overwrites it, a
  // restart could prefer it to the first batch of the next segment.
  bool must_overwrite_tail_ = true;
  bool must_rewrite_batches_ = false;
  bool has_gap_ = false;
  bool is_segment_oversized_ = false;

  BatchMeter meter_;
  ByteBuffer header_buffer_;
  std::vector<std::string_view> parts_;
};

}  // namespace slotkv
