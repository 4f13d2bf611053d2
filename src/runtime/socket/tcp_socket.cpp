#include "runtime/socket/tcp_socket.h"

#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <array>
#include <cstring>

namespace slotkv {
namespace {

void set_option(const FileDescriptor& socket, int level, int name, int value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof(value));
}

Result<SocketAddress> look_up_address(const Endpoint& endpoint, int flags) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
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

Result<FileDescriptor> create_socket(const SocketAddress& address) {
  FileDescriptor socket(
      ::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) {
    return make_system_error("socket");
  }
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // A listener can bind the local port of an outgoing connection only if both sockets have this.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  return socket;
}

}  // namespace

Result<SocketAddress> resolve_endpoint(const Endpoint& endpoint) {
  return look_up_address(endpoint, 0);
}

Result<SocketAddress> resolve_numeric_endpoint(const Endpoint& endpoint) {
  return look_up_address(endpoint, AI_NUMERICHOST);
}

Endpoint to_endpoint(const SocketAddress& address) {
  std::array<char, 64> host{};
  std::array<char, 8> port{};
  ::getnameinfo(address.get_pointer(), address.size, host.data(), host.size(), port.data(),
                port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), static_cast<uint16_t>(parse_int64(port.data()).value_or(0))};
}

bool is_loopback_address(const SocketAddress& address) {
  const std::string host = to_endpoint(address).host;
  return host.starts_with("127.") || host == "::1";
}

uint64_t raise_descriptor_limit() {
  rlimit limit = {};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised_limit = {.rlim_cur = limit.rlim_max, .rlim_max = limit.rlim_max};
  return ::setrlimit(RLIMIT_NOFILE, &raised_limit) == 0 ? raised_limit.rlim_cur : limit.rlim_cur;
}

void reserve_descriptor_table(uint64_t descriptor_limit) {
  constexpr uint64_t kMaxReservedCount = 32'768;  // Of 8 bytes each.
  const FileDescriptor original(::open("/", O_PATH | O_CLOEXEC));
  const FileDescriptor duplicate(
      ::fcntl(original.get(), F_DUPFD_CLOEXEC,
              static_cast<int>(std::min(descriptor_limit, kMaxReservedCount) - 1)));
}

Result<FileDescriptor> start_connect(const SocketAddress& address) {
  Result<FileDescriptor> socket = create_socket(address);
  if (socket && ::connect(socket->get(), address.get_pointer(), address.size) != 0 &&
      errno != EINPROGRESS) {
    return make_system_error("connect").with_code(ErrorCode::kUnavailable);
  }
  return socket;
}

Result<FileDescriptor> bind_socket(const SocketAddress& address) {
  SLOTKV_ASSIGN_OR_RETURN(FileDescriptor socket, create_socket(address));
  if (::bind(socket.get(), address.get_pointer(), address.size) != 0) {
    const int error_number = errno;
    return make_system_error("cannot listen on " + format_endpoint(to_endpoint(address)),
                             error_number);
  }
  return socket;
}

void enable_keepalive(const FileDescriptor& socket, std::chrono::seconds idle_time) {
  constexpr int kProbeCount = 3;
  const int idle_seconds = static_cast<int>(idle_time.count());
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, idle_seconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, std::max(1, idle_seconds / 10));
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, kProbeCount);
}

Milliseconds get_idle_output_duration(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return Milliseconds(info.tcpi_last_data_sent);
}

void set_acknowledgement_timeout(const FileDescriptor& socket, Milliseconds timeout) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(timeout.count()));
}

void set_unsent_byte_limit(const FileDescriptor& socket, size_t byte_count) {
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(byte_count));
}

}  // namespace slotkv
