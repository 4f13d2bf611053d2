#pragma once

// A simulated host of a local cluster is the set of nodes with the same agent-dir.

#include <optional>
#include <set>
#include <span>

#include "launch/server_config.h"
#include "placement/shard_planner.h"

namespace slotkv::cli {

inline constexpr size_t kDefaultLocalHostCount = 3;

// Returns the agent-dir of each of `nodes`, which is empty for a node without an agent. `configs`
// has their present settings, and is empty for a new cluster. A cluster that has agents keeps them,
// because their logs may hold the latest writes.
Result<std::vector<std::string>> assign_agent_directories(std::span<const LocalNode> nodes,
                                                          std::span<const ServerConfig> configs,
                                                          std::optional<size_t> host_count,
                                                          size_t zone_count);

// Returns the host ID and the zone of the nodes of `agent_directory`. Host i is in zone i modulo
// `zone_count`, unless that is zero. Both are empty for a directory that `local start` did not
// name.
NodeLocation derive_location(const std::filesystem::path& agent_directory, size_t zone_count);

std::set<std::string> list_distinct_agents(std::span<const std::string> agent_directories);

// Makes a `host_count` of zero the default for the cluster in `directory`, or ends that.
Status record_host_count(const std::filesystem::path& directory, size_t host_count);

}  // namespace slotkv::cli
