#pragma once

#include <vector>

#include "commands/server_context.h"
#include "topology/cluster_map.h"

namespace slotkv {

// The cluster map as one node reports it to clients: corrected by what the node knows about itself.
// Valid while the map does not change.
class ClusterView {
 public:
  explicit ClusterView(const NodeServices& node);
  ClusterView(const ClusterView&) = delete;
  ClusterView& operator=(const ClusterView&) = delete;

  // A node that the map does not list appears as the primary of an additional shard without slots.
  const std::vector<const ShardRecord*>& get_shards() const { return shards_; }

  bool is_local(const NodeRecord& record) const { return record.id == local_node_id_; }
  bool is_serving(const NodeRecord& record) const {
    return is_local(record) ? is_local_serving_ && !record.is_withdrawn : record.is_serving;
  }

 private:
  NodeId local_node_id_;
  bool is_local_serving_;
  ShardRecord unlisted_shard_;
  std::vector<const ShardRecord*> shards_;
};

}  // namespace slotkv
