#include "node/placement_advisor.h"

#include "health/primary_selection.h"
#include "placement/primary_placement.h"

namespace slotkv {
namespace {

constexpr Duration kUpdateInterval = 40ms;
constexpr Duration kPlanInterval = 500ms;
// The primaries' copies of the map agree once a plan has stood for this time.
constexpr Duration kMinPlanAge = 1s;
// A new primary reports a member as down until its first reply.
constexpr Duration kMinOutage = 200ms;
constexpr Duration kOperatorChoiceLifetime = 600s;

}  // namespace

bool PlacementAdvisor::should_withdraw(const NodeRecord& replica) const {
  return replica.profile.is_draining ||
         (policy_.evicts_slow_hosts &&
          (replica.is_slow || slow_hosts_.contains(replica.get_host())));
}

bool PlacementAdvisor::is_primary_movable() const {
  return policy_.balances_primaries &&
         !(log_.was_term_requested() &&
           log_.get_running_time() - term_.start_time < kOperatorChoiceLifetime);
}

// Runs in every role, so that a later primary knows the relapses too.
void PlacementAdvisor::record_outages(const ShardRecord& shard, MonotonicTime now) {
  std::erase_if(outages_, [&](const auto& entry) { return !shard.find_node(entry.first); });
  for (const NodeRecord& node : shard.nodes) {
    MemberOutages& outages = outages_[node.id];
    if (node.is_up() || node.profile.is_draining) {  // A planned restart is no fault.
      outages.last_up_time = now;
    } else if (now - kMinOutage >= outages.last_up_time) {
      outages.hold_off.record_fault(now, policy_.balance_delay);
    }
  }
}

// A primary that should stay plans for the loss of its host, so that the host's primaries spread
// evenly if they must leave before the map shows the reason.
void PlacementAdvisor::update_plan(const ShardRecord& shard, MonotonicTime now) {
  if (now < term_.plan_time || (term_.planned_shard_version == cluster_map_.get_shard_version() &&
                                term_.planned_zone == primary_zone_)) {
    return;
  }
  term_.plan_time = now + kPlanInterval;
  term_.planned_shard_version = cluster_map_.get_shard_version();
  term_.planned_zone = primary_zone_;
  const NodeId planned_id = plan_primary_moves(cluster_map_, slow_hosts_, primary_zone_)[shard.id];
  if (std::exchange(term_.planned_primary_id, planned_id) != planned_id) {
    term_.plan_change_time = now;
  }
  term_.successor_id = planned_id;
  term_.has_excess_primaries =
      planned_id && has_excess_primaries(cluster_map_, shard.get_primary().get_host());
  if (!planned_id) {
    std::set<std::string> excluded_hosts = slow_hosts_;
    excluded_hosts.insert(shard.get_primary().get_host());
    term_.successor_id = plan_primary_moves(cluster_map_, excluded_hosts, primary_zone_)[shard.id];
  }
}

bool PlacementAdvisor::is_balance_postponed() const {
  const ShardRecord* shard = cluster_map_.find_shard(log_.get_shard_id());
  const NodeRecord* target =
      shard != nullptr ? shard->find_node(term_.planned_primary_id) : nullptr;
  return target != nullptr && !term_.has_excess_primaries &&
         slow_host_history_.is_relapse_likely(target->get_host(), log_.get_running_time(),
                                              policy_.balance_delay);
}

bool PlacementAdvisor::is_balance_move_due(MonotonicTime now) const {
  const auto outages = outages_.find(term_.planned_primary_id);
  return is_primary_movable() && now - term_.start_time >= policy_.balance_delay &&
         now - term_.plan_change_time >= kMinPlanAge && outages != outages_.end() &&
         !outages->second.hold_off.is_active(now) && !log_.get_committed_membership().replacement &&
         !is_balance_postponed();
}

void PlacementAdvisor::update_advice(bool has_running_job) {
  const MonotonicTime now = log_.get_running_time();
  update_time_ = now + kUpdateInterval;
  log_.set_health_policy(policy_);
  if (term_.term != log_.get_term()) {
    term_ = {.term = log_.get_term(), .start_time = now, .plan_time = now};
  }
  const ShardRecord* shard = cluster_map_.find_shard(log_.get_shard_id());
  if (shard == nullptr) {
    return;
  }
  record_outages(*shard, now);
  if (!policy_.evicts_slow_hosts) {
    shard_version_ = 0;
    slow_hosts_.clear();
    slow_host_history_ = {};
  } else if (std::exchange(shard_version_, cluster_map_.get_shard_version()) !=
             cluster_map_.get_shard_version()) {
    slow_hosts_ = list_slow_hosts(cluster_map_);
    slow_host_history_.record_map(cluster_map_, now);
  }
  if (log_.get_serving_role() == ServingRole::kPrimary && shard->primary_id == log_.get_node_id()) {
    update_plan(*shard, now);
  }
  PlacementAdvice advice{.successor_id = term_.successor_id,
                         .should_balance = !has_running_job && is_balance_move_due(now)};
  for (const NodeRecord& node : shard->nodes) {
    if (node.profile.is_draining) {
      advice.draining_ids.push_back(node.id);
    }
    if (slow_hosts_.contains(node.get_host())) {
      advice.slow_host_ids.push_back(node.id);
    }
  }
  log_.set_placement_advice(std::move(advice));
}

}  // namespace slotkv
