#include "cli/cluster/cluster_summary.h"

#include <algorithm>

namespace slotkv::cli {
namespace {

bool is_in_sync(const NodeRecord& node, const NodeState* state) {
  return state != nullptr && state->is_serving() && node.is_up();
}

bool is_serving_primary(const NodeState* state) {
  return state != nullptr && state->is_serving() && state->role == NodeRole::kPrimary;
}

std::array<NodeCounts*, 3> select_counts(ClusterSummary& summary, const NodeRecord& node) {
  return {&summary.totals, &summary.zones[node.get_zone()],
          &summary.hosts[{node.get_zone(), node.get_host()}]};
}

void count_member(const NodeRecord& node, const NodeState* state, NodeCounts& counts) {
  ++counts.node_count;
  counts.unreachable_count += state == nullptr ? 1 : 0;
  counts.in_sync_count += is_in_sync(node, state) ? 1 : 0;
  counts.primary_count += is_serving_primary(state) ? 1 : 0;
  counts.slow_count += node.is_slow && state != nullptr ? 1 : 0;
  counts.draining_count += node.profile.is_draining ? 1 : 0;
}

void summarize_shard(const ClusterSnapshot& snapshot, const ShardRecord& shard,
                     ClusterSummary& summary) {
  const auto get_memory_bytes = [&](NodeId id) {
    const NodeState* state = snapshot.find_state(id);
    return state != nullptr ? state->memory_bytes : 0;
  };
  bool has_primary = false;
  size_t in_sync_voter_count = 0;
  for (const NodeRecord& node : shard.nodes) {
    const NodeState* state = snapshot.find_state(node.id);
    for (NodeCounts* counts : select_counts(summary, node)) {
      count_member(node, state, *counts);
    }
    has_primary = has_primary || is_serving_primary(state);
    in_sync_voter_count += node.is_voter && is_in_sync(node, state) ? 1 : 0;
    if (!node.is_voter) {
      summary.repairs.push_back({shard.id, node.address.get_client_endpoint(),
                                 get_memory_bytes(node.id), get_memory_bytes(shard.primary_id)});
    }
  }
  if (!has_primary) {
    summary.stopped_shard_ids.push_back(shard.id);
  } else if (in_sync_voter_count < kNodesPerShard) {
    summary.degraded_shard_ids.push_back(shard.id);
  }
}

}  // namespace

std::string NodeCounts::describe_state() const {
  std::string text;
  const auto append_state = [&](size_t count, std::string_view name) {
    if (count > 0) {
      text += text.empty() ? "" : ", ";
      text += count < node_count ? format_text("{} {}", count, name) : std::string(name);
    }
  };
  append_state(unreachable_count, "down");
  append_state(node_count - unreachable_count - in_sync_count, "not in sync");
  append_state(slow_count, "slow");
  append_state(draining_count, "draining");
  return text.empty() ? "ok" : text;
}

ClusterSummary summarize_cluster(const ClusterSnapshot& snapshot) {
  ClusterSummary summary;
  for (const auto& [id, shard] : snapshot.map.get_shards()) {
    summarize_shard(snapshot, shard, summary);
  }
  for (const NodeRecord& spare : snapshot.running_spares) {
    for (NodeCounts* counts : select_counts(summary, spare)) {
      ++counts->spare_count;
    }
  }
  if (summary.zones.size() == 1) {
    summary.zones.erase("");
  }
  return summary;
}

std::vector<std::string> merge_host_problems(const ClusterSnapshot& snapshot,
                                             std::vector<std::string> problems) {
  const ClusterSummary summary = summarize_cluster(snapshot);
  for (const NodeRecord& node : snapshot.map.list_members()) {
    if (summary.hosts.at({node.get_zone(), node.get_host()}).is_down()) {
      const std::string& message = snapshot.states.at(node.id).get_error().message;
      std::erase_if(problems,
                    [&](const std::string& problem) { return problem.ends_with(message); });
    }
  }
  for (const auto& [location, counts] : summary.hosts) {
    if (counts.is_down()) {
      problems.push_back(
          format_text("host {}: none of its {} nodes answers", location.host, counts.node_count));
    }
  }
  return problems;
}

}  // namespace slotkv::cli
