#include "supervisor/server_planner.h"

#include <algorithm>
#include <set>

namespace slotkv {
namespace {

class MovePlanner {
 public:
  MovePlanner(Assignment& assignment, const std::map<ServerIndex, ServerReport>& reports)
      : servers_by_port_(assignment.servers_by_port) {
    for (const auto& [port, index] : servers_by_port_) {
      last_index_ = std::max(last_index_, index);
      const auto report = reports.find(index);
      if (report == reports.end()) {
        continue;
      }
      const NodeReport& node = servers_[index][port] =
          report->second.contains(port) ? report->second.at(port)
                                        : NodeReport{.phase = NodePhase::kLoading};
      // Until a node has loaded, its shard is unknown.
      is_settled_ &= node.phase != NodePhase::kLoading && node.phase != NodePhase::kStopping;
    }
    for (const auto& [index, report] : reports) {
      last_index_ = std::max(last_index_, report.empty() ? ServerIndex{} : index);
      is_settled_ &= std::ranges::all_of(report, [&](const auto& entry) {
        const auto assigned = servers_by_port_.find(entry.first);
        return assigned != servers_by_port_.end() && assigned->second == index;
      });
    }
  }

  std::vector<NodeMove> plan_moves(size_t idle_core_count) {
    const std::map<ServerIndex, ServerReport> servers = servers_;
    for (const auto& [index, nodes] : servers) {
      for (const auto& [port, node] : nodes) {
        if (node.phase == NodePhase::kIncompatible) {
          add_move({port, kDedicatedServer, "its process-wide settings differ"});
        } else if (can_move(node) && count_members(servers_[index], node.shard_id) > 1) {
          add_move({port, select_target(node.shard_id), "its server holds its shard twice"});
        }
      }
    }
    for (const auto& [index, nodes] : servers) {
      if (const size_t move_count = isolate_hot_nodes(servers_[index], idle_core_count)) {
        idle_core_count -= move_count;
      } else if (idle_core_count > 0 && split_server(servers_[index])) {
        --idle_core_count;
      }
    }
    return moves_;
  }

 private:
  static size_t count_members(const ServerReport& nodes, ShardId shard_id) {
    return std::ranges::count_if(
        nodes, [&](const auto& entry) { return entry.second.shard_id == shard_id; });
  }

  bool can_move(const NodeReport& node) const {
    return is_settled_ && node.shard_id && node.can_stop && !moving_shards_.contains(node.shard_id);
  }

  // Returns the smallest server without a member of `shard_id`, or else a new one.
  ServerIndex select_target(ShardId shard_id) {
    std::optional<ServerIndex> target;
    for (const auto& [index, nodes] : servers_) {
      if (count_members(nodes, shard_id) == 0 &&
          (!target || nodes.size() < servers_.at(*target).size())) {
        target = index;
      }
    }
    return target ? *target : ++last_index_;
  }

  // Gives each node with a hot slot a new server, while it has its shard's lease to move. Nodes
  // never move back, so neither this nor split_server can oscillate. Returns the number of moves.
  size_t isolate_hot_nodes(const ServerReport& nodes, size_t idle_core_count) {
    std::vector<std::pair<uint16_t, NodeReport>> candidates(nodes.begin(), nodes.end());
    // The order must not depend on the load, because a plan has to stay the same for a while.
    std::ranges::stable_sort(candidates, {},
                             [](const auto& entry) { return !entry.second.is_primary; });
    size_t move_count = 0;
    for (const auto& [port, node] : candidates) {
      if (node.has_move_lease && can_move(node) && move_count < idle_core_count &&
          nodes.size() > 1) {
        add_move({port, ++last_index_, "its hot slot saturates its server"});
        ++move_count;
      }
    }
    return move_count;
  }

  // Moves the busiest primaries, with about half of the load, to a new server. Replicas without a
  // lease stay, because several agents could otherwise stop members of one shard at the same time.
  // Unless the primaries take their roles back, their load goes to other hosts' saturated servers.
  bool split_server(const ServerReport& nodes) {
    constexpr size_t kMovedLoadPercent = 40;
    std::vector<std::pair<uint16_t, NodeReport>> candidates(nodes.begin(), nodes.end());
    std::ranges::sort(candidates, std::greater(), [](const auto& entry) {
      return std::pair(entry.second.load_percent, -entry.first);
    });
    const size_t previous_move_count = moves_.size();
    const auto target = static_cast<ServerIndex>(last_index_ + 1);
    size_t load_percent = 0;
    for (const auto& [port, node] : candidates) {
      if (load_percent >= kMovedLoadPercent || node.load_percent == 0 || nodes.size() == 1) {
        break;
      }
      if (node.is_primary && !node.must_stay && can_move(node)) {
        last_index_ = target;
        load_percent += node.load_percent;
        add_move({port, target, "its server is saturated", /*restores_primary=*/true});
      }
    }
    return moves_.size() > previous_move_count;
  }

  void add_move(const NodeMove& move) {
    auto node =
        servers_[std::exchange(servers_by_port_[move.port], move.target)].extract(move.port);
    moving_shards_.insert(node.mapped().shard_id);
    if (move.target != kDedicatedServer) {
      servers_[move.target].insert(std::move(node));
    }
    moves_.push_back(move);
  }

  std::map<uint16_t, ServerIndex>& servers_by_port_;
  std::map<ServerIndex, ServerReport> servers_;  // The running shared ones, after `moves_`.
  ServerIndex last_index_ = kDedicatedServer;
  bool is_settled_ = true;  // No node of this agent is starting, stopping or moving.
  std::set<ShardId> moving_shards_;
  std::vector<NodeMove> moves_;
};

}  // namespace

size_t choose_server_count(size_t node_count, size_t core_count) {
  const size_t count_by_nodes = (node_count + kNodesPerServer / 2) / kNodesPerServer;
  const size_t count_by_cores =
      std::min((core_count + kCoresPerServer - 1) / kCoresPerServer, kMaxServerCountByCores);
  return std::max<size_t>(
      std::min({count_by_nodes > 1 ? count_by_nodes : count_by_cores, node_count, core_count}), 1);
}

std::map<uint16_t, ServerIndex> divide_ports(std::span<const uint16_t> ports, size_t server_count) {
  std::map<uint16_t, ServerIndex> servers_by_port;
  for (size_t index = 0; index < ports.size(); ++index) {
    servers_by_port[ports[index]] =
        server_count >= ports.size()
            ? kDedicatedServer
            : static_cast<ServerIndex>(1 + index * server_count / ports.size());
  }
  return servers_by_port;
}

std::vector<NodeMove> plan_moves(Assignment& assignment,
                                 const std::map<ServerIndex, ServerReport>& reports,
                                 size_t idle_core_count) {
  return MovePlanner(assignment, reports).plan_moves(idle_core_count);
}

}  // namespace slotkv
