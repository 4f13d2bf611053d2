#include "node/background_jobs.h"

#include "storage/memory_budget.h"

namespace slotkv {
namespace {

constexpr size_t kMarkUnitsPerStep = 512;
constexpr size_t kForecastUnitsPerStep = 8192;
constexpr size_t kMaintenanceUnitsPerStep = 2048;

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
  const MemoryBudget budget(keyspace_, node_.log.get_shard_memory_limits(),
                            node_.transfers.get_reserved_serving_bytes());
  is_growth_delayed_ |= budget.must_delay_growth();
  const bool has_work =
      keyspace_.run_maintenance(kMaintenanceUnitsPerStep) ||
      keyspace_.compact_memory(budget.get_compaction_threshold(), kMaintenanceUnitsPerStep);
  if (std::exchange(is_growth_delayed_, budget.must_delay_growth()) && !is_growth_delayed_) {
    wait_queue_.handle_progress();
  }
  return has_work;
}

}  // namespace slotkv
