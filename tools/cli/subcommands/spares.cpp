// Adds, lists and removes the empty nodes that automatic repairs use.

#include <algorithm>

#include "cli/cluster/bootstrap.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

Status check_new_spare(const ClusterMap& map, const NodeState& node) {
  if (node.role != NodeRole::kUnconfigured) {
    return make_error("{} already belongs to shard {}; a spare needs an empty data directory",
                      format_address(node.address), abbreviate_id(node.shard_id));
  }
  if (!node.cluster_id &&
      std::ranges::count(map.list_members(), node.address, &NodeRecord::address) > 0) {
    return make_error(
        "{} is the address of a member, whose identity this empty node takes once its shard "
        "reaches it",
        format_address(node.address));
  }
  if (node.cluster_id && node.cluster_id != map.get_cluster_id()) {
    return make_error("{} is a spare of cluster {}; run `slotkv cluster remove-spare` there first",
                      format_address(node.address), abbreviate_id(node.cluster_id));
  }
  return {};
}

// A shard cannot claim a spare that has an earlier format version than its own.
bool is_outdated(const NodeState& node) { return node.format_version < kLatestFormatVersion; }

// Spares are needed most after a disaster, when no node serves.
void refresh_any_map(ClusterClient& cluster) {
  if (!cluster.refresh_map()) {
    cluster.fetch_all_maps();
  }
}

// Any member spreads the removal. The primaries are tried because their maps are current.
Status remove_record(ClusterClient& cluster, SpareId id) {
  return retry_until_success(cluster.get_timeout(), [&]() -> Status {
    for (const auto& [shard_id, shard] : cluster.get_map().get_shards()) {
      if (cluster.run_on_primary(shard_id, {"CLUSTER", "REMOVESPARE", format_identifier(id)})) {
        break;
      }
    }
    SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
    return cluster.get_map().is_spare_removed(id)
               ? Status()
               : make_error("no primary has accepted the removal of spare {}", abbreviate_id(id));
  });
}

// A repair that is due uses the spare at once, so it may already be a member.
Status check_published(ClusterClient& cluster, const NodeAddress& address) {
  const ClusterMap& map = cluster.get_map();
  if (map.find_spare_at(address) != nullptr ||
      std::ranges::count(map.list_members(), address, &NodeRecord::address) > 0) {
    return {};
  }
  refresh_any_map(cluster);
  return make_error(
      "the cluster has not heard from {}; check that it reaches the members' peer ports",
      format_address(address));
}

Status add_spare(ClusterClient& cluster, const NodeState& node) {
  // This record is of an earlier spare at the address, whose data directory was emptied.
  if (const SpareRecord* outdated = cluster.get_map().find_spare_at(node.address);
      outdated != nullptr && !node.cluster_id) {
    SLOTKV_RETURN_IF_ERROR(remove_record(cluster, outdated->id));
  }
  SLOTKV_RETURN_IF_ERROR(cluster.get_connections().run_command(
      node.address.get_client_endpoint(), {"CLUSTER", "ADDSPARE", cluster.get_map().encode_map()}));
  return {};
}

std::string describe_spare(const SpareRecord& spare, const Result<NodeState>& state) {
  if (!state || !state->cluster_id) {
    return state ? "emptied" : "unreachable";
  }
  if (spare.claimant_id) {
    return "claimed by shard " + abbreviate_id(spare.claimant_id);
  }
  if (is_outdated(*state)) {
    return "outdated";
  }
  return spare.node.profile.is_draining ? "draining" : "available";
}

}  // namespace

Status run_add_spare(ClusterClient& cluster, std::span<const Endpoint> endpoints) {
  refresh_any_map(cluster);
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<NodeState> nodes,
                          fetch_distinct_nodes(cluster, endpoints));
  for (const NodeState& node : nodes) {
    SLOTKV_RETURN_IF_ERROR(check_new_spare(cluster.get_map(), node));
  }
  for (const NodeState& node : nodes) {
    SLOTKV_RETURN_IF_ERROR(add_spare(cluster, node));
  }
  for (const NodeState& node : nodes) {
    SLOTKV_RETURN_IF_ERROR(retry_until_success(
        cluster.get_timeout(), [&] { return check_published(cluster, node.address); }));
    print_line("{} is a spare.", format_address(node.address));
    if (is_outdated(node)) {
      print_warning("{} has format_version={}; no upgraded shard can use it until it is upgraded",
                    format_address(node.address), node.format_version);
    }
  }
  return {};
}

Status run_list_spares(ClusterClient& cluster) {
  refresh_any_map(cluster);
  std::map<NodeAddress, SpareRecord> spares;
  for (const auto& [id, spare] : cluster.get_map().get_spares()) {
    spares.emplace(spare.node.address, spare);
  }
  if (spares.empty()) {
    print_line("The cluster has no spare.");
    return {};
  }
  std::vector<Endpoint> endpoints;
  endpoints.reserve(spares.size());
  for (const auto& [address, spare] : spares) {
    endpoints.push_back(address.get_client_endpoint());
  }
  const std::vector<Result<NodeState>> states = cluster.fetch_node_states(endpoints);
  print_line("{:21} {:16} {:16} {}", "SPARE", "HOST", "ZONE", "STATE");
  for (auto state = states.begin(); const auto& [address, spare] : spares) {
    const std::string& zone = spare.node.get_zone();
    print_line("{:21} {:16} {:16} {}", format_address(address), spare.node.get_host(),
               zone.empty() ? "-" : zone, describe_spare(spare, *state++));
  }
  return {};
}

Status run_remove_spare(ClusterClient& cluster, std::span<const Endpoint> endpoints) {
  std::map<SpareId, Endpoint> removals;
  for (const Endpoint& endpoint : endpoints) {
    bool is_spare = false;
    for (const auto& [id, spare] : cluster.get_map().get_spares()) {
      if (spare.node.address.get_client_endpoint() == endpoint) {
        removals.emplace(id, endpoint);
        is_spare = true;
      }
    }
    if (!is_spare) {
      return make_error("{} is not a spare; `slotkv cluster list-spares` shows their addresses",
                        format_endpoint(endpoint));
    }
  }
  for (const auto& [id, endpoint] : removals) {
    SLOTKV_RETURN_IF_ERROR(remove_record(cluster, id));
    // A spare that is unreachable learns of its removal by gossip.
    std::ignore = cluster.get_connections().run_command(
        endpoint, {"CLUSTER", "REMOVESPARE", format_identifier(id)});
    print_line("{} is no longer a spare.", format_endpoint(endpoint));
  }
  return {};
}

}  // namespace slotkv::cli
