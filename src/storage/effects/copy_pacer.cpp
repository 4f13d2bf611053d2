#include "storage/effects/copy_pacer.h"

#include <algorithm>
#include <utility>

#include "util/byte_size.h"

namespace slotkv {
namespace {

// Ordinary traffic does not reach this while a reader waits for a round trip or a disk write.
constexpr uint64_t kMaxCopierDebtBytes = 16 * kMiB;
// A reader advances once per batch or per commit, so long batches would starve it. After one, the
// copier has the node for a multiple of its duration.
constexpr Duration kMinLongBatchDuration = 3ms;
constexpr int kReservedTimeFactor = 2;
// The effects of a bulk write also occupy the replicas and the copier's receiver.
constexpr size_t kMinBulkEffectBytes = 256 * kKiB;
constexpr int kBulkReservedTimeFactor = 8;
constexpr Duration kMaxReservedTime = 15s;
// A copier that has not been read for this long delays no writer, however slow its reader is.
constexpr Duration kMaxReaderStallTimeout = 4s;
// A longer interval between batches shows that the node was busy, not that the reader was idle.
constexpr Duration kMaxIdleTimePerBatch = 100ms;

Duration extend_stall_timeout(Duration timeout, Duration expected_silence) {
  return std::max(timeout, std::min(2 * expected_silence, kMaxReaderStallTimeout));
}

}  // namespace

void CopyPacer::record_read(size_t byte_count, bool is_caught_up) {
  debt_bytes_ = is_caught_up ? 0 : subtract_saturating(debt_bytes_, uint64_t{byte_count});
  debt_bytes_at_read_ = debt_bytes_;
  has_unrecorded_read_ = true;
}

void CopyPacer::detect_stalled_reader(const BatchSample& batch) {
  if (std::exchange(has_unrecorded_read_, false)) {
    stall_timeout_ = extend_stall_timeout(min_stall_timeout_, idle_duration_);
    idle_duration_ = {};
    last_read_time_ = batch.end_time;
  } else if (batch.oldest_held_time > last_read_time_) {  // The last chunk has left the node.
    idle_duration_ += std::min(batch.end_time - last_batch_time_, kMaxIdleTimePerBatch);
  }
  last_batch_time_ = batch.end_time;
  is_reader_stalled_ = idle_duration_ >= stall_timeout_;
}

void CopyPacer::record_batch(const BatchSample& batch) {
  const bool is_bulk_write = std::exchange(batch_effect_bytes_, 0) >= kMinBulkEffectBytes;
  if (is_bulk_write) {  // The receiver may need as long to apply it.
    min_stall_timeout_ = extend_stall_timeout(min_stall_timeout_, batch.duration);
  }
  detect_stalled_reader(batch);
  // Heavy writers have waited during a batch in reserved time, so slow readers must not extend it.
  if (batch.duration >= kMinLongBatchDuration && (is_bulk_write || !has_reserved_time_)) {
    const int factor = is_bulk_write ? kBulkReservedTimeFactor : kReservedTimeFactor;
    const Duration reserved_time = std::min(factor * batch.duration, kMaxReservedTime);
    reserved_until_ = std::max(reserved_until_, batch.end_time + reserved_time);
  }
  has_reserved_time_ = batch.end_time < std::max(throttled_until_, reserved_until_);
}

bool CopyPacer::exceeds_debt_limit() const { return debt_bytes_ > kMaxCopierDebtBytes; }

}  // namespace slotkv
