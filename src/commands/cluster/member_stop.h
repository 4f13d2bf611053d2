#pragma once

#include "commands/server_context.h"
#include "placement/maintenance_rule.h"
#include "storage/keyspace.h"

namespace slotkv {

inline bool requires_two_zones(const NodeServices& node) {
  return node.keyspace.get_records().contains(kSharedZoneRecordName);
}

// Fails unless `shard`, which is that of `node`, keeps serving without the member `id`.
inline Status check_member_can_stop(const NodeServices& node, const ShardRecord& shard, NodeId id) {
  SLOTKV_RETURN_IF_ERROR(check_safe_to_stop(shard, id));
  return requires_two_zones(node) ? check_second_zone_remains(shard, id) : Status();
}

}  // namespace slotkv
