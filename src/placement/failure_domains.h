#pragma once

// The rule for where a shard's members may be. A failure domain is a host or a zone.

#include <span>

#include "topology/cluster_map.h"

namespace slotkv {

// NodeRecord::get_host or get_zone.
using DomainGetter = const std::string& (NodeRecord::*)() const;

// The failure domains that a cluster's members occupy.
struct DomainCounts {
  size_t host_count = 0;
  size_t zone_count = 0;  // Of named zones.
};

DomainCounts count_domains(std::span<const NodeRecord> nodes);
DomainCounts count_domains(const ClusterMap& map);  // Linear in the node count.

// The most members of one shard in one of `domain_count` domains: 1 for three or more domains.
size_t compute_member_limit(size_t domain_count);

// Fails, naming the conflict, if `candidate` would exceed compute_member_limit in its host or zone,
// or has no zone in a cluster of several. `members` are those that it joins, so they exclude one
// that it replaces.
Status check_safe_to_join(const NodeRecord& candidate, std::span<const NodeRecord> members,
                          DomainCounts domains);

}  // namespace slotkv
