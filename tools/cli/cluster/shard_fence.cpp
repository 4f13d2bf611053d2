#include "cli/cluster/shard_fence.h"

namespace slotkv::cli {

std::set<ShardId> lift_shard_fence(ClusterClient& cluster, const ClusterSnapshot& snapshot,
                                   ShardId shard_id) {
  std::set<ShardId> uninformed_ids;
  for (const auto& [id, shard] : snapshot.map.get_shards()) {
    uninformed_ids.insert(id);
  }
  uninformed_ids.erase(shard_id);
  for (const auto& [id, state] : snapshot.states) {
    if (state && state->role == NodeRole::kPrimary && state->is_serving() &&
        state->shard_id != shard_id &&
        cluster.get_connections().run_command(
            state->address.get_client_endpoint(),
            {"CLUSTER", "UNFENCESHARD", format_identifier(shard_id)})) {
      uninformed_ids.erase(state->shard_id);
    }
  }
  return uninformed_ids;
}

}  // namespace slotkv::cli
