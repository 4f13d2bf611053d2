#pragma once

// Decides which server holds which node. It performs no I/O.

#include <optional>
#include <span>

#include "launch/local_server.h"

namespace slotkv {

// At the on-sale's load with direct clients, twice as many save a fifth of the CPU time, but
// saturate their event loop. See journal/shared-event-loop.md.
inline constexpr size_t kNodesPerServer = 6;
// A move takes seconds, so a host with few nodes for its cores starts the event loops that a peak
// needs. The other core is for a server's log thread and the network. See
// journal/default-server-count.md.
inline constexpr size_t kCoresPerServer = 2;
// Each server has a fixed cost in each tick, which a lightly loaded large host should not multiply.
inline constexpr size_t kMaxServerCountByCores = 4;

// The cores decide only if the nodes would share a single server. Returns at most one server for
// each node and core.
size_t choose_server_count(size_t node_count, size_t core_count);

// Divides `ports` into `server_count` consecutive ranges of equal size. `cluster create` gives a
// shard the same index on each of its hosts, so the servers of those hosts hold the same shards.
std::map<uint16_t, ServerIndex> divide_ports(std::span<const uint16_t> ports, size_t server_count);

struct NodeMove {
  uint16_t port = 0;
  ServerIndex target = kDedicatedServer;
  std::string_view reason;
  // A primary hands over its role when it stops. With this, it takes the role back in `target`.
  bool restores_primary = false;
};

// Returns the moves that can start now, and applies them to `assignment`. It is the only place
// that keeps two members of a shard out of one server. No shard has two members moving at once.
// `reports` has those of the running shared servers. Saturated servers are split into at most
// `idle_core_count` new ones.
std::vector<NodeMove> plan_moves(Assignment& assignment,
                                 const std::map<ServerIndex, ServerReport>& reports,
                                 size_t idle_core_count);

}  // namespace slotkv
