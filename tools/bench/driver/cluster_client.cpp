#include "bench/driver/cluster_client.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <atomic>

namespace slotkv::bench {
namespace {

constexpr int kReplyTimeSmoothing = 64;

// A workload outlives its clients, so identifiers are unique within the process.
uint32_t allocate_connection_id() {
  static std::atomic<uint32_t> last_id = 0;
  return ++last_id;
}

}  // namespace

ClusterClient::ClusterClient(ClientConfig config, RoutingTable& routing, TopologyWatcher& topology,
                             OperationHandler& handler, Statistics& statistics)
    : config_(std::move(config)),
      routing_(routing),
      topology_(topology),
      handler_(handler),
      statistics_(statistics),
      poller_(config_.tick_interval) {
  if (config_.proxy) {
    proxy_node_ = routing_.add_proxy(*config_.proxy);
  }
}

void ClusterClient::submit_operation(const Operation& prepared_operation) {
  if (free_operations_.empty()) {
    free_operations_.push_front(operations_.emplace_back());
  }
  Operation& operation = free_operations_.front();
  free_operations_.pop_front();
  operation = prepared_operation;
  operation.deadline = now_ + config_.operation_timeout;
  dispatch_operation(operation);
}

bool ClusterClient::run_iteration() {
  polled_at_ = now_;
  flush_connections();
  const Poller::Events events = poller_.wait_for_events();
  now_ = read_monotonic_clock();
  for (const epoll_event& event : events.sockets) {
    receive_replies(*static_cast<PipelinedConnection*>(event.data.ptr));
  }
  run_timers();
  now_ = read_monotonic_clock();
  return events.has_ticked;
}

ClusterClient::NodeState& ClusterClient::get_node_state(NodeIndex node) {
  while (nodes_.size() <= node) [[unlikely]] {
    nodes_.push_back(std::make_unique<NodeState>());
  }
  return *nodes_[node];
}

ClusterClient::ConnectionPool& ClusterClient::get_pool(NodeIndex node, Route route) {
  return get_node_state(node).pools[static_cast<size_t>(route)];
}

void ClusterClient::dispatch_operation(Operation& operation) {
  if (now_ > operation.deadline) {
    statistics_.record_error(format_text(
        "an operation was not served within --operation-timeout-ms; latest cause of a retry: {}",
        last_retry_cause_));
    return abandon_operation(operation);
  }
  if (proxy_node_) {
    return enqueue_operation(operation, *proxy_node_);
  }
  const ShardIndex shard = routing_.get_slot_shard(operation.slot);
  if (operation.route == Route::kReplica) {
    if (const std::optional<NodeIndex> replica = select_replica(shard)) {
      return enqueue_operation(operation, *replica);
    }
    operation.route = Route::kPrimary;
  }
  if (const auto search = searches_.find(shard); search != searches_.end()) {
    return search->second.waiting.push_back(operation);
  }
  enqueue_operation(operation, routing_.get_members(shard).front());
}

std::optional<NodeIndex> ClusterClient::select_replica(ShardIndex shard) {
  const std::span<const NodeIndex> replicas = routing_.get_members(shard).subspan(1);
  size_t index = random_.draw_below(replicas.size());
  for (size_t attempt = 0; attempt < replicas.size(); ++attempt) {
    if (!is_suspected(replicas[index])) {
      return replicas[index];
    }
    index = (index + 1) % replicas.size();
  }
  return std::nullopt;
}

void ClusterClient::enqueue_operation(Operation& operation, NodeIndex node) {
  ConnectionPool& pool = get_pool(node, operation.route);
  if (!std::exchange(pool.has_connections, true)) {
    const size_t count = operation.route == Route::kProbe ? 1 : config_.connections_per_node;
    while (pool.available.size() < count) {
      pool.available.push_back(connections_.emplace_back(config_, node, operation.route));
    }
  }
  pool.waiting.push_back(operation);
  assign_waiting_operations(pool);
}

void ClusterClient::assign_waiting_operations(ConnectionPool& pool) {
  while (!pool.waiting.empty() && !pool.available.empty()) {
    Operation& operation = pool.waiting.front();
    PipelinedConnection& connection = pool.available.front();
    pool.waiting.pop_front();
    pool.available.pop_front();
    connection.add_operation(operation, handler_, now_);
    if (connection.has_capacity()) {
      pool.available.push_back(connection);
    }
    if (!std::exchange(connection.is_flush_scheduled, true)) {
      scheduled_flushes_.push_back(&connection);
    }
  }
}

void ClusterClient::flush_connections() {
  // Closing a connection reroutes its operations, which appends to `scheduled_flushes_`.
  size_t flushed_count = 0;
  while (flushed_count < scheduled_flushes_.size()) {
    PipelinedConnection& connection = *scheduled_flushes_[flushed_count++];
    if (connection.has_output() && !flush_connection(connection)) {
      close_connection(connection);
    }
  }
  std::erase_if(scheduled_flushes_, [](PipelinedConnection* connection) {
    connection->is_flush_scheduled = connection->has_output();
    return !connection->is_flush_scheduled;
  });
}

Status ClusterClient::flush_connection(PipelinedConnection& connection) {
  if (!connection.is_open()) {
    if (Status status = open_socket(connection); !status) {
      statistics_.record_error(status.get_error().message);
      return status;
    }
  }
  if (const size_t request_count = connection.seal_batch(); request_count > 0) {
    statistics_[Metric::kRequests] += request_count;
    ++statistics_[Metric::kBatches];
  }
  return connection.send_output();
}

Status ClusterClient::open_socket(PipelinedConnection& connection) {
  NodeState& node = get_node_state(connection.get_node());
  if (!node.address) {
    SLOTKV_ASSIGN_OR_RETURN(node.address,
                            resolve_endpoint(routing_.get_endpoint(connection.get_node())));
  }
  SLOTKV_ASSIGN_OR_RETURN(FileDescriptor socket, start_connect(*node.address));
  if (config_.uses_nagle) {
    const int no_delay = 0;
    ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &no_delay, sizeof(no_delay));
  }
  SLOTKV_RETURN_IF_ERROR(poller_.add_socket(socket, &connection));
  TlsSession session = config_.credentials.tls.create_client_session(
      routing_.get_endpoint(connection.get_node()).host);
  connection.attach_socket(SocketStream(std::move(socket), std::move(session)),
                           allocate_connection_id());
  return {};
}

void ClusterClient::receive_replies(PipelinedConnection& connection) {
  if (!connection.is_open()) {
    return;  // An earlier event of this iteration closed it.
  }
  mean_reply_time_ += (connection.measure_silence(now_) - mean_reply_time_) / kReplyTimeSmoothing;
  if (!connection.receive_input()) {
    return close_connection(connection);
  }
  const NodeIndex node = connection.get_node();
  ConnectionPool& pool = get_pool(node, connection.get_route());
  while (true) {
    const bool was_available = connection.has_capacity();
    const auto attempt = connection.take_finished_attempt();
    if (!attempt) {
      break;
    }
    if (!was_available) {
      config_.is_pool_lifo ? pool.available.push_front(connection)
                           : pool.available.push_back(connection);
    }
    now_ = get_node_state(node).last_reply_at = attempt->response.received_at;
    handle_attempt(*attempt, node);
  }
  if (const std::string& error = connection.get_protocol_error(); !error.empty()) {
    if (!connection.is_node_unavailable()) {
      statistics_.record_error(
          format_text("{}: {}", format_endpoint(routing_.get_endpoint(node)), error));
    }
    return close_connection(connection);
  }
  assign_waiting_operations(pool);
}

void ClusterClient::handle_attempt(const PipelinedConnection::FinishedAttempt& attempt,
                                   NodeIndex node) {
  Operation& operation = attempt.operation;
  if (operation.route == Route::kProbe) {
    return handle_probe_reply(attempt.response.reply, node);
  }
  if (attempt.response.reply.is_error() && attempt.error.starts_with("OVERLOADED ")) {
    return handle_shed_operation(operation);
  }
  if (attempt.response.reply.is_error() && handle_routing_error(operation, attempt.error, node)) {
    // Without the slot, repeated redirects make one example.
    last_retry_cause_ = client::parse_redirect(attempt.error)
                            ? client::get_error_code(attempt.error)
                            : attempt.error;
    return retry_operation(operation);
  }
  const ReplyAction action = handler_.handle_response(operation, attempt.response);
  if (action == ReplyAction::kFail) {
    statistics_.record_error(attempt.error);
    return abandon_operation(operation);
  }
  if (operation.route == Route::kReplica && operation.is_write()) {
    ++statistics_[Metric::kReplicaWritesAccepted];
  }
  if (action == ReplyAction::kSendNextRequest) {
    return dispatch_operation(operation);
  }
  finish_operation(operation, Outcome::kCompleted);
}

void ClusterClient::finish_operation(Operation& operation, Outcome outcome) {
  handler_.finish_operation(operation, outcome, now_);
  free_operations_.push_front(operation);
}

}  // namespace slotkv::bench
