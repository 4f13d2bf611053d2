#pragma once

#include <deque>
#include <optional>

#include "util/clock.h"

namespace slotkv::cli {

// Converts readings of one node's monotonic clock to the local one. Between close samples, the
// error is at most half of the shortest recent round trip, and does not depend on any wall clock.
// In a *gap*, which is any other time, either clock may have had a wrong rate. So there the shard
// clock bounds the result.
class ClockMapping {
 public:
  // The node's clock has shown `node_time` between the local `send_time` and `receive_time`.
  void add_sample(MonotonicTime node_time, MonotonicTime send_time, MonotonicTime receive_time);
  // Whether a gap has ended since the last add_shard_sample.
  bool needs_shard_sample() const { return needs_shard_sample_; }
  // The same as add_sample for the shard clock, with the time since the Unix epoch.
  void add_shard_sample(Duration shard_time, MonotonicTime send_time, MonotonicTime receive_time);
  // All entries until `shard_time`, which was at about `local_time`, have been converted.
  void record_catch_up(UnixTime shard_time, MonotonicTime local_time);

  // Interpolates between the samples around `node_time`. Returns `node_time` if there is none.
  MonotonicTime convert_time(MonotonicTime node_time) const;
  // The same for an entry that has `shard_time`, within the bounds of the shard clock. Returns
  // nothing if the local clock has been wrong in its gap. Takes the entries in their order.
  std::optional<MonotonicTime> convert_commit_time(MonotonicTime node_time, UnixTime shard_time);

 private:
  // Bounds of the local time minus that of another clock.
  struct OffsetBounds {
    Duration min;
    Duration max;

    Duration get_middle() const { return min + (max - min) / 2; }
  };

  // What is known about the time between a sample and the previous one.
  enum class IntervalKind : uint8_t { kShort, kGapWithEqualRates, kUnverifiedGap };

  struct Sample {
    MonotonicTime node_time;
    OffsetBounds offset;
    IntervalKind interval_kind = IntervalKind::kUnverifiedGap;
  };

  std::deque<Sample> samples_;  // Ascending.
  bool needs_shard_sample_ = false;
  std::optional<OffsetBounds> shard_offset_;  // After the last gap.
  std::optional<Duration> catch_up_shard_offset_;
};

}  // namespace slotkv::cli
