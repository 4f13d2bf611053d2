// Replaces members, one at a time, until no shard shares a zone or a host. Each replaced node is
// emptied and replaces the next, so that one free node is enough.

#include <algorithm>

#include "cli/cluster/bootstrap.h"
#include "cli/cluster/health.h"
#include "cli/cluster/maintenance.h"
#include "cli/console.h"
#include "cli/subcommands/subcommands.h"
#include "placement/placement_repair.h"

namespace slotkv::cli {
namespace {

Status erase_node(ClusterClient& cluster, const NodeRecord& node) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<ProcessState> states,
                          fetch_process_states(cluster, {&node, 1}));
  return restart_processes(cluster, states, /*should_erase_data=*/true);
}

// Omits spares and the nodes that an interrupted run has made members, and empties the one that it
// replaced.
Result<std::vector<NodeRecord>> list_free_nodes(ClusterClient& cluster,
                                                std::span<const Endpoint> endpoints,
                                                bool is_dry_run) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeState> states,
                          fetch_distinct_nodes(cluster, endpoints));
  std::vector<NodeRecord> nodes;
  for (const NodeState& state : states) {
    if (state.cluster_id && state.cluster_id != cluster.get_map().get_cluster_id()) {
      return make_error("{} belongs to another cluster", format_address(state.address));
    }
    if (cluster.get_map().find_shard_of_node(state.id) == nullptr &&
        (state.shard_id || !state.cluster_id)) {
      nodes.push_back({.id = state.id, .address = state.address, .profile = state.profile});
      SLOTKV_RETURN_IF_ERROR(state.shard_id && !is_dry_run ? erase_node(cluster, nodes.back())
                                                           : Status());
    }
  }
  return nodes;
}

Status run_move(ClusterClient& cluster, const PlacementMove& move) {
  SLOTKV_RETURN_IF_ERROR(wait_until_shard_healthy(cluster, move.shard_id));
  SLOTKV_RETURN_IF_ERROR(
      run_replace_node(cluster, {.old_selector = format_address(move.old_member.address),
                                 .new_endpoint = move.new_member.address.get_client_endpoint(),
                                 .policy = PlacementPolicy::kAllowUnsafe}));
  SLOTKV_RETURN_IF_ERROR(wait_until_shard_healthy(cluster, move.shard_id));
  return erase_node(cluster, move.old_member);
}

std::string describe_node(const NodeRecord& node) {
  return format_text("{} ({}{}{})", format_address(node.address), node.get_zone(),
                     node.get_zone().empty() ? "" : ", ", node.get_host());
}

}  // namespace

Status run_fix_placement(ClusterClient& cluster, std::span<const Endpoint> endpoints,
                         bool is_dry_run) {
  SLOTKV_RETURN_IF_ERROR(wait_for_precondition(cluster, [&] { return check_health(cluster); }));
  SLOTKV_ASSIGN_OR_RETURN(std::vector<NodeRecord> free_nodes,
                          list_free_nodes(cluster, endpoints, is_dry_run));
  const std::vector<NodeRecord> spares = fetch_running_spares(cluster);
  free_nodes.insert(free_nodes.end(), spares.begin(), spares.end());
  ClusterMap planned_map = cluster.get_map();
  while (!inspect_placement(planned_map).problems.empty()) {
    const std::optional<PlacementMove> move = plan_placement_move(planned_map, free_nodes);
    if (!move) {
      return make_error(
          "{} placement problems remain, and free_node_count={} allows no further step; add empty "
          "nodes in the zones or hosts that have the fewest members",
          inspect_placement(planned_map).problems.size(), free_nodes.size());
    }
    print_line("Shard {}: {} replaces {}, which is then emptied.", abbreviate_id(move->shard_id),
               describe_node(move->new_member), describe_node(move->old_member));
    SLOTKV_RETURN_IF_ERROR(is_dry_run ? Status() : run_move(cluster, *move));
    apply_placement_move(*move, planned_map, free_nodes);
    // The replaced node has the index of its successor, so the cluster keeps its number of spares.
    if (!is_dry_run &&
        std::ranges::count(std::span(free_nodes).last(spares.size()), move->old_member) > 0) {
      SLOTKV_RETURN_IF_ERROR(
          run_add_spare(cluster, {{move->old_member.address.get_client_endpoint()}}));
    }
  }
  print_line("Every shard {} placed safely.", is_dry_run ? "would be" : "is");
  return {};
}

}  // namespace slotkv::cli
