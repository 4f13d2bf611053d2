#include "client/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cerrno>
#include <cstring>
#include <string>

namespace slotkv::client {

Result<SocketAddress> resolve_endpoint(const Endpoint& endpoint) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const std::string port = std::to_string(endpoint.port);
  if (const int error = ::getaddrinfo(endpoint.host.c_str(), port.c_str(), &hints, &results)) {
    return make_error("cannot resolve '{}': {}", sanitize_text(endpoint.host), gai_strerror(error));
  }
  const addrinfo* selected = results;
  while (selected != nullptr && selected->ai_family != AF_INET) {
    selected = selected->ai_next;
  }
  if (selected == nullptr) {
    selected = results;
  }
  SocketAddress address{.size = selected->ai_addrlen};
  std::memcpy(&address.storage, selected->ai_addr, address.size);
  ::freeaddrinfo(results);
  return address;
}

Result<FileDescriptor> start_connect(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) {
    return make_system_error("socket");
  }
  const int enabled = 1;
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  const auto* target = reinterpret_cast<const sockaddr*>(&address.storage);
  if (::connect(socket.get(), target, address.size) != 0 && errno != EINPROGRESS) {
    return make_system_error("connect");
  }
  return socket;
}

Status send_available(const FileDescriptor& socket, ByteBuffer& output) {
  const ssize_t sent_bytes = ::send(socket.get(), output.data(), output.size(), MSG_NOSIGNAL);
  if (sent_bytes >= 0) {
    output.consume_front(sent_bytes);
  } else if (errno != EAGAIN && errno != EINTR) {
    return make_system_error("send");
  }
  return {};
}

Status receive_available(const FileDescriptor& socket, ByteBuffer& input, size_t max_bytes) {
  const ssize_t byte_count = ::recv(socket.get(), input.prepare_append(max_bytes), max_bytes, 0);
  if (byte_count > 0) {
    input.commit_append(byte_count);
  } else if (byte_count == 0) {
    return Error{"the server closed the connection"};
  } else if (errno != EAGAIN && errno != EINTR) {
    return make_system_error("receive");
  }
  return {};
}

}  // namespace slotkv::client
