#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "runtime/poller.h"

namespace slotkv {

// Runs the tasks of other threads on the event loop, between its iterations.
class LoopTaskQueue {
 public:
  Status attach_poller(Poller& poller);

  // Any thread may call it, including the event loop.
  void post_task(std::function<void()> task);
  // Returns once `task` has run. Not for the event loop.
  void run_task(const std::function<void()>& task);

  // These belong to the event loop.
  void run_posted_tasks();
  // Later tasks run on the threads that post them, one at a time.
  void close_queue();

 private:
  FileDescriptor event_;
  std::recursive_mutex mutex_;
  std::vector<std::function<void()>> tasks_;
  std::atomic<bool> has_tasks_ = false;
  bool is_closed_ = false;
};

}  // namespace slotkv
