#include "cli/mirror/fenced_servers.h"

#include <algorithm>
#include <ranges>

#include "cli/console.h"
#include "cli/import/source_fence.h"
#include "cli/import/source_replicas.h"
#include "cli/mirror/fence_marker.h"
#include "cli/mirror/redis_fence_bypass.h"
#include "cli/retry.h"

namespace slotkv::cli {
namespace {

constexpr const char* kReplicatedBytesField = "total_net_repl_input_bytes";
// These bound the share of a running mirror's time that an unreachable server takes.
constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kProbeRetryInterval = 30s;

std::string get_info_text(std::string_view info, const char* name) {
  return std::string(client::find_info_field(info, name).value_or(""));
}

Result<int64_t> fetch_effective_token(SourceNode& node) {
  SLOTKV_ASSIGN_OR_RETURN(const auto settings, node.run_checked_command(make_fence_query()));
  return parse_effective_token(settings);
}

bool is_cluster_node(std::string_view info) {
  return client::find_info_field(info, "cluster_enabled") == "1";
}

// Returns the one of `primaries` whose INFO has `value` in the field `name`, or null.
const std::string* find_primary_info(const FencedServers::PrimaryInfos& primaries, const char* name,
                                     std::string_view value) {
  for (const auto& [endpoint, info] : primaries) {
    if (client::find_info_field(info, name) == value) {
      return &info;
    }
  }
  return nullptr;
}

// `is_member`: the server has the token, or a Sentinel lists it. A former standalone primary that
// has returned in that role counts too, because no server knows which of the two the clients use.
bool is_other_primary(bool is_member, const SourceTopology& topology,
                      const FencedServers::PrimaryInfos& primaries) {
  const std::string_view info = topology.info;
  if (get_info_text(info, "role") != "master" ||
      find_primary_info(primaries, "run_id", get_info_text(info, "run_id")) != nullptr) {
    return false;
  }
  if (!topology.nodes.empty()) {
    return !topology.nodes.front().slots.is_empty();
  }
  return is_member || find_primary_info(primaries, "master_replid",
                                        get_info_text(info, "master_replid2")) != nullptr;
}

// `nodes` is what a primary reports, with itself first. A failed-over node has no primary there.
bool is_in_other_shard(const FencedServer& server, const std::vector<SourceClusterNode>& nodes,
                       const FencedServers::PrimaryInfos& other_primaries) {
  const auto node = std::ranges::find(nodes, server.endpoint, &SourceClusterNode::endpoint);
  if (node == nodes.end()) {
    return false;
  }
  const auto primary = std::ranges::find(nodes, node->primary_id, &SourceClusterNode::id);
  return primary != nodes.end() ? other_primaries.contains(primary->endpoint)
                                : find_primary_info(other_primaries, "master_replid2",
                                                    server.replication_id) != nullptr;
}

}  // namespace

void FencedServers::record_server(const Endpoint& endpoint, std::string_view info) {
  const bool is_primary = get_info_text(info, "role") == "master";
  FencedServer server{endpoint, get_info_text(info, "run_id"),
                      is_primary ? get_info_text(info, "master_replid") : ""};
  std::erase_if(servers_, [&](const FencedServer& other) {
    return other.endpoint == endpoint || other.run_id == server.run_id;
  });
  if (is_primary) {
    replicated_bytes_[server.run_id] = get_info_text(info, kReplicatedBytesField);
  }
  servers_.insert(is_primary ? servers_.begin() : servers_.end(), std::move(server));
}

void FencedServers::retain_servers(const std::vector<Endpoint>& endpoints) {
  std::erase_if(servers_, [&](const FencedServer& server) {
    return std::ranges::count(endpoints, server.endpoint) == 0;
  });
}

Result<bool> FencedServers::has_recorded_history(SourceNode& primary, std::string_view info) const {
  const auto server =
      std::ranges::find(servers_, get_info_text(info, "run_id"), &FencedServer::run_id);
  if (server == servers_.end() || server->replication_id.empty() ||
      (server != servers_.begin() && !is_cluster_node(info))) {
    return false;
  }
  if (server->replication_id == get_info_text(info, "master_replid")) {
    return true;
  }
  const auto bytes = replicated_bytes_.find(server->run_id);
  if (get_info_text(info, kReplicatedBytesField) !=
      (bytes != replicated_bytes_.end() ? bytes->second : "0")) {
    return false;
  }
  // This request follows `info`, so it reports any reset that has preceded that.
  SLOTKV_ASSIGN_OR_RETURN(const client::Reply statistics,
                          primary.run_checked_command({"INFO", "commandstats"}));
  return !client::find_info_field(statistics.text, "cmdstat_config|resetstat");
}

// The token covers the writes under the server's own ID. It forgets the previous ID with its
// backlog.
bool FencedServers::has_marked_history(SourceNode& primary, std::string_view info) const {
  const Result<std::string> marker = fetch_fence_marker(primary);
  return marker &&
         std::ranges::any_of(std::array{"master_replid", "master_replid2"}, [&](const char* name) {
           return *marker == format_fence_marker(token_, get_info_text(info, name));
         });
}

Result<PrimaryHistory> FencedServers::verify_primary(SourceNode& primary,
                                                     const PrimaryInfos& primaries) const {
  const std::string_view info = primaries.at(primary.get_endpoint());
  SLOTKV_ASSIGN_OR_RETURN(const bool is_recorded, has_recorded_history(primary, info));
  if (is_recorded || servers_.empty()) {
    return PrimaryHistory::kFenced;
  }
  // A fence that is lifted with CONFIG SET leaves the marker, so the other servers are asked
  // anyway, and a standalone replica must not have restarted.
  const bool is_direct_successor =
      has_marked_history(primary, info) &&
      (is_cluster_node(info) || servers_.front().endpoint == primary.get_endpoint() ||
       std::ranges::count(servers_, get_info_text(info, "run_id"), &FencedServer::run_id) > 0);
  SLOTKV_ASSIGN_OR_RETURN(const SourceTopology own_topology, primary.fetch_unchecked_topology());
  PrimaryInfos other_primaries = primaries;
  other_primaries.erase(primary.get_endpoint());
  Status status;
  bool is_restarted = false;
  bool is_proven = true;
  for (const FencedServer& server : servers_) {
    if (server.endpoint == primary.get_endpoint()) {
      is_restarted =
          !server.replication_id.empty() && server.run_id != get_info_text(info, "run_id");
      continue;
    }
    SourceNode node(server.endpoint, options_);
    const Result<SourceTopology> topology = node.fetch_unchecked_topology();
    const Result<int64_t> token = topology ? fetch_effective_token(node) : topology.get_error();
    if (token && get_info_text(topology->info, "run_id") == server.run_id) {
      if (*token != token_) {
        return PrimaryHistory::kUnfenced;
      }
      continue;
    }
    if (is_in_other_shard(server, own_topology.nodes, other_primaries)) {
      continue;
    }
    is_proven = false;  // A restart takes the token from the configuration file.
    if (!is_direct_successor && (!token || *token != token_)) {
      status = make_error(
          "the primary {} may have replicated newer writes from {}, which does not confirm this "
          "mirror's fence. A mirror with a new --dir and --replace overwrites them",
          sanitize_text(format_endpoint(primary.get_endpoint())),
          sanitize_text(format_endpoint(server.endpoint)));
    }
  }
  SLOTKV_RETURN_IF_ERROR(status);
  if (is_restarted) {
    return PrimaryHistory::kRestarted;
  }
  return is_proven ? PrimaryHistory::kFenced : PrimaryHistory::kUnproven;
}

Status FencedServers::check_not_replaced(const PrimaryInfos& primaries,
                                         const std::set<Endpoint>& members, bool asks_all_servers) {
  std::set<Endpoint> endpoints = members;
  for (const FencedServer& server : servers_) {
    endpoints.insert(server.endpoint);
  }
  for (const auto& [primary, info] : primaries) {
    endpoints.erase(primary);
    for (const Endpoint& replica :
         asks_all_servers ? std::set<Endpoint>() : list_unlisted_replicas({.info = info})) {
      endpoints.erase(replica);
    }
  }
  for (const Endpoint& endpoint : endpoints) {
    const bool was_unreachable = retry_times_.contains(endpoint);
    if (!asks_all_servers && was_unreachable &&
        read_monotonic_clock() < retry_times_.at(endpoint)) {
      continue;
    }
    client::ConnectionOptions options = options_;
    if (!asks_all_servers || was_unreachable) {
      options.connect_timeout = options.reply_timeout = kProbeTimeout;
    }
    SourceNode node(endpoint, options);
    const Result<SourceTopology> topology = node.fetch_unchecked_topology();
    if (!topology) {
      retry_times_[endpoint] = read_monotonic_clock() + kProbeRetryInterval;
      continue;
    }
    retry_times_.erase(endpoint);
    const Result<int64_t> token = fetch_fence_token(node);
    if (is_other_primary(members.contains(endpoint) || (token && *token == token_), *topology,
                         primaries)) {
      return make_error(
          "the target's server {} has been promoted or has restarted as a primary, so the mirror's "
          "primary may have been "
          "replaced. Make one of them a replica of the other",
          sanitize_text(format_endpoint(endpoint)));
    }
  }
  return {};
}

Status FencedServers::check_sentinel_primary(const PrimaryInfos& primaries,
                                             const SentinelServers& members) const {
  for (const auto& [endpoint, member] : members) {
    if (member.is_primary && !primaries.contains(endpoint) && retry_times_.contains(endpoint) &&
        find_primary_info(primaries, "run_id", member.run_id) == nullptr) {
      return make_error(
          "Sentinel's primary {} is unreachable, and may have replaced the mirror's primary",
          sanitize_text(format_endpoint(endpoint)));
    }
  }
  return {};
}

Status FencedServers::wait_for_replicas(const PrimaryInfos& primaries, Duration timeout) const {
  for (const FencedServer& server : servers_) {
    if (retry_times_.contains(server.endpoint)) {
      continue;
    }
    SourceNode node(server.endpoint, options_);
    const auto check_offset = [&]() -> Status {
      const Result<client::Reply> info = node.run_checked_command({"INFO", "replication"});
      if (!info || get_info_text(info->text, "role") != "slave") {
        return {};
      }
      const std::string* const primary_info =
          find_primary_info(primaries, "master_replid", get_info_text(info->text, "master_replid"));
      // With another ID, it is synchronizing, or is connected to an unrelated primary.
      if (primary_info == nullptr
              ? get_info_text(info->text, "master_link_status") != "up"
              : parse_int64(get_info_text(info->text, "slave_repl_offset")) <
                    parse_int64(get_info_text(*primary_info, "master_repl_offset"))) {
        return make_error("the target's replica {} lacks writes of its primary",
                          sanitize_text(format_endpoint(server.endpoint)));
      }
      return {};
    };
    SLOTKV_RETURN_IF_ERROR(retry_until_success(timeout, check_offset));
  }
  return {};
}

Status FencedServers::unfence_servers(const SentinelServers& members,
                                      bool skips_unreachable) const {
  std::map<Endpoint, bool> is_replica_by_endpoint;
  for (const auto& [endpoint, member] : members) {  // An import may have fenced it.
    // The Sentinel can have another address of a recorded server.
    is_replica_by_endpoint[endpoint] =
        member.was_replica &&
        std::ranges::count(servers_, member.run_id, &FencedServer::run_id) == 0;
  }
  for (const FencedServer& server : servers_) {
    is_replica_by_endpoint[server.endpoint] = server.replication_id.empty();
  }
  if (!servers_.empty()) {
    is_replica_by_endpoint.erase(servers_.front().endpoint);
  }
  Status result;
  for (const auto& [endpoint, is_replica] : is_replica_by_endpoint) {
    SourceNode node(endpoint, options_);
    const auto unfence_server = [&]() -> Status {
      SLOTKV_ASSIGN_OR_RETURN(const int64_t token, fetch_fence_token(node));
      return token == token_ || (members.contains(node.get_endpoint()) && is_node_fenced(node))
                 ? unfence_node(node, /*may_have_mirror=*/false)
                 : Status{};
    };
    if (const Status status = unfence_server(); !status) {
      print_warning("{} stays fenced until it gets `slotkv unfence`: {}",
                    sanitize_text(format_endpoint(endpoint)), status.get_error().message);
      // A failover has already removed a former primary from the target.
      if (!skips_unreachable && is_replica) {
        result = Error{
            "a replica is still fenced. Run the command again once it answers, or with "
            "--source-fenced and --skip-refused if it was removed"};
      }
    }
  }
  return result;
}

}  // namespace slotkv::cli
