#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <thread>
#include <vector>

namespace slotkv::cli {

// Calls `task` with each index below `task_count`, on many threads, and waits for all calls. The
// tasks should mostly wait for the network.
inline void run_concurrently(size_t task_count, const std::function<void(size_t)>& task) {
  constexpr size_t kMaxThreadCount = 256;
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> workers(std::min(task_count, kMaxThreadCount));
  for (std::jthread& worker : workers) {
    worker = std::jthread([&] {
      for (size_t index = next_index++; index < task_count; index = next_index++) {
        task(index);
      }
    });
  }
}

}  // namespace slotkv::cli
