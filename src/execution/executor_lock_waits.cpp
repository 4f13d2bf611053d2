// How a request waits for the locks of cross-shard transactions: its timeout, and the claims or the
// drain that keep later prepares from starving it. See docs/internals/cross-shard-protocol.md.

#include "execution/executor.h"
#include "execution/transaction_part.h"
#include "protocol/request_parser.h"
#include "storage/transaction_table.h"
#include "util/features.h"

namespace slotkv {
namespace {

constexpr Duration kPollInterval = 1ms;
// For a prepare whose drain also wakes it, and for a request whose drain is suspended.
constexpr Duration kSlowPollInterval = 20ms;
// A part that yields to other requests may hold locks that they wait for.
constexpr Duration kMaxYieldDuration = 50ms;
// For as long, a request may block a decision behind it, whose locks its own holder may await.
constexpr Duration kMaxDecisionDelay = 60ms;
// The delay before a replica first repeats a request for a drain. It then doubles.
constexpr Duration kDrainRequestTimeout = 100ms;
// After this many waits for single keys, a part claims all of its keys, and a drain that has had to
// grow covers all slots.
constexpr uint32_t kMaxIncrementCount = 3;

}  // namespace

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
    wait.drain.reset();
    wait.drain_request_time = {};
    wait.drain_request_count = 0;
  }
  return wait;
}

Admission Executor::wait_for_lock(const LockObstacle& obstacle, const Unit& unit,
                                  Attempt& attempt) {
  Session& session = attempt.session;
  LockWait& wait = get_lock_wait(session);
  const MonotonicTime now = node_.now.monotonic;
  const Duration timeout = compute_lock_timeout(obstacle, unit, wait);
  // A blocked client has only its own timeout. See execute_blocking_request.
  const bool is_blocked = unit.key_wait != nullptr && session.blocked;
  const MonotonicTime deadline = is_blocked ? session.blocked->deadline : wait.start_time + timeout;
  if (now >= deadline && !is_blocked) {
    return {.refusal = make_lock_timeout_error(obstacle, unit, timeout)};
  }
  // The refusal closes the circuit, and the proxy repeats the request before it prepares again.
  const bool may_block_decision =
      session.is_proxied && writer_ && (obstacle.key != nullptr || fences_.has_exclusive_fence()) &&
      unit.key_wait == nullptr &&
      (unit.part == nullptr || unit.part->header.kind == PartKind::kDecide) &&
      session.transaction.count_watches() == 0;
  const Duration wait_duration = now - wait.start_time;
  if (may_block_decision && wait_duration >= kMaxDecisionDelay && blocks_decision(attempt)) {
    return {.refusal = Error{make_conflict_error(obstacle.slot).message, ErrorCode::kUnavailable}};
  }

  wait.has_turn = false;
  wait.request = obstacle.request;
  wait.retry_time = obstacle.key != nullptr ? deadline
                    : obstacle.is_drained   ? std::min(deadline, now + kSlowPollInterval)
                                            : now + kPollInterval;
  if (may_block_decision) {
    wait.retry_time =
        std::min(wait.retry_time, now + kMaxDecisionDelay - wait_duration % kMaxDecisionDelay);
  }
  if (obstacle.is_drained) {
    transactions_.get_drains().add_delayed_prepare(wait.delay, session.id);
  } else if (obstacle.key != nullptr) {
    wait.delay.unlink();
  }
  const bool drains = needs_drain(obstacle, unit);
  if (drains) {
    drain_keys(obstacle, unit, session);
  } else {
    claim_keys(obstacle, unit, wait);
  }
  // The queue keeps new holders out only for a request without a drain.
  const bool is_passive = obstacle.is_observer || drains;
  if (obstacle.key == nullptr) {
    wait.registration.reset();
  } else if (!wait.registration || wait.is_observer != obstacle.is_observer ||
             wait.registration->get_positions().front().queue->name != obstacle.key->get_name()) {
    wait.is_observer = obstacle.is_observer;
    wait.registration.emplace(transactions_.get_wait_queues(), session.id,
                              std::span(obstacle.key, 1), is_passive);
  }
  wait.has_admin_command = has_admin_command(unit);
  return {WaitReason::kLock};
}

// A proxy sends no other part behind an unanswered request.
bool Executor::blocks_decision(const Attempt& attempt) const {
  RequestParser parser;
  std::vector<std::string_view> arguments;
  for (std::string_view input = attempt.input->get_view().substr(attempt.request_bytes);;
       arguments.clear()) {
    const ParseResult result = parser.parse_request(input, node_.settings.requests, arguments);
    if (result.status != ParseStatus::kComplete) {
      return false;
    }
    if (!arguments.empty() && arguments.front() == "TXN") {
      return true;
    }
    input.remove_prefix(result.request_bytes);
  }
}

bool Executor::has_admin_command(const Unit& unit) const {
  for (size_t index = 0; unit.requirements.is_exec && index < transaction_requests_.size();
       ++index) {
    if (transaction_requests_.get_request(index).command->flags.is_admin) {
      return true;
    }
  }
  return unit.request.command->flags.is_admin;
}

Duration Executor::compute_lock_timeout(const LockObstacle& obstacle, const Unit& unit,
                                        const LockWait& wait) const {
  if (unit.part != nullptr) {
    const PartHeader& header = unit.part->header;
    return obstacle.is_yielding && !header.holds_no_locks
               ? kMaxYieldDuration * (header.timeout / kDefaultPrepareTimeout)
               : header.timeout;
  }
  const NodeSettings& settings = node_.settings;
  if (writer_ || !needs_drain(obstacle, unit) ||
      transactions_.get_lock_holders(*obstacle.key).front().prepare->ordinal <=
          wait.arrival_ordinal) {
    return settings.unavailable_timeout;
  }
  // The entry that ends its drain arrives with the replica's lag.
  return kReplicaDrainsFeature.is_enabled(format_version_) && !is_primary_unresponsive()
             ? std::max(settings.unavailable_timeout, settings.replication.replica_read_timeout)
             : settings.slot_move_timeout;
}

bool Executor::is_primary_unresponsive() const {
  return admission_state_.primary_silence >= node_.settings.unavailable_timeout / 2;
}

Error Executor::make_lock_timeout_error(const LockObstacle& obstacle, const Unit& unit,
                                        Duration timeout) const {
  if (unit.part != nullptr) {
    return make_conflict_error(obstacle.slot);
  }
  // The lock may have been released on the primary, or that cannot drain it for this replica.
  if (!writer_ && obstacle.key != nullptr &&
      (is_primary_unresponsive() || !kReplicaDrainsFeature.is_enabled(format_version_))) {
    return redirect_to_primary(admission_state_, obstacle.slot);
  }
  return make_error("LOCKED A cross-shard transaction has locked a key of the request for {} ms",
                    timeout / 1ms);
}

// On a primary, a request for one key has its position in the key's queue instead, and a part that
// locks keys has claims.
bool Executor::needs_drain(const LockObstacle& obstacle, const Unit& unit) const {
  if (obstacle.key == nullptr || obstacle.is_observer || obstacle.is_yielding) {
    return false;
  }
  if (obstacle.listed_slots || !writer_) {
    return true;
  }
  return unit.part != nullptr
             ? unit.part->header.kind == PartKind::kRead
             : unit.requirements.keys.size() > 1 || unit.requirements.is_transaction;
}

void Executor::claim_keys(const LockObstacle& obstacle, const Unit& unit, LockWait& wait) {
  const std::optional<uint64_t> key_hash = obstacle.key != nullptr && !obstacle.is_observer
                                               ? std::optional(obstacle.key->get_hash())
                                               : std::nullopt;
  const std::optional<uint64_t> previous_hash = std::exchange(wait.awaited_key_hash, key_hash);
  if (unit.part == nullptr || !previous_hash || previous_hash == key_hash) {
    return;
  }
  const auto add_claim = [&](uint64_t hash) {
    LockClaim& claim = wait.claims.emplace_front();
    claim.key_hash = hash;
    claim.start_time_us = unit.part->header.start_time_us;
    lock_claims_.add_claim(claim);
  };
  add_claim(*previous_hash);
  if (++wait.increment_count == kMaxIncrementCount) {
    for (const SlotKey& key : unit.requirements.keys) {
      add_claim(key.get_hash());
    }
  }
}

void Executor::drain_keys(const LockObstacle& obstacle, const Unit& unit, Session& session) {
  LockWait& wait = *session.lock_wait;
  const MonotonicTime now = node_.now.monotonic;
  DrainScope& scope = wait.drain_scope;
  const bool has_grown = !scope.covers(*obstacle.key);
  if (has_grown) {
    if (scope.key_hashes.empty() && scope.slots.is_empty()) {
      scope.add_keys(unit.requirements.keys);
      for (const KeyWatch& watch : session.transaction.get_watches()) {
        scope.add_keys({&watch.get_slot_key(), 1});
      }
    } else if (++wait.increment_count >= kMaxIncrementCount) {
      scope.slots.insert_range(kAllSlots);
    }
    if (obstacle.listed_slots) {
      scope.slots.insert_range(*obstacle.listed_slots);
    } else if (!scope.covers(*obstacle.key)) {
      scope.add_keys({obstacle.key, 1});
    }
  }

  if (!writer_) {
    if (!kReplicaDrainsFeature.is_enabled(format_version_)) {
      return;
    }
    if (has_grown || now >= wait.drain_request_time) {
      // While the cluster secret changes, the primary may have other hashes.
      if (!has_grown && wait.drain_request_count == 2) {
        scope.add_key_slots(unit.requirements.keys);
        scope.add_key_slots({obstacle.key, 1});
      }
      transactions_.get_drains().get_requested_scopes().push_back(scope);
      wait.drain_request_time =
          now + kDrainRequestTimeout * (1 << std::min(wait.drain_request_count++, 3U));
    }
    wait.retry_time = std::min(wait.retry_time, wait.drain_request_time);
    return;
  }
  // An overdue prepare may last for any time, so it must delay no other prepare.
  const PrepareRecord& holder =
      transactions_.get_lock_holders(*obstacle.key).front().prepare->record;
  const Duration remaining_duration = holder.prepare_time + holder.timeout - shard_time_;
  if (remaining_duration <= Duration{}) {
    wait.drain.reset();
    wait.retry_time = std::min(wait.retry_time, now + kSlowPollInterval);
    return;
  }
  if (has_grown || !wait.drain) {
    wait.drain.emplace(transactions_.get_drains(), scope, now,
                       transactions_.estimate_max_start_time_us());
  }
  wait.retry_time = std::min(wait.retry_time, now + remaining_duration);
}

}  // namespace slotkv
