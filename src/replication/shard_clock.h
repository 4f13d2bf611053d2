#pragma once

#include <vector>

#include "util/clock.h"
#include "util/identifiers.h"

namespace slotkv {

// The shard time. It advances with the monotonic clock. A leader steers it toward the median of the
// members' wall clocks, so that one wrong clock has no effect, and a follower tracks its leader.
class ShardClock {
 public:
  explicit ShardClock(ClockReading now) : reading_(now), last_report_time_(now.monotonic) {}

  UnixTime get_time() const { return UnixTime(std::chrono::floor<Milliseconds>(time_)); }
  // False until the clock has followed or been an established leader's. Until then it lags by the
  // time that the shard was down.
  bool is_synchronized() const { return is_synchronized_; }

  void set_reading(ClockReading now);
  void advance_to(UnixTime time);
  // Takes the time that an established leader reported.
  void follow_leader(UnixTime reported_time);

  void record_wall_time(NodeId member_id, UnixTime wall_time);
  // Whether a second wall clock agrees with the median.
  bool has_agreement() const;
  // Corrects small errors gradually, and steps forward over large ones. Never goes backward. Needs
  // two wall clocks unless `is_sole_voter`.
  void steer_to_median(bool is_sole_voter);
  // Steps forward over an error of any size. For a leader that is about to serve.
  void step_to_median(bool is_sole_voter);

 private:
  struct WallSample {
    NodeId member_id;
    UnixTime wall_time;
    MonotonicTime receive_time;
  };
  struct Median {
    Duration time{};
    size_t clock_count = 0;
    bool has_agreement = false;
  };

  Median compute_median() const;

  ClockReading reading_;
  Duration time_{};        // Since the Unix epoch.
  Duration correction_{};  // What remains to be added gradually.
  MonotonicTime last_report_time_;
  bool is_synchronized_ = false;
  std::vector<WallSample> samples_;
};

}  // namespace slotkv
