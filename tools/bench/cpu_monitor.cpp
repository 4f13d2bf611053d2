#include "bench/cpu_monitor.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <mutex>
#include <thread>
#include <vector>

namespace slotkv::bench {
namespace {

constexpr Duration kMinSampleInterval = 1s;
constexpr Duration kSampleIntervalPerNode = 10ms;
constexpr size_t kMaxSamplingThreads = 32;

uint64_t parse_microseconds(std::string_view info, std::string_view field) {
  const std::string_view text = client::find_info_field(info, field).value_or("0");
  double seconds = 0;
  std::from_chars(text.data(), text.data() + text.size(), seconds);
  return std::llround(seconds * 1e6);
}

}  // namespace

ServerCpuSample parse_cpu_sample(std::string_view info) {
  return {.process_id = std::string(client::find_info_field(info, "process_id").value_or("")),
          .is_primary = client::find_info_field(info, "role") == "master",
          .user_us = parse_microseconds(info, "used_cpu_user") +
                     parse_microseconds(info, "used_cpu_user_children"),
          .system_us = parse_microseconds(info, "used_cpu_sys") +
                       parse_microseconds(info, "used_cpu_sys_children")};
}

void add_cpu_usage(const ServerCpuSample& previous, const ServerCpuSample& current,
                   Statistics& statistics) {
  const bool has_restarted = current.process_id != previous.process_id ||
                             current.user_us < previous.user_us ||
                             current.system_us < previous.system_us;
  const uint64_t user_us = current.user_us - (has_restarted ? 0 : previous.user_us);
  const uint64_t system_us = current.system_us - (has_restarted ? 0 : previous.system_us);
  statistics[Metric::kServerUserCpuUs] += user_us;
  statistics[Metric::kServerSystemCpuUs] += system_us;
  statistics[Metric::kPrimaryCpuUs] += current.is_primary ? user_us + system_us : 0;
}

Statistics ServerCpuMonitor::measure_run(const RunSchedule& schedule) {
  // The first pass connects. The next one is then as fast as the last, so each node's first and
  // last samples are a whole measurement period apart.
  Statistics warmup_statistics;
  sample_nodes(warmup_statistics);
  schedule.sleep_until(schedule.measurement_start);
  sample_nodes(warmup_statistics);

  const Duration interval =
      std::max<Duration>(kMinSampleInterval, kSampleIntervalPerNode * nodes_.size());
  Statistics statistics;
  bool has_ended = false;
  while (!has_ended) {
    // A periodic pass shortly before the end would delay the last one.
    const MonotonicTime next_sample_at = read_monotonic_clock() + interval;
    const MonotonicTime end = schedule.end;
    schedule.sleep_until(next_sample_at + interval / 2 < end ? next_sample_at : end);
    has_ended = schedule.has_ended();
    sample_nodes(statistics);
  }
  return statistics;
}

void ServerCpuMonitor::sample_nodes(Statistics& statistics) {
  const std::shared_ptr<const client::SlotMap> map = topology_.get_map();
  for (const client::MappedShard& shard : map->get_shards()) {
    for (const client::MappedNode& member : shard.list_members()) {
      nodes_.try_emplace(member.endpoint);
    }
  }
  // The load ends at one instant, so a node that is sampled late would be undercounted.
  std::mutex mutex;
  auto next_node = nodes_.begin();
  const auto sample_remaining_nodes = [&] {
    std::unique_lock lock(mutex);
    while (next_node != nodes_.end()) {
      auto& [endpoint, node] = *next_node++;
      lock.unlock();
      const std::optional<ServerCpuSample> sample = sample_node(endpoint, node);
      lock.lock();
      if (sample) {
        add_cpu_usage(node.last_sample.value_or(*sample), *sample, statistics);
        node.last_sample = sample;
      }
    }
  };
  std::vector<std::jthread> threads(std::min(nodes_.size(), kMaxSamplingThreads));
  std::ranges::generate(threads, [&] { return std::jthread(sample_remaining_nodes); });
}

std::optional<ServerCpuSample> ServerCpuMonitor::sample_node(const Endpoint& endpoint, Node& node) {
  if (!node.connection || !node.connection->is_open()) {
    Result<client::Connection> connection = client::Connection::open(endpoint, options_);
    if (!connection) {
      return std::nullopt;
    }
    node.connection = *std::move(connection);
  }
  const Result<client::Reply> info =
      node.connection->run_checked_command({"INFO", "server", "replication", "cpu"});
  return info ? std::optional(parse_cpu_sample(info->text)) : std::nullopt;
}

}  // namespace slotkv::bench
