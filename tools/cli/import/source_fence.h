#pragma once

// A fenced source node acknowledges no write, also after the pause of the cut-over has ended.

#include <functional>

#include "cli/import/source_node.h"

namespace slotkv::cli {

// Makes `node` refuse writes with NOREPLICAS, and saves that in its configuration file. If the node
// forbids that, pauses its writes indefinitely. Warns unless the fence survives a restart.
// Idempotent.
Status fence_node(SourceNode& node);
// Whether `node` has the settings of fence_node.
bool is_node_fenced(SourceNode& node);
// Restores the settings that fence_node has changed, and ends any pause. Idempotent.
Status unfence_node(SourceNode& node);

// Runs `action` on each direct or chained replica of `primary`. Continues after a failure, and
// returns all errors.
Status visit_replicas(SourceNode& primary, const std::function<Status(SourceNode&)>& action);

}  // namespace slotkv::cli
