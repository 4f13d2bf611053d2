#include "placement/failure_domains.h"

#include <algorithm>
#include <set>

#include "placement/shard_planner.h"

namespace slotkv {
namespace {

Status check_member_limit(const NodeRecord& candidate, std::span<const NodeRecord> members,
                          std::string_view kind, DomainGetter get_domain, size_t domain_count) {
  const std::string& domain = (candidate.*get_domain)();
  size_t member_count = 1;
  for (const NodeRecord& member : members) {
    if ((member.*get_domain)() == domain && ++member_count > compute_member_limit(domain_count)) {
      return make_error("{} shares {} {} with {}",
                        format_endpoint(candidate.address.get_client_endpoint()), kind, domain,
                        format_endpoint(member.address.get_client_endpoint()));
    }
  }
  return {};
}

}  // namespace

DomainCounts count_domains(std::span<const NodeRecord> nodes) {
  std::set<std::string_view> hosts;
  std::set<std::string_view> zones;
  for (const NodeRecord& node : nodes) {
    hosts.insert(node.get_host());
    zones.insert(node.get_zone());
  }
  zones.erase("");
  return {hosts.size(), zones.size()};
}

DomainCounts count_domains(const ClusterMap& map) { return count_domains(map.list_members()); }

size_t compute_member_limit(size_t domain_count) {
  return domain_count <= 1 ? SIZE_MAX : (kNodesPerShard + domain_count - 1) / domain_count;
}

Status check_safe_to_join(const NodeRecord& candidate, std::span<const NodeRecord> members,
                          DomainCounts domains) {
  SLOTKV_RETURN_IF_ERROR(
      check_member_limit(candidate, members, "host", &NodeRecord::get_host, domains.host_count));
  if (candidate.get_zone().empty() && domains.zone_count > 1) {
    return make_error("{} has no availability-zone, in a cluster of {} zones",
                      format_endpoint(candidate.address.get_client_endpoint()), domains.zone_count);
  }
  return check_member_limit(candidate, members, "zone", &NodeRecord::get_zone, domains.zone_count);
}

}  // namespace slotkv
