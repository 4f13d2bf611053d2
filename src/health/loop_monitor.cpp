#include "health/loop_monitor.h"

#include <algorithm>

namespace slotkv {
namespace {

// A loop that runs for less than this share of an interval counts as blocked.
constexpr int kMinCpuPercent = 2;

}  // namespace

bool BusyLoopDetector::record_sample(Duration overdue_time, Duration used_cpu_time) {
  const bool is_computing = used_cpu_time * 100 >= interval_ * kMinCpuPercent;
  blocked_time_ = is_computing ? Duration{} : std::min(blocked_time_ + interval_, overdue_time);
  return overdue_time > interval_ / 2 && overdue_time < busy_timeout_ &&
         blocked_time_ <= kMaxBlockedTime;
}

bool LoopMonitor::record_sample(const LoopSample& sample) {
  timeout_extension_ = contention_.record_wakeup_delay(sample.elapsed - sample_interval_);
  return detector_.record_sample(get_overdue_time(sample.now), sample.used_cpu_time);
}

// A timer that expired during the last iteration stays overdue, so consecutive delays add up.
void LoopMonitor::begin_wait(MonotonicTime wakeup_time) {
  due_time_.store(std::max(wakeup_time, iteration_start_time_), std::memory_order_relaxed);
}

void LoopMonitor::begin_iteration(MonotonicTime now) {
  iteration_start_time_ = now;
  due_time_.store(now - get_overdue_time(now), std::memory_order_relaxed);
}

Duration LoopMonitor::get_overdue_time(MonotonicTime now) const {
  return now - std::min(now, due_time_.load(std::memory_order_relaxed));
}

}  // namespace slotkv
