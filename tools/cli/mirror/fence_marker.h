#pragma once

// A fence's token is in each server's configuration, so a server that is unreachable when the fence
// is lifted keeps it. The *marker* is a function library, and therefore replicated. It names the
// replication ID under which a mirror has loaded it, and is deleted before that primary accepts
// another writer. So a server that has the marker has no other client's write of that ID.

#include "cli/import/source_node.h"

namespace slotkv::cli {

inline constexpr const char* kFenceMarkerName = "slotkv_mirror_marker";

// Returns the source of the library.
std::string format_fence_marker(int64_t token, std::string_view replication_id);
// Returns an empty text if `node` has no marker.
Result<std::string> fetch_fence_marker(SourceNode& node);
// Leaves any fence in place. Does nothing on a replica, which gets the deletion from its primary.
Status delete_fence_marker(SourceNode& node);

}  // namespace slotkv::cli
