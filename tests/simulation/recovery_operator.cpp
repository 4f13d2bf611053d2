#include "simulation/recovery_operator.h"

#include <algorithm>

#include "topology/cluster_map.h"
#include "util/log.h"

namespace slotkv::simulation {
namespace {

Command make_seed_command(const Machine& seed) {
  return {"CONFIG", "SET", "rejoin-seed",
          format_text("{}@{}", format_endpoint(seed.get_address().get_client_endpoint()),
                      seed.get_address().peer_port)};
}

bool has_present_address(const Machine& machine, const Machine& peer) {
  return machine.is_running() && peer.is_running() &&
         std::ranges::count(machine.get_services().cluster_map.list_members(), peer.get_address(),
                            &NodeRecord::address) > 0;
}

bool is_moved_learner(const Machine& machine, const Machine* primary) {
  const NodeId id = machine.get_services().log.get_node_id();
  const Member* member = primary != nullptr ? get_membership(*primary).find_member(id) : nullptr;
  return member != nullptr && !member->is_voter && member->address != machine.get_address();
}

// docs/operating/repair.md gives this step only to a new node that moved before storing any log.
// The machine's own record decides that, because a node that has lost its log gives the same
// advice.
void restart_at_former_address(Machine& machine, const Membership& membership) {
  const Member* member = membership.find_member(machine.get_services().log.get_node_id());
  if (member != nullptr && member->address != machine.get_address() &&
      member->address.peer_port == machine.find_former_port_of_new_node()) {
    const uint16_t peer_port = member->address.peer_port;
    log_info("operator: restarting {} with peer-port={}", machine.get_name(), peer_port);
    machine.kill_process();
    machine.restore_address(peer_port);
    machine.start_process();
  }
}

}  // namespace

bool RecoveryOperator::is_healthy(const Shard& shard) {
  const Machine* primary = Cluster::find_primary(shard);
  return primary != nullptr &&
         std::ranges::all_of(primary->get_services().log.list_members(), [&](const Member& member) {
           const Machine& machine = cluster_.get_machine_at(member.address.host);
           return machine.is_serving() && !machine.get_services().is_membership_check_pending;
         });
}

// If every node has moved, two shards may know no present address of each other.
void RecoveryOperator::join_if_split(const Shard& shard) {
  Machine* primary = Cluster::find_primary(shard);
  const Machine* seed = nullptr;
  for (const Shard& other_shard : cluster_.get_shards()) {
    if (&other_shard == &shard) {
      continue;
    }
    const Machine* other_primary = Cluster::find_primary(other_shard);
    if (primary == nullptr || other_primary == nullptr) {
      return;
    }
    for (const Machine* other : cluster_.list_members(*other_primary)) {
      for (const Machine* member : cluster_.list_members(*primary)) {
        if (!member->is_running() || !other->is_running() || has_present_address(*member, *other) ||
            has_present_address(*other, *member)) {
          return;
        }
      }
    }
    seed = other_primary;
  }
  if (seed != nullptr) {
    send_admin_command(primary, make_seed_command(*seed));
  }
}

void RecoveryOperator::run_step() {
  for (const Shard& shard : cluster_.get_shards()) {
    if (is_healthy(shard)) {
      damaged_shard_ids_.erase(shard.id);
    }
    join_if_split(shard);
  }
  for (Machine& machine : cluster_.get_machines()) {
    if (!coordinator_ && machine.is_running() &&
        machine.get_services().recovery_state != RecoveryState::kCurrent) {
      coordinator_.emplace(
          cluster_, CoordinatorOptions{.drops_copies = true, .interruption_probability = 0.05});
    }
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
    // No member is discarded, except a learner whose spare has restarted before it could join, or
    // has joined another shard. The CLI's query_members does not count those as running either.
    if (member.is_voter || std::ranges::any_of(cluster_.get_machines(), [&](const Machine& peer) {
          if (!peer.is_running()) {
            return true;
          }
          const ReplicatedLog& peer_log = peer.get_services().log;
          return peer_log.get_node_id() == member.id &&
                 (!peer_log.get_shard_id() || peer_log.get_shard_id() == shard.id);
        })) {
      command.push_back(format_identifier(member.id));
    }
  }
  const bool has_log = log.get_last_position().index != LogIndex{};
  const bool has_lost_data = damaged_shard_ids_.contains(shard.id);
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
    send_admin_command(&machine, seed_commands_[shard.id] = make_seed_command(seed));
  } else if (has_reason("restart it at its former address")) {
    restart_at_former_address(machine, newest);
  } else if (has_reason("wall clocks of two members") &&
             newest.count_voters() < Cluster::kFounderCount) {
    for (Machine* member : members) {
      member->set_wall_clock_error({});  // No third member can tell which is wrong.
    }
  } else if (seed_commands_.contains(shard.id) && is_recovering(&machine) &&
             is_moved_learner(machine, Cluster::find_primary(shard))) {
    // docs/operating/repair.md gives the seed to every moved node, but only a voter asks for it.
    send_admin_command(&machine, seed_commands_.at(shard.id));
  }
}

}  // namespace slotkv::simulation
