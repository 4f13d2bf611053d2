#include "storage/lock_drains.h"

#include <algorithm>
#include <bitset>
#include <utility>

namespace slotkv {
namespace {

// The holders that a drain waits for may need the locks of another shard, on which a drain waits
// for the candidate's transaction. So the transactions that are no younger than those holders pass.
// They do so only for this long, because their start times come from other machines.
constexpr Duration kGraceDuration = 25ms;

}  // namespace

void DrainScope::add_keys(std::span<const SlotKey> keys) {
  if (key_hashes.size() + keys.size() > kMaxKeyCount) {
    return add_key_slots(keys);
  }
  std::ranges::transform(keys, std::back_inserter(key_hashes), &SlotKey::get_hash);
}

void DrainScope::add_key_slots(std::span<const SlotKey> keys) {
  std::vector<Slot> key_slots;
  std::bitset<kSlotCount> is_added;
  for (const SlotKey& key : keys) {
    if (!is_added.test(key.get_slot().value)) {
      is_added.set(key.get_slot().value);
      key_slots.push_back(key.get_slot());
    }
  }
  std::ranges::sort(key_slots);  // Each insertion then appends.
  for (const Slot slot : key_slots) {
    slots.insert_slot(slot);
  }
}

bool DrainScope::covers(const SlotKey& key) const {
  return slots.contains(key.get_slot()) || std::ranges::count(key_hashes, key.get_hash()) > 0;
}

LockDrains::Drain::Drain(LockDrains& drains, DrainScope scope, MonotonicTime now,
                         uint64_t max_holder_start_time_us)
    : drains_(drains),
      scope_(std::move(scope)),
      sequence_(++drains.last_sequence_),
      start_time_(now),
      max_holder_start_time_us_(max_holder_start_time_us) {
  keys_.reserve(scope_.key_hashes.size());  // A linked key must not move.
  for (const uint64_t hash : scope_.key_hashes) {
    drains_.keys_.insert(keys_.emplace_back(Key{.hash = hash, .drain = this}));
  }
  if (!scope_.slots.is_empty()) {
    drains_.slot_drains_.push_back(*this);
  }
}

// Only the oldest drain of each kind counts, because a later one is no stricter.
bool LockDrains::must_delay_prepare(const SlotKey& key, const Candidate& candidate,
                                    MonotonicTime now) const {
  const auto is_delayed_by = [&](const Drain& drain) {
    if (candidate.delay != nullptr && candidate.delay->is_linked() &&
        candidate.delay->sequence < drain.sequence_) {
      return false;
    }
    return !candidate.start_time_us || *candidate.start_time_us > drain.max_holder_start_time_us_ ||
           now >= drain.start_time_ + kGraceDuration;
  };
  if (const auto oldest = keys_.lower_bound({.hash = key.get_hash()});
      oldest != keys_.end() && oldest->hash == key.get_hash() && is_delayed_by(*oldest->drain)) {
    return true;
  }
  const auto oldest = std::ranges::find_if(slot_drains_, [&](const Drain& drain) {
    return drain.scope_.slots.contains(key.get_slot());
  });
  return oldest != slot_drains_.end() && is_delayed_by(*oldest);
}

void LockDrains::add_delayed_prepare(DelayedPrepare& prepare, ClientId client_id) {
  if (!prepare.is_linked()) {
    prepare.client_id = client_id;
    prepare.sequence = ++last_sequence_;
    delayed_prepares_.push_back(prepare);
  }
}

std::vector<ClientId> LockDrains::take_resumable_clients() {
  std::vector<ClientId> client_ids;
  if (std::exchange(has_ended_drain_, false)) {
    std::ranges::transform(delayed_prepares_, std::back_inserter(client_ids),
                           &DelayedPrepare::client_id);
  }
  return client_ids;
}

}  // namespace slotkv
