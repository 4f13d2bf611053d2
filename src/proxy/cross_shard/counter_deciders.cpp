#include "proxy/cross_shard/counter_deciders.h"

namespace slotkv {
namespace {

constexpr Duration kHalfLife = 1s;
// A counter gets a common decider if one in kMaxConflictRatio of its transactions conflicts.
constexpr uint32_t kMaxConflictRatio = 16;
constexpr uint32_t kMinConflictCount = 8;
constexpr uint32_t kMinSwitchCount = 4;
// It keeps that for this long after its preferred shard has stopped changing.
constexpr Duration kCommonDeciderDuration = 5s;
// The shard of a rarer counter could be unknown to the other proxies.
constexpr uint32_t kMinCandidateUseCount = 8;
constexpr Duration kMaxWriteInterval = 20ms;

}  // namespace

CounterDeciders::Entry& CounterDeciders::get_entry(uint64_t hash, MonotonicTime now) {
  Entry& entry = entries_[hash % entries_.size()];
  if (entry.hash != hash || now - entry.write_time >= kCommonDeciderDuration) {
    entry = {.hash = hash, .write_time = now, .halving_time = now + kHalfLife};
  } else if (now >= entry.halving_time) {
    entry.halving_time = now + kHalfLife;
    entry.use_count /= 2;
    entry.switch_count /= 2;
    entry.conflict_count /= 2;
  }
  return entry;
}

void CounterDeciders::merge_decider(CommonDecider& merged, const CommonDecider& other,
                                    MonotonicTime now) const {
  const ShardLinks* owner = other.end_time > now ? routes_.find_owner(other.slot) : nullptr;
  if (owner == nullptr) [[likely]] {
    return;
  }
  if (merged.end_time <= now || owner->id < routes_.find_owner(merged.slot)->id) {
    merged.slot = other.slot;
  }
  merged.end_time = std::max(merged.end_time, other.end_time);
}

Slot CounterDeciders::select_decider(std::span<const Counter> counters, Slot preferred_slot,
                                     MonotonicTime now) {
  const uint16_t preferred_index = routes_.get_owner_index(preferred_slot);
  CommonDecider common;
  for (const Counter& counter : counters) {
    Entry& entry = get_entry(counter.hash, now);
    if (std::exchange(entry.preferred_index, preferred_index) != preferred_index &&
        entry.use_count > 0) {
      ++entry.switch_count;
      if (entry.common.end_time > now) {
        common_end_time_ = entry.common.end_time = now + kCommonDeciderDuration;
      }
    }
    ++entry.use_count;
    merge_decider(common, entry.common, now);
  }
  const Slot decider_slot = common.end_time > now ? common.slot : preferred_slot;
  for (const Counter& counter : counters) {
    Entry& entry = get_entry(counter.hash, now);
    entry.write_time = now;
    entry.decider_slot = decider_slot;
    entry.common = common;
  }
  return decider_slot;
}

std::optional<Slot> CounterDeciders::record_conflict(std::span<const Counter> counters,
                                                     MonotonicTime now) {
  bool needs_common_decider = false;
  CommonDecider common;
  CommonDecider candidate;
  for (const Counter& counter : counters) {
    Entry& entry = get_entry(counter.hash, now);
    ++entry.conflict_count;
    needs_common_decider |=
        entry.switch_count >= kMinSwitchCount &&
        entry.conflict_count >= std::max(kMinConflictCount, entry.use_count / kMaxConflictRatio);
    merge_decider(common, entry.common, now);
    if (entry.use_count >= kMinCandidateUseCount) {
      merge_decider(candidate, {counter.slot, now + kCommonDeciderDuration}, now);
    }
  }
  if (needs_common_decider) {
    merge_decider(common, candidate, now);
    common_end_time_ = std::max(common_end_time_, common.end_time);
  }
  for (const Counter& counter : counters) {
    get_entry(counter.hash, now).common = common;
  }
  return common.end_time > now ? std::optional(common.slot) : std::nullopt;
}

std::optional<Slot> CounterDeciders::find_running_decider(uint64_t hash, MonotonicTime now) const {
  const Entry& entry = entries_[hash % entries_.size()];
  return entry.hash == hash && entry.use_count > 0 && now - entry.write_time < kMaxWriteInterval &&
                 routes_.find_owner(entry.decider_slot) != nullptr
             ? std::optional(entry.decider_slot)
             : std::nullopt;
}

}  // namespace slotkv
