#pragma once

#include <map>
#include <vector>

#include "util/clock.h"
#include "util/identifiers.h"

namespace slotkv::simulation {

// How far shard time may be from true time.
struct ClockTolerance {
  Duration ahead = 100ms;
  Duration behind = 100ms;

  bool operator==(const ClockTolerance&) const = default;
};

// The faults of one shard at one instant.
struct ClockConditions {
  bool has_wrong_clock = false;
  bool has_wrong_rate = false;
  bool is_primary_very_slow = false;  // Both of its clocks run below 60% of the true rate.
  Duration one_way_delay{};           // The longest between the primary and a member.
  Duration round_trip{};
  // The primary's time is still confirmed, but it has no round trip to any running member.
  bool is_extrapolating_in_isolation = false;
};

// The tolerances of docs/guide/guarantees.md, each for the shard and time of its conditions only.
class ClockToleranceLog {
 public:
  // Call it after each iteration of a primary.
  void record_conditions(ShardId shard_id, Duration time, const ClockConditions& conditions);
  // Call it after each iteration of a replica whose two clocks run below 80% of the true rate while
  // heartbeats are overdue. `lost_time` is what they have not counted since the last one.
  void record_slow_replica(ShardId shard_id, Duration time, Duration lost_time);
  // For a request from `start_time` to `end_time`. `shard_id` zero stands for any shard.
  ClockTolerance find_tolerance(ShardId shard_id, Duration start_time, Duration end_time,
                                bool is_linearizable = true) const;

 private:
  struct Period {
    Duration start_time{};
    Duration end_time{};
    ClockTolerance tolerance;
    bool is_for_replicas = false;
  };
  struct ShardPeriods {
    Duration record_time{};  // Of the last record_conditions.
    Duration wrong_clock_end_time{};
    Duration wrong_rate_end_time{};
    // The longest delays since the links last could carry a sample.
    Duration one_way_delay{};
    Duration round_trip{};
    std::vector<Period> periods;  // Only those with more than the default tolerance.
  };

  std::map<ShardId, ShardPeriods> shards_;
};

}  // namespace slotkv::simulation
