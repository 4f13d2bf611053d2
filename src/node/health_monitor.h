#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "metrics/health_problem.h"
#include "replication/replicated_log.h"
#include "transfer/transfer_manager.h"

namespace slotkv {

// The one source of the problems that `slotkv cluster check`, INFO and the metrics report. No
// protocol decision depends on it.
class HealthMonitor {
 public:
  HealthMonitor(const ReplicatedLog& log, const TransferManager& transfers)
      : log_(log), transfers_(transfers) {}

  // Call it in each batch.
  void sample_commit_index(MonotonicTime now);
  // Call it in each batch, before requests run.
  void sample_write_capacity(MonotonicTime now);
  std::vector<HealthProblem> list_problems() const;
  // Returns why a primary has long made all writes wait, or else an empty string.
  std::string describe_write_stall(MonotonicTime now) const;

 private:
  void collect_clock_problems(std::vector<HealthProblem>& problems) const;
  void collect_lagging_replicas(std::vector<HealthProblem>& problems) const;

  const ReplicatedLog& log_;
  const TransferManager& transfers_;
  std::deque<LogIndex> commit_samples_;  // Since this node became the primary, oldest first.
  MonotonicTime next_sample_time_;
  std::optional<MonotonicTime> write_stall_start_time_;
};

}  // namespace slotkv
