#include "launch/agent_socket.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

namespace slotkv {
namespace {

// Calls `use_address(socket, address)`, which returns whether it succeeded. The address goes
// through a descriptor of the directory, because it holds only 107 bytes.
Result<FileDescriptor> open_socket(const std::string& directory, const auto& use_address) {
  const FileDescriptor handle(::open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  FileDescriptor socket(handle ? ::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)
                               : -1);
  sockaddr_un address{.sun_family = AF_UNIX};
  format_text("/proc/self/fd/{}/agent.sock", handle.get())
      .copy(address.sun_path, sizeof(address.sun_path) - 1);
  if (!socket || !use_address(socket.get(), address)) {
    return make_system_error(directory + "/agent.sock");
  }
  return socket;
}

}  // namespace

Result<FileDescriptor> listen_on_agent_socket(const LocalAgent& agent) {
  return open_socket(agent.directory, [](int socket, const sockaddr_un& address) {
    ::unlink(address.sun_path);
    return ::bind(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0 &&
           ::chmod(address.sun_path, 0600) == 0 && ::listen(socket, SOMAXCONN) == 0;
  });
}

Result<pid_t> query_agent_process_id(const LocalAgent& agent) {
  const auto connect_socket = [](int socket, const sockaddr_un& address) {
    return ::connect(socket, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  };
  SLOTKV_ASSIGN_OR_RETURN(const FileDescriptor socket,
                          open_socket(agent.directory, connect_socket));
  ucred peer{};
  socklen_t peer_bytes = sizeof(peer);
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &peer_bytes) != 0 ||
      peer.pid <= 0) {
    return make_error("the agent is in another PID namespace");
  }
  return peer.pid;
}

}  // namespace slotkv
