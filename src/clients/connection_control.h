#pragma once

// What the policies that limit client buffers have in common.

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "clients/client_connection.h"

namespace slotkv {

using ClientConnectionMap = boost::unordered_flat_map<ClientId, std::unique_ptr<ClientConnection>>;

// Requests and replies up to this size proceed under memory pressure.
inline constexpr size_t kSmallBufferBytes = 64 * kKiB;
inline constexpr Duration kPressureCheckInterval = 20ms;
// Under memory pressure, a connection that transfers nothing for this long is closed.
inline constexpr Duration kClientStallTimeout = 2s;

class ConnectionControl {
 public:
  // Whether `connection` should be read may have changed.
  virtual void schedule_update(ClientConnection& connection) = 0;
  // See ClientIo.
  virtual size_t count_unread_bytes(const ClientConnection& connection) = 0;
  // Releases the connection's buffers and their charges, but does not destroy it yet. `error` is
  // the reply to its next request.
  virtual void evict_connection(ClientConnection& connection, std::string_view buffer_kind,
                                std::string_view error) = 0;

 protected:
  ~ConnectionControl() = default;
};

inline bool is_sender_stalled(const ClientConnection& connection, MonotonicTime now) {
  return connection.is_reading && now - connection.last_input_time >= kClientStallTimeout;
}

inline bool is_receiver_stalled(const ClientConnection& connection, MonotonicTime now) {
  return connection.is_socket_full && now - connection.last_send_time >= kClientStallTimeout;
}

// Omits aborted connections and those whose `charge` is zero.
std::vector<ClientConnection*> list_largest_first(const ClientConnectionMap& connections,
                                                  ByteCharge ClientConnection::* charge);

}  // namespace slotkv
