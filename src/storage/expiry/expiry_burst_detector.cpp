#include "storage/expiry/expiry_burst_detector.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr uint64_t kKeysPerSample = 16'384;
constexpr uint64_t kMaxSampleCount = 1024;
// A burst is this many sampled deadlines within kBurstDuration.
constexpr uint64_t kMinBurstSampleCount = 8;
constexpr Milliseconds kBurstDuration = 16ms;
constexpr int kSampleRoundsPerLookahead = 8;

// The time in which a busy node indexes, or marks, `key_count` keys in the background.
Milliseconds compute_lookahead(uint64_t key_count) {
  constexpr uint64_t kKeysPerMillisecond = 4000;
  return 1s + Milliseconds(key_count / kKeysPerMillisecond);
}

// Appends the first instants in (`start_time`, `last_time`] at which marking must visit `entry`.
// They are kBurstDuration apart, so that the fields of one hash are no burst.
void collect_deadlines(const Entry& entry, UnixTime start_time, UnixTime last_time,
                       std::vector<UnixTime>& deadlines) {
  constexpr int kMaxDeadlineCount = 8;
  for (int count = 0; count < kMaxDeadlineCount; ++count) {
    const UnixTime deadline = entry.get_next_deadline(start_time);
    if (deadline <= start_time || deadline > last_time) {
      return;
    }
    deadlines.push_back(deadline);
    start_time = deadline + kBurstDuration;
  }
}

}  // namespace

std::optional<ExpiryBurst> ExpiryBurstDetector::detect_burst(UnixTime now) {
  if (now < next_sample_time_) [[likely]] {
    return std::nullopt;
  }
  const Milliseconds lookahead = compute_lookahead(tables_.get_served_counters().key_count);
  next_sample_time_ = now + lookahead / kSampleRoundsPerLookahead;
  if (!sample_deadlines(std::max(now, reported_time_), now + lookahead)) {
    return std::nullopt;
  }
  reported_time_ = now + 2 * lookahead;
  return ExpiryBurst{now, reported_time_ + lookahead};
}

bool ExpiryBurstDetector::sample_deadlines(UnixTime start_time, UnixTime last_time) {
  const SlotSummary& total = tables_.get_summary_tree().get_total();
  const uint64_t sample_count =
      std::min(total.unmarked_key_count / kKeysPerSample, kMaxSampleCount);
  if (start_time >= last_time || sample_count < kMinBurstSampleCount ||
      !is_bound_due(total.deadline_bound, last_time)) {
    return false;
  }
  std::vector<UnixTime> deadlines;
  for (uint64_t index = 0; index < sample_count; ++index) {
    collect_deadlines(*tables_.sample_unmarked_entry(random_), start_time, last_time, deadlines);
  }
  std::ranges::sort(deadlines);
  for (size_t index = 0; index + kMinBurstSampleCount <= deadlines.size(); ++index) {
    if (deadlines[index + kMinBurstSampleCount - 1] - deadlines[index] < kBurstDuration) {
      return true;
    }
  }
  return false;
}

}  // namespace slotkv
