#include "node/background_jobs.h"

namespace slotkv {
namespace {

constexpr size_t kMarkUnitsPerStep = 512;
constexpr size_t kForecastUnitsPerStep = 8192;
constexpr size_t kMaintenanceUnitsPerStep = 2048;
constexpr uint64_t kMinCompactionBytes = 16 * kMiB;

}  // namespace

void BackgroundJobs::run_jobs(bool is_reclaiming) {
  const ReplicatedLog& log = node_.log;
  scheduler_.begin_jobs();
  if (!is_reclaiming) {
    scheduler_.run_job(marking_account_, [&] {
      return keyspace_.mark_expired_keys(log.get_state_time(), kMarkUnitsPerStep);
    });
  }
  scheduler_.run_job(forecast_account_, [&] {
    return keyspace_.forecast_expiry(log.get_shard_time(), kForecastUnitsPerStep);
  });
  scheduler_.run_job(memory_account_, [this] { return run_memory_step(); });
  keyspace_.discard_prefaulted_memory(node_.now.monotonic);
}

bool BackgroundJobs::run_memory_step() {
  const bool has_work =
      keyspace_.run_maintenance(kMaintenanceUnitsPerStep) ||
      keyspace_.compact_memory(get_compaction_threshold(), kMaintenanceUnitsPerStep);
  if (std::exchange(has_memory_work_, has_work) && !has_work) {
    wait_queue_.handle_progress();
  }
  return has_work;
}

// A pass visits every key, so it waits for a proportional gain unless memory is short.
uint64_t BackgroundJobs::get_compaction_threshold() const {
  const uint64_t fragmented_bytes = keyspace_.get_fragmented_bytes();
  if (fragmented_bytes < kMinCompactionBytes) [[likely]] {
    return kMinCompactionBytes;
  }
  const uint64_t served_bytes = keyspace_.get_memory_usage().served_bytes;
  const uint64_t free_bytes = subtract_saturating(
      node_.log.get_shard_memory_limits().get_serving_bytes(),
      served_bytes + fragmented_bytes + node_.transfers.get_reserved_serving_bytes());
  return kMinCompactionBytes + std::min(served_bytes / 4, free_bytes);
}

}  // namespace slotkv
