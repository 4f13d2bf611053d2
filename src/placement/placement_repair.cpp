#include "placement/placement_repair.h"

#include <algorithm>
#include <deque>

#include "placement/failure_domains.h"
#include "placement/shard_planner.h"

namespace slotkv {
namespace {

using HostGroup = std::set<std::string_view>;

class MovePlanner {
 public:
  explicit MovePlanner(const ClusterMap& map)
      : map_(map), has_zones_(count_domains(map).zone_count > 1) {
    for (const auto& [id, shard] : map.get_shards()) {
      ++shard_counts_[list_hosts(shard, shard.nodes.front(), shard.nodes.front())];
    }
  }

  // A breadth-first search over the locations at which a node can become free.
  std::optional<PlacementMove> plan_move(std::span<const NodeRecord> free_nodes) {
    for (const NodeRecord& node : free_nodes) {
      add_candidate(node, std::nullopt);
    }
    for (; !candidates_.empty(); candidates_.pop_front()) {
      const Candidate& candidate = candidates_.front();
      if (const std::optional<PlacementMove> move = find_improvement(candidate)) {
        return candidate.first_move ? candidate.first_move : move;
      }
    }
    return std::nullopt;
  }

 private:
  struct Candidate {
    NodeRecord node;
    std::optional<PlacementMove> first_move;  // Of those that free it.
  };

  static HostGroup list_hosts(const ShardRecord& shard, const NodeRecord& old_member,
                              const NodeRecord& new_member) {
    HostGroup hosts;
    for (const NodeRecord& node : shard.nodes) {
      hosts.insert((node.id == old_member.id ? new_member : node).get_host());
    }
    return hosts;
  }

  // The zones and the hosts that `node` shares with the members other than `old_member`.
  std::pair<int, int> count_conflicts(const ShardRecord& shard, const NodeRecord& old_member,
                                      const NodeRecord& node) const {
    std::pair<int, int> counts;
    for (const NodeRecord& other : shard.nodes) {
      if (other.id != old_member.id) {
        counts.first += has_zones_ && other.get_zone() == node.get_zone() ? 1 : 0;
        counts.second += other.get_host() == node.get_host() ? 1 : 0;
      }
    }
    return counts;
  }

  void add_candidate(const NodeRecord& node, const std::optional<PlacementMove>& first_move) {
    if (!(has_zones_ && node.get_zone().empty()) &&
        visited_locations_.insert({node.get_zone(), node.get_host()}).second) {
      candidates_.push_back({node, first_move});
    }
  }

  // Also adds the members that `candidate` can replace without changing their shard's safety.
  std::optional<PlacementMove> find_improvement(const Candidate& candidate) {
    std::optional<PlacementMove> best_move;
    size_t best_shard_count = 0;
    for (const auto& [id, shard] : map_.get_shards()) {
      for (const NodeRecord& member : shard.nodes) {
        const auto old_counts = count_conflicts(shard, member, member);
        const auto new_counts = count_conflicts(shard, member, candidate.node);
        if (new_counts == old_counts) {
          add_candidate(member,
                        candidate.first_move.value_or(PlacementMove{id, member, candidate.node}));
        } else if (new_counts.first <= old_counts.first && new_counts.second <= old_counts.second) {
          const auto group = shard_counts_.find(list_hosts(shard, member, candidate.node));
          const size_t shard_count = group != shard_counts_.end() ? group->second : 0;
          if (!best_move || shard_count > best_shard_count) {
            best_move = {id, member, candidate.node};
            best_shard_count = shard_count;
          }
        }
      }
    }
    return best_move;
  }

  const ClusterMap& map_;
  bool has_zones_;
  std::map<HostGroup, size_t> shard_counts_;
  std::deque<Candidate> candidates_;
  std::set<NodeLocation> visited_locations_;
};

}  // namespace

std::optional<PlacementMove> plan_placement_move(const ClusterMap& map,
                                                 std::span<const NodeRecord> free_nodes) {
  return MovePlanner(map).plan_move(free_nodes);
}

void apply_placement_move(const PlacementMove& move, ClusterMap& map,
                          std::vector<NodeRecord>& free_nodes) {
  ShardRecord shard = *map.find_shard(move.shard_id);
  ++shard.sequence;
  std::ranges::replace(shard.nodes, move.old_member, move.new_member);
  if (shard.primary_id == move.old_member.id) {
    shard.primary_id = move.new_member.id;
  }
  map.merge_shard(shard);
  std::ranges::replace(free_nodes, move.new_member, move.old_member);
}

}  // namespace slotkv
