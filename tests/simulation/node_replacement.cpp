#include "simulation/node_replacement.h"

#include "util/log.h"

namespace slotkv::simulation {

NodeReplacement::NodeReplacement(Cluster& cluster, Duration end_time, const Shard& shard,
                                 bool uses_separate_steps)
    : Actor(cluster, end_time),
      shard_(shard),
      uses_separate_steps_(uses_separate_steps),
      old_machine_(*shard.machines[random_.draw_below(Cluster::kFounderCount)]),
      new_machine_(*shard.machines.back()),
      old_id_(old_machine_.get_services().log.get_node_id()),
      start_time_(world_.draw_duration(world_.get_elapsed(), end_time - 2s)) {}

Status NodeReplacement::check_completion() const {
  const Membership& membership = get_membership(*Cluster::find_primary(shard_));
  if (!uses_separate_steps_ && (membership.members.size() != Cluster::kFounderCount ||
                                membership.count_voters() != Cluster::kFounderCount)) {
    return make_error("shard {} has not finished a replacement: member_count={} voter_count={}",
                      shard_.id.value, membership.members.size(), membership.count_voters());
  }
  return {};
}

bool NodeReplacement::has_replaced_node() const {
  const Machine* primary = Cluster::find_primary(shard_);
  return primary != nullptr && get_membership(*primary).find_member(old_id_) == nullptr &&
         get_membership(*primary).count_voters() == Cluster::kFounderCount;
}

void NodeReplacement::run_step() {
  if (has_replaced_node()) {
    return;
  }
  Machine* primary = Cluster::find_primary(shard_);
  if (world_.get_elapsed() < start_time_ || primary == nullptr) {
    return schedule_step(100ms);
  }
  new_machine_.start_process();
  if (new_machine_.is_running()) {
    send_admin_command(primary, select_command(get_membership(*primary)));
  }
  if (random_.draw_boolean(0.1)) {
    return log_info("operator: the replacement of {} dies", old_machine_.get_name());
  }
  schedule_step(random_.draw_boolean(0.5) ? 20ms : 500ms);
}

Command NodeReplacement::select_command(const Membership& membership) const {
  if (!uses_separate_steps_) {
    return append_identity({"CLUSTER", "REPLACEMEMBER", format_identifier(old_id_)}, new_machine_);
  }
  const Member* added = find_member_at(membership, new_machine_);
  if (added == nullptr) {
    return append_identity({"CLUSTER", "ADDLEARNER"}, new_machine_);
  }
  return membership.find_member(old_id_) != nullptr
             ? Command{"CLUSTER", "REMOVEMEMBER", format_identifier(old_id_)}
             : Command{"CLUSTER", "PROMOTELEARNER", format_identifier(added->id)};
}

}  // namespace slotkv::simulation
