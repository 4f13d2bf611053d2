#include "replication/catch_up_pacer.h"

#include <algorithm>
#include <utility>

namespace slotkv {
namespace {

constexpr Duration kMaxCatchUpDuration = 500ms;
// A voter that has acknowledged no entry for this long is stalled.
constexpr Duration kStallDuration = 500ms;
// Pacing starts after an overrun of this duration, and then applies to any within kPacingLifetime.
constexpr Duration kMinOverrunDuration = 600ms;
constexpr Duration kPacingLifetime = 5s;
constexpr Duration kMaxPauseDuration = 1s;

double compute_increase(uint64_t previous, uint64_t current) {
  return static_cast<double>(current - std::min(previous, current));
}

}  // namespace

void CatchUpPacer::record_progress(MonotonicTime now, const Progress& progress,
                                   const ReplicationConfig& config) {
  const Progress previous = std::exchange(progress_, progress).value_or(progress);
  const std::chrono::duration<double> elapsed = now - std::exchange(progress_time_, now);
  const double acknowledged_bytes =
      compute_increase(previous.acknowledged_offset, progress.acknowledged_offset);
  acknowledgement_time_ = acknowledged_bytes > 0 ? now : acknowledgement_time_;
  recent_bytes_ = recent_bytes_ / (1 + elapsed / kMaxCatchUpDuration) + acknowledged_bytes;

  const double min_bytes = static_cast<double>(config.min_paced_bytes_per_second) *
                           std::chrono::duration<double>(kMaxCatchUpDuration).count();
  const bool is_overrun = now - acknowledgement_time_ < kStallDuration &&
                          compute_increase(progress.acknowledged_offset, progress.commit_offset) >
                              std::max(min_bytes, recent_bytes_);
  overrun_start_time_ =
      is_overrun ? std::optional(overrun_start_time_.value_or(now)) : std::nullopt;
  if (!overrun_start_time_ ||
      (now >= pacing_end_time_ && now - *overrun_start_time_ < kMinOverrunDuration)) [[likely]] {
    debt_bytes_ = 0;
    return;
  }
  pacing_end_time_ = now + kPacingLifetime;
  if (!is_pausing_writes()) {
    debt_start_time_ = now;
  }
  const double permitted_bytes =
      std::max(min_bytes, recent_bytes_ / 2) * (elapsed / kMaxCatchUpDuration);
  debt_bytes_ += compute_increase(previous.last_offset, progress.last_offset) - permitted_bytes;
  if (debt_bytes_ < 0 || now - debt_start_time_ >= kMaxPauseDuration) {
    debt_bytes_ = 0;
  }
}

}  // namespace slotkv
