// Admits each command, of a request, a transaction, a script or a part, against the locks of
// cross-shard transactions. See docs/internals/cross-shard-protocol.md.

#include "commands/key_pattern.h"
#include "execution/executor.h"
#include "execution/transaction_part.h"
#include "storage/transaction_table.h"

namespace slotkv {
namespace {

constexpr Duration kPollInterval = 1ms;
// A part that yields to other requests may hold locks that they wait for.
constexpr Duration kMaxYieldDuration = 50ms;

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
  for (const TransactionTable::Prepare& prepare : transactions_.get_prepares()) {
    for (const SlotKey& key : prepare.keys) {
      if (key.get_slot() < scope.slots.first || key.get_slot() > scope.slots.last) {
        continue;
      }
      if (Admission admission = admit_key_lock(key, LockMode::kRead, unit, attempt);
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
                                   Attempt& attempt) {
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
    return {};
  }

  // Nothing may observe the expiry of a locked key, because a decider's clock can be behind.
  const bool has_expired = has_expired_parts(make_key_reader(), key);
  const TransactionTable::LockHolder& oldest = holders.front();
  const LockRequest request = make_lock_request(part, mode);
  if (!has_expired && request.is_compatible_with(oldest.mode, oldest.prepare->record)) {
    const KeyWaitQueues::Queue* queue = transactions_.get_wait_queues().find_queue(key);
    const LockWait* wait = attempt.session.lock_wait.get();
    const bool must_yield = takes_lock && queue != nullptr &&
                            queue->sleepers.size() > queue->observer_count &&
                            (wait == nullptr || !wait->has_turn);
    return must_yield
               ? wait_for_lock(
                     {.slot = key.get_slot(), .key = &key, .is_yielding = true, .request = request},
                     unit, attempt)
               : Admission{};
  }
  // A read of one key can take effect before every transaction that was prepared after its arrival.
  // So can a listing, which is no snapshot.
  if (!has_expired && !unit.requirements.is_transaction && unit.request.keys.size() <= 1 &&
      std::holds_alternative<ReadHandler>(unit.request.command->handler)) {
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
  return wait_for_lock({.slot = key.get_slot(), .key = &key, .request = request}, unit, attempt);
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
  bool is_free = false;
  if (writer_ && (slot || command.flags.reads_all_keys || command.is_write() ||
                  unit.requirements.is_transaction)) {
    is_free =
        transactions_.drain_slots({{slot ? SlotRange{*slot, *slot} : kAllSlots}}, shard_time_);
  } else {
    // An iteration is no snapshot, and a replica cannot keep new prepares out.
    const uint64_t arrival_ordinal = get_lock_wait(attempt.session).arrival_ordinal;
    const UnixTime now = writer_ ? shard_time_ : state_time_;
    is_free = std::ranges::none_of(transactions_.get_prepares(), [&](const auto& prepare) {
      return (prepare.ordinal <= arrival_ordinal || prepare.record.earliest_live <= now) &&
             locks_slot(prepare);
    });
  }
  return is_free ? Admission{} : wait_for_lock({.slot = slot.value_or(Slot{})}, unit, attempt);
}

LockWait& Executor::get_lock_wait(Session& session) const {
  if (session.lock_wait == nullptr) {
    session.lock_wait = std::make_unique<LockWait>(node_.now.monotonic);
  }
  LockWait& wait = *session.lock_wait;
  if (const uint64_t term = node_.log.get_term().value;
      wait.term != term || wait.generation != transactions_.get_generation()) {
    wait.term = term;
    wait.generation = transactions_.get_generation();
    wait.arrival_ordinal = transactions_.get_last_ordinal();
  }
  return wait;
}

Admission Executor::wait_for_lock(const LockObstacle& obstacle, const Unit& unit,
                                  Attempt& attempt) {
  LockWait& wait = get_lock_wait(attempt.session);
  const MonotonicTime now = node_.now.monotonic;
  // A replica cannot keep new holders out, so it leaves a long wait to its primary.
  const bool can_redirect =
      !writer_ && admission_state_.remote_primary != nullptr && obstacle.key != nullptr;
  Duration timeout =
      can_redirect ? node_.settings.slot_move_timeout : node_.settings.unavailable_timeout;
  if (unit.part != nullptr) {
    const PartHeader& header = unit.part->header;
    timeout = obstacle.is_yielding && !header.holds_no_locks
                  ? kMaxYieldDuration * (header.timeout / kDefaultPrepareTimeout)
                  : header.timeout;
  }
  if (now >= wait.start_time + timeout) {
    if (unit.part != nullptr) {
      return {.refusal = make_conflict_error(obstacle.slot)};
    }
    if (can_redirect) {
      return {.refusal = redirect_to_primary(admission_state_, obstacle.slot)};
    }
    return {.refusal = make_error(
                "LOCKED A cross-shard transaction has locked a key of the request for {} ms",
                timeout / 1ms)};
  }

  const std::optional<uint64_t> key_hash = obstacle.key != nullptr && !obstacle.is_observer
                                               ? std::optional(obstacle.key->get_hash())
                                               : std::nullopt;
  if (const std::optional<uint64_t> previous_hash = std::exchange(wait.awaited_key_hash, key_hash);
      previous_hash && previous_hash != key_hash) {
    LockClaim& claim = wait.claims.emplace_front();
    claim.key_hash = *previous_hash;
    claim.start_time_us = unit.part != nullptr ? unit.part->header.start_time_us : 0;
    lock_claims_.add_claim(claim);
  }
  wait.has_turn = false;
  wait.request = obstacle.request;
  wait.retry_time = obstacle.key == nullptr ? now + kPollInterval : wait.start_time + timeout;
  if (obstacle.key == nullptr) {
    wait.registration.reset();
  } else if (!wait.registration || wait.is_observer != obstacle.is_observer ||
             wait.registration->get_positions().front().queue->name != obstacle.key->get_name()) {
    wait.is_observer = obstacle.is_observer;
    wait.registration.emplace(transactions_.get_wait_queues(), attempt.session.id,
                              std::span(obstacle.key, 1), obstacle.is_observer);
  }
  return {WaitReason::kLock};
}

}  // namespace slotkv
