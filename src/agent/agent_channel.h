#pragma once

#include <optional>

#include "agent/agent_memory.h"
#include "util/agent_statistics.h"
#include "util/endpoint.h"

namespace slotkv {

// A node's effects outside the shared memory.
class AgentSignals {
 public:
  virtual ~AgentSignals() = default;

  virtual void wake_agent() = 0;
  // Confines the event loop to `cores`. An empty set restores the cores that it was started on.
  virtual void set_loop_cores(const CoreSet& cores) = 0;
  virtual Duration read_loop_cpu_time() = 0;
};

struct AgentAttachment {
  HostMemory& host;
  NodeMemory& memory;
  Endpoint agent_endpoint;
  RingWriter output{memory.to_agent};
  RingReader input{memory.from_agent};
  RingWriter proxy_output{memory.to_proxies};
  RingReader proxy_input{memory.from_proxies};
  uint64_t record_count = 0;          // The kOpen and kAppend records that the node has sent.
  uint64_t durable_record_count = 0;  // As of the start of this iteration.
};

// The state of a node's connection to its agent.
struct AgentChannel {
  std::optional<AgentAttachment> attachment;
  uint64_t attachment_number = 0;  // Changes whenever an attachment begins or ends.
  // Whether new log writes and messages should go through the agent. Implies an attachment.
  bool is_sharing = false;
  AgentStatistics statistics;  // Only its counts are maintained.
};

}  // namespace slotkv
