#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "util/clock.h"

namespace slotkv {

class Gossip;

// The minimum time between two pushes of one node. A change after a quiet period is pushed at once.
inline constexpr Duration kGossipPushInterval = 20ms;
// A node pushes slot assignments in this many messages per kGossipPushInterval on average, and can
// save up the messages of kGossipBurstPeriod.
inline constexpr int kGossipMessagesPerInterval = 2;
inline constexpr Duration kGossipBurstPeriod = 1s;
// A larger GossipGroup has the message rate of this many nodes.
inline constexpr size_t kMaxGossipRateFactor = 4;

// The Gossip objects of one event loop. They exchange slot assignments in memory, so a message to
// one reaches all, and they share one rate limit. See journal/gossip.md.
class GossipGroup {
 public:
  void add_member(Gossip& member) { members_.push_back(&member); }
  void remove_member(const Gossip& member) { std::erase(members_, &member); }
  const std::vector<Gossip*>& get_members() const { return members_; }

  // Returns whether the burst covers `message_count` messages. Otherwise it is used up.
  // While a reserved turn is pending, the turns use the whole rate.
  bool try_spend_burst(size_t message_count, MonotonicTime now) {
    const MonotonicTime refill_time =
        std::max(burst_refill_time_, now) +
        get_turn_interval() * static_cast<int64_t>(message_count) / kGossipMessagesPerInterval;
    burst_refill_time_ = std::min(refill_time, now + kGossipBurstPeriod);
    return burst_refill_time_ == refill_time && now >= next_turn_time_;
  }
  // Returns the time at which the caller may send kGossipMessagesPerInterval messages.
  MonotonicTime reserve_turn(MonotonicTime now) {
    const MonotonicTime time = std::max(next_turn_time_, now);
    next_turn_time_ = time + get_turn_interval();
    return time;
  }

  // Whether a member has changed the map of another, which must then run.
  void record_shared_change() { has_shared_change_ = true; }
  bool take_shared_change() { return std::exchange(has_shared_change_, false); }

 private:
  Duration get_turn_interval() const {
    return kGossipPushInterval /
           static_cast<int64_t>(std::min(members_.size(), kMaxGossipRateFactor));
  }

  std::vector<Gossip*> members_;
  MonotonicTime burst_refill_time_;  // From then on, a whole burst is available.
  MonotonicTime next_turn_time_;
  bool has_shared_change_ = false;
};

}  // namespace slotkv
