// The network faults of FaultInjector.

#include "simulation/fault_injector.h"
#include "transfer/transfer_manager.h"
#include "util/log.h"

namespace slotkv::simulation {

void FaultInjector::isolate_machine(Machine& machine) {
  std::vector<Machine*> peers;
  for (Machine& other : cluster_.get_machines()) {
    peers.push_back(&other);
  }
  cut_links(machine, peers);
}

void FaultInjector::cut_random_links(Machine& machine) {
  const Duration outage = draw_outage();
  for (const Machine* sender : cluster_.get_shard_of(machine).machines) {
    for (const Machine& recipient : cluster_.get_machines()) {
      if (random_.draw_boolean(0.3)) {
        cut_link_for(*sender, recipient, outage);
      }
    }
  }
}

void FaultInjector::cut_member_link(Machine& machine) {
  if (const std::vector<Machine*> peers = cluster_.list_running_peers(machine); !peers.empty()) {
    cut_links(machine, {world_.draw_element(peers)});
  }
}

// Prefers the link to the primary with which `machine` is moving a slot.
void FaultInjector::cut_shard_link(Machine& machine) {
  const std::vector<MovingSlot> moving = machine.get_services().transfers.list_moving_slots();
  std::vector<Shard> shards = cluster_.get_shards();
  std::erase_if(shards, [&](const Shard& shard) {
    return shard.id == cluster_.get_shard_of(machine).id ||
           (!moving.empty() && shard.id != moving.front().move.peer_shard_id);
  });
  if (shards.empty()) {
    return;
  }
  const Shard& shard = world_.draw_element(shards);
  Machine* primary = Cluster::find_primary(shard);
  const bool selects_primary = primary != nullptr && random_.draw_boolean(0.9);
  cut_links(machine, {selects_primary ? primary : world_.draw_element(shard.machines)});
}

// Prefers a machine with wrong clocks, which must then estimate the time from delayed messages.
void FaultInjector::delay_links(Machine& machine) {
  const auto faulty_clock = faulty_clocks_.find(cluster_.get_shard_of(machine).id);
  const Machine& delayed = faulty_clock != faulty_clocks_.end() && random_.draw_boolean(0.7)
                               ? *faulty_clock->second
                               : machine;
  const Duration duration = world_.draw_duration(5ms, 100ms);
  const std::array<ExtraDelay, 3> choices{{{duration, {}}, {{}, duration}, {duration, duration}}};
  const ExtraDelay delay = world_.draw_element(choices);
  log_info("delaying the links of {}: output_ms={} input_ms={}", delayed.get_name(),
           delay.output / 1ms, delay.input / 1ms);
  cluster_.get_network().set_extra_delay(delayed, delay);
  schedule_before_end(draw_outage(),
                      [this, &delayed] { cluster_.get_network().set_extra_delay(delayed, {}); });
}

void FaultInjector::degrade_network(Machine& /*machine*/) {
  NetworkConditions& conditions = cluster_.get_network().get_conditions();
  conditions.max_delay = world_.draw_duration(500us, 20ms);
  conditions.loss_probability = 0.2 * random_.draw_fraction();
  conditions.duplicate_probability = 0.2 * random_.draw_fraction();
  conditions.late_probability = 0.2 * random_.draw_fraction();
  schedule_before_end(draw_outage(), [&conditions] { conditions = {}; });
}

void FaultInjector::cut_links(const Machine& machine, const std::vector<Machine*>& peers) {
  const Duration outage = draw_outage();
  const uint64_t open_direction = random_.draw_below(4);
  const bool cuts_output = open_direction != 0;
  const bool cuts_input = open_direction != 1;
  log_info("cutting {} from {} for {} ms: output={} input={}", machine.get_name(),
           peers.size() == 1 ? peers.front()->get_name() : "all", outage / 1ms, cuts_output,
           cuts_input);
  for (const Machine* peer : peers) {
    if (cuts_output) {
      cut_link_for(machine, *peer, outage);
    }
    if (cuts_input) {
      cut_link_for(*peer, machine, outage);
    }
  }
}

}  // namespace slotkv::simulation
