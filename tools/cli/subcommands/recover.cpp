#include <algorithm>

#include "cli/cluster/health.h"
#include "cli/cluster/member_survey.h"
#include "cli/cluster/shard_fence.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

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
        "such as {}{}",
        format_address(node.address), format_address(shard->get_primary().address),
        node.shard_format_version < kFormatVersion3
            ? ". If it has instead just joined, the map is outdated: keep its data directory, and "
              "see docs/known-issues.md"
            : "");
  }
  return {};
}

// A voter discards an uncommitted handoff from its log only if it forces the recovery itself.
Status check_no_newer_handoff(const ClusterMap& map, const NodeState& node,
                              const NodeState& member) {
  if (member.migrating_slot_count > 0 && member.commit_index > node.commit_index &&
      check_present_member(map, member)) {
    return make_error(
        "{} has a newer log than {}, which may end with a handoff that was rolled back. Repeat the "
        "command with --node {}",
        format_address(member.address), format_address(node.address),
        format_address(member.address));
  }
  return {};
}

// A server of an earlier release commits the last handoff in its log, even one that was rolled
// back.
Status check_can_discard_handoff(const NodeState& node) {
  if (node.format_version < kFormatVersion3 && node.migrating_slot_count > 0) {
    return make_error(
        "{} is migrating slots and runs an earlier release, whose recovery could delete their "
        "keys. If another member runs on an older copy of its disk, first restart that one with an "
        "empty data directory. Then restart this node with this release's slotkv-server and the "
        "same data directory, and repeat the command",
        format_address(node.address));
  }
  return {};
}

// Returns the command, which names the members that are running. A discarded member that kept
// running could confirm a restarted one, and the two would be a quorum.
Result<client::Command> plan_recovery(ClusterClient& cluster, const NodeState& node,
                                      bool is_fenced) {
  client::Command command{"CLUSTER", "RECOVER"};
  // The node repeats the check below with the memberships in the logs, which may be newer.
  if (!is_fenced && node.format_version >= kFormatVersion3) {
    command.emplace_back("UNFENCED");
  }
  const ShardRecord* shard = cluster.get_map().find_shard(node.shard_id);
  if (shard == nullptr) {
    return command;
  }
  SLOTKV_ASSIGN_OR_RETURN(const MemberSurvey survey, survey_members(cluster, *shard));
  ptrdiff_t answering_voter_count = 0;
  for (const NodeState& member : survey.running_members) {
    const bool is_voter = shard->find_node(member.id)->is_voter;
    answering_voter_count += is_voter ? 1 : 0;
    if (member.id == node.id) {
      continue;
    }
    if (member.is_serving() && member.role == NodeRole::kPrimary) {
      return make_error(
          "{} is serving as the primary of this shard; restore the link to it from {}",
          format_address(member.address), format_address(node.address));
    }
    if (is_voter) {
      SLOTKV_RETURN_IF_ERROR(check_no_newer_handoff(cluster.get_map(), node, member));
    }
    if (node.format_version >= kFormatVersion2) {
      command.push_back(format_identifier(member.id));
    }
  }
  if (2 * answering_voter_count <= std::ranges::count_if(shard->nodes, &NodeRecord::is_voter)) {
    SLOTKV_RETURN_IF_ERROR(check_fenced(survey.missing_members, is_fenced));
  }
  return command;
}

// A primary that has lost its quorum keeps its role for a moment. A read needs a quorum round, and
// fails with CLUSTERDOWN without one.
Result<NodeState> fetch_settled_state(ClusterClient& cluster, const Endpoint& endpoint) {
  constexpr Duration kMaxStepDownDelay = 15s;
  Result<NodeState> state = cluster.fetch_node_state(endpoint);
  if (!state || !state->is_serving()) {
    return state;
  }
  std::ignore = retry_until_success(kMaxStepDownDelay, [&]() -> Status {
    if (!state || !state->has_primary) {
      return {};
    }
    const auto reply = cluster.get_connections().run_command(endpoint, {"DBSIZE"});
    state = cluster.fetch_node_state(endpoint);
    return reply || reply.get_error().message.ends_with("after a forced recovery")
               ? Status()
               : reply.get_error();
  });
  return state;
}

// The new shard of an interrupted `recreate` would otherwise remove this one once it is confirmed.
// A shard without a primary must not block the recovery, because it may need one too.
void cancel_recreation(ClusterClient& cluster, ShardId shard_id) {
  for (const ShardId id : lift_shard_fence(cluster, fetch_snapshot(cluster), shard_id)) {
    print_warning(
        "shard {} has no serving primary. If a 'slotkv shard recreate' of shard {} was "
        "interrupted, stop its new nodes, empty their data directories, and repeat this command "
        "once that shard serves",
        abbreviate_id(id), abbreviate_id(shard_id));
  }
}

// A silent shard is no error, because it may be the next one to recover.
Status wait_for_other_shards(ClusterClient& cluster, const Endpoint& endpoint, ShardId shard_id,
                             bool skips_other_shards) {
  constexpr Duration kSurveyTimeout = 5s;
  const auto check_survey_ended = [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(const NodeState state, cluster.fetch_node_state(endpoint));
    if (state.awaits_other_shards()) {
      return make_error("shard {} refuses reads and writes: {}", abbreviate_id(shard_id),
                        state.reason);
    }
    return {};
  };
  const Status status =
      retry_until_success(std::min(kSurveyTimeout, cluster.get_timeout()), check_survey_ended);
  if (status) {
    return {};
  }
  if (!skips_other_shards) {
    print_warning("{}", status.get_error().message);
    return {};
  }
  return retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster.fetch_map(endpoint));
    SLOTKV_RETURN_IF_ERROR(cluster.run_on_primary(shard_id, {"CLUSTER", "RECOVER", "SKIPSHARDS"}));
    return check_survey_ended();
  });
}

}  // namespace

Status run_recover(ClusterClient& cluster, const Endpoint& endpoint, bool is_fenced,
                   bool skips_other_shards) {
  SLOTKV_RETURN_IF_ERROR(cluster.wait_for_nodes({&endpoint, 1}));
  SLOTKV_ASSIGN_OR_RETURN(const NodeState initial_state, fetch_settled_state(cluster, endpoint));
  SLOTKV_RETURN_IF_ERROR(cluster.fetch_map(endpoint));
  cluster.fetch_all_maps();
  if (initial_state.is_serving() && initial_state.has_primary) {
    cancel_recreation(cluster, initial_state.shard_id);
    print_line("Shard {} has a primary and needs no recovery.",
               abbreviate_id(initial_state.shard_id));
    return wait_for_other_shards(cluster, endpoint, initial_state.shard_id, skips_other_shards);
  }
  SLOTKV_RETURN_IF_ERROR(check_present_member(cluster.get_map(), initial_state));
  SLOTKV_ASSIGN_OR_RETURN(const client::Command command,
                          plan_recovery(cluster, initial_state, is_fenced));
  SLOTKV_RETURN_IF_ERROR(check_can_discard_handoff(initial_state));
  cancel_recreation(cluster, initial_state.shard_id);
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
  return wait_for_other_shards(cluster, endpoint, initial_state.shard_id, skips_other_shards);
}

}  // namespace slotkv::cli
