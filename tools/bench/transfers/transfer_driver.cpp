#include "bench/transfers/transfer_driver.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "util/byte_size.h"

namespace slotkv::bench {
namespace {

constexpr Duration kMigrationRestartInterval = 500ms;
constexpr Duration kFailurePause = 100ms;
constexpr Duration kMaxSweepDelay = 140ms;
constexpr uint64_t kMinBatchBytes = 64 * kKiB;
constexpr uint64_t kMaxBatchBytes = kMiB;
constexpr double kJobSeconds = 1;
// At the customer's ratios, a sweep with jobs of this mean duration moves an imported byte about
// once.
constexpr double kSweepJobSeconds = 4;
// The rest of the budget is for per-key overhead, migrations and memory that is not yet freed.
constexpr uint64_t kJobsPerBudget = 4;
// The import is paced to end after this share of the run, which leaves time for delays.
constexpr double kImportDurationShare = 0.8;
constexpr double kSweepImportDurationShare = 0.97;

double compute_import_rate(const OnsaleConfig& config, const TransferRange& range) {
  const TransferConfig& transfers = config.transfers;
  const double commit_share = 1 - transfers.import_abort_share - transfers.import_abandon_share;
  const double seconds = (transfers.pattern == TransferPattern::kSweep ? kSweepImportDurationShare
                                                                       : kImportDurationShare) *
                         to_seconds(config.load.duration);
  return static_cast<double>(range.import_bytes) / std::max(commit_share * seconds, 0.1);
}

}  // namespace

TransferDriver::TransferDriver(const OnsaleConfig& config, const RunSchedule& schedule,
                               TopologyWatcher& topology, const TransferRange& range)
    : context_{.config = config,
               .schedule = schedule,
               .topology = topology,
               .connection_options = {.credentials = config.client.credentials,
                                      .reply_timeout = config.client.reply_timeout},
               .random = Random(Random(config.workload.random_seed)() + range.slots.first.value),
               .values = {config.transfers.import_value_bytes,
                          config.transfers.import_value_bytes}},
      range_(range),
      shards_{{{topology, context_.connection_options, range.home_anchor},
               {topology, context_.connection_options, range.away_anchor}}},
      import_bytes_per_second_(compute_import_rate(config, range)) {}

void TransferDriver::run_transfers() {
  const RunSchedule& schedule = context_.schedule;
  // The sources of a sweep are independent, so their batches have random phases.
  start_time_ = schedule.measurement_start +
                Duration(is_sweeping() ? context_.random.draw_below(kMaxSweepDelay.count()) : 0);
  schedule.sleep_until(start_time_);
  while (!schedule.has_ended() && (is_migrating() || count_remaining_bytes() > 0)) {
    // An import has its own pace.
    Duration pause = count_remaining_bytes() > 0 ? 0s : context_.config.transfers.migration_pause;
    if (const Status status = run_cycle(); !status) {
      record_error(status.get_error());
      pause = kFailurePause;
    }
    schedule.sleep_until(read_monotonic_clock() + pause);
  }
}

uint64_t TransferDriver::count_remaining_bytes() const {
  const uint64_t imported_bytes = context_.statistics[Metric::kImportedBytes];
  return range_.import_bytes - std::min(imported_bytes, range_.import_bytes);
}

void TransferDriver::record_error(const Error& error) {
  context_.statistics.record_error(format_text("transfer of slots {}-{}: {}",
                                               range_.slots.first.value, range_.slots.last.value,
                                               error.message));
}

Status TransferDriver::run_cycle() {
  SLOTKV_RETURN_IF_ERROR(context_.retry_until_success([this] { return find_source(); }));
  migration_restart_at_ = {};
  last_migration_reply_.clear();
  if (count_remaining_bytes() > 0) {
    SLOTKV_RETURN_IF_ERROR(run_import());
  }
  if (is_migrating()) {
    SLOTKV_RETURN_IF_ERROR(finish_migration());
  }
  if (is_sweeping() && source_index_ == 0) {
    range_.advance_slots();
  }
  return {};
}

Status TransferDriver::check_ownership(PrimaryConnection& shard) const {
  const std::string key(make_probe_key(range_.slots.first));
  SLOTKV_RETURN_IF_ERROR(shard.run_command({"EXISTS", key}));
  return {};
}

Status TransferDriver::find_source() {
  Status status = check_ownership(get_source());
  if (!status) {
    source_index_ = 1 - source_index_;
  }
  return status;
}

// A failover can roll a migration back, so the request is repeated until the slots have moved.
// The source refuses it while an earlier one is in progress.
void TransferDriver::request_migration() {
  const Result<client::MappedNode> target = get_target().find_primary();
  if (!is_migrating() || !target || read_monotonic_clock() < migration_restart_at_) {
    return;
  }
  const Result<client::Reply> reply = get_source().run_command(
      {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", std::to_string(range_.slots.first.value),
       std::to_string(range_.slots.last.value), "NODE", target->id});
  last_migration_reply_ = reply ? reply->text : reply.get_error().message;
  migration_restart_at_ = read_monotonic_clock() + kMigrationRestartInterval;
}

Status TransferDriver::poll_migration() {
  Status ownership = check_ownership(get_target());
  if (!ownership) {
    request_migration();
  }
  return ownership;
}

// Beside the load, a paced migration of much data can outlast the operation timeout.
bool TransferDriver::should_await_migration() const {
  return !context_.schedule.has_ended() &&
         last_migration_reply_.find("already migrating") != std::string::npos;
}

Status TransferDriver::finish_migration() {
  Status status;
  do {
    status = context_.retry_until_success([this] { return poll_migration(); });
  } while (!status && should_await_migration());
  if (!status) {
    return make_error("the migration has not finished; the last reply to MIGRATESLOTS was: {}",
                      last_migration_reply_);
  }
  record_migrated_keys();
  source_index_ = 1 - source_index_;
  ++context_.statistics[Metric::kMigrations];
  context_.statistics[Metric::kMigratedSlots] += range_.slots.count_slots();
  return {};
}

// A migration that ends after the run has had no load beside it.
void TransferDriver::record_migrated_keys() {
  if (context_.schedule.has_ended()) {
    return;
  }
  for (const Slot slot : SlotSet{{range_.slots}}.list_slots()) {
    const Result<client::Reply> reply =
        get_target().run_command({"CLUSTER", "COUNTKEYSINSLOT", std::to_string(slot.value)});
    context_.statistics[Metric::kMigratedKeys] += reply ? reply->integer : 0;
  }
}

Status TransferDriver::run_import() {
  const TransferConfig& config = context_.config.transfers;
  const Result<JobSize> size = context_.retry_until_success([this] { return compute_job_size(); });
  SLOTKV_RETURN_IF_ERROR(size);
  ImportJob job(context_, range_.slots, offered_key_count_, get_target().get_anchor(),
                range_.import_connection_count);
  SLOTKV_RETURN_IF_ERROR(job.begin_job());

  // Steps of the golden ratio spread the endings evenly. With independent draws, a range of a few
  // jobs could abort so many that its import does not finish.
  const double ending = last_ending_ = std::fmod(last_ending_ + std::numbers::phi, 1.0);
  Status status = stream_keys(job, *size);
  check_visibility(job.get_keys());
  if (status && ending >= config.import_abandon_share + config.import_abort_share) {
    do {
      status = job.commit_job();
    } while (!status && !poll_migration() && should_await_migration());
  }
  if (!status) {
    record_error(status.get_error());
  }
  finish_import(job, ending < config.import_abandon_share);
  return {};
}

Result<TransferDriver::JobSize> TransferDriver::compute_job_size() {
  const TransferConfig& config = context_.config.transfers;
  const auto count_keys = [&](uint64_t byte_count) {
    return std::min(byte_count, count_remaining_bytes()) / config.import_value_bytes + 1;
  };
  if (config.import_job_bytes > 0) {
    return JobSize{count_keys(config.import_job_bytes), count_keys(config.import_job_bytes)};
  }
  const Result<client::Reply> info = get_target().run_command({"INFO", "import"});
  SLOTKV_RETURN_IF_ERROR(info);
  const std::string_view budget =
      client::find_info_field(info->text, "import_budget_bytes").value_or("");
  const uint64_t max_bytes = parse_int64(budget).value_or(0) / kJobsPerBudget;
  const double seconds =
      is_sweeping() ? kSweepJobSeconds * (0.5 + context_.random.draw_fraction()) : kJobSeconds;
  const uint64_t key_count =
      count_keys(std::min<uint64_t>(max_bytes, std::llround(import_bytes_per_second_ * seconds)));
  return JobSize{key_count, is_sweeping() ? count_keys(max_bytes) : key_count};
}

Status TransferDriver::stream_keys(ImportJob& job, const JobSize& size) {
  uint64_t key_count = size.min_key_count;
  const RunSchedule& schedule = context_.schedule;
  const uint64_t value_bytes = context_.config.transfers.import_value_bytes;
  // Every source gets at least one batch.
  const uint64_t keys_per_source = key_count / range_.import_connection_count;
  do {
    const auto offered_bytes = static_cast<double>(offered_key_count_ * value_bytes);
    schedule.sleep_until(start_time_ +
                         Duration(std::llround(1e6 * offered_bytes / import_bytes_per_second_)));
    // One batch is in flight at a time, so batches grow when round trips would limit the rate.
    const double elapsed_seconds = to_seconds(read_monotonic_clock() - start_time_);
    const auto batch_bytes = static_cast<uint64_t>(
        std::clamp<double>(elapsed_seconds * import_bytes_per_second_ - offered_bytes,
                           kMinBatchBytes, kMaxBatchBytes));
    const uint64_t max_batch_size =
        std::max<uint64_t>(std::min(batch_bytes / value_bytes, keys_per_source), 1);
    const uint32_t sent_count = job.get_keys().key_count;
    const uint32_t batch_size = std::min(max_batch_size, key_count - sent_count);
    if (sent_count <= size.min_key_count / 2 && size.min_key_count / 2 < sent_count + batch_size) {
      request_migration();
    }
    offered_key_count_ += batch_size;
    SLOTKV_RETURN_IF_ERROR(job.send_keys(batch_size));
    // The commit would wait for the migration, and the import would fall below its rate meanwhile.
    if (job.get_keys().key_count == key_count && key_count < size.max_key_count && is_migrating() &&
        !poll_migration()) {
      key_count = std::min(key_count + max_batch_size, size.max_key_count);
    }
  } while (job.get_keys().key_count < key_count && !schedule.has_ended());
  return {};
}

void TransferDriver::finish_import(ImportJob& job, bool is_abandoned) {
  Statistics& statistics = context_.statistics;
  const ImportedKeys& keys = job.get_keys();
  if (!keys.is_committed && !is_abandoned) {
    if (const Status status = job.abort_job(); !status) {
      ++statistics[Metric::kAuditFailures];
      return record_error(status.get_error());
    }
  }
  check_visibility(keys);
  import_jobs_.push_back(keys);
  ++statistics[keys.is_committed ? Metric::kImportsCommitted : Metric::kImportsRolledBack];
  if (keys.is_committed) {
    statistics[Metric::kImportedBytes] +=
        uint64_t{keys.key_count} * context_.config.transfers.import_value_bytes;
  }
}

// Reads one of the job's keys from both shards. The one that does not own the slot redirects.
void TransferDriver::check_visibility(const ImportedKeys& keys) {
  const uint32_t number = keys.first_number + context_.random.draw_below(keys.key_count);
  const Slot slot = keys.get_slot(number);
  const std::string key(make_imported_key(context_.config.workload.run_id, slot, number));
  for (PrimaryConnection& shard : shards_) {
    const Result<client::Reply> reply = shard.run_command({"GET", key});
    if (!reply || reply->is_error()) {
      continue;
    }
    if (const std::optional<Violation> violation =
            check_imported_value(context_.values, slot, number, keys.is_committed, reply->text)) {
      context_.statistics.record_violation(
          *violation, format_text("a primary returned {} bytes for {}, whose job has {}committed",
                                  reply->text.size(), key, keys.is_committed ? "" : "not "));
    }
  }
}

}  // namespace slotkv::bench
