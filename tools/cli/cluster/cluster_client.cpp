#include "cli/cluster/cluster_client.h"

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "cli/retry.h"
#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

client::Command make_state_command() { return {"CLUSTER", "NODESTATE"}; }

Result<NodeState> to_node_state(const Result<client::Reply>& reply) {
  SLOTKV_RETURN_IF_ERROR(reply);
  NodeState state = parse_node_state(*reply);
  if (state.format_version < kMinPeerFormatVersion) {
    return make_error(
        "{} has format_version={}, but this program manages only nodes of 0.3.0 and later; use the "
        "slotkv of the node's release",
        format_address(state.address), int{state.format_version});
  }
  return state;
}

// A node closes the connections that it has accepted while loading. So does one that differs in
// whether it uses TLS, which is why that does not count twice in a row.
bool is_startup_error(const Error& error, const Result<NodeState>& previous_state) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kLoading ||
         (error.code == ErrorCode::kConnectionClosed &&
          (previous_state || previous_state.get_error().code != error.code));
}

}  // namespace

Status ClusterClient::fetch_map(const Endpoint& source) {
  const Result<client::Reply> reply = connections_.run_command(source, {"CLUSTER", "GETMAP"});
  SLOTKV_RETURN_IF_ERROR(reply);
  if (const Status status = map_.merge_encoded(reply->text); !status) {
    return make_error("{}: {}", format_endpoint(source), status.get_error().message);
  }
  if (!map_.get_cluster_id()) {
    return make_error("{} has no cluster map: it is unconfigured or still recovering",
                      format_endpoint(source));
  }
  map_source_ = source;
  return {};
}

Status ClusterClient::refresh_map() {
  Status status = fetch_current_map(map_source_);
  if (!status) {
    std::vector<Endpoint> endpoints = list_endpoints(map_);
    std::erase(endpoints, map_source_);
    // One other node usually suffices. The rest are asked together, because each silent one takes
    // a timeout.
    const size_t first_count = std::min<size_t>(endpoints.size(), 1);
    const std::span<const Endpoint> all_endpoints = endpoints;
    for (const auto group :
         {all_endpoints.first(first_count), all_endpoints.subspan(first_count)}) {
      const std::vector<Result<NodeState>> states = fetch_node_states(group);
      for (size_t index = 0; index < group.size(); ++index) {
        if (states[index] && states[index]->is_serving() && fetch_map(group[index])) {
          return {};
        }
      }
    }
  }
  return status;
}

void ClusterClient::replace_map() {
  ClusterMap previous_map = std::exchange(map_, {});
  if (!fetch_current_map(map_source_) || map_.get_cluster_id() != previous_map.get_cluster_id()) {
    map_ = std::move(previous_map);
  }
}

void ClusterClient::fetch_all_maps() {
  const Endpoint source = map_source_;
  std::set<Endpoint> visited_endpoints;
  std::set<std::string> fetched_digests;
  while (true) {
    std::vector<Endpoint> endpoints = list_endpoints(map_);
    std::erase_if(endpoints, [&](const Endpoint& endpoint) {
      return !visited_endpoints.insert(endpoint).second;
    });
    if (endpoints.empty()) {
      break;
    }
    const std::vector<Result<NodeState>> states = fetch_node_states(endpoints);
    for (size_t index = 0; index < endpoints.size(); ++index) {
      if (states[index] && !fetched_digests.contains(states[index]->map_digest) &&
          fetch_map(endpoints[index])) {
        fetched_digests.insert(states[index]->map_digest);
      }
    }
  }
  map_source_ = source;
}

// A node that is cut off or removed still answers, but its map may never change again.
Status ClusterClient::fetch_current_map(const Endpoint& source) {
  SLOTKV_ASSIGN_OR_RETURN(const NodeState state, fetch_node_state(source));
  if (!state.is_serving()) {
    return make_error("{} is not serving: {}", format_endpoint(source), state.reason);
  }
  return fetch_map(source);
}

Result<NodeState> ClusterClient::fetch_node_state(const Endpoint& endpoint) {
  return to_node_state(connections_.run_command(endpoint, make_state_command()));
}

std::vector<Result<NodeState>> ClusterClient::fetch_node_states(
    std::span<const Endpoint> endpoints) {
  std::vector<Result<NodeState>> states;
  std::ranges::transform(connections_.broadcast_command(endpoints, make_state_command()),
                         std::back_inserter(states), to_node_state);
  return states;
}

Result<std::vector<NodeState>> ClusterClient::wait_for_nodes(std::span<const Endpoint> endpoints) {
  std::vector<Result<NodeState>> states(endpoints.size(), NodeState{});
  SLOTKV_RETURN_IF_ERROR(retry_until_success(timeout_, [&]() -> Status {
    const auto previous_states = std::exchange(states, fetch_node_states(endpoints));
    const auto failed = std::ranges::find_if(states, [](const auto& state) { return !state; });
    const bool is_starting =
        timeout_ > Duration{} && failed != states.end() &&
        is_startup_error(failed->get_error(), previous_states[failed - states.begin()]);
    return is_starting ? failed->get_error() : Status();
  }));
  std::vector<NodeState> nodes;
  for (Result<NodeState>& state : states) {
    SLOTKV_RETURN_IF_ERROR(state);
    SLOTKV_RETURN_IF_ERROR(check_secret(*state));
    nodes.push_back(*std::move(state));
  }
  return nodes;
}

Status ClusterClient::wait_for_seed(const Endpoint& seed) {
  const Result<std::vector<NodeState>> nodes = wait_for_nodes({&seed, 1});
  if (nodes) {
    return wait_for_map(seed);
  }
  // A proxy refuses CLUSTER NODESTATE, and has a section of INFO that no node has.
  if (nodes.get_error().code != ErrorCode::kOther) {
    return nodes.get_error();
  }
  if (const Result<client::Reply> info = connections_.run_command(seed, {"INFO", "proxy"});
      !info || !client::find_info_field(info->text, "proxy_links")) {
    return nodes.get_error();
  }
  Result<Endpoint> node;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(timeout_, [&] {
    node = find_node_behind_proxy(seed);
    return node ? Status() : node.get_error();
  }));
  SLOTKV_RETURN_IF_ERROR(wait_for_nodes({&*node, 1}));
  return wait_for_map(*node);
}

// Prefers a serving node. The proxy's map is not merged, because it lacks the spares.
Result<Endpoint> ClusterClient::find_node_behind_proxy(const Endpoint& proxy) {
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                          connections_.run_command(proxy, {"CLUSTER", "GETMAP"}));
  ClusterMap map;
  SLOTKV_RETURN_IF_ERROR(map.merge_encoded(reply.text));
  const std::vector<Endpoint> endpoints = list_endpoints(map);
  const std::vector<Result<NodeState>> states = fetch_node_states(endpoints);
  Result<Endpoint> node = make_error(
      "{} is a proxy, and none of its {} nodes answers{}", format_endpoint(proxy), states.size(),
      states.empty() || states.front() ? "" : ": " + states.front().get_error().message);
  for (size_t index = 0; index < endpoints.size(); ++index) {
    if (states[index] && states[index]->cluster_id == map.get_cluster_id()) {
      node = endpoints[index];
      if (states[index]->is_serving()) {
        break;
      }
    }
  }
  return node;
}

Status ClusterClient::wait_for_map(const Endpoint& seed) {
  // A member with an emptied disk is unconfigured until its primary has connected again.
  constexpr Duration kMaxRejoinDelay = 2s;
  const MonotonicTime rejoin_deadline =
      read_monotonic_clock() + std::min(timeout_, kMaxRejoinDelay);
  Status status;
  SLOTKV_RETURN_IF_ERROR(retry_until_success(
      timeout_, [&] { return status = fetch_map(seed); },
      [&] {
        const Result<NodeState> state = fetch_node_state(seed);
        const bool is_unconfigured = state && state->role == NodeRole::kUnconfigured;
        return is_unconfigured && read_monotonic_clock() >= rejoin_deadline ? status : Status();
      }));
  // The map of a node that is not serving can have any age, and a restarted node withholds the
  // owners of migrated slots until its membership is confirmed.
  const Result<NodeState> state = fetch_node_state(seed);
  if (!state || !state->is_serving() ||
      !filter_all_slots([&](Slot slot) { return !map_.get_assignment(slot).owner; }).is_empty()) {
    fetch_all_maps();
  }
  return {};
}

Status ClusterClient::check_secret(const NodeState& node) {
  if (node.secret_checksum.empty()) {
    return {};
  }
  if (!secret_reference_) {
    secret_reference_ = node;
  }
  if (node.secret_checksum != secret_reference_->secret_checksum) {
    return make_error(
        "{} and {} have different cluster secrets; their --cluster-secret-file must have the same "
        "contents, including leading and trailing spaces",
        format_address(secret_reference_->address), format_address(node.address));
  }
  return {};
}

Result<client::Reply> ClusterClient::run_on_primary(ShardId shard_id,
                                                    const client::Command& command) {
  SLOTKV_ASSIGN_OR_RETURN(const ShardRecord shard, copy_shard_record(map_, shard_id));
  const Endpoint endpoint = shard.get_primary().address.get_client_endpoint();
  if (command != make_state_command()) {
    SLOTKV_ASSIGN_OR_RETURN(const NodeState state, fetch_node_state(endpoint));
    SLOTKV_RETURN_IF_ERROR(check_member_of_shard(state, shard_id));
  }
  return connections_.run_command(endpoint, command);
}

Result<NodeState> ClusterClient::fetch_primary_state(ShardId shard_id) {
  Result<NodeState> state = to_node_state(run_on_primary(shard_id, make_state_command()));
  if (state && (state->role != NodeRole::kPrimary || state->shard_id != shard_id)) {
    return make_error("{} is not serving as the primary of shard {}{}{}",
                      format_address(state->address), abbreviate_id(shard_id),
                      state->reason.empty() ? "" : ": ", state->reason);
  }
  return state;
}

Result<ShardRecord> copy_shard_record(const ClusterMap& map, ShardId shard_id) {
  const ShardRecord* shard = map.find_shard(shard_id);
  if (shard == nullptr) {
    return make_error("the cluster has no shard {}", abbreviate_id(shard_id));
  }
  return *shard;
}

std::vector<Endpoint> list_endpoints(const ClusterMap& map) {
  std::vector<Endpoint> endpoints;
  for (const auto& [id, shard] : map.get_shards()) {
    for (const NodeRecord& node : shard.nodes) {
      endpoints.push_back(node.address.get_client_endpoint());
    }
  }
  return endpoints;
}

std::set<ShardId> fetch_retiring_shards(ClusterClient& cluster) {
  std::set<ShardId> ids;
  for (const auto& node : cluster.fetch_node_states(list_endpoints(cluster.get_map()))) {
    if (node && node->role == NodeRole::kPrimary && node->is_retiring) {
      ids.insert(node->shard_id);
    }
  }
  return ids;
}

Status check_feature_enabled(ClusterClient& cluster, const Feature& feature,
                             std::span<const Endpoint> new_nodes) {
  std::vector<Endpoint> endpoints = list_endpoints(cluster.get_map());
  endpoints.insert(endpoints.end(), new_nodes.begin(), new_nodes.end());
  for (const Result<NodeState>& node : cluster.fetch_node_states(endpoints)) {
    if (!node) {
      continue;
    }
    // Only a primary is sure to know the version of its shard.
    const FormatVersion version =
        node->role == NodeRole::kPrimary ? node->shard_format_version : node->format_version;
    if (!feature.is_enabled(version)) {
      return make_error("{}: {}", format_address(node->address),
                        feature.describe_requirement(version).message);
    }
  }
  return {};
}

}  // namespace slotkv::cli
