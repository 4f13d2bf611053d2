#pragma once

// The steps that `cluster create`, `cluster add-shard` and `local start` share.

#include <span>
#include <vector>

#include "cli/cluster/cluster_client.h"
#include "cli/cluster/node_lock.h"
#include "cli/cluster/placement.h"
#include "util/random.h"

namespace slotkv::cli {

// Fails unless every node answers and no node is named twice.
Result<std::vector<NodeState>> fetch_distinct_nodes(ClusterClient& cluster,
                                                    std::span<const Endpoint> endpoints);

// Waits until the nodes answer, and locks them. A plan is valid only for states that are fetched
// under the lock. The members of a shard that has never started become unconfigured.
Result<NodeLock> prepare_new_nodes(ClusterClient& cluster, const std::vector<Endpoint>& endpoints);

// Fails unless `nodes` are unconfigured and form whole shards.
Result<std::vector<NodeRecord>> make_node_records(std::span<const NodeState> nodes);

// Those of `nodes` that are in no shard of `map`.
std::vector<Endpoint> list_surplus_endpoints(const ClusterMap& map,
                                             std::span<const NodeState> nodes);

// A generator for new IDs, seeded by the operating system.
Random make_id_generator();
// One that is seeded by the random IDs of the unconfigured `nodes`, so that concurrent commands
// which add them to `map` plan the same shards.
Random derive_id_generator(std::span<const NodeRecord> nodes, const ClusterMap& map,
                           PlacementPolicy policy);

// Creates each shard of `map` that has never had a primary and whose members are all among the
// unconfigured `nodes`. Its founder, the planned primary, starts only once the other members have
// stored its first entries. So a started shard needs no forced recovery after an interruption.
Status bootstrap_shards(ClusterClient& cluster, ClusterMap map, std::span<const NodeState> nodes,
                        const SlotSet& reserved_slots);

// Returns the map of the cluster to which some of `nodes` belong, or else that of a new cluster.
Result<ClusterMap> fetch_or_plan_map(ClusterClient& cluster, std::span<const Endpoint> endpoints,
                                     std::span<const NodeState> nodes, PlacementPolicy policy);

// Waits until one of `endpoints` has a map, and fetches it.
Status wait_for_map(ClusterClient& cluster, std::span<const Endpoint> endpoints);

}  // namespace slotkv::cli
