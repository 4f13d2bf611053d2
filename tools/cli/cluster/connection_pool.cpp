#include "cli/cluster/connection_pool.h"

#include "cli/concurrency.h"
#include "runtime/socket/tcp_socket.h"

namespace slotkv::cli {

ConnectionPool::ConnectionPool(client::Credentials credentials)
    : options_{.credentials = std::move(credentials), .reply_timeout = 3s},
      max_idle_connection_count_(raise_descriptor_limit() / 2) {}

Result<client::Reply> ConnectionPool::run_command(const Endpoint& endpoint,
                                                  const client::Command& command) {
  Result<client::Connection> connection = acquire_connection(endpoint);
  SLOTKV_RETURN_IF_ERROR(connection);
  Result<client::Reply> reply = connection->run_checked_command(command);
  release_connection(*std::move(connection));
  return reply;
}

std::vector<Result<client::Reply>> ConnectionPool::broadcast_command(
    std::span<const Endpoint> endpoints, const client::Command& command) {
  std::vector<Result<client::Reply>> replies(endpoints.size());
  run_concurrently(endpoints.size(),
                   [&](size_t index) { replies[index] = run_command(endpoints[index], command); });
  return replies;
}

Result<client::Connection> ConnectionPool::acquire_connection(const Endpoint& endpoint) {
  if (const std::scoped_lock lock(mutex_); auto entry = idle_connections_.extract(endpoint)) {
    return std::move(entry.mapped());
  }
  return client::Connection::open(endpoint, options_);
}

void ConnectionPool::release_connection(client::Connection connection) {
  const std::scoped_lock lock(mutex_);
  if (connection.is_open() && idle_connections_.size() < max_idle_connection_count_) {
    Endpoint endpoint = connection.get_endpoint();
    idle_connections_.emplace(std::move(endpoint), std::move(connection));
  }
}

}  // namespace slotkv::cli
