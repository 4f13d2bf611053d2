#include "server/loop_runner.h"

#include "runtime/time_slice.h"

namespace slotkv {
namespace {

// A blocked write stops the loop for at most twice this time.
constexpr Duration kStallCheckInterval = 8ms;

}  // namespace

void LoopRunner::run_until_finished() {
  loop_thread_ = std::jthread([this] { run_loop_thread(); });
  for (uint32_t sequence = 0; !is_finished_;) {
    write_sequence_.wait(sequence);  // A node without writes has no periodic wake-up.
    sequence = write_sequence_;
    std::this_thread::sleep_for(kStallCheckInterval);
    if (sequence % 2 == 1 && write_sequence_ == sequence) {
      run_iterations_during_write(sequence);
    }
  }
}

void LoopRunner::run_loop_thread() {
  request_time_slice(kEventLoopTimeSlice);
  std::unique_lock lock(iteration_mutex_);
  while (!is_finished_ && run_iteration_()) {
    if (const std::optional<DiskRequest> write = disk_.take_inline_write()) {
      lock.unlock();
      advance_sequence();
      DiskCompletion completion = disk_.execute_inline_write(*write);
      advance_sequence();
      disk_.publish_completion(std::move(completion));  // Also interrupts the standby's poll.
      lock.lock();
    }
  }
  is_finished_ = true;
  advance_sequence();
}

void LoopRunner::run_iterations_during_write(uint32_t sequence) {
  const std::scoped_lock lock(iteration_mutex_);
  while (write_sequence_ == sequence && !is_finished_) {
    is_finished_ = !run_iteration_();
  }
}

void LoopRunner::advance_sequence() {
  ++write_sequence_;
  write_sequence_.notify_one();
}

}  // namespace slotkv
