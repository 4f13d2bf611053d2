#pragma once

#include "util/clock.h"

namespace slotkv {

// Estimates the moments at which a request must leave the proxy to just reach a server's next tick.
// Holding requests until then fills packets, and delays nothing, because the server would not read
// them earlier.
//
// Samples are late by unknown delays and never early, so it tracks a low quantile of them.
class TickTracker {
 public:
  // `deadline` is such a moment according to one announcement.
  void record_deadline(MonotonicTime deadline, Duration interval);
  // Returns the first estimated moment after `now`. Requires a sample.
  MonotonicTime get_next_deadline(MonotonicTime now) const;

  void record_request(MonotonicTime now);
  // Whether there are enough requests per tick to hold any. A lone one would only lose the margin.
  bool is_loaded(MonotonicTime now) const { return load_end_time_ > now + 2 * interval_; }
  // While all requests wait for ticks, clients are read only in the half interval before each
  // deadline, so that each read finds more. Returns `now` if they should be read. Requires a
  // sample.
  MonotonicTime get_client_time(MonotonicTime now) const;

 private:
  MonotonicTime load_end_time_;  // When the leaky bucket of requests is empty.
  MonotonicTime deadline_;       // A recent one.
  Duration interval_{};
};

}  // namespace slotkv
