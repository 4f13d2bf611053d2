#include "cli/cluster/forced_quorum.h"

#include <algorithm>
#include <utility>

#include "cli/retry.h"
#include "replication/replication_types.h"
#include "util/features.h"

namespace slotkv::cli {
namespace {

// The command names the members that are running. A discarded member that kept running could
// confirm a restarted one, and the two would be a quorum.
client::Command make_recover_command(const ShardState& shard, const NodeState& survivor,
                                     bool is_fenced) {
  client::Command command{"CLUSTER", "RECOVER"};
  // The node repeats discards_members with the memberships in the logs, which may be newer.
  if (!is_fenced) {
    command.emplace_back("UNFENCED");
  }
  if (kRecoveryPlansFeature.is_enabled(survivor.format_version)) {
    command.insert(command.end(), {"TERM", std::to_string(survivor.term)});
  }
  for (const NodeState& member : shard.members.running_members) {
    if (member.id != survivor.id) {
      command.push_back(format_identifier(member.id));
    }
  }
  return command;
}

}  // namespace

Status check_present_member(const ClusterMap& map, const NodeState& node) {
  if (is_node_discarded(map, node)) {
    return make_error(
        "{} was removed from the cluster, so recovering from it would give its slots a second "
        "owner. Name a present member of the shard",
        format_address(node.address));
  }
  const ShardRecord* shard = map.find_shard(node.shard_id);
  if (shard != nullptr && shard->find_node(node.id) == nullptr) {
    return make_error(
        "{} was replaced, and lacks the writes since then. Name a present member of the shard, "
        "such as {}",
        format_address(node.address), format_address(shard->get_primary().address));
  }
  return {};
}

const NodeState* choose_survivor(const ClusterMap& map, const ShardState& shard) {
  const NodeState* survivor = nullptr;
  const auto get_rank = [](const NodeState& node) {
    return std::pair(node.has_primary, node.commit_index);
  };
  for (const NodeState& member : shard.members.running_members) {
    if (check_present_member(map, member) &&
        (survivor == nullptr || get_rank(member) > get_rank(*survivor))) {
      survivor = &member;
    }
  }
  return survivor;
}

bool discards_members(const ShardState& shard) {
  const auto is_voter = [&](const NodeState& member) {
    return shard.record.find_node(member.id)->is_voter;
  };
  return 2 * std::ranges::count_if(shard.members.running_members, is_voter) <=
         std::ranges::count_if(shard.record.nodes, &NodeRecord::is_voter);
}

Status force_quorum(ClusterClient& cluster, ShardState& shard, NodeId survivor_id, bool is_fenced) {
  bool is_requested = false;
  std::string server_id;
  return retry_until_success(cluster.get_timeout(), [&]() -> Status {
    const std::vector<NodeState>& members = shard.members.running_members;
    const NodeState survivor = *std::ranges::find(members, survivor_id, &NodeState::id);
    // The request does not outlast the survivor's process.
    is_requested &= std::exchange(server_id, survivor.server_id) == survivor.server_id;
    // A leader that waits only for a second zone takes the command as the permission to go on.
    const auto zone_waiter = std::ranges::find(members, kWaitingForZoneReason, &NodeState::reason);
    if (zone_waiter != members.end()) {
      std::ignore = cluster.get_connections().run_command(
          zone_waiter->address.get_client_endpoint(),
          make_recover_command(shard, *zone_waiter, is_fenced));
    }
    // A survivor that has a primary takes the command as the confirmation of its membership.
    if (zone_waiter == members.end() &&
        (survivor.has_primary ? !survivor.is_serving() : !is_requested)) {
      const Result<client::Reply> reply = cluster.get_connections().run_command(
          survivor.address.get_client_endpoint(), make_recover_command(shard, survivor, is_fenced));
      is_requested = reply && (is_requested || !survivor.has_primary);
    }
    refresh_shard(cluster, shard);
    // A primary of version 0.3.0 has no report until the other shards have their quorums.
    if (shard.report || (shard.primary.awaits_plan &&
                         !kRecoveryPlansFeature.is_enabled(shard.primary.format_version))) {
      return {};
    }
    return make_error("{} has not recovered: {}", format_address(survivor.address),
                      survivor.reason.empty() ? shard.report.get_error().message : survivor.reason);
  });
}

}  // namespace slotkv::cli
