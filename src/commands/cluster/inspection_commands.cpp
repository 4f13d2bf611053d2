// The CLUSTER subcommands that report a node's exact state to operators and to `slotkv`.

#include <array>

#include "commands/cluster/cluster_view.h"
#include "commands/command_families.h"
#include "commands/reply_fields.h"
#include "config/secret_stretching.h"
#include "replication/replicated_log.h"
#include "transfer/transfer_manager.h"
#include "util/sha1.h"
#include "util/slot_filter.h"

namespace slotkv {
namespace {

std::string_view get_role_name(ServingRole role) {
  switch (role) {
    case ServingRole::kUnconfigured:
      return "unconfigured";
    case ServingRole::kReplica:
      return "replica";
    case ServingRole::kPrimary:
      return "primary";
    case ServingRole::kUnavailable:
      break;
  }
  return "unavailable";
}

std::string format_slots_if(const Keyspace& keyspace, bool (*predicate)(SlotState)) {
  return format_slot_set(
      filter_all_slots([&](Slot slot) { return predicate(keyspace.get_slot_state(slot)); }));
}

bool is_owned(SlotState state) { return state != SlotState::kAbsent; }
bool is_reserved(SlotState state) { return state == SlotState::kReserved; }

void write_members(const std::vector<MemberProgress>& members, ReplyWriter& reply) {
  reply.write_array_header(members.size());
  for (const MemberProgress& progress : members) {
    reply.write_map_header(8);
    write_field(reply, "id", format_identifier(progress.member.id));
    write_field(reply, "endpoint", format_endpoint(progress.member.address.get_client_endpoint()));
    write_field(reply, "is_voter", progress.member.is_voter);
    write_field(reply, "is_serving", progress.is_serving);
    write_field(reply, "match_index", progress.match_index.value);
    write_field(reply, "silence_ms", progress.silence / 1ms);
    write_field(reply, "health", kMemberHealthNames[static_cast<size_t>(progress.health)]);
    write_field(reply, "health_ms", progress.health_duration / 1ms);
  }
}

void write_problems(const std::vector<HealthProblem>& problems, ReplyWriter& reply) {
  reply.write_array_header(problems.size());
  for (const HealthProblem& problem : problems) {
    reply.write_bulk_string(problem.description);
  }
}

// Its 16 bits let an admin compare the secrets of two nodes, but do not identify a secret.
// Its field has another name than the unstretched one of 0.4.0, so that no tool compares the two.
std::string compute_secret_checksum(const ServerContext& context) {
  return context.session.permissions.contains(Permission::kAdminister)
             ? compute_sha1("checksum " + stretch_secret(context.node.settings.cluster_secret))
                   .substr(0, 4)
             : "";
}

// CLUSTER NODESTATE. Answers in every role and without a quorum, so it may show uncommitted state.
void execute_nodestate(ServerContext& context, ReplyWriter& reply) {
  const NodeServices& node = context.node;
  const KeyCounters counters = node.keyspace.get_served_counters();
  const ImportGauges gauges = node.transfers.get_import_gauges();
  const ProcessUsage usage = node.control.read_process_usage();
  reply.write_map_header(39);
  write_field(reply, "id", format_identifier(node.log.get_node_id()));
  write_field(reply, "shard_id", format_identifier(node.log.get_shard_id()));
  write_field(reply, "cluster_id", format_identifier(node.cluster_map.get_cluster_id()));
  write_field(reply, "host", node.settings.address.host);
  write_field(reply, "port", node.settings.address.client_port);
  write_field(reply, "peer_port", node.settings.address.peer_port);
  write_field(reply, "zone", node.settings.profile.zone);
  write_field(reply, "host_id", node.settings.profile.host_id);
  write_field(reply, "is_draining", node.settings.profile.is_draining);
  write_field(reply, "process_id", usage.process_id);
  write_field(reply, "server_id", format_identifier(usage.server_id));
  write_field(reply, "format_version", int{kLatestFormatVersion});
  write_field(reply, "shard_format_version", int{node.log.get_format_version()});
  write_field(reply, "role", get_role_name(node.log.get_serving_role()));
  write_field(reply, "reason", node.shard.describe_unavailability());
  write_field(reply, "is_awaiting_founder", node.log.is_awaiting_founder());
  write_field(reply, "is_retiring", node.keyspace.get_records().contains(kRetiringRecordName));
  write_field(reply, "is_new_substitute", node.shard.is_new_substitute());
  write_field(reply, "awaits_plan", node.recovery_state == RecoveryState::kAwaitsPlan);
  write_field(reply, "has_primary", node.log.find_primary() != nullptr);
  write_field(reply, "term", node.log.get_term().value);
  write_field(reply, "commit_index", node.log.get_commit_index().value);
  write_field(reply, "map_digest", node.cluster_map.get_digest().format_root());
  write_field(reply, "owned_slots", format_slots_if(node.keyspace, is_owned));
  write_field(reply, "reserved_slots", format_slots_if(node.keyspace, is_reserved));
  write_field(reply, "migrating_slot_count", gauges.migrating_slots);
  write_field(reply, "importing_slot_count", gauges.importing_slots);
  write_field(reply, "has_running_job",
              node.transfers.has_unfinished_jobs() || !node.backup.expired());
  write_field(reply, "is_balance_postponed", node.shard.is_balance_postponed());
  write_field(reply, "key_count", counters.key_count);
  write_field(reply, "memory_bytes", counters.memory_bytes);
  write_field(reply, "import_budget_bytes", gauges.import_budget_bytes);
  write_field(reply, "stretched_secret_checksum", compute_secret_checksum(context));
  write_field(reply, "is_agent_missing",
              !node.settings.agent_directory.empty() && node.process != nullptr &&
                  node.process->read_agent_run_id().empty());
  write_field(reply, "max_memory_bytes", node.settings.memory.max_memory_bytes);
  write_field(reply, "max_served_bytes", node.settings.memory.get_serving_bytes());
  write_field(reply, "served_bytes", node.keyspace.get_memory_usage().served_bytes);
  reply.write_bulk_string("problems");
  write_problems(node.shard.list_health_problems(), reply);
  reply.write_bulk_string("members");
  write_members(node.log.list_member_progress(), reply);
}

// CLUSTER GETMAP [max-version]
void execute_getmap(ServerContext& context, ReplyWriter& reply) {
  const NodeServices& node = context.node;
  int64_t max_version = kLatestFormatVersion;
  if (context.arguments.size() > 2) {
    max_version = std::min(max_version, parse_int64(context.arguments[2]).value_or(0));
  }
  if (context.arguments.size() > 3 || max_version < kFormatVersion1) {
    return reply.write_error("ERR the only argument, max-version, must be a positive integer");
  }
  reply.write_bulk_string(node.cluster_map.encode_map(static_cast<FormatVersion>(max_version)));
}

// clang-format off
constexpr auto kCommands = std::to_array<CommandSpec>({
    {"cluster|getmap", -2, execute_getmap, {}, {},
     "Returns this node's cluster map in binary form."},
    {"cluster|nodestate", 2, execute_nodestate, {}, {},
     "Returns this node's identity, role, log position, slots and members."},
});
// clang-format on

}  // namespace

std::span<const CommandSpec> get_cluster_inspection_commands() { return kCommands; }

}  // namespace slotkv
