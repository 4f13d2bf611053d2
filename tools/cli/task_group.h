#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "util/result.h"

namespace slotkv::cli {

// Runs tasks on threads. The first failure, or a stop signal, cancels the group. Tasks notice that
// by polling check_cancellation. Only the owning thread starts and joins tasks.
class TaskGroup {
 public:
  void start_task(std::function<Status()> task);
  // Cancels the group if `status` is an error.
  void report_status(const Status& status);
  // Returns the cause of the cancellation, if there is one.
  Status check_cancellation() const;
  // Polls `condition`. Fails if the group is cancelled first.
  Status wait_until(const std::function<bool()>& condition) const;
  // Returns the first failure. Must precede the destruction of the group.
  Status join_tasks();
  // Runs `task` with each index below `task_count` on `thread_count` threads, and joins all tasks.
  Status run_indexed_tasks(size_t task_count, size_t thread_count,
                           const std::function<Status(size_t)>& task);

 private:
  mutable std::mutex mutex_;
  Status status_;
  std::vector<std::thread> threads_;
};

}  // namespace slotkv::cli
