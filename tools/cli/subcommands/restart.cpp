// Restarts one host at a time. The progress is stored in the processes: each gets a mark first,
// which its successor lacks.

#include <algorithm>

#include "cli/cluster/maintenance.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"

namespace slotkv::cli {
namespace {

using NodeList = std::vector<NodeRecord>;

// A later run may apply other programs or settings than the one that has left older marks.
constexpr Duration kMaxRestartMarkAge = 3600s;

// A process without a mark that is older than the oldest mark was missed by an interrupted marking.
// A younger one has only crashed unless its agent is younger too, because only a new agent rewrites
// its configuration. Without marks, nothing shows which hosts an interrupted run has covered.
NodeList select_remaining_nodes(const NodeList& nodes, std::span<const ProcessState> states) {
  const std::optional<Duration> restart_age =
      std::ranges::max(states, {}, &ProcessState::restart_mark_age).restart_mark_age;
  if (!restart_age || restart_age > kMaxRestartMarkAge) {
    return nodes;
  }
  NodeList remaining_nodes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const ProcessState& state = states[index];
    if (state.restart_mark_age || std::max(state.uptime, state.agent_uptime) >= *restart_age) {
      remaining_nodes.push_back(nodes[index]);
    }
  }
  return remaining_nodes;
}

// Returns the servers that hold one of `remaining_nodes`, each with all its nodes.
std::vector<NodeList> group_by_server(const NodeList& nodes, std::span<const ProcessState> states,
                                      const NodeList& remaining_nodes) {
  std::vector<NodeList> servers;
  std::map<std::string_view, size_t> server_indexes;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const std::string& id = states[index].server_id;
    if (id.empty() || server_indexes.emplace(id, servers.size()).second) {
      servers.emplace_back();
    }
    (id.empty() ? servers.back() : servers[server_indexes.at(id)]).push_back(nodes[index]);
  }
  std::erase_if(servers, [&](const NodeList& server) {
    return std::ranges::find_first_of(server, remaining_nodes, {}, &NodeRecord::id,
                                      &NodeRecord::id) == server.end();
  });
  return servers;
}

// Each batch has whole servers of one host, and at most one member of a shard.
std::vector<NodeList> plan_batches(const ClusterMap& map, std::span<const NodeList> servers) {
  const auto is_same_shard = [&](const NodeRecord& left, const NodeRecord& right) {
    const ShardRecord* shard = map.find_shard_of_node(left.id);
    return shard != nullptr && shard->find_node(right.id) != nullptr;
  };
  std::map<std::pair<NodeLocation, size_t>, NodeList> batches_by_key;
  for (const NodeList& server : servers) {
    std::pair key(NodeLocation{server.front().get_zone(), server.front().get_host()}, size_t{0});
    while (std::ranges::find_first_of(server, batches_by_key[key], is_same_shard) != server.end()) {
      ++key.second;
    }
    std::ranges::copy(server, std::back_inserter(batches_by_key[key]));
  }
  std::vector<NodeList> batches(batches_by_key.size());
  std::ranges::transform(batches_by_key, batches.begin(),
                         [](const auto& entry) { return entry.second; });
  return batches;
}

// A new agent rewrites the configuration files that the nodes are about to read.
Status restart_agents(ClusterClient& cluster, const NodeList& nodes,
                      std::span<const ProcessState> states) {
  std::set<std::string_view> handled_run_ids{""};
  for (size_t index = 0; index < nodes.size(); ++index) {
    const std::string& old_run_id = states[index].agent_run_id;
    if (!handled_run_ids.insert(old_run_id).second) {
      continue;
    }
    const std::span node(&nodes[index], 1);
    SLOTKV_RETURN_IF_ERROR(run_on_nodes(cluster, node, {"CLUSTER", "RESTARTAGENT"}));
    constexpr Duration kAgentStartTimeout = 30s;
    SLOTKV_RETURN_IF_ERROR(
        retry_until_success(std::min(cluster.get_timeout(), kAgentStartTimeout), [&]() -> Status {
          SLOTKV_ASSIGN_OR_RETURN(const auto new_states, fetch_process_states(cluster, node));
          const std::string& run_id = new_states.front().agent_run_id;
          return !run_id.empty() && run_id != old_run_id
                     ? Status()
                     : make_error("the agent of {} has not restarted; see its log",
                                  format_address(nodes[index].address));
        }));
  }
  return {};
}

Status restart_drained_nodes(ClusterClient& cluster, const NodeList& nodes) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<ProcessState> states,
                          fetch_process_states(cluster, nodes));
  SLOTKV_RETURN_IF_ERROR(restart_agents(cluster, nodes, states));
  SLOTKV_RETURN_IF_ERROR(
      wait_for_precondition(cluster, [&] { return check_nodes_can_stop(cluster, nodes); }));
  SLOTKV_RETURN_IF_ERROR(restart_processes(cluster, states, /*should_erase_data=*/false));
  return wait_until_in_sync(cluster, nodes);
}

// The nodes serve again even after a failure, since their shards may then need them.
Status restart_batch(ClusterClient& cluster, const NodeList& nodes, Duration client_timeout) {
  SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(),
                                             [&] { return check_nodes_can_stop(cluster, nodes); }));
  Status status = drain_nodes(cluster, nodes, DrainReason::kRestart, client_timeout);
  if (status) {
    status = restart_drained_nodes(cluster, nodes);
  }
  const Status undrain_status = undrain_nodes(cluster, nodes, DrainReason::kRestart);
  return status ? undrain_status : status;
}

// Ends the drain of an interrupted run, and returns the marked servers that are left to restart.
Result<std::vector<NodeList>> prepare_restart(ClusterClient& cluster, const NodeList& nodes,
                                              bool restarts_all) {
  std::vector<ProcessState> states;
  SLOTKV_RETURN_IF_ERROR(wait_for_precondition(cluster, [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(states, fetch_process_states(cluster, nodes));
    return {};
  }));
  const NodeList remaining_nodes = restarts_all ? nodes : select_remaining_nodes(nodes, states);
  SLOTKV_RETURN_IF_ERROR(wait_for_precondition(cluster, [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(undrain_nodes(cluster, nodes, DrainReason::kRestart));
    SLOTKV_RETURN_IF_ERROR(check_nodes_can_stop(cluster, remaining_nodes));
    return run_on_nodes(cluster, remaining_nodes, {"CLUSTER", "MARKRESTART"});
  }));
  return group_by_server(nodes, states, remaining_nodes);
}

}  // namespace

Status run_restart(ClusterClient& cluster, const MaintenanceOptions& options) {
  SLOTKV_ASSIGN_OR_RETURN(const NodeList nodes, select_host_nodes(cluster, options.host));
  const Result<std::vector<NodeList>> servers =
      prepare_restart(cluster, nodes, options.restarts_all);
  if (!servers) {
    return make_error("cannot restart safely: {}", servers.get_error().message);
  }
  size_t remaining_count = 0;
  for (const NodeList& server : *servers) {
    remaining_count += server.size();
  }
  if (remaining_count < nodes.size()) {
    print_line(
        "Resuming an interrupted restart: {} of {} nodes are left. --all restarts every node.",
        remaining_count, nodes.size());
  }
  const std::vector<NodeList> batches = plan_batches(cluster.get_map(), *servers);
  for (size_t batch_number = 1; const NodeList& batch : batches) {
    const std::string& host = batch.front().get_host();
    print_line("[{}/{}] Restarting {} nodes of host {}.", batch_number++, batches.size(),
               batch.size(), host);
    if (const Status status = restart_batch(cluster, batch, options.get_client_timeout());
        !status) {
      return make_error("stopped at host {}: {}", host, status.get_error().message);
    }
  }
  print_line("Restarted {} nodes.", remaining_count);
  SLOTKV_RETURN_IF_ERROR(wait_until_balanced(cluster, nodes));
  return {};
}

}  // namespace slotkv::cli
