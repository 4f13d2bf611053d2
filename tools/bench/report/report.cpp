#include "bench/report/report.h"

#include <algorithm>

namespace slotkv::bench {

Status Report::merge_from(const Report& other) {
  if (run != other.run || timeline.size() != other.timeline.size()) {
    return Error{"the reports come from different runs: their \"run\" objects differ"};
  }
  for (const uint32_t process_index : other.process_indexes) {
    if (!process_indexes.insert(process_index).second) {
      return make_error("two reports include process index {}", process_index);
    }
  }
  statistics.merge_from(other.statistics);
  for (size_t index = 0; index < timeline.size(); ++index) {
    timeline[index].merge_from(other.timeline[index]);
  }
  return {};
}

Interval Report::sum_intervals() const {
  Interval total;
  for (const Interval& interval : timeline) {
    total.merge_from(interval);
  }
  return total;
}

double Report::compute_server_cpu_seconds() const {
  return divide_or_zero(
      statistics[Metric::kServerUserCpuUs] + statistics[Metric::kServerSystemCpuUs], 1e6);
}

bool Report::is_audit_complete() const { return statistics[Metric::kAuditFailures] == 0; }

double compute_interval_end(const RunDescription& run, size_t index) {
  return std::min(static_cast<double>(index + 1) * run.interval_seconds, run.duration_seconds);
}

double compute_interval_rate(const RunDescription& run, size_t index, const Interval& interval) {
  const double start_seconds = static_cast<double>(index) * run.interval_seconds;
  return divide_or_zero(interval.operation_count, compute_interval_end(run, index) - start_seconds);
}

}  // namespace slotkv::bench
