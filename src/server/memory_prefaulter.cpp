#include "server/memory_prefaulter.h"

#include <sys/mman.h>

#include <utility>

namespace slotkv {

void MemoryPrefaulter::start_thread() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const std::span<char> range = wait_for_request(stop_token);
      // After a failure, the event loop takes the page faults itself.
      ::madvise(range.data(), range.size(), MADV_POPULATE_WRITE);
    }
  });
}

void MemoryPrefaulter::request_prefault(std::span<char> range) {
  const std::lock_guard lock(mutex_);
  requested_range_ = range;
  request_condition_.notify_one();
}

std::span<char> MemoryPrefaulter::wait_for_request(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  request_condition_.wait(lock, stop_token, [this] { return !requested_range_.empty(); });
  return std::exchange(requested_range_, {});
}

}  // namespace slotkv
