#include "replication/disk_lag_monitor.h"

#include <algorithm>
#include <utility>

namespace slotkv {
namespace {

constexpr int kMinLatencyRatio = 4;
// On a congested disk that the members share, any one write can take many times as long as another.
// So the replicas count with their slowest entry of about this period.
constexpr Duration kPeakPeriod = 5s;

}  // namespace

Duration DiskLagMonitor::LatencyProbe::measure_latency(MonotonicTime now, LogIndex last_index,
                                                       LogIndex durable_index) {
  if (timed_index_ && durable_index >= *timed_index_) {
    timed_index_.reset();
    last_latency_ = now - start_time_;
  }
  if (!timed_index_ && durable_index < last_index) {
    timed_index_ = last_index;
    start_time_ = now;
  }
  return timed_index_ ? std::max(last_latency_, now - start_time_) : last_latency_;
}

void DiskLagMonitor::record_progress(MonotonicTime now, const Progress& progress) {
  const Duration local_latency =
      local_probe_.measure_latency(now, progress.last_index, progress.durable_index);
  const Duration quorum_latency =
      quorum_probe_.measure_latency(now, progress.last_index, progress.quorum_index);
  if (now >= period_end_time_) {
    period_end_time_ = now + kPeakPeriod;
    previous_quorum_peak_ = std::exchange(quorum_peak_, {});
  }
  quorum_peak_ = std::max(quorum_peak_, quorum_latency);
  const Duration recent_peak = std::max(quorum_peak_, previous_quorum_peak_);
  if (local_latency < std::max(min_latency_, kMinLatencyRatio * recent_peak)) {
    lag_start_time_.reset();
  } else if (!lag_start_time_) {
    lag_start_time_ = now;
  }
}

}  // namespace slotkv
