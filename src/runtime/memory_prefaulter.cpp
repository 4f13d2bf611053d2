#include "runtime/memory_prefaulter.h"

#include <sys/mman.h>
#include <unistd.h>

#include <tuple>

#include "runtime/termination_signals.h"

namespace slotkv {
namespace {

// Leaves three quarters of a shared core to the event loop. A much lower priority could starve a
// thread while it holds the lock of the address space.
constexpr int kNiceIncrement = 5;

}  // namespace

void MemoryPrefaulter::start_threads() {
  for (std::jthread& thread : threads_) {
    thread = std::jthread([this](const std::stop_token& stop_token) {
      block_termination_signals();
      std::ignore = ::nice(kNiceIncrement);  // On Linux, this affects only the calling thread.
      while (!stop_token.stop_requested()) {
        const std::span<char> range = wait_for_request(stop_token);
        // After a failure, the event loop takes the page faults itself.
        ::madvise(range.data(), range.size(), MADV_POPULATE_WRITE);
      }
    });
  }
}

void MemoryPrefaulter::request_prefault(std::span<char> range) {
  constexpr size_t kMaxRequestCount = 4;
  const std::lock_guard lock(mutex_);
  if (requested_ranges_.size() == kMaxRequestCount) {
    requested_ranges_.pop_front();
  }
  requested_ranges_.push_back(range);
  request_condition_.notify_one();
}

std::span<char> MemoryPrefaulter::wait_for_request(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (!request_condition_.wait(lock, stop_token, [this] { return !requested_ranges_.empty(); })) {
    return {};
  }
  const std::span<char> range = requested_ranges_.front();
  requested_ranges_.pop_front();
  return range;
}

}  // namespace slotkv
