#include "simulation/operator.h"

namespace slotkv::simulation {
namespace {

std::string format_node_id(const Machine& machine) {
  return format_identifier(machine.get_services().log.get_node_id());
}

}  // namespace

Operator::Operator(Cluster& cluster, Duration end_time, const std::vector<KeyGroup>& groups,
                   bool sends_setslot)
    : Actor(cluster, end_time),
      groups_(groups),
      actions_{{&Operator::migrate_group, 1 + random_.draw_below(10)},
               {&Operator::cancel_migrations, random_.draw_below(2)},
               {&Operator::send_setslot, sends_setslot ? 10U : 0U},
               {&Operator::start_failover, random_.draw_below(3)},
               {&Operator::start_checkpoint, random_.draw_below(3)}} {}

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
    send_admin_command(source, command);
  }
}

void Operator::cancel_migrations() {
  send_admin_command(Cluster::find_primary(world_.draw_element(cluster_.get_shards())),
                     {"CLUSTER", "CANCELSLOTMIGRATIONS"});
}

// Sends any form of CLUSTER SETSLOT for a move of the first slot of the first group to the
// following shard.
void Operator::send_setslot() {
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
  const std::string slot_text = std::to_string(slot.value);
  Machine* either = random_.draw_boolean(0.5) ? source : target;
  const uint64_t choice = random_.draw_below(10);
  if (choice < 2) {
    send_admin_command(either, {"CLUSTER", "SETSLOT", slot_text, "STABLE"});
  } else if (choice < 3) {
    send_admin_command(target,
                       {"CLUSTER", "SETSLOT", slot_text, "IMPORTING", format_node_id(*source)});
  } else if (choice < 7) {
    send_admin_command(source,
                       {"CLUSTER", "SETSLOT", slot_text, "MIGRATING", format_node_id(*target)});
  } else {
    send_admin_command(either, {"CLUSTER", "SETSLOT", slot_text, "NODE", format_node_id(*target)});
  }
}

void Operator::start_failover() {
  send_admin_command(&world_.draw_element(cluster_.get_machines()), {"CLUSTER", "FAILOVER"});
}

void Operator::start_checkpoint() {
  send_admin_command(&world_.draw_element(cluster_.get_machines()), {"BGSAVE"});
}

}  // namespace slotkv::simulation
