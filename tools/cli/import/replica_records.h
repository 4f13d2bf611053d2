#pragma once

#include "cli/import/source_node.h"
#include "cli/import/target_cluster.h"

namespace slotkv::cli {

// The replicas that followed runs have seen of a standalone source, which itself lists none that
// has been promoted. Each is the ID of an empty, aborted job of the target, since a commit would
// publish reserved slots: replica-<digest of the address>-<digest of the run_id>-<endpoint>
class ReplicaRecords {
 public:
  ReplicaRecords(const ImportContext& context, TargetCluster& target,
                 const SourceTopology& topology);

  // Those of earlier runs whose source had the same address or run_id.
  std::set<Endpoint> list_replicas() const;
  // Idempotent. Does nothing in a dry run.
  Status record_replica(const Endpoint& endpoint);

 private:
  const ImportContext& context_;
  TargetCluster& target_;
  std::string address_digest_;
  std::string run_id_digest_;
};

// Copies the records of `shard_id`, which is about to be removed, to the other shards. Idempotent.
Status copy_replica_records(ClusterClient& cluster, ShardId shard_id);

}  // namespace slotkv::cli
