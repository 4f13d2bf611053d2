#include "replication/lag_limiter.h"

#include <algorithm>
#include <utility>

#include "util/byte_size.h"

namespace slotkv {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kAveragingPeriod = 500ms;
// A shorter excess is the backlog of a stall.
constexpr Duration kGracePeriod = 400ms;
// A longer gap is a stall. One append can take a second on a slow link.
constexpr Duration kMaxProgressGap = 2s;

}  // namespace

uint64_t LagLimiter::get_max_lag_bytes() const {
  return std::max(static_cast<uint64_t>(bytes_per_second_), min_bytes_per_second_);
}

uint64_t LagLimiter::count_min_bytes(Duration duration) const {
  return static_cast<uint64_t>(static_cast<double>(min_bytes_per_second_) *
                               Seconds(duration).count());
}

void LagLimiter::record_progress(MonotonicTime now, uint64_t byte_count, uint64_t lag_bytes,
                                 uint64_t end_offset) {
  const Duration gap = now - std::exchange(progress_time_, now);
  bytes_per_second_ =
      (bytes_per_second_ * Seconds(kAveragingPeriod).count() + static_cast<double>(byte_count)) /
      Seconds(kAveragingPeriod + gap).count();
  const bool is_timely = lag_bytes <= get_max_lag_bytes();
  if (is_timely) [[likely]] {
    late_time_.reset();
  } else if (!late_time_ || gap >= kMaxProgressGap) {
    late_time_ = now;
  }
  if (lag_bytes <= get_slack_bytes()) [[likely]] {
    limit_.reset();
  } else if (limit_) {
    limit_->offset += subtract_saturating(is_timely ? byte_count + byte_count / 4 : byte_count / 2,
                                          count_min_bytes(gap));
  } else if (late_time_ && now - *late_time_ >= kGracePeriod) {
    limit_ = {.offset = end_offset, .update_time = now};
  }
}

void LagLimiter::advance_limit(MonotonicTime now, uint64_t end_offset) {
  if (now - progress_time_ >= kMaxProgressGap) {
    limit_.reset();
    return;
  }
  // Neither unused credit nor the debt of a large entry accumulates.
  limit_ = {.offset = std::clamp(limit_->offset + count_min_bytes(now - limit_->update_time),
                                 subtract_saturating(end_offset, 2 * get_slack_bytes()),
                                 end_offset + get_slack_bytes()),
            .update_time = now};
}

uint64_t LagLimiter::get_capacity(uint64_t end_offset) const {
  return limit_ ? subtract_saturating(limit_->offset + get_slack_bytes(), end_offset) : UINT64_MAX;
}

}  // namespace slotkv
