#pragma once

#include "commands/scripts/script_engine.h"
#include "node/node_io.h"
#include "scripting/interpreter_factory.h"
#include "topology/cluster_map.h"
#include "topology/gossip.h"

namespace slotkv {

class TransferScheduler;

// The independent seeds of a node's state machines.
struct RandomSeeds {
  uint64_t run_id;
  uint64_t keyspace;
  uint64_t log;
  uint64_t gossip;
  uint64_t transfers;
  uint64_t executor;
};

// The state that a process needs once, however many replicas it holds. None of it is in a shard's
// log, and none of it refers to a replica.
struct SharedServices {
  SharedServices(const NodeIo& node_io, uint64_t random_seed)
      : io(node_io), gossip(cluster_map, io.peers, random_seed) {}

  NodeIo io;
  ClusterMap cluster_map;
  Gossip gossip;
  ScriptEngine scripts{create_lua_interpreter};
  TransferScheduler* transfer_scheduler = nullptr;
};

}  // namespace slotkv
