#pragma once

// Before version 6.2.7, scripts ignore min-replicas-to-write, and a failover ends every pause. So
// the fence of Redis 6.2 also takes EVAL and EVALSHA from its users. The node itself stores the
// permissions to restore, in one disabled user for each.

#include "cli/import/source_node.h"

namespace slotkv::cli {

// Both are idempotent.
Status revoke_script_permissions(SourceNode& node);
Status restore_script_permissions(SourceNode& node);

}  // namespace slotkv::cli
