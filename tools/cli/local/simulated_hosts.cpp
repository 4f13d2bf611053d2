#include "cli/local/simulated_hosts.h"

#include <unistd.h>

#include <algorithm>

#include "placement/shard_planner.h"

namespace slotkv::cli {
namespace {

constexpr std::string_view kNoAgentsFileName = "no-agents";

Status check_zone_count(size_t zone_count, size_t host_count) {
  if (zone_count > host_count) {
    return make_error("--zones {} exceeds the number of hosts, {}", zone_count, host_count);
  }
  return {};
}

// The nodes are assigned to shards round-robin, the primaries first. Each
// shard gets the hosts that it would get on `host_count` machines.
Result<std::vector<std::string>> divide_nodes(std::span<const LocalNode> nodes, size_t host_count,
                                              size_t zone_count) {
  SLOTKV_RETURN_IF_ERROR(check_zone_count(zone_count, host_count));
  std::vector<std::string> directories(nodes.size());
  if (host_count == 0) {
    return directories;
  }
  if (host_count < kNodesPerShard || host_count > nodes.size()) {
    return make_error(
        "--hosts {} is neither 0 nor from {} to {}: each host needs a node, and each member of a "
        "shard another host",
        host_count, kNodesPerShard, nodes.size());
  }
  std::vector<std::string> hosts(nodes.size());
  std::vector<NodeLocation> locations(nodes.size());
  for (size_t index = 0; index < hosts.size(); ++index) {
    hosts[index] = nodes.front().cluster_directory /
                   format_text("{}-{}", kAgentDirectoryPrefix, index % host_count);
    locations[index] = derive_location(hosts[index], zone_count);
  }
  if (zone_count > 0 && !select_surplus_nodes(locations).empty()) {
    return make_error("--hosts {} and --zones {} give one zone more than a third of the {} nodes",
                      host_count, zone_count, nodes.size());
  }
  std::vector<PlannedShard> shards = plan_shard_members(locations);
  for (PlannedShard& shard : shards) {
    std::ranges::rotate(shard.node_indexes,
                        std::ranges::find(shard.node_indexes, shard.primary_index));
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    directories[index] = hosts[shards[index % shards.size()].node_indexes[index / shards.size()]];
  }
  return directories;
}

}  // namespace

NodeLocation derive_location(const std::filesystem::path& agent_directory, size_t zone_count) {
  const std::string name = agent_directory.filename();
  const std::string prefix = format_text("{}-", kAgentDirectoryPrefix);
  const std::optional<int64_t> index =
      name.starts_with(prefix) ? parse_int64(name.substr(prefix.size())) : std::nullopt;
  if (!index) {
    return {};
  }
  return {zone_count > 0 ? format_text("zone-{}", *index % zone_count) : "",
          format_text("host-{}", *index)};
}

Result<std::vector<std::string>> assign_agent_directories(std::span<const LocalNode> nodes,
                                                          std::span<const ServerConfig> configs,
                                                          std::optional<size_t> host_count,
                                                          size_t zone_count) {
  if (configs.empty()) {
    return divide_nodes(nodes, host_count.value_or(kDefaultLocalHostCount), zone_count);
  }
  std::vector<std::string> directories;
  for (ServerConfig config : configs) {
    directories.push_back(config["agent-dir"]);
  }
  const std::set<std::string> hosts = list_distinct_agents(directories);
  const bool is_divisible = hosts.empty() && nodes.size() % kNodesPerShard == 0 &&
                            nodes.front().port + nodes.size() - 1 == nodes.back().port;
  const std::filesystem::path& directory = nodes.front().cluster_directory;
  if (is_divisible) {
    return divide_nodes(
        nodes,
        host_count.value_or(is_absent(directory / kNoAgentsFileName) ? kDefaultLocalHostCount : 0),
        zone_count);
  }
  if (host_count && host_count != hosts.size()) {
    return make_error("{} already holds a cluster with {} hosts; omit --hosts", directory.native(),
                      hosts.size());
  }
  SLOTKV_RETURN_IF_ERROR(check_zone_count(zone_count, hosts.size()));
  return directories;
}

std::set<std::string> list_distinct_agents(std::span<const std::string> agent_directories) {
  std::set<std::string> directories(agent_directories.begin(), agent_directories.end());
  directories.erase("");
  return directories;
}

Status record_host_count(const std::filesystem::path& directory, size_t host_count) {
  const std::filesystem::path path = directory / kNoAgentsFileName;
  if (host_count == 0) {
    return replace_text_file(path, "This cluster was started with --hosts 0.\n");
  }
  ::unlink(path.c_str());
  return {};
}

}  // namespace slotkv::cli
