#pragma once

#include "cli/import/earlier_runs.h"
#include "cli/import/import_context.h"

namespace slotkv::cli {

std::map<ShardId, SlotSet> group_slots_by_owner(const ClusterMap& map, const SlotSet& slots);

// Whether the source has one of the names, which are in the slot, as a key without a deadline.
using PersistentKeyQuery = std::function<bool(Slot, const std::vector<client::Reply>&)>;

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
  // --restart. `initial_history` is the history from before the source was read, if it has been.
  Result<EarlierRuns> resolve_earlier_runs(const ImportOptions& options,
                                           std::optional<ImportHistory> initial_history,
                                           const TaskGroup& tasks);
  // See the function in earlier_runs.h.
  Result<SlotSet> fetch_slots_with_imported_keys(const SlotSet& slots);
  // Returns the populated slots of `run` in which `source_keys` expects a key, and the target has
  // neither one of its names nor the run's witness. In a slot with a final sample, a persistent
  // witness counts only if `has_persistent_key` holds for it.
  Result<SlotSet> find_emptied_slots(const PublishedSlots& run, const SourceKeys& source_keys,
                                     const PersistentKeyQuery& has_persistent_key,
                                     const TaskGroup& tasks);
  // Precedes each commit, while its job is open. Fails if a conflicting run has published one of
  // `slots` since resolve_earlier_runs: see find_superseded_slots. Returns the digest of the
  // origins that it has checked. The slots' owner refuses the commit unless they still have that
  // digest.
  Result<int64_t> check_not_superseded(const SlotSet& slots, const SlotSet& populated_slots,
                                       const TaskGroup& tasks);
  // Fails if the present owner of a slot that this run has published or skipped has lost its
  // origin.
  Status verify_origins();

  const RunIdentity& get_identity() const { return identity_; }
  // These precede the first job.
  void set_witnesses(const SlotWitnesses& witnesses) { identity_.witnesses = witnesses; }
  void set_witness_bands(std::vector<SlotSet> bands) { identity_.witness_bands = std::move(bands); }
  void add_source_hint(std::string_view hint) { identity_.add_hint(hint); }
  // As resolve_earlier_runs has read them.
  const std::vector<std::string>& get_other_job_ids() const {
    return initial_history_.other_job_ids;
  }

  // Refreshes the map, and partitions `slots` by owner.
  Result<std::map<ShardId, SlotSet>> group_by_owner(const SlotSet& slots);
  Result<client::Connection> connect_to_primary(ShardId shard_id);
  Result<client::Reply> run_on_primary(ShardId shard_id, const client::Command& command);

 private:
  bool is_conflicting_job(const ListedJob& job) const;

  // These need `mutex_`.
  Status end_running_jobs(const ImportHistory& history, const SlotSet& slots);
  void complete_identity(const ImportHistory& history);
  // Returns the digest of the origins.
  Result<int64_t> fetch_recent_history(const SlotSet& slots, ImportHistory& history);
  Result<std::map<ShardId, SlotSet>> fetch_owners(const SlotSet& slots);

  std::mutex mutex_;
  ClusterClient& cluster_;
  RunIdentity identity_;
  bool is_read_only_;
  bool is_restart_ = false;
  // The state from before the run read its source.
  ImportHistory initial_history_;
  std::set<std::string> earlier_job_ids_;  // Of its commits.
  SlotSet origin_slots_;  // Those that have an origin of this import once the run has succeeded.
};

}  // namespace slotkv::cli
