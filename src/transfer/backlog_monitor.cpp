#include "transfer/backlog_monitor.h"

#include <algorithm>
#include <utility>

namespace slotkv {
namespace {

// A backlog that has not shrunk in this time starts the throttling.
constexpr Duration kGrowthInterval = 500ms;
constexpr Duration kMaxCopyInterval = 60s;

}  // namespace

bool BacklogMonitor::record_chunk(MonotonicTime now, size_t backlog_bytes, Duration timeout) {
  if (backlog_bytes == 0) {
    baseline_.reset();
    if (std::exchange(is_outrun_, false)) {
      throttle_end_time_ = now + copy_interval_;
      copy_interval_ = std::min(2 * copy_interval_, kMaxCopyInterval);
    }
    return true;
  }
  const Sample sample{now, backlog_bytes};
  baseline_ = baseline_.value_or(sample);
  if (now - baseline_->time < (is_outrun_ ? timeout : kGrowthInterval)) {
    return true;
  }
  const size_t old_backlog_bytes = std::exchange(*baseline_, sample).backlog_bytes;
  if (is_outrun_) {
    return backlog_bytes < old_backlog_bytes - old_backlog_bytes / 4;
  }
  is_outrun_ = backlog_bytes >= old_backlog_bytes;
  return true;
}

}  // namespace slotkv
