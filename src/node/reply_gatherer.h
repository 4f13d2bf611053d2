#pragma once

#include <algorithm>

#include "util/clock.h"

namespace slotkv {

// Decides when a ticking event loop sends its replies to proxies. They share one send to each proxy
// and one wake-up there, at the moment when the last batch of a tick commits. That may be during
// the next tick. See journal/sends-per-tick.md and journal/commit-path.md.
//
// A `held_time` is the start of the oldest uncommitted batch, or the maximum if there is none.
class ReplyGatherer {
 public:
  void record_tick(MonotonicTime now, Duration interval, MonotonicTime held_time) {
    previous_tick_time_ = tick_time_;
    tick_time_ = now;
    interval_ = interval;
    is_previous_tick_unsent_ = held_time != MonotonicTime::max();
  }
  void record_replies(MonotonicTime now) { reply_time_ = std::min(reply_time_, now); }
  void record_send(MonotonicTime held_time) {
    reply_time_ = MonotonicTime::max();
    is_previous_tick_unsent_ &= held_time < tick_time_;
  }

  bool has_replies() const { return reply_time_ != MonotonicTime::max(); }
  // No reply waits for longer than one interval. Requires has_replies.
  MonotonicTime get_deadline() const { return reply_time_ + interval_; }
  // A batch from before the previous tick shows a slow shard, which must not delay the others.
  bool is_commit_expected(MonotonicTime held_time) const {
    return held_time != MonotonicTime::max() && held_time >= previous_tick_time_ &&
           (held_time < tick_time_ || !is_previous_tick_unsent_);
  }

 private:
  MonotonicTime tick_time_;
  MonotonicTime previous_tick_time_;
  Duration interval_{};
  MonotonicTime reply_time_ = MonotonicTime::max();  // Of the oldest unsent reply.
  bool is_previous_tick_unsent_ = false;
};

}  // namespace slotkv
