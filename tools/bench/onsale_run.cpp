#include "bench/onsale_run.h"

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <deque>
#include <future>
#include <random>
#include <thread>

#include "bench/cpu_monitor.h"
#include "bench/transfers/transfer_driver.h"
#include "bench/worker.h"
#include "client/stop_signal.h"

namespace slotkv::bench {
namespace {

constexpr uint64_t kCatalogKeysPerShard = 500'000;
constexpr size_t kPooledConnectionsPerNode = 256;
constexpr size_t kMaxPooledConnectionsPerProcess = 8192;
// A connection's replies are ordered, so each request to a proxy waits for slower shards before it.
constexpr size_t kMultiplexedProxyConnections = 32;
constexpr size_t kPooledProxyConnections = 512;
constexpr size_t kClosedLoopPipelineDepth = 64;
constexpr size_t kOpenLoopConcurrency = size_t{1} << 18;
constexpr Duration kMultiplexedTickInterval = 500us;
constexpr Duration kPooledTickInterval = 100us;
constexpr Duration kMonitorTimeout = 500ms;
constexpr Duration kProgressDelay = 20ms;  // For the workers to publish an interval.

Result<client::SlotMap> fetch_initial_map(const OnsaleConfig& config) {
  Result<client::SlotMap> map = Error{"no seed was given"};
  for (const Endpoint& seed : config.seeds) {
    Result<client::Connection> connection =
        client::Connection::open(seed, {config.client.credentials});
    map = connection ? client::fetch_slot_map(*connection) : connection.get_error();
    if (map) {
      break;
    }
  }
  return map;
}

template <typename Value>
void set_default(Value& value, std::type_identity_t<Value> default_value) {
  value = value == Value() ? default_value : value;
}

// Fills in the settings whose defaults depend on the profile or on the cluster.
Status complete_config(OnsaleConfig& config, const client::SlotMap& map) {
  WorkloadConfig& workload = config.workload;
  for (const Slot slot : workload.slots.list_slots()) {
    if (map.find_owner(slot) == nullptr) {
      return make_error("no shard serves slot {}; select served slots with --slots", slot.value);
    }
  }
  size_t node_count = 0;
  for (const client::MappedShard& shard : map.get_shards()) {
    node_count += 1 + shard.replicas.size();
  }
  set_default(workload.catalog_key_count, kCatalogKeysPerShard * map.get_shards().size());
  // Processes with the same start time agree on the run, and so contend for the same seats.
  workload.run_id =
      config.start_time ? Random(to_unix_ms(*config.start_time))() : std::random_device()();

  ClientConfig& client = config.client;
  workload.has_claims = config.load.overload_factor > 1;
  if (workload.has_claims) {
    // The excess must reach the servers, and not wait in this process.
    client.max_pipeline_depth = kOpenLoopConcurrency;
  }
  const bool is_pooled = config.profile == ClientProfile::kPooled;
  if (client.proxy) {
    node_count = 1;
    set_default(client.connections_per_node,
                (is_pooled ? kPooledProxyConnections : kMultiplexedProxyConnections) /
                    workload.thread_count);
  }
  client.may_span_shards = node_count == 1;  // As the seed, a proxy names only itself.
  if (is_pooled) {
    const size_t per_process = std::min(kPooledConnectionsPerNode / workload.process_count,
                                        kMaxPooledConnectionsPerProcess / node_count);
    set_default(client.connections_per_node, per_process / workload.thread_count);
    set_default(client.tick_interval, kPooledTickInterval);
    client.max_pipeline_depth = 1;
  }
  set_default(client.connections_per_node, 1);
  set_default(client.tick_interval, kMultiplexedTickInterval);
  const size_t depth = std::min(client.max_pipeline_depth, kClosedLoopPipelineDepth);
  set_default(config.load.concurrency, config.load.operations_per_second > 0
                                           ? kOpenLoopConcurrency
                                           : node_count * client.connections_per_node * depth);
  return {};
}

uint64_t read_process_cpu_us() {
  static_assert(CLOCKS_PER_SEC == 1'000'000);
  return std::clock();
}

// Calls `function` on each element in its own thread. Destroying the result joins the threads.
template <typename Element, typename Function>
std::vector<std::jthread> start_threads(std::deque<Element>& elements, Function function) {
  std::vector<std::jthread> threads;
  threads.reserve(elements.size());
  for (Element& element : elements) {
    threads.emplace_back([function, &element] { function(element); });
  }
  return threads;
}

class OnsaleRun {
 public:
  OnsaleRun(const OnsaleConfig& config, const client::SlotMap& map)
      : config_(config),
        monitor_options_{config.client.credentials, kMonitorTimeout, kMonitorTimeout},
        topology_(map, monitor_options_, config.workload.process_index) {
    const WorkloadConfig& workload = config.workload;
    for (uint32_t index = 0; index < workload.thread_count; ++index) {
      workers_.emplace_back(config, index, topology_);
    }
    const std::vector<TransferRange> ranges = plan_transfers(map, workload.slots, config.transfers);
    for (size_t index = 0; index < ranges.size(); ++index) {
      if (index * workload.process_count / ranges.size() == workload.process_index) {
        transfers_.emplace_back(config, schedule_, topology_, ranges[index]);
      }
    }
  }

  Result<Report> run_phases() {
    SLOTKV_RETURN_IF_ERROR(run_preload());
    if (config_.is_preload_only) {
      return report_;
    }
    SLOTKV_RETURN_IF_ERROR(wait_for_start());
    run_load();
    run_audit();
    return report_;
  }

 private:
  void print_progress(std::string_view line) const {
    if (!config_.is_quiet) {
      std::fputs(format_text("{}\n", line).c_str(), stderr);
    }
  }

  Status run_preload() {
    if (config_.skips_preload) {
      return {};
    }
    print_progress(format_text(
        "Preloading {} keys", config_.workload.catalog_key_count / config_.workload.process_count));
    start_threads(workers_, [](Worker& worker) { worker.run_preload(); });
    for (const Worker& worker : workers_) {
      if (const Statistics& statistics = worker.get_statistics();
          statistics[Metric::kFailedOperations] > 0) {
        Error error{"the preload failed"};
        for (const std::string& example : statistics.error_examples) {
          error.message += ": " + example;
        }
        return error;
      }
    }
    return {};
  }

  Status wait_for_start() {
    const ClockReading now = read_clocks();
    const UnixTime start_time = config_.start_time.value_or(now.wall);
    if (start_time < now.wall) {
      return make_error("this process was ready {} ms after --start-at; choose a later time",
                        (now.wall - start_time).count());
    }
    const LoadConfig& load = config_.load;
    schedule_.warmup_start = now.monotonic + (start_time - now.wall);
    schedule_.measurement_start = schedule_.warmup_start + load.warmup;
    schedule_.end = schedule_.measurement_start + load.duration;
    report_.process_indexes = {config_.workload.process_index};
    report_.run = {.profile = config_.profile == ClientProfile::kPooled ? "pooled" : "multiplexed",
                   .target_operations_per_second = load.operations_per_second,
                   .measurement_start_unix_ms = to_unix_ms(start_time) + load.warmup / 1ms,
                   .duration_seconds = to_seconds(load.duration),
                   .interval_seconds = to_seconds(load.report_interval),
                   .random_seed = config_.workload.random_seed,
                   .process_count = config_.workload.process_count};
    schedule_.sleep_until(schedule_.warmup_start);
    return {};
  }

  void run_load() {
    client::install_stop_signal_handler();
    print_progress("Starting the on-sale");
    std::future<Statistics> server_cpu = std::async(std::launch::async, [this] {
      return config_.workload.process_index == 0 && !config_.skips_server_cpu
                 ? ServerCpuMonitor(topology_, monitor_options_).measure_run(schedule_)
                 : Statistics();
    });
    const auto transfer_threads =
        start_threads(transfers_, [](TransferDriver& driver) { driver.run_transfers(); });
    const auto worker_threads =
        start_threads(workers_, [this](Worker& worker) { worker.run_load(schedule_, timeline_); });

    sleep_until_or_stop(schedule_.measurement_start);
    const uint64_t initial_cpu_us = read_process_cpu_us();
    MonotonicTime interval_end = schedule_.measurement_start;
    for (size_t index = 0; interval_end < schedule_.end.load(); ++index) {
      interval_end += config_.load.report_interval;
      sleep_until_or_stop(interval_end);
      report_.statistics[Metric::kGeneratorCpuUs] = read_process_cpu_us() - initial_cpu_us;
      std::this_thread::sleep_for(std::min(kProgressDelay, config_.load.report_interval / 2));
      print_progress(format_progress_line(report_.run, index, timeline_.get_interval(index)));
    }
    report_.statistics.merge_from(server_cpu.get());
  }

  // Ends the run if a stop signal arrives before `time`.
  void sleep_until_or_stop(MonotonicTime time) {
    while (!schedule_.has_ended() && read_monotonic_clock() < time) {
      const MonotonicTime now = read_monotonic_clock();
      if (client::has_received_stop_signal()) {
        schedule_.end = std::min(schedule_.end.load(), now + kProgressDelay);
        report_.run.duration_seconds =
            std::max(to_seconds(schedule_.end.load() - schedule_.measurement_start), 0.0);
      }
      schedule_.sleep_until(std::min(time, now + kProgressDelay));
    }
  }

  void run_audit() {
    print_progress("Auditing");
    std::vector<ImportedKeys> import_jobs;
    for (const TransferDriver& driver : transfers_) {
      std::ranges::copy(driver.get_import_jobs(), std::back_inserter(import_jobs));
      report_.statistics.merge_from(driver.get_statistics());
    }
    start_threads(workers_, [&](Worker& worker) { worker.run_audit(import_jobs); });
    for (const Worker& worker : workers_) {
      report_.statistics.merge_from(worker.get_statistics());
    }
    if (config_.workload.process_count == 1) {
      report_.statistics.audit_hot_counters();
    }
    report_.timeline = timeline_.list_intervals();
  }

  const OnsaleConfig& config_;
  const client::ConnectionOptions monitor_options_;
  TopologyWatcher topology_;
  RunSchedule schedule_;
  SharedTimeline timeline_;
  std::deque<Worker> workers_;
  std::deque<TransferDriver> transfers_;
  Report report_;
};

}  // namespace

Result<Report> run_onsale(OnsaleConfig config) {
  raise_descriptor_limit();
  const Result<client::SlotMap> map = fetch_initial_map(config);
  SLOTKV_RETURN_IF_ERROR(map);
  SLOTKV_RETURN_IF_ERROR(complete_config(config, *map));
  return OnsaleRun(config, *map).run_phases();
}

}  // namespace slotkv::bench
