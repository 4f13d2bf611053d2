#include "runtime/disk_threads.h"

#include <sys/eventfd.h>

#include "runtime/time_slice.h"
#include "util/thread_start.h"

namespace slotkv {
namespace {

struct PoolSpec {
  const char* thread_name;
  size_t max_thread_count;
  size_t initial_thread_count = 1;
};

// Indexed by DiskTaskKind. The elections of a failed host's shards write their state files at the
// same time. Few threads write in bulk, because a group commit may have to wait for each of them.
// Even with a single node, the log's prewriting overlaps with the file maintenance, and a directory
// probe with a write of the state files.
constexpr std::array<PoolSpec, kDiskTaskKindCount> kPoolSpecs = {{{"slotkv-log", 1},
                                                                  {"slotkv-state", 20, 2},
                                                                  {"slotkv-bulk", 2},
                                                                  {"slotkv-files", 2, 2},
                                                                  {"slotkv-export", 4}}};

}  // namespace

DiskThreads::DiskThreads() {
  for (Pool& pool : pools_) {
    ::sem_init(&pool.task_count, 0, 0);
  }
}

DiskThreads::~DiskThreads() {
  for (Pool& pool : pools_) {
    for (size_t index = 0; index < pool.threads.size(); ++index) {
      ::sem_post(&pool.task_count);
    }
    for (std::thread& thread : pool.threads) {
      thread.join();
    }
    ::sem_destroy(&pool.task_count);
  }
}

Status DiskThreads::attach_poller(Poller& poller) {
  wakeup_event_ = FileDescriptor(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!wakeup_event_) {
    return make_system_error("eventfd");
  }
  for (size_t index = 0; index < kDiskTaskKindCount; ++index) {
    while (pools_[index].threads.size() < kPoolSpecs[index].initial_thread_count) {
      SLOTKV_RETURN_IF_ERROR(add_thread(static_cast<DiskTaskKind>(index)));
    }
  }
  return poller.add_descriptor(wakeup_event_, {EventSource::kWakeup}, EPOLLIN | EPOLLET);
}

void DiskThreads::start_task(DiskTask task) {
  const auto index = static_cast<size_t>(task.kind);
  Pool& pool = pools_[index];
  if (std::min(++pool.unfinished_count, kPoolSpecs[index].max_thread_count) > pool.threads.size()) {
    std::ignore = add_thread(task.kind);  // The task then waits for one of the present threads.
  }
  {
    const std::scoped_lock lock(pool.mutex);
    pool.tasks.push_back(std::move(task));
  }
  ::sem_post(&pool.task_count);
}

Status DiskThreads::add_thread(DiskTaskKind kind) {
  Pool& pool = pools_[static_cast<size_t>(kind)];
  const auto run = [this, kind, &pool] {
    ::pthread_setname_np(::pthread_self(), kPoolSpecs[static_cast<size_t>(kind)].thread_name);
    // A new thread has the event loop's time slice. Zero restores the default.
    request_time_slice(kind <= DiskTaskKind::kState ? kLogThreadTimeSlice : Duration{});
    run_tasks(pool);
  };
  SLOTKV_ASSIGN_OR_RETURN(std::thread thread, try_start_thread([&] { return std::thread(run); }));
  pool.threads.push_back(std::move(thread));
  return {};
}

// This and publish_completion each set their own flag before they read the other's, so at least
// one of them sees both.
bool DiskThreads::prepare_to_block() {
  is_loop_blocking_ = true;
  return !has_completions_;
}

bool DiskThreads::deliver_completions() {
  is_loop_blocking_ = false;
  if (!has_completions_) {
    return false;
  }
  {
    const std::scoped_lock lock(completion_mutex_);
    taken_completions_.swap(completions_);
    has_completions_ = false;
  }
  for (const DiskTask& task : taken_completions_) {
    --pools_[static_cast<size_t>(task.kind)].unfinished_count;
    task.finish_task();
  }
  taken_completions_.clear();
  return true;
}

void DiskThreads::run_tasks(Pool& pool) {
  while (true) {
    while (::sem_wait(&pool.task_count) != 0) {
      SLOTKV_CHECK(errno == EINTR);
    }
    std::unique_lock lock(pool.mutex);
    if (pool.tasks.empty()) {
      return;
    }
    DiskTask task = std::move(pool.tasks.front());
    pool.tasks.pop_front();
    lock.unlock();
    task.run_io();
    publish_completion(std::move(task));
  }
}

void DiskThreads::publish_completion(DiskTask task) {
  {
    const std::scoped_lock lock(completion_mutex_);
    completions_.push_back(std::move(task));
    has_completions_ = true;
  }
  if (is_loop_blocking_.exchange(false)) {
    ::eventfd_write(wakeup_event_.get(), 1);
  }
}

}  // namespace slotkv
