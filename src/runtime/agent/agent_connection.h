#pragma once

#include "agent/agent_client.h"
#include "runtime/agent/agent_socket.h"
#include "runtime/cpu_control.h"
#include "runtime/poller.h"
#include "runtime/shared_memory.h"

namespace slotkv {

// Keeps a node attached to the agent of `directory`, whenever one runs. Belongs to the event loop.
class AgentConnection final : public AgentSignals {
 public:
  // An empty `directory` means that there is no agent.
  AgentConnection(Poller& poller, std::string directory, AgentRequest request);

  void handle_events(std::span<const PollEvent> events, MonotonicTime now, AgentClient& client);
  MonotonicTime get_next_wakeup() const {
    return directory_.empty() || socket_ ? MonotonicTime::max() : backoff_.get_retry_time();
  }

  void wake_agent() override;
  void set_loop_cores(const CoreSet& cores) override;
  Duration read_loop_cpu_time() override;

 private:
  Status send_request();
  Status accept_attachment(Packet packet, AgentClient& client);
  void close_connection(MonotonicTime now, AgentClient& client);

  Poller& poller_;
  std::string directory_;
  AgentRequest request_;
  CoreConfinement confinement_;
  RetryBackoff backoff_{50ms, 1s};
  FileDescriptor socket_;
  FileDescriptor agent_event_;
  FileDescriptor node_event_;  // Edge-triggered, so it is never read.
  MemoryMapping host_memory_;
  MemoryMapping node_memory_;
};

}  // namespace slotkv
