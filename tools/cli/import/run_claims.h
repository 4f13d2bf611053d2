#pragma once

#include "cli/import/run_planner.h"
#include "cli/import/target_cluster.h"
#include "cli/task_group.h"

namespace slotkv::cli {

// Reads and changes the import records of one run's slots, as run_planner.h decides. The const
// functions are thread-safe.
class RunClaims {
 public:
  RunClaims(TargetCluster& target, const TaskGroup& tasks, Duration timeout, RunRequest request)
      : target_(target), tasks_(tasks), timeout_(timeout), request_(std::move(request)) {}

  // Finds the other slots of the runs that were interrupted in `slots`.
  Result<InterruptedSlots> fetch_interrupted_slots(const SlotSet& slots) const;
  // Fails without a change if the records of `slots` refuse the run. Unless `is_dry_run`, it then
  // claims the pending slots, shard by shard in ascending order of their slots.
  Status claim_slots(const SlotSet& slots, bool is_dry_run);
  // Follows a failure. Restores the earlier records, unless the run may have published a slot.
  void release_claims(const SlotSet& slots);

  const RunRequest& get_request() const { return request_; }
  // Has no `stored_runs`.
  const RunPlan& get_plan() const { return plan_; }
  void set_content_digest(uint64_t digest) { content_digest_ = digest; }

  Result<TargetRecords> fetch_records(const SlotSet& slots) const;
  // Returns the other runs that have records in any slot of the target, or only those that have
  // finished one. It does not wait long for a shard, and also works after a cancellation.
  Result<std::set<uint64_t>> fetch_other_run_ids(bool is_finished_only) const;
  Status verify_claims(const SlotSet& slots) const;
  // Follows the last commit. Fails unless each of `slots` still has the record of this run, or of
  // the skipped one. Another run's record proves nothing, since a FLUSHALL may have preceded it.
  Status verify_records(const SlotSet& slots) const;

  std::string make_job_id() const;
  // Returns the arguments of IMPORT COMMIT that finish the run in `parts`, which divide a job's
  // slots.
  client::Command make_commit_arguments(const std::vector<FinishedSlots>& parts) const;
  // Each commit that the server has not rolled back keeps release_claims from restoring records.
  void count_commit(int increment) const { possible_commit_count_ += increment; }
  bool may_have_published() const { return possible_commit_count_ > 0; }

 private:
  // Receives the records of one owner, and returns their replacement, if any.
  using RecordVisitor =
      std::function<Result<std::optional<std::vector<SlotRun>>>(const TargetRecords&)>;
  // Calls `visitor` again for records that have changed before their replacement was stored.
  Status visit_records(SlotSet slots, const RecordVisitor& visitor, Duration timeout,
                       bool is_cancellable) const;

  TargetCluster& target_;
  const TaskGroup& tasks_;
  Duration timeout_;
  RunRequest request_;
  RunPlan plan_;
  uint64_t content_digest_ = 0;
  bool has_claims_ = false;
  mutable std::atomic<uint64_t> job_count_ = 0;
  mutable std::atomic<int64_t> possible_commit_count_ = 0;
};

}  // namespace slotkv::cli
