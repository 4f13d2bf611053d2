#pragma once

// Runs a mirror's commands on a fenced Redis or Valkey node. The node lifts and restores the fence
// without serving another client in between.

#include "cli/import/source_node.h"
#include "cli/mirror/command_groups.h"

namespace slotkv::cli {

// Returns the command that reads both settings of the fence.
client::Command make_fence_query();
// `settings` is the reply to that. Returns zero if either setting admits writes.
int64_t parse_effective_token(const client::Reply& settings);

// Queues one transaction for each group, and returns the reply count of each. Fails unless the
// node's fence has `token`.
Result<std::vector<size_t>> queue_fenced_groups(client::Connection& connection, int64_t token,
                                                std::span<const CommandGroup> groups);
// For a write command that no script may run. `node` is another connection to the same server.
Result<client::Reply> run_fenced_command(client::Connection& connection, SourceNode& node,
                                         int64_t token, const client::Command& command);

}  // namespace slotkv::cli
