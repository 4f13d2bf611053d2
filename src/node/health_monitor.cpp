#include "node/health_monitor.h"

#include "health/disk_health_monitor.h"

namespace slotkv {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr Duration kMaxReplicaLag = 5s;
constexpr size_t kSampleCount = kMaxReplicaLag / kSampleInterval + 1;
constexpr Duration kMaxWriteStall = 3s;

}  // namespace

void HealthMonitor::sample_commit_index(MonotonicTime now) {
  if (now < next_sample_time_) [[likely]] {
    return;
  }
  next_sample_time_ = now + kSampleInterval;
  if (log_.get_serving_role() != ServingRole::kPrimary) {
    return commit_samples_.clear();
  }
  if (commit_samples_.size() == kSampleCount) {
    commit_samples_.pop_front();
  }
  commit_samples_.push_back(log_.get_commit_index());
}

void HealthMonitor::sample_write_capacity(MonotonicTime now) {
  if (log_.get_serving_role() != ServingRole::kPrimary || log_.has_proposal_capacity()) [[likely]] {
    write_stall_start_time_.reset();
  } else if (!write_stall_start_time_) {
    write_stall_start_time_ = now;
  }
}

std::string HealthMonitor::describe_write_stall(MonotonicTime now) const {
  if (!write_stall_start_time_ || now - *write_stall_start_time_ < kMaxWriteStall) {
    return {};
  }
  return format_text("writes have waited for {} s, because {}",
                     (now - *write_stall_start_time_) / 1s,
                     !log_.is_time_confirmed()     ? "no member confirms the shard's time"
                     : log_.are_proposals_paused() ? "a backup pauses them"
                                                   : "the log does not commit");
}

void HealthMonitor::collect_clock_problems(std::vector<HealthProblem>& problems) const {
  const ClockHealth health = log_.get_clock_health();
  if (health.is_wall_faulty) {
    problems.push_back(
        {HealthProblemKind::kClock, format_text("the wall clock is {} ms {} the shard's time",
                                                std::chrono::abs(health.wall_offset) / 1ms,
                                                health.wall_offset > 0ms ? "ahead of" : "behind")});
  }
  if (health.is_monotonic_faulty) {
    problems.emplace_back(HealthProblemKind::kClock, "the monotonic clock runs at a wrong rate");
  }
}

// The cluster map reports the members that do not serve.
void HealthMonitor::collect_lagging_replicas(std::vector<HealthProblem>& problems) const {
  for (const MemberProgress& progress : log_.list_member_progress()) {
    if (commit_samples_.size() == kSampleCount && progress.is_serving &&
        progress.match_index < commit_samples_.front()) {
      problems.push_back(
          {HealthProblemKind::kReplicaLag,
           format_text("the log of member {} lags by over {} s",
                       format_endpoint(progress.member.address.get_client_endpoint()),
                       kMaxReplicaLag / 1s),
           {progress.member.id}});
    }
  }
}

std::vector<HealthProblem> HealthMonitor::list_problems() const {
  std::vector<HealthProblem> problems;
  log_.collect_disk_problems(problems);
  collect_clock_problems(problems);
  for (HealthProblem& problem : problems) {
    if (problem.kind != HealthProblemKind::kCheckpoints) {
      problem.impaired_ids = {log_.get_node_id()};
    }
  }
  if (log_.get_serving_role() == ServingRole::kPrimary) {
    collect_lagging_replicas(problems);
    for (std::string& description : transfers_.describe_stalled_jobs()) {
      problems.push_back({HealthProblemKind::kTransfer, std::move(description)});
    }
  }
  return problems;
}

}  // namespace slotkv
