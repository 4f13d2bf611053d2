#pragma once

#include <cstdint>

namespace slotkv {

// A node's use of its host's agent. The counts cover the life of the node's process.
struct AgentStatistics {
  bool is_attached = false;
  bool is_sharing = false;
  bool has_log_failed = false;        // The last write of the shared log failed or stalled.
  uint64_t shared_write_count = 0;    // Log writes that became durable in the shared log.
  uint64_t shared_message_count = 0;  // Replication messages that were handed to the agent.
  uint64_t held_message_count = 0;    // Those of them that the agent sends only after its sync.
};

}  // namespace slotkv
