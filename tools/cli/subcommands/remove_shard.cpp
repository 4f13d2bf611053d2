#include <limits>

#include "cli/cluster/selector.h"
#include "cli/console.h"
#include "cli/import/replica_records.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

// The removed nodes may be stopped only once the tombstone no longer depends on them.
Status check_tombstone_spread(ClusterClient& cluster, ShardId removed_id) {
  for (const auto& [id, shard] : cluster.get_map().get_shards()) {
    SLOTKV_ASSIGN_OR_RETURN(const client::Reply reply,
                            cluster.run_on_primary(id, {"CLUSTER", "GETMAP"}));
    ClusterMap map;
    SLOTKV_RETURN_IF_ERROR(map.merge_encoded(reply.text));
    if (!map.is_shard_removed(removed_id)) {
      return make_error("shard {} has not received the removal", abbreviate_id(id));
    }
  }
  return {};
}

}  // namespace

Status run_remove_shard(ClusterClient& cluster, std::string_view selector,
                        RebalanceOptions options) {
  SLOTKV_ASSIGN_OR_RETURN(const ShardId id, select_shard(cluster, selector));
  if (!cluster.get_map().is_shard_removed(id)) {
    // No slot moves between the remaining shards for the sake of balance.
    options.tolerance_percent = std::numeric_limits<double>::max();
    SLOTKV_RETURN_IF_ERROR(run_rebalance(cluster, options, id));
  }
  if (options.is_dry_run) {
    return {};
  }
  // The primary refuses while it owns a slot or holds a decision that a target has not confirmed.
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
    if (!cluster.get_map().is_shard_removed(id)) {
      SLOTKV_RETURN_IF_ERROR(copy_replica_records(cluster, id));
      SLOTKV_RETURN_IF_ERROR(cluster.run_on_primary(id, {"CLUSTER", "RETIRESHARD"}));
    }
    return check_tombstone_spread(cluster, id);
  }));
  print_line("Shard {} is removed. Its nodes can be stopped.", abbreviate_id(id));
  return {};
}

}  // namespace slotkv::cli
