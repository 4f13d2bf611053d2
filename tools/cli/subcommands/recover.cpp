// Restores the shards that have lost their quorum: queries all shards, forces those quorums, has
// the shards commit one plan of slot owners, and adds spares. Each step derives from the nodes'
// states, so an interrupted command can be repeated.

#include <algorithm>

#include "cli/cluster/forced_quorum.h"
#include "cli/cluster/shard_fence.h"
#include "cli/cluster/slot_plan.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"
#include "placement/repair_planner.h"
#include "util/features.h"

namespace slotkv::cli {
namespace {

// The member on which each shard's quorum is forced.
using Survivors = std::map<ShardId, NodeId>;

Status add_survivor(const ShardState& shard, const NodeState& survivor, bool is_fenced,
                    Survivors& survivors) {
  SLOTKV_RETURN_IF_ERROR(shard.members.status);
  const bool is_discarding = discards_members(shard);
  if (is_discarding) {
    SLOTKV_RETURN_IF_ERROR(check_fenced(shard.members.missing_members, is_fenced));
  }
  print_line("Shard {} continues from the newest log of its {} running members{}.",
             abbreviate_id(shard.record.id), shard.members.running_members.size(),
             is_discarding ? ", and discards the others" : "");
  survivors[shard.record.id] = survivor.id;
  return {};
}

// A substitute that `recreate` has not confirmed would remove the shard that it was to replace.
Result<Survivors> choose_survivors(const ClusterMap& map, const ShardStates& shards,
                                   bool is_fenced) {
  Survivors survivors;
  for (const auto& [id, shard] : shards) {
    const NodeState* survivor = shard.report ? nullptr : choose_survivor(map, shard);
    if (survivor != nullptr && !survivor->is_new_substitute && !survivor->is_awaiting_founder) {
      SLOTKV_RETURN_IF_ERROR(add_survivor(shard, *survivor, is_fenced, survivors));
    }
  }
  return survivors;
}

// The new shard of an interrupted `recreate` would otherwise remove one of `ids` once it is
// confirmed. A shard without a primary must not block the recovery, because it may need one too.
void cancel_recreations(ClusterClient& cluster, ShardStates& shards, const std::set<ShardId>& ids,
                        bool prints_warnings) {
  std::ignore = visit_shards(shards, [&](const ShardState& shard) {
    const bool is_informed = shard.report && lift_shard_fences(cluster, shard.primary, ids);
    if (!is_informed && prints_warnings && !ids.empty() && !ids.contains(shard.record.id)) {
      print_warning(
          "shard {} has no serving primary. If a 'slotkv shard recreate' of shard {} was "
          "interrupted, stop its new nodes, empty their data directories, and repeat this command "
          "once that shard serves",
          abbreviate_id(shard.record.id), abbreviate_id(*ids.begin()));
    }
    return Status();
  });
}

Status force_quorums(ClusterClient& cluster, ShardStates& shards, const Survivors& survivors,
                     bool is_fenced) {
  std::set<ShardId> ids;
  for (const auto& [id, survivor_id] : survivors) {
    ids.insert(id);
  }
  cancel_recreations(cluster, shards, ids, /*prints_warnings=*/true);
  SLOTKV_RETURN_IF_ERROR(visit_shards(shards, [&](ShardState& shard) {
    const auto survivor = survivors.find(shard.record.id);
    return survivor == survivors.end() ? Status()
                                       : force_quorum(cluster, shard, survivor->second, is_fenced);
  }));
  if (ids.size() > 1) {
    cancel_recreations(cluster, shards, ids, /*prints_warnings=*/false);
  }
  return {};
}

bool lacks_voters(const ShardRecord& shard) {
  return std::cmp_less(std::ranges::count_if(shard.nodes, &NodeRecord::is_voter), kNodesPerShard);
}

// Returns the nodes that bring each shard to three voters, starting with the learner of an
// interrupted run.
std::map<ShardId, std::vector<Endpoint>> assign_spares(ClusterClient& cluster,
                                                       const ShardStates& shards) {
  ClusterMap map = cluster.get_map();
  // A sole survivor raises its shard to its own format version.
  FormatVersion min_version = kMinPeerFormatVersion;
  for (const auto& [id, shard] : shards) {
    if (shard.report && lacks_voters(*map.find_shard(id))) {
      min_version = std::max(min_version, shard.primary.shard_format_version);
    }
  }
  const std::vector<NodeRecord> running_spares = fetch_running_spares(cluster, min_version);
  for (const auto& [id, spare] : cluster.get_map().get_spares()) {
    if (std::ranges::count(running_spares, spare.node.address, &NodeRecord::address) == 0) {
      map.merge_spare_removal(id);
    }
  }
  std::vector<NodeRecord> nodes = map.list_members();
  nodes.insert(nodes.end(), running_spares.begin(), running_spares.end());
  const DomainCounts expected_domains = count_domains(nodes);
  const size_t unusable_count = cluster.get_map().get_spares().size() - map.get_spares().size();
  const std::string unusable_spares =
      unusable_count == 0
          ? ""
          : format_text(" ({} spares are down, claimed or outdated)", unusable_count);
  std::map<ShardId, std::vector<Endpoint>> new_members;
  for (const auto& [id, shard] : shards) {
    ShardRecord record = *cluster.get_map().find_shard(id);
    if (!shard.report || !lacks_voters(record)) {
      continue;
    }
    std::erase_if(record.nodes,
                  [](const NodeRecord& node) { return !node.is_voter && node.is_down; });
    for (const NodeRecord& node : record.nodes) {
      if (!node.is_voter) {
        new_members[id].push_back(node.address.get_client_endpoint());
      }
    }
    while (record.nodes.size() < kNodesPerShard) {
      const auto spares = rank_spares(map, {record,
                                            {},
                                            shard.primary.served_bytes,
                                            shard.primary.max_served_bytes,
                                            ZoneRule::kDefault,
                                            expected_domains});
      if (!spares) {
        print_warning(
            "shard {} has {} of {} nodes, and writes need 2: {}{}. Add spares and repeat this "
            "command, or run 'slotkv cluster replace-node --shard'",
            abbreviate_id(id), record.nodes.size(), kNodesPerShard, spares.get_error().message,
            unusable_spares);
        break;
      }
      record.nodes.push_back(spares->front()->node);
      new_members[id].push_back(record.nodes.back().address.get_client_endpoint());
      map.merge_spare_removal(spares->front()->id);
    }
  }
  return new_members;
}

Status add_spares(ClusterClient& cluster, ShardStates& shards) {
  const std::map<ShardId, std::vector<Endpoint>> new_members = assign_spares(cluster, shards);
  return visit_shards(shards, [&](const ShardState& shard) -> Status {
    const auto endpoints = new_members.find(shard.record.id);
    if (endpoints == new_members.end()) {
      return {};
    }
    ClusterClient shard_client(cluster.get_connections().get_options().credentials,
                               cluster.get_timeout());
    SLOTKV_RETURN_IF_ERROR(shard_client.fetch_map(shard.primary.address.get_client_endpoint()));
    for (const Endpoint& endpoint : endpoints->second) {
      SLOTKV_RETURN_IF_ERROR(run_replace_node(
          shard_client,
          {.shard_selector = format_identifier(shard.record.id), .new_endpoint = endpoint}));
    }
    return {};
  });
}

Error describe_skipped_shard(const ShardStates& shards, ShardId id) {
  const auto shard = shards.find(id);
  return make_error(
      "shard {} has no primary ({}). Start or recover it and repeat this command, or run 'slotkv "
      "shard recreate' for it",
      abbreviate_id(id),
      shard == shards.end() ? "no map lists its nodes" : shard->second.report.get_error().message);
}

Status check_no_lost_slots(const RecoveryPlan& plan) {
  return plan.lost_slots.is_empty()
             ? Status()
             : make_error(
                   "no shard has a copy of slots {}, so they are not served. 'slotkv cluster "
                   "recover --accept-data-loss' serves them empty",
                   format_slot_set(plan.lost_slots));
}

// Copies are dropped only after a further query has shown that every slot has an owner.
Status finish_retained_copies(ClusterClient& cluster, ShardStates& shards, bool drops_copies) {
  SLOTKV_ASSIGN_OR_RETURN(const RecoveryPlan plan,
                          run_slot_plan(cluster, shards, {.is_dry_run = true}));
  if (drops_copies && (!plan.is_empty() || !plan.skipped_ids.empty())) {
    return make_error("retained copies stay until every shard has a primary and needs no plan");
  }
  return handle_retained_copies(cluster, shards, drops_copies);
}

// A primary of version 0.3.0 queries the other shards itself, and has its own command to skip them.
Status skip_shards_of_earlier_release(ClusterClient& cluster, ShardState& shard) {
  return retry_until_success(cluster.get_timeout(), [&]() -> Status {
    refresh_shard(cluster, shard);
    if (shard.primary.awaits_plan) {
      SLOTKV_RETURN_IF_ERROR(cluster.get_connections().run_command(
          shard.primary.address.get_client_endpoint(), {"CLUSTER", "RECOVER", "SKIPSHARDS"}));
      return Error{shard.primary.reason};
    }
    return {};
  });
}

Status restore_quorum_on_member(ClusterClient& cluster, ShardStates& shards, const NodeState& node,
                                bool is_fenced) {
  ShardState& shard = shards.at(node.shard_id);
  if (shard.report) {
    SLOTKV_ASSIGN_OR_RETURN(const NodeState state,
                            cluster.fetch_node_state(node.address.get_client_endpoint()));
    if (!state.has_primary) {
      return make_error(
          "{} is serving as the primary of this shard; restore the link to it from {}",
          format_address(shard.primary.address), format_address(node.address));
    }
    cancel_recreations(cluster, shards, {node.shard_id}, /*prints_warnings=*/true);
    print_line("Shard {} has a primary and needs no recovery.", abbreviate_id(node.shard_id));
    return {};
  }
  // The map has the former address of a member that has moved.
  if (std::ranges::count(shard.members.running_members, node.id, &NodeState::id) == 0) {
    shard.members.running_members.push_back(node);
  }
  Survivors survivors;
  SLOTKV_RETURN_IF_ERROR(add_survivor(shard, node, is_fenced, survivors));
  SLOTKV_RETURN_IF_ERROR(force_quorums(cluster, shards, survivors, is_fenced));
  print_line("If it now has fewer than {} nodes, run 'slotkv cluster replace-node --shard'.",
             kNodesPerShard);
  print_line("With only one node it refuses writes, because a write needs two copies.");
  return {};
}

}  // namespace

Status run_cluster_recover(ClusterClient& cluster, const RecoverOptions& options) {
  cluster.fetch_all_maps();
  ShardStates shards;
  query_new_shards(cluster, shards);
  SLOTKV_ASSIGN_OR_RETURN(const Survivors survivors,
                          choose_survivors(cluster.get_map(), shards, options.is_fenced));
  if (options.plan.is_dry_run && !survivors.empty()) {
    print_line("The slot plan depends on what these shards then commit.");
    return {};
  }
  SLOTKV_RETURN_IF_ERROR(force_quorums(cluster, shards, survivors, options.is_fenced));
  SLOTKV_ASSIGN_OR_RETURN(const RecoveryPlan plan, run_slot_plan(cluster, shards, options.plan));
  if (!plan.skipped_ids.empty() && !options.plan.skips_other_shards) {
    return describe_skipped_shard(shards, plan.skipped_ids.front());
  }
  if (options.plan.is_dry_run) {
    SLOTKV_RETURN_IF_ERROR(handle_retained_copies(cluster, shards, /*drops_copies=*/false));
    return check_no_lost_slots(plan);
  }
  print_line("{} of {} shards are serving.", shards.size() - plan.skipped_ids.size(),
             shards.size());
  SLOTKV_RETURN_IF_ERROR(print_broken_transactions(cluster, shards));
  if (plan.skipped_ids.empty() || options.drops_retained) {
    SLOTKV_RETURN_IF_ERROR(finish_retained_copies(cluster, shards, options.drops_retained));
  }
  SLOTKV_RETURN_IF_ERROR(add_spares(cluster, shards));
  return check_no_lost_slots(plan);
}

Status run_shard_recover(ClusterClient& cluster, const Endpoint& endpoint,
                         const RecoverOptions& options) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeState> nodes,
                          cluster.wait_for_nodes({&endpoint, 1}));
  const NodeState& node = nodes.front();
  SLOTKV_RETURN_IF_ERROR(cluster.fetch_map(endpoint));
  cluster.fetch_all_maps();
  SLOTKV_RETURN_IF_ERROR(check_present_member(cluster.get_map(), node));
  SLOTKV_RETURN_IF_ERROR(copy_shard_record(cluster.get_map(), node.shard_id));
  ShardStates shards;
  query_new_shards(cluster, shards);
  SLOTKV_RETURN_IF_ERROR(restore_quorum_on_member(cluster, shards, node, options.is_fenced));
  if (ShardState& shard = shards.at(node.shard_id);
      !kRecoveryPlansFeature.is_enabled(shard.primary.format_version)) {
    return options.plan.skips_other_shards ? skip_shards_of_earlier_release(cluster, shard)
                                           : Status();
  }
  SLOTKV_ASSIGN_OR_RETURN(const RecoveryPlan plan, run_slot_plan(cluster, shards, options.plan));
  if (!plan.skipped_ids.empty() && !options.plan.skips_other_shards) {
    const auto shard = shards.find(node.shard_id);
    return shard != shards.end() && shard->second.primary.awaits_plan
               ? make_error("shard {} has a primary, but refuses reads and writes, because {}",
                            abbreviate_id(node.shard_id),
                            describe_skipped_shard(shards, plan.skipped_ids.front()).message)
               : Status();
  }
  print_line("Shard {} is serving from the newest log of its reachable members.",
             abbreviate_id(node.shard_id));
  SLOTKV_RETURN_IF_ERROR(print_broken_transactions(cluster, shards));
  if (plan.skipped_ids.empty()) {
    SLOTKV_RETURN_IF_ERROR(finish_retained_copies(cluster, shards, /*drops_copies=*/false));
  }
  return check_no_lost_slots(plan);
}

}  // namespace slotkv::cli
