#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "wal/segment_format.h"
#include "wal/segment_pool.h"

namespace slotkv {

// Appends batches to a log. A write never modifies synced data.
class SegmentWriter {
 public:
  // Everything before `end` must be synced. `segment_start` and `end` are in `segment`.
  SegmentWriter(SegmentPool& pool, const LogOptions& options, uint64_t run_id, OpenSegment segment,
                const LogCursor& segment_start, const LogCursor& end);

  // Returns where the batch starts. The next batch overwrites a failed one. `requires_sync` makes
  // the whole log durable in either durability mode.
  Result<LogCursor> append_batch(std::span<const std::string_view> body_parts, bool requires_sync);

  // Returns true when the next segment should be started, and then once for each half of its
  // capacity.
  bool take_maintenance_request();

 private:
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
  std::deque<OpenSegment> unsynced_segments_;  // Those of the log that precede `segment_`.
  LogCursor segment_start_;
  LogCursor end_;
  uint64_t synced_batch_count_;
  uint64_t maintenance_offset_;
  // An abandoned batch may be intact at the end of the log. Unless the next batch overwrites it, a
  // restart could prefer it to the first batch of the next segment.
  bool must_overwrite_tail_ = true;

  BatchMeter meter_;
  ByteBuffer header_buffer_;
  std::vector<std::string_view> parts_;
};

}  // namespace slotkv
