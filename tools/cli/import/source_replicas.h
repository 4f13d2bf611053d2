#pragma once

// Finds the replicas of a source node.

#include <functional>
#include <set>

#include "cli/import/source_node.h"

namespace slotkv::cli {

// `info` is the reply to INFO.
std::set<Endpoint> parse_connected_replicas(std::string_view info);
// Behind address translation, a replica's announced address can be that of an unrelated server.
bool is_replica_of(std::string_view info, const Endpoint& primary, std::string_view primary_info);

// Runs `action` on each direct or chained replica of `primary`. Continues after a failure, and
// returns all errors.
Status visit_replicas(SourceNode& primary, const std::function<Status(SourceNode&)>& action);

}  // namespace slotkv::cli
