#include "commands/cluster/cluster_view.h"

#include "replication/replicated_log.h"

namespace slotkv {

ClusterView::ClusterView(const NodeServices& node)
    : local_node_id_(node.log.get_node_id()),
      is_local_serving_(is_serving_state(node.serving_state)) {
  for (const auto& [id, shard] : node.cluster_map.get_shards()) {
    shards_.push_back(&shard);
  }
  if (node.cluster_map.find_shard_of_node(local_node_id_) == nullptr) {
    unlisted_shard_ = {.primary_id = local_node_id_,
                       .nodes = {{.id = local_node_id_,
                                  .address = node.settings.address,
                                  .profile = node.settings.profile}}};
    shards_.push_back(&unlisted_shard_);
    is_local_serving_ = true;  // An empty node has not failed.
  }
}

}  // namespace slotkv
