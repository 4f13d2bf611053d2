#pragma once

#include <string_view>

#include "cli/cluster/cluster_client.h"

namespace slotkv::cli {

struct SelectedNode {
  ShardId shard_id;
  NodeRecord record;
};

// Waits until some node serves, and fetches its map. The map of a restarted node lacks the changes
// that it has not yet replayed or received, so it can lack whole shards.
Status wait_for_current_map(ClusterClient& cluster);

// Finds the node of the client's map that `selector` names: HOST:PORT, or a unique prefix of its ID
// with at least 8 digits. An endpoint that the map does not list is asked for its ID.
Result<SelectedNode> select_node(ClusterClient& cluster, std::string_view selector);

// `selector` is a prefix of a shard ID, or names a node of the shard. Also finds a removed shard.
Result<ShardId> select_shard(ClusterClient& cluster, std::string_view selector);

}  // namespace slotkv::cli
