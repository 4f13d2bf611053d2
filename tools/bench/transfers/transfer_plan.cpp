#include "bench/transfers/transfer_plan.h"

#include <algorithm>
#include <optional>

#include "util/slot_filter.h"

namespace slotkv::bench {
namespace {

constexpr size_t kDefaultImportSlotCount = 300;
constexpr size_t kDefaultImportConnectionsPerRange = 17;

Slot get_anchor(const client::MappedShard& shard) { return shard.slots.ranges.back().last; }

// Returns the shard's longest run of workload slots, without its anchor.
std::optional<SlotRange> find_movable_slots(const client::MappedShard& shard,
                                            const SlotSet& workload_slots) {
  const SlotSet movable = filter_slots(shard.slots, [&](Slot slot) {
    return slot != get_anchor(shard) && workload_slots.contains(slot);
  });
  if (movable.is_empty()) {
    return std::nullopt;
  }
  return std::ranges::max(movable.ranges, {}, &SlotRange::count_slots);
}

// Returns part `index` of `total`, which is split into `part_count` nearly equal parts.
uint64_t compute_share(uint64_t total, size_t index, size_t part_count) {
  return total / part_count + (index < total % part_count ? 1 : 0);
}

}  // namespace

void TransferRange::advance_slots() {
  const size_t slot_count = slots.count_slots();
  const size_t first_index = slots.last.value + slot_count <= movable_slots.last.value
                                 ? slots.last.value + 1
                                 : movable_slots.first.value;
  slots = {make_slot(first_index), make_slot(first_index + slot_count - 1)};
}

std::vector<TransferRange> plan_transfers(const client::SlotMap& map, const SlotSet& workload_slots,
                                          const TransferConfig& config) {
  const bool migrates = config.moving_slot_count > 0;
  if (!migrates && config.import_bytes == 0) {
    return {};
  }
  const size_t slot_count = migrates ? config.moving_slot_count : kDefaultImportSlotCount;
  std::vector<client::MappedShard> shards = map.get_shards();
  std::ranges::sort(shards, {}, get_anchor);
  std::vector<TransferRange> ranges;
  for (size_t index = 0; index < shards.size() && ranges.size() < slot_count; ++index) {
    if (const std::optional<SlotRange> slots = find_movable_slots(shards[index], workload_slots)) {
      const size_t away_index = migrates ? (index + 1) % shards.size() : index;
      ranges.push_back({.slots = *slots,
                        .home_anchor = get_anchor(shards[index]),
                        .away_anchor = get_anchor(shards[away_index]),
                        .movable_slots = *slots});
    }
  }
  const size_t connection_count = config.import_connection_count > 0
                                      ? std::max(config.import_connection_count, ranges.size())
                                      : kDefaultImportConnectionsPerRange * ranges.size();
  for (size_t index = 0; index < ranges.size(); ++index) {
    TransferRange& range = ranges[index];
    const size_t size =
        std::min(compute_share(slot_count, index, ranges.size()), range.slots.count_slots());
    range.slots.last = make_slot(range.slots.first.value + size - 1);
    range.import_bytes = compute_share(config.import_bytes, index, ranges.size());
    range.import_connection_count = compute_share(connection_count, index, ranges.size());
  }
  return ranges;
}

}  // namespace slotkv::bench
