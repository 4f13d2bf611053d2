#pragma once

// Decides which members of a shard are known to run, before a repair continues without the others.
// Only a node that reports a member's ID is that member. Nothing shows that a member has stopped: a
// firewall also refuses connections, and a member can run at another address.

#include <string>
#include <vector>

#include "cli/cluster/health.h"

namespace slotkv::cli {

struct MemberStates {
  std::vector<NodeState> running_members;
  std::vector<std::string> missing_members;  // Each one's address, and what was found there.
  // An error if a member's address accepts connections but reports no state, as a process does that
  // is loading or paused. It may hold acknowledged writes, so a repair must not discard it.
  Status status;
};

MemberStates query_members(ClusterClient& cluster, const ShardRecord& shard);
MemberStates query_members(const ClusterSnapshot& snapshot, const ShardRecord& shard);

// Fails, and lists the members, unless the operator has confirmed that they are stopped.
Status check_fenced(const std::vector<std::string>& missing_members, bool is_fenced);

}  // namespace slotkv::cli
