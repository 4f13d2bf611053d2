#pragma once

// The settings that fence a slotkv cluster, and the source's part of a planned switch.

#include "cli/cluster/settings_report.h"
#include "cli/mirror/mirror_state.h"

namespace slotkv::cli {

struct ClusterFence {
  bool is_set = false;         // read-only=yes.
  uint64_t sequence = 0;       // Of the last change of read-only.
  std::string owner;           // Empty unless the cluster is a standby.
  bool is_incomplete = false;  // See kMirrorIncompleteSetting.
};

// Returns the newest settings among the primaries of the present map. All of them must answer.
Result<ClusterFence> fetch_cluster_fence(ClusterClient& cluster);

// Sets read-only=yes. Returns false and changes nothing if the source is a standby, whose own
// mirror may have writes for it.
Result<bool> fence_source(const client::Credentials& credentials, ClusterId source_id,
                          const std::vector<Endpoint>& endpoints);
// Whether the source has been read-only, and no standby, ever since the position of `state`.
Result<bool> verify_source_fence(const client::Credentials& credentials, const MirrorState& state);

}  // namespace slotkv::cli
