#include "server/loop_task_queue.h"

#include <sys/eventfd.h>

#include <future>

namespace slotkv {

Status LoopTaskQueue::attach_poller(Poller& poller) {
  event_ = FileDescriptor(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!event_) {
    return make_system_error("eventfd");
  }
  return poller.add_descriptor(event_, {EventSource::kWakeup}, EPOLLIN | EPOLLET);
}

void LoopTaskQueue::post_task(std::function<void()> task) {
  {
    const std::scoped_lock lock(mutex_);
    if (is_closed_) {
      return task();
    }
    tasks_.push_back(std::move(task));
    has_tasks_ = true;
  }
  ::eventfd_write(event_.get(), 1);
}

void LoopTaskQueue::run_task(const std::function<void()>& task) {
  const auto packaged_task = std::make_shared<std::packaged_task<void()>>(task);
  const std::future<void> completion = packaged_task->get_future();
  post_task([packaged_task] { (*packaged_task)(); });
  completion.wait();
}

void LoopTaskQueue::run_posted_tasks() {
  if (!has_tasks_) [[likely]] {
    return;
  }
  std::unique_lock lock(mutex_);
  has_tasks_ = false;
  const std::vector<std::function<void()>> tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (const std::function<void()>& task : tasks) {
    task();
  }
}

void LoopTaskQueue::close_queue() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  run_posted_tasks();
}

}  // namespace slotkv
