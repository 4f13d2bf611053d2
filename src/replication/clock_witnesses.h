#pragma once

#include <algorithm>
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
  Duration clamp(Duration time) const { return std::clamp(time, earliest, latest); }
  TimeInterval clamp(TimeInterval other) const {
    return {clamp(other.earliest), clamp(other.latest)};
  }
  TimeInterval operator+(TimeInterval other) const {
    return {earliest + other.earliest, latest + other.latest};
  }
  TimeInterval operator-(TimeInterval other) const {
    return {earliest - other.latest, latest - other.earliest};
  }
};

// A member's clocks, read between `request_time` and `receive_time` of the local monotonic clock.
struct ClockSample {
  NodeId member_id;
  // Monotonic times are comparable only while this is present and stays the same.
  std::optional<uint64_t> origin_id = 0;
  UnixTime wall_time;
  ClockReport report;
  bool is_synchronized = false;  // See ShardClock::is_synchronized.
  MonotonicTime request_time;
  MonotonicTime receive_time;

  Duration get_round_trip() const { return receive_time - request_time; }
  TimeInterval get_age(MonotonicTime now) const { return {now - receive_time, now - request_time}; }
};

// What the members' clocks show about the present time.
struct ClockEvidence {
  struct Witness {
    TimeInterval time;  // By its monotonic clock, within `wall_median`.
    UnixTime confirmed_time;
    bool is_synchronized = false;
    bool is_rate_faulty = false;
    std::optional<UnixTime> estimate;  // The member's own, which its last echo has corrected.
  };

  // Of an even number of clocks, every time between the two middle ones is a median.
  TimeInterval wall_median;
  TimeInterval earlier_middle_clock;
  std::vector<TimeInterval> remote_wall_clocks;
  std::optional<Witness> witness;  // The latest, and if possible one without a faulty rate.

  bool matches_remote_wall(Duration time, Duration tolerance) const;
};

// A leader's latest sample of each member's clocks.
class ClockWitnesses {
 public:
  struct Member {
    ClockSample sample;
    // The time at which it took the sample, by its monotonic clock.
    std::optional<TimeInterval> sample_time;
    std::optional<UnixTime> receive_shard_time;
    Duration standstill{};  // How far that was ahead of the time that the sample confirmed.
  };

  // A sample counts for `sample_lifetime` after its receipt.
  explicit ClockWitnesses(Duration sample_lifetime) : sample_lifetime_(sample_lifetime) {}

  const Member* find_member(NodeId id) const;
  // `known_time` is the present time, unless the leader is unsure of it.
  Member& record_sample(const ClockSample& sample, std::optional<Duration> known_time);
  // Uses the samples requested at `min_request_time` or later. The result has no witness yet.
  ClockEvidence compare_wall_clocks(ClockReading now, MonotonicTime min_request_time) const;
  // Also moves the times of those samples' monotonic clocks into `wall_median`.
  std::optional<ClockEvidence::Witness> select_witness(ClockReading now,
                                                       MonotonicTime min_request_time,
                                                       TimeInterval wall_median);

 private:
  bool is_recent(const ClockSample& sample, ClockReading now,
                 MonotonicTime min_request_time) const {
    return sample.request_time >= min_request_time &&
           now.monotonic - sample.receive_time <= sample_lifetime_;
  }

  Duration sample_lifetime_;
  std::vector<Member> members_;
};

}  // namespace slotkv
