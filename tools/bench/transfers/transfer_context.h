#pragma once

#include <algorithm>
#include <thread>

#include "bench/config.h"
#include "bench/driver/topology_watcher.h"
#include "bench/report/statistics.h"
#include "bench/run_schedule.h"
#include "bench/value_codec.h"
#include "util/random.h"

namespace slotkv::bench {

// What the migrations and import jobs of one slot range share. They run on one thread.
struct TransferContext {
  // Calls `attempt` until its Result succeeds or the operation timeout has elapsed.
  template <typename Attempt>
  auto retry_until_success(Attempt attempt) const {
    const MonotonicTime deadline = read_monotonic_clock() + config.client.operation_timeout;
    while (true) {
      auto result = attempt();
      if (result || read_monotonic_clock() > deadline) {
        return result;
      }
      std::this_thread::sleep_for(10ms);
    }
  }

  const OnsaleConfig& config;
  const RunSchedule& schedule;
  TopologyWatcher& topology;
  client::ConnectionOptions connection_options;
  Random random;
  ValueCodec values;
  Statistics statistics;
};

}  // namespace slotkv::bench
