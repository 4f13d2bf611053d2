// Blocking commands. A handler that finds nothing writes its non-blocking reply and names a
// KeyWait. Outside transactions and scripts, the executor discards that reply and queues the
// session.

#include "execution/executor.h"

namespace slotkv {
namespace {

void write_blocked_notice(const KeyWait& wait, ByteBuffer& output) {
  ReplyWriter reply(output, RespVersion::kResp3);
  reply.write_push_header(1 + 2 * wait.replacements.size());
  reply.write_integer(wait.timeout.count());
  for (const ArgumentReplacement& replacement : wait.replacements) {
    reply.write_count(replacement.index);
    reply.write_bulk_string(replacement.value);
  }
}

}  // namespace

KeyReader Executor::make_key_reader() const {
  return {keyspace_, writer_ ? shard_time_ : state_time_};
}

bool Executor::has_ready_key(const BlockedRequest& blocked) const {
  KeyReader reader = make_key_reader();
  return std::ranges::any_of(
      blocked.registration->get_positions(), [&](const KeyWaitQueues::Position& position) {
        return blocked.wait.is_key_ready(position.key_index, reader.find_key(position.queue->key));
      });
}

ExecutionResult Executor::execute_blocking_request(Request request, Attempt& attempt) {
  Session& session = attempt.session;
  const BlockedRequest* blocked = session.blocked.get();
  if (blocked != nullptr && blocked->unblock_reason) {
    return finish_blocked_request(attempt, {});
  }
  std::vector<std::string_view> arguments;
  if (blocked != nullptr && !blocked->wait.replacements.empty()) {
    arguments.assign(request.arguments.begin(), request.arguments.end());
    for (const ArgumentReplacement& replacement : blocked->wait.replacements) {
      arguments[replacement.index] = replacement.value;
    }
    request.arguments = arguments;
  }
  // A waiter that runs for another reason must not fail because its key has got another type.
  const bool is_premature = blocked != nullptr && !has_ready_key(*blocked);
  const size_t reply_offset = attempt.output.size();
  const size_t signal_count = keyspace_.get_wait_queues().count_signaled_queues();
  CommandStatistics& statistics = get_statistics(*request.command);
  const uint64_t call_count = statistics.call_count;

  std::optional<KeyWait> wait;
  Unit unit{request, {.keys = request.keys, .allows_replica_reads = session.allows_replica_reads}};
  unit.requirements.add_command(*request.command);
  unit.requirements.is_waiter = blocked != nullptr;
  unit.key_wait = &wait;
  unit.is_premature = is_premature;
  ExecutionResult result = execute_unit(unit, attempt);
  if (blocked != nullptr) {
    statistics.call_count = call_count;
  }
  if (result.wait_reason == WaitReason::kLock && blocked != nullptr) {
    if (node_.now.monotonic >= blocked->deadline) {
      return finish_blocked_request(attempt, {});
    }
    // Later waiters must leave its element to it.
    session.blocked->reservation_deadline = MonotonicTime::max();
    if (!is_premature && blocked->registration->get_state() != KeyWaitQueues::State::kReserving) {
      blocked->registration->set_state(KeyWaitQueues::State::kReserving);
    }
  }
  if (result.wait_reason != WaitReason::kNone) {
    return result;
  }
  if (result.is_refused || (!wait && !is_premature)) {
    session.blocked.reset();
    return result;
  }

  attempt.output.truncate_to(reply_offset);
  if (attempt.shared_values != nullptr) {
    attempt.shared_values->clear();
  }
  // Otherwise two waiters could wake each other for ever.
  keyspace_.get_wait_queues().truncate_signals(signal_count);
  const Status status =
      blocked == nullptr ? block_session(request, *std::move(wait), session) : Status();
  if (writer_ && (blocked != nullptr || !status)) {
    keyspace_.roll_back_to(unit.savepoint);
  }
  // The changes of a first attempt are idempotent, so it may be redirected like a read.
  result.reply_kind = std::min(result.reply_kind, ReplyKind::kRead);
  if (!status) {
    ReplyWriter(attempt.output, session.resp_version).write_error(status.get_error());
    return result;
  }
  if (KeyWaitQueues::Registration& registration = *session.blocked->registration;
      registration.get_state() != KeyWaitQueues::State::kSleeping) {
    registration.set_state(KeyWaitQueues::State::kSleeping);
  }
  if (session.is_proxied) {
    write_blocked_notice(session.blocked->wait, attempt.output);
    session.blocked->wait.replacements.clear();  // The proxy applies them.
    return result;
  }
  return node_.now.monotonic < session.blocked->deadline ? ExecutionResult{WaitReason::kKey}
                                                         : finish_blocked_request(attempt, result);
}

Status Executor::block_session(const Request& request, KeyWait wait, Session& session) {
  const std::span<const SlotKey> keys =
      request.keys.first(std::min(wait.max_key_count, request.keys.size()));
  const size_t byte_count = KeyWaitQueues::Registration::measure_bytes(keys);
  if (std::optional<Error> error = check_queue_limit(session, byte_count)) {
    return *std::move(error);
  }
  session.blocked = std::make_unique<BlockedRequest>(node_.now.monotonic, wait.timeout);
  BlockedRequest& blocked = *session.blocked;
  blocked.memory_charge.set_bytes(queued_bytes_, byte_count);
  blocked.registration = std::make_unique<KeyWaitQueues::Registration>(
      keyspace_.get_wait_queues(), session.id, keys,
      /*is_observer=*/wait.is_ready != nullptr, wait.group_name);
  blocked.wait = std::move(wait);
  return {};
}

ExecutionResult Executor::finish_blocked_request(Attempt& attempt, ExecutionResult result) {
  std::exchange(attempt.session.blocked, nullptr)
      ->write_empty_reply({attempt.output, attempt.session.resp_version});
  return result;
}

}  // namespace slotkv
