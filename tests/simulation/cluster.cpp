#include "simulation/cluster.h"

#include <algorithm>

#include "storage/keyspace.h"
#include "topology/cluster_map.h"
#include "util/features.h"
#include "util/slot_tags.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kMachinesPerShard = Cluster::kFounderCount + 1;
constexpr size_t kSharedServersPerHost = 2;

}  // namespace

Cluster::Cluster(const ClusterOptions& options)
    : world_(options.random_seed), shards_(options.shard_count) {
  while (hosts_.size() < options.shared_host_count + (options.shares_last_host ? 1 : 0)) {
    hosts_.emplace_back(world_, format_text("host{}", hosts_.size()), kSharedServersPerHost);
    for (Server& server : hosts_.back().get_shared_servers()) {
      server.set_max_log_percent(options.max_log_percent);
    }
  }
  for (size_t shard_index = 0; shard_index < options.shard_count; ++shard_index) {
    Shard& shard = shards_[shard_index];
    shard = {ShardId{shard_index + 1}, get_initial_slots(shard_index).last};
    for (size_t count = 0; count < kMachinesPerShard; ++count) {
      const size_t host_index = count < kFounderCount && options.shared_host_count > 0
                                    ? (shard_index + count) % options.shared_host_count
                                    : options.shared_host_count;
      Host* host = host_index < hosts_.size() ? &hosts_[host_index] : nullptr;
      Machine& machine =
          machines_.emplace_back(world_, network_, machines_.size(), options.settings, host);
      if (host != nullptr) {
        machine.get_startup_settings().profile.host_id = std::to_string(host_index);
      }
      if (options.has_two_zones) {
        machine.get_startup_settings().profile.zone = format_text("zone{}", count % 2);
      }
      if (host != nullptr && kSharedLinksFeature.is_enabled(machine.get_format_version())) {
        machine.select_server(&host->get_shared_servers().front());
      }
      shard.machines.push_back(&machine);
      if (count < kFounderCount) {
        machine.start_process();
      }
    }
  }
  bootstrap_shards();
  const auto is_ready = [](const Machine& machine) {
    return !machine.is_running() || machine.is_serving();
  };
  if (!world_.run_until([&] { return std::ranges::all_of(machines_, is_ready); }, 10s)) {
    world_.report_violation("a new cluster does not serve after 10 s");
  }
}

const Shard& Cluster::get_shard_of(const Machine& machine) const {
  return *std::ranges::find_if(shards_, [&](const Shard& shard) {
    return std::ranges::count(shard.machines, &machine) > 0;
  });
}

bool Cluster::has_two_of_one_shard(const std::vector<Machine*>& machines) const {
  std::set<ShardId> shard_ids;
  return !std::ranges::all_of(machines, [&](const Machine* machine) {
    return shard_ids.insert(get_shard_of(*machine).id).second;
  });
}

void Cluster::add_spare(Machine& machine, const Machine& seed) {
  machine.start_process();
  machine.post_input([map = seed.get_services().cluster_map.encode_map()](Node& node) {
    SLOTKV_CHECK(node.get_services().shard.become_spare(map));
  });
}

void Cluster::update_shard_of(const Machine& machine) {
  const ShardId id = machine.get_services().log.get_shard_id();
  if (const ShardId former_id = get_shard_of(machine).id; id && id != former_id) {
    std::erase(shards_[former_id.value - 1].machines, &machine);
    shards_[id.value - 1].machines.push_back(&machines_[machine.get_index()]);
  }
}

SlotRange Cluster::get_initial_slots(size_t shard_index) const {
  return {make_slot(shard_index * kSlotCount / shards_.size()),
          make_slot((shard_index + 1) * kSlotCount / shards_.size() - 1)};
}

Machine* Cluster::find_primary(const Shard& shard) {
  Machine* primary = nullptr;
  for (Machine* machine : shard.machines) {
    if (machine->has_role(ServingRole::kPrimary) &&
        (primary == nullptr ||
         machine->get_services().log.get_term() > primary->get_services().log.get_term())) {
      primary = machine;
    }
  }
  return primary;
}

Machine* Cluster::find_owner(Slot slot) const {
  for (const Shard& shard : shards_) {
    Machine* primary = find_primary(shard);
    if (primary != nullptr &&
        primary->get_services().keyspace.get_slot_status(slot).state != SlotState::kAbsent) {
      return primary;
    }
  }
  return nullptr;
}

bool Cluster::is_upgraded() const {
  return std::ranges::all_of(machines_, [](const Machine& machine) {
    return machine.get_format_version() == kLatestFormatVersion;
  });
}

Machine& Cluster::get_machine_at(std::string_view host) {
  const auto machine = std::ranges::find(machines_, host, &Machine::get_name);
  SLOTKV_CHECK(machine != machines_.end());
  return *machine;
}

std::vector<Machine*> Cluster::list_members(const Machine& primary) {
  std::vector<Machine*> members;
  for (const Member& member : get_membership(primary).members) {
    members.push_back(&get_machine_at(member.address.host));
  }
  return members;
}

std::vector<Machine*> Cluster::list_running_peers(const Machine& machine) const {
  std::vector<Machine*> peers = get_shard_of(machine).machines;
  std::erase_if(peers,
                [&](const Machine* peer) { return peer == &machine || !peer->is_running(); });
  return peers;
}

void Cluster::bootstrap_shards() {
  const auto map = std::make_shared<ClusterMap>();
  map->set_cluster_id(ClusterId{1});
  for (size_t shard_index = 0; shard_index < shards_.size(); ++shard_index) {
    const Shard& shard = shards_[shard_index];
    ShardRecord record{.id = shard.id};
    for (const Machine* machine : std::span(shard.machines).first(kFounderCount)) {
      record.nodes.push_back({machine->get_services().log.get_node_id(), machine->get_address()});
    }
    record.primary_id = record.nodes.front().id;
    map->merge_shard(record);
    map->merge_assignment(get_initial_slots(shard_index), {SlotEpoch{1}, shard.id});
  }
  for (const Shard& shard : shards_) {
    for (Machine* machine : std::span(shard.machines).first(kFounderCount)) {
      machine->post_input(
          [map](Node& node) { SLOTKV_CHECK(node.get_services().shard.bootstrap_shard(*map, {})); });
    }
  }
}

std::string get_hash_tag(Slot slot) { return format_text("{{{}}}", get_slot_hash_tag(slot)); }

const Membership& get_membership(const Machine& machine) {
  return machine.get_services().log.get_committed_membership();
}

const Member* find_member_at(const Membership& membership, const Machine& machine) {
  const auto member =
      std::ranges::find(membership.members, machine.get_address(), &Member::address);
  return member == membership.members.end() ? nullptr : &*member;
}

Command append_identity(Command command, const Machine& machine) {
  const NodeAddress& address = machine.get_address();
  command.insert(command.end(), {format_identifier(machine.get_services().log.get_node_id()),
                                 format_endpoint(address.get_client_endpoint()),
                                 std::to_string(address.peer_port)});
  return command;
}

}  // namespace slotkv::simulation
