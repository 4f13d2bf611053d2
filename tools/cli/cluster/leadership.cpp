#include "cli/cluster/leadership.h"

namespace slotkv::cli {

Status request_failover(ClusterClient& cluster, const Endpoint& successor) {
  SLOTKV_RETURN_IF_ERROR(cluster.get_connections().run_command(successor, {"CLUSTER", "FAILOVER"}));
  return {};
}

Result<Endpoint> choose_successor(const NodeState& primary) {
  const MemberState* successor = nullptr;
  for (const MemberState& member : primary.members) {
    if (member.id != primary.id && member.is_voter && member.is_serving &&
        (successor == nullptr || member.match_index > successor->match_index)) {
      successor = &member;
    }
  }
  if (successor == nullptr) {
    return make_error("shard {} has no serving replica", abbreviate_id(primary.shard_id));
  }
  return successor->endpoint;
}

}  // namespace slotkv::cli
