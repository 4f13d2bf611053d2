#pragma once

#include <map>
#include <set>
#include <string>

#include "health/health_policy.h"
#include "health/hold_off.h"
#include "placement/slow_host_history.h"
#include "replication/replicated_log.h"
#include "topology/cluster_map.h"

namespace slotkv {

// Tells a shard's primary what only the cluster map shows: which members drain, which are on a slow
// host, and where the primary should be so that the hosts of the primary zone, or else all hosts,
// have equally many.
class PlacementAdvisor {
 public:
  PlacementAdvisor(const HealthPolicy& policy, const std::string& primary_zone, ReplicatedLog& log,
                   const ClusterMap& cluster_map)
      : policy_(policy), primary_zone_(primary_zone), log_(log), cluster_map_(cluster_map) {}

  bool is_update_due() const {
    return log_.get_running_time() >= update_time_ || log_.get_term() != term_.term;
  }
  // `has_running_job` postpones a move for balance, which would interrupt a transfer or a backup.
  void update_advice(bool has_running_job);

  // Whether clients should stop reading from `replica`.
  bool should_withdraw(const NodeRecord& replica) const;
  // See ShardRecord::is_primary_movable.
  bool is_primary_movable() const;
  bool is_balance_postponed() const;  // See SlowHostHistory.

 private:
  struct TermState {
    Term term;
    MonotonicTime start_time;
    MonotonicTime plan_time;  // Of the next plan.
    uint64_t planned_shard_version = 0;
    std::string planned_zone;
    NodeId planned_primary_id;  // Zero if this node should stay.
    MonotonicTime plan_change_time;
    NodeId successor_id;
    bool has_excess_primaries = false;  // On this host, which makes the planned move urgent.
  };

  void record_outages(const ShardRecord& shard, MonotonicTime now);
  void update_plan(const ShardRecord& shard, MonotonicTime now);
  bool is_balance_move_due(MonotonicTime now) const;

  struct MemberOutages {
    MonotonicTime last_up_time = MonotonicTime::max();
    HoldOff hold_off;
  };

  const HealthPolicy& policy_;
  const std::string& primary_zone_;
  ReplicatedLog& log_;
  const ClusterMap& cluster_map_;
  MonotonicTime update_time_ = MonotonicTime::min();
  TermState term_;
  uint64_t shard_version_ = 0;  // From which slow_hosts_ was computed.
  std::set<std::string> slow_hosts_;
  SlowHostHistory slow_host_history_;
  std::map<NodeId, MemberOutages> outages_;
};

}  // namespace slotkv
