#include "wal/segment_pool.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "wal/segment_format.h"

namespace slotkv {

Result<OpenSegment> SegmentPool::create_first_segment() {
  SLOTKV_RETURN_IF_ERROR(create_temporary_segment());
  SLOTKV_RETURN_IF_ERROR(advance_temporary_segment(/*used_fraction=*/1));
  return *take_spare_segment();
}

Result<OpenSegment> SegmentPool::reopen_last_segment(uint64_t number, uint64_t salt) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, list_segment_numbers());
  for (const uint64_t other_number : numbers) {
    if (other_number > number) {
      SLOTKV_RETURN_IF_ERROR(
          file_system_.remove_file(format_file_name(kSegmentFile, other_number)));
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(OpenSegment segment, open_segment(format_file_name(kSegmentFile, number),
                                                            /*should_create=*/false));
  segment.number = last_number_ = number;
  segment.salt = salt;
  segment.capacity_bytes = last_capacity_bytes_ =
      std::max(segment.capacity_bytes, options_.min_segment_bytes);
  // Removing the segments of the previous run would stall the first commits.
  const std::scoped_lock lock(mutex_);
  peak_segment_count_ = numbers.size();
  peak_last_number_ = number + numbers.size();
  return segment;
}

std::optional<OpenSegment> SegmentPool::take_spare_segment() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(spare_, std::nullopt);
}

void SegmentPool::release_segments_before(uint64_t number) {
  const std::scoped_lock lock(mutex_);
  // Each node's checkpoint can release a few segments or most of them, so a peak counts until all
  // its segments and their successor have been released.
  if (const uint64_t used_count = last_number_ + 1 - first_used_number_;
      first_used_number_ != 0 && number > first_used_number_ &&
      (used_count >= peak_segment_count_ || number > peak_last_number_ + 1)) {
    peak_segment_count_ = used_count;
    peak_last_number_ = last_number_;
  }
  first_used_number_ = number;
}

uint64_t SegmentPool::get_first_used_number() {
  const std::scoped_lock lock(mutex_);
  return first_used_number_;
}

void SegmentPool::set_batch_statistics(const BatchStatistics& statistics) {
  const std::scoped_lock lock(mutex_);
  batch_statistics_ = statistics;
}

void SegmentPool::keep_fewer_segments() {
  {
    const std::scoped_lock lock(mutex_);
    peak_segment_count_ = 0;
  }
  // The next maintenance repeats a failed removal.
  std::ignore = remove_released_segments(/*should_recycle=*/true);
}

// No checkpoint releases the last segment or the spare one, and several servers can share a disk.
uint64_t SegmentPool::compute_max_segment_bytes() const {
  constexpr uint64_t kFreeSpaceDivisor = 16;
  return std::clamp(std::bit_floor(options_.read_free_bytes() / kFreeSpaceDivisor),
                    options_.min_segment_bytes, options_.max_segment_bytes);
}

Status SegmentPool::remove_oversized_segment(uint64_t max_bytes) {
  if (temporary_ && temporary_->segment.capacity_bytes > max_bytes) {
    temporary_.reset();
    due_fraction_ = kNeverDue;
    return file_system_.remove_file(kTemporarySegmentName);
  }
  std::unique_lock lock(mutex_);
  if (!spare_ || spare_->capacity_bytes <= max_bytes) {
    return {};
  }
  // It has no batch, so a restart may find it or not. Its replacement takes the same number.
  const std::optional<OpenSegment> spare = std::exchange(spare_, std::nullopt);
  --last_number_;
  lock.unlock();
  return file_system_.remove_file(format_file_name(kSegmentFile, spare->number));
}

Status SegmentPool::maintain_segments(bool should_recycle) {
  const uint64_t max_bytes = compute_max_segment_bytes();
  should_recycle = should_recycle && max_bytes == options_.max_segment_bytes;
  SLOTKV_ASSIGN_OR_RETURN(const std::optional<std::string> recycled_name,
                          remove_released_segments(should_recycle));
  SLOTKV_RETURN_IF_ERROR(remove_oversized_segment(kOversizeFactor * max_bytes));
  if (const std::scoped_lock lock(mutex_); spare_) {
    return {};
  }
  if (!temporary_ && recycled_name) {
    SLOTKV_ASSIGN_OR_RETURN(OpenSegment segment,
                            open_segment(*recycled_name, /*should_create=*/false));
    return publish_spare_segment(std::move(segment), *recycled_name);
  }
  if (!temporary_) {
    SLOTKV_RETURN_IF_ERROR(discard_on_error(create_temporary_segment()));
  }
  return prewrite_segment();
}

Status SegmentPool::prewrite_segment() {
  return temporary_ ? discard_on_error(advance_temporary_segment(used_fraction_)) : Status();
}

Status SegmentPool::discard_on_error(Status status) {
  if (!status) {
    temporary_.reset();
    // This frees space for the log on a full disk. The next attempt repeats a failed removal.
    std::ignore = file_system_.remove_file(kTemporarySegmentName);
  }
  return status;
}

Result<std::vector<uint64_t>> SegmentPool::list_segment_numbers() {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system_.list_names());
  return find_file_numbers(kSegmentFile, names);
}

Result<std::optional<std::string>> SegmentPool::remove_released_segments(bool should_recycle) {
  SLOTKV_ASSIGN_OR_RETURN(std::vector<uint64_t> numbers, list_segment_numbers());
  size_t max_kept_count = options_.max_recycled_segment_count;
  {
    const std::scoped_lock lock(mutex_);
    max_kept_count +=
        subtract_saturating(peak_segment_count_, last_number_ + 1 - first_used_number_);
    std::erase_if(numbers, [&](uint64_t number) { return number >= first_used_number_; });
  }
  std::optional<std::string> recycled_name;
  size_t kept_count = 0;
  for (const uint64_t number : numbers) {
    const std::string name = format_file_name(kSegmentFile, number);
    if (should_recycle && kept_count < max_kept_count) {
      SLOTKV_ASSIGN_OR_RETURN(const OpenSegment segment,
                              open_segment(name, /*should_create=*/false));
      if (segment.capacity_bytes > options_.max_segment_bytes / 2) {
        ++kept_count;
        recycled_name = name;
        continue;
      }
    }
    SLOTKV_RETURN_IF_ERROR(file_system_.remove_file(name));
  }
  return recycled_name;
}

Result<OpenSegment> SegmentPool::open_segment(const std::string& name, bool should_create) {
  SLOTKV_ASSIGN_OR_RETURN(std::unique_ptr<File> file,
                          file_system_.open_file(name, {.should_create = should_create,
                                                        .is_direct = is_prewriting(),
                                                        .is_sequential = true}));
  SLOTKV_ASSIGN_OR_RETURN(const uint64_t file_bytes, file->get_size());
  return OpenSegment{.capacity_bytes = std::min(file_bytes, options_.max_segment_bytes),
                     .file = std::move(file)};
}

Status SegmentPool::create_temporary_segment() {
  SLOTKV_RETURN_IF_ERROR(file_system_.remove_file(kTemporarySegmentName));
  SLOTKV_ASSIGN_OR_RETURN(OpenSegment segment,
                          open_segment(kTemporarySegmentName, /*should_create=*/true));
  segment.capacity_bytes =
      std::clamp(2 * last_capacity_bytes_, options_.min_segment_bytes, compute_max_segment_bytes());
  std::unique_lock lock(mutex_);
  const BatchStatistics batches = batch_statistics_;
  lock.unlock();
  const uint64_t min_large_bytes =
      batches.is_device_congested
          ? std::min(options_.min_congested_batch_bytes, options_.min_large_batch_bytes)
          : options_.min_large_batch_bytes;
  uint64_t zero_bytes = is_prewriting() ? segment.capacity_bytes : 0;
  if (is_prewriting() && batches.mean_bytes >= min_large_bytes) {
    segment.min_batch_charge_bytes = min_large_bytes / 2;
    segment.file->allocate_blocks(std::exchange(zero_bytes, 0));
  }
  temporary_.emplace(std::move(segment),
                     SegmentPrewriter(options_, zero_bytes, batches.mean_bytes));
  return {};
}

Status SegmentPool::advance_temporary_segment(double used_fraction) {
  due_fraction_ = kNeverDue;
  SegmentPrewriter& prewriter = temporary_->prewriter;
  SLOTKV_RETURN_IF_ERROR(prewriter.write_due_zeros(*temporary_->segment.file, used_fraction));
  if (!prewriter.is_finished()) {
    due_fraction_ = prewriter.get_due_fraction();
    return {};
  }
  OpenSegment segment = std::move(temporary_->segment);
  temporary_.reset();
  return publish_spare_segment(std::move(segment), kTemporarySegmentName);
}

Status SegmentPool::publish_spare_segment(OpenSegment segment, const std::string& old_name) {
  segment.number = last_number_ + 1;
  segment.salt = random_() | 1;  // A nonzero first byte lets a search skip zeros quickly.
  const ByteBuffer header = encode_segment_header(segment.number, segment.salt);
  SLOTKV_RETURN_IF_ERROR(segment.file->write_header_durably(header.get_view()));

  const std::string name = format_file_name(kSegmentFile, segment.number);
  SLOTKV_RETURN_IF_ERROR(file_system_.rename_file(old_name, name));
  SLOTKV_RETURN_IF_ERROR(file_system_.sync_directory());
  // Reopening makes I/O errors report the new name.
  SLOTKV_ASSIGN_OR_RETURN(OpenSegment renamed, open_segment(name, /*should_create=*/false));
  segment.file = std::move(renamed.file);
  last_number_ = segment.number;
  last_capacity_bytes_ = segment.capacity_bytes;
  const std::scoped_lock lock(mutex_);
  spare_ = std::move(segment);
  return {};
}

}  // namespace slotkv
