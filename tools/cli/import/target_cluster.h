#pragma once

#include "cli/import/earlier_runs.h"
#include "cli/import/import_context.h"

namespace slotkv::cli {

std::map<ShardId, SlotSet> group_slots_by_owner(const ClusterMap& map, const SlotSet& slots);

// The cluster that receives an import. Thread-safe.
//
// Each commit stores an origin with digests of the source and the options. The slots' owners thus
// record which slots are finished, and the CLI keeps no state of its own.
class TargetCluster {
 public:
  // If `is_read_only`, resolve_earlier_runs neither aborts nor waits for a job.
  TargetCluster(ClusterClient& cluster, RunIdentity identity, bool is_read_only)
      : cluster_(cluster), identity_(std::move(identity)), is_read_only_(is_read_only) {}

  // Aborts the jobs on the selected slots that earlier runs have left open, and waits for those
  // that are committing, unless `tasks` is cancelled. Precedes all other calls. Finds no runs with
  // --restart.
  Result<EarlierRuns> resolve_earlier_runs(const ImportOptions& options, const TaskGroup& tasks);
  // See the function in earlier_runs.h.
  Result<SlotSet> fetch_slots_with_imported_keys(const SlotSet& slots);
  // A shard refuses the later commit of two overlapping runs only if both have origins with a
  // common alias. So this precedes each commit, while its job is open on `shard_id`, and fails if
  // another run has a conflicting job on `slots`. Of two such runs, at least one sees the other.
  Status check_no_overlapping_run(ShardId shard_id, const SlotSet& slots, const TaskGroup& tasks);
  // Fails if the present owner of a slot that this run has published or skipped has lost its
  // origin.
  Status verify_origins();

  const RunIdentity& get_identity() const { return identity_; }
  // Precedes the first job.
  void add_source_hint(std::string_view hint) { identity_.add_hint(hint); }
  // As resolve_earlier_runs has read them.
  const std::vector<std::string>& get_other_job_ids() const { return other_job_ids_; }

  // Refreshes the map, and partitions `slots` by owner.
  Result<std::map<ShardId, SlotSet>> group_by_owner(const SlotSet& slots);
  Result<client::Connection> connect_to_primary(ShardId shard_id);
  Result<client::Reply> run_on_primary(ShardId shard_id, const client::Command& command);

 private:
  bool is_conflicting_job(const ListedJob& job) const;

  // These need `mutex_`.
  Status end_running_jobs(const ImportHistory& history, const SlotSet& slots);
  void complete_identity(const ImportHistory& history);
  Result<ImportHistory> fetch_recent_history(ShardId job_shard_id, const SlotSet& slots);
  Result<std::map<ShardId, SlotSet>> fetch_owners(const SlotSet& slots);

  std::mutex mutex_;
  ClusterClient& cluster_;
  RunIdentity identity_;
  bool is_read_only_;
  bool is_restart_ = false;
  std::vector<std::string> other_job_ids_;
  std::set<std::string> earlier_job_ids_;  // The commits that resolve_earlier_runs has seen.
  SlotSet origin_slots_;  // Those that have an origin of this import once the run has succeeded.
};

}  // namespace slotkv::cli
