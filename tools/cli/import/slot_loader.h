#pragma once

#include "cli/import/cutover.h"
#include "cli/import/job_sender.h"
#include "cli/import/run_claims.h"

namespace slotkv::cli {

// Publishes the spooled keys of some slots, as consecutive jobs that each fit the import budget.
class SlotLoader {
 public:
  // A zero `destination_id` leaves each slot with its owner. `sharing_count` loaders use the budget
  // of one shard. `cutover` is null unless the source is followed.
  SlotLoader(ImportContext& context, TargetCluster& target, const RunClaims& claims,
             Cutover* cutover, SlotSet slots, ShardId destination_id, size_t sharing_count)
      : context_(context),
        target_(target),
        claims_(claims),
        cutover_(cutover),
        pending_slots_(std::move(slots)),
        destination_id_(destination_id),
        sharing_count_(sharing_count) {}

  Status load_slots();

  // These are thread-safe.
  bool is_finished() const { return is_finished_; }
  // Whether the first job has staged nearly all of a followed source's commands.
  bool is_caught_up() const { return is_caught_up_; }
  // The estimated size of the slots that the current job leaves for later ones.
  uint64_t get_deferred_bytes() const { return deferred_bytes_; }

 private:
  Result<JobPlan> plan_job();
  Status run_job(JobSender& job, const JobPlan& plan);
  Status follow_until_cutover(JobSender& job);
  // Divides `slots` by source shard, if the source is followed.
  std::vector<FinishedSlots> list_finished_parts(const SlotSet& slots) const;
  // Fails unless another job can succeed where `plan` has failed with `error`.
  Status prepare_recovery(const JobPlan& plan, JobRecovery recovery, const Error& error);

  ImportContext& context_;
  TargetCluster& target_;
  const RunClaims& claims_;
  Cutover* cutover_;
  SlotSet pending_slots_;
  ShardId destination_id_;
  size_t sharing_count_;

  uint64_t max_job_bytes_ = UINT64_MAX;        // Lowered when a job does not fit.
  std::optional<MonotonicTime> failure_time_;  // Of the first failure since the last progress.
  std::atomic<bool> is_finished_ = false;
  std::atomic<bool> is_caught_up_ = false;
  std::atomic<uint64_t> deferred_bytes_ = 0;
};

}  // namespace slotkv::cli
