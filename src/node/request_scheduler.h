#pragma once

#include <vector>

#include "clients/client_table.h"
#include "clients/wait_list.h"
#include "execution/executor.h"
#include "node/commit_pipeline.h"

namespace slotkv {

// Runs the requests of all ready connections, each connection's in order.
//
// Requests are taken in windows that span connections. A whole window is parsed, hashed and
// prefetched before its first request runs, so that its cache misses overlap.
class RequestScheduler {
 public:
  RequestScheduler(NodeServices& node, ClientTable& clients, WaitList& wait_list,
                   Executor& executor, CommitPipeline& pipeline);

  // Runs requests for a bounded time. Connections with more stay ready.
  void run_requests();
  // The running total of the attempted requests of connections that are no import source.
  uint64_t count_client_requests() const { return client_request_count_; }

 private:
  struct WindowItem {
    ClientConnection* connection;
    size_t request_bytes;  // Zero for a protocol error.
  };

  bool has_time_left();
  void fill_window();
  // Returns whether the connection has no further complete request.
  bool parse_requests(ClientConnection& connection);
  void prefetch_keys(const Request& request);
  void prefetch_imported_key(Arguments arguments);
  void run_window();
  void run_request(ClientConnection& connection, const Request& request, size_t request_bytes);
  ExecutionResult attempt_request(ClientConnection& connection, const Request& request,
                                  uint64_t end_offset);
  // Passes on the reply that starts at `reply_offset` of the held replies.
  void hold_reply(ClientConnection& connection, size_t reply_offset, const ExecutionResult& result);
  void report_protocol_error(ClientConnection& connection);

  NodeServices& node_;
  ClientTable& clients_;
  WaitList& wait_list_;
  Executor& executor_;
  CommitPipeline& pipeline_;
  uint64_t client_request_count_ = 0;

  const CommandSpec* import_apply_command_ = find_command("import|apply");
  KeyPrefetcher prefetcher_ = node_.keyspace.make_prefetcher();
  std::vector<SharedValue> shared_values_;  // Of the running request.
  RequestList window_requests_;
  std::vector<WindowItem> window_items_;  // Parallel to window_requests_.
};

}  // namespace slotkv
