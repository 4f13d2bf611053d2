#pragma once

#include <span>
#include <vector>

#include "cli/cluster/connection_pool.h"
#include "cli/cluster/node_state.h"
#include "topology/cluster_map.h"
#include "util/features.h"

namespace slotkv::cli {

// Administrative access to one cluster. It keeps no state of an operation: every subcommand derives
// its next step from the nodes, so it can be killed and run again.
class ClusterClient {
 public:
  // `timeout` limits each wait for the cluster to make progress.
  ClusterClient(client::Credentials credentials, Duration timeout)
      : connections_(std::move(credentials)), timeout_(timeout) {}

  ConnectionPool& get_connections() { return connections_; }
  Duration get_timeout() const { return timeout_; }
  // The merge of all fetched maps. Fetching invalidates pointers into it.
  const ClusterMap& get_map() const { return map_; }

  Status fetch_map(const Endpoint& source);
  // Fetches from the last source while that is serving, and otherwise from another node.
  Status refresh_map();
  // Takes the map of the node that has last answered, even if it is older. Shards that have
  // returned to old disks repeat their terms, so a merged map can name a wrong primary for ever.
  void replace_map();

  // Fetches from every node that answers and has another map, also from those that are not serving,
  // and from the nodes that their maps add.
  void fetch_all_maps();

  Result<NodeState> fetch_node_state(const Endpoint& endpoint);
  // The results are parallel to `endpoints`.
  std::vector<Result<NodeState>> fetch_node_states(std::span<const Endpoint> endpoints);

  // For the nodes that a user names. Waits while one is not listening or is loading its data. Fails
  // if the cluster secrets of the nodes of all calls differ.
  Result<std::vector<NodeState>> wait_for_nodes(std::span<const Endpoint> endpoints);
  // Also waits while the node recovers its map from its peers, and then fetches that. For a proxy,
  // it uses one of the nodes that the proxy knows.
  Status wait_for_seed(const Endpoint& seed);

  // Both address the primary that the map names, and fail if that is out of date.
  Result<client::Reply> run_on_primary(ShardId shard_id, const client::Command& command);
  Result<NodeState> fetch_primary_state(ShardId shard_id);

 private:
  Result<Endpoint> find_node_behind_proxy(const Endpoint& proxy);
  Status wait_for_map(const Endpoint& seed);
  Status fetch_current_map(const Endpoint& source);
  Status check_secret(const NodeState& node);

  ConnectionPool connections_;
  Duration timeout_;
  ClusterMap map_;
  Endpoint map_source_;
  std::optional<NodeState> secret_reference_;  // The first node that reported a secret checksum.
};

// For an ID that was obtained before the latest fetch, which may have removed the shard. Returns a
// copy, which later fetches do not invalidate.
Result<ShardRecord> copy_shard_record(const ClusterMap& map, ShardId shard_id);

// The client endpoints of all nodes, in the order of the shards and of their nodes.
std::vector<Endpoint> list_endpoints(const ClusterMap& map);
// Returns the shards that `remove-shard` is draining, according to the primaries that answer.
std::set<ShardId> fetch_retiring_shards(ClusterClient& cluster);

// Fails if a member that answers, its shard, or one of `new_nodes` is too old for `feature`.
Status check_feature_enabled(ClusterClient& cluster, const Feature& feature,
                             std::span<const Endpoint> new_nodes = {});

}  // namespace slotkv::cli
