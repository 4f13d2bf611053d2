#pragma once

#include <list>
#include <set>

#include "clients/client_table.h"
#include "proxy/cross_shard/cross_shard_services.h"
#include "proxy/key_counter.h"
#include "proxy/script_registry.h"
#include "proxy/shard_circuit.h"

namespace slotkv {

class NodeBroadcast;
class TrackingRelay;

// The recent number of keys of the shard that owns `slot`.
struct ShardSize {
  Slot slot;
  uint64_t key_count = 0;
};

// The parts of a proxy that its clients use.
struct ProxyServices {
  const ProxySettings& settings;
  NodeStatistics& client_statistics;
  ProxyStatistics& statistics;
  ClientTable& clients;
  ClientDirectory& client_directory;
  LinkTable& links;
  RoutingTable& routes;
  ScriptRegistry& scripts;
  ProcessMonitor& process;
  Random& random;
  const MonotonicTime& now;

  TrackingRelay* tracking_relay = nullptr;
  bool is_stopping = false;  // No further request starts.
  uint64_t last_circuit_number = 0;
  AutoUnlinkList<ShardCircuit> circuits;
  AutoUnlinkList<ShardCircuit> blocked_circuits;   // Only a change of the routes concerns these.
  AutoUnlinkList<CrossShardPop> cross_shard_pops;  // Likewise.
  // They have got replies while requests wait, and advance once in this iteration.
  std::vector<ClientId> advancing_client_ids;
  std::set<std::pair<MonotonicTime, ClientId>> blocked_clients;  // By BlockedRequest::deadline.
  SharedReads shared_reads;
  std::vector<NodeBroadcast*> broadcasts;
  std::vector<ClientId> waiting_client_ids;   // They have a request that no node accepts yet.
  std::vector<ClientId> yielding_client_ids;  // They continue their input in the next iteration.
  // They have an operation that collects large replies. Only the first runs.
  std::list<ClientId> collecting_client_ids;
  MonotonicTime next_collecting_fence_time;  // None of them adds a fence earlier.
  Milliseconds listing_lease{};              // It would have sufficed for recent listings.
  std::vector<ShardSize> shard_sizes;
  MonotonicTime shard_sizes_expiry;
  KeyCounter key_counter{routes, clients, now};
  ReplyBudget reply_budget{settings.common.clients, clients};
  CrossShardServices cross_shard{routes, now};

  void wake_collecting_client() const {
    if (!collecting_client_ids.empty()) {
      clients.wake_connection(clients.get_connection(collecting_client_ids.front()));
    }
  }
};

}  // namespace slotkv
