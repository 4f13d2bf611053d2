#pragma once

// The steps that `cluster drain`, `cluster restart` and `cluster fix-placement` share.

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "cli/cluster/cluster_client.h"
#include "metrics/health_problem.h"
#include "util/process_control.h"

namespace slotkv::cli {

// The reply to CLUSTER PROCESSSTATE.
struct ProcessState {
  Endpoint endpoint;
  std::string run_id;
  std::string agent_run_id;  // Empty if no agent runs.
  std::string server_id;     // Equal for the nodes of one process. Empty in release 0.3.0.
  Duration uptime{};
  Duration agent_uptime{};  // Zero in release 0.4.0.
  std::optional<Duration> restart_mark_age;
  uint64_t redirect_count = 0;
  std::string commit_problem;       // Empty if its shard's commits can depend on the node.
  bool requires_two_zones = false;  // Its shard has kSharedZoneRecordName.
  bool is_drain_unsynced = false;   // A power loss could undo its last drain or undrain.
  std::vector<HealthProblem> voter_problems;  // Without their kinds.
};

// The results are parallel to `nodes`.
Result<std::vector<ProcessState>> fetch_process_states(ClusterClient& cluster,
                                                       std::span<const NodeRecord> nodes);

// Runs `command` on all `nodes`, and fails if it fails on one.
Status run_on_nodes(ClusterClient& cluster, std::span<const NodeRecord> nodes,
                    const client::Command& command);

// Returns a host's members and running spares. `selector` is a host ID, an announced host, or the
// HOST:PORT of one of the host's nodes. An empty one selects all hosts.
Result<std::vector<NodeRecord>> select_host_nodes(ClusterClient& cluster,
                                                  std::string_view selector);

// Repeats `check` for a few seconds, or up to the timeout while it finds a node that is loading.
// A failed node thus refuses an operation soon, instead of delaying it.
Status wait_for_precondition(const ClusterClient& cluster, const std::function<Status()>& check);

// Fails unless the other members of each node's shard can serve without it, by the map and by
// their own answers.
Status check_nodes_can_stop(ClusterClient& cluster, std::span<const NodeRecord> nodes);

// Waits until none of `nodes` leads or is advertised. Then waits until clients no longer send them
// requests, or for `client_timeout`. The nodes must be of different shards.
Status drain_nodes(ClusterClient& cluster, std::span<const NodeRecord> nodes, DrainReason reason,
                   Duration client_timeout);
// Waits until no power loss can undo the drains of `nodes`, or the ends of their drains.
Status wait_until_drains_synced(ClusterClient& cluster, std::span<const NodeRecord> nodes);
// Ends the drains for `reason` or a lesser one, without waiting.
Status undrain_nodes(ClusterClient& cluster, std::span<const NodeRecord> nodes, DrainReason reason);

// Restarts the processes, and waits until their successors have loaded their data.
Status restart_processes(ClusterClient& cluster, std::span<const ProcessState> processes,
                         bool should_erase_data);

// Waits until every member among `nodes` is in sync with its primary.
Status wait_until_in_sync(ClusterClient& cluster, std::span<const NodeRecord> nodes);
// The same, and then until the primaries have spread evenly.
Status wait_until_balanced(ClusterClient& cluster, std::span<const NodeRecord> nodes);

}  // namespace slotkv::cli
