#include "runtime/disk_threads.h"

#include <sys/eventfd.h>

#include "runtime/time_slice.h"

namespace slotkv {

DiskThreads::DiskThreads(DataDirectory& directory) : directory_(directory) {
  for (Lane& lane : lanes_) {
    ::sem_init(&lane.request_count, 0, 0);
  }
}

DiskThreads::~DiskThreads() {
  for (Lane& lane : lanes_) {
    ::sem_post(&lane.request_count);
    if (lane.thread.joinable()) {
      lane.thread.join();
    }
    ::sem_destroy(&lane.request_count);
  }
}

Status DiskThreads::start_threads(Poller& poller) {
  wakeup_event_ = FileDescriptor(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!wakeup_event_) {
    return make_system_error("eventfd");
  }
  SLOTKV_RETURN_IF_ERROR(
      poller.add_descriptor(wakeup_event_, {EventSource::kWakeup}, EPOLLIN | EPOLLET));
  for (const DiskLane kind : {DiskLane::kLog, DiskLane::kBulk}) {
    Lane& lane = lanes_[static_cast<size_t>(kind)];
    lane.thread = std::thread([this, kind, &lane] {
      if (kind == DiskLane::kLog) {
        request_time_slice(kLogThreadTimeSlice);
      }
      run_lane(lane);
    });
    ::pthread_setname_np(lane.thread.native_handle(),
                         kind == DiskLane::kLog ? "slotkv-log" : "slotkv-bulk");
  }
  return {};
}

void DiskThreads::submit_request(DiskRequest request) {
  Lane& lane = lanes_[static_cast<size_t>(get_lane(request))];
  {
    const std::scoped_lock lock(lane.mutex);
    lane.requests.push_back(std::move(request));
  }
  ::sem_post(&lane.request_count);
}

// This and publish_completion each set their own flag before they read the other's, so at least
// one of them sees both.
bool DiskThreads::prepare_to_block() {
  is_loop_blocking_ = true;
  return !has_completions_;
}

std::span<const DiskCompletion> DiskThreads::take_completions() {
  is_loop_blocking_ = false;
  taken_completions_.clear();
  if (has_completions_) {
    const std::scoped_lock lock(completion_mutex_);
    taken_completions_.swap(completions_);
    has_completions_ = false;
  }
  return taken_completions_;
}

void DiskThreads::run_lane(Lane& lane) {
  while (true) {
    while (::sem_wait(&lane.request_count) != 0) {
      SLOTKV_CHECK(errno == EINTR);
    }
    std::unique_lock lock(lane.mutex);
    if (lane.requests.empty()) {
      return;
    }
    const DiskRequest request = std::move(lane.requests.front());
    lane.requests.pop_front();
    lock.unlock();
    publish_completion(directory_.execute_request(request));
  }
}

void DiskThreads::publish_completion(DiskCompletion completion) {
  {
    const std::scoped_lock lock(completion_mutex_);
    completions_.push_back(std::move(completion));
    has_completions_ = true;
  }
  if (is_loop_blocking_.exchange(false)) {
    ::eventfd_write(wakeup_event_.get(), 1);
  }
}

}  // namespace slotkv
