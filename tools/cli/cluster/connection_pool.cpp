#include "cli/cluster/connection_pool.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "runtime/socket/tcp_socket.h"

namespace slotkv::cli {
namespace {

constexpr size_t kMaxThreadCount = 64;

}  // namespace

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
  std::atomic<size_t> next_index = 0;
  std::vector<std::thread> workers(std::min(endpoints.size(), kMaxThreadCount));
  for (std::thread& worker : workers) {
    worker = std::thread([&] {
      for (size_t index = next_index++; index < endpoints.size(); index = next_index++) {
        replies[index] = run_command(endpoints[index], command);
      }
    });
  }
  std::ranges::for_each(workers, &std::thread::join);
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
