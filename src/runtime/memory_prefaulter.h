#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <thread>

namespace slotkv {

// Takes the page faults of memory that the event loop will use soon. In a virtual machine, the
// first access to a huge page can take milliseconds, so one thread cannot keep up with an import.
class MemoryPrefaulter {
 public:
  void start_threads();
  // Drops the oldest request if too many have not started. `range` may be used or unmapped at any
  // time, because only the kernel accesses it.
  void request_prefault(std::span<char> range);

 private:
  // Returns an empty range once a stop is requested.
  std::span<char> wait_for_request(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any request_condition_;
  std::deque<std::span<char>> requested_ranges_;
  std::array<std::jthread, 3> threads_;
};

}  // namespace slotkv
