#include "proxy/cross_shard/priority_clock.h"

#include <algorithm>

#include "transaction/vote.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Duration kSampleInterval = 50ms;
// A vote's delay lowers its offset, so the highest one counts for this long.
constexpr Duration kPeakDuration = 1s;
constexpr Duration kMaxSampleAge = 60s;

}  // namespace

void PriorityClock::observe_vote(ShardId shard_id, std::string_view encoded_vote,
                                 MonotonicTime now) {
  if (const auto known = samples_.find(shard_id);
      known != samples_.end() && now < known->second.next_time) [[likely]] {
    return;
  }
  const std::optional<Vote> vote = decode_value<Vote>(encoded_vote);
  if (!vote || !vote->rules) {  // A node of 0.4.0 reports no time.
    return;
  }
  const Duration offset = vote->rules->time.time_since_epoch() - now.time_since_epoch();
  const auto [position, is_new] = samples_.try_emplace(shard_id);
  if (Sample& sample = position->second;
      is_new || offset >= sample.offset || now >= sample.time + kPeakDuration) {
    sample = {offset, now};
  }
  position->second.next_time = now + kSampleInterval;
  if (now < next_update_time_) {
    return;
  }
  next_update_time_ = now + kSampleInterval;
  std::vector<Duration> offsets;
  for (auto entry = samples_.begin(); entry != samples_.end();) {
    if (now >= entry->second.time + kMaxSampleAge) {
      entry = samples_.erase(entry);
    } else {
      offsets.push_back(entry++->second.offset);
    }
  }
  const auto median = offsets.begin() + std::ssize(offsets) / 2;
  std::ranges::nth_element(offsets, median);
  offset_ = *median;
}

}  // namespace slotkv
