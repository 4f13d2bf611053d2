#pragma once

#include <cstdint>

namespace slotkv::simulation {

// How much of their work nodes have done through their agents.
struct AgentCoverage {
  uint64_t shared_write_count = 0;
  uint64_t held_message_count = 0;
  uint64_t tick_count = 0;  // Ticks at which a node read its clients.
  uint64_t recovered_partition_count = 0;
  uint64_t missing_partition_count = 0;

  AgentCoverage& operator+=(const AgentCoverage& other) {
    shared_write_count += other.shared_write_count;
    held_message_count += other.held_message_count;
    tick_count += other.tick_count;
    recovered_partition_count += other.recovered_partition_count;
    missing_partition_count += other.missing_partition_count;
    return *this;
  }
};

}  // namespace slotkv::simulation
