#include "placement/shard_planner.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "util/check.h"

namespace slotkv {
namespace {

using NodesByZone = std::map<std::string_view, std::vector<size_t>>;

// Orders the nodes of each zone by host.
NodesByZone group_by_zone(std::span<const NodeLocation> locations) {
  NodesByZone zones;
  for (size_t index = 0; index < locations.size(); ++index) {
    zones[locations[index].zone].push_back(index);
  }
  for (auto& [zone, indexes] : zones) {
    std::ranges::sort(indexes, {}, [&](size_t index) {
      return std::pair<std::string_view, size_t>(locations[index].host, index);
    });
  }
  return zones;
}

std::vector<size_t>& find_largest_zone(NodesByZone& zones) {
  return std::ranges::max_element(zones, {}, [](const auto& zone) { return zone.second.size(); })
      ->second;
}

class ShardPlanner {
 public:
  explicit ShardPlanner(std::span<const NodeLocation> locations)
      : shards_(locations.size() / kNodesPerShard), zones_(group_by_zone(locations)) {
    std::map<std::string_view, size_t> domain_indexes;
    for (const NodeLocation& location : locations) {
      const auto [entry, is_new] = domain_indexes.emplace(
          zones_.size() > 1 ? location.zone : location.host, domains_.size());
      Domain& domain = is_new ? domains_.emplace_back() : domains_[entry->second];
      Host& host = hosts_[location];
      if (host.node_count++ == 0) {
        domain.hosts.push_back(&host);
      }
      ++domain.unassigned_count;
      host.unassigned_nodes.push_back(node_hosts_.size());
      node_hosts_.push_back(&host);
    }
  }

  std::vector<PlannedShard> plan_shards() {
    std::span<PlannedShard> remaining_shards = shards_;
    const bool has_oversized_zone =
        zones_.size() > 1 && find_largest_zone(zones_).size() > shards_.size();
    while (!has_oversized_zone && domains_.size() >= kNodesPerShard) {
      remaining_shards = remaining_shards.subspan(assign_group(remaining_shards));
    }
    assign_round_robin(remaining_shards);
    assign_primaries();
    return shards_;
  }

 private:
  struct Host {
    size_t node_count = 0;
    std::deque<size_t> unassigned_nodes;
    size_t max_primary_count = 0;
    std::vector<PlannedShard*> primary_shards;
  };
  // A zone, or a host if all nodes have one zone.
  struct Domain {
    std::deque<Host*> hosts;  // Those with unassigned nodes.
    size_t unassigned_count = 0;

    std::deque<size_t>& get_next_nodes() const { return hosts.front()->unassigned_nodes; }
    size_t take_node() {
      const size_t node_index = get_next_nodes().front();
      if (get_next_nodes().pop_front(); get_next_nodes().empty()) {
        hosts.pop_front();
      }
      --unassigned_count;
      return node_index;
    }
  };

  // Puts a prefix of `shards` on one host in each of the three domains with the most unassigned
  // nodes, and returns its size. It leaves a separate shard for each node of the fourth domain.
  size_t assign_group(std::span<PlannedShard> shards) {
    std::ranges::sort(domains_, {}, [](const Domain& domain) {
      return std::pair(SIZE_MAX - domain.unassigned_count, domain.get_next_nodes().front());
    });
    size_t shard_count = shards.size();
    if (domains_.size() > kNodesPerShard) {
      shard_count -= domains_[kNodesPerShard].unassigned_count;
    }
    for (const Domain& domain : std::span(domains_).first(kNodesPerShard)) {
      shard_count = std::min(shard_count, domain.get_next_nodes().size());
    }
    for (PlannedShard& shard : shards.first(shard_count)) {
      for (size_t rank = 0; rank < kNodesPerShard; ++rank) {
        shard.node_indexes[rank] = domains_[rank].take_node();
      }
    }
    std::erase_if(domains_, [](const Domain& domain) { return domain.hosts.empty(); });
    return shard_count;
  }

  // The nodes of a domain or host go to consecutive shards, so that as few as possible share one.
  void assign_round_robin(std::span<PlannedShard> shards) {
    size_t position = 0;
    for (Domain& domain : domains_) {
      for (; !domain.hosts.empty(); ++position) {
        shards[position % shards.size()].node_indexes[position / shards.size()] =
            domain.take_node();
      }
    }
  }

  // A bipartite matching of shards to hosts, first with the hosts' shares rounded down and then up.
  // It is complete because a fractional one exists: a third of each shard for each member.
  void assign_primaries() {
    std::vector<bool> has_primary(shards_.size());
    for (const size_t rounding : {size_t{0}, kNodesPerShard - 1}) {
      for (auto& [name, host] : hosts_) {
        host.max_primary_count = (host.node_count + rounding) / kNodesPerShard;
      }
      for (size_t index = 0; index < shards_.size(); ++index) {
        std::set<const Host*> visited_hosts;
        has_primary[index] = has_primary[index] || assign_primary(shards_[index], visited_hosts);
      }
    }
    SLOTKV_CHECK(std::ranges::count(has_primary, false) == 0);
  }

  // Searches for an augmenting path: a full host accepts `shard` if one of its primaries can move.
  bool assign_primary(PlannedShard& shard, std::set<const Host*>& visited_hosts) {
    std::array candidates = shard.node_indexes;
    std::ranges::sort(candidates, {}, [&](size_t index) {
      const Host& host = *node_hosts_[index];
      return std::pair(
          std::ssize(host.primary_shards) - static_cast<ptrdiff_t>(host.max_primary_count), index);
    });
    for (const size_t node_index : candidates) {
      Host& host = *node_hosts_[node_index];
      if (!visited_hosts.insert(&host).second) {
        continue;
      }
      if (host.primary_shards.size() == host.max_primary_count) {
        const auto moved_shard = std::ranges::find_if(
            host.primary_shards,
            [&](PlannedShard* other) { return assign_primary(*other, visited_hosts); });
        if (moved_shard == host.primary_shards.end()) {
          continue;
        }
        host.primary_shards.erase(moved_shard);
      }
      host.primary_shards.push_back(&shard);
      shard.primary_index = node_index;
      return true;
    }
    return false;
  }

  std::vector<PlannedShard> shards_;
  NodesByZone zones_;
  std::map<NodeLocation, Host> hosts_;
  std::vector<Host*> node_hosts_;
  std::vector<Domain> domains_;  // Those with unassigned nodes.
};

// A zone contributes at most one node to each shard.
bool can_fill_shards(const NodesByZone& zones, size_t shard_count) {
  size_t usable_count = 0;
  for (const auto& [zone, indexes] : zones) {
    usable_count += std::min(indexes.size(), shard_count);
  }
  return usable_count >= shard_count * kNodesPerShard;
}

}  // namespace

std::vector<PlannedShard> plan_shard_members(std::span<const NodeLocation> locations) {
  SLOTKV_CHECK(locations.size() % kNodesPerShard == 0);
  return ShardPlanner(locations).plan_shards();
}

std::vector<size_t> select_surplus_nodes(std::span<const NodeLocation> locations) {
  NodesByZone zones = group_by_zone(locations);
  size_t shard_count = locations.size() / kNodesPerShard;
  while (!can_fill_shards(zones, shard_count)) {
    --shard_count;
  }
  std::vector<size_t> surplus_indexes(locations.size() - shard_count * kNodesPerShard);
  for (size_t& index : surplus_indexes) {
    std::vector<size_t>& largest_zone = find_largest_zone(zones);
    index = largest_zone.back();
    largest_zone.pop_back();
  }
  std::ranges::sort(surplus_indexes);
  return surplus_indexes;
}

}  // namespace slotkv
