#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "wal/segment_pool.h"
#include "wal/segment_reader.h"

namespace slotkv {

// Appends batches to the log, on the log lane. A suffix is replaced by appending a batch that
// starts at a lower index, so a write never modifies synced data.
class SegmentWriter {
 public:
  // Everything in `layout` must be synced. It ends in `segment`.
  SegmentWriter(SegmentPool& pool, Durability durability, uint64_t run_id, OpenSegment segment,
                LogLayout layout);

  const LogLayout& get_layout() const { return layout_; }
  // Replaces the layout with one that ends at the same offset, but starts later.
  void set_layout(LogLayout layout);

  // Excludes the entries from `first_index` on, so that the next batch has to replace them.
  void invalidate_suffix(LogIndex first_index);
  // Fails if `entries` would leave a gap. The next batch overwrites a failed one.
  Status append_batch(std::span<const LogEntry> entries, bool is_background);
  // Syncs the last segment only.
  Status sync_segment() { return segment_.file->sync_data(); }
  Status sync_log();

  // Returns true once for each half segment that has been written.
  bool take_maintenance_request();

 private:
  // Of the last segment. Prewriting pays only for these, because a commit waits for their syncs.
  uint64_t count_foreground_batches() const;
  // The part of the last segment's capacity that its batches have used.
  uint64_t count_charged_bytes() const;
  void switch_to_spare_segment();

  SegmentPool& pool_;
  Durability durability_;
  uint64_t run_id_;
  OpenSegment segment_;
  std::deque<OpenSegment> unsynced_segments_;  // Those of the log that precede `segment_`.
  LogLayout layout_;
  uint64_t synced_batch_count_;
  uint64_t maintenance_offset_;
  uint64_t background_batch_count_ = 0;  // Of the last segment.
  // An abandoned batch may be intact at the end of the log. Unless the next batch overwrites it, a
  // restart could prefer it to the first batch of the next segment.
  bool must_overwrite_tail_ = true;

  ByteBuffer header_buffer_;
  std::vector<std::string_view> parts_;
};

}  // namespace slotkv
