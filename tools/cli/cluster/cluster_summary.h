#pragma once

// A snapshot condensed by shard, host and zone.

#include <map>
#include <string>
#include <vector>

#include "cli/cluster/health.h"

namespace slotkv::cli {

// Of one host or zone. Only spare_count includes spares.
struct NodeCounts {
  size_t node_count = 0;
  size_t unreachable_count = 0;
  size_t in_sync_count = 0;
  size_t primary_count = 0;
  size_t slow_count = 0;
  size_t draining_count = 0;
  size_t spare_count = 0;

  bool is_down() const { return node_count > 0 && unreachable_count == node_count; }
  // "ok", or a list such as "down" or "2 not in sync, slow".
  std::string describe_state() const;
};

// A member that is being copied.
struct RepairProgress {
  ShardId shard_id;
  Endpoint new_endpoint;
  uint64_t copied_bytes = 0;
  uint64_t total_bytes = 0;
};

struct ClusterSummary {
  std::vector<ShardId> stopped_shard_ids;   // No member answers as the primary.
  std::vector<ShardId> degraded_shard_ids;  // They serve, but would stop after one more failure.
  std::map<std::string, NodeCounts> zones;  // Empty unless a node has a zone.
  std::map<NodeLocation, NodeCounts> hosts;
  NodeCounts totals;
  std::vector<RepairProgress> repairs;
};

ClusterSummary summarize_cluster(const ClusterSnapshot& snapshot);

// Replaces the problems of the nodes of each host that is down with one problem.
std::vector<std::string> merge_host_problems(const ClusterSnapshot& snapshot,
                                             std::vector<std::string> problems);

}  // namespace slotkv::cli
