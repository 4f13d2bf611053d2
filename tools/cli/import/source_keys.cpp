#include "cli/import/source_keys.h"

#include <xxhash.h>

#include <algorithm>

#include "util/byte_size.h"
#include "util/slot_filter.h"

namespace slotkv::cli {
namespace {

constexpr size_t kMaxBytesPerSlot = kKiB;  // Only a slot's first name can exceed it.
// The target's clock may be ahead, so a key that expires within this time proves nothing.
constexpr std::chrono::seconds kExpiryMargin{5};
// New keys of a source explain the absence of all sampled keys in fewer slots than this.
constexpr size_t kMinDeletionPercent = 25;

size_t count_name_bytes(std::string_view name) { return sizeof(std::string) + name.size(); }

}  // namespace

void SourceKeys::add_key(Slot slot, std::string_view name, UnixTime deadline) {
  add_to_summary(slot, name, deadline);
  SlotKeys& keys = slots_[slot.value];
  const std::scoped_lock lock(keys.mutex);
  const auto has_capacity = [&] {
    return keys.sample.empty() || keys.memory_bytes + count_name_bytes(name) <= kMaxBytesPerSlot;
  };
  const bool is_persistent = deadline == kNoDeadline;
  while (is_persistent && !has_capacity() && keys.sample.back().deadline != kNoDeadline) {
    keys.memory_bytes -= count_name_bytes(keys.sample.back().name);
    keys.sample.pop_back();
  }
  if (!has_capacity()) {
    keys.is_sample_final |= is_persistent;
  } else if (is_persistent || deadline > read_clocks().wall) {
    keys.sample.insert(is_persistent ? keys.sample.begin() : keys.sample.end(),
                       SampledKey{std::string(name), deadline});
    keys.memory_bytes += count_name_bytes(name);
  }
}

void SourceKeys::add_to_summary(Slot slot, std::string_view name, UnixTime deadline) {
  const int64_t deadline_ms = deadline == kNoDeadline ? 0 : to_unix_ms(deadline);
  SlotKeys& keys = slots_[slot.value];
  const std::scoped_lock lock(keys.mutex);
  keys.summary.digest +=
      XXH3_64bits_withSeed(name.data(), name.size(), static_cast<uint64_t>(deadline_ms));
  keys.summary.last_deadline_ms = std::max(keys.summary.last_deadline_ms, deadline_ms);
}

bool SourceKeys::is_sample_final(Slot slot) const {
  const SlotKeys& keys = slots_[slot.value];
  const std::scoped_lock lock(keys.mutex);
  return keys.is_sample_final;
}

std::vector<std::string> SourceKeys::get_names(Slot slot) const {
  const SlotKeys& keys = slots_[slot.value];
  const std::scoped_lock lock(keys.mutex);
  std::vector<std::string> names;
  std::ranges::transform(keys.sample, std::back_inserter(names), &SampledKey::name);
  return names;
}

SourceSummary SourceKeys::compute_summary() const {
  SourceSummary summary;
  for (const SlotKeys& keys : slots_) {
    const std::scoped_lock lock(keys.mutex);
    summary.digest += keys.summary.digest;
    summary.last_deadline_ms = std::max(summary.last_deadline_ms, keys.summary.last_deadline_ms);
  }
  return summary;
}

SlotSet SourceKeys::find_slots_with_deletions(
    const SlotSet& populated_slots, const SlotSet& slots_without_keys, const SlotSet& empty_slots,
    bool can_source_change, const std::optional<SourceSummary>& earlier_summary) const {
  const UnixTime min_deadline = read_clocks().wall + kExpiryMargin;
  // A later deadline has been set since the earlier run.
  const int64_t max_deadline_ms = earlier_summary ? earlier_summary->last_deadline_ms : INT64_MAX;
  // Keys that were renewed or replaced since would still be there, until the last deadline, if any.
  if (SlotSet slots =
          intersect_slots(populated_slots, intersect_slots(slots_without_keys, empty_slots));
      earlier_summary && (max_deadline_ms == 0 || max_deadline_ms > to_unix_ms(min_deadline)) &&
      !slots.is_empty() &&
      slots.count_slots() * 100 >= populated_slots.count_slots() * kMinDeletionPercent) {
    return slots;
  }
  const SlotSet slots_with_expected_keys = filter_slots(populated_slots, [&](Slot slot) {
    const SlotKeys& keys = slots_[slot.value];
    const std::scoped_lock lock(keys.mutex);
    return std::ranges::any_of(keys.sample, [&](const SampledKey& key) {
      return key.deadline == kNoDeadline ||
             (key.deadline > min_deadline && to_unix_ms(key.deadline) <= max_deadline_ms);
    });
  });
  SlotSet slots = intersect_slots(slots_with_expected_keys, slots_without_keys);
  const bool is_source_unchanged =
      !can_source_change ||
      (earlier_summary && earlier_summary->digest == compute_summary().digest);
  if (is_source_unchanged ||
      slots.count_slots() * 100 >= slots_with_expected_keys.count_slots() * kMinDeletionPercent) {
    return slots;
  }
  return filter_slots(slots, [this](Slot slot) { return is_sample_final(slot); });
}

}  // namespace slotkv::cli
