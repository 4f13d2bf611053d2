#pragma once

#include <map>
#include <mutex>

#include "util/process_monitor.h"

namespace slotkv {

// Gives each node an equal share of its process's CPU time and memory, so that a sum over nodes
// counts the process once. A node's CPU time never decreases. Thread-safe.
class UsageDivider {
 public:
  // Each function takes the present usage of the whole process.
  void add_node(uint16_t port, const ProcessUsage& process);
  void remove_node(uint16_t port, const ProcessUsage& process);
  ProcessUsage compute_share(uint16_t port, ProcessUsage process);

 private:
  struct CpuTimes {
    Duration user{};
    Duration system{};
  };

  void divide_cpu_time(const ProcessUsage& process);

  std::mutex mutex_;
  CpuTimes divided_times_;
  std::map<uint16_t, CpuTimes> node_times_;
};

}  // namespace slotkv
