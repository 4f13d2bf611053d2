#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "bench/config.h"
#include "bench/driver/pipelined_connection.h"
#include "bench/driver/poller.h"
#include "bench/driver/routing_table.h"
#include "bench/driver/topology_watcher.h"
#include "bench/operation.h"
#include "bench/report/statistics.h"
#include "runtime/socket/tcp_socket.h"
#include "util/random.h"

namespace slotkv::bench {

// An asynchronous cluster client for one thread. It routes operations, follows redirects, and
// retries refused attempts. It repeats an attempt of unknown outcome only if that is idempotent.
//
// When a primary fails or falls silent, the client queues that shard's operations and probes all
// its members every few milliseconds with one small write each. The member that accepts is the new
// primary. A failover thus needs no slot map, and the retry traffic does not grow with the load.
// The client backs off from an outage that lasts longer than an election.
class ClusterClient {
 public:
  ClusterClient(ClientConfig config, RoutingTable& routing, TopologyWatcher& topology,
                OperationHandler& handler, Statistics& statistics);

  void submit_operation(const Operation& prepared_operation);

  // Sends buffered requests, then waits at most one tick for replies and handles them. Returns
  // whether a tick has elapsed.
  bool run_iteration();

  // Returns the last clock reading.
  MonotonicTime get_time() const { return now_; }
  size_t count_active_operations() const { return operations_.size() - free_operations_.size(); }

 private:
  struct ConnectionPool {
    bool has_connections = false;
    IntrusiveQueue<PipelinedConnection> available;  // Exactly the connections with capacity.
    OperationQueue waiting;
  };

  struct NodeState {
    std::array<ConnectionPool, kRouteCount> pools;
    MonotonicTime last_reply_at;    // On any connection.
    MonotonicTime suspected_since;  // The start of the latest series of suspicions.
    MonotonicTime suspected_until;
    bool is_probe_active = false;
    Operation probe;
    std::optional<SocketAddress> address;
  };

  struct PrimarySearch {
    MonotonicTime started_at;
    MonotonicTime next_probe_at;
    OperationQueue waiting;
  };

  // cluster_client.cpp: the path of a successful operation.
  NodeState& get_node_state(NodeIndex node);
  ConnectionPool& get_pool(NodeIndex node, Route route);
  void dispatch_operation(Operation& operation);
  std::optional<NodeIndex> select_replica(ShardIndex shard);
  void enqueue_operation(Operation& operation, NodeIndex node);
  void assign_waiting_operations(ConnectionPool& pool);
  void flush_connections();
  Status flush_connection(PipelinedConnection& connection);
  Status open_socket(PipelinedConnection& connection);
  void receive_replies(PipelinedConnection& connection);
  void handle_attempt(const PipelinedConnection::FinishedAttempt& attempt, NodeIndex node);
  void finish_operation(Operation& operation, Outcome outcome);

  // cluster_client_recovery.cpp: errors, timeouts and failover.
  bool handle_routing_error(Operation& operation, std::string_view error, NodeIndex node);
  void report_stale_map(NodeIndex node);
  void follow_redirect(const client::Redirect& redirect);
  void handle_shed_operation(Operation& operation);
  void retry_operation(Operation& operation);
  void abandon_operation(Operation& operation);
  void redispatch_operations(OperationQueue& queue);
  void close_connection(PipelinedConnection& connection);
  void suspect_node(NodeIndex node);
  bool is_suspected(NodeIndex node) { return now_ < get_node_state(node).suspected_until; }
  void adopt_primary(NodeIndex node);
  void start_search(ShardIndex shard);
  OperationQueue end_search(ShardIndex shard);  // Returns the operations that waited for it.
  void send_due_probes();
  void handle_probe_reply(client::ReplyView reply, NodeIndex node);
  void run_timers();
  void check_silent_connections();

  const ClientConfig config_;
  RoutingTable& routing_;
  TopologyWatcher& topology_;
  OperationHandler& handler_;
  Statistics& statistics_;
  Poller poller_;
  std::optional<NodeIndex> proxy_node_;
  Random random_{0};
  MonotonicTime now_ = read_monotonic_clock();
  // Timeouts use a time before the last poll, so a pause of this thread is not blamed on a server.
  MonotonicTime polled_at_;
  Duration mean_reply_time_{};  // A moving average over all connections.
  MonotonicTime next_retry_at_;
  MonotonicTime next_health_check_at_;
  uint64_t applied_map_version_ = 0;

  std::deque<Operation> operations_;
  OperationQueue free_operations_;
  std::string last_retry_cause_ = "none";
  OperationQueue delayed_retries_;
  std::deque<PipelinedConnection> connections_;
  std::vector<std::unique_ptr<NodeState>> nodes_;
  std::vector<PipelinedConnection*> scheduled_flushes_;
  std::map<ShardIndex, PrimarySearch> searches_;
};

}  // namespace slotkv::bench
