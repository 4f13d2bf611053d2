// Admits each command, of a request, a transaction, a script or a part, against the locks of
// cross-shard transactions. See docs/internals/cross-shard-protocol.md.

#include "commands/data/scan_options.h"
#include "commands/key_pattern.h"
#include "execution/executor.h"
#include "execution/transaction_part.h"
#include "storage/transaction_table.h"

namespace slotkv {
namespace {

bool has_expired_parts(KeyReader reader, const SlotKey& key) {
  KeyWatch::count_live_parts(reader, key);
  return reader.get_expiry_dependency().latest_expired != UnixTime::min();
}

bool reads_unnamed_keys(const CommandSpec& command) {
  return command.flags.is_keyspace_wide && command.name != "cluster|myslots" &&
         command.name != "cluster|slot-stats";
}

LockRequest make_lock_request(const TransactionPart* part, LockMode mode) {
  if (part == nullptr) {
    return {mode};
  }
  const PartHeader& header = part->header;
  if (header.kind == PartKind::kRead || header.holds_no_locks) {
    return {mode, header.decider_id};
  }
  return {mode, header.decider_id, std::pair(header.start_time_us, header.id)};
}

bool uses_undeclared_keys(const Request& request, std::span<const SlotKey> declared_keys) {
  return (reads_unnamed_keys(*request.command) && !has_listing_scope(*request.command)) ||
         has_key_pattern(request) || std::ranges::any_of(request.keys, [&](const SlotKey& key) {
           return !std::ranges::any_of(declared_keys, std::bind_front(SlotKeyEqual{}, key));
         });
}

Admission refuse_cross_shard(std::string_view reason, const CommandSpec& command) {
  return {.refusal = make_error("CROSSSLOT '{}' {}", command.name, reason)};
}

}  // namespace

Admission Executor::admit_command_locks(const Request& request, const Unit& unit,
                                        Attempt& attempt) {
  const CommandSpec& command = *request.command;
  const TransactionPart* part = unit.part;
  // The name of a shard channel is locked while a transaction may return a message to it, so that
  // its slot stays, and the later messages of a proxy's client follow that one.
  if (command.flags.is_pubsub && !(command.is_publication() && attempt.session.is_proxied)) {
    return {};
  }
  // A slot that moves during a flush is emptied before or after the others of its new owner. The
  // fence itself waits for the decisions that have votes.
  if (!fences_.is_empty() && request.keys.size() > (unit.requirements.is_transaction ? 0 : 1) &&
      (part == nullptr || part->votes.empty()) && fences_.has_exclusive_fence()) [[unlikely]] {
    fences_.record_refusal(node_.now.monotonic);
    return wait_for_lock({.slot = request.keys.front().get_slot()}, unit, attempt);
  }
  if (part != nullptr && part->header.forbids_undeclared_keys &&
      uses_undeclared_keys(request, transaction_requests_.get_all_keys())) [[unlikely]] {
    return {.refusal = Error{std::string(kOvertakenError)}};
  }
  if (part != nullptr && part->collects_keys() && has_key_pattern(request)) [[unlikely]] {
    Admission admission;
    visit_pattern_keys(get_reader(), request, [&](const SlotKey& key) {
      admission =
          part->is_exported(key.get_name())
              ? refuse_cross_shard("uses an undeclared key that another shard needs", command)
              : admit_key_lock(key, LockMode::kRead, unit, attempt);
      return admission.is_granted();
    });
    if (!admission.is_granted()) {
      return admission;
    }
  } else if (reads_unnamed_keys(command) || has_key_pattern(request)) [[unlikely]] {
    if (part != nullptr && (part->collects_keys() ||
                            (part->borrowed_keys != nullptr && !has_listing_scope(command)))) {
      return refuse_cross_shard("reaches unnamed keys, so it must run on the deciding shard alone",
                                command);
    }
    // The proxy cannot see the commands of a script when it selects the decider.
    if (part != nullptr && !part->header.decider_has_first_key && request.keys.empty() &&
        !command.flags.has_slot_argument) {
      return refuse_cross_shard(
          "covers the shard of the first key, which is not the deciding shard", command);
    }
    if (has_listing_scope(command)) {
      return {};
    }
    if (Admission admission = admit_unnamed_keys(request, unit, attempt); !admission.is_granted()) {
      return admission;
    }
  }
  const bool defers_message =
      command.is_publication() && part != nullptr && part->header.kind == PartKind::kPrepare;
  const LockMode mode = command.is_write() || defers_message ? LockMode::kWrite : LockMode::kRead;
  for (const SlotKey& key : request.keys.first(command.keys.is_cursor ? 0 : request.keys.size())) {
    if (part != nullptr && is_borrowed_key(unit, key)) {
      const ExportedValue* value = part->borrowed_keys->find_key(key.get_name());
      if (value == nullptr ||
          ((mode == LockMode::kWrite || command.is_publication()) && !value->is_writable)) {
        return refuse_cross_shard("uses an undeclared key of another shard", command);
      }
    } else if (part != nullptr && part->is_exported(key.get_name())) {
      return refuse_cross_shard("uses an undeclared key that another shard needs", command);
    } else if (Admission admission = admit_key_lock(key, mode, unit, attempt);
               !admission.is_granted()) {
      return admission;
    }
  }
  return {};
}

Admission Executor::admit_listed_keys(const Request& request, const Unit& unit, Attempt& attempt) {
  if (!has_listing_scope(*request.command)) {
    return {};
  }
  const ListingScope scope = get_reader().get_listing_scope();
  if (scope.sample != nullptr) {
    return admit_key_lock(keyspace_.get_hasher().make_key(scope.sample->get_key()), LockMode::kRead,
                          unit, attempt);
  }
  std::optional<GlobPattern> pattern;
  if (request.command->name == "scan") {
    const Result<ScanOptions> options = parse_scan_options(request.arguments, 2, std::nullopt);
    pattern = options ? options->filter.pattern : std::nullopt;
  }
  for (const TransactionTable::Prepare& prepare : transactions_.get_prepares()) {
    for (const SlotKey& key : prepare.keys) {
      if (key.get_slot() < scope.slots.first || key.get_slot() > scope.slots.last ||
          (pattern && !pattern->matches(key.get_name()))) {
        continue;
      }
      if (Admission admission = admit_key_lock(key, LockMode::kRead, unit, attempt, scope.slots);
          !admission.is_granted()) {
        return admission;
      }
    }
  }
  return {};
}

bool Executor::is_borrowed_key(const Unit& unit, const SlotKey& key) const {
  return unit.part != nullptr && unit.part->borrowed_keys != nullptr &&
         keyspace_.get_slot_status(key.get_slot()).state == SlotState::kAbsent &&
         keyspace_.get_slot_state(key.get_slot()) != SlotState::kAbsent;
}

Admission Executor::admit_watched_keys(const Unit& unit, Attempt& attempt) {
  for (const KeyWatch& watch : attempt.session.transaction.get_watches()) {
    const SlotKey& key = watch.get_slot_key();
    // A watch of a slot that has left fails without any lock.
    if (!can_hold_keys(keyspace_.get_slot_status(key.get_slot()).state)) {
      continue;
    }
    if (Admission admission = admit_key_lock(key, LockMode::kRead, unit, attempt);
        !admission.is_granted()) {
      return admission;
    }
  }
  return {};
}

Admission Executor::admit_key_lock(const SlotKey& key, LockMode mode, const Unit& unit,
                                   Attempt& attempt, std::optional<SlotRange> listed_slots) {
  const TransactionPart* part = unit.part;
  const bool takes_lock = part != nullptr && part->header.kind == PartKind::kPrepare;
  if (takes_lock && (transactions_.is_draining(key.get_slot()) ||
                     keyspace_.get_slot_state(key.get_slot()) != SlotState::kStable)) [[unlikely]] {
    return wait_for_lock({.slot = key.get_slot(), .is_yielding = true}, unit, attempt);
  }
  if (part != nullptr && part->collects_keys()) {
    part_keys_.add_key(key, mode);
    if (part_keys_.get_memory_bytes() > kMaxPartBytes) [[unlikely]] {
      return {.refusal = make_part_limit_error()};
    }
  }
  if (takes_lock && lock_claims_.has_older_claim(key.get_hash(), part->header.start_time_us))
      [[unlikely]] {
    return part->header.holds_no_locks ? wait_for_lock({.slot = key.get_slot()}, unit, attempt)
                                       : Admission{.refusal = make_conflict_error(key.get_slot())};
  }
  const std::span<const TransactionTable::LockHolder> holders = transactions_.get_lock_holders(key);
  if (holders.empty()) [[likely]] {
    return takes_lock ? admit_before_waiters(key, {}, unit, attempt) : Admission{};
  }

  // Nothing may observe the expiry of a locked key, because a decider's clock can be behind.
  const bool has_expired = has_expired_parts(make_key_reader(), key);
  const TransactionTable::LockHolder& oldest = holders.front();
  const LockRequest request = make_lock_request(part, mode);
  if (!has_expired && request.is_compatible_with(oldest.mode, oldest.prepare->record)) {
    return takes_lock ? admit_before_waiters(key, request, unit, attempt) : Admission{};
  }
  // A read of one key can take effect before every transaction that was prepared after its arrival.
  // So can a listing, which is no snapshot. A read of several keys cannot, because it could see a
  // write that has followed such a transaction. models/lock_waits.pml checks both.
  if (!has_expired && is_single_read(unit)) {
    return oldest.prepare->ordinal > get_lock_wait(attempt.session).arrival_ordinal
               ? Admission{}
               : wait_for_lock({.slot = key.get_slot(), .key = &key, .is_observer = true}, unit,
                               attempt);
  }
  if (!std::ranges::all_of(holders, [&](const TransactionTable::LockHolder& holder) {
        return request.may_wait_for(holder.prepare->record);
      })) {
    return {.refusal = make_conflict_error(key.get_slot())};
  }
  return wait_for_lock(
      {.slot = key.get_slot(), .key = &key, .request = request, .listed_slots = listed_slots}, unit,
      attempt);
}

Admission Executor::admit_before_waiters(const SlotKey& key, const LockRequest& request,
                                         const Unit& unit, Attempt& attempt) {
  const PartHeader& header = unit.part->header;
  const LockWait* wait = attempt.session.lock_wait.get();
  if (const LockDrains& drains = transactions_.get_drains();
      !drains.is_empty() &&
      drains.must_delay_prepare(
          key,
          {wait != nullptr ? &wait->delay : nullptr,
           header.holds_no_locks ? std::nullopt : std::optional(header.start_time_us)},
          node_.now.monotonic)) [[unlikely]] {
    return wait_for_lock({.slot = key.get_slot(), .is_yielding = true, .is_drained = true}, unit,
                         attempt);
  }
  if (transactions_.get_lock_holders(key).empty() || (wait != nullptr && wait->has_turn)) {
    return {};
  }
  const KeyWaitQueues::Queue* queue = transactions_.get_wait_queues().find_queue(key);
  return queue != nullptr && queue->sleepers.size() > queue->observer_count
             ? wait_for_lock(
                   {.slot = key.get_slot(), .key = &key, .is_yielding = true, .request = request},
                   unit, attempt)
             : Admission{};
}

// A proxy adds CLUSTER MYSLOTS to each step of a listing.
bool Executor::is_single_read(const Unit& unit) const {
  const auto reads_one_key = [](const Request& request) {
    return request.keys.size() <= 1 &&
           std::holds_alternative<ReadHandler>(request.command->handler);
  };
  if (!unit.requirements.is_exec) {
    return reads_one_key(unit.request);
  }
  const size_t count = transaction_requests_.size();
  return !unit.requirements.has_watches && count > 0 &&
         reads_one_key(transaction_requests_.get_request(0)) &&
         (count == 1 ||
          (count == 2 && transaction_requests_.get_request(1).command->name == "cluster|myslots"));
}

Admission Executor::admit_unnamed_keys(const Request& request, const Unit& unit, Attempt& attempt) {
  const CommandSpec& command = *request.command;
  const std::optional<Slot> slot = command.flags.has_slot_argument
                                       ? parse_slot(request.arguments[2])
                                   : command.flags.is_keyspace_wide ? std::nullopt
                                                                    : get_first_slot(request.keys);
  const auto locks_slot = [&](const TransactionTable::Prepare& prepare) {
    return !slot || std::ranges::count(prepare.keys, *slot, &SlotKey::get_slot) > 0;
  };
  if (const LockRequest lock_request = make_lock_request(unit.part, LockMode::kRead);
      lock_request.priority &&
      std::ranges::any_of(transactions_.get_prepares(), [&](const auto& prepare) {
        return !lock_request.may_wait_for(prepare.record) && locks_slot(prepare);
      })) {
    return {.refusal = make_conflict_error(slot.value_or(Slot{}))};
  }
  const bool needs_snapshot = slot || command.flags.reads_all_keys || command.is_write() ||
                              (unit.requirements.is_transaction && !is_single_read(unit));
  if (writer_ && needs_snapshot) {
    const SlotRange slots = slot ? SlotRange{*slot, *slot} : kAllSlots;
    const TransactionTable::Prepare* holder =
        transactions_.find_oldest_holder({.slots = {{slots}}});
    if (holder == nullptr) {
      return {};
    }
    const SlotKey& key = *std::ranges::find_if(
        holder->keys, [&](const SlotKey& other) { return !slot || other.get_slot() == *slot; });
    return wait_for_lock({.slot = key.get_slot(),
                          .key = &key,
                          .request = make_lock_request(unit.part, LockMode::kWrite),
                          .listed_slots = slots},
                         unit, attempt);
  }
  // An iteration is no snapshot, and neither is a count on a replica.
  const uint64_t arrival_ordinal = get_lock_wait(attempt.session).arrival_ordinal;
  const UnixTime now = writer_ ? shard_time_ : state_time_;
  const bool is_free = std::ranges::none_of(transactions_.get_prepares(), [&](const auto& prepare) {
    return (prepare.ordinal <= arrival_ordinal || prepare.record.earliest_live <= now) &&
           locks_slot(prepare);
  });
  return is_free ? Admission{} : wait_for_lock({.slot = slot.value_or(Slot{})}, unit, attempt);
}

}  // namespace slotkv
