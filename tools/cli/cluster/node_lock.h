#pragma once

#include <vector>

#include "cli/cluster/connection_pool.h"

namespace slotkv::cli {

// Excludes other `slotkv` commands from a set of nodes, for steps that no server makes atomic.
//
// The lock is the name of the pool's connection to each node. So it
// ends with the process. It also ends with a failed request, which closes that connection.
class NodeLock {
 public:
  // Locks all of `endpoints` or none. Fails if one does not answer or stays locked for `timeout`.
  // A pool holds one lock at a time.
  static Result<NodeLock> acquire_nodes(ConnectionPool& connections,
                                        const std::vector<Endpoint>& endpoints, Duration timeout);

  NodeLock(NodeLock&&) = default;
  NodeLock& operator=(NodeLock&&) = delete;
  ~NodeLock();

 private:
  NodeLock(ConnectionPool& connections, std::vector<Endpoint> endpoints)
      : connections_(connections), endpoints_(std::move(endpoints)) {}

  ConnectionPool& connections_;
  std::vector<Endpoint> endpoints_;
};

}  // namespace slotkv::cli
