#pragma once

#include "topology/map_records.h"

namespace slotkv {

// A shard has this record from a repair out of a lost zone until each voter has its own zone.
// Meanwhile it commits only the writes that two zones hold.
inline constexpr std::string_view kSharedZoneRecordName = "topology/shared-zone";

// Fails, naming the cause, unless `shard` keeps serving at full speed without the member `node_id`:
// all other members are voters, serve, and are not draining, and there are at least two.
Status check_safe_to_stop(const ShardRecord& shard, NodeId node_id);

// For a shard with kSharedZoneRecordName: fails if the stop of `node_id` would leave all running
// voters in one zone, which does not have that node.
Status check_second_zone_remains(const ShardRecord& shard, NodeId node_id);

}  // namespace slotkv
