#pragma once

#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "client/connection.h"

namespace slotkv::cli {

// Runs commands on any node, and keeps a bounded number of connections open. Thread-safe.
class ConnectionPool {
 public:
  explicit ConnectionPool(client::Credentials credentials);

  const client::ConnectionOptions& get_options() const { return options_; }

  // An error reply is a failure. Every error names the endpoint.
  Result<client::Reply> run_command(const Endpoint& endpoint, const client::Command& command);
  // Runs `command` on many nodes concurrently. The results are parallel to `endpoints`.
  std::vector<Result<client::Reply>> broadcast_command(std::span<const Endpoint> endpoints,
                                                       const client::Command& command);

 private:
  Result<client::Connection> acquire_connection(const Endpoint& endpoint);
  void release_connection(client::Connection connection);

  client::ConnectionOptions options_;
  size_t max_idle_connection_count_;
  std::mutex mutex_;
  std::map<Endpoint, client::Connection> idle_connections_;
};

}  // namespace slotkv::cli
