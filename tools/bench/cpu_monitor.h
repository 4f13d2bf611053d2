#pragma once

#include <map>
#include <optional>
#include <string>

#include "bench/driver/topology_watcher.h"
#include "bench/report/statistics.h"
#include "bench/run_schedule.h"
#include "client/connection.h"

namespace slotkv::bench {

// The CPU time that one server process and its children have used since it started.
struct ServerCpuSample {
  std::string process_id;
  bool is_primary = false;
  uint64_t user_us = 0;
  uint64_t system_us = 0;
};

ServerCpuSample parse_cpu_sample(std::string_view info);

// Adds the CPU time between two samples of a node, which may have restarted between them.
void add_cpu_usage(const ServerCpuSample& previous, const ServerCpuSample& current,
                   Statistics& statistics);

// Measures the CPU time of all nodes with INFO. It samples periodically, so that a node that is
// killed takes only the time since its last sample with it.
class ServerCpuMonitor {
 public:
  ServerCpuMonitor(TopologyWatcher& topology, client::ConnectionOptions options)
      : topology_(topology), options_(std::move(options)) {}

  // Blocks until the end of `schedule`, and returns the CPU metrics of its measurement period.
  Statistics measure_run(const RunSchedule& schedule);

 private:
  struct Node {
    std::optional<client::Connection> connection;
    std::optional<ServerCpuSample> last_sample;
  };

  void sample_nodes(Statistics& statistics);
  std::optional<ServerCpuSample> sample_node(const Endpoint& endpoint, Node& node);

  TopologyWatcher& topology_;
  client::ConnectionOptions options_;
  std::map<Endpoint, Node> nodes_;
};

}  // namespace slotkv::bench
