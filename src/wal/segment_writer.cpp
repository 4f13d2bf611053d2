#include "wal/segment_writer.h"

#include <algorithm>
#include <tuple>

#include "util/byte_parts.h"
#include "util/log.h"

namespace slotkv {
namespace {

bool are_batches_intact(std::string_view bytes, uint64_t salt, LogCursor cursor) {
  while (!bytes.empty()) {
    const std::optional<BatchHeader> header = decode_batch_header(bytes, salt);
    if (!header || header->body_bytes > bytes.size() - kBatchHeaderBytes) {
      return false;
    }
    const std::string_view body = bytes.substr(kBatchHeaderBytes, header->body_bytes);
    if (header->digest != compute_batch_digest(cursor.digest, header->run_id, {&body, 1})) {
      return false;
    }
    cursor.advance_past(*header);
    bytes.remove_prefix(kBatchHeaderBytes + body.size());
  }
  return true;
}

}  // namespace

SegmentWriter::SegmentWriter(SegmentPool& pool, const LogOptions& options, uint64_t run_id,
                             OpenSegment segment, const LogCursor& segment_start,
                             const LogCursor& end)
    : pool_(pool),
      options_(options),
      run_id_(run_id),
      segment_(std::move(segment)),
      segment_start_(segment_start),
      synced_end_(end),
      end_(end),
      synced_batch_count_(end.batch_count),
      maintenance_offset_(get_first_maintenance_offset()) {
  report_used_fraction();
}

Result<LogCursor> SegmentWriter::append_batch(std::span<const std::string_view> body_parts,
                                              bool requires_sync) {
  SLOTKV_RETURN_IF_ERROR(rewrite_unsynced_batches());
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
  // A power loss must not restore an abandoned batch.
  const bool should_sync =
      options_.durability == Durability::kFsync || requires_sync || is_overwriting_tail;
  if (should_sync) {
    SLOTKV_RETURN_IF_ERROR(sync_segments());
  }
  meter_.record_batch(kBatchHeaderBytes + header.body_bytes, options_.read_clock() - start_time);
  synced_batch_count_ += options_.durability == Durability::kFsync ? 1 : 0;
  must_overwrite_tail_ = false;
  const LogCursor start = end_;
  end_.advance_past(header);
  if (should_sync) {
    synced_end_ = end_;
  }
  report_used_fraction();
  return start;
}

bool SegmentWriter::finish_oversized_segment(uint64_t max_bytes) {
  if (std::max(segment_.capacity_bytes, end_.offset) > max_bytes) {
    segment_.capacity_bytes = end_.offset;
    is_segment_oversized_ = true;
    report_used_fraction();
  }
  return is_segment_oversized_;
}

Status SegmentWriter::sync_batches() {
  SLOTKV_RETURN_IF_ERROR(rewrite_unsynced_batches());
  return sync_segments();
}

Status SegmentWriter::sync_segments() {
  const auto sync_files = [this]() -> Status {
    for (; !unsynced_segments_.empty(); unsynced_segments_.pop_front()) {
      SLOTKV_RETURN_IF_ERROR(unsynced_segments_.front().segment.file->sync_data());
    }
    return segment_.file->sync_data();
  };
  Status status = sync_files();
  if (status) {
    synced_end_ = end_;
    return {};
  }
  // Dirty pages survive a crash of the process, and cannot be evicted before the retry.
  must_rewrite_batches_ = true;
  std::ignore = rewrite_unsynced_batches();
  return status;
}

Status SegmentWriter::rewrite_unsynced_batches() {
  if (!must_rewrite_batches_) [[likely]] {
    return {};
  }
  if (has_gap_) {
    return make_error("a failed sync has lost earlier writes, which checkpoints must replace");
  }
  close_released_segments();
  for (const auto& [segment, synced_end, end_offset] : unsynced_segments_) {
    SLOTKV_RETURN_IF_ERROR(rewrite_batches(segment, synced_end, end_offset));
  }
  SLOTKV_RETURN_IF_ERROR(rewrite_batches(segment_, synced_end_, end_.offset));
  must_rewrite_batches_ = false;
  return {};
}

Status SegmentWriter::rewrite_batches(const OpenSegment& segment, const LogCursor& start,
                                      uint64_t end_offset) {
  if (start.offset == end_offset) {
    return {};
  }
  std::string bytes(end_offset - start.offset, '\0');
  if (segment.file->read_at(start.offset, bytes) &&
      are_batches_intact(bytes, segment.salt, start)) {
    return segment.file->write_at(start.offset, bytes);
  }
  has_gap_ = true;
  const Error error = make_error("a failed sync has lost writes after offset {} of {}",
                                 start.offset, format_file_name(kSegmentFile, segment.number));
  log_error("{}; the nodes write checkpoints from memory", error.message);
  return error;
}

// A restart requires that the file reaches the start of the log.
Result<LogCursor> SegmentWriter::prepare_empty_log() {
  SLOTKV_RETURN_IF_ERROR(segment_.file->write_at(end_.offset, std::string(kBatchHeaderBytes, 0)));
  SLOTKV_RETURN_IF_ERROR(segment_.file->sync_data());
  return end_;
}

void SegmentWriter::close_gap() {
  unsynced_segments_.clear();
  synced_end_ = end_;
  has_gap_ = must_rewrite_batches_ = false;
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
      unsynced_segments_.push_back({std::move(segment_), synced_end_, end_.offset});
    }
    segment_ = *std::move(spare);
    is_segment_oversized_ = false;
    segment_start_ = synced_end_ = end_ = end_.move_to_segment(segment_.number);
    maintenance_offset_ = get_first_maintenance_offset();
    report_used_fraction();
  }
}

void SegmentWriter::close_released_segments() {
  while (!unsynced_segments_.empty() &&
         unsynced_segments_.front().segment.number < pool_.get_first_used_number()) {
    unsynced_segments_.pop_front();
  }
}

}  // namespace slotkv
