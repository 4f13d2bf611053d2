#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "bench/report/statistics.h"
#include "bench/report/timeline.h"
#include "util/result.h"

namespace slotkv::bench {

// What all generator processes of one run have in common.
struct RunDescription {
  std::string profile;
  double target_operations_per_second = 0;  // Zero in a closed loop.
  int64_t measurement_start_unix_ms = 0;
  double duration_seconds = 0;
  double interval_seconds = 0;
  uint64_t random_seed = 0;
  uint32_t process_count = 1;

  friend bool operator==(const RunDescription&, const RunDescription&) = default;
};

// The results of one generator process, or of several after merging.
struct Report {
  RunDescription run;
  std::set<uint32_t> process_indexes;
  Statistics statistics;
  std::vector<Interval> timeline;

  // Fails unless `other` comes from other processes of the same run.
  Status merge_from(const Report& other);

  Interval sum_intervals() const;
  double compute_server_cpu_seconds() const;
  bool is_audit_complete() const;
  bool has_passed() const { return is_audit_complete() && statistics.count_violations() == 0; }

  friend bool operator==(const Report&, const Report&) = default;
};

std::string format_report_json(const Report& report);
Result<Report> parse_report_json(std::string_view text);

std::string format_report_text(const Report& report);
std::string format_progress_line(const RunDescription& run, size_t index, const Interval& interval);

// Returns the seconds from the start of the measurement to the end of interval `index`.
double compute_interval_end(const RunDescription& run, size_t index);
double compute_interval_rate(const RunDescription& run, size_t index, const Interval& interval);

inline double divide_or_zero(uint64_t count, double divisor) {
  return divisor > 0 ? static_cast<double>(count) / divisor : 0;
}

inline double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace slotkv::bench
