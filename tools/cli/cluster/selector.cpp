#include "cli/cluster/selector.h"

#include "cli/retry.h"

namespace slotkv::cli {
namespace {

template <typename Tag>
bool matches_id(Identifier<Tag> id, std::string_view selector) {
  const std::string prefix = to_lower_case(selector);
  return prefix.starts_with(abbreviate_id(id)) && format_identifier(id).starts_with(prefix);
}

std::vector<SelectedNode> find_nodes(const ClusterMap& map, std::string_view selector) {
  const Result<Endpoint> endpoint = parse_endpoint(selector);
  std::vector<SelectedNode> matches;
  for (const auto& [shard_id, shard] : map.get_shards()) {
    for (const NodeRecord& node : shard.nodes) {
      if (endpoint ? *endpoint == node.address.get_client_endpoint()
                   : matches_id(node.id, selector)) {
        matches.push_back({shard_id, node});
      }
    }
  }
  return matches;
}

std::vector<ShardId> find_shards(const ClusterMap& map, std::string_view selector) {
  std::vector<ShardId> matches(map.get_removed_shard_ids().begin(),
                               map.get_removed_shard_ids().end());
  for (const auto& [id, shard] : map.get_shards()) {
    matches.push_back(id);
  }
  std::erase_if(matches, [&](ShardId id) { return !matches_id(id, selector); });
  for (const SelectedNode& node : find_nodes(map, selector)) {
    matches.push_back(node.shard_id);
  }
  return matches;
}

Result<NodeState> fetch_selected_state(ClusterClient& cluster, std::string_view selector) {
  SLOTKV_ASSIGN_OR_RETURN(const Endpoint endpoint, parse_endpoint(selector));
  return cluster.fetch_node_state(endpoint);
}

template <typename Match>
Result<Match> require_one_match(const std::vector<Match>& matches, std::string_view kind,
                                std::string_view selector) {
  if (matches.size() != 1) {
    return make_error("'{}' matches {} {}s of the cluster, expected 1; see 'slotkv cluster status'",
                      sanitize_text(selector), matches.size(), kind);
  }
  return matches.front();
}

}  // namespace

Status wait_for_current_map(ClusterClient& cluster) {
  return retry_until_success(cluster.get_timeout(), [&] {
    const Status status = cluster.refresh_map();
    if (!status) {
      cluster.fetch_all_maps();  // They may list further nodes, which serve.
    }
    return status;
  });
}

Result<SelectedNode> select_node(ClusterClient& cluster, std::string_view selector) {
  std::vector<SelectedNode> matches = find_nodes(cluster.get_map(), selector);
  if (matches.empty()) {
    if (const Result<NodeState> state = fetch_selected_state(cluster, selector)) {
      matches = find_nodes(cluster.get_map(), format_identifier(state->id));
    }
  }
  return require_one_match(matches, "node", selector);
}

Result<ShardId> select_shard(ClusterClient& cluster, std::string_view selector) {
  std::vector<ShardId> matches = find_shards(cluster.get_map(), selector);
  if (matches.empty()) {
    // A node that was replaced remembers its shard, but no longer stands for it.
    if (const Result<SelectedNode> node = select_node(cluster, selector)) {
      return node->shard_id;
    }
    const Result<NodeState> state = fetch_selected_state(cluster, selector);
    if (state && cluster.get_map().is_shard_removed(state->shard_id)) {
      return state->shard_id;
    }
  }
  return require_one_match(matches, "shard", selector);
}

}  // namespace slotkv::cli
