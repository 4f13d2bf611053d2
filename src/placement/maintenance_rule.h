#pragma once

#include "topology/map_records.h"

namespace slotkv {

// Fails, naming the cause, unless `shard` keeps serving at full speed without the member `node_id`:
// all other members are voters, serve, and are not draining, and there are at least two.
Status check_safe_to_stop(const ShardRecord& shard, NodeId node_id);

}  // namespace slotkv
