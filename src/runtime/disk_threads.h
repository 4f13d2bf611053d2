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
// The public functions belong to the event loop.
class DiskThreads final : public DiskQueue {
 public:
  explicit DiskThreads(DataDirectory& directory);
  // Waits for the submitted requests.
  ~DiskThreads() override;

  // Requests may be submitted earlier, while the directory is loading.
  Status start_threads(Poller& poller);

  void submit_request(DiskRequest request) override;

  // Call before blocking on the poller, which a completion then interrupts. Returns false if a
  // completion is already waiting.
  bool prepare_to_block();
  // Call after each poll. The result is valid until the next call.
  std::span<const DiskCompletion> take_completions();

 private:
  struct Lane {
    // Counts the requests, plus one to stop. Unlike std::counting_semaphore it does not spin and
    // yield, and unlike a condition variable it needs one futex call on each side.
    sem_t request_count;
    std::mutex mutex;
    std::deque<DiskRequest> requests;
    std::thread thread;
  };

  void run_lane(Lane& lane);
  void publish_completion(DiskCompletion completion);

  DataDirectory& directory_;
  std::array<Lane, 2> lanes_;

  FileDescriptor wakeup_event_;  // Edge-triggered, so it is never read.
  std::atomic<bool> is_loop_blocking_ = false;
  std::atomic<bool> has_completions_ = false;
  std::mutex completion_mutex_;
  std::vector<DiskCompletion> completions_;
  std::vector<DiskCompletion> taken_completions_;
};

}  // namespace slotkv
