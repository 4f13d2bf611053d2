// Asks the primary to replace a member, or adds a missing one, and waits for the result.

#include <algorithm>

#include "cli/cluster/health.h"
#include "cli/cluster/leadership.h"
#include "cli/cluster/selector.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"
#include "placement/failure_domains.h"
#include "replication/replication_types.h"

namespace slotkv::cli {
namespace {

struct Replacement {
  ShardId shard_id;
  std::optional<NodeRecord> old_member;  // Empty if the shard is already missing a voter.
  NodeState new_node;
  // Fixed at planning time, so that a concurrent removal cannot lower it.
  size_t min_voter_count = kNodesPerShard;

  // The new node then takes over the identity of the old one, and the membership does not change.
  bool reuses_address() const { return old_member && old_member->address == new_node.address; }
};

// A command must not undo what another has changed since its own request.
struct ReplacementProgress {
  std::optional<NodeState> asked_primary;  // Its state before it accepted the last request.
  bool has_seen_new_member = false;
  Status conflict;  // Ends the command.
};

size_t count_voters(const ClusterMap& map, ShardId shard_id) {
  const ShardRecord* shard = map.find_shard(shard_id);
  return shard == nullptr ? 0 : std::ranges::count_if(shard->nodes, &NodeRecord::is_voter);
}

Status check_new_node(const ClusterMap& map, const Replacement& plan,
                      const Result<SelectedNode>& new_member) {
  const std::string address = format_address(plan.new_node.address);
  if (const NodeState& node = plan.new_node;
      !node.shard_id && node.cluster_id && node.cluster_id != map.get_cluster_id()) {
    return make_error("{} is a spare of another cluster", address);
  }
  const ShardId present_shard_id = new_member ? new_member->shard_id : plan.new_node.shard_id;
  if ((present_shard_id && present_shard_id != plan.shard_id) ||
      is_node_discarded(map, plan.new_node) ||
      (plan.old_member && !plan.reuses_address() && new_member &&
       new_member->record.address == plan.new_node.address && new_member->record.is_voter &&
       count_voters(map, plan.shard_id) <= kNodesPerShard)) {
    return make_error("{} already belongs to shard {}; a new node needs an empty data directory",
                      address, abbreviate_id(present_shard_id));
  }
  return {};
}

// A cluster of fewer than three zones gets only a warning, since it has no safe placement to lose.
Status check_placement(const ClusterMap& map, const Replacement& plan, PlacementPolicy policy) {
  const ShardRecord* shard = map.find_shard(plan.shard_id);
  if (shard == nullptr) {
    return {};
  }
  std::vector<NodeRecord> members = shard->nodes;
  std::erase_if(members, [&](const NodeRecord& node) {
    return !node.is_voter || (plan.old_member && node.id == plan.old_member->id);
  });
  const DomainCounts domains = count_domains(map);
  const Status status = check_safe_to_join(
      {.address = plan.new_node.address, .profile = plan.new_node.profile}, members, domains);
  if (!status && policy == PlacementPolicy::kSafe && domains.zone_count >= kNodesPerShard) {
    return make_error("unsafe placement: {}; choose another node, or pass {}",
                      status.get_error().message, kAllowUnsafeFlag);
  }
  if (!status) {
    print_warning("unsafe placement: {}", status.get_error().message);
  }
  return {};
}

// Returns one of the nodes at `endpoints` that is elected, and serves only once a member in another
// zone has its log.
std::optional<NodeState> find_zone_waiter(ClusterClient& cluster,
                                          std::span<const Endpoint> endpoints) {
  for (const Result<NodeState>& state : cluster.fetch_node_states(endpoints)) {
    if (state && state->reason == kWaitingForZoneReason) {
      return *state;
    }
  }
  return std::nullopt;
}

// Every shard may be waiting for the member that this command replaces.
Status refresh_usable_map(ClusterClient& cluster) {
  const Status status = cluster.refresh_map();
  if (status) {
    return {};
  }
  cluster.fetch_all_maps();
  return find_zone_waiter(cluster, list_endpoints(cluster.get_map())) ? Status() : status;
}

// Returns the state of the shard's primary, or of its node that waits for a second zone.
Result<NodeState> fetch_leader_state(ClusterClient& cluster, const Replacement& plan) {
  Result<NodeState> primary = cluster.fetch_primary_state(plan.shard_id);
  const ShardRecord* shard = cluster.get_map().find_shard(plan.shard_id);
  if (primary || shard == nullptr || !plan.old_member) {
    return primary;
  }
  std::vector<Endpoint> endpoints;
  for (const NodeRecord& node : shard->nodes) {
    if (node.id != plan.old_member->id) {
      endpoints.push_back(node.address.get_client_endpoint());
    }
  }
  const std::optional<NodeState> waiter = find_zone_waiter(cluster, endpoints);
  if (!waiter || waiter->shard_id != plan.shard_id) {
    return primary;
  }
  if (waiter->profile.zone == plan.new_node.profile.zone) {
    return make_error(
        "shard {} waits for a member outside zone '{}'; choose a node there, or run `slotkv "
        "cluster recover`",
        abbreviate_id(plan.shard_id), waiter->profile.zone);
  }
  return *waiter;
}

Result<Replacement> plan_replacement(ClusterClient& cluster, const ReplaceNodeOptions& options) {
  Replacement plan;
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeState> nodes,
                          cluster.wait_for_nodes({&options.new_endpoint, 1}));
  plan.new_node = nodes.front();
  SLOTKV_RETURN_IF_ERROR(
      retry_until_success(cluster.get_timeout(), [&] { return refresh_usable_map(cluster); }));
  const Result<SelectedNode> new_member =
      select_node(cluster, format_address(plan.new_node.address));
  if (!options.shard_selector.empty()) {
    SLOTKV_ASSIGN_OR_RETURN(plan.shard_id, select_shard(cluster, options.shard_selector));
  } else if (const Result<SelectedNode> old_member = select_node(cluster, options.old_selector)) {
    plan.shard_id = old_member->shard_id;
    if (old_member->record.is_voter) {
      plan.old_member = old_member->record;
    }
  } else if (new_member) {
    plan.shard_id = new_member->shard_id;  // An earlier run has removed the old node.
  } else {
    return old_member.get_error();
  }
  SLOTKV_RETURN_IF_ERROR(check_new_node(cluster.get_map(), plan, new_member));
  const bool adds_voter = !plan.old_member && !(new_member && new_member->record.is_voter);
  if (adds_voter && count_voters(cluster.get_map(), plan.shard_id) >= kNodesPerShard) {
    return make_error("shard {} already has {} voters; pass one of them as --old",
                      abbreviate_id(plan.shard_id), kNodesPerShard);
  }
  plan.min_voter_count =
      std::min<size_t>(kNodesPerShard, count_voters(cluster.get_map(), plan.shard_id));
  if (!new_member) {
    SLOTKV_RETURN_IF_ERROR(check_placement(cluster.get_map(), plan, options.policy));
  }
  return plan;
}

// Fails even if the primary accepts `command`, so that the caller checks the result and repeats.
Status request_change(ClusterClient& cluster, ShardId shard_id, const client::Command& command) {
  SLOTKV_RETURN_IF_ERROR(cluster.run_on_primary(shard_id, command));
  return make_error("shard {} has not applied CLUSTER {}", abbreviate_id(shard_id), command[1]);
}

bool is_required_voter(const NodeState& primary, NodeId id, size_t min_voter_count) {
  const size_t voter_count = std::ranges::count_if(primary.members, &MemberState::is_voter);
  const auto member = std::ranges::find(primary.members, id, &MemberState::id);
  return voter_count <= min_voter_count && member != primary.members.end() && member->is_voter;
}

// The map may be outdated, so the primary decides whether the shard can spare the member.
Status request_removal(ClusterClient& cluster, const NodeState& primary, NodeId id,
                       size_t min_voter_count) {
  return request_change(
      cluster, primary.shard_id,
      {"CLUSTER", "REMOVEMEMBER", format_identifier(id), std::to_string(min_voter_count)});
}

client::Command append_address(client::Command command, const NodeAddress& address) {
  command.push_back(format_address(address));
  command.push_back(std::to_string(address.peer_port));
  return command;
}

// For a shard without an old member, or a replacement that began in a format without a replacement
// record. It promotes before it removes, so the number of voters never falls.
Status request_single_change(ClusterClient& cluster, const Replacement& plan,
                             const NodeState& primary, const NodeRecord* new_member) {
  if (new_member == nullptr) {
    return request_change(
        cluster, plan.shard_id,
        append_address({"CLUSTER", "ADDLEARNER", format_identifier(plan.new_node.id)},
                       plan.new_node.address));
  }
  if (!new_member->is_voter) {
    return request_change(cluster, plan.shard_id,
                          {"CLUSTER", "PROMOTELEARNER", format_identifier(new_member->id)});
  }
  if (plan.old_member->id == primary.id) {
    SLOTKV_ASSIGN_OR_RETURN(const Endpoint successor, choose_successor(primary));
    SLOTKV_RETURN_IF_ERROR(request_failover(cluster, successor));
    return make_error("{} is still the primary", format_address(primary.address));
  }
  return request_removal(cluster, primary, plan.old_member->id, plan.min_voter_count);
}

Status request_replacement(ClusterClient& cluster, const Replacement& plan,
                           const NodeState& primary, NodeId new_id,
                           std::optional<NodeState>& asked_primary) {
  const NodeAddress& address = plan.new_node.address;
  if (!asked_primary || asked_primary->term != primary.term) {
    const char* subcommand =
        primary.reason == kWaitingForZoneReason ? "STAGEMEMBER" : "REPLACEMEMBER";
    SLOTKV_RETURN_IF_ERROR(cluster.get_connections().run_command(
        primary.address.get_client_endpoint(),
        append_address({"CLUSTER", subcommand, format_identifier(plan.old_member->id),
                        format_identifier(new_id)},
                       address)));
    asked_primary = primary;
  }
  const MemberState* progress = primary.find_member(address.get_client_endpoint());
  return make_error(
      "the primary finishes the replacement once {} has caught up: match_index={} commit_index={}",
      format_address(address), progress != nullptr ? progress->match_index : 0,
      primary.commit_index);
}

// Succeeds once the map, which holds committed changes only, shows the result. A failover may
// discard a request, so it is repeated.
Status advance_replacement(ClusterClient& cluster, const Replacement& plan,
                           ReplacementProgress& progress) {
  SLOTKV_RETURN_IF_ERROR(refresh_usable_map(cluster));
  SLOTKV_ASSIGN_OR_RETURN(const NodeState primary, fetch_leader_state(cluster, plan));
  if (plan.new_node.format_version < primary.shard_format_version) {
    return make_error("{} has format_version={}, but the shard needs {}; upgrade it first",
                      format_address(plan.new_node.address), plan.new_node.format_version,
                      primary.shard_format_version);
  }
  SLOTKV_ASSIGN_OR_RETURN(const ShardRecord shard,
                          copy_shard_record(cluster.get_map(), plan.shard_id));
  const NodeId old_id = plan.old_member && !plan.reuses_address() ? plan.old_member->id : NodeId{};
  const NodeRecord* new_member = nullptr;
  const NodeRecord* other_learner = nullptr;
  for (const NodeRecord& node : shard.nodes) {
    if (node.address == plan.new_node.address) {
      new_member = &node;
    } else if (!node.is_voter && node.id != old_id) {
      other_learner = &node;
    }
  }
  const bool has_old_member = shard.find_node(old_id) != nullptr;
  const bool is_complete =
      !has_old_member && count_voters(cluster.get_map(), plan.shard_id) >= kNodesPerShard;
  // A lagging map can still gain the learner that this command's request has superseded.
  const bool has_later_learner =
      other_learner != nullptr && progress.asked_primary &&
      progress.asked_primary->find_member(other_learner->address.get_client_endpoint()) == nullptr;
  if (new_member == nullptr && (is_complete || progress.has_seen_new_member || has_later_learner)) {
    return progress.conflict = make_error(
               "another change of shard {} has superseded or canceled the addition of {}",
               abbreviate_id(plan.shard_id), format_address(plan.new_node.address));
  }
  progress.has_seen_new_member = new_member != nullptr;
  const bool is_surplus = is_complete && !new_member->is_voter;
  // A request to a node that waits for a second zone supersedes the other learner.
  if (const NodeRecord* learner = is_surplus ? new_member : other_learner;
      learner != nullptr && primary.reason != kWaitingForZoneReason) {
    return request_removal(cluster, primary, learner->id, kNodesPerShard);
  }
  const bool are_both_voters = has_old_member && shard.find_node(old_id)->is_voter &&
                               new_member != nullptr && new_member->is_voter;
  if (are_both_voters && is_required_voter(primary, old_id, plan.min_voter_count)) {
    return progress.conflict =
               make_error("another change has removed a voter of shard {}, so {} stays a member",
                          abbreviate_id(plan.shard_id), format_address(plan.old_member->address));
  }
  if (has_old_member && !are_both_voters) {
    return request_replacement(cluster, plan, primary,
                               new_member != nullptr ? new_member->id : plan.new_node.id,
                               progress.asked_primary);
  }
  if (has_old_member || new_member == nullptr || !new_member->is_voter) {
    return request_single_change(cluster, plan, primary, new_member);
  }
  SLOTKV_ASSIGN_OR_RETURN(const NodeState state,
                          cluster.fetch_node_state(new_member->address.get_client_endpoint()));
  if (!state.is_serving()) {
    return make_error("{} is not serving: {}", format_address(state.address), state.reason);
  }
  return {};
}

}  // namespace

Status run_replace_node(ClusterClient& cluster, const ReplaceNodeOptions& options) {
  SLOTKV_ASSIGN_OR_RETURN(const Replacement plan, plan_replacement(cluster, options));
  const std::string new_address = format_address(plan.new_node.address);
  print_line("Copying shard {} to {}.", abbreviate_id(plan.shard_id), new_address);
  ReplacementProgress progress;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(
      cluster.get_timeout(), [&] { return advance_replacement(cluster, plan, progress); },
      [&] { return progress.conflict; }));
  print_line("{} is one of the {} voters of shard {}.", new_address,
             count_voters(cluster.get_map(), plan.shard_id), abbreviate_id(plan.shard_id));
  if (plan.old_member && !plan.reuses_address()) {
    print_line("{} is no longer a member and can be stopped.",
               format_address(plan.old_member->address));
  }
  return {};
}

}  // namespace slotkv::cli
