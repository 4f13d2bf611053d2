#include "replication/clock_witnesses.h"

namespace slotkv {
namespace {

NodeId get_member_id(const ClockWitnesses::Member& member) { return member.sample.member_id; }

TimeInterval compute_wall_median(const ClockEvidence& evidence) {
  std::vector lower_bounds{evidence.local.wall.earliest};
  std::vector upper_bounds{evidence.local.wall.latest};
  for (const WitnessClocks& remote : evidence.remotes) {
    lower_bounds.push_back(remote.wall.earliest);
    upper_bounds.push_back(remote.wall.latest);
  }
  std::ranges::sort(lower_bounds);
  std::ranges::sort(upper_bounds);
  return {lower_bounds[(lower_bounds.size() - 1) / 2], upper_bounds[upper_bounds.size() / 2]};
}

// Of two wall clocks that are over kMaxWallDisagreement apart, returns the correct one, or null if
// either could be. A clock is refuted if it is before `min_time`, or if its own node's count lies
// 75% of the way to the other clock. That is over kOrdinarySkew, so its node is faulty.
const WitnessClocks* find_correct_clock(const WitnessClocks& earlier, const WitnessClocks& later,
                                        Duration min_time) {
  const Duration min_error = earlier.wall.compute_distance(later.wall) * 3 / 4;
  const bool is_earlier_refuted = earlier.wall.latest < min_time || -earlier.wall_error > min_error;
  const bool is_later_refuted = later.wall.latest < min_time || later.wall_error > min_error;
  if (is_earlier_refuted == is_later_refuted) {
    return nullptr;
  }
  return is_earlier_refuted ? &later : &earlier;
}

}  // namespace

bool ClockEvidence::matches_remote_wall(Duration time, Duration tolerance) const {
  return std::ranges::any_of(remotes, [&](const WitnessClocks& remote) {
    return remote.wall.compute_distance({time, time}) <= tolerance;
  });
}

std::optional<TimeBounds> ClockEvidence::bound_time(Duration min_time) const {
  const WitnessClocks& remote = remotes.front();
  const Duration distance = local.wall.compute_distance(remote.wall);
  if (remotes.size() > 1 || distance == Duration{}) {
    return TimeBounds{wall_median, wall_median.latest, /*has_majority=*/true};
  }
  if (distance <= kMaxWallDisagreement) {
    // One of the two counts is correct, so the earlier one expires no key early.
    const Duration earlier_count =
        std::min(local.wall.latest - local.wall_error, remote.wall.latest - remote.wall_error);
    return TimeBounds{wall_median, wall_median.clamp(earlier_count), distance <= kOrdinarySkew};
  }
  const WitnessClocks* correct = local.wall.earliest < remote.wall.earliest
                                     ? find_correct_clock(local, remote, min_time)
                                     : find_correct_clock(remote, local, min_time);
  if (correct == nullptr) {
    return std::nullopt;
  }
  return TimeBounds{correct->wall, correct->wall.latest, /*has_majority=*/true};
}

const ClockWitnesses::Member* ClockWitnesses::find_member(NodeId id) const {
  const auto member = std::ranges::find(members_, id, get_member_id);
  return member == members_.end() ? nullptr : &*member;
}

ClockWitnesses::Member& ClockWitnesses::record_sample(const ClockSample& sample,
                                                      UnixTime wall_time) {
  const auto position = std::ranges::find(members_, sample.member_id, get_member_id);
  return (position == members_.end() ? members_.emplace_back() : *position) = {sample, wall_time};
}

void ClockWitnesses::overrule_samples(MonotonicTime now, UnixTime time) {
  for (Member& member : members_) {
    if (member.sample.receive_time == now) {
      member.receive_shard_time = time;
      member.has_majority = true;
    }
  }
}

ClockEvidence ClockWitnesses::collect_evidence(ClockReading now, Duration count,
                                               MonotonicTime min_request_time,
                                               const WitnessFilter& is_witness) const {
  ClockEvidence evidence{
      .local = {TimeInterval::from_reading(now.wall),
                now.wall.time_since_epoch() - std::chrono::floor<Milliseconds>(count)}};
  for (const Member& member : members_) {
    const ClockSample& sample = member.sample;
    if (is_recent(member, now, min_request_time) && is_witness(sample.member_id)) {
      evidence.remotes.push_back(
          {TimeInterval::from_reading(sample.wall_time) + sample.get_age(now.monotonic),
           sample.wall_time - sample.report.estimate.value_or(sample.wall_time)});
    }
  }
  evidence.wall_median = compute_wall_median(evidence);
  return evidence;
}

}  // namespace slotkv
