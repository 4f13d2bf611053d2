#include "replication/checkpoint_pacer.h"

#include <algorithm>
#include <utility>

#include "util/byte_size.h"

namespace slotkv {
namespace {

// Bounds the log that grows during a checkpoint: below this ratio, the copy runs without pauses.
constexpr uint64_t kMinCopiedBytesPerLogByte = 4;
// The pause while yielding. It also bounds the others, because a chunk can have waited for other
// requests of its lane.
constexpr Duration kMaxPause = 20ms;
// The other nodes count as idle this long after their last write.
constexpr Duration kYieldDuration = 100ms;
constexpr size_t kYieldingChunkDivisor = 4;

}  // namespace

CheckpointPacer::CheckpointPacer(const Options& options, const Progress& start, MonotonicTime now)
    : options_(options), start_(start), yield_end_time_(now), pause_end_time_(now) {}

// A checkpoint ends before the server has logged half of max_log_bytes. So equal nodes all get a
// turn before their logs reach one and a half times that limit, whatever their number.
uint64_t CheckpointPacer::count_overdue_bytes(const Progress& progress) const {
  const double other_ratio =
      2 * std::min(1.0, static_cast<double>(options_.state_bytes) /
                            static_cast<double>(std::max<uint64_t>(options_.max_log_bytes, 1)));
  const uint64_t due_bytes =
      std::max(kMinCopiedBytesPerLogByte * (progress.own_log_bytes - start_.own_log_bytes),
               static_cast<uint64_t>(other_ratio * static_cast<double>(progress.other_log_bytes -
                                                                       start_.other_log_bytes)));
  return subtract_saturating(due_bytes, progress.copied_bytes);
}

MonotonicTime CheckpointPacer::get_next_chunk_time(const Progress& progress) const {
  if (count_overdue_bytes(progress) > 0) {
    return MonotonicTime{};
  }
  return chunk_start_time_ ? MonotonicTime::max() : pause_end_time_;
}

size_t CheckpointPacer::begin_chunk(const Progress& progress, MonotonicTime now) {
  if (std::exchange(other_log_bytes_, progress.other_log_bytes) != progress.other_log_bytes) {
    yield_end_time_ = now + kYieldDuration;
  }
  chunk_start_time_ = now;
  return is_yielding(now) && count_overdue_bytes(progress) <= 2 * options_.chunk_bytes
             ? std::max<size_t>(options_.chunk_bytes / kYieldingChunkDivisor, 1)
             : options_.chunk_bytes;
}

void CheckpointPacer::finish_chunks(MonotonicTime now) {
  if (const std::optional<MonotonicTime> start_time = std::exchange(chunk_start_time_, {})) {
    pause_end_time_ = now + (is_yielding(now) ? kMaxPause : std::min(now - *start_time, kMaxPause));
  }
}

}  // namespace slotkv
