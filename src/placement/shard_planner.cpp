#include "placement/shard_planner.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "util/check.h"

namespace slotkv {
namespace {

class ShardPlanner {
 public:
  explicit ShardPlanner(std::span<const std::string> node_hosts)
      : shards_(node_hosts.size() / kNodesPerShard) {
    for (const std::string& name : node_hosts) {
      Host& host = hosts_[name];
      if (host.node_count++ == 0) {
        available_hosts_.push_back(&host);
      }
      host.unassigned_nodes.push_back(node_hosts_.size());
      node_hosts_.push_back(&host);
    }
  }

  std::vector<PlannedShard> plan_shards() {
    std::span<PlannedShard> remaining_shards = shards_;
    while (available_hosts_.size() >= kNodesPerShard) {
      remaining_shards = remaining_shards.subspan(assign_group(remaining_shards));
    }
    assign_excess_nodes(remaining_shards);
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

  // Puts a prefix of `shards` on the three hosts with the most unassigned nodes, and returns its
  // size. It leaves a separate shard for each node of the fourth host.
  size_t assign_group(std::span<PlannedShard> shards) {
    std::ranges::sort(available_hosts_, {}, [](const Host* host) {
      return std::pair(-std::ssize(host->unassigned_nodes), host->unassigned_nodes.front());
    });
    const auto count_nodes = [&](size_t rank) {
      return rank < available_hosts_.size() ? available_hosts_[rank]->unassigned_nodes.size() : 0;
    };
    const size_t shard_count =
        std::min(count_nodes(kNodesPerShard - 1), shards.size() - count_nodes(kNodesPerShard));
    for (PlannedShard& shard : shards.first(shard_count)) {
      for (size_t rank = 0; rank < kNodesPerShard; ++rank) {
        shard.node_indexes[rank] = available_hosts_[rank]->unassigned_nodes.front();
        available_hosts_[rank]->unassigned_nodes.pop_front();
      }
    }
    std::erase_if(available_hosts_,
                  [](const Host* host) { return host->unassigned_nodes.empty(); });
    return shard_count;
  }

  // Distributes the nodes of the last one or two hosts round-robin.
  void assign_excess_nodes(std::span<PlannedShard> shards) {
    size_t position = 0;
    for (const Host* host : available_hosts_) {
      for (const size_t node_index : host->unassigned_nodes) {
        shards[position % shards.size()].node_indexes[position / shards.size()] = node_index;
        ++position;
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
  std::map<std::string, Host> hosts_;
  std::vector<Host*> node_hosts_;
  std::vector<Host*> available_hosts_;  // Those with unassigned nodes.
};

}  // namespace

std::vector<PlannedShard> plan_shard_members(std::span<const std::string> node_hosts) {
  SLOTKV_CHECK(node_hosts.size() % kNodesPerShard == 0);
  return ShardPlanner(node_hosts).plan_shards();
}

}  // namespace slotkv
