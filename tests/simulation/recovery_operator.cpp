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
  std::vector<Machine*> members = shard.machines;
  std::erase_if(members, [&](const Machine* peer) {
    return !peer->is_running() ||
           newest.find_member(peer->get_services().log.get_node_id()) == nullptr;
  });
  if (members.empty()) {
    return;
  }
  const auto is_recovering = [](const Machine* peer) {
    return peer->is_running() &&
           peer->get_services().log.describe_unavailability().starts_with("recovering");
  };
  if (has_lost_data && has_reason("may be former members")) {
    send_admin_command(std::ranges::max(members, {},
                                        [](const Machine* peer) {
                                          const ReplicatedLog& peer_log = peer->get_services().log;
                                          return std::pair(peer_log.find_primary() != nullptr,
                                                           peer_log.get_last_position());
                                        }),
                       command);
  } else if (has_log && has_reason("only one voter has a log") &&
             newest.count_voters() < Cluster::kFounderCount) {
    send_admin_command(&machine, command);
  } else if (has_lost_data && has_reason("`rejoin-seed`") &&
             std::ranges::count_if(shard.machines, is_recovering) > 1) {
    // All shards get the same seed, as the manual demands: they may have lost each other too.
    const Machine& seed = *std::ranges::find_if(cluster_.get_machines(), [&](const Machine& peer) {
      return &peer == members.front() ||
             (peer.is_running() && peer.get_services().log.get_shard_id() &&
              !peer.get_services().log.find_removal_record());
    });
    send_admin_command(&machine,
                       {"CONFIG", "SET", "rejoin-seed",
                        format_text("{}:7000@{}", seed.get_name(), seed.get_address().peer_port)});
  }
}

}  // namespace slotkv::simulation
