#pragma once

#include <deque>

#include "clients/client_table.h"
#include "commands/server_context.h"

namespace slotkv {

// Keeps the connections whose next request cannot run yet, ordered by the condition that each waits
// for and by its timeout. So a waiter costs nothing until one of them is due. A woken request is
// parsed and admitted again, which makes an early wake-up safe. A change of role wakes everyone.
class WaitQueue {
 public:
  WaitQueue(NodeServices& node, ClientTable& clients) : node_(node), clients_(clients) {}

  // Each takes the input offset at which the connection's next request ends.
  RequestProgress get_progress(const ClientConnection& connection, uint64_t end_offset) const {
    const RequestWait& wait = connection.wait;
    return {.waited = end_offset <= wait.timed_offset ? node_.now.monotonic - wait.start_time
                                                      : Duration{},
            .arrival_time =
                end_offset <= wait.received_offset ? wait.received_time : node_.now.monotonic,
            .passed_barrier = std::max(find_passed_kind(wait.barrier, end_offset),
                                       find_passed_kind(wait.next_barrier, end_offset)),
            .retry_term = wait.retry_term,
            .effect_bytes = wait.effect_bytes};
  }
  void park_connection(ClientConnection& connection, WaitReason reason, uint64_t end_offset);
  static void finish_request(ClientConnection& connection, uint64_t end_offset,
                             bool shares_timeout) {
    RequestWait& wait = connection.wait;
    wait.ends_at_hangup = connection.session.blocked != nullptr;  // A proxy will repeat it.
    // The requests behind a refused or throttled one have waited too, and get no new timeout.
    if (shares_timeout && end_offset == wait.timed_offset && !wait.is_timeout_shared) {
      wait.timed_offset = connection.input_offset + connection.input.size();
      wait.is_timeout_shared = true;
    }
    wait.effect_bytes = 0;
    if (wait.retry_term || wait.fallback.has_failed()) [[unlikely]] {
      wait.retry_term.reset();
      wait.fallback.clear_failures();
      connection.session.replication_wait.reset();
    }
  }

  void handle_slot_change() { ++slot_change_count_; }
  // Something other than a commit may let the requests that wait for kProgress run.
  void handle_progress() { ++progress_count_; }
  // Moves the connections that should try again to the ready list.
  void wake_connections();

  // Follows a ready notice to the proxy of `connection`, and starts the time that it has to react.
  void record_notice(ClientConnection& connection);
  // Signals the keys of each notice that has become overdue. Returns whether there was one.
  bool expire_notices();

  // Includes the circuits that are blocked on keys.
  size_t count_connections() const;
  bool is_empty() const { return waiters_.empty(); }
  MonotonicTime get_next_wakeup() const;

 private:
  struct RoleState {
    ServingRole role = ServingRole::kUnconfigured;
    NodeId primary_id;
    Term term;
    bool is_read_only = false;

    friend bool operator==(const RoleState&, const RoleState&) = default;
  };
  struct ConditionOf {
    using type = WaitCondition;  // NOLINT(readability-identifier-naming)
    const type& operator()(const ClientConnection& connection) const {
      return connection.wait.condition;
    }
  };
  struct RetryTimeOf {
    using type = MonotonicTime;  // NOLINT(readability-identifier-naming)
    type operator()(const ClientConnection& connection) const { return connection.wait.retry_time; }
  };

  // Returns the guarantee that `barrier` gives so far to the request that ends at `end_offset`.
  std::optional<BarrierKind> find_passed_kind(const InputBarrier& barrier,
                                              uint64_t end_offset) const {
    if (end_offset > barrier.offset || barrier.id > completed_read_index_barrier_) [[likely]] {
      return std::nullopt;
    }
    return barrier.id <= completed_entry_barrier_ ? BarrierKind::kLogEntry
                                                  : BarrierKind::kReadIndex;
  }
  InputBarrier request_barrier(const ClientConnection& connection, BarrierKind kind);
  void await_barrier(ClientConnection& connection, BarrierKind kind, uint64_t end_offset);
  void request_next_barrier(ClientConnection& connection);
  WaitCondition select_condition(const ClientConnection& connection) const;
  MonotonicTime select_retry_time(ClientConnection& connection) const;
  uint64_t get_level(const WaitCondition& condition) const;
  // Returns the first waiter whose condition holds, or null.
  const ClientConnection* find_due_waiter() const;
  void wake_waiter(ClientConnection& connection);

  NodeServices& node_;
  ClientTable& clients_;
  ConnectionSet<&ClientConnection::order_hook, ConditionOf> waiters_;
  ConnectionSet<&ClientConnection::timer_hook, RetryTimeOf> timers_;
  std::deque<std::pair<MonotonicTime, ClientId>> notice_deadlines_;
  uint64_t slot_change_count_ = 0;
  uint64_t progress_count_ = 0;

  // As of the last wake_connections.
  RoleState role_;
  BarrierId completed_read_index_barrier_;
  BarrierId completed_entry_barrier_;
};

}  // namespace slotkv
