#pragma once

#include "health/disk_health_monitor.h"
#include "health/primary_selection.h"
#include "health/slow_member_detector.h"
#include "replication/local_log.h"
#include "replication/shard_messenger.h"

namespace slotkv {

class RaftLeader;

// Feeds a node's SlowMemberDetector with its samples, and carries the reports between the members.
// Runs in every role, so a new primary already knows the verdicts.
class HealthExchange {
 public:
  HealthExchange(const ObserverClock& clock, const LocalLog& log, ShardMessenger& messenger,
                 const DiskHealthMonitor& disk_health)
      : clock_(clock), log_(log), messenger_(messenger), disk_health_(disk_health) {}

  void set_policy(const HealthPolicy& policy) { policy_ = policy; }
  void set_advice(PlacementAdvice advice) { advice_ = std::move(advice); }
  void set_loop_delays(const LoopDelays& delays) { loop_delays_ = delays; }
  void count_move(PrimaryMoveReason reason) { ++move_counts_[static_cast<size_t>(reason)]; }

  const SlowMemberDetector& get_detector() const { return detector_; }
  const PlacementAdvice& get_advice() const { return advice_; }
  const PrimaryMoveCounts& get_move_counts() const { return move_counts_; }
  // At most Impairment::kDraining. A hold-off bars a successor, but deposes no primary.
  Impairment get_impairment(NodeId id, bool is_primary = false) const;

  void handle_report(const ReplicationHeader& header, const HealthReport& report);
  void handle_busy_member(const Endpoint& endpoint);
  bool is_sample_due() const { return clock_.get_time() >= sample_time_; }
  // `leader` is null unless this node leads, and `primary` if no primary is known.
  void take_sample(RaftLeader* leader, const Member* primary);
  MonotonicTime get_next_wakeup() const {
    return detector_.is_exchanging_reports() ? sample_time_ : MonotonicTime::max();
  }

 private:
  LocalDelays measure_local_delays();

  const ObserverClock& clock_;
  const LocalLog& log_;
  ShardMessenger& messenger_;
  const DiskHealthMonitor& disk_health_;
  HealthPolicy policy_;
  PlacementAdvice advice_;
  LoopDelays loop_delays_;
  Duration last_sync_delay_{};
  Duration explained_sync_delay_{};  // The longest iteration since last_sync_delay_ changed.
  PrimaryMoveCounts move_counts_{};
  SlowMemberDetector detector_{clock_, policy_};
  MonotonicTime sample_time_ = MonotonicTime::min();
};

}  // namespace slotkv
