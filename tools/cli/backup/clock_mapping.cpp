#include "cli/backup/clock_mapping.h"

#include <algorithm>

#include "cli/backup/archive_index.h"

namespace slotkv::cli {
namespace {

// Two correct clocks diverge by at most one part in this.
constexpr int kClockDriftDivisor = 10'000;
// How long after its shard time an entry of an unverified gap may seem to have committed.
constexpr Duration kMaxUnverifiedCommitDelay = 20ms;
// The entries that follow a catch-up can precede the samples of the last few chunks.
constexpr size_t kSampleCountAfterCatchUp = 8;

}  // namespace

void ClockMapping::add_sample(MonotonicTime node_time, MonotonicTime send_time,
                              MonotonicTime receive_time) {
  Sample sample{node_time, {send_time - node_time, receive_time - node_time}};
  if (!samples_.empty() && node_time <= samples_.back().node_time) {
    samples_.clear();
  }
  if (!samples_.empty()) {
    const Sample& previous = samples_.back();
    const Duration node_interval = node_time - previous.node_time;
    const Duration local_interval = node_interval + sample.offset.max - previous.offset.min;
    const Duration drift = node_interval / kClockDriftDivisor + 1us;
    const OffsetBounds intersection{std::max(sample.offset.min, previous.offset.min - drift),
                                    std::min(sample.offset.max, previous.offset.max + drift)};
    // Otherwise one of the clocks has had a wrong rate.
    if (intersection.min <= intersection.max) {
      sample = {node_time, intersection, IntervalKind::kGapWithEqualRates};
    }
    if (std::max(node_interval, local_interval) <= kShardClockMargin) {
      sample.interval_kind = IntervalKind::kShort;
    }
  }
  needs_shard_sample_ |= sample.interval_kind != IntervalKind::kShort;
  samples_.push_back(sample);
}

void ClockMapping::add_shard_sample(Duration shard_time, MonotonicTime send_time,
                                    MonotonicTime receive_time) {
  // Shard times are rounded down to milliseconds.
  shard_offset_ = {send_time.time_since_epoch() - shard_time - 1ms,
                   receive_time.time_since_epoch() - shard_time + 1ms};
  needs_shard_sample_ = false;
}

void ClockMapping::record_catch_up(UnixTime shard_time, MonotonicTime local_time) {
  catch_up_shard_offset_ = local_time.time_since_epoch() - shard_time.time_since_epoch();
  while (samples_.size() > kSampleCountAfterCatchUp) {
    samples_.pop_front();
  }
}

MonotonicTime ClockMapping::convert_time(MonotonicTime node_time) const {
  if (samples_.empty()) {
    return node_time;
  }
  const auto next = std::ranges::lower_bound(samples_, node_time, {}, &Sample::node_time);
  if (next == samples_.begin() || next == samples_.end()) {
    return node_time + (next == samples_.end() ? samples_.back() : *next).offset.get_middle();
  }
  const Sample& previous = next[-1];
  const double fraction = std::chrono::duration<double>(node_time - previous.node_time) /
                          (next->node_time - previous.node_time);
  const Duration offset = previous.offset.get_middle();
  return node_time + offset +
         std::chrono::round<Duration>(fraction * (next->offset.get_middle() - offset));
}

std::optional<MonotonicTime> ClockMapping::convert_commit_time(MonotonicTime node_time,
                                                               UnixTime shard_time) {
  while (samples_.size() > 1 && samples_[1].node_time < node_time) {
    samples_.pop_front();
  }
  const MonotonicTime time = convert_time(node_time);
  const IntervalKind kind = samples_.size() > 1 && samples_[0].node_time < node_time
                                ? samples_[1].interval_kind
                                : IntervalKind::kUnverifiedGap;
  if (kind == IntervalKind::kShort || !shard_offset_) {
    return time;
  }
  // The shard clock may have moved from its offset before the gap to that after it.
  const Duration earlier_offset = catch_up_shard_offset_.value_or(shard_offset_->min);
  const OffsetBounds offset{std::min(shard_offset_->min, earlier_offset),
                            std::max(shard_offset_->max, earlier_offset)};
  const Duration offset_change = shard_offset_->min - offset.min + offset.max - shard_offset_->max;
  const bool is_unverified = kind == IntervalKind::kUnverifiedGap;
  if (is_unverified && offset_change > kShardClockMargin) {
    return std::nullopt;
  }
  // The time of an entry's proposal orders it too, so this is harmless after a slow commit.
  const MonotonicTime proposal_time(shard_time.time_since_epoch());
  const Duration max_delay = is_unverified ? kMaxUnverifiedCommitDelay : kShardClockMargin;
  return time > proposal_time + offset.max + max_delay ? proposal_time + offset.max
                                                       : std::max(time, proposal_time + offset.min);
}

}  // namespace slotkv::cli
