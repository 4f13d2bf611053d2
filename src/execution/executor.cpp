#include "execution/executor.h"

#include <algorithm>

#include "commands/mirror_session.h"
#include "commands/server/node_role.h"
#include "execution/memory_admission.h"
#include "execution/transaction_part.h"
#include "protocol/link_frame.h"
#include "storage/transaction_table.h"
#include "transaction/part_protocol.h"

namespace slotkv {
namespace {

// This fraction of the node-wide queue limit is reserved for transactions of up to this size.
constexpr size_t kQueueReserveDivisor = 8;
constexpr size_t kMaxSmallQueueBytes = 16 * kKiB;

// A size-bounded command runs untimed up to this fraction of the bytes of a fast one.
constexpr size_t kUntimedBytesDivisor = 16;

// A transaction reads the clock after 64 fast commands, or after 4 others.
size_t estimate_command_steps(CommandFlags flags) {
  return WorkLimiter::kStepsPerCheck / (flags.is_fast || flags.is_size_bounded ? 64 : 4);
}

ReplyWriter make_reply_writer(Attempt& attempt) {
  return {attempt.output, attempt.session.resp_version,
          attempt.output.size() + attempt.max_reply_bytes, attempt.shared_values};
}

// Extracts the message from the encoded error reply "-<message>\r\n".
std::string_view get_error_message(std::string_view encoded_reply) {
  return encoded_reply.substr(1, encoded_reply.size() - 3);
}

bool is_redirect(std::string_view reply) {
  return reply.starts_with("-MOVED ") || reply.starts_with("-ASK ");
}

}  // namespace

void mark_refusal(Attempt& attempt, size_t reply_offset, std::span<const SlotKey> keys) {
  attempt.output.data()[reply_offset] = kRefusalMarker;
  attempt.session.is_closing = true;
  for (const SlotKey& key : keys) {
    attempt.session.refused_slots.insert_slot(key.get_slot());
  }
}

Error make_denial_error(const Session& session, const CommandSpec& command) {
  return session.is_authenticated() ? make_error("NOPERM {}", session.describe_denial(command))
                                    : Error{"NOAUTH Authentication required."};
}

Error make_reply_limit_error(size_t max_reply_bytes) {
  return make_error("ERR the reply exceeds the limit of {} bytes", max_reply_bytes);
}

Error make_forbidden_in_transaction_error(const CommandSpec& command) {
  return make_error("ERR Command '{}' not allowed inside a transaction", command.name);
}

void reject_request(const Request& request, const Error& error, TransactionQueue& transaction,
                    ReplyWriter reply) {
  // Even a malformed EXEC ends the transaction.
  if (equals_ignoring_case(request.arguments.front(), "exec")) {
    transaction.reset();
    const std::string_view cause = error.message;
    reply.write_error(make_error("EXECABORT Transaction discarded because of: {}",
                                 cause.substr(cause.starts_with("ERR ") ? 4 : 0)));
  } else {
    transaction.fail_transaction();
    reply.write_error(error);
  }
}

Executor::Executor(NodeServices& node, Keyspace& keyspace, size_t& queued_bytes,
                   uint64_t random_seed)
    : node_(node),
      keyspace_(keyspace),
      queued_bytes_(queued_bytes),
      random_(random_seed),
      admission_state_{node.settings, keyspace, node.cluster_map, node.transfers},
      first_command_(get_command_table().data()) {
  node_.statistics.commands.resize(get_command_table().size());
  node_.load_profile = &load_profile_;
}

void Executor::begin_batch() {
  const ReplicatedLog& log = node_.log;
  const Member* primary = log.find_primary();
  const bool is_remote = primary != nullptr && primary->id != log.get_node_id();
  admission_state_.role = log.get_serving_role();
  admission_state_.shard_id = log.get_shard_id();
  admission_state_.serving_state = node_.serving_state;
  admission_state_.in_doubt_slots = &node_.in_doubt_slots;
  admission_state_.recovery_state = &node_.recovery_state;
  admission_state_.is_catalog_complete = node_.is_catalog_complete;
  admission_state_.remote_primary = is_remote ? &primary->address : nullptr;
  admission_state_.is_drained =
      is_remote && node_.cluster_map.is_member_drained(log.get_shard_id(), log.get_node_id());
  admission_state_.is_lag_unproven = !log.is_lag_proven();
  admission_state_.primary_silence = log.get_primary_silence();

  format_version_ = log.get_format_version();
  shard_time_ = log.get_shard_time();
  is_time_outdated_ =
      admission_state_.role == ServingRole::kReplica && !log.is_time_estimate_recent();
  command_time_ = is_time_outdated_ ? log.get_reported_primary_time() : shard_time_;
  state_time_ = log.get_state_time();
  update_read_position();
  max_primary_time_ = log.compute_max_primary_time().value_or(kNoDeadline - 1ms);
  admission_state_.present_estimate = shard_time_;
  admission_state_.is_time_unconfirmed =
      admission_state_.role == ServingRole::kPrimary && !log.is_time_confirmed();

  const Duration threshold(node_.settings.slow_log_threshold_us);
  const bool logs_fast_units = threshold >= Duration{} && threshold < kMaxFastUnitDuration;
  max_untimed_bytes_ = logs_fast_units ? 0 : kMaxFastUnitBytes;

  work_limiter_.set_max_element_count(node_.settings.max_command_element_count);
  transactions_.expire_drains(shard_time_);
  read_validations_.remove_expired_reads(node_.now.monotonic);
  if (!fences_.is_empty()) [[unlikely]] {
    fences_.remove_expired_fences(node_.now.monotonic);
  }
  writer_.reset();
  admission_state_.write_credit_bytes =
      admission_state_.role == ServingRole::kPrimary ? log.get_write_credit() : UINT64_MAX;
  if (admission_state_.role == ServingRole::kPrimary) {
    writer_.emplace(keyspace_, shard_time_).set_work_limiter(&work_limiter_);
    max_batch_effect_bytes_ = log.get_proposal_capacity();
    max_waiter_effect_bytes_ = log.get_max_proposal_capacity();
    admission_state_.has_proposal_capacity = max_batch_effect_bytes_ > 0;
    admission_state_.has_waiter_capacity = max_waiter_effect_bytes_ > 0;
    admission_state_.has_single_voter = log.has_single_voter();
    admission_state_.needs_low_disk = log.needs_low_disk();
    update_memory_budget();
  }
}

void Executor::update_memory_budget() {
  admission_state_.memory = {keyspace_, node_.log.get_shard_memory_limits(),
                             node_.transfers.get_reserved_serving_bytes() +
                                 transactions_.get_reserved_bytes() -
                                 transactions_.get_allowance_bytes()};
}

void Executor::update_read_position() {
  read_position_ =
      make_read_position(node_.log.get_recovery_epoch(), node_.log.get_commit_index().value);
}

UnixTime Executor::bound_request_time(const RequestProgress& progress) const {
  return progress.passed_barrier ? node_.log.get_reported_primary_time() : max_primary_time_;
}

void Executor::require_recent_time(Unit& unit, const Attempt& attempt) const {
  if (is_time_outdated_) [[unlikely]] {
    unit.outcome = admit_after_barrier(BarrierKind::kReadIndex, admission_state_, unit.requirements,
                                       attempt.progress);
  }
}

bool Executor::needs_time_entry() const {
  return writer_ && writer_->get_expiry_dependency().latest_expired > node_.log.get_state_time();
}

template <typename Call>
[[gnu::always_inline]] inline bool Executor::sample_call(CommandStatistics& statistics,
                                                         Call run_call) {
  if (statistics.skip_count > 0) [[likely]] {
    --statistics.skip_count;
    return run_call();
  }
  return time_call(statistics, run_call);
}

template <typename Call>
[[gnu::noinline, gnu::cold]] bool Executor::time_call(CommandStatistics& statistics,
                                                      Call run_call) {
  const Duration start_time = node_.control.read_batch_duration();
  if (run_call()) {
    return true;
  }
  const Duration duration = node_.control.read_batch_duration() - start_time;
  statistics.record_timed_call(std::max(duration, Duration{}), node_.now.monotonic, random_);
  return false;
}

ExecutionResult Executor::execute_request(const Request& request, Attempt& attempt) {
  Session& session = attempt.session;
  if (request.command == nullptr) [[unlikely]] {
    return refuse_before_admission(request, attempt, describe_invalid_request(request.arguments));
  }
  const CommandSpec& command = *request.command;
  session.last_command = &command;
  // The user cannot change while a transaction is open, so EXEC need not repeat this check.
  if (!session.is_permitted(command)) [[unlikely]] {
    return refuse_before_admission(request, attempt, make_denial_error(session, command));
  }
  if (session.is_in_subscribed_mode() && !command.flags.allows_subscribed_mode) [[unlikely]] {
    return refuse_before_admission(request, attempt, make_subscribed_mode_error(command));
  }
  // The subscription must start before a later request of its connection can publish.
  if (session.unconfirmed_request_count > 0 && !command.flags.allows_subscribed_mode) [[unlikely]] {
    return {WaitReason::kLog};
  }
  if (session.transaction.is_open() && !command.flags.bypasses_transaction) {
    return queue_request(request, attempt);
  }
  if (std::holds_alternative<TransactionControl>(command.handler)) {
    return execute_control(request, attempt);
  }
  if (command.flags.is_pubsub) [[unlikely]] {
    return execute_pubsub_request(request, attempt);
  }
  if (command.flags.is_blocking) [[unlikely]] {
    return execute_blocking_request(request, attempt);
  }
  if (attempt.progress.retry_term && command.flags.requires_primary &&
      (!writer_ || attempt.progress.retry_term != node_.log.get_term())) [[unlikely]] {
    ++node_.statistics.unknown_outcome_count;
    return refuse_before_admission(request, attempt, Error{std::string(kUnknownOutcomeError)});
  }
  Unit unit{request, {.keys = request.keys, .allows_replica_reads = session.allows_replica_reads}};
  unit.requirements.add_command(command);
  return execute_unit(unit, attempt);
}

ExecutionResult Executor::refuse_before_admission(const Request& request, Attempt& attempt,
                                                  const Error& error) {
  if (request.command != nullptr) {
    ++get_statistics(*request.command).rejected_count;
  }
  reject_request(request, error, attempt.session.transaction, make_reply_writer(attempt));
  return {};
}

size_t Executor::get_available_queue_bytes(const Session& session) const {
  const size_t max_bytes = node_.settings.clients.max_queued_transaction_bytes;
  const size_t free_bytes = subtract_saturating(max_bytes, queued_bytes_);
  const size_t small_bytes =
      subtract_saturating(kMaxSmallQueueBytes, session.transaction.get_memory_bytes());
  return std::max(subtract_saturating(free_bytes, max_bytes / kQueueReserveDivisor),
                  std::min(free_bytes, small_bytes));
}

std::optional<Error> Executor::check_queue_limit(const Session& session, size_t added_bytes) const {
  if (added_bytes <= get_available_queue_bytes(session)) {
    return std::nullopt;
  }
  return make_error(
      "OOM queued transactions, watched keys and awaited keys need {} bytes. The limit is {} "
      "bytes, and its last "
      "eighth is for transactions of up to {} bytes",
      queued_bytes_ + added_bytes, node_.settings.clients.max_queued_transaction_bytes,
      kMaxSmallQueueBytes);
}

ExecutionResult Executor::queue_request(const Request& request, Attempt& attempt) {
  if (request.command->flags.forbids_transaction) {
    return refuse_before_admission(request, attempt,
                                   make_forbidden_in_transaction_error(*request.command));
  }
  const size_t request_bytes = TransactionQueue::measure_request_bytes(request.arguments);
  if (const std::optional<Error> error = check_queue_limit(attempt.session, request_bytes)) {
    return refuse_before_admission(request, attempt, *error);
  }
  attempt.session.transaction.queue_request(request.arguments, queued_bytes_);
  make_reply_writer(attempt).write_simple_string("QUEUED");
  return {};
}

ExecutionResult Executor::execute_control(const Request& request, Attempt& attempt) {
  Session& session = attempt.session;
  ReplyWriter reply = make_reply_writer(attempt);
  switch (std::get<TransactionControl>(request.command->handler)) {
    case TransactionControl::kMulti:
      session.transaction.open_transaction();
      reply.write_ok();
      break;
    case TransactionControl::kExec:
      if (!session.transaction.is_open()) {
        reply.write_error("ERR EXEC without MULTI");
      } else if (session.transaction.has_failed()) {
        session.transaction.reset();
        reply.write_error("EXECABORT Transaction discarded because of previous errors.");
      } else {
        return execute_transaction(request, attempt);
      }
      break;
    case TransactionControl::kDiscard:
      if (session.transaction.is_open()) {
        session.transaction.reset();
        reply.write_ok();
      } else {
        reply.write_error("ERR DISCARD without MULTI");
      }
      break;
    case TransactionControl::kWatch:
      return execute_watch(request, attempt);
    case TransactionControl::kPart:
      return execute_part(request, attempt);
  }
  ++get_statistics(*request.command).call_count;
  return {};
}

ExecutionResult Executor::execute_watch(const Request& request, Attempt& attempt) {
  Session& session = attempt.session;
  const size_t watch_bytes =
      session.transaction.measure_watch_bytes(request.keys, get_available_queue_bytes(session));
  if (const std::optional<Error> error = check_queue_limit(session, watch_bytes)) {
    session.transaction.fail_watch();
    return refuse_before_admission(request, attempt, *error);
  }
  Unit unit{request, {.keys = request.keys, .allows_replica_reads = session.allows_replica_reads}};
  const size_t reply_offset = attempt.output.size();
  ExecutionResult result = execute_unit(unit, attempt);
  if (result.wait_reason == WaitReason::kNone && !result.is_refused) {
    result.watch_generation =
        session.transaction.watch_keys(get_reader(), request.keys, queued_bytes_);
  } else if (!session.is_proxied && session.library_name.starts_with("go-redis") &&
             is_redirect(attempt.output.get_view().substr(reply_offset))) {
    // ClusterClient.Watch of go-redis 9 reports success if the WATCH of its last attempt is
    // redirected. It does return the redirect of the next command.
    attempt.output.truncate_to(reply_offset);
    make_reply_writer(attempt).write_ok();
    session.transaction.fail_watch();
  } else if ((unit.outcome.refusal || (result.is_refused && !session.is_proxied)) &&
             session.transaction.count_watches() > 0) {
    session.transaction.fail_watch();  // A pipelined EXEC must not rely on the earlier keys alone.
  }
  return result;
}

ExecutionResult Executor::execute_transaction(const Request& request, Attempt& attempt) {
  TransactionQueue& transaction = attempt.session.transaction;
  transaction.resolve_requests(keyspace_.get_hasher(), transaction_requests_);
  Unit unit{request,
            {.keys = transaction_requests_.get_all_keys(),
             .is_transaction = true,
             .is_exec = true,
             .has_watches = transaction.count_watches() > 0,
             .allows_replica_reads = attempt.session.allows_replica_reads}};
  for (size_t index = 0; index < transaction_requests_.size(); ++index) {
    const CommandSpec& command = *transaction_requests_.get_request(index).command;
    unit.requirements.add_command(command);
    unit.reads_replicated_state |= command.flags.reads_replicated_state;
  }
  const ExecutionResult result = execute_unit(unit, attempt);
  transaction_requests_.clear();
  if (result.wait_reason == WaitReason::kNone) {
    transaction.reset();
  }
  return result;
}

// Discovery, subscriptions and administration continue, so that a paused node stays manageable.
bool Executor::is_paused(const Unit& unit) const {
  const auto is_affected = [this](const CommandSpec& command) {
    const bool is_read = std::holds_alternative<ReadHandler>(command.handler) ||
                         command.is_script() || command.name == "ping";
    return !command.flags.is_admin &&
           (command.may_change_state() || (is_read && node_.client_pause.includes_reads));
  };
  for (size_t index = 0; unit.requirements.is_exec && index < transaction_requests_.size();
       ++index) {
    if (is_affected(*transaction_requests_.get_request(index).command)) {
      return true;
    }
  }
  // An export lets another shard read the key, or change it.
  if (unit.part != nullptr && !unit.part->header.exports.empty() &&
      (node_.client_pause.includes_reads || unit.part->has_writable_export())) {
    return true;
  }
  // Otherwise the fence would expire while its flush is paused.
  if (unit.part != nullptr && unit.part->header.kind == PartKind::kAddFlushFence) {
    return true;
  }
  return !unit.is_premature && is_affected(*unit.request.command);
}

ExecutionResult Executor::execute_unit(Unit& unit, Attempt& attempt) {
  if (node_.now.monotonic < node_.client_pause.end_time && is_paused(unit)) [[unlikely]] {
    return {WaitReason::kPause};
  }
  unit.requirements.is_from_mirror =
      is_mirror_session(attempt.session, node_.settings, node_.log.get_term());
  if (const Admission admission =
          admit_request(admission_state_, unit.requirements, attempt.progress);
      !admission.is_granted()) [[unlikely]] {
    return defer_or_refuse(admission, unit, attempt);
  }
  if (attempt.session.proxy_view) {
    if (const Admission admission = admit_in_view(unit.requirements, attempt.session);
        !admission.is_granted()) [[unlikely]] {
      return defer_or_refuse(admission, unit, attempt);
    }
  }
  // A script can read keys that it does not declare.
  if (!writer_ && !read_position_.covers(attempt.session.min_read_position) &&
      (unit.requirements.uses_replicated_state() || unit.requirements.is_transaction) &&
      !attempt.progress.passed_barrier) [[unlikely]] {
    return defer_or_refuse(admit_after_barrier(BarrierKind::kReadIndex, admission_state_,
                                               unit.requirements, attempt.progress),
                           unit, attempt);
  }

  const size_t reply_offset = attempt.output.size();
  unit.savepoint = keyspace_.get_savepoint();
  // A unit that awaits disk space does not run again before it has it. The members reserve space
  // only while it repeats its request, which a slow unit would do too rarely.
  const uint64_t known_bytes = attempt.progress.effect_bytes;
  if (const uint64_t batch_bytes =
          unit.savepoint.effect_bytes + std::max<uint64_t>(attempt.request_bytes, known_bytes);
      batch_bytes > admission_state_.write_credit_bytes) [[unlikely]] {
    if (const Admission admission = known_bytes > 0
                                        ? admit_added_bytes(node_.log, batch_bytes)
                                        : admit_request_bytes(node_.log, *unit.request.command,
                                                              unit.requirements, batch_bytes);
        !admission.is_granted()) {
      return defer_or_refuse(admission, unit, attempt);
    }
  }
  const uint64_t old_padding_bytes = keyspace_.get_padding_bytes();
  work_limiter_.reset_steps();
  const bool may_write =
      writer_ && (unit.requirements.is_write || unit.requirements.is_transaction);
  if (may_write) {
    writer_->begin_unit(admission_state_.memory.get_unit_limits());
  } else if (!writer_) {
    reader_.emplace(keyspace_, state_time_).set_work_limiter(&work_limiter_);
  }
  ReplyWriter reply = make_reply_writer(attempt);
  Admission& outcome = unit.outcome;
  const bool is_sample = load_profile_.select_sample();
  const MonotonicTime sample_time =
      is_sample ? node_.control.read_profiling_time() : MonotonicTime{};
  const Duration start_time = last_batch_duration_;
  if (unit.requirements.is_exec) {
    CommandStatistics& statistics = get_statistics(*unit.request.command);
    sample_call(statistics, [&] {
      run_transaction(unit, attempt, reply);
      return false;
    });
    statistics.call_count += outcome.wait_reason == WaitReason::kNone ? 1 : 0;
  } else if (run_handler(unit.request, unit, attempt, reply)) {
    return {WaitReason::kHandler};
  }
  const CommandFlags flags = unit.request.command->flags;
  const size_t max_untimed_bytes = flags.is_fast ? max_untimed_bytes_
                                   : flags.is_size_bounded
                                       ? max_untimed_bytes_ / kUntimedBytesDivisor
                                       : 0;
  if (attempt.request_bytes + attempt.output.size() - reply_offset > max_untimed_bytes) {
    log_unit_if_slow(unit, attempt.session);
  }
  if (const Duration duration = is_sample ? node_.control.read_profiling_time() - sample_time
                                          : last_batch_duration_ - start_time;
      is_sample || duration >= LoadProfile::kMinUnsampledDuration) [[unlikely]] {
    record_load(unit, attempt, reply_offset, duration, is_sample);
  }
  if (unit.requirements.keys.size() > 1 || unit.requirements.has_watches) {
    record_multi_slot_access(unit.requirements.keys, unit, attempt.session);
  }

  if (reply.has_overflowed()) [[unlikely]] {
    outcome = attempt.max_reply_bytes < get_max_reply_bytes()
                  ? Admission{WaitReason::kOutput}
                  : Admission{.refusal = make_reply_limit_error(attempt.max_reply_bytes)};
  } else if (may_write && exceeds_data_limit(admission_state_, *writer_) && outcome.is_granted()) {
    outcome = refuse_for_memory();
  } else if (may_write && transactions_.has_prepares() && outcome.is_granted() &&
             !reply.has_error() && unit.part == nullptr &&
             uses_allowance_memory(admission_state_, *writer_)) [[unlikely]] {
    outcome =
        wait_for_lock({get_first_slot(unit.requirements.keys).value_or(Slot{})}, unit, attempt);
  } else if (keyspace_.is_copier_backlogged() && outcome.is_granted() && !reply.has_error() &&
             !flags.requires_primary && !unit.requirements.is_waiter &&
             keyspace_.get_open_effects().size() + keyspace_.get_padding_bytes() >=
                 unit.savepoint.effect_bytes + old_padding_bytes + kMinHeavyWriteBytes) {
    outcome = {WaitReason::kCopiers};
  } else if (!writer_ && reader_->get_expiry_dependency().earliest_live <=
                             bound_request_time(attempt.progress)) {
    // The key may have expired, or a renewal may be in flight. Only the primary knows which. For a
    // key that is probably live, the primary's time suffices, and that needs no log entry.
    const bool is_probably_live = !attempt.progress.passed_barrier &&
                                  reader_->get_expiry_dependency().earliest_live > shard_time_;
    if (Admission admission =
            admit_after_barrier(is_probably_live ? BarrierKind::kReadIndex : BarrierKind::kLogEntry,
                                admission_state_, unit.requirements, attempt.progress);
        !admission.is_granted()) {
      outcome = std::move(admission);
    }
  }
  if (const std::string_view effects = keyspace_.get_open_effects();
      effects.size() > admission_state_.write_credit_bytes && outcome.is_granted() &&
      !reply.has_error() && !flags.requires_primary) [[unlikely]] {
    outcome = admit_effect_bytes(node_.log, unit.requirements,
                                 effects.substr(unit.savepoint.effect_bytes), effects.size());
    if (outcome.wait_reason == WaitReason::kLog) {
      attempt.progress.effect_bytes = effects.size() - unit.savepoint.effect_bytes;
    }
  }
  if (writer_ && (reply.has_error() || !outcome.is_granted())) [[unlikely]] {
    keyspace_.roll_back_to(unit.savepoint);
    start_timing();  // The next request must not be charged with a long rollback.
  }
  if (!outcome.is_granted()) [[unlikely]] {
    attempt.output.truncate_to(reply_offset);
    if (attempt.shared_values != nullptr) {
      attempt.shared_values->clear();
    }
    return defer_or_refuse(outcome, unit, attempt);
  }

  if (unit.needs_script_source) [[unlikely]] {
    mark_refusal(attempt, reply_offset, {});
  }
  ExecutionResult result{.has_computed_error_code = unit.has_computed_error_code,
                         .slot = get_first_slot(unit.requirements.keys)};
  if (writer_ && (unit.requirements.uses_replicated_state() || unit.reads_replicated_state)) {
    const size_t effect_bytes = keyspace_.get_savepoint().effect_bytes;
    const bool has_written =
        effect_bytes != unit.savepoint.effect_bytes || unit.request.command->flags.requires_primary;
    result.reply_kind = !has_written                  ? ReplyKind::kRead
                        : attempt.progress.retry_term ? ReplyKind::kMultiBatchWrite
                                                      : ReplyKind::kWrite;
    admission_state_.has_proposal_capacity &= effect_bytes < max_batch_effect_bytes_;
    if (effect_bytes > max_batch_effect_bytes_ / 2) [[unlikely]] {
      keyspace_.set_replica_backlogged(true);  // Heavy writers leave the rest to the others.
    }
    admission_state_.has_waiter_capacity &= effect_bytes < max_waiter_effect_bytes_;
  }
  return result;
}

ExecutionResult Executor::defer_or_refuse(const Admission& admission, const Unit& unit,
                                          Attempt& attempt) {
  if (!admission.refusal && !is_wait_futile(admission.wait_reason, attempt.session)) {
    return {admission.wait_reason};
  }
  const Error refusal =
      admission.refusal.value_or(Error{"CLUSTERDOWN The cluster is down", ErrorCode::kUnavailable});
  if (refusal.code == ErrorCode::kRedirect) {
    ++node_.statistics.redirect_count;
  }
  ++get_statistics(*unit.request.command).rejected_count;
  const size_t reply_offset = attempt.output.size();
  make_reply_writer(attempt).write_error(refusal);
  if (attempt.session.is_proxied &&
      (refusal.code == ErrorCode::kRedirect || refusal.code == ErrorCode::kUnavailable ||
       unit.needs_script_source)) {
    mark_refusal(attempt, reply_offset, unit.requirements.keys);
  }
  return {.reply_kind = writer_ ? ReplyKind::kRead : ReplyKind::kLocal,
          .is_refused = true,
          .slot = get_first_slot(unit.requirements.keys)};
}

// A client library may resend MULTI to EXEC without the WATCH that preceded them. The bytes then
// equal an unconditional transaction, so only a user who never sends one can be protected.
bool Executor::violates_transaction_guard(const Session& session) const {
  if (session.permissions.contains(Permission::kWriteUnguarded) ||
      session.transaction.count_watches() > 0) [[likely]] {
    return false;
  }
  bool may_write = false;
  for (size_t index = 0; index < transaction_requests_.size(); ++index) {
    const CommandSpec& command = *transaction_requests_.get_request(index).command;
    if (command.name == "assert") {
      return false;
    }
    may_write |= command.may_change_state();
  }
  return may_write;
}

void Executor::run_transaction(Unit& unit, Attempt& attempt, ReplyWriter& reply) {
  if (unit.part != nullptr) {
    return run_part(unit, attempt, reply);
  }
  if (transactions_.has_prepares()) {
    unit.outcome = admit_watched_keys(unit, attempt);
    if (!unit.outcome.is_granted()) {
      return;
    }
  }
  if (attempt.session.transaction.has_changed_watch(get_reader()) ||
      violates_transaction_guard(attempt.session)) {
    return reply.write_null_array();
  }
  if (attempt.session.proxy_view && runs_on_arbitrary_shard(unit)) [[unlikely]] {
    unit.outcome.refusal = Error{std::string(kArbitraryShardError)};
    return;
  }
  reply.write_array_header(transaction_requests_.size());
  run_queued_commands(unit, attempt, reply);
}

void Executor::run_queued_commands(Unit& unit, Attempt& attempt, ReplyWriter& reply) {
  for (size_t index = 0; index < transaction_requests_.size() && !reply.has_overflowed(); ++index) {
    const Request request = transaction_requests_.get_request(index);
    if (request.command->flags.grows_memory && admission_state_.memory.is_data_full()) {
      unit.outcome = refuse_for_memory();
      return;
    }
    const size_t reply_offset = attempt.output.size();
    run_handler(request, unit, attempt, reply);
    if (!unit.outcome.is_granted()) {
      return;
    }
    if (reply.has_error()) {
      ++node_.statistics.rolled_back_transaction_count;
      const std::string_view cause =
          get_error_message(attempt.output.get_view().substr(reply_offset));
      unit.outcome.refusal =
          unit.part != nullptr
              ? make_error("{} {} {}", kFailedCommandCode, index, cause)
              : make_error("EXECABORT Transaction rolled back: command {} ({}): {}", index + 1,
                           to_upper_case(request.command->name), cause);
      return;
    }
  }
}

bool Executor::run_handler(const Request& request, Unit& unit, Attempt& attempt,
                           ReplyWriter& reply) {
  if (const CommandFlags flags = request.command->flags;
      attempt.session.is_proxied &&
      (flags.has_slot_argument || flags.reads_replicated_state || flags.is_pubsub)) [[unlikely]] {
    unit.outcome = admit_proxied_command(request, unit, attempt);
    if (!unit.outcome.is_granted()) {
      return false;
    }
  }
  if (transactions_.has_prepares() || transactions_.has_drain() || unit.part != nullptr ||
      !fences_.is_empty()) {
    if (Admission admission = admit_command_locks(request, unit, attempt);
        !admission.is_granted()) {
      unit.outcome = std::move(admission);
      return false;
    }
  }
  CommandStatistics& statistics = get_statistics(*request.command);
  bool should_retry = false;
  const Status status = WorkLimiter::run_within_limit([&] {
    work_limiter_.add_steps(estimate_command_steps(request.command->flags));
    should_retry = sample_call(
        statistics, [&] { return dispatch_handler(request, unit, attempt, reply, statistics); });
  });
  if (!status) [[unlikely]] {
    unit.outcome = {.refusal = status.get_error()};
  }
  return should_retry;
}

bool Executor::dispatch_handler(const Request& request, Unit& unit, Attempt& attempt,
                                ReplyWriter& reply, CommandStatistics& statistics) {
  const CommandHandler& handler = request.command->handler;
  const CommandContext common{request.arguments, request.keys,    command_time_,
                              random_,           format_version_, unit.key_wait};
  if (const auto* read_handler = std::get_if<ReadHandler>(&handler)) {
    ReadContext context{common, get_reader()};
    context.foreign_cursors = node_.settings.cluster_secret.empty() ? nullptr : &foreign_cursors_;
    context.reader.reset_lookup_counts();
    (*read_handler)(context, reply);
    if (context.uses_now) {
      require_recent_time(unit, attempt);
    }
    if (request.keys.empty() && transactions_.has_prepares() && !reply.has_error() &&
        unit.outcome.is_granted()) [[unlikely]] {
      unit.outcome = admit_listed_keys(request, unit, attempt);
    }
    if (attempt.session.tracking) [[unlikely]] {
      track_read(request, unit, *attempt.session.tracking);
    }
    node_.statistics.keyspace_hit_count += context.reader.get_lookup_counts().hit_count;
    node_.statistics.keyspace_miss_count += context.reader.get_lookup_counts().miss_count;
    if ((node_.settings.keyspace_event_flags & kMissEvents) != 0 ||
        (unit.part != nullptr && unit.part->borrowed_keys != nullptr &&
         unit.part->borrowed_keys->has_owner_events(kMissEvents))) [[unlikely]] {
      record_misses(request);
    }
    for (const SlotKey& key : request.keys) {
      ++node_.statistics.slots[key.get_slot().value].read_count;
    }
  } else if (const auto* write_handler = std::get_if<WriteHandler>(&handler)) {
    SLOTKV_CHECK(writer_);
    WriteContext context{common, *writer_};
    const size_t effect_offset = keyspace_.get_open_effects().size();
    if (const Status status = writer_->run_within_limits([&] { (*write_handler)(context, reply); });
        !status) [[unlikely]] {
      unit.outcome = {.refusal = status.get_error()};
    } else if (unit.part != nullptr && !reply.has_error()) [[unlikely]] {
      admit_changed_copies(*request.command, effect_offset, unit);
    }
    if (attempt.session.tracking) [[unlikely]] {
      track_write(request, *attempt.session.tracking);
    }
    for (const SlotKey& key : request.keys) {
      ++node_.statistics.slots[key.get_slot().value].write_count;
    }
  } else if (const auto* server_handler = std::get_if<ServerHandler>(&handler)) {
    ServerContext context{
        .arguments = request.arguments,
        .session = attempt.session,
        .node = node_,
        .work_limiter = &work_limiter_,
        .can_wait = !unit.requirements.is_transaction,
        .is_retry = attempt.progress.retry_term.has_value(),
        .waited = attempt.progress.retry_term ? attempt.progress.waited : Duration{},
        .now = command_time_};
    (*server_handler)(context, reply);
    node_.needs_control_phases |= !request.command->flags.skips_control_phases;
    if (context.needs_later_time) {
      unit.outcome = {WaitReason::kLog};
    } else if (context.uses_now) {
      require_recent_time(unit, attempt);
    }
    if (request.command->flags.is_admin && unit.part == nullptr) {
      adopt_event_setting();
    }
    if (context.should_retry) {
      SLOTKV_CHECK(context.can_wait);
      return true;
    }
  } else if (const auto* connection_handler = std::get_if<ConnectionHandler>(&handler)) {
    ConnectionContext context{request.arguments,
                              attempt.session,
                              node_.settings,
                              node_.control,
                              node_.now.monotonic,
                              "cluster",
                              is_reported_as_primary(node_.log)};
    (*connection_handler)(context, reply);
  } else if (request.command->is_script()) {
    run_script(request, unit, attempt, reply);
  } else if (request.command->is_publication()) {
    run_publish(request, unit, attempt, reply);
  } else {
    // WATCH looks its keys up here. execute_watch registers them once nothing has to be repeated.
    for (const SlotKey& key : request.keys) {
      KeyWatch::count_live_parts(get_reader(), key);
    }
    reply.write_ok();
  }
  // A command that waits runs again.
  statistics.call_count += unit.outcome.wait_reason == WaitReason::kNone ? 1 : 0;
  statistics.failed_count += reply.has_error() ? 1 : 0;
  return false;
}

Status Executor::check_execution_time() {
  const Duration timeout = node_.settings.execution_timeout;
  if (node_.control.read_batch_duration() - last_batch_duration_ < timeout) {
    return {};
  }
  return make_error(
      "ERR Request rolled back: it exceeded the time limit of {} ms (execution-timeout-ms)",
      timeout / 1ms);
}

void Executor::log_unit_if_slow(const Unit& unit, const Session& session) {
  const Duration start_time = last_batch_duration_;
  start_timing();
  const Duration duration = last_batch_duration_ - start_time;
  const Duration threshold(node_.settings.slow_log_threshold_us);
  if (duration < threshold || threshold < Duration{}) [[likely]] {
    return;
  }
  ++node_.statistics.slow_request_count;
  node_.slow_log.add_entry(
      {.time = node_.now.wall,
       .duration = duration,
       .arguments = unit.requirements.is_exec ? summarize_transaction(transaction_requests_)
                                              : summarize_request(unit.request),
       .client_address = session.remote_address,
       .client_name = session.name},
      node_.settings.max_slow_log_entry_count);
}

CommandStatistics& Executor::get_statistics(const CommandSpec& command) {
  return node_.statistics.commands[&command - first_command_];
}

}  // namespace slotkv
