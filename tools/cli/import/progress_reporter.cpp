#include "cli/import/progress_reporter.h"

#include "cli/console.h"
#include "util/byte_size.h"

namespace slotkv::cli {

void ProgressReporter::report_reading() {
  if (!poll_interval()) {
    return;
  }
  const ImportCounters& counters = context_.counters;
  const uint64_t byte_count = counters.read_bytes;
  const uint64_t key_count = counters.read_key_count;
  print_line("Reading: {} keys, {}", key_count,
             counters.total_file_bytes > 0
                 ? format_progress(byte_count, byte_count, counters.total_file_bytes)
                 : format_progress(byte_count, key_count, counters.total_source_key_count));
}

void ProgressReporter::report_loading() {
  if (!poll_interval()) {
    return;
  }
  const uint64_t byte_count = context_.counters.staged_bytes;
  print_line("Loading: {} of {} slots published, {}", context_.counters.published_slot_count.load(),
             context_.slots.count_slots(),
             format_progress(byte_count, byte_count, context_.spool.count_argument_bytes()));
}

bool ProgressReporter::poll_interval() {
  const MonotonicTime now = read_monotonic_clock();
  if (now < report_time_ + 1s) {
    return false;
  }
  report_time_ = now;
  return true;
}

std::string ProgressReporter::format_progress(uint64_t byte_count, uint64_t done_count,
                                              uint64_t total_count) const {
  if (done_count == 0) {
    return "no data yet";
  }
  total_count = std::max(total_count, done_count);
  const uint64_t elapsed_ms = (report_time_ - start_time_) / 1ms;
  const double remaining_ratio =
      static_cast<double>(total_count - done_count) / static_cast<double>(done_count);
  return format_text("{} ({}%), {}/s, {:.0f} s left", format_byte_size(byte_count),
                     100 * done_count / total_count,
                     format_byte_size(1000 * byte_count / elapsed_ms),
                     remaining_ratio * static_cast<double>(elapsed_ms) / 1000);
}

}  // namespace slotkv::cli
