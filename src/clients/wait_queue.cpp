#include "clients/wait_queue.h"

#include <algorithm>

namespace slotkv {
namespace {

// A client that has ended its input may have left, which only a send would reveal.
constexpr Duration kMaxWaitAfterEndOfInput = 10s;
// A barrier that may prove needless is requested only for this much input.
constexpr size_t kMinAdvanceBarrierBytes = 32 * kKiB;
// For this long, a proxy that has stalled can keep an element from the other waiters.
constexpr Duration kNoticeTimeout = 100ms;

// Returns the last index that `replica_count` members other than this node hold.
LogIndex compute_replicated_index(const ReplicatedLog& log, size_t replica_count) {
  std::vector<MemberProgress> replicas = log.list_member_progress();
  std::erase_if(replicas, [&](const MemberProgress& progress) {
    return progress.member.id == log.get_node_id();
  });
  std::ranges::sort(replicas, std::greater(), &MemberProgress::match_index);
  return replica_count <= replicas.size() ? replicas[replica_count - 1].match_index : LogIndex{};
}

// A request that waits may have written and discarded a reply, whose capacity no limit counts.
void release_discarded_reply(ByteBuffer& buffer) {
  if (buffer.capacity() >= kSmallBufferBytes + 4 * buffer.size()) {
    buffer.shrink_to_fit();
  }
}

}  // namespace

void WaitQueue::park_connection(ClientConnection& connection, WaitReason reason,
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
  if (reason == WaitReason::kRouting && end_offset > wait.received_offset) {
    wait.received_time = now;
    wait.received_offset = connection.input_offset + connection.input.size();
  }
  if (starts_retries) {
    wait.retry_term = node_.log.get_term();
  }
  if (reason == WaitReason::kReadIndexBarrier) {
    await_barrier(connection, BarrierKind::kReadIndex, end_offset);
  } else if (reason == WaitReason::kLogEntryBarrier) {
    await_barrier(connection, BarrierKind::kLogEntry, end_offset);
  }
  if (reason == WaitReason::kHandler && connection.has_hung_up &&
      now - wait.start_time >= kMaxWaitAfterEndOfInput) {
    connection.session.is_closing = true;
  }
  if (reason == WaitReason::kKey || reason == WaitReason::kPause) {
    wait.timed_offset = 0;  // A later wait for a route gets a whole timeout.
  }
  if (reason != WaitReason::kLog) {
    release_discarded_reply(connection.held_replies);
    release_discarded_reply(connection.output);
  }
  connection.session.is_closing |= connection.has_hung_up && wait.ends_at_hangup;
  wait.reason = reason;
  connection.forbids_blocking_pops |= connection.has_hung_up && wait.is_waiting_for_server();
  connection.leave_queues();
  wait.condition = select_condition(connection);
  wait.retry_time = select_retry_time(connection);
  waiters_.insert(connection);
  if (wait.retry_time != MonotonicTime::max()) {
    timers_.insert(connection);
  }
}

WaitCondition WaitQueue::select_condition(const ClientConnection& connection) const {
  const RequestWait& wait = connection.wait;
  if (is_barrier_wait(wait.reason)) {
    return {.event = wait.barrier.kind == BarrierKind::kReadIndex ? WaitEvent::kReadIndexBarrier
                                                                  : WaitEvent::kLogEntryBarrier,
            .threshold = wait.barrier.id.value};
  }
  if (wait.reason == WaitReason::kOutput) {
    return {.event = connection.output_charge.get_bytes() > 0 ? WaitEvent::kOwnOutput
                                                              : WaitEvent::kFreeOutput,
            .threshold = std::max<uint64_t>(
                clients_.get_memory_limiter().get_awaited_free_bytes(connection), 1)};
  }
  if (wait.reason == WaitReason::kKey || wait.reason == WaitReason::kLock) {
    return {.event = WaitEvent::kKey, .threshold = 1};
  }
  if (wait.reason == WaitReason::kPause) {
    return {.event = WaitEvent::kUnpause, .threshold = 1};
  }
  if (wait.reason == WaitReason::kImportRate) {
    return {.event = WaitEvent::kImportCapacity, .threshold = 1};
  }
  if (wait.reason == WaitReason::kCopiers) {
    return {.event = WaitEvent::kCopierCapacity, .threshold = 1};
  }
  if (wait.reason == WaitReason::kLog && role_.role == ServingRole::kPrimary &&
      !node_.log.has_proposal_capacity()) {
    return {.event = WaitEvent::kLogCapacity, .threshold = 1};
  }
  if (const std::optional<ReplicationWait>& awaited = connection.session.replication_wait;
      awaited && wait.reason == WaitReason::kHandler) {
    return {WaitEvent::kReplication,
            static_cast<uint8_t>(std::min(awaited->replica_count, kMaxShardMembers)),
            awaited->index.value};
  }
  const WaitEvent event =
      wait.reason == WaitReason::kRouting ? WaitEvent::kRouting : WaitEvent::kProgress;
  return {.event = event, .threshold = get_level({event}) + 1};
}

MonotonicTime WaitQueue::select_retry_time(ClientConnection& connection) const {
  RequestWait& wait = connection.wait;
  const MonotonicTime now = node_.now.monotonic;
  if (wait.reason == WaitReason::kOutput) {
    return MonotonicTime::max();
  }
  if (wait.reason == WaitReason::kKey) {
    return connection.session.blocked->deadline;
  }
  if (wait.reason == WaitReason::kLock) {
    return connection.session.lock_wait->retry_time;
  }
  if (wait.reason == WaitReason::kPause) {
    return node_.client_pause.end_time;
  }
  if (wait.reason == WaitReason::kImportRate) {
    const std::optional<MonotonicTime> resume_time = node_.transfers.find_import_resume_time();
    return resume_time ? node_.log.compute_wakeup(*resume_time) : now;
  }
  if (wait.condition.event == WaitEvent::kReplication) {
    return std::min(
        connection.session.replication_wait->deadline,
        connection.has_hung_up ? wait.start_time + kMaxWaitAfterEndOfInput : MonotonicTime::max());
  }
  if (is_barrier_wait(wait.reason)) {
    return now + compute_remaining_barrier_wait(node_.settings, now - wait.start_time,
                                                node_.log.get_primary_silence());
  }
  if (wait.reason != WaitReason::kRouting) {
    if (now >= wait.fallback.get_retry_time()) {
      wait.fallback.record_failure(now);
    }
    return wait.fallback.get_retry_time();
  }
  const auto [first_timeout, last_timeout] =
      std::minmax(node_.settings.slot_move_timeout, node_.settings.unavailable_timeout);
  return wait.start_time + (now < wait.start_time + first_timeout ? first_timeout : last_timeout);
}

uint64_t WaitQueue::get_level(const WaitCondition& condition) const {
  const ReplicatedLog& log = node_.log;
  const uint64_t routing_level = slot_change_count_ + node_.cluster_map.get_version();
  switch (condition.event) {
    case WaitEvent::kRouting:
      return routing_level;
    case WaitEvent::kProgress:
      return routing_level + progress_count_ + log.get_commit_index().value;
    case WaitEvent::kReadIndexBarrier:
      return log.get_completed_barrier(BarrierKind::kReadIndex).value;
    case WaitEvent::kLogEntryBarrier:
      return log.get_completed_barrier(BarrierKind::kLogEntry).value;
    case WaitEvent::kLogCapacity:
      return log.has_proposal_capacity() ? 1 : 0;
    case WaitEvent::kCopierCapacity:
      return node_.keyspace.is_copier_backlogged() ? 0 : 1;
    case WaitEvent::kUnpause:
      return node_.now.monotonic >= node_.client_pause.end_time ? 1 : 0;
    case WaitEvent::kImportCapacity:
      return node_.transfers.find_import_resume_time() ? 0 : 1;
    case WaitEvent::kReplication:
      return compute_replicated_index(log, condition.replica_count).value;
    case WaitEvent::kFreeOutput:
      return clients_.get_memory_limiter().has_output_pressure()
                 ? clients_.get_memory_limiter().get_free_output_bytes()
                 : UINT64_MAX;
    case WaitEvent::kOwnOutput:
    case WaitEvent::kKey:
      break;
  }
  return 0;
}

const ClientConnection* WaitQueue::find_due_waiter() const {
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const WaitCondition& condition = waiter->wait.condition;
    if (get_level(condition) >= condition.threshold) {
      return &*waiter;
    }
    waiter = waiters_.upper_bound({condition.event, condition.replica_count, UINT64_MAX});
  }
  return nullptr;
}

void WaitQueue::wake_connections() {
  const ReplicatedLog& log = node_.log;
  completed_read_index_barrier_ = log.get_completed_barrier(BarrierKind::kReadIndex);
  completed_entry_barrier_ = log.get_completed_barrier(BarrierKind::kLogEntry);
  const Member* primary = log.find_primary();
  const RoleState role{log.get_serving_role(), primary != nullptr ? primary->id : NodeId{},
                       log.get_term(), node_.settings.is_read_only};
  if (std::exchange(role_, role) != role) {
    node_.keyspace.get_wait_queues().signal_all_keys();  // For the waiters of proxies.
    while (!waiters_.empty()) {
      wake_waiter(*waiters_.begin());
    }
  }
  while (!timers_.empty() && timers_.begin()->wait.retry_time <= node_.now.monotonic) {
    wake_waiter(*timers_.begin());
  }
  while (const ClientConnection* waiter = find_due_waiter()) {
    ClientConnection& connection = *waiters_.iterator_to(*waiter).unconst();
    wake_waiter(connection);
    if (connection.wait.condition.event == WaitEvent::kFreeOutput) {
      // Its reply lowers the level for the others. It precedes the connection that made the room.
      connection.leave_queues();
      clients_.get_ready_connections().push_front(connection);
      return;
    }
  }
}

void WaitQueue::wake_waiter(ClientConnection& connection) {
  request_next_barrier(connection);
  clients_.wake_connection(connection);
}

InputBarrier WaitQueue::request_barrier(const ClientConnection& connection, BarrierKind kind) {
  return {node_.log.request_barrier(kind), connection.input_offset + connection.input.size(), kind};
}

void WaitQueue::await_barrier(ClientConnection& connection, BarrierKind kind, uint64_t end_offset) {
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

void WaitQueue::request_next_barrier(ClientConnection& connection) {
  RequestWait& wait = connection.wait;
  const uint64_t covered_offset = std::max(wait.barrier.offset, wait.next_barrier.offset);
  if (is_barrier_wait(wait.reason) && node_.log.get_serving_role() == ServingRole::kReplica &&
      connection.input_offset + connection.input.size() >=
          covered_offset + kMinAdvanceBarrierBytes) {
    wait.next_barrier = request_barrier(connection, wait.barrier.kind);
  }
}

void WaitQueue::record_notice(ClientConnection& connection) {
  BlockedRequest& blocked = *connection.session.blocked;
  blocked.registration->set_state(KeyWaitQueues::State::kReserving);
  blocked.reservation_deadline = node_.now.monotonic + kNoticeTimeout;
  notice_deadlines_.emplace_back(blocked.reservation_deadline, connection.session.id);
}

bool WaitQueue::expire_notices() {
  bool has_overdue_notice = false;
  for (; !notice_deadlines_.empty(); notice_deadlines_.pop_front()) {
    const auto [deadline, id] = notice_deadlines_.front();
    const ClientConnection* connection = clients_.find_connection(id);
    BlockedRequest* blocked = connection != nullptr ? connection->session.blocked.get() : nullptr;
    if (blocked == nullptr ||
        blocked->registration->get_state() != KeyWaitQueues::State::kReserving ||
        blocked->reservation_deadline != deadline) {
      continue;
    }
    if (deadline > node_.now.monotonic) {
      break;
    }
    blocked->registration->set_state(KeyWaitQueues::State::kAbsent);
    has_overdue_notice = true;
  }
  return has_overdue_notice;
}

size_t WaitQueue::count_connections() const {
  return node_.keyspace.get_wait_queues().count_registrations() +
         std::ranges::count_if(waiters_, [](const ClientConnection& connection) {
           return connection.session.blocked == nullptr;
         });
}

MonotonicTime WaitQueue::get_next_wakeup() const {
  if (find_due_waiter() != nullptr || node_.keyspace.get_wait_queues().has_signals()) {
    return node_.now.monotonic;
  }
  return std::min(
      timers_.empty() ? MonotonicTime::max() : timers_.begin()->wait.retry_time,
      notice_deadlines_.empty() ? MonotonicTime::max() : notice_deadlines_.front().first);
}

}  // namespace slotkv
