#include "server/usage_divider.h"

#include <algorithm>

namespace slotkv {

void UsageDivider::add_node(uint16_t port, const ProcessUsage& process) {
  const std::scoped_lock lock(mutex_);
  divide_cpu_time(process);
  node_times_[port] = {};
}

void UsageDivider::remove_node(uint16_t port, const ProcessUsage& process) {
  const std::scoped_lock lock(mutex_);
  divide_cpu_time(process);
  node_times_.erase(port);
}

ProcessUsage UsageDivider::compute_share(uint16_t port, ProcessUsage process) {
  const std::scoped_lock lock(mutex_);
  divide_cpu_time(process);
  process.user_cpu_time = node_times_.at(port).user;
  process.system_cpu_time = node_times_.at(port).system;
  process.node_count = node_times_.size();
  process.resident_bytes /= process.node_count;
  return process;
}

void UsageDivider::divide_cpu_time(const ProcessUsage& process) {
  if (node_times_.empty()) {
    return;
  }
  const int64_t node_count = std::ssize(node_times_);
  const CpuTimes share{std::max(process.user_cpu_time - divided_times_.user, {}) / node_count,
                       std::max(process.system_cpu_time - divided_times_.system, {}) / node_count};
  for (auto& [port, times] : node_times_) {
    for (CpuTimes* total : {&times, &divided_times_}) {
      total->user += share.user;
      total->system += share.system;
    }
  }
}

}  // namespace slotkv
