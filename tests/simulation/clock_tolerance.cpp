#include "simulation/clock_tolerance.h"

#include <algorithm>
#include <utility>

namespace slotkv::simulation {
namespace {

// An error outlasts its cause until the next prompt sample, or the end of a standstill.
constexpr Duration kCorrectionDelay = 250ms;
// A primary with two very slow clocks takes samples too rarely, until it transfers leadership.
constexpr Duration kSlowPrimaryTolerance = 450ms;

}  // namespace

void ClockToleranceLog::record_conditions(ShardId shard_id, Duration time,
                                          const ClockConditions& conditions) {
  ShardPeriods& shard = shards_[shard_id];
  const Duration end_time = time + kCorrectionDelay;
  // An isolated primary extrapolates from its last sample, so that sample's delay still applies.
  if (!conditions.is_extrapolating_in_isolation) {
    shard.one_way_delay = shard.round_trip = {};
  }
  shard.one_way_delay = std::max(shard.one_way_delay, conditions.one_way_delay);
  shard.round_trip = std::max(shard.round_trip, conditions.round_trip);
  // A sample bounds a clock only to within its round trip, so delay also preserves an error.
  // No sample corrects it between two primaries either.
  const Duration previous_time = std::exchange(shard.record_time, time);
  const auto update_fault = [&](bool is_present, Duration& fault_end_time) {
    if (is_present || (previous_time < fault_end_time && shard.round_trip > Duration{})) {
      fault_end_time = end_time;
    }
    return time < fault_end_time;
  };
  const bool has_wrong_clock = update_fault(conditions.has_wrong_clock, shard.wrong_clock_end_time);
  const bool has_wrong_rate = update_fault(conditions.has_wrong_rate, shard.wrong_rate_end_time);
  const Duration delay = has_wrong_rate    ? shard.round_trip
                         : has_wrong_clock ? shard.one_way_delay
                                           : Duration{};
  ClockTolerance tolerance;
  tolerance.ahead += delay;
  tolerance.behind += delay + (conditions.is_primary_very_slow ? kSlowPrimaryTolerance : 0ms);
  if (tolerance == ClockTolerance{}) {
    return;
  }
  if (shard.periods.empty() || shard.periods.back().tolerance != tolerance ||
      shard.periods.back().is_for_replicas || shard.periods.back().end_time < time) {
    shard.periods.push_back({time, end_time, tolerance});
  }
  shard.periods.back().end_time = end_time;
}

void ClockToleranceLog::record_slow_replica(ShardId shard_id, Duration time, Duration lost_time) {
  ClockTolerance tolerance;
  tolerance.behind += lost_time;
  shards_[shard_id].periods.push_back({time, time, tolerance, /*is_for_replicas=*/true});
}

ClockTolerance ClockToleranceLog::find_tolerance(ShardId shard_id, Duration start_time,
                                                 Duration end_time, bool is_linearizable) const {
  ClockTolerance tolerance;
  for (const auto& [id, shard] : shards_) {
    for (const Period& period : shard.periods) {
      if ((!shard_id || id == shard_id) && period.start_time <= end_time &&
          period.end_time >= start_time && !(period.is_for_replicas && is_linearizable)) {
        tolerance = {std::max(tolerance.ahead, period.tolerance.ahead),
                     std::max(tolerance.behind, period.tolerance.behind)};
      }
    }
  }
  return tolerance;
}

}  // namespace slotkv::simulation
