#pragma once

#include <optional>

#include "bench/driver/topology_watcher.h"
#include "client/connection.h"

namespace slotkv::bench {

// A blocking connection to the primary of the shard that owns slot `anchor`. It connects on demand,
// and reconnects when the slot map names another primary.
class PrimaryConnection {
 public:
  PrimaryConnection(TopologyWatcher& topology, const client::ConnectionOptions& options,
                    Slot anchor)
      : topology_(topology), options_(options), anchor_(anchor) {}

  Slot get_anchor() const { return anchor_; }
  Result<client::MappedNode> find_primary() const;

  // Returns an open connection, which is valid until the next call of a non-const method.
  Result<client::Connection*> connect_to_primary();
  // Gives up the connection. Destroying the result closes it.
  std::optional<client::Connection> release_connection() { return std::exchange(connection_, {}); }

  // Fails if reject_transient_error does.
  Result<client::Reply> run_command(const client::Command& command);
  // Turns a redirect, UNKNOWN or another error reply that calls for a retry into a failed Result.
  // Requests a new slot map if the primary may have changed.
  Result<client::Reply> reject_transient_error(Result<client::Reply> reply);

 private:
  TopologyWatcher& topology_;
  const client::ConnectionOptions& options_;
  Slot anchor_;
  std::optional<client::Connection> connection_;
};

}  // namespace slotkv::bench
