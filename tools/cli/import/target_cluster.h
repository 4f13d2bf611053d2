#pragma once

#include <mutex>

#include "cli/cluster/cluster_client.h"

namespace slotkv::cli {

// The cluster that receives an import. Thread-safe.
class TargetCluster {
 public:
  explicit TargetCluster(ClusterClient& cluster) : cluster_(cluster) {}

  // Refreshes the map, and partitions `slots` by owner.
  Result<std::map<ShardId, SlotSet>> group_by_owner(const SlotSet& slots);
  Result<client::Connection> connect_to_primary(ShardId shard_id);
  Result<client::Reply> run_on_primary(ShardId shard_id, const client::Command& command);

 private:
  std::mutex mutex_;
  ClusterClient& cluster_;
};

}  // namespace slotkv::cli
