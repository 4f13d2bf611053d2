#pragma once

#include <array>
#include <optional>
#include <vector>

#include "storage/table/table_bucket.h"
#include "util/slot.h"

namespace slotkv {

struct SlotSummary {
  uint64_t unmarked_key_count = 0;
  uint64_t reclaimable_key_count = 0;  // The marked keys, and one for each table with due fields.
  DeadlineBound deadline_bound = kMaxDeadlineBound;

  friend bool operator==(const SlotSummary&, const SlotSummary&) = default;
};

// A 16-ary tree of sums and minimums over all slots, so that keyspace-wide operations skip the
// slots that do not concern them. Unlike a Fenwick tree, it can also raise a minimum.
class SlotSummaryTree {
 public:
  const SlotSummary& get_total() const { return nodes_.back(); }
  const SlotSummary& get_summary(Slot slot) const { return nodes_[slot.value]; }
  void set_summary(Slot slot, const SlotSummary& summary);
  // Starts loading the two lowest nodes that set_summary changes. The others stay cached.
  void prefetch_path(Slot slot) const {
    for (const size_t offset : {size_t{slot.value}, kLevelOffsets[1] + slot.value / kFanout}) {
      prefetch_line(&nodes_[offset]);
      prefetch_line(&nodes_[offset].deadline_bound);
    }
  }

  // Returns the slot of the unmarked key that has `rank` such keys before it.
  Slot find_slot_by_rank(uint64_t rank) const;

  // Returns the first slot at or after `first_index` whose summary satisfies `predicate`, which
  // must hold for a node exactly if it holds for one of its children.
  template <typename Predicate>
  std::optional<Slot> find_next_slot(size_t first_index, const Predicate& predicate) const {
    size_t level = first_index == 0 ? kRootLevel : 0;
    size_t index = first_index;
    while (index < count_nodes(level)) {
      if (!predicate(nodes_[kLevelOffsets[level] + index])) {
        for (++index; index % kFanout == 0; index /= kFanout) {
          ++level;
        }
      } else if (level == 0) {
        return make_slot(index);
      } else {
        --level;
        index *= kFanout;
        prefetch_siblings(kLevelOffsets[level] + index);
      }
    }
    return std::nullopt;
  }

  // Returns whether every inner node summarizes its children.
  bool is_consistent() const;

 private:
  static constexpr size_t kFanout = 16;
  static constexpr size_t kRootLevel = 4;
  // The levels have 16384, 1024, 64, 4 and 1 nodes.
  static constexpr std::array<size_t, 6> kLevelOffsets = {0, 16384, 17408, 17472, 17476, 17477};
  static_assert(kLevelOffsets[1] == kSlotCount);

  static size_t count_nodes(size_t level) {
    return kLevelOffsets[level + 1] - kLevelOffsets[level];
  }
  void prefetch_siblings(size_t first_offset) const {
#pragma GCC unroll 8
    for (size_t byte_offset = 0; byte_offset <= kFanout * sizeof(SlotSummary); byte_offset += 64) {
      prefetch_line(reinterpret_cast<const char*>(&nodes_[first_offset]) + byte_offset);
    }
  }
  SlotSummary summarize_children(size_t level, size_t index) const;

  std::vector<SlotSummary> nodes_{kLevelOffsets.back()};
};

}  // namespace slotkv
