#include <algorithm>

#include "cli/cluster/health.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

Status check_not_discarded(const ClusterMap& map, const NodeState& node) {
  if (is_node_discarded(map, node)) {
    return make_error(
        "{} was removed from the cluster, so recovering from it would give its slots a second "
        "owner. Name a present member of the shard",
        format_address(node.address));
  }
  return {};
}

// Returns the command, which names the members that are running. A discarded member that kept
// running could confirm a restarted one, and the two would be a quorum.
Result<client::Command> plan_recovery(ClusterClient& cluster, const NodeState& node,
                                      bool is_fenced) {
  SLOTKV_RETURN_IF_ERROR(check_not_discarded(cluster.get_map(), node));
  client::Command command{"CLUSTER", "RECOVER"};
  const ClusterSnapshot snapshot = fetch_snapshot(cluster);
  const ShardRecord* shard = snapshot.map.find_shard(node.shard_id);
  if (shard == nullptr) {
    return command;
  }
  ptrdiff_t answering_voter_count = 0;
  for (const NodeRecord& member : shard->nodes) {
    const NodeState* state = snapshot.find_state(member.id);
    answering_voter_count += state != nullptr && member.is_voter ? 1 : 0;
    if (state == nullptr || state->shard_id != node.shard_id || state->id == node.id) {
      continue;
    }
    if (state->is_serving() && state->role == NodeRole::kPrimary) {
      return make_error(
          "{} is serving as the primary of this shard; restore the link to it from {}",
          format_address(state->address), format_address(node.address));
    }
    if (node.format_version >= kFormatVersion2) {
      command.push_back(format_identifier(state->id));
    }
  }
  const bool keeps_members =
      2 * answering_voter_count > std::ranges::count_if(shard->nodes, &NodeRecord::is_voter);
  SLOTKV_RETURN_IF_ERROR(
      check_silent_members_stopped(snapshot, *shard, is_fenced || keeps_members ? SIZE_MAX : 0));
  return command;
}

}  // namespace

Status run_recover(ClusterClient& cluster, const Endpoint& endpoint, bool is_fenced) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeState> nodes,
                          cluster.wait_for_nodes({&endpoint, 1}));
  const NodeState& initial_state = nodes.front();
  if (initial_state.is_serving() && initial_state.has_primary) {
    print_line("Shard {} has a primary and needs no recovery.",
               abbreviate_id(initial_state.shard_id));
    return {};
  }
  SLOTKV_RETURN_IF_ERROR(cluster.fetch_map(endpoint));
  SLOTKV_ASSIGN_OR_RETURN(const client::Command command,
                          plan_recovery(cluster, initial_state, is_fenced));
  SLOTKV_RETURN_IF_ERROR(cluster.get_connections().run_command(endpoint, command));
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(const NodeState state, cluster.fetch_node_state(endpoint));
    if (!state.is_serving() || !state.has_primary) {
      return make_error("{} has not recovered: {}", format_endpoint(endpoint), state.reason);
    }
    return {};
  }));
  print_line("Shard {} is serving from the newest log of its reachable members.",
             abbreviate_id(initial_state.shard_id));
  print_line("If it now has fewer than {} nodes, run 'slotkv cluster replace-node --shard'.",
             kNodesPerShard);
  print_line("With only one node it refuses writes, because a write needs two copies.");
  return {};
}

}  // namespace slotkv::cli
