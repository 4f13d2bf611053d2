#include "placement/placement_repair.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "util/random.h"

namespace slotkv {
namespace {

size_t count_zones(const ShardRecord& shard) {
  std::set<std::string> zones;
  std::ranges::transform(shard.nodes, std::inserter(zones, zones.end()), &NodeRecord::get_zone);
  return zones.size();
}

// Equally many nodes in each zone form shards at random. One further node is free.
TEST(PlacementRepairTest, GivesEveryShardThreeZonesWithOneFreeNode) {
  Random random(1);
  for (int iteration = 0; iteration < 300; ++iteration) {
    SCOPED_TRACE(iteration);
    const size_t zone_count = 3 + random.draw_below(2);
    const size_t host_count = zone_count * (1 + random.draw_below(3));
    std::vector<NodeRecord> nodes(3 * (1 + random.draw_below(20)) + 1);
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index] = {.id = {index + 1},
                      .address = {std::to_string(index % host_count)},
                      .profile = {std::to_string(index % zone_count)}};
    }
    std::shuffle(nodes.begin(), nodes.end() - 1, random);
    ClusterMap map;
    for (size_t index = 0; index + 1 < nodes.size(); index += 3) {
      map.merge_shard({.id = {index + 1},
                       .primary_id = nodes[index].id,
                       .nodes = {nodes[index], nodes[index + 1], nodes[index + 2]}});
    }
    std::vector free_nodes{nodes.back()};
    for (size_t move_count = 0; const auto move = plan_placement_move(map, free_nodes);
         ++move_count) {
      ASSERT_LT(move_count, nodes.size());
      const size_t old_zone_count = count_zones(*map.find_shard(move->shard_id));
      apply_placement_move(*move, map, free_nodes);
      ASSERT_GE(count_zones(*map.find_shard(move->shard_id)), old_zone_count);
    }
    for (const auto& [id, shard] : map.get_shards()) {
      ASSERT_EQ(count_zones(shard), 3);
    }
  }
}

}  // namespace
}  // namespace slotkv
