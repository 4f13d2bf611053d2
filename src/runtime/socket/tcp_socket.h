#pragma once

// Creates TCP sockets. All of them are non-blocking and have TCP_NODELAY.

#include <sys/socket.h>

#include <chrono>
#include <optional>

#include "util/clock.h"
#include "util/endpoint.h"
#include "util/file_descriptor.h"

namespace slotkv {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  sockaddr* get_pointer() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
};

// Prefers IPv4 if the host has both kinds of address. May block on DNS.
Result<SocketAddress> resolve_endpoint(const Endpoint& endpoint);
// Never blocks. Fails unless the host is an IP address.
Result<SocketAddress> resolve_numeric_endpoint(const Endpoint& endpoint);

Endpoint to_endpoint(const SocketAddress& address);
bool is_loopback_address(const SocketAddress& address);

// Raises the soft RLIMIT_NOFILE to the hard limit, and returns the resulting limit.
uint64_t raise_descriptor_limit();
// Grows the kernel's descriptor table. Call it before any thread starts: afterwards each doubling
// blocks an accept for an RCU grace period of 7 to 36 ms.
void reserve_descriptor_table(uint64_t descriptor_limit);

// The socket becomes writable once the attempt has ended.
Result<FileDescriptor> start_connect(const SocketAddress& address);
// Connections are refused until the caller starts listening.
Result<FileDescriptor> bind_socket(const SocketAddress& address);

// Sockets accepted from `socket` inherit these two options.

// Probes the remote host after each `idle_time` of silence.
void enable_keepalive(const FileDescriptor& socket, std::chrono::seconds idle_time);
// Breaks the connection when sent bytes or probes stay unacknowledged for `timeout`.
void set_acknowledgement_timeout(const FileDescriptor& socket, Milliseconds timeout);

// The socket accepts no more bytes while `byte_count` of them wait for their first transmission.
void set_unsent_byte_limit(const FileDescriptor& socket, size_t byte_count);

// The time since the last sent data, or else since the TCP handshake. Zero for other sockets.
Milliseconds get_idle_output_duration(const FileDescriptor& socket);

}  // namespace slotkv
