#include "replication/clock_witnesses.h"

#include <utility>

namespace slotkv {
namespace {

NodeId get_member_id(const ClockWitnesses::Member& member) { return member.sample.member_id; }

// `clocks` starts with the local one.
ClockEvidence compute_medians(const std::vector<TimeInterval>& clocks) {
  ClockEvidence evidence{.remote_wall_clocks = {clocks.begin() + 1, clocks.end()}};
  std::vector<Duration> lower_bounds;
  std::vector<Duration> upper_bounds;
  for (const TimeInterval& clock : clocks) {
    lower_bounds.push_back(clock.earliest);
    upper_bounds.push_back(clock.latest);
  }
  std::ranges::sort(lower_bounds);
  std::ranges::sort(upper_bounds);
  const size_t middle = (clocks.size() - 1) / 2;
  evidence.earlier_middle_clock = {lower_bounds[middle], upper_bounds[middle]};
  evidence.wall_median = {lower_bounds[middle], upper_bounds[clocks.size() / 2]};
  return evidence;
}

auto rank_witness(const ClockEvidence::Witness& witness) {
  return std::pair(!witness.is_rate_faulty, witness.time.latest);
}

}  // namespace

bool ClockEvidence::matches_remote_wall(Duration time, Duration tolerance) const {
  return std::ranges::any_of(remote_wall_clocks, [&](const TimeInterval& clock) {
    return std::chrono::abs(clock.clamp(time) - time) <= tolerance;
  });
}

const ClockWitnesses::Member* ClockWitnesses::find_member(NodeId id) const {
  const auto member = std::ranges::find(members_, id, get_member_id);
  return member == members_.end() ? nullptr : &*member;
}

ClockWitnesses::Member& ClockWitnesses::record_sample(const ClockSample& sample,
                                                      std::optional<Duration> known_time) {
  const auto position = std::ranges::find(members_, sample.member_id, get_member_id);
  Member& member = position == members_.end() ? members_.emplace_back() : *position;
  std::optional<TimeInterval> counted_time;
  if (member.sample_time && sample.origin_id && member.sample.origin_id == sample.origin_id) {
    Duration elapsed = sample.report.monotonic_time - member.sample.report.monotonic_time;
    if (!sample.is_synchronized && known_time) {
      // Only its wall clock counts a suspension.
      elapsed = std::max<Duration>(elapsed, sample.wall_time - member.sample.wall_time);
    }
    counted_time = *member.sample_time + TimeInterval{elapsed, elapsed};
  }
  // After a gap its clocks may have jumped ahead, but they still witness against a fast leader.
  if (counted_time &&
      (sample.is_synchronized || !known_time || counted_time->latest <= *known_time)) {
    member.sample_time = counted_time;
  } else if (known_time) {
    member.sample_time =
        TimeInterval{*known_time, *known_time} - sample.get_age(sample.receive_time);
  } else if (sample.report.estimate) {
    member.sample_time = TimeInterval::from_reading(*sample.report.estimate);
  } else {
    member.sample_time.reset();
  }
  member.sample = sample;
  member.receive_shard_time.reset();
  return member;
}

ClockEvidence ClockWitnesses::compare_wall_clocks(ClockReading now,
                                                  MonotonicTime min_request_time) const {
  std::vector wall_clocks{TimeInterval::from_reading(now.wall)};
  for (const Member& member : members_) {
    const ClockSample& sample = member.sample;
    if (is_recent(sample, now, min_request_time)) {
      wall_clocks.push_back(TimeInterval::from_reading(sample.wall_time) +
                            sample.get_age(now.monotonic));
    }
  }
  return compute_medians(wall_clocks);
}

std::optional<ClockEvidence::Witness> ClockWitnesses::select_witness(ClockReading now,
                                                                     MonotonicTime min_request_time,
                                                                     TimeInterval wall_median) {
  std::optional<ClockEvidence::Witness> best_witness;
  for (Member& member : members_) {
    const ClockSample& sample = member.sample;
    std::optional<TimeInterval>& sample_time = member.sample_time;
    if (!sample_time || !is_recent(sample, now, min_request_time)) {
      continue;
    }
    const TimeInterval age = sample.get_age(now.monotonic);
    sample_time = (wall_median - age).clamp(*sample_time);
    const ClockEvidence::Witness witness{wall_median.clamp(*sample_time + age),
                                         sample.report.confirmed_time, sample.is_synchronized,
                                         sample.report.is_rate_faulty, sample.report.estimate};
    if (!best_witness || rank_witness(witness) > rank_witness(*best_witness)) {
      best_witness = witness;
    }
  }
  return best_witness;
}

}  // namespace slotkv
