#include "simulation/cluster_inspector.h"

#include "replication/clock_witnesses.h"
#include "storage/keyspace.h"
#include "topology/cluster_map.h"
#include "transfer/transfer_manager.h"

namespace slotkv::simulation {
namespace {

void record_ownership(World& world, const ClusterMap& map, History& history) {
  for (auto& [slot, periods] : history.ownership) {
    const auto [epoch, owner] = map.get_assignment(slot);
    if (!owner) {
      continue;
    }
    const OwnershipPeriod& period =
        periods.try_emplace(epoch, OwnershipPeriod{owner, world.get_elapsed()}).first->second;
    if (period.owner != owner) {
      world.report_violation(format_text("shards {} and {} both own slot {} in epoch {}",
                                         period.owner.value, owner.value, slot.value, epoch.value));
    }
  }
}

ClockConditions inspect_clock_conditions(Cluster& cluster, const Machine& primary) {
  constexpr double kVerySlowRate = 0.6;
  constexpr Duration kMaxIterationInterval = 250ms;
  const Duration now = cluster.get_world().get_elapsed();
  const ClockRates primary_rates = primary.get_clock().get_rates();
  // A frozen monotonic clock continues on the tick counter.
  ClockConditions conditions{.is_primary_very_slow = primary_rates.monotonic > 0 &&
                                                     std::max(primary_rates.monotonic,
                                                              primary_rates.wall) < kVerySlowRate};
  for (const Machine* machine : cluster.get_shard_of(primary).machines) {
    const ClockRates rates = machine->get_clock().get_rates();
    const std::optional<Duration> step_time = machine->get_monotonic_step_time();
    conditions.has_wrong_rate |= rates.monotonic != 1 || rates.wall != 1;
    conditions.has_wrong_clock |=
        std::chrono::abs(machine->get_clock().compute_wall_error()) > kOrdinarySkew / 2 ||
        (step_time && now - *step_time < kMaxIterationInterval);
    if (machine != &primary) {
      const Duration output_delay = cluster.get_network().compute_extra_delay(primary, *machine);
      const Duration input_delay = cluster.get_network().compute_extra_delay(*machine, primary);
      conditions.one_way_delay = std::max({conditions.one_way_delay, output_delay, input_delay});
      conditions.round_trip = std::max(conditions.round_trip, output_delay + input_delay);
    }
  }
  const Network& network = cluster.get_network();
  conditions.is_extrapolating_in_isolation =
      primary.get_services().log.is_time_confirmed() &&
      std::ranges::all_of(cluster.get_shard_of(primary).machines, [&](const Machine* peer) {
        return peer == &primary || !peer->is_running() || network.is_cut(primary, *peer) ||
               network.is_cut(*peer, primary);
      });
  return conditions;
}

void record_replica_clocks(const World& world, const Machine& replica, History& history) {
  constexpr double kMinReplicaRate = 0.8;
  constexpr Duration kMaxHeartbeatAge = 125ms;
  const ClockRates rates = replica.get_clock().get_rates();
  const double rate = std::max(rates.monotonic, rates.wall);
  const ReplicatedLog& log = replica.get_services().log;
  const Duration age = World::to_wall_time(world.get_elapsed()) - log.get_reported_primary_time();
  if (rates.monotonic > 0 && rate < kMinReplicaRate && age > kMaxHeartbeatAge) {
    history.clock_tolerances.record_slow_replica(log.get_shard_id(), world.get_elapsed(),
                                                 std::chrono::ceil<Duration>(age * (1 - rate)));
  }
}

Status check_member(const Machine& machine, const Machine& primary) {
  if (!machine.is_serving()) {
    return make_error(
        "{} does not serve: {}", machine.get_name(),
        machine.is_running() ? machine.get_services().log.describe_unavailability() : "stopped");
  }
  const NodeServices& node = machine.get_services();
  if (node.log.get_shard_id() != primary.get_services().log.get_shard_id()) {
    return make_error("{} is a member of two shards", machine.get_name());
  }
  if (!node.log.is_disk_healthy()) {
    return make_error("{} reports an unhealthy disk", machine.get_name());
  }
  if (node.is_membership_check_pending) {
    return make_error("{} has no proof of its membership", machine.get_name());
  }
  if (node.recovery_state != RecoveryState::kCurrent) {
    return make_error("{} awaits a plan after a forced recovery", machine.get_name());
  }
  if (node.log.get_commit_index() != primary.get_services().log.get_last_position().index) {
    return make_error("{} has not applied the whole log", machine.get_name());
  }
  const ImportGauges gauges = node.transfers.get_import_gauges();
  const MemoryUsage memory = node.keyspace.get_memory_usage();
  const uint64_t gauge_sum = gauges.import_jobs + gauges.import_sources + gauges.importing_slots +
                             gauges.migrating_slots + gauges.import_memory_bytes;
  if (node.transfers.has_unfinished_jobs() || gauge_sum > 0 ||
      node.transfers.get_reserved_serving_bytes() > 0 ||
      memory.get_total_bytes() != memory.served_bytes) {
    return make_error(
        "{} has unfinished transfers: jobs={} sources={} importing_slots={} migrating_slots={} "
        "memory_bytes={} unserved_bytes={}",
        machine.get_name(), gauges.import_jobs, gauges.import_sources, gauges.importing_slots,
        gauges.migrating_slots, gauges.import_memory_bytes,
        memory.get_total_bytes() - memory.served_bytes);
  }
  return {};
}

Status check_routing(const Machine& machine, const std::vector<Machine*>& primaries) {
  const ClusterMap& map = machine.get_services().cluster_map;
  size_t stable_slot_count = 0;
  std::map<ShardId, const Keyspace*> keyspaces;
  for (const Machine* primary : primaries) {
    const NodeServices& node = primary->get_services();
    const ShardRecord* record = map.find_shard(node.log.get_shard_id());
    if (record == nullptr || record->primary_id != node.log.get_node_id()) {
      return make_error("the map of {} does not list the primary {}", machine.get_name(),
                        primary->get_name());
    }
    stable_slot_count += node.keyspace.count_slots(SlotState::kStable);
    keyspaces[record->id] = &node.keyspace;
  }
  if (stable_slot_count != kSlotCount) {
    return make_error("the shards own {} slots in total", stable_slot_count);
  }
  for (size_t index = 0; index < kSlotCount; ++index) {
    const Slot slot = make_slot(index);
    if (keyspaces.at(map.get_assignment(slot).owner)->get_slot_status(slot).state !=
        SlotState::kStable) {
      return make_error("the map of {} has the wrong owner of slot {}", machine.get_name(), index);
    }
  }
  return {};
}

// A shard must enable a format version once all of its members read it, and no earlier.
Status check_format_version(const Machine& primary, const std::vector<Machine*>& members) {
  const FormatVersion expected =
      std::ranges::min(members, {}, &Machine::get_format_version)->get_format_version();
  if (const FormatVersion version = get_membership(primary).format_version; version != expected) {
    return make_error("the shard of {} has format version {}, expected {}", primary.get_name(),
                      version, expected);
  }
  return {};
}

}  // namespace

void observe_cluster(Cluster& cluster, History& history) {
  World& world = cluster.get_world();
  for (const Shard& shard : cluster.get_shards()) {
    history.ownership.try_emplace(shard.pinned_slot);
  }
  for (const KeyGroup& group : history.groups) {
    for (const Slot slot : group.slots) {
      history.ownership.try_emplace(slot);
    }
  }
  const auto primaries = std::make_shared<std::map<std::pair<ShardId, Term>, size_t>>();
  for (Machine& observed : cluster.get_machines()) {
    observed.set_observer([&cluster, &world, &history, primaries,
                           seen = std::pair<uint64_t, uint64_t>()](const Machine& machine) mutable {
      cluster.update_shard_of(machine);
      const NodeServices& node = machine.get_services();
      if (machine.has_role(ServingRole::kPrimary) &&
          primaries
                  ->try_emplace({node.log.get_shard_id(), node.log.get_term()}, machine.get_index())
                  .first->second != machine.get_index()) {
        world.report_violation(format_text("{} is a second primary of term {}", machine.get_name(),
                                           node.log.get_term().value));
      }
      if (machine.has_role(ServingRole::kPrimary)) {
        history.clock_tolerances.record_conditions(node.log.get_shard_id(), world.get_elapsed(),
                                                   inspect_clock_conditions(cluster, machine));
      } else if (machine.has_role(ServingRole::kReplica)) {
        record_replica_clocks(world, machine, history);
      }
      if (const std::pair current(node.statistics.run_id, node.cluster_map.get_version());
          std::exchange(seen, current) != current) {
        record_ownership(world, node.cluster_map, history);
      }
    });
  }
}

Status check_convergence(Cluster& cluster) {
  if (std::ranges::any_of(cluster.get_machines(), &Machine::is_stalled)) {
    return make_error("a machine is paused or its disk is stalled");
  }
  std::vector<Machine*> primaries;
  for (const Shard& shard : cluster.get_shards()) {
    primaries.push_back(Cluster::find_primary(shard));
    if (primaries.back() == nullptr) {
      std::string reasons;
      for (const Machine* machine : shard.machines) {
        reasons += format_text(" {}: {};", machine->get_name(),
                               machine->is_running()
                                   ? machine->get_services().log.describe_unavailability()
                                   : "stopped");
      }
      return make_error("shard {} has no primary:{}", shard.id.value, reasons);
    }
    for (const Machine* member : cluster.list_members(*primaries.back())) {
      SLOTKV_RETURN_IF_ERROR(check_member(*member, *primaries.back()));
    }
  }
  for (const Machine* primary : primaries) {
    SLOTKV_RETURN_IF_ERROR(check_format_version(*primary, cluster.list_members(*primary)));
    const uint64_t digest = primary->get_services().keyspace.compute_digest();
    for (const Machine* member : cluster.list_members(*primary)) {
      SLOTKV_RETURN_IF_ERROR(check_routing(*member, primaries));
      SLOTKV_RETURN_IF_ERROR(member->get_services().keyspace.verify_invariants());
      if (member->get_services().keyspace.compute_digest() != digest) {
        return make_error("the state of {} differs from that of its primary", member->get_name());
      }
    }
  }
  return {};
}

Status check_repairs_finished(const Cluster& cluster) {
  for (const Shard& shard : cluster.get_shards()) {
    const Machine& primary = *Cluster::find_primary(shard);
    const Membership& membership = get_membership(primary);
    if (membership.members.size() != Cluster::kFounderCount ||
        membership.count_voters() != Cluster::kFounderCount) {
      return make_error("shard {} has not finished a repair: member_count={} voter_count={}",
                        shard.id.value, membership.members.size(), membership.count_voters());
    }
  }
  return {};
}

Status check_common_owners(const History& history, const KeyGroup& group) {
  const auto get_owner = [](const auto& period) { return period.second.owner; };
  for (const Slot slot : group.slots) {
    if (!std::ranges::equal(history.ownership.at(slot), history.ownership.at(group.slots[0]), {},
                            get_owner, get_owner)) {
      return make_error("a transfer separated slot {} from its slot group", slot.value);
    }
  }
  return {};
}

}  // namespace slotkv::simulation
