#include "placement/repair_planner.h"

#include <algorithm>
#include <tuple>

#include "placement/failure_domains.h"
#include "placement/shard_planner.h"
#include "util/crc32c.h"
#include "util/random.h"

namespace slotkv {
namespace {

struct HostSummary {
  std::string_view zone;
  size_t node_count = 0;
  size_t down_count = 0;
  size_t spare_count = 0;
  size_t group_member_count = 0;  // Running members of the shards that share the remaining hosts.

  bool is_down() const { return 2 * down_count > node_count; }
};

using HostSummaries = std::map<std::string_view, HostSummary>;

HostSummaries summarize_hosts(const ClusterMap& map) {
  HostSummaries hosts;
  for (const auto& [id, shard] : map.get_shards()) {
    for (const NodeRecord& node : shard.nodes) {
      HostSummary& host = hosts[node.get_host()];
      host.zone = node.get_zone();
      ++host.node_count;
      host.down_count += node.is_down ? 1 : 0;
    }
  }
  return hosts;
}

// Counts the members of the shards that use all hosts of `remaining`. Returns the number of those
// shards that still need a spare.
size_t count_group_members(const ClusterMap& map, std::span<const NodeRecord> remaining,
                           HostSummaries& hosts) {
  size_t waiting_count = 0;
  for (const auto& entry : map.get_shards()) {
    const std::vector<NodeRecord>& nodes = entry.second.nodes;
    const auto shares_host = [&](const NodeRecord& member) {
      return std::ranges::count(nodes, member.get_host(), &NodeRecord::get_host) > 0;
    };
    if (!std::ranges::all_of(remaining, shares_host)) {
      continue;
    }
    for (const NodeRecord& node : nodes) {
      hosts[node.get_host()].group_member_count += node.is_down ? 0 : 1;
    }
    const bool is_waiting = std::ranges::any_of(nodes, &NodeRecord::is_down) &&
                            std::ranges::all_of(nodes, &NodeRecord::is_voter);
    waiting_count += is_waiting ? 1 : 0;
  }
  return waiting_count;
}

Status check_spare_available(const SpareRecord& spare, const RepairRequest& request,
                             std::span<const NodeRecord> cluster_members) {
  const std::string name = format_endpoint(spare.node.address.get_client_endpoint());
  if ((spare.claimant_id && spare.claimant_id != request.shard.id) ||
      std::ranges::count(cluster_members, spare.node.address, &NodeRecord::address) > 0) {
    return make_error("{} is claimed", name);
  }
  if (spare.node.profile.is_draining) {
    return make_error("{} is draining", name);
  }
  if (spare.serving_bytes < std::min(request.data_bytes, request.serving_bytes)) {
    return make_error("{} has memory for {} bytes, but the shard holds {}", name,
                      spare.serving_bytes, request.data_bytes);
  }
  return {};
}

// Rendezvous hashing: the order of hosts depends only on the remaining members' hosts.
uint64_t compute_host_priority(const NodeRecord& spare, std::span<const NodeRecord> remaining) {
  uint64_t seed = uint64_t{compute_crc32c(spare.get_host())} << 32;
  for (const NodeRecord& member : remaining) {
    seed += compute_crc32c(member.get_host());
  }
  return Random(seed)();
}

}  // namespace

HostCounts count_down_hosts(const ClusterMap& map, const HostNames& answering_hosts,
                            std::string_view excluded_zone) {
  HostCounts counts;
  for (const auto& [name, host] : summarize_hosts(map)) {
    if (excluded_zone.empty() || host.zone != excluded_zone) {
      ++counts.host_count;
      counts.down_count += host.is_down() || !answering_hosts.contains(name) ? 1 : 0;
    }
  }
  return counts;
}

bool is_zone_down(const ClusterMap& map, const HostNames& answering_hosts, std::string_view zone) {
  return std::ranges::all_of(summarize_hosts(map), [&](const auto& entry) {
    const auto& [name, host] = entry;
    return host.zone != zone || host.is_down() || !answering_hosts.contains(name);
  });
}

Result<std::vector<const SpareRecord*>> rank_spares(const ClusterMap& map,
                                                    const RepairRequest& request) {
  std::vector<NodeRecord> remaining = request.shard.nodes;
  std::erase_if(remaining, [&](const NodeRecord& node) { return node.id == request.old_id; });
  const std::vector<NodeRecord> cluster_members = map.list_members();
  const DomainCounts member_domains = count_domains(cluster_members);
  DomainCounts domains = member_domains;
  if (request.zone_rule == ZoneRule::kMayShareZone) {
    domains.zone_count = std::min(domains.zone_count, kNodesPerShard - 1);
  } else if (request.zone_rule == ZoneRule::kNeedsOwnZone) {
    domains.zone_count = kNodesPerShard;
  }
  HostSummaries hosts = summarize_hosts(map);
  const size_t waiting_count = count_group_members(map, remaining, hosts);

  std::vector<const SpareRecord*> spares;
  Error error = make_error("the cluster has no spare");
  for (const auto& [id, spare] : map.get_spares()) {
    ++hosts[spare.node.get_host()].spare_count;
    Status status = check_spare_available(spare, request, cluster_members);
    status = status ? check_safe_to_join(spare.node, remaining, domains) : status;
    if (status) {
      spares.push_back(&spare);
    } else {
      error = make_error("no spare is eligible ({})", status.get_error().message);
    }
  }
  if (spares.empty()) {
    return error;
  }
  std::ranges::sort(spares, std::greater(), [&](const SpareRecord* spare) {
    const HostSummary& host = hosts.at(spare->node.get_host());
    return std::tuple(
        spare->claimant_id == request.shard.id,
        static_cast<bool>(check_safe_to_join(spare->node, remaining, member_domains)),
        static_cast<bool>(check_safe_to_join(spare->node, remaining, request.expected_domains)),
        !host.is_down(), spare->serving_bytes >= request.serving_bytes, host.group_member_count,
        host.spare_count >= waiting_count, compute_host_priority(spare->node, remaining),
        Random(spare->id.value ^ request.shard.id.value)());
  });
  return spares;
}

size_t count_competing_copies(const ClusterMap& map, const ShardRecord& shard) {
  const auto is_copying = [](const NodeRecord& node) {
    return !node.is_voter && !node.is_serving && !node.is_down;
  };
  size_t sent_count = 0;
  size_t received_count = 0;
  const auto learner = std::ranges::find_if(shard.nodes, is_copying);
  if (learner == shard.nodes.end()) {
    return 1;
  }
  for (const auto& [id, other] : map.get_shards()) {
    if (const auto node = std::ranges::find_if(other.nodes, is_copying);
        node != other.nodes.end()) {
      sent_count += other.get_primary().get_host() == shard.get_primary().get_host() ? 1 : 0;
      received_count += node->get_host() == learner->get_host() ? 1 : 0;
    }
  }
  return std::max({size_t{1}, sent_count, received_count});
}

}  // namespace slotkv
