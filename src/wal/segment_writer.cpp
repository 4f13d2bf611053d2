#include "wal/segment_writer.h"

#include <algorithm>

#include "util/byte_parts.h"

namespace slotkv {

SegmentWriter::SegmentWriter(SegmentPool& pool, const LogOptions& options, uint64_t run_id,
                             OpenSegment segment, const LogCursor& segment_start,
                             const LogCursor& end)
    : pool_(pool),
      options_(options),
      run_id_(run_id),
      segment_(std::move(segment)),
      segment_start_(segment_start),
      end_(end),
      synced_batch_count_(end.batch_count),
      maintenance_offset_(get_first_maintenance_offset()) {
  report_used_fraction();
}

Result<LogCursor> SegmentWriter::append_batch(std::span<const std::string_view> body_parts,
                                              bool requires_sync) {
  BatchHeader header = {.run_id = run_id_,
                        .synced_batch_count = synced_batch_count_,
                        .body_bytes = count_part_bytes(body_parts),
                        .digest = compute_batch_digest(end_.digest, run_id_, body_parts)};
  if (!must_overwrite_tail_ &&
      count_charged_bytes() + kBatchHeaderBytes + header.body_bytes > segment_.capacity_bytes) {
    switch_to_spare_segment();
  }
  close_released_segments();
  header.salt = segment_.salt;
  header_buffer_.clear();
  append_batch_header(header_buffer_, header);
  parts_.assign(1, header_buffer_.get_view());
  parts_.insert(parts_.end(), body_parts.begin(), body_parts.end());

  const bool is_overwriting_tail = std::exchange(must_overwrite_tail_, true);
  const MonotonicTime start_time = options_.read_clock();
  SLOTKV_RETURN_IF_ERROR(segment_.file->write_parts_at(end_.offset, parts_));
  for (; requires_sync && !unsynced_segments_.empty(); unsynced_segments_.pop_front()) {
    SLOTKV_RETURN_IF_ERROR(unsynced_segments_.front().file->sync_data());
  }
  // A power loss must not restore an abandoned batch.
  if (options_.durability == Durability::kFsync || requires_sync || is_overwriting_tail) {
    SLOTKV_RETURN_IF_ERROR(segment_.file->sync_data());
  }
  meter_.record_batch(kBatchHeaderBytes + header.body_bytes, options_.read_clock() - start_time);
  synced_batch_count_ += options_.durability == Durability::kFsync ? 1 : 0;
  must_overwrite_tail_ = false;
  const LogCursor start = end_;
  end_.advance_past(header);
  report_used_fraction();
  return start;
}

uint64_t SegmentWriter::count_charged_bytes() const {
  return std::max(end_.offset, count_segment_batches() * segment_.min_batch_charge_bytes);
}

uint64_t SegmentWriter::get_first_maintenance_offset() const {
  return static_cast<uint64_t>(
      SegmentPrewriter::compute_start_fraction(options_, segment_.capacity_bytes) *
      static_cast<double>(segment_.capacity_bytes));
}

void SegmentWriter::report_used_fraction() {
  pool_.set_used_fraction(static_cast<double>(count_charged_bytes()) /
                          static_cast<double>(segment_.capacity_bytes));
}

bool SegmentWriter::take_maintenance_request() {
  if (count_charged_bytes() < maintenance_offset_) {
    return false;
  }
  maintenance_offset_ = count_charged_bytes() + segment_.capacity_bytes / 2;
  pool_.set_batch_statistics(meter_.take_statistics());
  return true;
}

// Without a spare segment, the present one grows beyond its capacity.
void SegmentWriter::switch_to_spare_segment() {
  if (std::optional<OpenSegment> spare = pool_.take_spare_segment()) {
    if (options_.durability == Durability::kReplicated) {
      unsynced_segments_.push_back(std::move(segment_));
    }
    segment_ = *std::move(spare);
    segment_start_ = end_ = end_.move_to_segment(segment_.number);
    maintenance_offset_ = get_first_maintenance_offset();
    report_used_fraction();
  }
}

void SegmentWriter::close_released_segments() {
  while (!unsynced_segments_.empty() &&
         unsynced_segments_.front().number < pool_.get_first_used_number()) {
    unsynced_segments_.pop_front();
  }
}

}  // namespace slotkv
