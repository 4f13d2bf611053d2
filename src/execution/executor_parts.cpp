// Runs this shard's part of a cross-shard transaction as a variant of EXEC. See
// transaction/part_protocol.h and docs/internals/cross-shard-protocol.md.

#include "execution/executor.h"
#include "execution/memory_admission.h"
#include "execution/transaction_part.h"
#include "storage/transaction_table.h"
#include "transfer/transfer_environment.h"
#include "util/features.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

// Of all prepares, and of all outboxes. Beyond it, new parts wait.
constexpr uint64_t kMaxPendingBytes = 64 * kMiB;
// Of one decider whose outcomes are overdue. Both shards search such a backlog linearly.
constexpr size_t kMaxStalledPrepareCount = 1024;

constexpr std::string_view kMalformedPartError = "ERR the arguments of TXN are malformed";

Admission refuse_vote(std::string_view reason) {
  return {.refusal = make_error("{} {}", kStaleVoteCode, reason)};
}

bool decode_part(std::string_view encoded_header, ShardId shard_id, TransactionPart& part) {
  ByteReader reader(encoded_header);
  PartHeader& header = part.header;
  read_value(reader, header, kFormatVersion1);
  const bool is_decision = header.kind == PartKind::kDecide;
  if (reader.has_failed() || !reader.is_at_end() || (is_decision && !header.exports.empty()) ||
      (!header.votes.empty() && !is_decision && header.kind != PartKind::kRead) ||
      (header.kind == PartKind::kPrepare && header.decider_id == shard_id)) {
    return false;
  }
  std::ranges::sort(header.exports, {}, &ExportedKey::name);
  part.votes.reserve(std::min(header.votes.size(), kSlotCount));
  for (const std::string_view encoded_vote : header.votes) {
    std::optional<Vote> vote = decode_value<Vote>(encoded_vote);
    if (!vote || vote->id != header.id || is_decision != static_cast<bool>(vote->decider_id)) {
      return false;
    }
    part.votes.push_back(*std::move(vote));
  }
  std::ranges::sort(part.votes, {}, &Vote::participant_id);
  return std::ranges::adjacent_find(part.votes, {}, &Vote::participant_id) == part.votes.end() &&
         std::ranges::none_of(
             header.exports, [](const ExportedKey& key) { return key.name.size() > kMaxKeyBytes; });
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

}  // namespace

ExecutionResult Executor::execute_part(const Request& request, Attempt& attempt) {
  Session& session = attempt.session;
  const auto refuse_part = [&](const Error& error) {
    transaction_requests_.clear();
    return refuse_before_admission(request, attempt, error);
  };
  if (!session.is_proxied) {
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
  if (!decode_part(request.arguments[1], admission_state_.shard_id, part)) {
    return refuse_part(Error{std::string(kMalformedPartError)});
  }
  if (const Status status = decode_commands(request.arguments[2], hasher,
                                            node_.settings.clients.max_queued_transaction_bytes,
                                            transaction_requests_);
      !status) {
    return refuse_part(status.get_error());
  }
  const PartKind kind = part.header.kind;
  const bool is_read = kind == PartKind::kRead || kind == PartKind::kValidate;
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
      result.is_refused && kind == PartKind::kDecide && session.transaction.count_watches() == 0 &&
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
    if (transactions_.find_prepare(header.id) != nullptr) {
      keyspace_.change_transactions({PrepareRemoval{header.id}});
    }
    read_validations_.remove_read(header.id);
    return reply.write_ok();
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

void Executor::run_part_commands(Unit& unit, Attempt& attempt, ReplyWriter& reply) {
  TransactionPart& part = *unit.part;
  const PartHeader& header = part.header;
  unit.outcome = admit_part(unit, attempt);
  if (!unit.outcome.is_granted()) {
    return;
  }
  Vote vote{.id = header.id, .participant_id = admission_state_.shard_id};
  ByteBuffer exported_effects;
  unit.outcome = export_keys(unit, attempt, exported_effects, vote);
  if (!unit.outcome.is_granted()) {
    return;
  }
  BorrowedKeys borrowed_keys(keyspace_, part.votes);
  if (!borrowed_keys.load_keys(shard_time_)) {
    unit.outcome = refuse_vote("an exported key has moved or expired");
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
  } else if (unit.outcome.is_granted() && borrowed_keys.exceeds_growth_limit()) {
    unit.outcome.refusal = Error{
        "OOM the keys of another shard would exceed its 'maxmemory' or 'min-free-disk-space'."};
  }
  if (!unit.outcome.is_granted() || reply.has_overflowed()) {
    return;
  }

  if (header.kind == PartKind::kDecide) {
    unit.outcome = commit_transaction(part, borrowed_keys, attempt.session);
    return reply.write_bulk_string("");
  }
  vote.dependency = writer_->get_expiry_dependency();
  unit.outcome =
      header.kind == PartKind::kPrepare
          ? log_prepare(unit, subtract_saturating(keyspace_.get_data_bytes(), old_data_bytes), vote)
          : register_read(header, attempt.session);
  encoded_vote_.clear();
  append_value(encoded_vote_, vote, kFormatVersion1);
  reply.write_bulk_string(encoded_vote_.get_view());
  if (!vote.exports.empty() && encoded_vote_.capacity() > kMaxFastUnitBytes) {
    encoded_vote_ = {};
  }
}

Admission Executor::admit_part(const Unit& unit, Attempt& attempt) {
  const PartHeader& header = unit.part->header;
  const LockObstacle obstacle{get_first_slot(unit.requirements.keys).value_or(Slot{})};
  if (header.kind == PartKind::kPrepare) {
    if (node_.cluster_map.find_shard(header.decider_id) == nullptr ||
        transactions_.find_prepare(header.id) != nullptr) {
      return refuse_vote("the decider is unknown, or the ID is in use");
    }
    const auto& prepares = transactions_.get_peer(header.decider_id).prepares;
    const bool is_stalled =
        prepares.size() >= kMaxStalledPrepareCount && prepares.front().is_overdue(shard_time_);
    return transactions_.get_reserved_bytes() < kMaxPendingBytes && !is_stalled
               ? Admission{}
               : wait_for_lock(obstacle, unit, attempt);
  }
  bool must_wait =
      header.kind == PartKind::kDecide && transactions_.get_outbox_bytes() >= kMaxPendingBytes;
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
    must_wait |= shard_time_ < vote.dependency.latest_expired;
  }
  return must_wait ? wait_for_lock(obstacle, unit, attempt) : Admission{};
}

Admission Executor::export_keys(const Unit& unit, Attempt& attempt, ByteBuffer& effects,
                                Vote& vote) {
  const PartHeader& header = unit.part->header;
  std::vector<size_t> end_offsets;
  for (const auto& [name, is_requested_writable] : header.exports) {
    const SlotKey key = keyspace_.get_hasher().make_key(name);
    const bool is_writable = is_requested_writable && header.kind == PartKind::kPrepare &&
                             attempt.session.permissions.contains(Permission::kWrite);
    // No other holder may change a watched key before the decision.
    const LockMode mode =
        !is_writable ? LockMode::kRead
        : header.observes_watches && attempt.session.transaction.get_watches().contains(key)
            ? LockMode::kWrite
            : LockMode::kSharedWrite;
    if (Admission admission = admit_key_lock(key, mode, unit, attempt); !admission.is_granted()) {
      return admission;
    }
    if (is_writable && admission_state_.memory.must_delay_growth()) [[unlikely]] {
      return {WaitReason::kLog};
    }
    if (!keyspace_.export_key(key, kMaxExportBytes, effects)) {
      return {.refusal = make_error("{} the keys that one shard sends to another exceed {} bytes",
                                    kExportLimitCode, kMaxExportBytes)};
    }
    KeyWatch::count_live_parts(*writer_, key);
    if (attempt.session.tracking) [[unlikely]] {
      track_read({unit.request.command, {}, {&key, 1}}, unit, *attempt.session.tracking);
    }
    auto& statistics = node_.statistics.slots[key.get_slot().value];
    ++(is_writable ? statistics.write_count : statistics.read_count);
    vote.exports.push_back({name, is_writable});
    end_offsets.push_back(effects.size());
  }
  for (size_t index = 0, offset = 0; index < end_offsets.size(); offset = end_offsets[index++]) {
    vote.exports[index].effects = effects.get_view().substr(offset, end_offsets[index] - offset);
  }
  return {};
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
  std::vector<KeyLock> locks = part_keys_.list_locks();
  vote.is_read_only = effects.empty() && std::ranges::all_of(locks, [](const KeyLock& lock) {
                        return lock.mode == LockMode::kRead;
                      });
  vote.max_growth_bytes =
      admission_state_.needs_low_disk
          ? 0
          : subtract_saturating(admission_state_.memory.get_max_growth_bytes(), growth_bytes);
  keyspace_.change_transactions(
      {PrepareRecord{header.id, header.decider_id, vote.decider_epoch, vote.participant_epoch,
                     vote.base, header.start_time_us, shard_time_, header.timeout,
                     vote.dependency.earliest_live, growth_bytes, std::move(locks), effects}});
  return {};
}

Admission Executor::commit_transaction(const TransactionPart& part, BorrowedKeys& borrowed_keys,
                                       const Session& session) {
  boost::container::small_vector<Outcome, 4> outcomes(part.votes.size(),
                                                      Outcome{.id = part.header.id});
  if (!borrowed_keys.return_keys(kMaxPartBytes, {outcomes.data(), outcomes.size()})) {
    return {.refusal = make_part_limit_error()};
  }
  for (size_t index = 0; index < outcomes.size(); ++index) {
    const Vote& vote = part.votes[index];
    // A forged acknowledgement could lose writes, so only a user who may write can carry one.
    if (session.permissions.contains(Permission::kWrite)) {
      trim_outbox(keyspace_, vote.participant_id, vote.acknowledged_sequence);
    }
    // A proxy may release a read whose reply it has lost, so such a prepare can be gone already.
    outcomes[index].is_commit = !vote.is_read_only || !outcomes[index].effects.empty();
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
