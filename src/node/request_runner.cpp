#include "node/request_runner.h"

#include "protocol/link_frame.h"
#include "storage/reply_history.h"
#include "storage/transaction_table.h"
#include "transfer/import_jobs.h"

namespace slotkv {
namespace {

constexpr size_t kWindowRequests = 96;
// A window ends with the request that reaches this, so parsing it takes a few milliseconds more
// than one request.
constexpr size_t kWindowBytes = kMiB;

// An iteration this long can interrupt the shard clock.
constexpr Duration kSlowIterationDuration = 50ms;
// After one, a replica pauses for a quarter of its duration, to let a round trip pass.
constexpr Duration kMaxReplicaPause = 100ms;

// A shorter start of a request makes no connection an import source. Under memory pressure, the
// rest of a split IMPORT BEGIN would wait behind all larger partial requests.
constexpr size_t kMinPartialSourceBytes = kKiB;

bool may_write(const Request& request) {
  const CommandSpec* command = request.command;
  return command != nullptr &&
         (command->is_write() || command->is_script() || command->name == "exec");
}

// Returns the reply at `offset` of `output` with its `values`, or nothing if it is too large to
// log.
std::string copy_reply(std::string_view output, size_t offset,
                       std::span<const SharedValue> values) {
  size_t byte_count = output.size() - offset;
  for (const SharedValue& value : values) {
    byte_count += value.bytes->size();
  }
  if (byte_count > ReplyHistory::kMaxLargeReplyBytes) {
    return {};
  }
  std::string reply;
  reply.reserve(byte_count);
  for (const SharedValue& value : values) {
    reply += output.substr(offset, value.offset - offset);
    offset = value.offset;
    for (const size_t start = reply.size(); reply.size() - start < value.bytes->size();) {
      reply += value.bytes->get_part(reply.size() - start);
    }
  }
  return reply.append(output.substr(offset));
}

}  // namespace

RequestRunner::RequestRunner(NodeServices& node, ClientTable& clients, WorkScheduler& scheduler,
                             WaitQueue& wait_queue, Executor& executor, CommitPipeline& pipeline,
                             Notifier& notifier)
    : node_(node),
      clients_(clients),
      scheduler_(scheduler),
      wait_queue_(wait_queue),
      executor_(executor),
      pipeline_(pipeline),
      notifier_(notifier),
      lock_queues_(node.keyspace.get_transactions().get_wait_queues()),
      lock_drains_(node.keyspace.get_transactions().get_drains()) {}

void RequestRunner::run_requests() {
  // Only short iterations confirm the shard time. Parsing a request that will wait for it, or
  // running one that needs no time, could prevent that for ever. Busy replicas can take any time,
  // and a primary whose replicas are silent steps down, so this wait needs no timeout.
  awaits_shard_time_ = awaits_shard_time_ && executor_.get_admission_state().is_time_unconfirmed;
  if (awaits_shard_time_ || node_.now.monotonic < resume_time_) [[unlikely]] {
    return;
  }
  if (!deferred_waiter_ids_.empty()) [[unlikely]] {
    retry_deferred_waiters();
  }
  if (lock_queues_.has_signals() || lock_drains_.has_resumable_prepares()) {
    executor_.start_timing();
    serve_lock_waiters();
  }
  // A proxy that misses one notice may miss those for all its waiters, one after the other.
  if (const bool has_overdue_notice = wait_queue_.expire_notices(); key_queues_.has_signals())
      [[unlikely]] {
    executor_.start_timing();
    serve_waiters(/*honors_reservations=*/!has_overdue_notice);
  }
  scheduler_.begin_iteration(clients_.get_ready_connections(), node_.now.monotonic);
  do {
    fill_window();
    if (turns_.empty()) {
      return;
    }
    run_window();
  } while (executor_.get_last_batch_duration() < WorkScheduler::kMaxBatchDuration);
  awaits_shard_time_ = executor_.get_last_batch_duration() >= kSlowIterationDuration;
  // The other primaries of a replica's server need such iterations too.
  if (awaits_shard_time_ && !executor_.is_primary()) [[unlikely]] {
    const Duration duration = executor_.get_last_batch_duration();
    resume_time_ = node_.now.monotonic + duration + std::min(duration / 4, kMaxReplicaPause);
  }
}

bool RequestRunner::is_window_full() const {
  return request_sizes_.size() == kWindowRequests || window_bytes_ >= kWindowBytes;
}

// A deferred connection gets a window of its own, because its turn may end the batch.
void RequestRunner::fill_window() {
  const auto add_turn = [this](ClientConnection* connection) {
    if (connection == nullptr) {
      return false;
    }
    clients_.schedule_update(*connection);
    const bool has_more_requests = !connection->session.is_closing && !parse_requests(*connection);
    turns_.push_back({connection, request_sizes_.size(), has_more_requests});
    return !is_window_full();
  };
  while (add_turn(scheduler_.take_runnable_connection())) {
  }
  if (turns_.empty()) {
    add_turn(scheduler_.take_deferred_connection());
  }
}

bool RequestRunner::parse_requests(ClientConnection& connection) {
  const bool is_authenticated = connection.session.is_authenticated();
  const RequestLimits& limits = is_authenticated ? node_.settings.requests : kUnauthenticatedLimits;
  LoadShedder& shedder = clients_.get_load_shedder();
  const Duration delay = shedder.is_enabled(connection.session) ? shed_requests(connection) : 0ms;
  bool is_in_multi = false;
  connection.parser.release_arguments();
  connection.session.last_request_time = node_.now.monotonic;
  for (std::string_view input = connection.input.get_view(); !input.empty();) {
    // AUTH changes the limits for the request after it.
    if (is_window_full() || (!is_authenticated && input.size() < connection.input.size())) {
      return false;
    }
    const ParseResult result =
        connection.parser.parse_request(input, limits, window_requests_.get_argument_sink());
    if (result.status == ParseStatus::kIncomplete) {
      break;
    }
    const Request request = window_requests_.finish_request(node_.keyspace.get_hasher());
    if (shedder.is_late(delay) && request.command != nullptr) [[unlikely]] {
      // The turn ends before the next request to shed.
      if (!is_in_multi && result.status == ParseStatus::kComplete &&
          shedder.should_shed(connection.session, request.command, delay)) {
        window_requests_.remove_last_request();
        return false;
      }
      is_in_multi =
          request.command->name == "multi" || (is_in_multi && request.command->name != "exec");
    }
    prefetch_keys(request);
    if (result.status == ParseStatus::kInvalid) {
      request_sizes_.push_back(0);
      break;
    }
    request_sizes_.push_back(result.request_bytes);
    window_bytes_ += result.request_bytes;
    input.remove_prefix(result.request_bytes);
  }
  return true;
}

void RequestRunner::prefetch_keys(const Request& request) {
  for (const SlotKey& key : request.keys) {
    prefetch_line(&node_.statistics.slots[key.get_slot().value]);
    prefetcher_.add_key(key, request.command->is_write());
  }
  if (request.command == import_apply_command_) [[unlikely]] {
    prefetch_imported_key(request.arguments);
  }
}

// IMPORT APPLY id source sequence command [key ...]. For the few commands whose first argument is
// no key, the prefetch is merely useless.
void RequestRunner::prefetch_imported_key(Arguments arguments) {
  constexpr size_t kIdIndex = 2;
  constexpr size_t kKeyIndex = 6;
  if (arguments.size() > kKeyIndex && arguments[kKeyIndex].size() <= kMaxKeyBytes) {
    prefetcher_.add_key(node_.keyspace.get_hasher().make_key(arguments[kKeyIndex]),
                        /*is_write=*/true,
                        node_.transfers.get_imports().find_staging_id(arguments[kIdIndex]));
  }
}

void RequestRunner::run_window() {
  prefetcher_.finish_keys();
  executor_.start_timing();
  // Even in an iteration that is already late, a window of fast requests runs whole.
  const Duration end_time = std::max(WorkScheduler::kMaxBatchDuration,
                                     executor_.get_last_batch_duration() + WorkScheduler::kQuantum);
  bool has_time_left = true;
  size_t begin_index = 0;
  for (const Turn& turn : turns_) {
    ClientConnection& connection = *turn.connection;
    size_t index = std::exchange(begin_index, turn.end_index);
    if (has_time_left) [[likely]] {
      index = run_charged_turn(turn, index);
      has_time_left = executor_.get_last_batch_duration() < end_time;
    }
    if (index < turn.end_index) [[unlikely]] {
      connection.parser.reset();
    }
    if ((index < turn.end_index || turn.has_more_requests) && !connection.has_backlog()) {
      scheduler_.enqueue_connection(connection);
    } else if (!connection.has_backlog()) {
      clients_.get_load_shedder().record_empty_queue(connection, connection.input_offset);
    }
    if (connection.input.size() >= kMinPartialSourceBytes && !connection.has_backlog() &&
        starts_with_source_command(connection.input.get_view())) [[unlikely]] {
      admit_source(connection);  // The rest of the request must not take serving input memory.
    }
  }
  window_requests_.clear();
  request_sizes_.clear();
  window_bytes_ = 0;
  turns_.clear();
}

size_t RequestRunner::run_charged_turn(const Turn& turn, size_t begin_index) {
  ClientConnection& connection = *turn.connection;
  const Duration start_time = executor_.get_last_batch_duration();
  const size_t old_effect_bytes = node_.keyspace.get_open_effects().size();
  const uint64_t old_padding_bytes = node_.keyspace.get_padding_bytes();
  const size_t end_index =
      run_turn(turn, begin_index, start_time + scheduler_.get_credit(connection.account));
  executor_.start_timing();
  const Duration duration = executor_.get_last_batch_duration() - start_time;
  if (end_index == begin_index) [[unlikely]] {
    scheduler_.restore_debts();
  }
  scheduler_.charge_connection(connection, duration);
  if (const size_t effect_bytes = node_.keyspace.get_open_effects().size();
      effect_bytes > old_effect_bytes) {
    const uint64_t padding_bytes = node_.keyspace.get_padding_bytes() - old_padding_bytes;
    connection.write_meter.record_turn(effect_bytes - old_effect_bytes + padding_bytes,
                                       end_index - begin_index, duration, node_.now.monotonic);
  }
  return end_index;
}

size_t RequestRunner::run_turn(const Turn& turn, size_t index, Duration end_time) {
  ClientConnection& connection = *turn.connection;
  while (index < turn.end_index && !connection.session.is_closing) {
    const size_t request_bytes = request_sizes_[index];
    const Request request = window_requests_.get_request(index);
    if (request_bytes == 0) [[unlikely]] {
      report_fatal_error(connection, connection.parser.get_error());
    } else if ((request.command == import_apply_command_ ||
                request.command == import_begin_command_) &&
               !admit_source(connection)) [[unlikely]] {
      return index;
    } else if (request.command != nullptr && request.command->flags.is_bulk) [[unlikely]] {
      run_bulk_request(connection, request, request_bytes);
    } else {
      run_request(connection, request, request_bytes);
    }
    if (connection.has_backlog()) [[unlikely]] {
      return index;  // The request waits.
    }
    if (lock_queues_.has_signals() || lock_drains_.has_resumable_prepares()) [[unlikely]] {
      serve_lock_waiters();
    }
    if (key_queues_.has_signals()) [[unlikely]] {
      serve_waiters();
    }
    ++index;
    if (request_bytes > kMaxFastUnitBytes) [[unlikely]] {
      executor_.start_timing();  // Queueing or refusing it takes time too.
    }
    if (executor_.get_last_batch_duration() >= end_time) [[unlikely]] {
      return index;
    }
  }
  return turn.end_index;
}

void RequestRunner::run_bulk_request(ClientConnection& connection, const Request& request,
                                     size_t request_bytes) {
  connection.is_postponed = !connection.is_postponed;
  if (connection.is_postponed) {
    // Sending the reply takes about as long again.
    return scheduler_.postpone_connection(connection, 2 * last_bulk_duration_);
  }
  const Duration start_time = node_.control.read_batch_duration();
  run_request(connection, request, request_bytes);
  last_bulk_duration_ = node_.control.read_batch_duration() - start_time;
}

void RequestRunner::run_request(ClientConnection& connection, const Request& request,
                                size_t request_bytes) {
  if (!ClientTable::admit_request(connection, request)) [[unlikely]] {
    return;
  }
  const uint64_t end_offset = connection.input_offset + request_bytes;
  const ExecutionResult result = request.arguments.empty()
                                     ? ExecutionResult{}
                                     : attempt_request(connection, request, end_offset);
  if (std::unique_ptr<LockWait>& lock_wait = connection.session.lock_wait;
      lock_wait && result.wait_reason != WaitReason::kLock) [[unlikely]] {
    lock_wait.reset();
  }
  if (result.wait_reason != WaitReason::kNone) [[unlikely]] {
    // A client whose output is merely behind may have half-closed, and still read all replies.
    connection.wait.ends_at_hangup =
        connection.session.blocked || result.wait_reason == WaitReason::kPause ||
        (request.may_block() && result.wait_reason != WaitReason::kOutput);
    LoadShedder::record_wait(connection, result.wait_reason);
    wait_queue_.park_connection(connection, result.wait_reason, end_offset);
    return;
  }
  ++node_.statistics.request_count;
  connection.lockstep.record_request();
  WaitQueue::finish_request(connection, end_offset,
                            result.is_refused || !node_.transfers.get_throttled_slots().is_empty());
  connection.input.consume_front(request_bytes);
  connection.input_offset = end_offset;
}

ExecutionResult RequestRunner::attempt_request(ClientConnection& connection, const Request& request,
                                               uint64_t end_offset) {
  const bool is_primary = executor_.get_admission_state().role == ServingRole::kPrimary;
  // A former primary may yet release replies from a state that is newer than its present one.
  if (!is_primary && !connection.held_replies.empty()) [[unlikely]] {
    return {WaitReason::kLog};
  }
  if (node_.keyspace.is_copier_backlogged() && may_write(request) && !connection.session.blocked &&
      connection.write_meter.is_heavy(node_.now.monotonic)) [[unlikely]] {
    return {WaitReason::kCopiers};
  }
  if (request.command == import_apply_command_ && !node_.transfers.reserve_import_turn())
      [[unlikely]] {
    return {WaitReason::kImportRate};
  }
  Attempt attempt{
      .session = connection.session,
      .progress = wait_queue_.get_progress(connection, end_offset),
      .output = is_primary ? connection.held_replies : connection.output,
      // TLS would need a record and a send for each part.
      .shared_values = node_.settings.tls.certificate_file.empty() ? &shared_values_ : nullptr,
      .max_reply_bytes = clients_.get_memory_limiter().get_reply_allowance(connection),
      .request_bytes = end_offset - connection.input_offset,
      .input = &connection.input};
  if (attempt.max_reply_bytes == 0) [[unlikely]] {
    return {WaitReason::kOutput};
  }

  const size_t reply_offset = attempt.output.size();
  const ExecutionResult result = connection.session.tracking
                                     ? executor_.execute_tracked_request(request, attempt)
                                     : executor_.execute_request(request, attempt);
  connection.wait.effect_bytes = attempt.progress.effect_bytes;
  const std::string_view output = attempt.output.get_view();
  const bool is_error = output.size() > reply_offset && output[reply_offset] == '-';
  if (is_error) [[unlikely]] {
    node_.statistics.errors.record_error(output.substr(reply_offset + 1),
                                         !result.has_computed_error_code);
  }
  if (connection.session.reply_mode != ReplyMode::kOn && result.wait_reason == WaitReason::kNone &&
      connection.session.advance_reply_mode(request.command, is_error)) [[unlikely]] {
    attempt.output.truncate_to(reply_offset);
    shared_values_.clear();
  } else {
    const bool is_held = is_primary && result.wait_reason == WaitReason::kNone;
    if (is_held && connection.session.write_id_base != 0 &&
        result.reply_kind != ReplyKind::kLocal && !result.is_reply_unlogged) {
      log_reply(request, result, connection.session.write_id_base + end_offset, output,
                reply_offset);
    }
    if (!shared_values_.empty()) [[unlikely]] {
      connection.shared_values.append_values(shared_values_,
                                             is_primary ? connection.output.size() : 0);
    }
    if (is_held) {
      hold_reply(connection, reply_offset, result);
    }
  }
  clients_.charge_output(connection);
  if (ByteBuffer& effects = executor_.get_unlogged_notifications(); !effects.empty()) [[unlikely]] {
    if (result.wait_reason == WaitReason::kNone && !result.is_refused && !is_error) {
      notifier_.log_notifications(effects.get_view(), connection,
                                  attempt.output.size() - reply_offset);
    }
    effects = {};
  }
  client_request_count_ += connection.is_import_source ? 0 : 1;
  if (connection.is_import_source && result.wait_reason == WaitReason::kNone) {
    const std::string_view input = connection.input.get_view();
    connection.is_import_source =
        node_.transfers.is_import_source(connection.session.id) ||
        starts_with_source_command(input.substr(std::min(attempt.request_bytes, input.size())));
  }
  return result;
}

void RequestRunner::log_reply(const Request& request, const ExecutionResult& result,
                              uint64_t write_id, std::string_view output, size_t reply_offset) {
  const std::string_view reply = output.substr(reply_offset);
  if (result.reply_kind >= ReplyKind::kWrite) {
    node_.replies->add_write(
        node_.log.get_term().value, write_id,
        shared_values_.empty() ? reply : copy_reply(output, reply_offset, shared_values_));
  } else if (shared_values_.empty() && may_write(request) && !request.command->flags.is_blocking &&
             !reply.starts_with(kRefusalMarker)) {
    node_.replies->add_unchanging_write(node_.log.get_term().value, write_id, reply);
  }
}

void RequestRunner::hold_reply(ClientConnection& connection, size_t reply_offset,
                               const ExecutionResult& result) {
  if (result.reply_kind == ReplyKind::kLocal && reply_offset == 0) {
    connection.output.append(connection.held_replies.get_view());
    connection.held_replies.clear();
  } else {
    pipeline_.hold_reply(connection, connection.held_replies.size() - reply_offset, result);
  }
}

bool RequestRunner::admit_source(ClientConnection& connection) {
  const Session& session = connection.session;
  if (connection.is_import_source || session.is_closing ||
      !session.is_permitted(*import_apply_command_)) {
    return true;
  }
  const Status status = clients_.get_import_flow().admit_source(connection);
  if (!status) {
    report_fatal_error(connection, status.get_error().message);
  }
  return static_cast<bool>(status);
}

void RequestRunner::report_fatal_error(ClientConnection& connection, std::string_view error) {
  if (!connection.held_replies.empty()) {
    wait_queue_.park_connection(connection, WaitReason::kLog, connection.input_offset);
    return;
  }
  clients_.close_with_error(connection, error);
}

}  // namespace slotkv
