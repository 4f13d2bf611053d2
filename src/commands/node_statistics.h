#pragma once

#include <cstdint>
#include <vector>

#include "util/clock.h"
#include "util/slot.h"

namespace slotkv {

struct CommandStatistics {
  uint64_t call_count = 0;
  uint64_t rejected_count = 0;  // Refused before it ran.
  uint64_t failed_count = 0;
};

// Accesses to the keys of one slot.
struct SlotStatistics {
  uint64_t read_count = 0;
  uint64_t write_count = 0;
};

// Counters since the process started.
struct NodeStatistics {
  MonotonicTime start_time;
  uint64_t run_id = 0;
  uint64_t accepted_connection_count = 0;
  uint64_t rejected_connection_count = 0;
  uint64_t evicted_connection_count = 0;  // Closed at a buffer limit.
  uint64_t input_bytes = 0;
  uint64_t output_bytes = 0;
  uint64_t batch_count = 0;
  uint64_t redirect_count = 0;
  uint64_t barrier_wait_count = 0;
  uint64_t rolled_back_transaction_count = 0;
  uint64_t unknown_outcome_count = 0;
  std::vector<CommandStatistics> commands;  // Parallel to get_command_table.
  std::vector<SlotStatistics> slots = std::vector<SlotStatistics>(kSlotCount);
};

// What only the operating system knows.
struct ProcessUsage {
  int64_t process_id = 0;
  uint64_t resident_bytes = 0;
  Duration user_cpu_time{};  // Of all threads.
  Duration system_cpu_time{};
};

}  // namespace slotkv
