#pragma once

#include <vector>

#include "clients/client_table.h"
#include "clients/wait_queue.h"
#include "execution/executor.h"
#include "node/commit_pipeline.h"
#include "node/notifier.h"
#include "node/work_scheduler.h"

namespace slotkv {

// Runs the requests of the connections that the WorkScheduler selects, each connection's in order.
//
// Requests are taken in windows that span connections. A whole window is parsed, hashed and
// prefetched before its first request runs, so that its cache misses overlap.
class RequestRunner {
 public:
  RequestRunner(NodeServices& node, ClientTable& clients, WorkScheduler& scheduler,
                WaitQueue& wait_queue, Executor& executor, CommitPipeline& pipeline,
                Notifier& notifier);

  // Runs requests for a bounded time. Connections with more stay in the scheduler.
  void run_requests();
  // Runs the requests whose locks have been released, in the order of their arrival, and then the
  // prepares that they have delayed. A replica also calls it between two log entries.
  void serve_lock_waiters(bool is_between_entries = false);
  // No request runs before this time.
  MonotonicTime get_resume_time() const { return resume_time_; }
  // The running total of the attempted requests of connections that are no import source.
  uint64_t count_client_requests() const { return client_request_count_; }

 private:
  // One connection's consecutive requests in the window.
  struct Turn {
    ClientConnection* connection;
    size_t end_index;
    bool has_more_requests;
  };

  bool is_window_full() const;
  void fill_window();
  // Returns whether the connection has no further complete request.
  bool parse_requests(ClientConnection& connection);
  void prefetch_keys(const Request& request);
  void prefetch_imported_key(Arguments arguments);
  void run_window();
  // Each returns the index of the first request that has not run.
  size_t run_charged_turn(const Turn& turn, size_t begin_index);
  size_t run_turn(const Turn& turn, size_t index, Duration end_time);
  void run_request(ClientConnection& connection, const Request& request, size_t request_bytes);
  void run_bulk_request(ClientConnection& connection, const Request& request, size_t request_bytes);
  ExecutionResult attempt_request(ClientConnection& connection, const Request& request,
                                  uint64_t end_offset);
  // Passes on the reply that starts at `reply_offset` of the held replies.
  void log_reply(const Request& request, const ExecutionResult& result, uint64_t write_id,
                 std::string_view output, size_t reply_offset);
  void hold_reply(ClientConnection& connection, size_t reply_offset, const ExecutionResult& result);
  // Returns false if the connection's next request would make it an import source, and is
  // refused because the sources' share is used up.
  bool admit_source(ClientConnection& connection);
  // Closes the connection with `error`, or makes it wait until its held replies are released.
  void report_fatal_error(ClientConnection& connection, std::string_view error);

  // request_runner_shedding.cpp. Sheds the first requests of `connection` if they are late, and
  // returns the queueing delay of the next one, or zero if nothing may be shed.
  Duration shed_requests(ClientConnection& connection);

  // request_runner_waiters.cpp
  // Unless it `honors_reservations`, the waiters of proxies keep no elements from later waiters.
  void serve_waiters(bool honors_reservations = true);
  void serve_queue(KeyWaitQueues::Queue& queue, bool honors_reservations);
  void serve_lock_queues(std::span<const KeyWaitQueues::Queue* const> queues,
                         bool is_between_entries);
  void resume_delayed_prepares();
  // From the batch duration `end_time` on, it leaves a stream reader to the scheduler.
  void resume_waiter(ClientConnection& connection, Duration end_time);
  void run_waiter(ClientConnection& connection);
  // Must precede the iteration's windows, so that no other request takes their elements.
  void retry_deferred_waiters();
  void notify_proxy(ClientConnection& connection);

  NodeServices& node_;
  ClientTable& clients_;
  WorkScheduler& scheduler_;
  WaitQueue& wait_queue_;
  Executor& executor_;
  CommitPipeline& pipeline_;
  Notifier& notifier_;
  uint64_t client_request_count_ = 0;
  Duration last_bulk_duration_{};
  bool awaits_shard_time_ = false;  // Since a slow iteration.
  MonotonicTime resume_time_;

  const CommandSpec* import_apply_command_ = find_command("import|apply");
  const CommandSpec* import_begin_command_ = find_command("import|begin");
  KeyWaitQueues& key_queues_ = node_.keyspace.get_wait_queues();
  KeyWaitQueues& lock_queues_;
  LockDrains& lock_drains_;
  RequestList waiter_requests_;
  std::vector<std::string_view> shed_arguments_;
  // The waiters that run_waiter has left waiting for something other than a key, in that order.
  std::vector<ClientId> deferred_waiter_ids_;
  KeyPrefetcher prefetcher_ = node_.keyspace.make_prefetcher();
  std::vector<SharedValue> shared_values_;  // Of the running request.
  RequestList window_requests_;
  std::vector<size_t> request_sizes_;  // Parallel to window_requests_. Zero for a protocol error.
  size_t window_bytes_ = 0;
  std::vector<Turn> turns_;
};

}  // namespace slotkv
