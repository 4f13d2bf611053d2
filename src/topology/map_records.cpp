#include "topology/map_records.h"

#include <algorithm>

namespace slotkv {

const NodeRecord* ShardRecord::find_node(NodeId node_id) const {
  const auto node = std::ranges::find(nodes, node_id, &NodeRecord::id);
  return node == nodes.end() ? nullptr : &*node;
}

const NodeRecord& ShardRecord::get_primary() const {
  const NodeRecord* primary = find_node(primary_id);
  SLOTKV_CHECK(primary != nullptr);
  return *primary;
}

void append_assignment(std::vector<AssignedRange>& ranges, Slot slot, SlotAssignment assignment) {
  if (!ranges.empty() && ranges.back().assignment == assignment &&
      ranges.back().slots.last.value + 1 == slot.value) {
    ranges.back().slots.last = slot;
  } else {
    ranges.push_back({{slot, slot}, assignment});
  }
}

}  // namespace slotkv
