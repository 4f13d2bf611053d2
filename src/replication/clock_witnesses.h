#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <vector>

#include "replication/clock_messages.h"
#include "util/identifiers.h"

namespace slotkv {

// Bounds of a time since the Unix epoch.
struct TimeInterval {
  Duration earliest{};
  Duration latest{};

  // The times that round down to `time`.
  static TimeInterval from_reading(UnixTime time) {
    return {time.time_since_epoch(), time.time_since_epoch() + 1ms - 1us};
  }

  Duration get_width() const { return latest - earliest; }
  // Zero if the two overlap.
  Duration compute_distance(TimeInterval other) const {
    return std::max({Duration{}, other.earliest - latest, earliest - other.latest});
  }
  Duration clamp(Duration time) const { return std::clamp(time, earliest, latest); }
  TimeInterval operator+(TimeInterval other) const {
    return {earliest + other.earliest, latest + other.latest};
  }
};

// A member's clocks, read between `request_time` and `receive_time` of the local monotonic clock.
struct ClockSample {
  NodeId member_id;
  // Identifies the member's process. Absent if its monotonic times are not comparable.
  std::optional<uint64_t> origin_id = 0;
  UnixTime wall_time;
  ClockReport report;
  MonotonicTime request_time;
  MonotonicTime receive_time;

  Duration get_round_trip() const { return receive_time - request_time; }
  TimeInterval get_age(MonotonicTime now) const { return {now - receive_time, now - request_time}; }
};

// Synchronized wall clocks differ by less than this.
inline constexpr Duration kOrdinarySkew = 50ms;
// Two wall clocks that are further apart confirm no time, unless one of them is refuted.
inline constexpr Duration kMaxWallDisagreement = 80ms;

// One node's clocks at the present time.
struct WitnessClocks {
  TimeInterval wall;
  // The wall clock minus the node's count. At most kOrdinarySkew on a node with correct clocks.
  Duration wall_error{};
};

struct TimeBounds {
  TimeInterval wall;  // Includes a correct wall clock, or lies between two.
  Duration latest{};  // Of the shard time. Within `wall`.
  // Whether `wall` is within kOrdinarySkew and the round trip of every correct wall clock.
  bool has_majority = false;
};

// What the members' clocks show about the present time.
struct ClockEvidence {
  WitnessClocks local;
  std::vector<WitnessClocks> remotes;  // At least one.
  // Of an even number of clocks, every time between the two middle ones is a median.
  TimeInterval wall_median;

  bool matches_remote_wall(Duration time, Duration tolerance) const;
  // Returns nullopt if the evidence fits two true times that are over kMaxWallDisagreement apart.
  // No correct wall clock is before `min_time`.
  std::optional<TimeBounds> bound_time(Duration min_time) const;
};

// Whether a member's clocks count as evidence.
using WitnessFilter = std::function<bool(NodeId)>;

// A leader's latest sample of each member's clocks.
class ClockWitnesses {
 public:
  struct Member {
    ClockSample sample;
    UnixTime receive_wall_time;
    std::optional<UnixTime> receive_shard_time;
    Duration standstill{};      // How far that was ahead of the time that the sample confirmed.
    bool has_majority = false;  // See ClockEcho.
  };

  // A sample counts for `sample_lifetime` after its receipt, by the faster local clock.
  explicit ClockWitnesses(Duration sample_lifetime) : sample_lifetime_(sample_lifetime) {}

  const Member* find_member(NodeId id) const;
  Member& record_sample(const ClockSample& sample, UnixTime wall_time);
  // Makes a sole voter's `time` the answer to the samples that were received at `now`.
  void overrule_samples(MonotonicTime now, UnixTime time);
  // Uses the samples requested at `min_request_time` or later. `count` is the local one.
  ClockEvidence collect_evidence(ClockReading now, Duration count, MonotonicTime min_request_time,
                                 const WitnessFilter& is_witness) const;

 private:
  bool is_recent(const Member& member, ClockReading now, MonotonicTime min_request_time) const {
    return member.sample.request_time >= min_request_time &&
           now.monotonic - member.sample.receive_time <= sample_lifetime_ &&
           now.wall - member.receive_wall_time <= sample_lifetime_;
  }

  Duration sample_lifetime_;
  std::vector<Member> members_;
};

}  // namespace slotkv
