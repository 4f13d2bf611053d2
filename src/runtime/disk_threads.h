#pragma once

#include <semaphore.h>

#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/poller.h"
#include "wal/disk_executor.h"

namespace slotkv {

// Runs a server's disk tasks on a thread pool for each kind, which grows on demand. The event loop
// pays at most one system call for a task, to wake a thread, and none for its completion.
//
// The public functions belong to the event loop.
class DiskThreads final : public DiskExecutor {
 public:
  DiskThreads();
  // Waits for the I/O of the started tasks, and does not finish them.
  ~DiskThreads() override;

  // Call before the first task. Starts all the threads that one node needs.
  Status attach_poller(Poller& poller);

  void start_task(DiskTask task) override;

  // Call before blocking on the poller, which a completion then interrupts. Returns false if a
  // completion is already waiting.
  bool prepare_to_block();
  // Call after each poll. Finishes the tasks whose I/O is done, and returns whether there were any.
  bool deliver_completions();

 private:
  struct Pool {
    // Counts the waiting tasks, plus one for each thread to stop. Unlike std::counting_semaphore it
    // does not spin and yield, and unlike a condition variable it needs one futex call on each
    // side.
    sem_t task_count;
    std::mutex mutex;
    std::deque<DiskTask> tasks;
    size_t unfinished_count = 0;  // For the event loop.
    std::vector<std::thread> threads;
  };

  Status add_thread(DiskTaskKind kind);
  void run_tasks(Pool& pool);
  void publish_completion(DiskTask task);

  std::array<Pool, kDiskTaskKindCount> pools_;

  FileDescriptor wakeup_event_;  // Edge-triggered, so it is never read.
  std::atomic<bool> is_loop_blocking_ = false;
  std::atomic<bool> has_completions_ = false;
  std::mutex completion_mutex_;
  std::vector<DiskTask> completions_;
  std::vector<DiskTask> taken_completions_;
};

}  // namespace slotkv
