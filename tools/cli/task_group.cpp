#include "cli/task_group.h"

#include <algorithm>

#include "client/stop_signal.h"
#include "util/retry_backoff.h"

namespace slotkv::cli {

void TaskGroup::start_task(std::function<Status()> task) {
  threads_.emplace_back([this, task = std::move(task)] { report_status(task()); });
}

void TaskGroup::report_status(const Status& status) {
  const std::scoped_lock lock(mutex_);
  if (status_) {
    status_ = status;
  }
}

Status TaskGroup::check_cancellation() const {
  const std::scoped_lock lock(mutex_);
  return client::has_received_stop_signal() ? Error{"interrupted by a signal"} : status_;
}

Status TaskGroup::wait_until(const std::function<bool()>& condition) const {
  RetryBackoff backoff(100us, 5ms);
  while (!condition()) {
    SLOTKV_RETURN_IF_ERROR(check_cancellation());
    backoff.record_failure(read_monotonic_clock());
    std::this_thread::sleep_for(backoff.get_delay());
  }
  return check_cancellation();
}

Status TaskGroup::join_tasks() {
  std::ranges::for_each(threads_, &std::thread::join);
  threads_.clear();
  return status_;
}

Status TaskGroup::run_indexed_tasks(size_t task_count, size_t thread_count,
                                    const std::function<Status(size_t)>& task) {
  std::atomic<size_t> next_index = 0;
  for (size_t count = 0; count < thread_count; ++count) {
    start_task([&]() -> Status {
      for (size_t index = next_index++; index < task_count; index = next_index++) {
        SLOTKV_RETURN_IF_ERROR(check_cancellation());
        SLOTKV_RETURN_IF_ERROR(task(index));
      }
      return {};
    });
  }
  return join_tasks();
}

}  // namespace slotkv::cli
