#pragma once

#include "server/startup_settings.h"
#include "supervisor/host_supervisor.h"

namespace slotkv {

// When an agent starts a node that is down. Only kAlways writes the nodes' configuration files. The
// others, which a local cluster uses, serve the nodes whose files already name the agent's
// agent-dir.
enum class StartPolicy : uint8_t { kAlways, kOnce, kNever };

struct AgentOptions {
  std::string directory;
  size_t node_count = 0;
  size_t server_count = 0;  // Zero selects the default.
  uint16_t base_port = kDefaultBasePort;
  StartPolicy start_policy = StartPolicy::kAlways;
  ServerArguments server_arguments;
  bool is_check = false;
  bool is_restart = false;  // This process has inherited the signal mask of an agent.
};

struct StartedHost {
  LocalAgent files;
  FileDescriptor directory;  // Locked. It lets ServerProcess::find_agent find this process.
  FileDescriptor socket;     // Empty after resume_supervision.
  HostSupervisor supervisor;
};

// Writes the nodes' configuration files and their assignment. It starts no process.
Result<StartedHost> start_host(const AgentOptions& options);

// For an agent that has restarted itself, but cannot start again. Supervises the nodes with their
// present configuration files. Fails unless this process is their agent.
Result<StartedHost> resume_supervision(const AgentOptions& options);

// Fails if start_host would reject the settings. Changes nothing.
Status check_host_settings(const AgentOptions& options);

}  // namespace slotkv
