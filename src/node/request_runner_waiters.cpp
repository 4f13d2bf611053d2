// Serves the clients that are blocked on keys. See journal/blocking-commands.md.
//
// A direct waiter runs right after the request that has made its key ready. A proxy's waiter is
// only told to send its request again, so a proxy knows that a sleeping waiter has taken nothing.

#include "node/request_runner.h"
#include "protocol/link_frame.h"
#include "storage/collections/large_collection.h"
#include "storage/transaction_table.h"

namespace slotkv {
namespace {

// After this much of one pass, other clients overtake the stream readers, whose replies have any
// size.
constexpr Duration kMaxPassDuration = 10ms;

size_t count_poppable_elements(const Entry* entry) {
  const bool is_poppable = entry != nullptr && (entry->get_type() == ValueType::kList ||
                                                entry->get_type() == ValueType::kSortedSet);
  return is_poppable ? count_collection_elements(*entry) : 0;
}

bool is_lock_available(const TransactionTable& table, const SlotKey& key, const LockWait& wait) {
  const auto holders = table.get_lock_holders(key);
  if (holders.empty() || wait.generation != table.get_generation()) {
    return true;
  }
  const TransactionTable::Prepare& oldest = *holders.front().prepare;
  return wait.is_observer ? oldest.ordinal > wait.arrival_ordinal
                          : wait.request.is_compatible_with(holders.front().mode, oldest.record);
}

bool violates_wait_die(const TransactionTable& table, const SlotKey& key,
                       const LockRequest& request) {
  return std::ranges::any_of(table.get_lock_holders(key), [&](const auto& holder) {
    return !request.may_wait_for(holder.prepare->record);
  });
}

}  // namespace

void RequestRunner::serve_waiters(bool honors_reservations) {
  key_queues_.visit_signaled_queues(
      [&](KeyWaitQueues::Queue& queue) { serve_queue(queue, honors_reservations); });
}

void RequestRunner::serve_queue(KeyWaitQueues::Queue& queue, bool honors_reservations) {
  // The waiters of a slot that has left the shard run to get their redirects, and those of a
  // read-only cluster to get their refusals.
  const bool runs_all_waiters = node_.settings.is_read_only ||
                                !can_hold_keys(node_.keyspace.get_slot_state(queue.key.get_slot()));
  const Duration end_time = executor_.get_last_batch_duration() + kMaxPassDuration;
  std::optional<std::string> exhausted_group;  // It has no entry for another waiter in this pass.
  for (auto next = queue.sleepers.begin(); next != queue.sleepers.end();) {
    const KeyWaitQueues::Position& position = *next++;
    const Entry* entry = executor_.make_key_reader().find_key(queue.key);
    const bool has_free_element =
        count_poppable_elements(entry) > (honors_reservations ? queue.reserved_count : 0);
    if (!has_free_element && queue.observer_count == 0 && !runs_all_waiters) {
      return;
    }
    ClientConnection& connection = clients_.get_connection(position.client_id);
    const BlockedRequest& blocked = *connection.session.blocked;
    const bool is_observer = blocked.wait.is_ready != nullptr;
    if (connection.session.is_closing ||
        (exhausted_group && exhausted_group == blocked.wait.group_name)) {
      continue;
    }
    const size_t reserved_count =
        honors_reservations ? blocked.registration->count_group_reservations(queue) : 0;
    if (!runs_all_waiters &&
        !((is_observer || has_free_element) &&
          blocked.wait.is_key_ready(position.key_index, entry, reserved_count))) {
      exhausted_group = blocked.wait.group_name;
      continue;
    }
    if (connection.session.is_proxied) {
      notify_proxy(connection);
    } else if (connection.wait.reason == WaitReason::kKey) {
      resume_waiter(connection, end_time);
    }
  }
}

void RequestRunner::serve_lock_waiters(bool is_between_entries) {
  // One by one, the waiters of a transaction's first key could take its other keys every time.
  if (const auto& queues = lock_queues_.get_signaled_queues(); queues.size() > 1) {
    serve_lock_queues(std::vector<const KeyWaitQueues::Queue*>(queues.begin(), queues.end()),
                      is_between_entries);
  }
  lock_queues_.visit_signaled_queues([&](const KeyWaitQueues::Queue& queue) {
    serve_lock_queues(std::array{&queue}, is_between_entries);
  });
  resume_delayed_prepares();
}

// Merges the queues by waiting time. A waiter that stays blocked keeps its position, and is not run
// again.
void RequestRunner::serve_lock_queues(std::span<const KeyWaitQueues::Queue* const> queues,
                                      bool is_between_entries) {
  const TransactionTable& table = node_.keyspace.get_transactions();
  const auto may_have_turn = [&](const KeyWaitQueues::Queue* queue) {
    return queue->observer_count > 0 || table.get_lock_holders(queue->key).empty();
  };
  if (std::ranges::none_of(queues, may_have_turn)) {
    return;
  }
  // The blocked clients go first, as they do after any other write.
  if (key_queues_.has_signals() && !is_between_entries) {
    serve_waiters();
  }
  struct Waiter {
    ClientConnection* connection;
    const SlotKey* key;
    bool was_free;
    MonotonicTime start_time;  // Not before that of its predecessors in the queue.
  };
  std::vector<Waiter> waiters;
  for (const KeyWaitQueues::Queue* queue : queues) {
    if (!may_have_turn(queue)) {
      continue;
    }
    const bool was_free = table.get_lock_holders(queue->key).empty();
    MonotonicTime start_time = MonotonicTime::min();
    for (const KeyWaitQueues::Position& position : queue->sleepers) {
      ClientConnection& connection = clients_.get_connection(position.client_id);
      start_time = std::max(start_time, connection.session.lock_wait->start_time);
      waiters.push_back({&connection, &queue->key, was_free, start_time});
    }
  }
  if (queues.size() > 1) {
    std::ranges::stable_sort(waiters, {}, &Waiter::start_time);
  }

  const auto run_selected_waiters = [&](auto is_selected) {
    for (const Waiter& waiter : waiters) {
      ClientConnection& connection = *waiter.connection;
      LockWait* wait = connection.session.lock_wait.get();
      if (wait == nullptr || !wait->registration ||
          &wait->registration->get_positions().front().queue->key != waiter.key ||
          !is_selected(waiter, *wait)) {
        continue;
      }
      wait->registration.reset();
      wait->has_turn = true;
      if (connection.wait.reason != WaitReason::kLock || connection.session.is_closing) {
        continue;
      }
      if (is_between_entries && wait->has_admin_command) {  // It could reenter the log.
        clients_.wake_connection(connection);
      } else {
        run_waiter(connection);
      }
    }
  };
  run_selected_waiters([&](const Waiter& waiter, const LockWait& wait) {
    return (waiter.was_free || wait.is_observer) && is_lock_available(table, *waiter.key, wait);
  });
  // A new holder may be older than a waiter, which is then refused.
  run_selected_waiters([&](const Waiter& waiter, const LockWait& wait) {
    return waiter.was_free && wait.request.priority &&
           violates_wait_die(table, *waiter.key, wait.request);
  });
}

void RequestRunner::resume_delayed_prepares() {
  for (const ClientId id : lock_drains_.take_resumable_clients()) {
    ClientConnection& connection = clients_.get_connection(id);
    if (connection.wait.reason == WaitReason::kLock && !connection.session.is_closing) {
      run_waiter(connection);
    }
  }
}

void RequestRunner::resume_waiter(ClientConnection& connection, Duration end_time) {
  if (connection.session.blocked->wait.is_ready != nullptr &&
      executor_.get_last_batch_duration() >= end_time) [[unlikely]] {
    clients_.wake_connection(connection);
    return scheduler_.postpone_connection(connection, /*expected_duration=*/{});
  }
  run_waiter(connection);
}

void RequestRunner::run_waiter(ClientConnection& connection) {
  if (connection.session.blocked && connection.wait.ends_at_hangup &&
      !connection.session.is_proxied && clients_.detect_hangup(connection)) {
    return clients_.record_hangup(connection.session.id);
  }
  RequestParser parser;
  waiter_requests_.clear();
  const ParseResult result = parser.parse_request(
      connection.input.get_view(), node_.settings.requests, waiter_requests_.get_argument_sink());
  clients_.wake_connection(connection);
  if (result.status != ParseStatus::kComplete) {
    return;  // The limits have been lowered, and its next turn reports that.
  }
  clients_.schedule_update(connection);
  run_request(connection, waiter_requests_.finish_request(node_.keyspace.get_hasher()),
              result.request_bytes);
  if (connection.input.empty()) {
    connection.leave_queues();
  }
  if (connection.session.blocked && connection.wait.reason != WaitReason::kKey) {
    deferred_waiter_ids_.push_back(connection.session.id);
  }
}

void RequestRunner::retry_deferred_waiters() {
  executor_.start_timing();
  // A wait for the log may be over before its wake-up. It is the same wait for all writers, so one
  // attempt shows that.
  bool is_log_available = true;
  const Duration end_time = executor_.get_last_batch_duration() + kMaxPassDuration;
  for (const ClientId id : std::exchange(deferred_waiter_ids_, {})) {
    ClientConnection* connection = clients_.find_connection(id);
    if (connection == nullptr || !connection->session.blocked || connection->session.is_closing) {
      continue;
    }
    const WaitReason& reason = connection->wait.reason;
    if (reason == WaitReason::kNone || (reason == WaitReason::kLog && is_log_available)) {
      resume_waiter(*connection, end_time);
      is_log_available &= reason != WaitReason::kLog;
    } else if (reason != WaitReason::kKey) {
      deferred_waiter_ids_.push_back(id);
    }
  }
}

// A former primary stays silent. A request that it then held would have an unknown outcome, whereas
// the proxy moves a sleeping waiter safely once its map names the successor.
void RequestRunner::notify_proxy(ClientConnection& connection) {
  if (!executor_.is_primary()) {
    return;
  }
  wait_queue_.record_notice(connection);
  const size_t reply_offset = connection.held_replies.size();
  connection.held_replies.append(kReadyNotice);
  hold_reply(connection, reply_offset, {});
  clients_.schedule_update(connection);
}

}  // namespace slotkv
