#include "wal/segment_prewriter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

namespace slotkv {
namespace {

// Slower zeros show a saturated disk, where they delay log writes by more than they save.
// Prewriting stops once their excess time reaches the limit, which one stalled write does not. See
// journal/false-elections.md.
constexpr Duration kZeroTimePerMebibyte = 20ms;
constexpr Duration kMaxExcessTime = 100ms;
constexpr Duration kMaxExcessPerStep = 25ms;

// The rest of the preceding segment leaves time to sync and rename the new one.
constexpr double kEndFraction = 7.0 / 8;

// A step is due in the middle of its share of the preceding segment.
double compute_step_fraction(uint64_t offset, uint64_t step_bytes, uint64_t byte_count) {
  return kEndFraction * static_cast<double>(offset + std::min(offset + step_bytes, byte_count)) /
         static_cast<double>(2 * byte_count);
}

Status write_zeros(File& file, uint64_t offset, uint64_t byte_count) {
  static constexpr std::array<char, 4 * kKiB> kZeros{};
  std::vector<std::string_view> parts(byte_count / kZeros.size(), {kZeros.data(), kZeros.size()});
  parts.emplace_back(kZeros.data(), byte_count % kZeros.size());
  return file.write_parts_at(offset, parts);
}

}  // namespace

SegmentPrewriter::SegmentPrewriter(const LogOptions& options, uint64_t byte_count,
                                   uint64_t mean_batch_bytes)
    : options_(options),
      byte_count_(byte_count),
      step_bytes_(std::max(options.min_prewrite_step_bytes, std::bit_ceil(mean_batch_bytes))) {}

Status SegmentPrewriter::write_due_zeros(File& file, double used_fraction) {
  while (!is_finished() && get_due_fraction() <= used_fraction) {
    const uint64_t write_bytes = std::min(step_bytes_, byte_count_ - offset_);
    const MonotonicTime start_time = options_.read_clock();
    SLOTKV_RETURN_IF_ERROR(write_zeros(file, offset_, write_bytes));
    const Duration expected_time = kZeroTimePerMebibyte * write_bytes / kMiB;
    excess_time_ += std::min(options_.read_clock() - start_time - expected_time, kMaxExcessPerStep);
    offset_ += write_bytes;
  }
  return is_finished() && offset_ > 0 ? file.sync_data() : Status();
}

double SegmentPrewriter::get_due_fraction() const {
  return offset_ == 0 ? 0 : compute_step_fraction(offset_, step_bytes_, byte_count_);
}

double SegmentPrewriter::compute_start_fraction(const LogOptions& options, uint64_t byte_count) {
  return compute_step_fraction(0, options.min_prewrite_step_bytes, byte_count);
}

bool SegmentPrewriter::is_finished() const {
  return offset_ == byte_count_ || excess_time_ >= kMaxExcessTime;
}

}  // namespace slotkv
