#pragma once

#include <deque>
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
  std::vector<HealthProblem> list_problems() const;

 private:
  void collect_clock_problems(std::vector<HealthProblem>& problems) const;
  void collect_lagging_replicas(std::vector<HealthProblem>& problems) const;

  const ReplicatedLog& log_;
  const TransferManager& transfers_;
  std::deque<LogIndex> commit_samples_;  // Since this node became the primary, oldest first.
  MonotonicTime next_sample_time_;
};

}  // namespace slotkv
