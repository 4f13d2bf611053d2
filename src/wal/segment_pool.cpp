#include "wal/segment_pool.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "wal/segment_format.h"

namespace slotkv {
namespace {

constexpr uint64_t kMinZeroWriteBytes = 256 * kKiB;
// Large writes cost less CPU time, but a log write may have to wait for one.
constexpr uint64_t kBatchesPerZeroWrite = 4;
// Slower zeros show a saturated disk, where they delay log writes by more than they save.
// Prewriting stops once their excess time reaches the limit, which one stalled write does not. See
// journal/false-elections.md.
constexpr Duration kZeroTimePerMebibyte = 20ms;
constexpr Duration kMaxExcessZeroTime = 100ms;
constexpr Duration kMaxExcessPerZeroWrite = 25ms;

// May stop early. The log then appends to the rest of the segment.
Status write_zeros(File& file, uint64_t byte_count, uint64_t write_bytes,
                   const std::function<MonotonicTime()>& read_clock) {
  const std::string zeros(std::min(byte_count, write_bytes), '\0');
  const Duration expected_time = kZeroTimePerMebibyte * zeros.size() / kMiB;
  Duration excess_time{};
  for (uint64_t offset = 0; offset < byte_count && excess_time < kMaxExcessZeroTime;
       offset += zeros.size()) {
    const MonotonicTime start_time = read_clock();
    SLOTKV_RETURN_IF_ERROR(
        file.write_at(offset, std::string_view(zeros).substr(0, byte_count - offset)));
    excess_time += std::min(read_clock() - start_time - expected_time, kMaxExcessPerZeroWrite);
  }
  return file.sync_data();
}

}  // namespace

Result<OpenSegment> SegmentPool::create_first_segment() {
  return prepare_next_segment(std::nullopt);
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

void SegmentPool::keep_fewer_segments() {
  {
    const std::scoped_lock lock(mutex_);
    peak_segment_count_ = 0;
  }
  // The next maintenance repeats a failed removal.
  std::ignore = remove_released_segments(/*should_recycle=*/true);
}

Status SegmentPool::maintain_segments(bool should_recycle) {
  SLOTKV_ASSIGN_OR_RETURN(const std::optional<std::string> recycled_name,
                          remove_released_segments(should_recycle));
  if (const std::scoped_lock lock(mutex_); spare_) {
    return {};
  }
  Result<OpenSegment> segment = prepare_next_segment(recycled_name);
  if (!segment) {
    // This frees space for the log on a full disk. The next attempt repeats a failed removal.
    std::ignore = file_system_.remove_file(kTemporarySegmentName);
    return segment.get_error();
  }
  const std::scoped_lock lock(mutex_);
  spare_ = *std::move(segment);
  return {};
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

Result<OpenSegment> SegmentPool::prepare_next_segment(
    const std::optional<std::string>& recycled_name) {
  SLOTKV_ASSIGN_OR_RETURN(OpenSegment segment,
                          recycled_name ? open_segment(*recycled_name, /*should_create=*/false)
                                        : create_temporary_segment());
  segment.number = last_number_ + 1;
  segment.salt = random_() | 1;  // A nonzero first byte lets a search skip zeros quickly.
  const ByteBuffer header = encode_segment_header(segment.number, segment.salt);
  SLOTKV_RETURN_IF_ERROR(segment.file->write_header_durably(header.get_view()));

  const std::string name = format_file_name(kSegmentFile, segment.number);
  SLOTKV_RETURN_IF_ERROR(
      file_system_.rename_file(recycled_name.value_or(kTemporarySegmentName), name));
  SLOTKV_RETURN_IF_ERROR(file_system_.sync_directory());
  // Reopening makes I/O errors report the new name.
  SLOTKV_ASSIGN_OR_RETURN(OpenSegment renamed, open_segment(name, /*should_create=*/false));
  segment.file = std::move(renamed.file);
  last_number_ = segment.number;
  last_capacity_bytes_ = segment.capacity_bytes;
  return segment;
}

Result<OpenSegment> SegmentPool::create_temporary_segment() {
  SLOTKV_RETURN_IF_ERROR(file_system_.remove_file(kTemporarySegmentName));
  SLOTKV_ASSIGN_OR_RETURN(OpenSegment segment,
                          open_segment(kTemporarySegmentName, /*should_create=*/true));
  segment.capacity_bytes =
      std::clamp(2 * last_capacity_bytes_, options_.min_segment_bytes, options_.max_segment_bytes);
  if (!is_prewriting()) {
    return segment;
  }
  if (const uint64_t batch_bytes = mean_batch_bytes_;
      batch_bytes >= options_.min_large_batch_bytes) {
    segment.min_batch_charge_bytes = options_.min_large_batch_bytes / 2;
  } else {
    SLOTKV_RETURN_IF_ERROR(
        write_zeros(*segment.file, segment.capacity_bytes,
                    std::max(kMinZeroWriteBytes, std::bit_ceil(kBatchesPerZeroWrite * batch_bytes)),
                    options_.read_clock));
  }
  return segment;
}

}  // namespace slotkv
