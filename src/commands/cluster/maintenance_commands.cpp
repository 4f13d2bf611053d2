// The commands that control a node's process, as `slotkv cluster drain` and `restart` do.

#include <algorithm>
#include <array>

#include "commands/argument_parsing.h"
#include "commands/cluster/cluster_view.h"
#include "commands/cluster/member_stop.h"
#include "commands/command_families.h"
#include "commands/reply_fields.h"
#include "commands/server/server_flags.h"
#include "replication/replicated_log.h"
#include "util/log.h"

namespace slotkv {
namespace {

constexpr std::string_view kNoProcessError = "ERR this node has no process of its own";

// Whether the arguments from `index` on are exactly `keyword`. Fails unless they are that or none.
Result<bool> parse_final_keyword(Arguments arguments, size_t index, std::string_view keyword) {
  OptionReader reader(arguments, index);
  const bool has_keyword = reader.has_more() && reader.consume_keyword(keyword);
  if (reader.has_more()) {
    return make_error("syntax error");
  }
  return has_keyword;
}

Result<DrainReason> parse_drain_reason(Arguments arguments) {
  SLOTKV_ASSIGN_OR_RETURN(const bool is_for_restart, parse_final_keyword(arguments, 2, "restart"));
  return is_for_restart ? DrainReason::kRestart : DrainReason::kOperator;
}

Status set_drain_reason(NodeServices& node, DrainReason reason) {
  if (reason != node.process->get_drain_reason()) {
    SLOTKV_RETURN_IF_ERROR(node.process->store_drain_reason(reason));
    node.settings.profile.is_draining = reason != DrainReason::kNone;
    log_info("an admin has set drain_reason={}", get_drain_reason_name(reason));
  }
  return {};
}

// CLUSTER DRAIN [RESTART]
Status begin_drain(ServerContext& context) {
  SLOTKV_ASSIGN_OR_RETURN(const DrainReason reason, parse_drain_reason(context.arguments));
  return set_drain_reason(context.node, std::max(reason, context.node.process->get_drain_reason()));
}

// CLUSTER UNDRAIN [RESTART]
Status end_drain(ServerContext& context) {
  SLOTKV_ASSIGN_OR_RETURN(const DrainReason reason, parse_drain_reason(context.arguments));
  return reason >= context.node.process->get_drain_reason()
             ? set_drain_reason(context.node, DrainReason::kNone)
             : Status();
}

// One primary at a time publishes the shard's record, so of two members that both see themselves
// draining in it, at least one sees the other.
Status check_can_restart(const NodeServices& node) {
  const NodeId id = node.log.get_node_id();
  const ShardRecord* shard = node.cluster_map.find_shard_of_node(id);
  if (shard == nullptr) {
    return {};
  }
  if (!node.settings.profile.is_draining || !shard->find_node(id)->profile.is_draining ||
      node.log.get_serving_role() != ServingRole::kReplica) {
    return make_error("this node is not a drained replica");
  }
  return check_member_can_stop(node, *shard, id);
}

// A replacement removes a member only after its successor has all committed entries.
Status check_can_erase(const NodeServices& node) {
  const ReplicatedLog& log = node.log;
  if (log.is_awaiting_founder()) {
    return {};
  }
  const ShardRecord* shard = node.cluster_map.find_shard(log.get_shard_id());
  const ServingRole role = log.get_serving_role();
  const bool is_active_member = (role == ServingRole::kPrimary || role == ServingRole::kReplica) &&
                                !node.is_membership_check_pending;
  if (shard == nullptr || shard->term < log.get_term().value ||
      shard->find_node(log.get_node_id()) != nullptr || is_active_member) {
    return make_error("only a node that its shard has replaced can erase its data");
  }
  return check_safe_to_stop(*shard, log.get_node_id());
}

// CLUSTER RESTART run-id [ERASE|SERVER]. With the ID, a repeated request cannot restart the next
// run.
Status restart_node(ServerContext& context) {
  const bool restarts_server =
      context.arguments.size() == 4 && equals_ignoring_case(context.arguments[3], "server");
  SLOTKV_ASSIGN_OR_RETURN(const bool should_erase,
                          parse_final_keyword(context.arguments, restarts_server ? 4 : 3, "erase"));
  const NodeServices& node = context.node;
  if (parse_identifier(context.arguments[2]) != node.statistics.run_id) {
    return make_error("this process has run_id={}", format_identifier(node.statistics.run_id));
  }
  if (restarts_server) {
    return node.process->request_server_restart(check_can_restart);
  }
  SLOTKV_RETURN_IF_ERROR(should_erase ? check_can_erase(node) : check_can_restart(node));
  return node.process->request_restart(should_erase);
}

// CLUSTER RESTARTAGENT
Status restart_host_agent(ServerContext& context) { return context.node.process->restart_agent(); }

// ACL LOAD
Status load_credentials(ServerContext& context) {
  return context.node.process->reload_credentials();
}

// CLUSTER MARKRESTART. The mark ends with the process, so it tells which nodes are left.
Status mark_for_restart(ServerContext& context) {
  NodeServices& node = context.node;
  node.restart_mark_time = node.restart_mark_time.value_or(node.now.monotonic);
  return {};
}

template <Status (*Operation)(ServerContext&)>
void execute_process_operation(ServerContext& context, ReplyWriter& reply) {
  if (context.node.process == nullptr) {
    return reply.write_error(kNoProcessError);
  }
  const Status status = Operation(context);
  reply.write_status(
      status ? status : make_error("ERR {}", sanitize_text(status.get_error().message, kKiB)));
}

// Returns why commits would stall if they depended on this node, or else an empty string.
std::string describe_commit_problem(const NodeServices& node,
                                    const std::vector<HealthProblem>& problems) {
  const auto problem = std::ranges::find(problems, std::vector{node.log.get_node_id()},
                                         &HealthProblem::impaired_ids);
  return problem != problems.end() ? problem->description : node.shard.describe_unavailability();
}

void write_voter_problems(const std::vector<HealthProblem>& problems, ReplyWriter& reply) {
  reply.write_array_header(problems.size());
  for (const HealthProblem& problem : problems) {
    reply.write_map_header(2);
    write_field(reply, "description", problem.description);
    reply.write_bulk_string("impaired_ids");
    reply.write_array_header(problem.impaired_ids.size());
    for (const NodeId id : problem.impaired_ids) {
      reply.write_bulk_string(format_identifier(id));
    }
  }
}

// CLUSTER PROCESSSTATE
void execute_processstate(ServerContext& context, ReplyWriter& reply) {
  const NodeServices& node = context.node;
  if (node.process == nullptr) {
    return reply.write_error(kNoProcessError);
  }
  const MonotonicTime now = node.now.monotonic;
  std::vector<HealthProblem> problems = node.shard.list_health_problems();
  std::erase_if(problems,
                [](const HealthProblem& problem) { return problem.impaired_ids.empty(); });
  reply.write_map_header(13);
  write_field(reply, "run_id", format_identifier(node.statistics.run_id));
  write_field(reply, "agent_run_id", node.process->read_agent_run_id());
  write_field(reply, "uptime_ms", (now - node.statistics.start_time) / 1ms);
  write_field(reply, "drain_reason", get_drain_reason_name(node.process->get_drain_reason()));
  write_field(reply, "has_restart_mark", node.restart_mark_time.has_value());
  write_field(reply, "restart_mark_age_ms", (now - node.restart_mark_time.value_or(now)) / 1ms);
  write_field(reply, "redirect_count", node.statistics.redirect_count);
  write_field(reply, "commit_problem", describe_commit_problem(node, problems));
  write_field(reply, "server_id", format_identifier(node.control.read_process_usage().server_id));
  write_field(reply, "requires_two_zones", requires_two_zones(node));
  write_field(reply, "agent_uptime_ms", node.process->read_agent_uptime() / 1ms);
  write_field(reply, "is_drain_unsynced", !node.process->is_drain_reason_synced());
  reply.write_bulk_string("voter_problems");
  write_voter_problems(problems, reply);
}

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"acl|load", 2, execute_process_operation<load_credentials>, {}, kAdminAction,
     "Reads this node's password, users and cluster secret files again."},
    {"cluster|drain", -2, execute_process_operation<begin_drain>, {}, kAdminAction,
     "Makes this node give up leadership and reads. Arguments: [RESTART]."},
    {"cluster|markrestart", 2, execute_process_operation<mark_for_restart>, {}, kAdminAction,
     "Marks this process as one that a rolling restart has yet to replace."},
    {"cluster|processstate", 2, execute_processstate, {}, kAdminQuery,
     "Returns this process's part in a drain or a rolling restart."},
    {"cluster|restart", -3, execute_process_operation<restart_node>, {}, kAdminAction,
     "Restarts this node, if its shard does not need it. Arguments: run-id [ERASE or SERVER]."},
    {"cluster|restartagent", 2, execute_process_operation<restart_host_agent>, {}, kAdminAction,
     "Restarts the agent of this node's host, but none of its nodes."},
    {"cluster|undrain", -2, execute_process_operation<end_drain>, {}, kAdminAction,
     "Undoes CLUSTER DRAIN. Arguments: [RESTART]."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_cluster_maintenance_commands() { return kCommands; }

}  // namespace slotkv
