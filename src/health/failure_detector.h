#pragma once

#include <algorithm>

#include "health/observer_clock.h"
#include "health/response_timeout.h"

namespace slotkv {

// Judges one peer by its silence. A leader has one for each member, and a follower one for its
// leader. Every verdict is a function of the samples and of `clock`, which must outlive it.
//
// The timeout follows the round trips, so a slow link is not a failure. Each verdict needs as much
// silence as a mistake would cost: sending less to a peer is cheap, and stepping down is not. No
// verdict affects safety. See journal/failure-detection.md.
class FailureDetector {
 public:
  // The silence starts now.
  FailureDetector(const ObserverClock& clock, Duration heartbeat_interval, Duration min_timeout);

  // Samples.

  // A busy signal or a part of a message: the peer is alive, but its answer is delayed.
  void record_activity() { last_activity_time_ = clock_.get_time(); }
  void record_message() {
    record_activity();
    is_disconnected_ = false;
  }
  void record_disconnect() { is_disconnected_ = true; }
  // Call it before a sample that ends a silence through which the peer was alive. After a long one,
  // the timeout is longer for a while, since congestion and loss recur.
  void record_stall() {
    if (2 * get_silence() > min_timeout_) {
      stall_expiry_time_ = clock_.get_time() + kStallLifetime;
    }
  }
  void record_round_trip(Duration round_trip);
  // The peer's own timeout for this link, which covers its overload and the round trips it sees.
  void set_peer_timeout(Duration timeout) { peer_timeout_ = timeout; }

  // Verdicts.

  Duration get_silence() const { return clock_.get_time() - last_activity_time_; }
  Duration get_smoothed_round_trip() const { return smoothed_round_trip_; }
  // The silence of a leader that starts an election.
  Duration get_timeout() const {
    const Duration timeout = std::max(timeout_, get_min_timeout());
    return std::max(peer_timeout_, extend_election_timeout(timeout));
  }
  Duration get_response_timeout() const {
    return std::max(peer_timeout_, clock_.extend_timeout(std::max(timeout_, kMinResponseTimeout)));
  }
  // The last round trip, or the time for which a reply is overdue. Zero once the peer is down.
  Duration get_reply_delay() const {
    return is_disconnected_ || is_down()
               ? Duration{}
               : std::max(last_round_trip_, get_silence() - heartbeat_interval_);
  }
  // Whether the link was reset after the last message.
  bool is_disconnected() const { return is_disconnected_; }
  // Whether no other observer can have timed out, even one that missed the last heartbeat.
  bool has_recent_activity() const {
    return get_silence() < extend_election_timeout(get_min_timeout()) - heartbeat_interval_;
  }
  bool is_responsive() const { return !is_disconnected_ && get_silence() < get_response_timeout(); }
  // Ignores a reset link, because a live peer reconnects.
  bool is_down() const { return get_silence() >= kTimeoutsUntilDown * get_response_timeout(); }

 private:
  static constexpr int kTimeoutsUntilDown = 2;
  static constexpr Duration kStallLifetime = 5s;

  // A killed process resets its links only after it has freed its memory, which can take seconds on
  // an overloaded machine. The limit lets the election end within a second all the same.
  Duration extend_election_timeout(Duration timeout) const {
    constexpr Duration kMaxExtendedTimeout = 650ms;
    return std::max(timeout, std::min(clock_.extend_timeout(timeout), kMaxExtendedTimeout));
  }
  Duration get_min_timeout() const {
    return clock_.get_time() < stall_expiry_time_ ? std::max(min_timeout_, kMinResponseTimeout)
                                                  : min_timeout_;
  }

  const ObserverClock& clock_;
  Duration heartbeat_interval_;
  Duration min_timeout_;
  Duration timeout_;  // Before the extension.
  Duration peer_timeout_{};
  MonotonicTime stall_expiry_time_;
  Duration last_round_trip_{};
  Duration smoothed_round_trip_{};
  MonotonicTime last_activity_time_;
  bool is_disconnected_ = false;
};

}  // namespace slotkv
