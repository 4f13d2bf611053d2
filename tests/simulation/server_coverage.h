#pragma once

#include <cstdint>

namespace slotkv::simulation {

// How much the servers of a run have exercised the sharing of a loop and a log.
struct ServerCoverage {
  uint64_t shared_commit_count = 0;  // Group commits for more than one node.
  uint64_t export_task_count = 0;    // Steps of exports, removals and evictions.
  uint64_t foreign_read_count = 0;   // Loads that have read the log of another server.
  uint64_t tick_wait_count = 0;      // Polls during which the clients had to wait.

  ServerCoverage& operator+=(const ServerCoverage& other) {
    shared_commit_count += other.shared_commit_count;
    export_task_count += other.export_task_count;
    foreign_read_count += other.foreign_read_count;
    tick_wait_count += other.tick_wait_count;
    return *this;
  }
};

}  // namespace slotkv::simulation
