#include "wal/segment_writer.h"

#include <algorithm>

namespace slotkv {

SegmentWriter::SegmentWriter(SegmentPool& pool, Durability durability, uint64_t run_id,
                             OpenSegment segment, LogLayout layout)
    : pool_(pool),
      durability_(durability),
      run_id_(run_id),
      segment_(std::move(segment)),
      layout_(std::move(layout)),
      synced_batch_count_(layout_.end.batch_count),
      maintenance_offset_(segment_.capacity_bytes / 2) {}

void SegmentWriter::invalidate_suffix(LogIndex first_index) {
  layout_.last_index = std::min(layout_.last_index, first_index - 1);
}

Status SegmentWriter::append_batch(std::span<const LogEntry> entries, bool is_background) {
  SLOTKV_CHECK(!entries.empty() && are_consecutive(entries));
  const LogIndex first_index = entries.front().get_position().index;
  if (first_index > layout_.last_index + 1) {
    return make_error("cannot write log entry {}: the written log ends at index {}",
                      first_index.value, layout_.last_index.value);
  }

  BatchHeader header = {.run_id = run_id_,
                        .synced_batch_count = synced_batch_count_,
                        .digest = compute_batch_digest(layout_.end.digest, run_id_, entries)};
  parts_.resize(1);
  for (const LogEntry& entry : entries) {
    header.body_bytes += parts_.emplace_back(entry.get_encoded()).size();
  }
  if (!must_overwrite_tail_ &&
      count_charged_bytes() + kBatchHeaderBytes + header.body_bytes > segment_.capacity_bytes) {
    switch_to_spare_segment();
  }
  header.salt = segment_.salt;
  header_buffer_.clear();
  append_batch_header(header_buffer_, header);
  parts_.front() = header_buffer_.get_view();

  const bool is_overwriting_tail = std::exchange(must_overwrite_tail_, true);
  SLOTKV_RETURN_IF_ERROR(segment_.file->write_parts_at(layout_.end.offset, parts_));
  if (durability_ == Durability::kFsync) {
    SLOTKV_RETURN_IF_ERROR(sync_segment());
    ++synced_batch_count_;
  } else if (is_overwriting_tail) {
    SLOTKV_RETURN_IF_ERROR(sync_segment());  // A power loss must not restore the abandoned batch.
  }
  must_overwrite_tail_ = false;

  layout_.end.advance_past(header);
  background_batch_count_ += is_background ? 1 : 0;
  layout_.last_index = entries.back().get_position().index;
  LogIndex& max_index = layout_.extents.back().max_index;
  max_index = std::max(max_index, layout_.last_index);
  return {};
}

void SegmentWriter::set_layout(LogLayout layout) {
  layout_ = std::move(layout);
  while (unsynced_segments_.size() >= layout_.extents.size()) {
    unsynced_segments_.pop_front();
  }
}

Status SegmentWriter::sync_log() {
  for (; !unsynced_segments_.empty(); unsynced_segments_.pop_front()) {
    SLOTKV_RETURN_IF_ERROR(unsynced_segments_.front().file->sync_data());
  }
  return sync_segment();
}

uint64_t SegmentWriter::count_foreground_batches() const {
  return layout_.end.batch_count - layout_.extents.back().start.batch_count -
         background_batch_count_;
}

uint64_t SegmentWriter::count_charged_bytes() const {
  return std::max(layout_.end.offset, count_foreground_batches() * segment_.min_batch_charge_bytes);
}

bool SegmentWriter::take_maintenance_request() {
  if (count_charged_bytes() < maintenance_offset_) {
    return false;
  }
  maintenance_offset_ = count_charged_bytes() + segment_.capacity_bytes / 2;
  pool_.set_mean_batch_bytes((layout_.end.offset - layout_.extents.back().start.offset) /
                             std::max<uint64_t>(count_foreground_batches(), 1));
  return true;
}

// Without a spare segment, the present one grows beyond its capacity.
void SegmentWriter::switch_to_spare_segment() {
  if (std::optional<OpenSegment> spare = pool_.take_spare_segment()) {
    if (durability_ == Durability::kReplicated) {
      unsynced_segments_.push_back(std::move(segment_));
    }
    segment_ = *std::move(spare);
    layout_.end = layout_.end.move_to_segment(segment_.number);
    layout_.extents.push_back({.start = layout_.end});
    maintenance_offset_ = segment_.capacity_bytes / 2;
    background_batch_count_ = 0;
  }
}

}  // namespace slotkv
