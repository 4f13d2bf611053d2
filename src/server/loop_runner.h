#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "runtime/disk_threads.h"

namespace slotkv {

// Runs an event loop on a thread that executes inline log writes between its iterations, which
// saves two thread switches for each. If such a write blocks, a standby thread runs the iterations
// until it returns, so a node with a stalled disk still answers and hands over leadership. See
// journal/inline-log-writes.md.
class LoopRunner {
 public:
  // `run_iteration` returns false to end the loop. Its calls never overlap.
  LoopRunner(DiskThreads& disk, std::function<bool()> run_iteration)
      : disk_(disk), run_iteration_(std::move(run_iteration)) {}

  // The calling thread is the standby, so this returns even if a write is stalled. The destructor
  // waits for that write.
  void run_until_finished();

 private:
  void run_loop_thread();
  void run_iterations_during_write(uint32_t sequence);
  void advance_sequence();

  DiskThreads& disk_;
  std::function<bool()> run_iteration_;
  std::mutex iteration_mutex_;
  std::atomic<bool> is_finished_ = false;
  std::atomic<uint32_t> write_sequence_ = 0;  // Odd during an inline write.
  std::jthread loop_thread_;
};

}  // namespace slotkv
