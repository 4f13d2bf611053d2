#include "storage/effects/stream_pacer.h"

#include <algorithm>
#include <utility>

#include "util/byte_size.h"

namespace slotkv {
namespace {

// Ordinary traffic does not reach this while a reader waits for a round trip or a disk write.
constexpr uint64_t kMaxStreamDebtBytes = 16 * kMiB;
// A reader advances once per batch or per commit, so long batches would starve it. After one, the
// stream has the node for a multiple of its duration.
constexpr Duration kMinLongBatchDuration = 3ms;
constexpr int kReservedTimeFactor = 3;
constexpr Duration kMaxReservedTime = 2s;
// A stream that is not read for this long delays no writer until it is read again.
constexpr Duration kReaderStallTimeout = 500ms;
// With this much uncommitted, a reader may only be waiting for the commit of its last chunk.
constexpr size_t kSlowCommitBytes = 4 * kMiB;

}  // namespace

void StreamPacer::record_read(size_t byte_count, bool is_caught_up) {
  debt_bytes_ = is_caught_up ? 0 : subtract_saturating(debt_bytes_, uint64_t{byte_count});
  has_unrecorded_read_ = true;
}

void StreamPacer::record_batch(const BatchSample& batch, bool is_caught_up) {
  if (std::exchange(has_unrecorded_read_, false) ||
      (!is_reader_stalled_ && batch.uncommitted_bytes >= kSlowCommitBytes)) {
    idle_since_ = batch.end_time;
  }
  is_reader_stalled_ = batch.end_time - idle_since_ >= kReaderStallTimeout;

  if (batch.duration >= kMinLongBatchDuration) {
    const Duration reserved_time = std::min(kReservedTimeFactor * batch.duration, kMaxReservedTime);
    reserved_until_ = std::max(reserved_until_, batch.end_time + reserved_time);
  }
  has_reserved_time_ =
      batch.end_time < throttled_until_ || (!is_caught_up && batch.end_time < reserved_until_);
}

bool StreamPacer::exceeds_debt_limit() const { return debt_bytes_ > kMaxStreamDebtBytes; }

}  // namespace slotkv
