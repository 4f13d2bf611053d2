#include "cli/cluster/maintenance.h"

#include <algorithm>
#include <thread>

#include "cli/cluster/health.h"
#include "cli/cluster/settings_report.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "placement/maintenance_rule.h"
#include "placement/primary_placement.h"

namespace slotkv::cli {
namespace {

// Clients have left a node once it has redirected none for this time.
constexpr Duration kClientQuietPeriod = 300ms;
constexpr Duration kRefusalDelay = 3s;

client::Command make_process_state_command() { return {"CLUSTER", "PROCESSSTATE"}; }

std::vector<Endpoint> list_client_endpoints(std::span<const NodeRecord> nodes) {
  std::vector<Endpoint> endpoints;
  for (const NodeRecord& node : nodes) {
    endpoints.push_back(node.address.get_client_endpoint());
  }
  return endpoints;
}

// Repeats `command` on a new connection if a node has closed its own. It must be idempotent.
std::vector<Result<client::Reply>> broadcast_with_retry(ClusterClient& cluster,
                                                        std::span<const Endpoint> endpoints,
                                                        const client::Command& command) {
  constexpr int kMaxRetryCount = 3;
  std::vector<Result<client::Reply>> replies =
      cluster.get_connections().broadcast_command(endpoints, command);
  for (size_t index = 0; index < replies.size(); ++index) {
    Result<client::Reply>& reply = replies[index];
    for (int count = 0;
         count < kMaxRetryCount && !reply && reply.get_error().code == ErrorCode::kConnectionClosed;
         ++count) {
      reply = cluster.get_connections().run_command(endpoints[index], command);
    }
  }
  return replies;
}

std::vector<HealthProblem> parse_voter_problems(const client::Reply& reply) {
  std::vector<HealthProblem> problems;
  for (const client::Reply& element : reply.elements) {
    problems.push_back({.description = element.get_field("description").text});
    for (const client::Reply& id : element.get_field("impaired_ids").elements) {
      problems.back().impaired_ids.push_back({parse_identifier(id.text).value_or(0)});
    }
  }
  return problems;
}

ProcessState parse_process_state(const Endpoint& endpoint, const client::Reply& reply) {
  const Duration mark_age = reply.get_field("restart_mark_age_ms").integer * 1ms;
  return {.endpoint = endpoint,
          .run_id = reply.get_field("run_id").text,
          .agent_run_id = reply.get_field("agent_run_id").text,
          .server_id = reply.get_field("server_id").text,
          .uptime = reply.get_field("uptime_ms").integer * 1ms,
          .agent_uptime = reply.get_field("agent_uptime_ms").integer * 1ms,
          .restart_mark_age = reply.get_field("has_restart_mark").integer != 0
                                  ? std::optional(mark_age)
                                  : std::nullopt,
          .redirect_count = static_cast<uint64_t>(reply.get_field("redirect_count").integer),
          .commit_problem = reply.get_field("commit_problem").text,
          .requires_two_zones = reply.get_field("requires_two_zones").integer != 0,
          .is_drain_unsynced = reply.get_field("is_drain_unsynced").integer != 0,
          .voter_problems = parse_voter_problems(reply.get_field("voter_problems"))};
}

client::Command make_drain_command(std::string name, DrainReason reason) {
  client::Command command{"CLUSTER", std::move(name)};
  if (reason == DrainReason::kRestart) {
    command.emplace_back("RESTART");
  }
  return command;
}

using MemberCheck = std::function<Status(const ShardRecord&, const NodeRecord&)>;

// Refreshes the map, and passes `check` the present record of each of `nodes` that is a member.
Status check_each_member(ClusterClient& cluster, std::span<const NodeRecord> nodes,
                         const MemberCheck& check) {
  SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
  std::set<NodeId> ids;
  std::ranges::transform(nodes, std::inserter(ids, ids.end()), &NodeRecord::id);
  for (const auto& [shard_id, shard] : cluster.get_map().get_shards()) {
    for (const NodeRecord& member : shard.nodes) {
      if (const Status status = ids.contains(member.id) ? check(shard, member) : Status();
          !status) {
        return make_error("shard {}: {}", abbreviate_id(shard_id), status.get_error().message);
      }
    }
  }
  return {};
}

Status check_drained(const ShardRecord& shard, const NodeRecord& node) {
  if (!node.profile.is_draining || node.is_serving || shard.primary_id == node.id) {
    return make_error("{} still serves clients", format_address(node.address));
  }
  return {};
}

Status wait_until_clients_left(ClusterClient& cluster, std::span<const NodeRecord> nodes,
                               Duration timeout) {
  const MonotonicTime deadline = read_monotonic_clock() + timeout;
  std::vector<ProcessState> earlier_states;
  while (true) {
    SLOTKV_ASSIGN_OR_RETURN(const std::vector<ProcessState> states,
                            fetch_process_states(cluster, nodes));
    if (read_monotonic_clock() >= deadline ||
        std::ranges::equal(states, earlier_states, {}, &ProcessState::redirect_count,
                           &ProcessState::redirect_count)) {
      return {};
    }
    earlier_states = states;
    std::this_thread::sleep_for(kClientQuietPeriod);
  }
}

Status check_restarted(ClusterClient& cluster, const ProcessState& process) {
  SLOTKV_ASSIGN_OR_RETURN(
      const client::Reply reply,
      cluster.get_connections().run_command(process.endpoint, make_process_state_command()));
  return reply.get_field("run_id").text != process.run_id
             ? Status()
             : make_error("{} has not stopped yet", format_endpoint(process.endpoint));
}

}  // namespace

Result<std::vector<ProcessState>> fetch_process_states(ClusterClient& cluster,
                                                       std::span<const NodeRecord> nodes) {
  const std::vector<Endpoint> endpoints = list_client_endpoints(nodes);
  std::vector<ProcessState> states;
  for (const auto& reply : broadcast_with_retry(cluster, endpoints, make_process_state_command())) {
    const Endpoint& endpoint = endpoints[states.size()];
    SLOTKV_RETURN_IF_ERROR(reply);
    states.push_back(parse_process_state(endpoint, *reply));
  }
  return states;
}

Status run_on_nodes(ClusterClient& cluster, std::span<const NodeRecord> nodes,
                    const client::Command& command) {
  for (const auto& reply : broadcast_with_retry(cluster, list_client_endpoints(nodes), command)) {
    SLOTKV_RETURN_IF_ERROR(reply);
  }
  return {};
}

Result<std::vector<NodeRecord>> select_host_nodes(ClusterClient& cluster,
                                                  std::string_view selector) {
  std::vector<NodeRecord> nodes = cluster.get_map().list_members();
  std::ranges::move(fetch_running_spares(cluster), std::back_inserter(nodes));
  if (selector.empty()) {
    return nodes;
  }
  const Result<Endpoint> endpoint = parse_endpoint(selector);
  const auto named_node = std::ranges::find_if(nodes, [&](const NodeRecord& node) {
    return endpoint && *endpoint == node.address.get_client_endpoint();
  });
  const std::string host(named_node != nodes.end() ? named_node->get_host() : selector);
  std::erase_if(nodes, [&](const NodeRecord& node) {
    return node.get_host() != host && !equals_ignoring_case(node.address.host, host);
  });
  if (nodes.empty()) {
    return make_error("the cluster has no host '{}'; 'slotkv cluster status' lists the hosts",
                      sanitize_text(selector));
  }
  return nodes;
}

Status wait_for_precondition(const ClusterClient& cluster, const std::function<Status()>& check) {
  MonotonicTime deadline = read_monotonic_clock() + kRefusalDelay;
  Status status;
  return retry_until_success(
      cluster.get_timeout(), [&] { return status = check(); },
      [&] {
        if (status.get_error().code == ErrorCode::kLoading) {
          deadline = read_monotonic_clock() + kRefusalDelay;
        }
        return read_monotonic_clock() < deadline ? Status() : status;
      });
}

Status check_nodes_can_stop(ClusterClient& cluster, std::span<const NodeRecord> nodes) {
  std::vector<NodeRecord> members;
  std::vector<std::pair<NodeId, Status>> stops;  // Parallel to `members`.
  SLOTKV_RETURN_IF_ERROR(
      check_each_member(cluster, nodes, [&](const ShardRecord& shard, const NodeRecord& node) {
        std::ranges::copy(shard.nodes, std::back_inserter(members));
        stops.resize(members.size(), {node.id, check_second_zone_remains(shard, node.id)});
        return check_safe_to_stop(shard, node.id);
      }));
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<ProcessState> states,
                          fetch_process_states(cluster, members));
  for (size_t index = 0; index < states.size(); ++index) {
    const ProcessState& state = states[index];
    const auto& [stopped_id, zone_status] = stops[index];
    if (state.requires_two_zones) {
      SLOTKV_RETURN_IF_ERROR(zone_status);
    }
    if (members[index].id != stopped_id && !state.commit_problem.empty()) {
      return make_error("{}: {}", format_endpoint(state.endpoint), state.commit_problem);
    }
    for (const HealthProblem& problem : state.voter_problems) {
      if (std::ranges::count(problem.impaired_ids, stopped_id) == 0) {
        return make_error("{}: {}", format_endpoint(state.endpoint), problem.description);
      }
    }
  }
  return {};
}

Status wait_until_drains_synced(ClusterClient& cluster, std::span<const NodeRecord> nodes) {
  return retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_ASSIGN_OR_RETURN(const std::vector<ProcessState> states,
                            fetch_process_states(cluster, nodes));
    const auto state = std::ranges::find_if(states, &ProcessState::is_drain_unsynced);
    return state == states.end()
               ? Status()
               : make_error("{} has not synced its data directory, so a power loss can undo that",
                            format_endpoint(state->endpoint));
  });
}

Status drain_nodes(ClusterClient& cluster, std::span<const NodeRecord> nodes, DrainReason reason,
                   Duration client_timeout) {
  const auto check_safety = [&] {
    return wait_for_precondition(cluster, [&] { return check_nodes_can_stop(cluster, nodes); });
  };
  SLOTKV_RETURN_IF_ERROR(run_on_nodes(cluster, nodes, make_drain_command("DRAIN", reason)));
  SLOTKV_RETURN_IF_ERROR(retry_until_success(
      cluster.get_timeout(), [&] { return check_each_member(cluster, nodes, check_drained); },
      check_safety));
  SLOTKV_RETURN_IF_ERROR(wait_until_clients_left(cluster, nodes, client_timeout));
  // A member may have failed meanwhile, or another operator may have drained one.
  return check_safety();
}

Status undrain_nodes(ClusterClient& cluster, std::span<const NodeRecord> nodes,
                     DrainReason reason) {
  return run_on_nodes(cluster, nodes, make_drain_command("UNDRAIN", reason));
}

Status restart_processes(ClusterClient& cluster, std::span<const ProcessState> processes,
                         bool should_erase_data) {
  std::set<std::string_view> restarted_server_ids;
  for (const ProcessState& process : processes) {
    client::Command command{"CLUSTER", "RESTART", process.run_id};
    if (should_erase_data) {
      command.emplace_back("ERASE");
    } else if (!process.server_id.empty()) {
      if (!restarted_server_ids.insert(process.server_id).second) {
        continue;
      }
      command.emplace_back("SERVER");
    }
    SLOTKV_RETURN_IF_ERROR(wait_for_precondition(cluster, [&] {
      const auto reply = cluster.get_connections().run_command(process.endpoint, command);
      return reply || check_restarted(cluster, process) ? Status() : reply.get_error();
    }));
  }
  for (const ProcessState& process : processes) {
    SLOTKV_RETURN_IF_ERROR(retry_until_success(cluster.get_timeout(),
                                               [&] { return check_restarted(cluster, process); }));
  }
  return {};
}

// The map alone may still describe the previous process.
Status wait_until_in_sync(ClusterClient& cluster, std::span<const NodeRecord> nodes) {
  const auto check_in_sync = [&](const ShardRecord& /*shard*/, const NodeRecord& node) -> Status {
    SLOTKV_ASSIGN_OR_RETURN(const NodeState state,
                            cluster.fetch_node_state(node.address.get_client_endpoint()));
    return state.is_serving() && node.is_up() && node.profile == state.profile
               ? Status()
               : make_error("{} is not in sync with its primary", format_address(node.address));
  };
  return retry_until_success(cluster.get_timeout(),
                             [&] { return check_each_member(cluster, nodes, check_in_sync); });
}

Status wait_until_balanced(ClusterClient& cluster, std::span<const NodeRecord> nodes) {
  SLOTKV_RETURN_IF_ERROR(wait_until_in_sync(cluster, nodes));
  return retry_until_success(cluster.get_timeout(), [&]() -> Status {
    SLOTKV_RETURN_IF_ERROR(cluster.refresh_map());
    const ClusterMap& map = cluster.get_map();
    const std::map<ShardId, NodeId> moves =
        plan_primary_moves(map, list_slow_hosts(map), fetch_primary_zone(cluster));
    if (moves.empty()) {
      print_line("The primaries are even.");
      return {};
    }
    // A primary can postpone its move arbitrarily long.
    bool has_slow_target = false;
    for (const auto& [id, successor_id] : moves) {
      const Result<NodeState> primary = cluster.fetch_primary_state(id);
      if (!primary || (!primary->has_running_job && !primary->is_balance_postponed)) {
        return make_error("the primaries are not even yet; see primary-balance-delay-ms");
      }
      has_slow_target |= primary->is_balance_postponed;
    }
    print_line("The primaries even out once {}.",
               has_slow_target ? "the hosts have stopped being slow"
                               : "their shards' transfers and backups have ended");
    return {};
  });
}

}  // namespace slotkv::cli
