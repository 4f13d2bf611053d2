#include "cli/cluster/placement.h"

#include <algorithm>

#include "placement/shard_planner.h"

namespace slotkv::cli {
namespace {

uint64_t draw_identifier(Random& random) { return 1 + random.draw_below(UINT64_MAX); }

}  // namespace

std::vector<ShardRecord> plan_shards(std::vector<NodeRecord> nodes, Random& random) {
  std::ranges::sort(nodes, {}, &NodeRecord::address);
  std::vector<std::string> hosts(nodes.size());
  std::ranges::transform(nodes, hosts.begin(),
                         [](const NodeRecord& node) { return node.address.host; });
  std::vector<ShardRecord> shards;
  for (const PlannedShard& planned : plan_shard_members(hosts)) {
    ShardRecord& shard = shards.emplace_back();
    shard.id = {draw_identifier(random)};
    shard.primary_id = nodes[planned.primary_index].id;
    for (const size_t index : planned.node_indexes) {
      shard.nodes.push_back(nodes[index]);
    }
  }
  return shards;
}

ClusterMap plan_cluster(std::vector<NodeRecord> nodes, Random& random) {
  const std::vector<ShardRecord> shards = plan_shards(std::move(nodes), random);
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
                           {SlotEpoch{1}, shards[index].id});
    }
  }
  return map;
}

}  // namespace slotkv::cli
