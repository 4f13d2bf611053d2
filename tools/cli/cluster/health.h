#pragma once

#include <map>
#include <string>
#include <vector>

#include "cli/cluster/cluster_client.h"

namespace slotkv::cli {

// A cluster map, and what each node that it lists has said about itself.
struct ClusterSnapshot {
  ClusterMap map;
  std::map<NodeId, Result<NodeState>> states;
  std::vector<NodeRecord> running_spares;     // Only `status` and `check` fetch them.
  std::vector<std::string> setting_warnings;  // Only `check` fetches them.

  // Null if the node did not answer.
  const NodeState* find_state(NodeId id) const;
};

// Uses the client's present map.
ClusterSnapshot fetch_snapshot(ClusterClient& cluster);
// Returns the spares that answer, and that no shard has claimed.
std::vector<NodeRecord> fetch_running_spares(ClusterClient& cluster,
                                             FormatVersion min_version = kMinPeerFormatVersion);

// Empty if every slot is served, every shard has three serving voters, all nodes agree, and no
// node reports a problem with its disk, clocks, replicas or transfers.
//
// While slots move continuously, the nodes may agree at no instant. So a node whose map has changed
// since an `earlier` snapshot need not agree.
std::vector<std::string> find_problems(const ClusterSnapshot& snapshot,
                                       const ClusterSnapshot* earlier = nullptr);

// What needs no action yet: missing agents and spares, and unequal settings.
std::vector<std::string> find_warnings(const ClusterSnapshot& snapshot);

// Refreshes the map, and fails with the first problem. These three ignore the problems that nodes
// report while they serve, which must not block an operation.
Status check_health(ClusterClient& cluster);
Status wait_until_healthy(ClusterClient& cluster);
// Waits until the map lists the shard and all its members are serving. Ignores other shards.
Status wait_until_shard_healthy(ClusterClient& cluster, ShardId shard_id);

// Whether the node's shard was removed, or has continued without it after a forced recovery.
bool is_node_discarded(const ClusterMap& map, const NodeState& node);

}  // namespace slotkv::cli
