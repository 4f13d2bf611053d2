#include "simulation/operator.h"

#include <fmt/format.h>

#include <algorithm>

#include "transfer/transfer_manager.h"
#include "util/log.h"

namespace slotkv::simulation {
namespace {

std::string format_node_id(const Machine& machine) {
  return format_identifier(machine.get_services().log.get_node_id());
}

}  // namespace

Operator::Operator(Cluster& cluster, Duration end_time, const std::vector<KeyGroup>& groups)
    : Actor(cluster, end_time),
      groups_(groups),
      actions_{{&Operator::migrate_group, 1 + random_.draw_below(10)},
               {&Operator::cancel_migrations, random_.draw_below(2)},
               {&Operator::step_manual_move, random_.draw_boolean(0.25) ? 10U : 0U},
               {&Operator::start_failover, random_.draw_below(3)},
               {&Operator::start_checkpoint, random_.draw_below(3)},
               {&Operator::step_node_replacement, random_.draw_boolean(0.3) ? 8U : 0U}} {}

void Operator::cancel_manual_moves() {
  for (const Shard& shard : cluster_.get_shards()) {
    if (Machine* primary = Cluster::find_primary(shard)) {
      for (const MovingSlot& moving : primary->get_services().transfers.list_moving_slots()) {
        if (manual_slots_.contains(moving.slot)) {
          send_command(primary,
                       {"CLUSTER", "SETSLOT", std::to_string(moving.slot.value), "STABLE"});
        }
      }
    }
  }
}

void Operator::run_step() {
  schedule_step(random_.draw_boolean(0.3) ? 10ms : 300ms);
  (this->*draw_weighted(actions_).run)();
}

// Moves a whole group, or splits it, or reunites a split one.
void Operator::migrate_group() {
  const KeyGroup& group = world_.draw_element(groups_);
  Machine* source = cluster_.find_owner(world_.draw_element(group.slots));
  Machine* target = Cluster::find_primary(world_.draw_element(cluster_.get_shards()));
  Command command{"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE"};
  for (const Slot slot : group.slots) {
    if (Machine* owner = cluster_.find_owner(slot); owner != source) {
      target = owner;
    } else if (random_.draw_boolean(0.98)) {
      command.insert(command.end(), 2, std::to_string(slot.value));
    }
  }
  if (target != nullptr && target != source) {
    command.insert(command.end(), {"NODE", format_node_id(*target)});
    send_command(source, command);
  }
}

void Operator::cancel_migrations() {
  send_command(Cluster::find_primary(world_.draw_element(cluster_.get_shards())),
               {"CLUSTER", "CANCELSLOTMIGRATIONS"});
}

// Takes the next step of moving the first slot of the first group to the following shard.
void Operator::step_manual_move() {
  const Slot slot = groups_.front().slots.front();
  Machine* source = cluster_.find_owner(slot);
  if (source == nullptr) {
    return;
  }
  const std::vector<Shard>& shards = cluster_.get_shards();
  const size_t source_index = &cluster_.get_shard_of(*source) - shards.data();
  Machine* target = Cluster::find_primary(shards[(source_index + 1) % shards.size()]);
  if (target == nullptr || target == source) {
    return;
  }
  manual_slots_.insert(slot);
  const std::string slot_text = std::to_string(slot.value);
  Machine* either = random_.draw_boolean(0.5) ? source : target;
  if (random_.draw_boolean(0.1)) {
    send_command(either, {"CLUSTER", "SETSLOT", slot_text, "STABLE"});
  } else if (!target->get_services().transfers.find_move(slot)) {
    send_command(target, {"CLUSTER", "SETSLOT", slot_text, "IMPORTING", format_node_id(*source)});
  } else if (!source->get_services().transfers.find_move(slot)) {
    send_command(source, {"CLUSTER", "SETSLOT", slot_text, "MIGRATING", format_node_id(*target)});
  } else {
    send_command(either, {"CLUSTER", "SETSLOT", slot_text, "NODE", format_node_id(*target)});
  }
}

void Operator::start_failover() {
  send_command(&world_.draw_element(cluster_.get_machines()), {"CLUSTER", "FAILOVER"});
}

void Operator::start_checkpoint() {
  send_command(&world_.draw_element(cluster_.get_machines()), {"BGSAVE"});
}

// Takes the next step of replacing one of a shard's founders with its spare machine.
void Operator::step_node_replacement() {
  const Shard& shard = world_.draw_element(cluster_.get_shards());
  Machine* primary = Cluster::find_primary(shard);
  Machine& spare = *shard.machines.back();
  spare.start_process();
  if (primary == nullptr || !spare.is_running()) {
    return;
  }
  const std::vector<Member>& members =
      primary->get_services().log.get_committed_membership().members;
  const auto added = std::ranges::find(members, spare.get_address(), &Member::address);
  if (added == members.end()) {
    const NodeAddress& address = spare.get_address();
    send_command(primary, {"CLUSTER", "ADDLEARNER", format_node_id(spare),
                           format_endpoint(address.get_client_endpoint()),
                           std::to_string(address.peer_port)});
  } else if (members.size() > Cluster::kFounderCount) {
    if (const Member& removed = world_.draw_element(members); removed.id != added->id) {
      // Repeating one choice keeps a delayed command from removing a second founder.
      const NodeId removed_id = removed_ids_.emplace(shard.id, removed.id).first->second;
      send_command(primary, {"CLUSTER", "REMOVEMEMBER", format_identifier(removed_id)});
    }
  } else if (!added->is_voter) {
    send_command(primary, {"CLUSTER", "PROMOTELEARNER", format_identifier(added->id)});
  }
}

void Operator::send_command(Machine* machine, const Command& command) {
  if (machine == nullptr) {
    return;
  }
  const std::shared_ptr<Socket> socket = Socket::connect_to(world_, *machine);
  socket->send_with_timeout(
      {command, {"QUIT"}}, kClientTimeout, [machine, command](const std::vector<Reply>& replies) {
        log_info("operator: {} on {}: {}", fmt::join(command, " "), machine->get_name(),
                 replies.empty() ? "no reply" : format_reply(replies.front()));
      });
}

}  // namespace slotkv::simulation
