#include "cli/import/slot_loader.h"

#include "cli/console.h"
#include "cli/import/key_conflicts.h"
#include "cli/rebalance/slot_usage.h"
#include "cli/retry.h"
#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

// Small jobs bound the work that an interruption loses, and the merge into slots that have keys.
constexpr uint64_t kPreferredJobBytes = 32 * kMiB;
// A pass over the spool that takes less than this leaves little for the pause.
constexpr Duration kCaughtUpPassDuration = 500ms;

}  // namespace

Status SlotLoader::load_slots() {
  while (!pending_slots_.is_empty()) {
    JobPlan plan;
    SLOTKV_RETURN_IF_ERROR(retry_until_success(
        context_.timeout,
        [&]() -> Status {
          SLOTKV_ASSIGN_OR_RETURN(plan, plan_job());
          return {};
        },
        [this] { return context_.tasks.check_cancellation(); }));
    JobSender job(context_, target_, plan, claims_.make_job_id());
    if (const Status status = run_job(job, plan)) {
      pending_slots_.erase_set(plan.slots);
      failure_time_.reset();
      // The cause of a split, such as another import, may have ended.
      max_job_bytes_ += std::min(max_job_bytes_ / 8, UINT64_MAX - max_job_bytes_);
    } else {
      is_caught_up_ = false;
      job.abort_job();
      SLOTKV_RETURN_IF_ERROR(prepare_recovery(plan, job.get_recovery(), status.get_error()));
    }
  }
  is_finished_ = true;
  return {};
}

// The owner is looked up for each job, so that the import does not undo a concurrent migration.
Result<JobPlan> SlotLoader::plan_job() {
  SLOTKV_ASSIGN_OR_RETURN(const auto groups, target_.group_by_owner(pending_slots_));
  const auto& [owner_id, owned_slots] = *groups.begin();
  JobPlan plan{.shard_id = destination_id_ ? destination_id_ : owner_id};
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply state,
                          target_.run_on_primary(plan.shard_id, {"CLUSTER", "NODESTATE"}));
  plan.budget_bytes = parse_node_state(state).import_budget_bytes;
  NodeCounters moved_slots;  // A job that moves a slot also stages its present keys.
  if (plan.shard_id != owner_id) {
    SLOTKV_ASSIGN_OR_RETURN(moved_slots, parse_slot_counters(target_.run_on_primary(
                                             owner_id, make_slot_counters_command())));
  }

  // Whatever the first job of a followed source leaves out is sent during the pause.
  const uint64_t share_bytes = plan.budget_bytes / sharing_count_;
  const bool precedes_cutover = cutover_ != nullptr && !cutover_->is_spool_complete();
  const uint64_t limit_bytes =
      std::min(max_job_bytes_, precedes_cutover ? share_bytes * 3 / 4
                                                : std::min(share_bytes / 2, kPreferredJobBytes));
  uint64_t deferred_bytes = 0;
  for (const SlotSet& unit : context_.list_job_units(owned_slots)) {
    uint64_t unit_bytes = 0;
    for (const Slot slot : unit.list_slots()) {
      const auto moved = moved_slots.find(slot);
      unit_bytes += context_.spool.estimate_staged_bytes(slot) +
                    (moved == moved_slots.end() ? 0 : moved->second.memory_bytes * 5 / 4);
    }
    if (plan.slots.is_empty() ||
        (deferred_bytes == 0 && plan.estimated_bytes + unit_bytes <= limit_bytes)) {
      plan.slots.insert_set(unit);
      ++plan.unit_count;
      plan.estimated_bytes += unit_bytes;
    } else {
      deferred_bytes += unit_bytes;
    }
  }
  deferred_bytes_ = deferred_bytes;
  return plan;
}

Status SlotLoader::run_job(JobSender& job, const JobPlan& plan) {
  SLOTKV_RETURN_IF_ERROR(job.begin_job());
  if (cutover_ != nullptr) {
    SLOTKV_RETURN_IF_ERROR(follow_until_cutover(job));
  }
  SLOTKV_RETURN_IF_ERROR(job.stage_commands());
  if (cutover_ != nullptr) {
    SLOTKV_RETURN_IF_ERROR(cutover_->authorize_commit(plan.slots));
  }
  SLOTKV_RETURN_IF_ERROR(
      context_.libraries.publish_libraries(context_, target_, claims_, plan.slots));
  claims_.count_commit(1);
  const Status status =
      job.commit_job(claims_.make_commit_arguments(list_finished_parts(plan.slots)));
  if (job.is_rolled_back()) {
    claims_.count_commit(-1);
  }
  return status;
}

std::vector<FinishedSlots> SlotLoader::list_finished_parts(const SlotSet& slots) const {
  if (cutover_ == nullptr) {
    return {{slots}};
  }
  std::vector<FinishedSlots> parts;
  for (const SlotSet& shard_slots : context_.followed_shard_slots) {
    if (shard_slots.overlaps(slots)) {
      parts.push_back(
          {intersect_slots(shard_slots, slots), cutover_->get_drained_offsets(shard_slots)});
    }
  }
  return parts;
}

Status SlotLoader::follow_until_cutover(JobSender& job) {
  while (!cutover_->is_spool_complete()) {
    const MonotonicTime start_time = read_monotonic_clock();
    SLOTKV_RETURN_IF_ERROR(job.stage_commands());
    is_caught_up_ = read_monotonic_clock() - start_time < kCaughtUpPassDuration;
    failure_time_.reset();
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

Status SlotLoader::prepare_recovery(const JobPlan& plan, JobRecovery recovery, const Error& error) {
  const std::string slots = sanitize_text(format_slot_set(plan.slots));
  if (recovery == JobRecovery::kChoosePolicy) {
    return make_error("the job for slots {} failed: {}. {}", slots, error.message, kConflictAdvice);
  }
  if (recovery == JobRecovery::kSplit) {
    if (plan.unit_count == 1) {
      return make_error(
          "{} {} does not fit in the import budget of shard {}. Run CONFIG SET import-budget on "
          "each of its nodes: {}",
          plan.slots.count_slots() == 1 ? "slot" : "slot group", slots,
          abbreviate_id(plan.shard_id), error.message);
    }
    // A followed source may have added to the slots since the plan was made.
    uint64_t spooled_bytes = 0;
    for (const Slot slot : plan.slots.list_slots()) {
      spooled_bytes += context_.spool.estimate_staged_bytes(slot);
    }
    max_job_bytes_ = std::max(plan.estimated_bytes, spooled_bytes) / 2;
    print_line("Splitting the job for slots {}: {}", slots, error.message);
    return {};
  }
  const MonotonicTime now = read_monotonic_clock();
  failure_time_ = failure_time_.value_or(now);
  if (recovery == JobRecovery::kNone || now - *failure_time_ >= context_.timeout) {
    return make_error("the job for slots {} failed: {}", slots, error.message);
  }
  SLOTKV_RETURN_IF_ERROR(claims_.verify_claims(plan.slots));
  print_line("Repeating the job for slots {}: {}", slots, error.message);
  std::this_thread::sleep_for(std::clamp<Duration>(now - *failure_time_, 50ms, 1s));
  return {};
}

}  // namespace slotkv::cli
