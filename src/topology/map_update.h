#pragma once

#include "topology/map_records.h"

namespace slotkv {

// What a node pushes to a proxy.
struct MapUpdate {
  ClusterId cluster_id;
  ShardId sender_shard_id;
  bool is_complete = false;  // `delta` is the node's whole map.
  MapDelta delta;
};

// Slots that a running migration may hand to the shard `target_id`.
struct SlotDeparture {
  SlotSet slots;
  ShardId target_id;

  bool is_valid() const { return slots.is_valid(); }
  friend bool operator==(const SlotDeparture&, const SlotDeparture&) = default;
};

}  // namespace slotkv
