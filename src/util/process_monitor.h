#pragma once

#include <cstdint>

#include "util/clock.h"

namespace slotkv {

// What only the operating system knows. A node gets an equal share of its server's figures.
struct ProcessUsage {
  int64_t process_id = 0;
  uint64_t server_id = 0;  // Random. It changes when the process restarts itself.
  size_t node_count = 1;
  uint64_t resident_bytes = 0;
  Duration user_cpu_time{};  // Of all threads.
  Duration system_cpu_time{};
};

class ProcessMonitor {
 public:
  virtual ~ProcessMonitor() = default;
  virtual ProcessUsage read_process_usage() = 0;
  // What the whole process has allocated with malloc and not yet freed. Takes about 200 us.
  virtual uint64_t read_heap_bytes() { return 0; }
  // For measuring and bounding work within an iteration. No reply depends on it otherwise.
  virtual MonotonicTime read_time() = 0;
  // For statistics. In a simulation it stands still, since each read_time stands for work there.
  virtual MonotonicTime read_profiling_time() { return {}; }
};

}  // namespace slotkv
