#include "replication/shard_clock.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr Duration kWallClockResolution = UnixTime::duration(1);
constexpr Duration kAgreementTolerance = 500ms;
// Synchronized wall clocks differ by less than this.
constexpr Duration kOrdinarySkew = 50ms;
constexpr Duration kSampleLifetime = 500ms;
constexpr Duration kStepThreshold = 500ms;
// A gradual correction changes the clock's rate by one part in this many.
constexpr int kSlewDivisor = 20;
// Limits the effect of one measurement, which a pause or a delayed message can falsify.
constexpr Duration kMaxCorrection = 10ms;

}  // namespace

std::optional<UnixTime> ShardClock::estimate_leader_time() const {
  if (is_synchronized_) [[likely]] {
    return UnixTime(std::chrono::floor<Milliseconds>(time_ + suspected_lag_));
  }
  if (!max_lag_) {
    return std::nullopt;
  }
  return UnixTime(std::chrono::ceil<Milliseconds>(time_ + *max_lag_ + suspected_lag_));
}

ClockHealth ShardClock::get_health() const {
  const Milliseconds offset = is_synchronized_ ? reading_.wall - get_time() : 0ms;
  return {.wall_offset = offset, .is_wall_faulty = std::chrono::abs(offset) > kAgreementTolerance};
}

void ShardClock::bound_lag(MonotonicTime request_time) {
  const Duration round_trip = reading_.monotonic - request_time;
  max_lag_ = round_trip + round_trip / kSlewDivisor;
  suspected_lag_ = std::min(suspected_lag_, *max_lag_);
}

void ShardClock::set_reading(ClockReading now) {
  // Dividing before subtracting keeps the remainders of short iterations.
  const Duration max_slew = now.monotonic.time_since_epoch() / kSlewDivisor -
                            reading_.monotonic.time_since_epoch() / kSlewDivisor;
  const Duration slew = std::clamp(correction_, -max_slew, max_slew);
  time_ += now.monotonic - reading_.monotonic + slew;
  correction_ -= slew;
  reading_ = now;
}

void ShardClock::advance_to(UnixTime time) {
  time_ = std::max<Duration>(time_, time.time_since_epoch());
}

void ShardClock::follow_leader(UnixTime reported_time) {
  // A report that is further behind than a slowed leader could be was delayed on its way.
  const Duration max_lag =
      std::min((reading_.monotonic - last_report_time_) * 2 / kSlewDivisor, kMaxCorrection);
  const Duration extrapolated_time = time_ + suspected_lag_;
  time_ = std::max<Duration>(reported_time.time_since_epoch(), time_ - max_lag);
  suspected_lag_ = std::max(extrapolated_time - time_, Duration{});
  last_report_time_ = reading_.monotonic;
  correction_ = {};
}

void ShardClock::record_sample(const Sample& sample) {
  const auto previous = std::ranges::find(samples_, sample.member_id, &Sample::member_id);
  (previous == samples_.end() ? samples_.emplace_back() : *previous) = sample;
}

// The age counts from the request, because a reply may have waited while this process was paused.
bool ShardClock::is_fresh(const Sample& sample) const {
  return reading_.monotonic - sample.request_time < kSampleLifetime;
}

// A sample was taken at an unknown instant of its round trip, so the samples only bound the median.
// Within the bounds this takes the value nearest to a plausible local wall clock, or else to the
// shard time, so that delayed messages cause no correction. Either of two middle clocks may be the
// wrong one, so every time between them is a median.
ShardClock::Median ShardClock::compute_median() const {
  const Duration local_time = reading_.wall.time_since_epoch();
  std::vector<Duration> lower_bounds{local_time};
  std::vector<Duration> upper_bounds{local_time + kWallClockResolution};
  for (const Sample& sample : samples_) {
    if (is_fresh(sample)) {
      const Duration wall_time = sample.wall_time.time_since_epoch();
      lower_bounds.push_back(wall_time + (reading_.monotonic - sample.receive_time));
      upper_bounds.push_back(wall_time + kWallClockResolution +
                             (reading_.monotonic - sample.request_time));
    }
  }
  std::ranges::sort(lower_bounds);
  std::ranges::sort(upper_bounds);
  const size_t middle = (lower_bounds.size() - 1) / 2;
  const Duration lower = lower_bounds[middle];
  const Duration upper = std::max(lower, upper_bounds[middle]);
  const Duration bounded_local_time = std::clamp(local_time, lower, upper);
  const bool is_local_plausible =
      std::chrono::abs(local_time - bounded_local_time) <= kOrdinarySkew &&
      local_time <= lower + kAgreementTolerance;
  const Duration median = is_local_plausible ? std::clamp(time_, bounded_local_time,
                                                          bounded_local_time + kWallClockResolution)
                                             : std::clamp(time_, lower, upper);
  const auto agreeing_count = std::ranges::count_if(lower_bounds, [&](Duration time) {
    return std::chrono::abs(time - median) <= kAgreementTolerance;
  });
  const bool has_two_middles = lower_bounds.size() % 2 == 0;
  const Duration latest = has_two_middles ? std::max(median, upper_bounds[middle + 1]) : median;
  return {std::clamp(time_, median, latest), lower_bounds.size(), agreeing_count >= 2};
}

bool ShardClock::try_synchronize(bool is_sole_voter) {
  const Median median = compute_median();
  if (median.has_agreement || is_sole_voter) {
    time_ = std::max(time_, median.time);
    is_synchronized_ = true;
    return true;
  }
  for (const Sample& sample : samples_) {
    if (sample.shard_time && is_fresh(sample)) {
      const Duration age = reading_.monotonic - sample.receive_time;
      time_ = std::max(time_, sample.shard_time->time_since_epoch() + age);
      is_synchronized_ = true;
    }
  }
  return is_synchronized_;
}

void ShardClock::steer_to_median(bool is_sole_voter) {
  std::erase_if(samples_, [&](const Sample& sample) { return !is_fresh(sample); });
  const Median median = compute_median();
  const Duration error = median.time - time_;
  correction_ = {};
  // Even two clocks that disagree show that it is at least as late as the earlier one says.
  if (error > kStepThreshold && (median.clock_count >= 2 || is_sole_voter)) {
    time_ = median.time;
  } else if (median.has_agreement || is_sole_voter) {
    correction_ = std::clamp(error, -kMaxCorrection, kMaxCorrection);
  }
}

}  // namespace slotkv
