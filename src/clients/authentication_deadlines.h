#pragma once

#include <algorithm>
#include <map>
#include <string>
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
    return connections_.empty()
               ? MonotonicTime::max()
               : connections_.begin()->first.first + limits_.authentication_timeout;
  }
  ClientId get_first_client_id() const { return connections_.begin()->first.second; }

  // Returns the oldest connection of the host that has the most, if that has more than the host of
  // `connection`, which must be in this table.
  std::optional<ClientId> select_victim(const ClientConnection& connection) const {
    const auto largest =
        std::ranges::max_element(host_counts_, {}, &HostCounts::value_type::second);
    if (largest->second <= host_counts_.at(get_host(connection))) {
      return std::nullopt;
    }
    return std::ranges::find(connections_, largest->first, &Hosts::value_type::second)
        ->first.second;
  }

  // Must follow each change of the connection's user, and its end.
  void update_connection(ClientConnection& connection, MonotonicTime now) {
    const bool is_pending =
        !connection.session.is_authenticated() && !connection.is_aborted && !connection.is_closed;
    std::optional<MonotonicTime>& since = connection.unauthenticated_since;
    if (is_pending && !since) {
      since = now;
      connections_.emplace(std::pair(now, connection.session.id), get_host(connection));
      ++host_counts_[get_host(connection)];
    } else if (!is_pending && since) {
      const std::string host = connections_.extract({*since, connection.session.id}).mapped();
      if (--host_counts_[host] == 0) {
        host_counts_.erase(host);
      }
      since.reset();
    }
  }

 private:
  using Hosts = std::map<std::pair<MonotonicTime, ClientId>, std::string>;
  using HostCounts = std::map<std::string, size_t>;

  static std::string get_host(const ClientConnection& connection) {
    const std::string& address = connection.session.remote_address;
    return address.substr(0, address.rfind(':'));
  }

  const ClientLimits& limits_;
  Hosts connections_;  // By `unauthenticated_since`.
  HostCounts host_counts_;
};

}  // namespace slotkv
