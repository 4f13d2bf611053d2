#pragma once

// The payloads of the frames that identify a link and describe its routes.
// docs/internals/formats.md describes the protocol.

#include <algorithm>
#include <cstdint>

#include "util/identifiers.h"
#include "util/random.h"
#include "util/slot_set.h"

namespace slotkv {

// Names a link among the successive ones from one proxy to one endpoint.
struct LinkIdentity {
  uint64_t series_id = 0;   // Unpredictable.
  uint64_t generation = 0;  // Increases within the series.

  bool is_valid() const { return series_id != 0; }
  // A write's ID is this number plus that of all data bytes that the link has carried for its
  // circuit index, through the end of the write.
  uint64_t derive_write_id_base(uint16_t circuit_index) const {
    return Random(Random(series_id + generation)() + circuit_index)() >> 1 | 1;
  }
};

struct ViewedRange {
  SlotRange slots;
  uint64_t epoch = 0;
};

// What a proxy's map said about the node's shard when the proxy sent a request. The node refuses a
// request that would reach another slot, or write in a later term or epoch, because the proxy has
// derived its order and its read position from that map.
struct ProxyView {
  uint64_t term = 0;
  std::vector<ViewedRange> ranges;  // Ascending.
  bool is_shard_down = false;       // The proxy has waited for a primary, so the node does not.

  bool is_valid() const {
    return std::ranges::adjacent_find(ranges, [](const auto& left, const auto& right) {
             return left.slots.last >= right.slots.first;
           }) == ranges.end();
  }
  const ViewedRange* find_range(Slot slot) const {
    const auto range = std::ranges::lower_bound(
        ranges, slot, {}, [](const ViewedRange& element) { return element.slots.last; });
    return range != ranges.end() && range->slots.first <= slot ? &*range : nullptr;
  }
};

}  // namespace slotkv
