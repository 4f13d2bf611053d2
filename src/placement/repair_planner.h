#pragma once

// The decisions of an automatic repair, as pure functions of the cluster map. Primaries with equal
// maps agree on them without a coordinator (journal/automatic-repair.md).

#include <set>
#include <vector>

#include "placement/failure_domains.h"
#include "topology/cluster_map.h"

namespace slotkv {

struct HostCounts {
  size_t host_count = 0;
  size_t down_count = 0;  // Hosts on which most nodes are down.

  // One down host never exceeds the limit.
  bool exceeds_limit(size_t max_down_percent) const {
    return down_count > 1 && 100 * down_count > max_down_percent * host_count;
  }
};

using HostNames = std::set<std::string_view>;

// A host is down if most of its nodes are, or if it is not among `answering_hosts`. The hosts of a
// nonempty `excluded_zone` do not count.
HostCounts count_down_hosts(const ClusterMap& map, const HostNames& answering_hosts,
                            std::string_view excluded_zone = {});
// Whether all hosts of `zone` are down.
bool is_zone_down(const ClusterMap& map, const HostNames& answering_hosts, std::string_view zone);

enum class ZoneRule : uint8_t {
  kDefault,       // See check_safe_to_join.
  kMayShareZone,  // With one other member, if no better spare exists.
  kNeedsOwnZone,
};

struct RepairRequest {
  const ShardRecord& shard;
  NodeId old_id;
  uint64_t data_bytes = 0;
  uint64_t serving_bytes = 0;  // The shard's memory limit, which a smaller spare would lower.
  ZoneRule zone_rule = ZoneRule::kDefault;
  // Of the cluster once its spares have joined. After a recovery, its members can have a single
  // host and zone, which would make every spare equally safe.
  DomainCounts expected_domains;
};

// Returns the spares that can replace the old member, the best first. Shards whose remaining
// members share hosts prefer the same host. Fails, with one spare's reason, if there is none.
Result<std::vector<const SpareRecord*>> rank_spares(const ClusterMap& map,
                                                    const RepairRequest& request);

// Returns the most copies to learners, at least 1, that share a sending or receiving host with one
// of `shard`.
size_t count_competing_copies(const ClusterMap& map, const ShardRecord& shard);

}  // namespace slotkv
