#include "placement/primary_placement.h"

#include <algorithm>
#include <map>
#include <unordered_map>

#include "placement/primary_planner.h"

namespace slotkv {

std::set<std::string> list_slow_hosts(const ClusterMap& map) {
  const auto has_slow_node = [](const auto& entry) {
    return std::ranges::any_of(entry.second.nodes, &NodeRecord::is_slow);
  };
  if (std::ranges::none_of(map.get_shards(), has_slow_node)) [[likely]] {
    return {};
  }
  struct NodeCounts {
    size_t total_count = 0;
    size_t slow_count = 0;
  };
  std::unordered_map<std::string_view, NodeCounts> counts_by_host;
  for (const auto& [id, shard] : map.get_shards()) {
    for (const NodeRecord& node : shard.nodes) {
      NodeCounts& counts = counts_by_host[node.get_host()];
      ++counts.total_count;
      counts.slow_count += node.is_slow ? 1 : 0;
    }
  }
  std::set<std::string> hosts;
  for (const auto& [host, counts] : counts_by_host) {
    if (counts.slow_count > 1 && 2 * counts.slow_count >= counts.total_count) {
      hosts.emplace(host);
    }
  }
  return hosts;
}

bool has_excess_primaries(const ClusterMap& map, std::string_view host) {
  std::set<std::string_view> hosts;
  size_t primary_count = 0;
  for (const auto& [id, shard] : map.get_shards()) {
    primary_count += shard.get_primary().get_host() == host ? 1 : 0;
    for (const NodeRecord& node : shard.nodes) {
      hosts.insert(node.get_host());
    }
  }
  return primary_count > 0 && 2 * (primary_count - 1) * hosts.size() > 3 * map.get_shards().size();
}

std::map<ShardId, NodeId> plan_primary_moves(const ClusterMap& map,
                                             const std::set<std::string>& excluded_hosts,
                                             std::string_view primary_zone) {
  std::unordered_map<std::string_view, size_t> host_indexes;
  const auto get_host_index = [&](const NodeRecord& node) {
    return host_indexes.try_emplace(node.get_host(), host_indexes.size()).first->second;
  };
  const auto is_eligible = [&](const NodeRecord& node) {
    return node.is_voter && node.is_serving && !node.profile.is_draining &&
           !excluded_hosts.contains(node.get_host());
  };
  const auto is_preferred = [&](const NodeRecord& node) {
    return !primary_zone.empty() && node.get_zone() == primary_zone && is_eligible(node);
  };
  std::vector<PrimaryOptions> shards;
  for (const auto& [id, shard] : map.get_shards()) {
    const bool is_movable = shard.is_primary_movable || !is_eligible(shard.get_primary());
    const bool has_preferred_node = std::ranges::any_of(shard.nodes, is_preferred);
    shards.push_back({.present_host = get_host_index(shard.get_primary())});
    for (const NodeRecord& node : shard.nodes) {
      if (is_movable && (has_preferred_node ? is_preferred(node) : is_eligible(node))) {
        shards.back().eligible_hosts.push_back(get_host_index(node));
      }
    }
  }
  const std::vector<size_t> hosts = plan_primaries(shards, host_indexes.size());
  std::map<ShardId, NodeId> successor_ids;
  for (size_t index = 0; const auto& [id, shard] : map.get_shards()) {
    for (const NodeRecord& node : shard.nodes) {
      if (hosts[index] != shards[index].present_host && is_eligible(node) &&
          get_host_index(node) == hosts[index]) {
        successor_ids.emplace(id, node.id);
      }
    }
    ++index;
  }
  return successor_ids;
}

}  // namespace slotkv
