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

}  // namespace slotkv
