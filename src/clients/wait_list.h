#pragma once

#include "clients/client_table.h"
#include "commands/server_context.h"

namespace slotkv {

// Keeps the connections whose next request cannot run yet, and wakes each when the cause may have
// ended or a timeout is due. A woken request is parsed and admitted again, so waking early is safe.
class WaitList {
 public:
  WaitList(NodeServices& node, ClientTable& clients) : node_(node), clients_(clients) {}

  // Each takes the input offset at which the connection's next request ends.
  RequestProgress get_progress(const ClientConnection& connection, uint64_t end_offset) const {
    const RequestWait& wait = connection.wait;
    return {.waited = end_offset <= wait.timed_offset ? node_.now.monotonic - wait.start_time
                                                      : Duration{},
            .passed_barrier = std::max(find_passed_kind(wait.barrier, end_offset),
                                       find_passed_kind(wait.next_barrier, end_offset)),
            .retry_term = wait.retry_term};
  }
  void park_connection(ClientConnection& connection, WaitReason reason, uint64_t end_offset);
  static void finish_request(ClientConnection& connection, uint64_t end_offset, bool is_refused) {
    RequestWait& wait = connection.wait;
    // The requests behind one that waited in vain have waited too, and get no timeout of their own.
    if (is_refused && end_offset == wait.timed_offset && !wait.is_timeout_shared) {
      wait.timed_offset = connection.input_offset + connection.input.size();
      wait.is_timeout_shared = true;
    }
    wait.retry_term.reset();
  }

  void handle_slot_change() { has_slot_change_ = true; }
  // Moves the connections that should try again to the ready list.
  void wake_connections();

  size_t count_connections() const { return waiting_.size(); }
  MonotonicTime get_next_wakeup() const;

 private:
  struct RoutingState {
    ServingRole role = ServingRole::kUnconfigured;
    NodeId primary_id;
    uint64_t map_version = 0;

    friend bool operator==(const RoutingState&, const RoutingState&) = default;
  };

  struct ObservedState {
    RoutingState routing;
    LogIndex commit_index;
    BarrierId completed_read_index_barrier;
    BarrierId completed_entry_barrier;
  };

  // Returns the guarantee that `barrier` gives so far to the request that ends at `end_offset`.
  std::optional<BarrierKind> find_passed_kind(const InputBarrier& barrier,
                                              uint64_t end_offset) const {
    if (end_offset > barrier.offset || barrier.id > seen_.completed_read_index_barrier) [[likely]] {
      return std::nullopt;
    }
    return barrier.id <= seen_.completed_entry_barrier ? BarrierKind::kLogEntry
                                                       : BarrierKind::kReadIndex;
  }
  InputBarrier request_barrier(const ClientConnection& connection, BarrierKind kind);
  void await_barrier(ClientConnection& connection, BarrierKind kind, uint64_t end_offset);
  void request_next_barrier(ClientConnection& connection);
  ObservedState observe_state() const;
  MonotonicTime compute_retry_time(const ClientConnection& connection) const;

  NodeServices& node_;
  ClientTable& clients_;
  ScheduleList waiting_;
  ObservedState seen_;  // At the last wake_connections.
  bool has_slot_change_ = false;
  MonotonicTime next_retry_time_ = MonotonicTime::max();
};

}  // namespace slotkv
