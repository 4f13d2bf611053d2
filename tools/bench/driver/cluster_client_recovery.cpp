#include <algorithm>

#include "bench/driver/cluster_client.h"

namespace slotkv::bench {
namespace {

constexpr uint32_t kMaxImmediateRetries = 3;
constexpr Duration kRetryInterval = 2ms;
constexpr Duration kHealthCheckInterval = 10ms;
constexpr Duration kMinSuspicionDuration = 100ms;
// When all replies are slow, probes would only add to the load that delays them.
constexpr int kReplyTimesBeforeSuspicion = 8;

// Adds at most 1/128 to an outage that an election ends, and at most 1/8 to a longer one.
Duration compute_backoff(Duration outage) {
  constexpr Duration kMinBackoff = 2ms;
  constexpr Duration kMaxBackoff = 500ms;
  constexpr Duration kMaxElectionTime = 1s;
  return std::clamp(std::max(outage / 128, (outage - kMaxElectionTime) / 8), kMinBackoff,
                    kMaxBackoff);
}

}  // namespace

// Returns whether `error` concerns routing or availability, and not the operation itself.
bool ClusterClient::handle_routing_error(Operation& operation, std::string_view error,
                                         NodeIndex node) {
  const std::string_view code = client::get_error_code(error);
  if (code == "UNKNOWN") {
    operation.may_have_applied |= operation.is_write();
    return true;
  }
  const std::optional<client::Redirect> redirect = client::parse_redirect(error);
  if (redirect) {
    ++statistics_[Metric::kRedirects];
    // ASK means that the handoff has not ended. The source reports its end with MOVED.
    if (redirect->kind == client::Redirect::Kind::kAsk) {
      return true;
    }
    follow_redirect(*redirect);
    if (routing_.get_slot_shard(redirect->slot) != routing_.get_node_shard(node)) {
      // A redirect names one slot, but a handoff moves many. Without the new map, a transaction
      // would need another round trip for each of its slots.
      report_stale_map(node);
      // The replicas of either shard may not have applied the handoff yet.
      operation.route = Route::kPrimary;
      return true;
    }
  } else if (code == "CROSSSLOT") {
    // An operation's slots move together, so the node knows only a part of their handoff.
    ++statistics_[Metric::kRedirects];
    report_stale_map(node);
    return true;
  } else if (is_unavailable_error(error)) {
    suspect_node(node);
  } else {
    return code == "TRYAGAIN" || code == "LOCKED" || code == "TXCONFLICT" || code == "TXSTALE";
  }
  if (std::exchange(operation.route, Route::kPrimary) == Route::kReplica) {
    ++statistics_[operation.is_write() ? Metric::kReplicaWritesRefused
                                       : Metric::kReplicaReadsRefused];
    if (redirect && !operation.is_write()) {
      topology_.report_redirect(redirect->endpoint);  // The replica may have left the map.
    }
  }
  return true;
}

// A proxy's map names only the proxy.
void ClusterClient::report_stale_map(NodeIndex node) {
  node == proxy_node_ ? topology_.request_refresh()
                      : topology_.report_redirect(routing_.get_endpoint(node));
}

void ClusterClient::follow_redirect(const client::Redirect& redirect) {
  const NodeIndex target = routing_.apply_redirect(redirect);
  if (routing_.is_primary(target)) {
    return;
  }
  if (is_suspected(target)) {
    start_search(routing_.get_node_shard(target));
  } else {
    adopt_primary(target);
  }
}

void ClusterClient::handle_shed_operation(Operation& operation) {
  ++statistics_[Metric::kShedRequests];
  if (operation.is_droppable() && config_.accepts_shedding) {
    return finish_operation(operation, Outcome::kShed);
  }
  last_retry_cause_ = "OVERLOADED";
  operation.retry_count = std::max(operation.retry_count, kMaxImmediateRetries);
  retry_operation(operation);
}

void ClusterClient::retry_operation(Operation& operation) {
  if (operation.may_have_applied && !operation.is_idempotent()) {
    return abandon_operation(operation);
  }
  ++statistics_[Metric::kRetries];
  if (++operation.retry_count > kMaxImmediateRetries) {
    return delayed_retries_.push_back(operation);
  }
  dispatch_operation(operation);
}

void ClusterClient::abandon_operation(Operation& operation) {
  finish_operation(operation, operation.may_have_applied ? Outcome::kUnknown : Outcome::kFailed);
}

void ClusterClient::redispatch_operations(OperationQueue& queue) {
  OperationQueue operations;
  operations.swap(queue);
  operations.clear_and_dispose([this](Operation* operation) { dispatch_operation(*operation); });
}

void ClusterClient::close_connection(PipelinedConnection& connection) {
  const NodeIndex node = connection.get_node();
  ConnectionPool& pool = get_pool(node, connection.get_route());
  if (!connection.has_capacity()) {
    pool.available.push_back(connection);
  }
  const bool was_established = connection.has_received();
  OperationQueue unanswered = connection.close_socket();
  if (connection.get_route() == Route::kProbe) {
    get_node_state(node).is_probe_active = false;
    return;
  }
  statistics_[Metric::kReconnects] += was_established ? 1 : 0;
  last_retry_cause_ =
      format_text("{} {}", was_established ? "lost the connection to" : "cannot connect to",
                  format_endpoint(routing_.get_endpoint(node)));
  suspect_node(node);
  unanswered.clear_and_dispose([this](Operation* operation) { retry_operation(*operation); });
  redispatch_operations(pool.waiting);
}

void ClusterClient::suspect_node(NodeIndex node) {
  NodeState& state = get_node_state(node);
  if (now_ > state.suspected_until + kMinSuspicionDuration) {
    state.suspected_since = now_;
  }
  state.suspected_until =
      now_ + std::max(kMinSuspicionDuration, compute_backoff(now_ - state.suspected_since));
  if (routing_.is_primary(node)) {
    start_search(routing_.get_node_shard(node));
  }
}

void ClusterClient::adopt_primary(NodeIndex node) {
  OperationQueue waiting = end_search(routing_.get_node_shard(node));
  if (!routing_.is_primary(node)) {
    ++statistics_[Metric::kPrimaryChanges];
    routing_.set_primary(node);
    // The operations sent to a silent former primary are the oldest, so they are retried first.
    check_silent_connections();
  }
  redispatch_operations(waiting);
}

void ClusterClient::start_search(ShardIndex shard) {
  searches_.try_emplace(shard, PrimarySearch{.started_at = now_, .next_probe_at = now_});
}

OperationQueue ClusterClient::end_search(ShardIndex shard) {
  const auto search = searches_.extract(shard);
  return search ? std::move(search.mapped().waiting) : OperationQueue();
}

void ClusterClient::send_due_probes() {
  for (auto& [shard, search] : searches_) {
    if (now_ < search.next_probe_at) {
      continue;
    }
    // A random slot is unlikely to be one whose requests wait for a handoff.
    const std::optional<Slot> slot =
        routing_.find_shard_slot(shard, make_slot(random_.draw_below(kSlotCount)));
    if (!slot) {
      OperationQueue waiting = end_search(shard);
      return redispatch_operations(waiting);
    }
    search.next_probe_at = now_ + compute_backoff(now_ - search.started_at);
    for (const NodeIndex member : routing_.get_members(shard)) {
      NodeState& node = get_node_state(member);
      if (!std::exchange(node.is_probe_active, true)) {
        node.probe.route = Route::kProbe;
        node.probe.slot = *slot;
        enqueue_operation(node.probe, member);
      }
    }
  }
}

void ClusterClient::handle_probe_reply(client::ReplyView reply, NodeIndex node) {
  get_node_state(node).is_probe_active = false;
  if (reply.get_type() == client::ReplyType::kInteger) {
    return adopt_primary(node);
  }
  const std::optional<client::Redirect> redirect = client::parse_redirect(reply.get_text());
  if (redirect && redirect->kind == client::Redirect::Kind::kMoved) {
    follow_redirect(*redirect);
  }
}

void ClusterClient::run_timers() {
  if (const uint64_t version = topology_.get_map_version();
      std::exchange(applied_map_version_, version) != version) {
    routing_.apply_map(*topology_.get_map());
  }
  if (now_ >= next_retry_at_) {
    next_retry_at_ = now_ + kRetryInterval;
    redispatch_operations(delayed_retries_);
    // A proxy serves a request whose slots have come apart, so no redirect reveals a stale map.
    if (proxy_node_) {
      topology_.request_refresh();
    }
  }
  if (now_ >= next_health_check_at_) {
    next_health_check_at_ = now_ + kHealthCheckInterval;
    check_silent_connections();
    for (auto& [shard, search] : searches_) {
      if (!search.waiting.empty() && now_ > search.waiting.front().deadline) {
        redispatch_operations(search.waiting);
      }
    }
  }
  send_due_probes();
}

void ClusterClient::check_silent_connections() {
  const Duration suspect_timeout =
      std::max(config_.suspect_timeout, kReplyTimesBeforeSuspicion * mean_reply_time_);
  // Closing a connection reroutes its operations, which may append to `connections_`.
  size_t checked_count = 0;
  while (checked_count < connections_.size()) {
    PipelinedConnection& connection = connections_[checked_count++];
    const Duration silence = connection.measure_silence(polled_at_);
    if (silence > config_.reply_timeout) {
      close_connection(connection);
    } else if (silence > config_.suspect_timeout && connection.get_route() != Route::kProbe) {
      const NodeIndex node = connection.get_node();
      const bool has_same_role = connection.get_route() == Route::kPrimary
                                     ? routing_.is_primary(node)
                                     : routing_.is_member(node);
      if (!has_same_role) {
        close_connection(connection);
      } else if (std::min(silence, polled_at_ - get_node_state(node).last_reply_at) >
                 suspect_timeout) {
        // If the node answers elsewhere, this connection only waits for a retransmission.
        suspect_node(node);
      }
    }
  }
}

}  // namespace slotkv::bench
