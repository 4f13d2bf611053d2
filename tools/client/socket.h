#pragma once

#include <sys/socket.h>

#include <cstddef>

#include "util/byte_buffer.h"
#include "util/endpoint.h"
#include "util/file_descriptor.h"
#include "util/result.h"

namespace slotkv::client {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = 0;
};

// Prefers IPv4 if the host has both kinds of address. May block on DNS.
Result<SocketAddress> resolve_endpoint(const Endpoint& endpoint);

// Returns a non-blocking TCP_NODELAY socket that becomes writable once the attempt has ended.
Result<FileDescriptor> start_connect(const SocketAddress& address);

// Sends and consumes as much of `output` as the socket accepts without blocking.
Status send_available(const FileDescriptor& socket, ByteBuffer& output);

// Appends at most `max_bytes` to `input` without blocking. End of stream is an error.
Status receive_available(const FileDescriptor& socket, ByteBuffer& input, size_t max_bytes);

}  // namespace slotkv::client
