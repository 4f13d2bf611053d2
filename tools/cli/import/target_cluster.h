#pragma once

#include "cli/cluster/cluster_client.h"
#include "cli/import/import_context.h"

namespace slotkv::cli {

// The cluster that receives an import. Thread-safe.
//
// A job's ID starts with a digest of the source and the options. The shards' job histories thus
// record which slots are finished, and the CLI keeps no state of its own.
class TargetCluster {
 public:
  // If `is_read_only`, resolve_earlier_jobs neither aborts nor waits for a job.
  TargetCluster(ClusterClient& cluster, std::string_view import_identity, bool is_read_only);

  // Aborts the jobs on `slots` that earlier runs have left open, waits for those that are
  // committing, and returns the slots of the committed ones. A new generation disregards all
  // earlier jobs, also in later runs. One also starts if their slots have been emptied since.
  Result<std::vector<FinishedSlots>> resolve_earlier_jobs(const SlotSet& slots,
                                                          bool starts_new_generation);
  // Returns those of `slots` that have keys, unless the job histories prove that no other run of
  // `slotkv import`, with any source and options, has published keys in them.
  Result<SlotSet> find_slots_with_imported_keys(const SlotSet& slots);
  std::string make_job_id(std::string_view annotation = "") const;
  // The ID of an empty job that records where this run has drained a source shard.
  std::string make_offset_job_id(std::string_view replication_id, int64_t offset) const;

  // Refreshes the map, and partitions `slots` by owner.
  Result<std::map<ShardId, SlotSet>> group_by_owner(const SlotSet& slots);
  Result<client::Connection> connect_to_primary(ShardId shard_id);
  Result<client::Reply> run_on_primary(ShardId shard_id, const client::Command& command);

 private:
  // These need `mutex_`.
  Result<SlotSet> fetch_populated_slots();
  Result<SlotSet> fetch_imported_slots();
  Status resolve_jobs_of_shard(ShardId shard_id, const SlotSet& slots,
                               std::vector<FinishedSlots>& finished);

  std::mutex mutex_;
  ClusterClient& cluster_;
  bool is_read_only_;
  std::string job_id_prefix_;
  std::string run_id_;      // Follows the prefix in job IDs.
  int64_t generation_ = 0;  // The suffix of job IDs.
};

}  // namespace slotkv::cli
