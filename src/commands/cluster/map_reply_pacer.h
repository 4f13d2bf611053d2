#pragma once

#include <algorithm>
#include <utility>

#include "util/clock.h"

namespace slotkv {

// After a failover or a handoff, thousands of clients may request a map of megabytes at once. This
// pauses those requests after each batch that spent time on them, so that other requests overtake
// them. A batch is identified by its start time.
class MapReplyPacer {
 public:
  // Returns whether the batch may write another reply.
  bool admit_reply(MonotonicTime batch_time) {
    const MonotonicTime previous_time = std::exchange(batch_time_, batch_time);
    if (batch_time != previous_time && std::exchange(used_time_, {}) >= kMaxTimePerBatch) {
      // Sending takes longer than writing, so the pause is as long as that whole iteration.
      resume_time_ = previous_time + 2 * std::min(batch_time - previous_time, kMaxIterationTime);
    }
    return batch_time >= resume_time_ && used_time_ < kMaxTimePerBatch;
  }

  void record_reply(Duration write_time) { used_time_ += write_time; }

 private:
  static constexpr Duration kMaxTimePerBatch = 500us;
  static constexpr Duration kMaxIterationTime = 20ms;

  MonotonicTime batch_time_;
  Duration used_time_{};
  MonotonicTime resume_time_;
};

}  // namespace slotkv
