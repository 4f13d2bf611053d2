#pragma once

#include "cli/import/import_context.h"

namespace slotkv::cli {

// Prints one line each second for one phase of an import, with the mean rate since its start.
class ProgressReporter {
 public:
  explicit ProgressReporter(const ImportContext& context) : context_(context) {}

  // Each does nothing unless a line is due.
  void report_reading();
  void report_loading();

 private:
  bool poll_interval();
  // `done_count` and `total_count` may have any unit.
  std::string format_progress(uint64_t byte_count, uint64_t done_count, uint64_t total_count) const;

  const ImportContext& context_;
  MonotonicTime start_time_ = read_monotonic_clock();
  MonotonicTime report_time_ = start_time_;
};

}  // namespace slotkv::cli
