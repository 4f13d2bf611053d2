#include "clients/wait_list.h"

#include <algorithm>

namespace slotkv {
namespace {

constexpr Duration kPollInterval = 10ms;
// A client that has ended its input may have left, which only a send would reveal.
constexpr Duration kMaxWaitAfterEndOfInput = 10s;
// A barrier that may prove needless is requested only for this much input.
constexpr size_t kMinAdvanceBarrierBytes = 32 * kKiB;

}  // namespace

void WaitList::park_connection(ClientConnection& connection, WaitReason reason,
                               uint64_t end_offset) {
  RequestWait& wait = connection.wait;
  const MonotonicTime now = node_.now.monotonic;
  const bool starts_retries = reason == WaitReason::kHandler && !wait.retry_term;
  const bool has_timeout = reason == WaitReason::kRouting || is_barrier_wait(reason);
  if (starts_retries || (has_timeout && end_offset > wait.timed_offset)) {
    wait.start_time = now;
    wait.timed_offset = end_offset;
    wait.is_timeout_shared = false;
  }
  if (starts_retries) {
    wait.retry_term = node_.log.get_term();
  }
  if (reason == WaitReason::kReadIndexBarrier) {
    await_barrier(connection, BarrierKind::kReadIndex, end_offset);
  } else if (reason == WaitReason::kLogEntryBarrier) {
    await_barrier(connection, BarrierKind::kLogEntry, end_offset);
  }
  if (reason == WaitReason::kHandler && connection.has_ended_input &&
      now - wait.start_time >= kMaxWaitAfterEndOfInput) {
    connection.session.is_closing = true;
  }
  wait.reason = reason;
  wait.retry_time = compute_retry_time(connection);
  next_retry_time_ = std::min(next_retry_time_, wait.retry_time);
  connection.schedule_hook.unlink();
  waiting_.push_back(connection);
}

void WaitList::wake_connections() {
  const ObservedState previous = std::exchange(seen_, observe_state());
  const bool has_routing_change =
      std::exchange(has_slot_change_, false) || seen_.routing != previous.routing;
  const bool has_commit = seen_.commit_index != previous.commit_index;

  next_retry_time_ = MonotonicTime::max();
  for (auto position = waiting_.begin(); position != waiting_.end();) {
    ClientConnection& connection = *position++;
    const RequestWait& wait = connection.wait;
    const bool waits_for_commit =
        wait.reason == WaitReason::kLog || wait.reason == WaitReason::kHandler;
    if (has_routing_change || wait.retry_time <= node_.now.monotonic ||
        (waits_for_commit && has_commit) ||
        (is_barrier_wait(wait.reason) &&
         find_passed_kind(wait.barrier, wait.barrier.offset) >= wait.barrier.kind)) {
      request_next_barrier(connection);
      clients_.wake_connection(connection);
    } else {
      next_retry_time_ = std::min(next_retry_time_, wait.retry_time);
    }
  }
}

InputBarrier WaitList::request_barrier(const ClientConnection& connection, BarrierKind kind) {
  return {node_.log.request_barrier(kind), connection.input_offset + connection.input.size(), kind};
}

void WaitList::await_barrier(ClientConnection& connection, BarrierKind kind, uint64_t end_offset) {
  RequestWait& wait = connection.wait;
  const auto is_sufficient = [&](const InputBarrier& barrier) {
    return end_offset <= barrier.offset && barrier.kind >= kind;
  };
  if (!is_sufficient(wait.barrier)) {
    ++node_.statistics.barrier_wait_count;
    wait.barrier =
        is_sufficient(wait.next_barrier) ? wait.next_barrier : request_barrier(connection, kind);
  }
}

void WaitList::request_next_barrier(ClientConnection& connection) {
  RequestWait& wait = connection.wait;
  const uint64_t covered_offset = std::max(wait.barrier.offset, wait.next_barrier.offset);
  if (is_barrier_wait(wait.reason) && node_.log.get_serving_role() == ServingRole::kReplica &&
      connection.input_offset + connection.input.size() >=
          covered_offset + kMinAdvanceBarrierBytes) {
    wait.next_barrier = request_barrier(connection, wait.barrier.kind);
  }
}

MonotonicTime WaitList::get_next_wakeup() const {
  return has_slot_change_ && !waiting_.empty() ? node_.now.monotonic : next_retry_time_;
}

WaitList::ObservedState WaitList::observe_state() const {
  const ReplicatedLog& log = node_.log;
  const Member* primary = log.find_primary();
  return {{log.get_serving_role(), primary != nullptr ? primary->id : NodeId{},
           node_.cluster_map.get_version()},
          log.get_commit_index(),
          log.get_completed_barrier(BarrierKind::kReadIndex),
          log.get_completed_barrier(BarrierKind::kLogEntry)};
}

MonotonicTime WaitList::compute_retry_time(const ClientConnection& connection) const {
  const RequestWait& wait = connection.wait;
  const MonotonicTime now = node_.now.monotonic;
  if (wait.reason == WaitReason::kOutput && connection.output_charge.get_bytes() > 0) {
    return MonotonicTime::max();  // Its next send wakes it.
  }
  if (wait.reason != WaitReason::kRouting && !is_barrier_wait(wait.reason)) {
    return now + kPollInterval;
  }
  const auto [first_timeout, last_timeout] =
      std::minmax(node_.settings.slot_move_timeout, node_.settings.unavailable_timeout);
  return wait.start_time + (now < wait.start_time + first_timeout ? first_timeout : last_timeout);
}

}  // namespace slotkv
