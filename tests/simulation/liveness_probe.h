#pragma once

#include <map>

#include "simulation/actor.h"

namespace slotkv::simulation {

// Writes to each of `slots` about 15 times per second, through a random node and its redirects.
// Reports a violation if a slot acknowledges no write for longer than the bound of the last fault.
class LivenessProbe final : public Actor {
 public:
  // While one node, or one link between members of a shard, is faulty.
  static constexpr Duration kMaxFailoverOutage = 2s;
  // While a node's event loop is blocked, which its watchdog first reports as being busy.
  static constexpr Duration kMaxBlockedLoopOutage = 4s;
  // While one link between shards is broken, or nothing is.
  static constexpr Duration kMaxHandoffOutage = 1s;

  LivenessProbe(Cluster& cluster, Duration end_time, const std::vector<Slot>& slots);

  void begin_fault(std::string description, Duration max_outage);
  // Whether every slot has acknowledged a write that was sent after `time`.
  bool has_served_since(Duration time) const;
  Duration get_longest_outage() const { return longest_outage_; }

 private:
  struct LastWrite {
    Duration send_time{};
    Duration reply_time{};
  };

  void run_step() override;
  void check_outage(Slot slot, LastWrite& last_write);

  std::map<Slot, LastWrite> last_writes_;
  std::string fault_description_ = "none";
  Duration max_outage_ = kMaxHandoffOutage;
  Duration longest_outage_{};
};

}  // namespace slotkv::simulation
