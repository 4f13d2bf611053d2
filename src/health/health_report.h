#pragma once

// What the members of a shard tell each other while any of them sees a delay. The order of the
// fields is part of the peer format.

#include <vector>

#include "util/clock.h"
#include "util/identifiers.h"

namespace slotkv {

// The time between two samples of a node's delays, and between two of its reports.
inline constexpr Duration kHealthSampleInterval = 50ms;

// See LoopDelayMeter.
struct LoopDelays {
  Duration longest_iteration{};
  Duration scheduling_delay{};
};

// What a node measures about itself.
struct LocalDelays {
  Duration sync_delay{};
  LoopDelays loop;
};

// The part of a round trip that the work of neither end explains.
struct LinkDelays {
  Duration present{};
  Duration
      peak{};  // Of the last 800 ms. A lossy link with little traffic is fast most of the time.

  bool is_valid() const { return is_in_time_range(present) && is_in_time_range(peak); }
};

struct MemberObservation {
  NodeId id;
  LinkDelays link_delays;
  bool is_slow = false;  // Includes the hold-off.
  bool is_still_slow = false;
};

struct HealthReport {
  MonotonicTime send_time;
  // The recipient's last send_time, plus at most one kHealthSampleInterval since its arrival. So a
  // stall in either direction lengthens the round trip.
  MonotonicTime echo_time;
  LocalDelays delays;
  std::vector<MemberObservation> observations;
  bool requests_reports = false;

  bool is_valid() const;
};

}  // namespace slotkv
