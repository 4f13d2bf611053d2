#include "cli/cluster/placement.h"

#include <algorithm>

#include "cli/cluster/node_state.h"
#include "cli/console.h"
#include "placement/failure_domains.h"
#include "placement/shard_planner.h"

namespace slotkv::cli {
namespace {

uint64_t draw_identifier(Random& random) { return 1 + random.draw_below(UINT64_MAX); }

std::vector<NodeLocation> list_locations(std::span<const NodeRecord> nodes) {
  std::vector<NodeLocation> locations;
  for (const NodeRecord& node : nodes) {
    locations.push_back({node.get_zone(), node.get_host()});
  }
  return locations;
}

bool lacks_zone(const NodeRecord& node) { return node.get_zone().empty(); }

// Describes each shard that has several voters in one named domain.
std::vector<std::string> list_shared_domains(const ClusterMap& map, std::string_view kind,
                                             DomainGetter get_domain) {
  std::vector<std::string> descriptions;
  for (const auto& [id, shard] : map.get_shards()) {
    std::set<std::string_view> domains;
    for (const NodeRecord& node : shard.nodes) {
      const std::string& domain = (node.*get_domain)();
      if (node.is_voter && !domain.empty() && !domains.insert(domain).second) {
        descriptions.push_back(
            format_text("shard {}: unsafe placement: it stops if {} {} fails; run 'slotkv cluster "
                        "fix-placement'",
                        abbreviate_id(id), kind, domain));
        break;
      }
    }
  }
  return descriptions;
}

size_t count_announced_hosts(std::span<const NodeRecord> nodes) {
  std::set<std::string_view> hosts;
  for (const NodeRecord& node : nodes) {
    hosts.insert(node.address.host);
  }
  return hosts.size();
}

}  // namespace

Result<std::vector<NodeRecord>> select_members(std::vector<NodeRecord> nodes, const ClusterMap& map,
                                               PlacementPolicy policy) {
  std::vector<NodeRecord> all_nodes = map.list_members();
  all_nodes.insert(all_nodes.end(), nodes.begin(), nodes.end());
  if (policy != PlacementPolicy::kSafe || count_domains(all_nodes).zone_count < kNodesPerShard) {
    return nodes;
  }
  if (const auto node = std::ranges::find_if(nodes, lacks_zone); node != nodes.end()) {
    return make_error("{} has no availability-zone, unlike other nodes; set it, or pass {}",
                      format_address(node->address), kAllowUnsafeFlag);
  }
  std::ranges::sort(nodes, {}, &NodeRecord::address);
  const std::vector<size_t> surplus_indexes = select_surplus_nodes(list_locations(nodes));
  if (surplus_indexes.size() == nodes.size()) {
    return make_error(
        "a shard needs {} zones to survive the loss of one, but the new nodes are in {}; add nodes "
        "in another zone, or pass {}",
        kNodesPerShard, count_domains(nodes).zone_count, kAllowUnsafeFlag);
  }
  std::vector<NodeRecord> members;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!std::ranges::binary_search(surplus_indexes, index)) {
      members.push_back(nodes[index]);
    }
  }
  if (!surplus_indexes.empty()) {
    print_warning(
        "the zones have unequal node counts. {} nodes become spares, so that each of the {} "
        "shards has three zones. {} would use all nodes",
        surplus_indexes.size(), members.size() / kNodesPerShard, kAllowUnsafeFlag);
  }
  return members;
}

PlacementReport inspect_placement(const ClusterMap& map) {
  const std::vector<NodeRecord> members = map.list_members();
  PlacementReport report;
  if (count_domains(members).zone_count > 1) {
    report.problems = list_shared_domains(map, "zone", &NodeRecord::get_zone);
    report.zone_unsafe_shard_count = report.problems.size();
    if (const auto node = std::ranges::find_if(members, lacks_zone); node != members.end()) {
      report.warnings.push_back(format_text("{} nodes have no availability-zone, including {}",
                                            std::ranges::count_if(members, lacks_zone),
                                            format_address(node->address)));
    }
  }
  const std::vector<std::string> colocated =
      list_shared_domains(map, "host", &NodeRecord::get_host);
  report.colocated_shard_count = colocated.size();
  if (count_announced_hosts(members) >= kNodesPerShard) {
    report.problems.insert(report.problems.end(), colocated.begin(), colocated.end());
  } else if (!colocated.empty()) {
    report.warnings.push_back(
        format_text("{} of {} shards have several nodes on one host, and stop if it fails",
                    colocated.size(), map.get_shards().size()));
  }
  return report;
}

std::vector<ShardRecord> plan_shards(std::vector<NodeRecord> nodes, Random& random,
                                     PlacementPolicy policy) {
  std::ranges::sort(nodes, {}, &NodeRecord::address);
  const std::vector<NodeLocation> locations = policy == PlacementPolicy::kRoundRobin
                                                  ? std::vector<NodeLocation>(nodes.size())
                                                  : list_locations(nodes);
  std::vector<ShardRecord> shards;
  for (const PlannedShard& planned : plan_shard_members(locations)) {
    ShardRecord& shard = shards.emplace_back();
    shard.id = {draw_identifier(random)};
    shard.primary_id = nodes[planned.primary_index].id;
    for (const size_t index : planned.node_indexes) {
      shard.nodes.push_back(nodes[index]);
    }
  }
  return shards;
}

ClusterMap plan_cluster(std::vector<NodeRecord> nodes, Random& random, PlacementPolicy policy) {
  const std::vector<ShardRecord> shards = plan_shards(std::move(nodes), random, policy);
  // Rounds to the nearest slot, which gives three shards the same ranges as in Valkey.
  const auto get_first_slot = [&](size_t shard_index) {
    return (shard_index * kSlotCount + shards.size() / 2) / shards.size();
  };
  ClusterMap map;
  map.set_cluster_id({draw_identifier(random)});
  for (size_t index = 0; index < shards.size(); ++index) {
    map.merge_shard(shards[index]);
    if (const size_t first = get_first_slot(index), end = get_first_slot(index + 1); first < end) {
      map.merge_assignment({make_slot(first), make_slot(end - 1)},
                           {kInitialSlotEpoch, shards[index].id});
    }
  }
  return map;
}

}  // namespace slotkv::cli
