#include "storage/expiry/expiry_forecast.h"

#include <algorithm>
#include <numeric>

namespace slotkv {
namespace {

// A sample reads one whole range, so a slot is indexed again once a range has grown to this size.
constexpr uint32_t kMaxRangeKeyCount = 4096;

}  // namespace

uint32_t ExpiryForecast::PositionRange::count_live_keys(TimeOffset now) const {
  uint32_t live_count = key_count;
  for (auto bin = bins.begin(); bin != bins.end() && bin->deadline <= now; ++bin) {
    live_count -= bin->key_count;
  }
  return live_count;
}

ExpiryForecast::ExpiryForecast(const KeyHasher& hasher, std::span<EntryTable* const> tables,
                               const ExpiryBurst& burst)
    : hasher_(hasher),
      tables_(tables),
      burst_(burst),
      key_counts_(compute_offset(kNoDeadline) + 1),
      slots_(kSlotCount) {
  for (size_t index = 0; index < kSlotCount; ++index) {
    reset_slot(make_slot(index));
  }
}

ExpiryForecast::TimeOffset ExpiryForecast::compute_offset(UnixTime time) const {
  return (std::clamp(time, burst_.first_time, burst_.last_time + 1ms) - burst_.first_time).count();
}

void ExpiryForecast::adjust_totals(SlotRanges& slot, PositionRange& range, TimeOffset deadline,
                                   int delta) {
  key_counts_[deadline] += delta;
  indexed_key_count_ += delta;
  range.key_count += delta;
  const int weight_delta = deadline > weight_time_ ? delta : 0;
  range.weight += weight_delta;
  slot.weight += weight_delta;
  total_weight_ += weight_delta;
}

void ExpiryForecast::adjust_range(SlotRanges& slot, PositionRange& range, const Entry& entry,
                                  int delta) {
  const TimeOffset deadline = compute_offset(entry.get_deadline());
  auto bin = std::ranges::lower_bound(range.bins, deadline, {}, &HistogramBin::deadline);
  if (bin == range.bins.end() || bin->deadline != deadline) {
    bin = range.bins.insert(bin, {.deadline = deadline});
  }
  bin->key_count += delta;
  adjust_totals(slot, range, deadline, delta);
}

bool ExpiryForecast::index_next_keys(size_t max_step_count) {
  for (size_t step_count = 0; !pending_slots_.empty() && step_count < max_step_count;
       ++step_count) {
    const EntryTable* table = tables_[pending_slots_.back().value];
    SlotRanges& slot = slots_[pending_slots_.back().value];
    const uint64_t position = slot.ranges.empty() ? 0 : slot.ranges.back().end_position;
    if (table == nullptr || position == kEndTablePosition) {
      slot.is_pending = false;
      pending_slots_.pop_back();
      continue;
    }
    PositionRange& range = slot.ranges.emplace_back();
    entries_.clear();
    range.end_position = table->scan_entries(position, SIZE_MAX, MarkedEntries::kInclude, entries_);
    for (const Entry* entry : entries_) {
      adjust_range(slot, range, *entry, 1);
    }
    step_count += entries_.size();
  }
  return pending_slots_.empty();
}

void ExpiryForecast::adjust_key(Slot slot, std::string_view key, uint64_t hash, int delta) {
  std::vector<PositionRange>& ranges = slots_[slot.value].ranges;
  const auto range =
      std::ranges::upper_bound(ranges, get_table_position(hash), {}, &PositionRange::end_position);
  const Entry* entry = range == ranges.end() ? nullptr : tables_[slot.value]->find_entry(key, hash);
  if (entry == nullptr) {
    return;
  }
  adjust_range(slots_[slot.value], *range, *entry, delta);
  if (range->key_count == kMaxRangeKeyCount) {
    reset_slot(slot);
  }
}

void ExpiryForecast::reset_slot(Slot slot) {
  SlotRanges& slot_ranges = slots_[slot.value];
  for (PositionRange& range : slot_ranges.ranges) {
    for (const HistogramBin& bin : range.bins) {
      adjust_totals(slot_ranges, range, bin.deadline, -static_cast<int>(bin.key_count));
    }
  }
  slot_ranges.ranges.clear();
  if (tables_[slot.value] != nullptr && !std::exchange(slot_ranges.is_pending, true)) {
    pending_slots_.push_back(slot);
  }
}

LiveKeyCount ExpiryForecast::count_live_keys(UnixTime now) const {
  const TimeOffset offset = compute_offset(now);
  TimeOffset first_offset = offset;
  while (first_offset > 0 && key_counts_[first_offset] == 0) {
    --first_offset;
  }
  TimeOffset end_offset = offset + 1;
  while (end_offset + 1 < key_counts_.size() && key_counts_[end_offset] == 0) {
    ++end_offset;
  }
  return {std::reduce(key_counts_.begin() + end_offset, key_counts_.end()),
          burst_.first_time + Milliseconds(first_offset),
          burst_.first_time + Milliseconds(end_offset)};
}

LiveKeyCount ExpiryForecast::count_live_keys_in_slot(UnixTime now, Slot slot) const {
  const TimeOffset offset = compute_offset(now);
  LiveKeyCount count{.first_time = burst_.first_time, .end_time = burst_.last_time + 1ms};
  for (const PositionRange& range : slots_[slot.value].ranges) {
    for (const HistogramBin& bin : range.bins) {
      const UnixTime deadline = burst_.first_time + Milliseconds(bin.deadline);
      if (bin.deadline <= offset) {
        count.first_time = std::max(count.first_time, deadline);
      } else {
        count.end_time = std::min(count.end_time, deadline);
        count.key_count += bin.key_count;
      }
    }
  }
  return count;
}

void ExpiryForecast::recompute_weights(TimeOffset now) {
  weight_time_ = now;
  total_weight_ = 0;
  for (SlotRanges& slot : slots_) {
    slot.weight = 0;
    for (PositionRange& range : slot.ranges) {
      range.weight = range.count_live_keys(now);
      slot.weight += range.weight;
    }
    total_weight_ += slot.weight;
  }
}

// Weights of an earlier time are upper bounds, so rejection sampling with them is uniform.
const Entry* ExpiryForecast::sample_live_entry(UnixTime now, Random& random) {
  const uint64_t live_count = count_live_keys(now).key_count;
  if (live_count == 0) {
    return nullptr;
  }
  if (compute_offset(now) < weight_time_ || total_weight_ > 2 * live_count) {
    recompute_weights(compute_offset(now));
  }
  while (true) {
    if (const Entry* entry = find_entry_by_rank(now, random.draw_below(total_weight_))) {
      return entry;
    }
  }
}

const Entry* ExpiryForecast::find_entry_by_rank(UnixTime now, uint64_t rank) {
  size_t slot_index = 0;
  for (; rank >= slots_[slot_index].weight; ++slot_index) {
    rank -= slots_[slot_index].weight;
  }
  uint64_t position = 0;
  auto range = slots_[slot_index].ranges.begin();
  for (; rank >= range->weight; ++range) {
    rank -= range->weight;
    position = range->end_position;
  }
  collect_entries(*tables_[slot_index], position, range->end_position);
  std::erase_if(entries_, [now](const Entry* entry) { return entry->is_expired(now); });
  return rank < entries_.size() ? entries_[rank] : nullptr;
}

void ExpiryForecast::collect_entries(const EntryTable& table, uint64_t position,
                                     uint64_t end_position) {
  entries_.clear();
  while (position < end_position) {
    position = table.scan_entries(position, SIZE_MAX, MarkedEntries::kInclude, entries_);
  }
  if (position > end_position) {  // The segment has merged with its successor.
    std::erase_if(entries_, [&](const Entry* entry) {
      return get_table_position(hasher_.hash_bytes(entry->get_key())) >= end_position;
    });
  }
}

}  // namespace slotkv
