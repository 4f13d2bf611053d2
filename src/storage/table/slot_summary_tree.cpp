#include "storage/table/slot_summary_tree.h"

namespace slotkv {

SlotSummary SlotSummaryTree::summarize_children(size_t level, size_t index) const {
  SlotSummary summary;
  const size_t end_index = std::min((index + 1) * kFanout, count_nodes(level - 1));
  for (size_t child_index = index * kFanout; child_index < end_index; ++child_index) {
    const SlotSummary& child = nodes_[kLevelOffsets[level - 1] + child_index];
    summary.unmarked_key_count += child.unmarked_key_count;
    summary.reclaimable_key_count += child.reclaimable_key_count;
    summary.deadline_bound = std::min(summary.deadline_bound, child.deadline_bound);
  }
  return summary;
}

void SlotSummaryTree::set_summary(Slot slot, const SlotSummary& summary) {
  const SlotSummary old_summary = std::exchange(nodes_[slot.value], summary);
  const bool has_bound_risen = summary.deadline_bound > old_summary.deadline_bound;
  size_t index = slot.value;
  for (size_t level = 1; level <= kRootLevel; ++level) {
    index /= kFanout;
    SlotSummary& node = nodes_[kLevelOffsets[level] + index];
    if (has_bound_risen && node.deadline_bound == old_summary.deadline_bound) {
      node = summarize_children(level, index);
    } else {
      node.unmarked_key_count += summary.unmarked_key_count - old_summary.unmarked_key_count;
      node.reclaimable_key_count +=
          summary.reclaimable_key_count - old_summary.reclaimable_key_count;
      node.deadline_bound = std::min(node.deadline_bound, summary.deadline_bound);
    }
  }
}

Slot SlotSummaryTree::find_slot_by_rank(uint64_t rank) const {
  size_t index = 0;
  for (size_t level = kRootLevel; level > 0; --level) {
    const SlotSummary* children = &nodes_[kLevelOffsets[level - 1]];
    for (index *= kFanout; rank >= children[index].unmarked_key_count; ++index) {
      rank -= children[index].unmarked_key_count;
    }
  }
  return make_slot(index);
}

bool SlotSummaryTree::is_consistent() const {
  for (size_t level = 1; level <= kRootLevel; ++level) {
    for (size_t index = 0; index < count_nodes(level); ++index) {
      if (nodes_[kLevelOffsets[level] + index] != summarize_children(level, index)) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace slotkv
