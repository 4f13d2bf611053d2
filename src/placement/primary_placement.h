#pragma once

// What a cluster map implies for the location of primaries.

#include <set>
#include <string>

#include "topology/cluster_map.h"

namespace slotkv {

// Returns the hosts of which several nodes, and at least half, are slow. Their other nodes share
// the fault, although their shards may be too idle to show it.
std::set<std::string> list_slow_hosts(const ClusterMap& map);

// Returns the successor of each primary that plan_primaries moves. A shard with an eligible member
// in `primary_zone`, which may be empty, uses no other zone.
std::map<ShardId, NodeId> plan_primary_moves(const ClusterMap& map,
                                             const std::set<std::string>& excluded_hosts,
                                             std::string_view primary_zone);

// Whether `host` has more primaries than one plus 150% of the mean.
bool has_excess_primaries(const ClusterMap& map, std::string_view host);

}  // namespace slotkv
