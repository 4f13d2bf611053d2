#pragma once

#include <semaphore.h>

#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/poller.h"
#include "wal/data_directory.h"

namespace slotkv {

// Executes disk requests on one thread for each lane. The event loop pays at most one system call
// for a request, to wake the thread, and none for a completion. The submitter bounds the queues.
//
// With Durability::kReplicated, a small log write costs less than waking a thread. It becomes an
// *inline write*, which the owner must execute. The log lane then allows one request at a time.
//
// The public functions belong to the event loop, unless stated otherwise.
class DiskThreads final : public DiskQueue {
 public:
  DiskThreads(DataDirectory& directory, Durability durability);
  // Waits for the submitted requests.
  ~DiskThreads() override;

  // Requests may be submitted earlier, while the directory is loading.
  Status start_threads(Poller& poller);

  void submit_request(DiskRequest request) override;
  bool may_defer_writes() const override { return durability_ == Durability::kReplicated; }

  // Call before blocking on the poller, which a completion then interrupts. Returns false if a
  // completion or an inline write is already waiting.
  bool prepare_to_block();
  // Call after each poll. The result is valid until the next call.
  std::span<const DiskCompletion> take_completions();

  std::optional<DiskRequest> take_inline_write() { return std::exchange(inline_write_, {}); }
  // Both may run while another thread runs the event loop.
  DiskCompletion execute_inline_write(const DiskRequest& write);
  void publish_completion(DiskCompletion completion);

 private:
  struct Lane {
    // Counts the requests, plus one to stop. Unlike std::counting_semaphore it does not spin and
    // yield, and unlike a condition variable it needs one futex call on each side.
    sem_t request_count;
    std::mutex mutex;
    std::deque<DiskRequest> requests;
    std::thread thread;
  };

  bool should_run_inline(const DiskRequest& request) const;
  void run_lane(Lane& lane);

  DataDirectory& directory_;
  Durability durability_;
  std::array<Lane, 2> lanes_;
  std::optional<DiskRequest> inline_write_;
  // No write runs inline before this time. Its completion publishes a change by an inline write.
  MonotonicTime inline_start_time_ = MonotonicTime::min();

  FileDescriptor wakeup_event_;  // Edge-triggered, so it is never read.
  std::atomic<bool> is_loop_blocking_ = false;
  std::atomic<bool> has_completions_ = false;
  std::mutex completion_mutex_;
  std::vector<DiskCompletion> completions_;
  std::vector<DiskCompletion> taken_completions_;
};

}  // namespace slotkv
