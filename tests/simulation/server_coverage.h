#pragma once

#include <cstdint>

namespace slotkv::simulation {

// How much the servers of a run have exercised the sharing of a loop and a log.
struct ServerCoverage {
  uint64_t shared_commit_count = 0;    // Group commits for more than one node.
  uint64_t export_task_count = 0;      // Steps of exports, removals and evictions.
  uint64_t foreign_read_count = 0;     // Loads that have read the log of another server.
  uint64_t tick_wait_count = 0;        // Polls during which the clients had to wait.
  uint64_t unverified_load_count = 0;  // Loads of a disk that may be old, as after a power loss.
  uint64_t damaged_load_count = 0;     // Loads that have found data missing.

  ServerCoverage& operator+=(const ServerCoverage& other) {
    shared_commit_count += other.shared_commit_count;
    export_task_count += other.export_task_count;
    foreign_read_count += other.foreign_read_count;
    tick_wait_count += other.tick_wait_count;
    unverified_load_count += other.unverified_load_count;
    damaged_load_count += other.damaged_load_count;
    return *this;
  }
};

}  // namespace slotkv::simulation
