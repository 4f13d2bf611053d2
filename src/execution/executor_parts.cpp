// Runs this shard's part of a cross-shard transaction as a variant of EXEC. See
// transaction/part_protocol.h and docs/internals/cross-shard-protocol.md.

#include "commands/mirror_session.h"
#include "execution/executor.h"
#include "execution/memory_admission.h"
#include "execution/transaction_part.h"
#include "pubsub/message_order.h"
#include "storage/transaction_table.h"
#include "transaction/part_decoder.h"
#include "transfer/transfer_environment.h"
#include "util/features.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// Of all prepares, and of all outboxes. Beyond it, the new parts of a peer wait while that peer has
// kPeerPendingBytes of them. So a dead peer stops no transaction of the others.
constexpr uint64_t kMaxPendingBytes = 64 * kMiB;
constexpr uint64_t kPeerPendingBytes = kMiB;
// Of one decider whose outcomes are overdue. Both shards search such a backlog linearly.
constexpr size_t kMaxStalledPrepareCount = 1024;
// Thousands of parts can wait for an overdue prepare, and for any time.
constexpr Duration kStalledPollInterval = 20ms;

// Returns the oldest prepare of `table` if it is overdue at `now`, or null.
const TransactionTable::Prepare* find_overdue_prepare(const TransactionTable& table, UnixTime now) {
  return table.has_prepares() && table.get_prepares().front().is_overdue(now)
             ? &table.get_prepares().front()
             : nullptr;
}

// An available decider resolves an overdue prepare at once.
bool has_stalled_decider(const TransactionTable::Prepare& prepare, UnixTime now,
                         const NodeSettings& settings) {
  return now - prepare.record.prepare_time >= prepare.record.timeout + settings.unavailable_timeout;
}

Status decode_commands(std::string_view commands, const KeyHasher& hasher, size_t max_bytes,
                       RequestList& requests) {
  // The list takes as much memory as that of an EXEC.
  size_t free_argument_count = max_bytes / (sizeof(std::string_view) + sizeof(SlotKey));
  ByteReader reader(commands);
  while (!reader.is_at_end()) {
    uint64_t remaining_count = reader.read_varint();
    if (remaining_count == 0) {
      return Error{std::string(kMalformedPartError)};
    }
    if (remaining_count > free_argument_count) {
      return make_error("OOM the transaction exceeds max-transaction-memory={} bytes", max_bytes);
    }
    free_argument_count -= remaining_count;
    for (; remaining_count > 0 && !reader.has_failed(); --remaining_count) {
      requests.get_argument_sink().push_back(reader.read_sized_bytes());
    }
    requests.finish_request(hasher);
  }
  return reader.has_failed() ? Error{std::string(kMalformedPartError)} : Status();
}

// Makes the checks that MULTI makes while it queues a command.
Status check_part_command(const Request& request, PartKind kind, const Session& session) {
  if (request.command == nullptr) {
    return describe_invalid_request(request.arguments);
  }
  const CommandSpec& command = *request.command;
  if (!session.is_permitted(command)) {
    return make_denial_error(session, command);
  }
  // Only the effects on keys can wait in a prepare, and a kRead may be repeated.
  if (command.flags.forbids_transaction || command.flags.bypasses_transaction ||
      (kind == PartKind::kPrepare && command.flags.changes_catalog) ||
      (kind == PartKind::kRead && command.may_change_state())) {
    return make_forbidden_in_transaction_error(command);
  }
  return {};
}

template <typename Records, typename Measure>
bool exceeds_peer_share(const Records& records, Measure measure_bytes) {
  uint64_t byte_count = 0;
  return std::ranges::any_of(records, [&](const auto& record) {
    return (byte_count += measure_bytes(record)) >= kPeerPendingBytes;
  });
}

// The commit of `vote` deletes the outcomes that it acknowledges.
bool is_outbox_full(const TransactionTable& table, const Vote& vote) {
  if (table.get_outbox_bytes() < kMaxPendingBytes) [[likely]] {
    return false;
  }
  const TransactionTable::Peer& peer = table.get_peer(vote.participant_id);
  return exceeds_peer_share(
      std::ranges::subrange(peer.find_outcome_after(vote.acknowledged_sequence), peer.outbox.end()),
      &TransactionTable::measure_outcome);
}

std::string encode_returned_messages(const BorrowedKeys& borrowed_keys,
                                     std::span<const Vote> votes) {
  if (borrowed_keys.get_returned_channels().empty()) [[likely]] {
    return {};
  }
  ReturnedMessages returned;
  for (const auto& [vote_index, channel] : borrowed_keys.get_returned_channels()) {
    returned.messages.push_back({votes[vote_index].participant_id, std::string(channel)});
  }
  return encode_value(returned);
}

// Makes the consumers of a participant await the open entry of the decider's `log`.
std::string encode_order_effect(const ReplicatedLog& log) {
  const std::string predecessors = encode_value(MessagePredecessors{
      {log.get_shard_id(),
       make_read_position(log.get_recovery_epoch(), log.get_last_position().index.value + 1)}});
  ByteBuffer effect;
  encode_effect({.kind = EffectKind::kMessageOrder, .value = predecessors}, effect);
  return std::string(effect.get_view());
}

}  // namespace

ExecutionResult Executor::execute_part(const Request& request, Attempt& attempt) {
  Session& session = attempt.session;
  const auto refuse_part = [&](const Error& error) {
    transaction_requests_.clear();
    return refuse_before_admission(request, attempt, error);
  };
  if (!session.is_proxied && !is_mirror_session(session, node_.settings, node_.log.get_term())) {
    if (session.name.starts_with(kMirrorClientPrefix)) {
      return refuse_part(Error{std::string(kReadOnlyClusterError)});
    }
    return refuse_part(Error{"ERR TXN is reserved for slotkv-proxy"});
  }
  if (writer_ && !kCrossShardFeature.is_enabled(format_version_)) {
    return refuse_part(make_error(
        "CROSSSLOT {}", kCrossShardFeature.describe_requirement(format_version_).message));
  }
  TransactionPart part;
  const KeyHasher& hasher = keyspace_.get_hasher();
  if (request.arguments[1].size() > kMaxPartBytes) {
    return refuse_part(make_part_limit_error());
  }
  if (!decode_part(request.arguments[1], admission_state_.shard_id, part.header, part.votes)) {
    return refuse_part(Error{std::string(kMalformedPartError)});
  }
  std::string joined_commands;
  for (size_t index = 2; index < request.arguments.size() && request.arguments.size() > 3;
       ++index) {
    joined_commands += request.arguments[index];
  }
  const std::string_view commands =
      request.arguments.size() > 3 ? std::string_view(joined_commands) : request.arguments[2];
  if (const Status status =
          decode_commands(commands, hasher, node_.settings.clients.max_queued_transaction_bytes,
                          transaction_requests_);
      !status) {
    return refuse_part(status.get_error());
  }
  const PartKind kind = part.header.kind;
  if (!session.permissions.contains(Permission::kWrite) &&
      (kind == PartKind::kAddFlushFence ||
       (kind == PartKind::kDecide && !std::ranges::all_of(part.votes, &Vote::is_read_only)))) {
    return refuse_part(make_denial_error(session, *request.command));
  }
  const bool is_read = kind == PartKind::kRead || kind == PartKind::kValidate || part.is_fence();
  // Every part needs the primary, also one without keys.
  Unit unit{request,
            {.is_write = !is_read || !writer_,
             .is_transaction = true,
             .is_exec = true,
             .has_watches = true,
             .is_waiter = kind == PartKind::kRelease}};
  unit.part = &part;
  for (size_t index = 0; index < transaction_requests_.size(); ++index) {
    const Request command = transaction_requests_.get_request(index);
    if (const Status status = check_part_command(command, kind, session); !status) {
      return refuse_part(
          make_error("{} {} {}", kFailedCommandCode, index, status.get_error().message));
    }
    unit.requirements.add_command(*command.command);
    part.has_publication |= command.command->is_publication();
  }

  // The unit is routed by its keys other than the borrowed ones.
  std::vector<std::string_view> borrowed_names;
  for (const Vote& vote : part.votes) {
    for (const ExportedValue& value : vote.exports) {
      borrowed_names.push_back(value.name);
    }
  }
  std::vector<SlotKey> keys;
  unit.requirements.keys = transaction_requests_.get_all_keys();
  if (!borrowed_names.empty() || !part.header.exports.empty()) {
    std::ranges::sort(borrowed_names);
    std::ranges::copy_if(unit.requirements.keys, std::back_inserter(keys), [&](const SlotKey& key) {
      return !std::ranges::binary_search(borrowed_names, key.get_name());
    });
    for (const ExportedKey& key : part.header.exports) {
      keys.push_back(hasher.make_key(key.name));
    }
    unit.requirements.keys = keys;
  }

  attempt.shared_values = nullptr;  // The values that a part has read are rolled back.
  part_keys_.clear();
  const size_t reply_offset = attempt.output.size();
  ExecutionResult result = execute_unit(unit, attempt);
  // The requests behind a decision must not overtake its next attempt.
  if (const std::string_view reply = attempt.output.get_view().substr(reply_offset);
      result.is_refused && kind == PartKind::kDecide && session.is_proxied &&
      session.transaction.count_watches() == 0 &&
      (reply.substr(1).starts_with(kConflictCode) || reply.substr(1).starts_with(kStaleVoteCode))) {
    mark_refusal(attempt, reply_offset, {});
  }
  transaction_requests_.clear();
  result.is_reply_unlogged = kind != PartKind::kDecide;
  if (result.wait_reason != WaitReason::kNone && kind == PartKind::kRead) {
    read_validations_.remove_read(part.header.id);
  }
  return result;
}

void Executor::run_part(Unit& unit, Attempt& attempt, ReplyWriter& reply) {
  const PartHeader& header = unit.part->header;
  if (header.kind == PartKind::kRelease) {
    unit.outcome = release_part(header, attempt.session);
    return reply.write_ok();
  }
  if (unit.part->is_fence()) [[unlikely]] {
    return run_fence_part(unit, attempt, reply);
  }
  unit.outcome = header.observes_watches ? admit_watched_keys(unit, attempt) : Admission{};
  if (!unit.outcome.is_granted()) {
    return;
  }
  // The dependency of this part alone goes into its vote.
  const ExpiryDependency batch_dependency = writer_->get_expiry_dependency();
  writer_->set_expiry_dependency({});
  if ((header.observes_watches && attempt.session.transaction.has_changed_watch(*writer_)) ||
      (!header.is_guarded && violates_transaction_guard(attempt.session))) {
    reply.write_null_array();
  } else if (header.kind == PartKind::kValidate) {
    validate_read(unit, reply);
  } else {
    run_part_commands(unit, attempt, reply);
  }
  writer_->set_expiry_dependency(
      {std::max(batch_dependency.latest_expired, writer_->get_expiry_dependency().latest_expired)});
}

Admission Executor::release_part(const PartHeader& header, const Session& session) {
  if (const TransactionTable::Prepare* prepare = transactions_.find_prepare(header.id)) {
    if (!session.permissions.contains(Permission::kWrite) && !prepare->record.is_read_only() &&
        !prepare->has_read_only_vote) {
      return {.refusal = make_error("NOPERM User {} has no permissions to release a write",
                                    session.user_name)};
    }
    keyspace_.change_transactions({PrepareRemoval{header.id}});
  }
  read_validations_.remove_read(header.id);
  fences_.remove_fence(header.id, node_.now.monotonic);
  return {};
}

void Executor::run_fence_part(Unit& unit, Attempt& attempt, ReplyWriter& reply) {
  const PartHeader& header = unit.part->header;
  const MonotonicTime now = node_.now.monotonic;
  const bool had_fence = fences_.has_fence(header.id);
  const bool is_blocked = transactions_.has_prepares() ||
                          (header.kind == PartKind::kAddFence && fences_.has_exclusive_fence());
  const bool is_declined =
      header.kind == PartKind::kAddFence && !had_fence && !fences_.admit_listing_fence(now);
  // The prepare of a stalled decider may last for any time, so it must delay no other prepare.
  if (header.kind == PartKind::kRemoveFence || is_declined ||
      (transactions_.has_prepares() &&
       has_stalled_decider(transactions_.get_prepares().front(), shard_time_, node_.settings))) {
    fences_.remove_fence(header.id, now);
  } else {
    fences_.add_fence(header.id, now, get_lock_wait(attempt.session).start_time + header.timeout,
                      header.kind == PartKind::kAddFlushFence);
    if (Admission admission = is_blocked ? wait_for_lock({}, unit, attempt) : Admission{};
        admission.wait_reason != WaitReason::kNone) {
      unit.outcome = std::move(admission);
      return;
    }
  }
  uint64_t outcome_sum = 0;
  for (const auto& [shard_id, peer] : transactions_.get_peers()) {
    outcome_sum += peer.applied_sequence.value;
  }
  reply.write_array_header(4);
  const int64_t version = is_blocked ? -1 : static_cast<int64_t>(outcome_sum & INT64_MAX);
  reply.write_integer(is_declined ? kDeclinedFenceSum : version);
  reply.write_count(fences_.count_added_exclusive_fences());
  reply.write_integer(fences_.compute_cooldown(now) / 1ms);
  reply.write_integer(had_fence ? 1 : 0);
}

void Executor::run_part_commands(Unit& unit, Attempt& attempt, ReplyWriter& reply) {
  TransactionPart& part = *unit.part;
  const PartHeader& header = part.header;
  unit.outcome = admit_part(unit, attempt);
  if (!unit.outcome.is_granted()) {
    return;
  }
  Vote vote{.id = header.id, .participant_id = admission_state_.shard_id};
  if (header.uses_owner_rules) {
    vote.rules = {.event_classes = static_cast<KeyEventFlags>(
                      (keyspace_.get_event_classes() & ~kMissEvents) |
                      (node_.settings.keyspace_event_flags & kMissEvents)),
                  .time = shard_time_,
                  .max_time_spread = header.max_time_spread,
                  .orders_messages = kMessageOrderFeature.is_enabled(format_version_),
                  .has_messages = part.has_publication};
  }
  ByteBuffer exported_effects;
  unit.outcome = export_keys(unit, attempt, exported_effects, vote);
  if (!unit.outcome.is_granted()) {
    return;
  }
  BorrowedKeys borrowed_keys(keyspace_, part.votes);
  if (!borrowed_keys.load_keys(shard_time_)) {
    unit.outcome = refuse_vote("an exported key has moved, has expired or is malformed");
    return;
  }
  if (!borrowed_keys.is_empty()) {
    part.borrowed_keys = &borrowed_keys;
    writer_->begin_unit(admission_state_.memory.get_unit_limits());
  }
  const uint64_t old_data_bytes = keyspace_.get_data_bytes();
  reply.write_array_header(transaction_requests_.size() + 1);
  run_queued_commands(unit, attempt, reply);
  part.borrowed_keys = nullptr;
  if (unit.outcome.is_granted() && exceeds_data_limit(admission_state_, *writer_)) {
    unit.outcome = refuse_for_memory();
  } else if (unit.outcome.is_granted() && uses_allowance_memory(admission_state_, *writer_))
      [[unlikely]] {
    unit.outcome =
        wait_for_lock({get_first_slot(unit.requirements.keys).value_or(Slot{})}, unit, attempt);
  }
  if (!unit.outcome.is_granted() || reply.has_overflowed()) {
    return;
  }

  if (header.kind == PartKind::kDecide) {
    unit.outcome = commit_transaction(part, borrowed_keys, attempt.session);
    return reply.write_bulk_string(encode_returned_messages(borrowed_keys, part.votes));
  }
  vote.dependency = writer_->get_expiry_dependency();
  if (!unlogged_notifications_.empty()) [[unlikely]] {
    distribute_misses(part, borrowed_keys, {});
    if (unit.outcome = defer_misses(unit, vote); !unit.outcome.is_granted()) {
      return;
    }
  }
  unit.outcome =
      header.kind == PartKind::kPrepare
          ? log_prepare(unit, subtract_saturating(keyspace_.get_data_bytes(), old_data_bytes), vote)
          : register_read(header, attempt.session);
  encoded_vote_.clear();
  append_versioned_value(encoded_vote_, vote, vote.rules ? kFormatVersion5 : kFormatVersion1);
  if (vote.rules) {
    unlogged_notifications_.clear();  // The vote has them.
  }
  reply.write_bulk_string(encoded_vote_.get_view());
  if (encoded_vote_.capacity() > kMaxFastUnitBytes) {
    encoded_vote_ = {};
  }
}

Admission Executor::admit_part(const Unit& unit, Attempt& attempt) {
  const PartHeader& header = unit.part->header;
  if (!fences_.is_empty() && (header.kind == PartKind::kPrepare ||
                              (header.kind == PartKind::kRead && fences_.has_exclusive_fence())))
      [[unlikely]] {
    fences_.record_refusal(node_.now.monotonic);
    return {.refusal = Error{std::string(kFenceRefusal)}};
  }
  const LockObstacle obstacle{get_first_slot(unit.requirements.keys).value_or(Slot{})};
  if (header.kind == PartKind::kPrepare) {
    if (node_.cluster_map.find_shard(header.decider_id) == nullptr ||
        transactions_.find_prepare(header.id) != nullptr) {
      return refuse_vote("the decider is unknown, or the ID is in use");
    }
    const auto& prepares = transactions_.get_peer(header.decider_id).prepares;
    const bool is_stalled =
        prepares.size() >= kMaxStalledPrepareCount && prepares.front().is_overdue(shard_time_);
    const bool is_full = transactions_.get_reserved_bytes() >= kMaxPendingBytes &&
                         exceeds_peer_share(prepares, &TransactionTable::measure_prepare);
    const TransactionTable::Prepare* overdue = find_overdue_prepare(transactions_, shard_time_);
    const bool is_beside_stalled_decider =
        overdue != nullptr && overdue->record.decider_id != header.decider_id;
    if (is_full || is_stalled ||
        (unit.part->has_writable_export() &&
         must_delay_allowance(admission_state_, header.allowance_bytes, is_beside_stalled_decider)))
        [[unlikely]] {
      Admission admission = wait_for_lock(obstacle, unit, attempt);
      if (overdue != nullptr) {
        attempt.session.lock_wait->retry_time = node_.now.monotonic + kStalledPollInterval;
      }
      if (admission.refusal && !prepares.empty() &&
          has_stalled_decider(prepares.front(), shard_time_, node_.settings)) {
        admission.refusal = Error{std::string(kStalledDeciderRefusal)};
      }
      return admission;
    }
    const bool is_heavy = header.allowance_bytes >= kMinHeavyWriteBytes;
    return is_heavy && keyspace_.is_copier_backlogged() ? Admission{WaitReason::kCopiers}
                                                        : Admission{};
  }
  bool must_wait = false;
  for (const Vote& vote : unit.part->votes) {
    if (vote.decider_id && (vote.decider_id != admission_state_.shard_id ||
                            (unit.requirements.keys.empty() &&
                             keyspace_.get_records().contains(kRetiredRecordName)))) {
      return refuse_vote("the vote is for another shard, or this one has retired");
    }
    if (const std::string_view defect = find_vote_defect(
            vote, keyspace_, node_.cluster_map, node_.log.get_recovery_epoch(), shard_time_);
        !defect.empty()) {
      return refuse_vote(defect);
    }
    must_wait |= shard_time_ < vote.dependency.latest_expired ||
                 (header.kind == PartKind::kDecide && is_outbox_full(transactions_, vote));
  }
  if (const std::optional<Milliseconds> spread =
          find_excessive_time_spread(unit.part->votes, shard_time_, header.max_time_spread)) {
    return {.refusal = make_error("{} {}", kTimeSpreadRefusal, spread->count())};
  }
  return must_wait ? wait_for_lock(obstacle, unit, attempt) : Admission{};
}

Admission Executor::log_prepare(const Unit& unit, uint64_t growth_bytes, Vote& vote) {
  const PartHeader& header = unit.part->header;
  const std::string_view open_effects =
      keyspace_.get_open_effects().substr(unit.savepoint.effect_bytes);
  if (open_effects.size() + part_keys_.get_memory_bytes() > kMaxPartBytes) {
    return {.refusal = make_part_limit_error()};
  }
  const std::string effects(open_effects);
  keyspace_.roll_back_to(unit.savepoint);

  const TransactionTable::Peer& decider = transactions_.get_peer(header.decider_id);
  vote.decider_id = header.decider_id;
  vote.decider_epoch = get_recovery_epoch(node_.cluster_map.find_shard(header.decider_id)->term);
  vote.participant_epoch = node_.log.get_recovery_epoch();
  vote.base = decider.applied_sequence;
  vote.acknowledged_sequence = decider.get_acknowledged_sequence();
  growth_bytes += grant_growth(header, growth_bytes, vote);
  PrepareRecord record{header.id,
                       header.decider_id,
                       vote.decider_epoch,
                       vote.participant_epoch,
                       vote.base,
                       header.start_time_us,
                       shard_time_,
                       header.timeout,
                       vote.dependency.earliest_live,
                       growth_bytes,
                       part_keys_.list_locks(),
                       effects};
  vote.is_read_only = effects.empty() &&
                      std::ranges::none_of(vote.exports, &ExportedValue::is_writable) &&
                      std::ranges::count(record.locks, LockMode::kWrite, &KeyLock::mode) == 0;
  keyspace_.change_transactions({std::move(record)});
  transactions_.find_prepare(header.id)->has_read_only_vote = vote.is_read_only;
  update_memory_budget();  // The rest of the batch must not use the reserved memory.
  return {};
}

Admission Executor::commit_transaction(const TransactionPart& part, BorrowedKeys& borrowed_keys,
                                       const Session& session) {
  boost::container::small_vector<Outcome, 4> outcomes(part.votes.size(),
                                                      Outcome{.id = part.header.id});
  boost::container::small_vector<ByteBuffer, 4> misses(part.votes.size());
  distribute_misses(part, borrowed_keys, {misses.data(), misses.size()});
  if (Admission admission = return_copies(part, borrowed_keys, {outcomes.data(), outcomes.size()});
      !admission.is_granted()) {
    return admission;
  }
  for (size_t index = 0; index < outcomes.size(); ++index) {
    const Vote& vote = part.votes[index];
    if (vote.rules && vote.rules->orders_messages &&
        (vote.rules->has_messages || borrowed_keys.get_returned_channels().contains(index)))
        [[unlikely]] {
      outcomes[index].effects += encode_order_effect(node_.log);
    }
    // A forged acknowledgement could lose writes, so only a user who may write can carry one.
    if (session.permissions.contains(Permission::kWrite)) {
      trim_outbox(keyspace_, vote.participant_id, vote.acknowledged_sequence);
    }
    // A proxy may release a read whose reply it has lost, so such a prepare can be gone already.
    outcomes[index].is_commit = !vote.is_read_only || !outcomes[index].effects.empty();
    outcomes[index].effects += misses[index].get_view();
    append_outcome(keyspace_, node_.log.get_recovery_epoch(), vote.participant_id,
                   std::move(outcomes[index]));
  }
  return {};
}

Admission Executor::register_read(const PartHeader& header, const Session& session) {
  if (!header.needs_validation) {
    return {};
  }
  std::vector<SlotKey> keys;
  size_t byte_count = 0;
  for (const KeyLock& lock : part_keys_.list_locks()) {
    keys.push_back(keyspace_.get_hasher().make_key(lock.name));
    byte_count += ReadValidations::measure_bytes(keys.back());
  }
  if (std::optional<Error> error = check_queue_limit(session, byte_count)) {
    return {.refusal = std::move(error)};
  }
  read_validations_.add_read(header.id, *writer_, keys, node_.now.monotonic + header.timeout,
                             queued_bytes_);
  return {};
}

void Executor::validate_read(Unit& unit, ReplyWriter& reply) {
  const TransactionId id = unit.part->header.id;
  const std::vector<KeyWatch>* watches = read_validations_.find_watches(id);
  if (watches == nullptr) {
    unit.outcome = refuse_vote("the read has timed out");
    return;
  }
  const auto conflict = std::ranges::find_if(*watches, [this](const KeyWatch& watch) {
    const auto holders = transactions_.get_lock_holders(watch.get_slot_key());
    return (!holders.empty() && holders.front().mode != LockMode::kRead) ||
           watch.has_changed(*writer_);
  });
  if (conflict == watches->end()) {
    reply.write_ok();
  } else {
    unit.outcome.refusal = make_conflict_error(conflict->get_slot_key().get_slot());
  }
  read_validations_.remove_read(id);
}

}  // namespace slotkv
