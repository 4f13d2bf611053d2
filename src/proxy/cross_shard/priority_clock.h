#pragma once

#include <boost/container/flat_map.hpp>

#include "util/clock.h"
#include "util/identifiers.h"

namespace slotkv {

// Gives transactions the start times that order them in conflicts. It follows the median of the
// shards' clocks, as their votes report them, so that no proxy's own clock favors its clients.
class PriorityClock {
 public:
  // `wall_clock_offset` applies only until the first vote.
  uint64_t convert_to_start_time_us(MonotonicTime time, Duration wall_clock_offset) const {
    return (time.time_since_epoch() + offset_.value_or(wall_clock_offset)) / 1us;
  }
  // Decodes only a sample of the votes.
  void observe_vote(ShardId shard_id, std::string_view encoded_vote, MonotonicTime now);

 private:
  struct Sample {
    Duration offset{};  // Of the shard's time from the monotonic clock.
    MonotonicTime time;
    MonotonicTime next_time = MonotonicTime::min();
  };

  boost::container::flat_map<ShardId, Sample> samples_;
  std::optional<Duration> offset_;
  MonotonicTime next_update_time_ = MonotonicTime::min();
};

}  // namespace slotkv
