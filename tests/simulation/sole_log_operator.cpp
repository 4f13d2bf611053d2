#include "simulation/sole_log_operator.h"

namespace slotkv::simulation {
namespace {

bool holds_sole_log(const ReplicatedLog& log) {
  return log.get_last_position().index != LogIndex{} &&
         log.describe_unavailability().find("only one voter has a log") != std::string::npos;
}

}  // namespace

void SoleLogOperator::run_step() {
  for (Machine& machine : cluster_.get_machines()) {
    if (machine.is_running() && holds_sole_log(machine.get_services().log)) {
      recover_shard(machine);
    }
  }
  schedule_step(1s);
}

void SoleLogOperator::recover_shard(Machine& machine) {
  const Membership* newest = &get_membership(machine);
  for (const Machine* peer : cluster_.get_shard_of(machine).machines) {
    if (peer->is_running() && get_membership(*peer).position > newest->position) {
      newest = &get_membership(*peer);
    }
  }
  if (newest->count_voters() >= Cluster::kFounderCount) {
    return;
  }
  Command command{"CLUSTER", "RECOVER"};
  for (const Member& member : newest->members) {
    command.push_back(format_identifier(member.id));  // So that none is discarded.
  }
  send_admin_command(&machine, command);
}

}  // namespace slotkv::simulation
