#pragma once

// The Unix socket in an agent's directory. It carries no data: an agent listens once it has
// written its nodes' files, and a connection reveals the agent's process ID.

#include "launch/local_node.h"
#include "util/file_descriptor.h"

namespace slotkv {

// Returns a non-blocking socket, to which only its owner may connect.
Result<FileDescriptor> listen_on_agent_socket(const LocalAgent& agent);
Result<pid_t> query_agent_process_id(const LocalAgent& agent);

}  // namespace slotkv
