#include "cli/import/target_cluster.h"

namespace slotkv::cli {

Result<std::map<ShardId, SlotSet>> TargetCluster::group_by_owner(const SlotSet& slots) {
  const std::scoped_lock lock(mutex_);
  SLOTKV_RETURN_IF_ERROR(cluster_.refresh_map());
  std::map<ShardId, SlotSet> groups;
  for (const Slot slot : slots.list_slots()) {
    groups[cluster_.get_map().get_assignment(slot).owner].insert_slot(slot);
  }
  return groups;
}

Result<client::Connection> TargetCluster::connect_to_primary(ShardId shard_id) {
  std::unique_lock lock(mutex_);
  SLOTKV_RETURN_IF_ERROR(cluster_.refresh_map());
  const ShardRecord* shard = cluster_.get_map().find_shard(shard_id);
  if (shard == nullptr) {
    return make_error("the cluster has no shard {}", abbreviate_id(shard_id));
  }
  const Endpoint endpoint = shard->get_primary().address.get_client_endpoint();
  lock.unlock();
  SLOTKV_ASSIGN_OR_RETURN(
      client::Connection connection,
      client::Connection::open(endpoint, cluster_.get_connections().get_options()));
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply state,
                          connection.run_checked_command({"CLUSTER", "NODESTATE"}));
  SLOTKV_RETURN_IF_ERROR(check_member_of_shard(parse_node_state(state), shard_id));
  return connection;
}

Result<client::Reply> TargetCluster::run_on_primary(ShardId shard_id,
                                                    const client::Command& command) {
  SLOTKV_ASSIGN_OR_RETURN(client::Connection connection, connect_to_primary(shard_id));
  return connection.run_checked_command(command);
}

}  // namespace slotkv::cli
