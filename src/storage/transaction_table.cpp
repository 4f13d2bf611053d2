#include "storage/transaction_table.h"

#include <ranges>

#include "storage/effects/effect.h"
#include "storage/effects/undo_log.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

constexpr Milliseconds kDrainDuration = 20ms;
// The first byte of an encoded TransactionChange that holds a PrepareRecord.
constexpr char kPrepareTag = 0;

// Only a rollback inserts elsewhere than at the end, and then near the start.
template <typename List>
void insert_in_order(List& list, TransactionTable::Prepare& prepare) {
  const auto is_later = [&](const auto& other) { return other.ordinal > prepare.ordinal; };
  list.insert(
      list.empty() || !is_later(list.back()) ? list.end() : std::ranges::find_if(list, is_later),
      prepare);
}

}  // namespace

uint64_t TransactionTable::measure_prepare(const Prepare& prepare) {
  constexpr size_t kBytesPerLock = 128;
  return sizeof(prepare) + prepare.bytes.size() + prepare.keys.size() * kBytesPerLock +
         prepare.record.growth_bytes;
}

uint64_t TransactionTable::measure_allowance(const Prepare& prepare) {
  const auto is_shared_write = [](const KeyLock& lock) {
    return lock.mode == LockMode::kSharedWrite;
  };
  return prepare.record.effects.empty() ||
                 std::ranges::any_of(prepare.record.locks, is_shared_write)
             ? measure_prepare(prepare)
             : 0;
}

TransactionTable::Peer::Outbox::const_iterator TransactionTable::Peer::find_outcome_after(
    OutcomeSequence sequence) const {
  return std::partition_point(outbox.begin(), outbox.end(),
                              [&](const Outcome& outcome) { return outcome.sequence <= sequence; });
}

const TransactionTable::Prepare* TransactionTable::find_prepare(TransactionId id) const {
  const auto prepare = prepares_.find(id);
  return prepare == prepares_.end() ? nullptr : prepare->second.get();
}

const TransactionTable::Peer& TransactionTable::get_peer(ShardId shard_id) const {
  static const Peer kEmptyPeer;
  const auto peer = peer_index_.find(shard_id);
  return peer == peer_index_.end() ? kEmptyPeer : *peer->second;
}

TransactionTable::Peer& TransactionTable::find_or_add_peer(ShardId shard_id) {
  Peer*& peer = peer_index_[shard_id];
  if (peer == nullptr) [[unlikely]] {
    peer = &peers_[shard_id];
  }
  return *peer;
}

bool TransactionTable::apply_change(std::string_view encoded_change) {
  if (encoded_change.starts_with(kPrepareTag)) {
    return add_prepare(encoded_change.substr(1));
  }
  std::optional<TransactionChange> change = decode_value<TransactionChange>(encoded_change);
  return change && std::visit(
                       [this]<typename Record>(Record& record) {
                         if constexpr (std::same_as<Record, PrepareRecord>) {
                           return false;
                         } else {
                           return apply_record(std::move(record));
                         }
                       },
                       change->record);
}

bool TransactionTable::add_prepare(std::string_view encoded_record) {
  const auto prepare = std::make_shared<Prepare>();
  prepare->bytes = encoded_record;
  ByteReader reader(prepare->bytes);
  read_value(reader, prepare->record, kFormatVersion1);
  if (reader.has_failed() || !reader.is_at_end() || prepares_.contains(prepare->record.id)) {
    return false;
  }
  for (const KeyLock& lock : prepare->record.locks) {
    prepare->keys.push_back(hasher_.make_key(lock.name));
  }
  prepare->ordinal = ++last_ordinal_;
  link_prepare(prepare);
  undo_log_.record_action([this, pointer = prepare.get()] { unlink_prepare(pointer->record.id); });
  return true;
}

bool TransactionTable::apply_record(PrepareRemoval removal) {
  std::shared_ptr<Prepare> prepare = unlink_prepare(removal.id);
  if (prepare == nullptr) {
    return false;
  }
  const size_t byte_count = prepare->bytes.size();
  undo_log_.record_action([this, prepare = std::move(prepare)] { link_prepare(prepare); },
                          byte_count);
  return true;
}

void TransactionTable::link_prepare(const std::shared_ptr<Prepare>& prepare) {
  prepares_.emplace(prepare->record.id, prepare);
  insert_in_order(ordered_prepares_, *prepare);
  insert_in_order(find_or_add_peer(prepare->record.decider_id).prepares, *prepare);
  reserved_bytes_ += measure_prepare(*prepare);
  allowance_bytes_ += measure_allowance(*prepare);
  for (size_t index = 0; index < prepare->keys.size(); ++index) {
    auto& holders = locks_[prepare->keys[index].get_hash()];
    auto position = holders.end();
    while (position != holders.begin() && position[-1].prepare->ordinal > prepare->ordinal) {
      --position;
    }
    holders.insert(position, {prepare.get(), prepare->record.locks[index].mode});
  }
}

std::shared_ptr<TransactionTable::Prepare> TransactionTable::unlink_prepare(TransactionId id) {
  const auto position = prepares_.find(id);
  if (position == prepares_.end()) {
    return nullptr;
  }
  std::shared_ptr<Prepare> prepare = std::move(position->second);
  prepares_.erase(position);
  ordered_prepares_.erase(ordered_prepares_.iterator_to(*prepare));
  auto& peer_prepares = find_or_add_peer(prepare->record.decider_id).prepares;
  peer_prepares.erase(peer_prepares.iterator_to(*prepare));
  reserved_bytes_ -= measure_prepare(*prepare);
  allowance_bytes_ -= measure_allowance(*prepare);
  for (const SlotKey& key : prepare->keys) {
    const auto lock = locks_.find(key.get_hash());
    if (auto& holders = lock->second; holders.size() == 1) {
      locks_.erase(lock);
    } else {
      holders.erase(std::ranges::find(holders, prepare.get(), &LockHolder::prepare));
    }
    wait_queues_.signal_key(key);
  }
  return prepare;
}

void TransactionTable::count_outcome(const Outcome& outcome, int change) {
  outcome_count_ += change;
  outbox_bytes_ += change * measure_outcome(outcome);
}

bool TransactionTable::apply_record(OutboxAppend append) {
  Peer& peer = find_or_add_peer(append.participant_id);
  if (append.outcome.sequence <= peer.get_last_sequence()) {
    return false;
  }
  count_outcome(append.outcome, 1);
  peer.outbox.push_back(std::move(append.outcome));
  undo_log_.record_action([this, &peer] {
    count_outcome(peer.outbox.back(), -1);
    peer.outbox.pop_back();
  });
  return true;
}

bool TransactionTable::apply_record(OutboxTrim trim) {
  Peer& peer = find_or_add_peer(trim.participant_id);
  if (trim.sequence <= peer.trimmed_sequence) {
    return false;
  }
  for (; !peer.outbox.empty() && peer.outbox.front().sequence <= trim.sequence;
       peer.outbox.pop_front()) {
    count_outcome(peer.outbox.front(), -1);
    const size_t byte_count = peer.outbox.front().effects.size();
    undo_log_.record_action(
        [this, &peer, outcome = std::move(peer.outbox.front())] {
          count_outcome(outcome, 1);
          peer.outbox.push_front(outcome);
        },
        byte_count);
  }
  undo_log_.record_action([&peer, sequence = std::exchange(peer.trimmed_sequence, trim.sequence)] {
    peer.trimmed_sequence = sequence;
  });
  return true;
}

bool TransactionTable::apply_record(InboxAdvance advance) {
  Peer& peer = find_or_add_peer(advance.decider_id);
  undo_log_.record_action(
      [&peer, sequence = std::exchange(peer.applied_sequence, advance.sequence)] {
        peer.applied_sequence = sequence;
      });
  return true;
}

void TransactionTable::encode_state(ByteBuffer& effects) const {
  const auto append_change = [&](const TransactionChange& change) {
    encode_effect({.kind = EffectKind::kChangeTransactions, .value = encode_value(change)},
                  effects);
  };
  for (const auto& [shard_id, peer] : peers_) {
    if (peer.applied_sequence.value != 0) {
      append_change({InboxAdvance{shard_id, peer.applied_sequence}});
    }
    if (peer.trimmed_sequence.value != 0) {
      append_change({OutboxTrim{shard_id, peer.trimmed_sequence}});
    }
    for (const Outcome& outcome : peer.outbox) {
      append_change({OutboxAppend{shard_id, outcome}});
    }
  }
  for (const Prepare& prepare : ordered_prepares_) {
    append_change({prepare.record});
  }
}

void TransactionTable::clear() {
  ordered_prepares_.clear();
  peer_index_.clear();
  peers_.clear();
  prepares_.clear();
  locks_.clear();
  reserved_bytes_ = allowance_bytes_ = outbox_bytes_ = outcome_count_ = 0;
  ++generation_;
  wait_queues_.signal_all_keys();
}

const TransactionTable::Prepare* TransactionTable::find_oldest_holder(
    const DrainScope& scope) const {
  const Prepare* oldest = nullptr;
  if (!scope.slots.is_empty()) {
    const auto prepare = std::ranges::find_if(ordered_prepares_, [&](const Prepare& candidate) {
      return std::ranges::any_of(
          candidate.keys, [&](const SlotKey& key) { return scope.slots.contains(key.get_slot()); });
    });
    oldest = prepare == ordered_prepares_.end() ? nullptr : &*prepare;
  }
  for (const uint64_t hash : scope.key_hashes) {
    if (const auto lock = locks_.find(hash);
        lock != locks_.end() &&
        (oldest == nullptr || lock->second.front().prepare->ordinal < oldest->ordinal)) {
      oldest = lock->second.front().prepare;
    }
  }
  return oldest;
}

uint64_t TransactionTable::estimate_max_start_time_us() const {
  constexpr size_t kSampleCount = 64;
  uint64_t max_time_us = 0;
  for (const Prepare& prepare :
       ordered_prepares_ | std::views::reverse | std::views::take(kSampleCount)) {
    max_time_us = std::max(max_time_us, prepare.record.start_time_us);
  }
  return max_time_us;
}

bool TransactionTable::drain_slots(const SlotSet& slots, UnixTime now) {
  const Prepare* prepare = find_oldest_holder({.slots = slots});
  if (prepare == nullptr || prepare->is_overdue(now)) {
    draining_slots_.erase_set(slots);
  } else {
    draining_slots_.insert_set(slots);
    drain_end_time_ = now + kDrainDuration;
  }
  return prepare == nullptr;
}

}  // namespace slotkv
