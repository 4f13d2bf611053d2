#pragma once

#include <algorithm>

#include "util/byte_size.h"
#include "util/clock.h"

namespace slotkv {

// While a copier is behind, a write of this size is rolled back and waits, even if its connection
// is new or one of a large pool, and so has not been recognized as a heavy writer.
inline constexpr size_t kMinHeavyWriteBytes = 16 * kKiB;

// Recognizes a connection whose writes can make a checkpoint, snapshot, migration or backup fall
// behind. It is a leaky bucket that drains 8 MB of effects per second.
class WriteMeter {
 public:
  // Reports a turn that has written. Slow requests count by their duration too, because a small
  // effect, such as a COPY, can cost a copier as much as a large one.
  void record_turn(size_t effect_bytes, size_t request_count, Duration duration,
                   MonotonicTime now) {
    const bool is_slow = duration >= kSlowRequestDuration * static_cast<int64_t>(request_count);
    const Duration cost = Duration(effect_bytes / kBytesPerMicrosecond) +
                          (is_slow ? kSlowTimeWeight * duration : Duration{});
    drain_time_ = std::min(std::max(drain_time_, now) + cost, now + kMaxDrainDuration);
  }
  bool is_heavy(MonotonicTime now) const { return drain_time_ > now + kBurstDuration; }

 private:
  static constexpr size_t kBytesPerMicrosecond = 8;
  static constexpr Duration kSlowRequestDuration = 200us;
  static constexpr int kSlowTimeWeight = 16;
  static constexpr Duration kBurstDuration = 10ms;
  static constexpr Duration kMaxDrainDuration = 10s;

  MonotonicTime drain_time_;
};

}  // namespace slotkv
