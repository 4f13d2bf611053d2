#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "util/byte_size.h"
#include "util/clock.h"
#include "util/identifiers.h"

namespace slotkv {

// The most bytes that one iteration may receive through ClientReceiver::prepare_client_input.
inline constexpr size_t kMaxInPlaceInputBytes = 2 * kMiB;

// The events of client connections.
class ClientReceiver {
 public:
  virtual ~ClientReceiver() = default;

  // `id` must be nonzero and never used before.
  virtual void handle_client_connected(ClientId id, std::string remote_address) = 0;
  // Returns room for the rest of a large request, or nothing. It is valid until the next event.
  virtual std::span<char> prepare_client_input(ClientId /*id*/) { return {}; }
  // Reports that the first `byte_count` bytes of that room were filled.
  virtual void commit_client_input(ClientId /*id*/, size_t /*byte_count*/) {}
  // Copies `bytes`.
  virtual void handle_client_input(ClientId id, std::string_view bytes) = 0;
  virtual void handle_client_writable(ClientId id) = 0;
  // The client will send nothing more. Its complete requests are still answered.
  virtual void handle_client_end_of_input(ClientId id) = 0;
  // The end of the input has arrived while reading is disabled. The bytes before it are unread.
  virtual void handle_client_hangup(ClientId /*id*/) {}
  // The connection is broken. ClientIo::close_client follows within this iteration.
  virtual void handle_client_error(ClientId id) = 0;
};

// A node's outputs. The server implements them with sockets and threads, and the simulator with
// queues. None of them blocks or calls back into the node.
class ClientIo {
 public:
  virtual ~ClientIo() = default;

  // Returns how many bytes were accepted. After a short count,
  // ClientReceiver::handle_client_writable or ClientReceiver::handle_client_error follows.
  virtual size_t send_to_client(ClientId id, std::string_view bytes) = 0;
  // The same for the concatenation of `parts`. Not for TLS connections.
  virtual size_t send_parts_to_client(ClientId id, std::span<const std::string_view> parts) = 0;
  // Backpressure. Reading is enabled for a new connection.
  virtual void set_client_reading(ClientId id, bool is_enabled) = 0;
  // Estimates the bytes that the client has sent and that have not been passed to the receiver.
  virtual size_t count_unread_bytes(ClientId /*id*/) { return 0; }
  // Whether the client's input has an end, even if the receiver has yet to be told.
  virtual bool has_hung_up(ClientId /*id*/) { return false; }
  // For how long a new connection has waited for this process, as during a pause.
  virtual Duration measure_accept_delay(ClientId /*id*/) { return {}; }
  // Called exactly once for each connection. No input for `id` may follow.
  virtual void close_client(ClientId id) = 0;
  // Replaces close_client for a proxy's connection that is to carry links to all nodes of the
  // server. See LinkMultiplexer.
  virtual void multiplex_client(ClientId id, const std::string& /*remote_address*/) {
    close_client(id);
  }
  // The number of connections that the descriptor limit allows.
  virtual size_t get_max_connection_count() const { return SIZE_MAX; }
  // The number of import sources of all nodes that share those descriptors, or null if none do.
  virtual size_t* find_shared_source_count() { return nullptr; }

 protected:
  // Implements send_parts_to_client where send_to_client accepts nothing after a short count.
  size_t send_parts_singly(ClientId id, std::span<const std::string_view> parts) {
    size_t total_bytes = 0;
    for (const std::string_view part : parts) {
      total_bytes += send_to_client(id, part);
    }
    return total_bytes;
  }
};

}  // namespace slotkv
