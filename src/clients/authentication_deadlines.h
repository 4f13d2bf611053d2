#pragma once

#include <set>
#include <utility>

#include "clients/client_connection.h"
#include "config/node_settings.h"

namespace slotkv {

// The open connections that have yet to authenticate, oldest first.
class AuthenticationDeadlines {
 public:
  explicit AuthenticationDeadlines(const ClientLimits& limits) : limits_(limits) {}

  size_t count_connections() const { return connections_.size(); }
  MonotonicTime get_first_deadline() const {
    return connections_.empty() ? MonotonicTime::max()
                                : connections_.begin()->first + limits_.authentication_timeout;
  }
  ClientId get_first_client_id() const { return connections_.begin()->second; }

  // Must follow each change of the connection's user, and its end.
  void update_connection(ClientConnection& connection, MonotonicTime now) {
    const bool is_pending =
        !connection.session.is_authenticated() && !connection.is_aborted && !connection.is_closed;
    std::optional<MonotonicTime>& since = connection.unauthenticated_since;
    if (is_pending && !since) {
      since = now;
      connections_.emplace(now, connection.session.id);
    } else if (!is_pending && since) {
      connections_.erase({*since, connection.session.id});
      since.reset();
    }
  }

 private:
  const ClientLimits& limits_;
  std::set<std::pair<MonotonicTime, ClientId>> connections_;  // By `unauthenticated_since`.
};

}  // namespace slotkv
