#pragma once

#include "util/clock.h"

namespace slotkv {

// Estimates the moments at which a request must leave the proxy to just reach the agents' next
// tick. Holding requests until then fills packets, and delays nothing, because the nodes would not
// read them earlier. All agents tick together, so one estimate serves all links.
//
// Samples are late by unknown delays and never early, so it tracks a low quantile of them.
class TickTracker {
 public:
  // `deadline` is such a moment according to one node.
  void record_deadline(MonotonicTime deadline, Duration interval);
  // Returns the first estimated moment after `now`. Requires a sample.
  MonotonicTime get_next_deadline(MonotonicTime now) const;

  // A request has gone to a node that reads it at once.
  void record_unticked_request(MonotonicTime now) { unticked_request_time_ = now; }
  // While all requests wait for ticks, clients are read only in the half interval before each
  // deadline, so that each read finds more. Returns `now` if they should be read.
  MonotonicTime get_client_time(MonotonicTime now) const;

 private:
  MonotonicTime unticked_request_time_;
  MonotonicTime deadline_;  // A recent one.
  Duration interval_{};
};

}  // namespace slotkv
