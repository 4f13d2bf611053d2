#include "node/observed_disk_queue.h"

namespace slotkv {
namespace {

// Two log faults that end within this time are reported for as long afterwards, so that the
// successful writes between them do not hide an unreliable disk.
constexpr Duration kRecurrenceInterval = 5s;
// Longer than the delay before a failed checkpoint is tried again.
constexpr Duration kCheckpointFaultRetention = 300s;
constexpr Duration kCheckpointStallTimeout = 30s;
constexpr size_t kMaxUnfinishedCheckpointCount = 3;

}  // namespace

ObservedDiskQueue::Purpose ObservedDiskQueue::classify_request(const DiskRequest& request) {
  if (get_lane(request) == DiskLane::kLog) {
    return std::holds_alternative<WriteLog>(request) ? Purpose::kLogWrite : Purpose::kActivation;
  }
  return std::holds_alternative<AbortCheckpoint>(request) ||
                 std::holds_alternative<MaintainFiles>(request)
             ? Purpose::kCleanup
             : Purpose::kCheckpoint;
}

void ObservedDiskQueue::submit_request(DiskRequest request) {
  Lane& lane = lanes_[static_cast<size_t>(get_lane(request))];
  if (lane.requests.empty()) {
    lane.start_time = now_;
  }
  lane.requests.push_back(classify_request(request));
  if (std::holds_alternative<BeginCheckpoint>(request)) {
    ++unfinished_checkpoint_count_;
  }
  disk_.submit_request(std::move(request));
}

void ObservedDiskQueue::record_completion(const DiskCompletion& completion) {
  Lane& lane = lanes_[static_cast<size_t>(completion.lane)];
  SLOTKV_CHECK(!lane.requests.empty());
  const Purpose purpose = lane.requests.front();
  lane.requests.pop_front();
  const Duration duration = now_ - std::exchange(lane.start_time, now_);
  if (purpose == Purpose::kLogWrite) {
    record_log_write(completion.status, duration);
  } else if (purpose != Purpose::kCleanup && !completion.status) {
    checkpoint_fault_ = {"checkpoint writes fail: " + completion.status.get_error().message,
                         now_ + kCheckpointFaultRetention};
  } else if (purpose == Purpose::kActivation) {
    checkpoint_fault_ = {};
    unfinished_checkpoint_count_ = 0;
  }
}

void ObservedDiskQueue::record_log_write(const Status& status, Duration duration) {
  const Status previous_status = std::exchange(log_status_, status);
  const bool ends_fault = status && (!previous_status || duration >= stall_timeout_);
  if (ends_fault &&
      now_ < std::exchange(log_recovery_time_, now_) + duration + kRecurrenceInterval) {
    recurring_log_fault_ = {
        previous_status ? format_text("log writes stall repeatedly: one took {} ms", duration / 1ms)
                        : "log writes fail repeatedly: " + previous_status.get_error().message,
        now_ + kRecurrenceInterval};
  }
}

Duration ObservedDiskQueue::measure_running_time(DiskLane lane) const {
  const Lane& state = lanes_[static_cast<size_t>(lane)];
  return state.requests.empty() ? Duration{} : now_ - state.start_time;
}

void ObservedDiskQueue::collect_problems(std::vector<HealthProblem>& problems) const {
  using enum HealthProblemKind;
  if (!log_status_) {
    problems.push_back({kLogWrites, "log writes fail: " + log_status_.get_error().message});
  } else if (const Duration time = measure_running_time(DiskLane::kLog); time >= stall_timeout_) {
    problems.push_back({kLogWrites, format_text("a log write has stalled for {} ms", time / 1ms)});
  } else if (now_ < recurring_log_fault_.expiry_time) {
    problems.push_back({kLogWrites, recurring_log_fault_.description});
  }

  if (now_ < checkpoint_fault_.expiry_time) {
    problems.push_back({kCheckpoints, checkpoint_fault_.description});
  } else if (const Duration time = measure_running_time(DiskLane::kBulk);
             time >= kCheckpointStallTimeout) {
    problems.push_back(
        {kCheckpoints, format_text("a checkpoint write has stalled for {} s", time / 1s)});
  } else if (unfinished_checkpoint_count_ > kMaxUnfinishedCheckpointCount) {
    problems.push_back(
        {kCheckpoints, format_text("{} consecutive checkpoints or snapshots have not finished",
                                   unfinished_checkpoint_count_)});
  }
}

}  // namespace slotkv
