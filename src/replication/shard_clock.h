#pragma once

#include <map>
#include <optional>

#include "replication/clock_rate_monitor.h"
#include "replication/clock_witnesses.h"
#include "replication/late_echo_table.h"
#include "replication/missed_pause_detector.h"
#include "replication/replication_types.h"

namespace slotkv {

// The shard time, which no node's clocks can move alone.
//
// Invariant: while at most one member has wrong clocks, a leader runs requests only at a time that
// it has extrapolated for at most two heartbeats from a confirmed one. A confirmed time is, apart
// from the round trip, at most kOrdinarySkew ahead of a correct wall clock, and at most
// kMaxWallDisagreement behind. ClockEvidence::bound_time alone decides this, from the present
// samples. If they do not suffice, the leader waits. A follower learns bounds from round trips.
//
// Each node also keeps a count: the time by its monotonic clock, since a majority last confirmed
// it. Nothing else that a peer says changes it, so it can show which of two wall clocks is wrong.
//
// A gap between two readings is either a pause or a clock step, and only another node can tell
// which. So the shard time omits a gap until a round trip that began after it has completed.
class ShardClock {
 public:
  ShardClock(ClockReading now, Duration heartbeat_interval);

  void set_reading(ClockReading now);
  // `time` is that of a log entry.
  void advance_to(UnixTime time);

  UnixTime get_time() const { return UnixTime(std::chrono::floor<Milliseconds>(time_)); }
  // Whether this node has learned the time from a round trip, and has seen no gap since.
  bool is_synchronized() const { return is_synchronized_; }
  ClockHealth get_health() const;

  // For a follower.

  // The latest time that a leader is known to have reached. It depends on no local clock.
  UnixTime get_lower_bound() const { return witnesses_ ? get_time() : lower_bound_; }
  // A time that no leader has passed, provided that either local clock runs at 80% of the true rate
  // or more, or that the leader's messages arrive as punctually as before.
  std::optional<UnixTime> compute_upper_bound() const;
  // Whether get_time has so little extrapolation that it is within about 100 ms of the leader's
  // time, provided that either local clock is correct or both run at 80% to 125% of the true rate.
  bool is_estimate_recent() const;
  ClockReport make_report() const;
  // Takes the time that an established leader reported, and its echo for this process, if any.
  void follow_leader(UnixTime reported_time, const std::optional<ClockEcho>& echo);
  // The leader gives no echo while it disputes the time, and the local clocks may be the wrong
  // ones. Until the next echo, the time follows the leader's reports and has no upper bound.
  void follow_dispute();

  // For a leader.

  void begin_leading();
  void end_leading();
  // False at the start of a term, after a gap, and after two heartbeats without a sample. The time
  // then stands still until a sample confirms it.
  bool is_confirmed() const { return is_confirmed_; }
  // Whether the samples since then have not sufficed. See also follow_dispute.
  bool is_disputed() const { return is_disputed_; }
  bool is_too_slow_to_lead() const { return rate_.is_too_slow_to_lead(); }
  // The sample of a member that is no witness changes no time, and only gets an echo.
  void record_sample(
      const ClockSample& sample, const WitnessFilter& is_witness = [](NodeId) { return true; });
  // Each begins a gap if the member's message suggests a pause that no local clock has counted.
  void record_wall_time(NodeId member_id, UnixTime wall_time);
  void record_pre_vote(NodeId member_id);
  // Requests may have run at an outdated time, so the leader must acknowledge none.
  bool is_pause_suspected() const { return pause_state_ != PauseState::kNone; }
  // The samples have confirmed that suspicion. It lasts until the end of the term.
  bool has_missed_pause() const { return pause_state_ == PauseState::kMissed; }
  // Whether a member's `wall_time` shows that the local heartbeat timer is late.
  bool is_sample_overdue(NodeId member_id, UnixTime wall_time) const;
  // For a sole voter, which takes the earlier of its own two clocks.
  void confirm_locally();
  std::optional<ClockEcho> make_echo(NodeId member_id, uint64_t origin_id) const;

 private:
  enum class PauseState : uint8_t { kNone, kSuspected, kMissed };

  void suspect_pause();
  // `last` has the same member's previous sample, if any.
  bool is_sample_useful(const ClockSample& sample, const ClockWitnesses::Member* last) const;
  bool verify_round_trip(const ClockSample& sample);
  // Returns false while `wall_median` is ahead of both local clocks and needs another sample.
  bool verify_forward_step(const ClockSample& sample, Duration wall_median);
  std::optional<Duration> select_time(const ClockEvidence& evidence, TimeInterval bounds) const;
  // `possible_lag` is how far `time` may be behind a correct wall clock, apart from the round trip.
  void confirm_time(Duration time, Duration possible_lag = {});
  void adopt_echo(const ClockEcho& echo);
  // A very fast clock shows a gap at every reading, so only reports keep `time_` current.
  bool is_tracking_time() const { return is_synchronized_ || rate_.is_faulty(); }
  void begin_gap();
  void correct_count(TimeInterval bounds);

  const Duration max_heartbeat_gap_;
  ClockReading reading_;
  MonotonicTime gap_end_time_;
  Duration time_{};  // Since the Unix epoch.
  // The time by the local monotonic clock, gaps included. Absent until this process learns it.
  std::optional<Duration> estimate_;
  Duration count_;  // Starts at the wall clock.
  bool is_synchronized_ = false;
  ClockRateMonitor rate_;

  UnixTime lower_bound_;
  std::optional<ClockEcho> echo_;

  std::optional<ClockWitnesses> witnesses_;       // Present while this node leads.
  std::optional<ClockSample> first_step_sample_;  // The first one that called for a forward step.
  // Each member's first delayed sample since its last prompt one, while the time is unconfirmed.
  std::map<NodeId, MonotonicTime> first_delayed_sample_times_;
  LateEchoTable late_echoes_;
  // How far `time_` is ahead of `estimate_` because it cannot go backward. Shrinks gradually.
  Duration excess_{};
  ClockReading confirmation_reading_;
  // How far the wall clock may gain on the monotonic one before the confirmation ends.
  Duration max_wall_gain_ = kMaxWallDisagreement;
  bool is_confirmed_ = false;
  bool has_majority_ = false;  // Of the last confirmation. See ClockEcho.
  bool was_confirmed_in_term_ = false;
  bool is_disputed_ = false;
  MissedPauseDetector pause_detector_;
  PauseState pause_state_ = PauseState::kNone;
};

}  // namespace slotkv
