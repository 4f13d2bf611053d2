#include "cli/cluster/placement.h"

#include <algorithm>

#include "cli/cluster/node_state.h"

namespace slotkv::cli {
namespace {

struct HostUsage {
  double missing_primary_count = 0;
  double remaining_node_count = 0;  // In shards that have no primary yet.
};

// Each shard's primary goes to the host that needs the largest fraction of its remaining nodes.
void assign_primaries(std::vector<ShardRecord>& shards) {
  std::map<std::string, HostUsage> hosts;
  for (const ShardRecord& shard : shards) {
    for (const NodeRecord& node : shard.nodes) {
      HostUsage& host = hosts[node.address.host];
      host.missing_primary_count = ++host.remaining_node_count / kNodesPerShard;
    }
  }
  for (ShardRecord& shard : shards) {
    const auto primary = std::ranges::max_element(shard.nodes, {}, [&](const NodeRecord& node) {
      const HostUsage& host = hosts[node.address.host];
      return host.missing_primary_count / host.remaining_node_count;
    });
    shard.primary_id = primary->id;
    --hosts[primary->address.host].missing_primary_count;
    for (const NodeRecord& node : shard.nodes) {
      --hosts[node.address.host].remaining_node_count;
    }
  }
}

uint64_t draw_identifier(Random& random) { return 1 + random.draw_below(UINT64_MAX); }

}  // namespace

std::vector<ShardRecord> plan_shards(std::vector<NodeRecord> nodes, Random& random) {
  SLOTKV_CHECK(!nodes.empty() && nodes.size() % kNodesPerShard == 0);
  std::vector<ShardRecord> shards(nodes.size() / kNodesPerShard);
  // Round-robin assignment puts adjacent nodes, and so those of one host, in different shards.
  std::ranges::sort(nodes, {}, &NodeRecord::address);
  for (size_t index = 0; index < nodes.size(); ++index) {
    shards[index % shards.size()].nodes.push_back(std::move(nodes[index]));
  }
  for (ShardRecord& shard : shards) {
    shard.id = {draw_identifier(random)};
  }
  assign_primaries(shards);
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
