#include "runtime/agent/agent_connection.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "runtime/cpu_control.h"
#include "util/log.h"
#include "util/serialization.h"

namespace slotkv {

AgentConnection::AgentConnection(Poller& poller, std::string directory, AgentRequest request)
    : poller_(poller), directory_(std::move(directory)), request_(request) {}

void AgentConnection::handle_events(std::span<const PollEvent> events, MonotonicTime now,
                                    AgentClient& client) {
  if (now >= get_next_wakeup() && !send_request()) {
    return close_connection(now, client);
  }
  const auto is_socket_event = [](const PollEvent& event) {
    return event.token.source == EventSource::kAgentSocket;
  };
  if (!socket_ || std::ranges::none_of(events, is_socket_event)) [[likely]] {
    return;
  }
  if (std::optional<Packet> packet = receive_packet(socket_);
      packet && (client.is_attached() || !accept_attachment(*std::move(packet), client))) {
    close_connection(now, client);
  }
}

Status AgentConnection::send_request() {
  SLOTKV_ASSIGN_OR_RETURN(socket_, connect_in_directory(directory_));
  SLOTKV_RETURN_IF_ERROR(send_packet(socket_, encode_value(request_)));
  return poller_.add_descriptor(socket_, {EventSource::kAgentSocket}, EPOLLIN);
}

Status AgentConnection::accept_attachment(Packet packet, AgentClient& client) {
  std::optional<Endpoint> endpoint = decode_value<Endpoint>(packet.bytes);
  if (!endpoint || packet.files.size() != kAttachmentFileCount) {
    return make_error("the agent has refused this node");
  }
  SLOTKV_ASSIGN_OR_RETURN(host_memory_, map_shared_memory(packet.files[kHostMemoryFile]));
  SLOTKV_ASSIGN_OR_RETURN(node_memory_, map_shared_memory(packet.files[kNodeMemoryFile]));
  agent_event_ = std::move(packet.files[kAgentEventFile]);
  node_event_ = std::move(packet.files[kNodeEventFile]);
  SLOTKV_RETURN_IF_ERROR(
      poller_.add_descriptor(node_event_, {EventSource::kWakeup}, EPOLLIN | EPOLLET));
  client.attach(*static_cast<HostMemory*>(host_memory_.get()),
                *static_cast<NodeMemory*>(node_memory_.get()), *std::move(endpoint));
  backoff_.clear_failures();
  log_info("attached to the agent in {}", directory_);
  return {};
}

void AgentConnection::close_connection(MonotonicTime now, AgentClient& client) {
  if (client.is_attached()) {
    log_warning("continuing without the agent in {} until it returns", directory_);
    client.detach();
  }
  socket_ = {};
  agent_event_ = {};
  node_event_ = {};
  host_memory_.reset();
  node_memory_.reset();
  backoff_.record_failure(now);
}

void AgentConnection::wake_agent() { ::eventfd_write(agent_event_.get(), 1); }

void AgentConnection::set_loop_cores(const CoreSet& cores) { confinement_.confine_thread(cores); }

Duration AgentConnection::read_loop_cpu_time() { return read_cpu_time(CLOCK_THREAD_CPUTIME_ID); }

}  // namespace slotkv
