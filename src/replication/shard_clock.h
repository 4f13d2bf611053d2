#pragma once

#include <vector>

#include "replication/replication_types.h"
#include "util/clock.h"
#include "util/identifiers.h"

namespace slotkv {

// The shard time. It advances with the monotonic clock. A leader steers it toward the median of the
// members' wall clocks, so that one wrong clock has no effect, and a follower tracks its leader.
class ShardClock {
 public:
  // A member's clocks, read between `request_time` and `receive_time` of the local monotonic clock.
  struct Sample {
    NodeId member_id;
    UnixTime wall_time;
    std::optional<UnixTime> shard_time;  // Absent unless the member is synchronized.
    MonotonicTime request_time;
    MonotonicTime receive_time;
  };

  explicit ShardClock(ClockReading now) : reading_(now), last_report_time_(now.monotonic) {}

  UnixTime get_time() const { return UnixTime(std::chrono::floor<Milliseconds>(time_)); }
  // False until this node has led, or a leader has confirmed its time. Until then the clock may lag
  // by the time that the node was down, or that a report was delayed.
  bool is_synchronized() const { return is_synchronized_; }
  void mark_synchronized() { is_synchronized_ = true; }

  // The shard time plus its known lag behind the leader. Absent while any lag is possible.
  std::optional<UnixTime> estimate_leader_time() const;
  // The time that follow_leader has just taken was read at `request_time` or later.
  void bound_lag(MonotonicTime request_time);

  ClockHealth get_health() const;

  void set_reading(ClockReading now);
  void advance_to(UnixTime time);
  // Takes the time that an established leader reported.
  void follow_leader(UnixTime reported_time);

  void record_sample(const Sample& sample);
  // For a leader that is about to serve. Steps forward to the time of two agreeing wall clocks, or
  // else to that of a synchronized member. Fails if there is neither.
  bool try_synchronize(bool is_sole_voter);
  // Corrects small errors gradually, and steps forward over large ones. Never goes backward. Needs
  // two wall clocks unless `is_sole_voter`.
  void steer_to_median(bool is_sole_voter);

 private:
  struct Median {
    Duration time{};
    size_t clock_count = 0;
    bool has_agreement = false;
  };

  bool is_fresh(const Sample& sample) const;
  Median compute_median() const;

  ClockReading reading_;
  Duration time_{};        // Since the Unix epoch.
  Duration correction_{};  // What remains to be added gradually.
  MonotonicTime last_report_time_;
  bool is_synchronized_ = false;
  std::optional<Duration> max_lag_;  // From the last round trip.
  // What follow_leader has subtracted. Either the leader has slowed down, or its reports take
  // longer.
  Duration suspected_lag_{};
  std::vector<Sample> samples_;
};

}  // namespace slotkv
