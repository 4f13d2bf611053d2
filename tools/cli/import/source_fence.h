#pragma once

// A fenced source node acknowledges no write, also after the pause of the cut-over has ended.

#include "cli/import/source_node.h"

namespace slotkv::cli {

// Makes `node` refuse writes with NOREPLICAS, and saves that in its configuration file. If the node
// forbids that, pauses its writes indefinitely. Returns a warning, which is empty if the fence
// survives a restart. Idempotent.
Result<std::string> fence_node(SourceNode& node);
// Restores the settings that fence_node has changed, and ends any pause. Idempotent. Only
// an operator may ask for this, since any run of an import may rely on the fence.
Status unfence_node(SourceNode& node);

}  // namespace slotkv::cli
