#include "cli/cluster/shard_fence.h"

#include "util/features.h"

namespace slotkv::cli {

Status lift_shard_fences(ClusterClient& cluster, const NodeState& primary, std::set<ShardId> ids) {
  ids.erase(primary.shard_id);
  // Version 0.3.0 takes one ID in each command.
  const size_t batch_size = kRecoveryPlansFeature.is_enabled(primary.format_version) ? SIZE_MAX : 1;
  while (!ids.empty()) {
    client::Command command{"CLUSTER", "UNFENCESHARD"};
    for (size_t count = 0; count < batch_size && !ids.empty(); ++count) {
      command.push_back(format_identifier(ids.extract(ids.begin()).value()));
    }
    SLOTKV_RETURN_IF_ERROR(
        cluster.get_connections().run_command(primary.address.get_client_endpoint(), command));
  }
  return {};
}

}  // namespace slotkv::cli
