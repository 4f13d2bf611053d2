#include "node/loop_load_meter.h"

#include "commands/server_context.h"
#include "metrics/load_profile.h"
#include "node/hosted_node.h"

namespace slotkv {

void LoopLoadMeter::record_sample(MonotonicTime now, Duration cpu_time,
                                  std::span<const std::unique_ptr<HostedNode>> nodes) {
  if (std::exchange(node_count_, nodes.size()) == nodes.size() && now < next_sample_time_) {
    return;
  }
  std::map<uint16_t, uint64_t> loads;  // By index, since simulated nodes have equal ports.
  size_t min_cpu_percent = 100;
  for (const auto& node : nodes) {
    const NodeServices& services = node->get_services();
    loads.emplace(loads.size(), services.load_profile->get_total_cost().estimate_loop_us());
    min_cpu_percent = std::min(min_cpu_percent, services.settings.health.saturation_percent);
  }
  if (!detector_.record_sample(now, cpu_time, loads, min_cpu_percent)) {
    return;
  }
  next_sample_time_ = now + SaturationDetector::kPeriod;
  for (const auto& [index, load] : loads) {
    nodes[index]->get_services().load_profile->finish_period(
        {.end_time = now,
         .duration = detector_.get_period_duration(),
         .node_count = nodes.size(),
         .cpu_percent = detector_.get_cpu_percent(),
         .saturated_period_count = detector_.count_saturated_periods(),
         .loop_us = static_cast<double>(detector_.get_total_load()),
         .node_load_percent = detector_.get_load_percent(index)});
  }
}

}  // namespace slotkv
