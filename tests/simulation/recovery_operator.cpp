#include "simulation/recovery_operator.h"

#include <algorithm>

namespace slotkv::simulation {

void RecoveryOperator::run_step() {
  for (Machine& machine : cluster_.get_machines()) {
    if (machine.is_running() && !machine.is_serving()) {
      assist_node(machine);
    }
  }
  schedule_step(1s);
}

const Membership& RecoveryOperator::find_newest_membership(const Machine& machine) const {
  const Membership* newest = &get_membership(machine);
  for (const Machine* peer : cluster_.get_shard_of(machine).machines) {
    if (peer->is_running() && get_membership(*peer).position > newest->position) {
      newest = &get_membership(*peer);
    }
  }
  return *newest;
}

void RecoveryOperator::assist_node(Machine& machine) {
  const ReplicatedLog& log = machine.get_services().log;
  const auto has_reason = [reason = log.describe_unavailability()](std::string_view text) {
    return reason.find(text) != std::string::npos;
  };
  const Shard& shard = cluster_.get_shard_of(machine);
  const Membership& newest = find_newest_membership(machine);
  Command command{"CLUSTER", "RECOVER"};
  for (const Member& member : newest.members) {
    command.push_back(format_identifier(member.id));  // So that none is discarded.
  }
  const bool has_log = log.get_last_position().index != LogIndex{};
  const bool has_lost_data = data_losses_.contains(shard.id);
  const bool may_be_outdated = has_lost_data && has_reason("may be former members");
  const auto follower = std::ranges::find_if(shard.machines, [](const Machine* peer) {
    return peer->is_running() && peer->get_services().log.find_primary() != nullptr;
  });
  if (may_be_outdated && follower != shard.machines.end()) {
    send_admin_command(*follower, command);
  } else if (has_log && (may_be_outdated || (has_reason("only one voter has a log") &&
                                             newest.count_voters() < Cluster::kFounderCount))) {
    send_admin_command(&machine, command);
  } else if (has_lost_data && has_reason("at the former addresses")) {
    send_admin_command(
        &machine, {"CONFIG", "SET", "rejoin-seed",
                   format_text("{}:7000@{}", machine.get_name(), machine.get_address().peer_port)});
  }
}

}  // namespace slotkv::simulation
