#pragma once

#include <span>

#include "launch/local_node.h"
#include "util/file_descriptor.h"

namespace slotkv {

// Nodes that are forked without exec, so that they share one randomized address layout and thereby
// the state of a core's branch predictor (journal/agent-supervisor.md).
//
// They are forked while the agent has no thread, lock, socket or TLS state that they could inherit.
// They then wait, and exit without any effect unless the agent's own start succeeds.
class ForkedNodes {
 public:
  // Waits for the exit of nodes that were not released.
  ~ForkedNodes();

  Status fork_nodes(std::span<const LocalNode> nodes);
  const ProcessIdsByPort& get_process_ids() const { return process_ids_; }
  // Lets the nodes read their configuration files and run.
  void release_nodes();

 private:
  FileDescriptor release_pipe_;  // Each node waits for one byte.
  ProcessIdsByPort process_ids_;
};

}  // namespace slotkv
