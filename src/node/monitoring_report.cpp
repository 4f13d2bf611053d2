#include "node/monitoring_report.h"

#include "commands/change_history.h"
#include "commands/server/node_role.h"
#include "commands/server_context.h"
#include "metrics/prometheus_text.h"
#include "storage/keyspace.h"
#include "storage/transaction_table.h"
#include "transfer/transfer_manager.h"

namespace slotkv {
namespace {

void add_process_metrics(const NodeServices& node, PrometheusText& text) {
  const ProcessUsage usage = node.control.read_process_usage();
  text.begin_gauge("node_info", "The node's identity, in the labels.");
  text.add_sample(
      format_text("{},{},{}", format_metric_label("version", SLOTKV_VERSION),
                  format_metric_label("node", format_identifier(node.log.get_node_id())),
                  format_metric_label("shard", format_identifier(node.log.get_shard_id()))),
      1);
  text.add_gauge("server_process_id", "The process ID of the node's server.", usage.process_id);
  text.add_gauge("server_nodes", "Nodes in the node's server.", usage.node_count);
  if (node.process != nullptr && !node.settings.agent_directory.empty()) {
    text.add_gauge("agent_attached", "Whether an agent runs in the node's agent-dir.",
                   node.process->read_agent_run_id().empty() ? 0 : 1);
  }
  text.begin_gauge("uptime_seconds", "Time since the node started.");
  text.add_sample("", node.now.monotonic - node.statistics.start_time);
  text.begin_counter("cpu_seconds_total", "The node's equal share of its server's CPU time.");
  text.add_sample(R"(mode="user")", usage.user_cpu_time);
  text.add_sample(R"(mode="system")", usage.system_cpu_time);
  text.add_gauge("resident_memory_bytes", "The node's equal share of its server's resident set.",
                 usage.resident_bytes);
}

void add_command_metrics(const NodeStatistics& statistics, PrometheusText& text) {
  std::vector<std::pair<std::string, const CommandStatistics*>> used_commands;
  for (size_t index = 0; index < statistics.commands.size(); ++index) {
    if (statistics.commands[index].call_count > 0) {
      used_commands.emplace_back(format_metric_label("command", get_command_table()[index].name),
                                 &statistics.commands[index]);
    }
  }
  text.begin_counter("commands_total", "Commands run, also inside transactions and scripts.");
  for (const auto& [label, command] : used_commands) {
    text.add_sample(label, command->call_count);
  }
  text.begin_histogram("command_duration_seconds", "Execution time, without waiting.");
  for (const auto& [label, command] : used_commands) {
    if (command->durations.count_events() > 0) {
      text.add_sample(label, command->durations, /*bound_step=*/2);
    }
  }
}

void add_request_metrics(const NodeStatistics& statistics, PrometheusText& text) {
  text.begin_counter("errors_total", "Error replies.");
  for (const auto& [code, count] : statistics.errors.get_counts()) {
    text.add_sample(format_metric_label("code", code), count);
  }
  text.add_counter("redirects_total", "MOVED and ASK replies.", statistics.redirect_count);
  text.add_counter("slow_requests_total", "Requests that reached slowlog-log-slower-than.",
                   statistics.slow_request_count);
  text.add_counter("rolled_back_transactions_total", "Transactions in which a command failed.",
                   statistics.rolled_back_transaction_count);
  text.add_counter("barrier_waits_total", "Replica reads that waited for the primary.",
                   statistics.barrier_wait_count);
}

void add_replica_metrics(const ReplicatedLog& log, PrometheusText& text) {
  std::vector<std::pair<std::string, MemberProgress>> replicas;
  for (const MemberProgress& progress : log.list_member_progress()) {
    if (progress.member.id != log.get_node_id()) {
      const std::string address = format_endpoint(progress.member.address.get_client_endpoint());
      replicas.emplace_back(format_metric_label("replica", address), progress);
    }
  }
  const LogIndex commit_index = log.get_commit_index();
  text.begin_gauge("replica_lag_entries", "Committed log entries that a replica has not stored.");
  for (const auto& [label, progress] : replicas) {
    text.add_sample(label, commit_index - std::min(commit_index, progress.match_index));
  }
  text.begin_gauge("replica_silence_seconds", "Time since a replica's last reply.");
  for (const auto& [label, progress] : replicas) {
    text.add_sample(label, progress.silence);
  }
  text.add_gauge("serving_replicas", "Replicas of this primary that serve reads.",
                 list_serving_replicas(log).size());
}

void add_log_metrics(const NodeServices& node, PrometheusText& text) {
  const ReplicatedLog& log = node.log;
  text.add_gauge("primary", "1 on a serving primary.",
                 log.get_serving_role() == ServingRole::kPrimary);
  text.add_gauge("term", "The election term.", log.get_term().value);
  text.add_counter("elections_won_total", "Terms in which this node became the primary.",
                   node.statistics.won_election_count);
  text.begin_counter("primary_moves_total",
                     "Leadership transfers that this node started by itself.");
  for (size_t index = 0; index < kPrimaryMoveReasonNames.size(); ++index) {
    text.add_sample(format_metric_label("reason", kPrimaryMoveReasonNames[index]),
                    log.get_primary_move_counts()[index]);
  }
  text.add_counter("replica_withdrawals_total",
                   "Slow or draining replicas that this node withdrew from clients.",
                   node.statistics.replica_withdrawal_count);
  text.add_gauge("slow", "1 while this node is slow or in its hold-off.",
                 log.is_member_slow(log.get_node_id()));
  const RepairStatistics& repairs = node.statistics.repairs;
  text.add_counter("repairs_started_total", "Automatic replacements that this node started.",
                   repairs.started_count);
  text.add_counter("repairs_completed_total", "Automatic replacements that this node completed.",
                   repairs.completed_count);
  text.add_counter("repairs_canceled_total",
                   "Automatic replacements that ended without a new voter.",
                   repairs.canceled_count);
  text.add_counter("repairs_blocked_total", "Times that a due repair could not start.",
                   repairs.blocked_count);
  text.add_gauge("commit_index", "The last committed log entry.", log.get_commit_index().value);
  text.add_histogram("commit_duration_seconds", "Time from running a write batch to its commit.",
                     node.statistics.commit_durations);
  text.add_histogram("read_confirmation_duration_seconds",
                     "Time from running a read-only batch on a primary to its confirmation.",
                     node.statistics.read_confirmation_durations);
  text.add_histogram("log_sync_duration_seconds", "Time to write and sync one group commit.",
                     log.get_sync_durations());
  text.add_gauge("disk_healthy", "0 while log writes fail or stall.", log.is_disk_healthy());
}

void add_health_metrics(const NodeServices& node, PrometheusText& text) {
  std::array<uint64_t, kHealthProblemNames.size()> counts{};
  for (const HealthProblem& problem : node.shard.list_health_problems()) {
    ++counts[static_cast<size_t>(problem.kind)];
  }
  text.begin_gauge("health_problems", "Problems that slotkv cluster check describes.");
  for (size_t index = 0; index < counts.size(); ++index) {
    text.add_sample(format_metric_label("kind", kHealthProblemNames[index]), counts[index]);
  }
  text.add_counter("disk_errors_total", "Failed disk requests.", node.statistics.disk_error_count);
  text.begin_gauge("clock_offset_seconds", "The wall clock minus the shard's time.");
  text.add_sample("", Duration(node.log.get_clock_health().wall_offset));
}

void add_keyspace_metrics(const NodeServices& node, PrometheusText& text) {
  const KeyCounters keys = node.keyspace.get_served_counters();
  text.add_gauge("keys", "Keys, including expired ones that await deletion.", keys.key_count);
  text.add_gauge("expiring_keys", "Keys with a deadline.", keys.expiring_key_count);
  text.add_counter("expired_keys_total", "Expired keys that this node deleted as the primary.",
                   node.statistics.expired_key_count);
  text.add_counter("expired_fields_total",
                   "Expired hash fields that this node deleted as the primary.",
                   node.statistics.expired_field_count);
  const TransactionTable& transactions = node.keyspace.get_transactions();
  text.add_gauge("prepared_transactions", "Cross-shard transactions that hold locks here.",
                 transactions.get_prepares().size());
  text.begin_gauge("oldest_prepared_transaction_seconds", "The age of the oldest of those.");
  text.add_sample("", Duration(transactions.get_oldest_age(node.log.get_shard_time())));
  text.add_gauge("outbox_records",
                 "Decisions of this shard that their participants have not confirmed.",
                 transactions.count_outcomes());
  text.begin_counter("keyspace_lookups_total", "Key lookups of read commands.");
  text.add_sample(R"(result="hit")", node.statistics.keyspace_hit_count);
  text.add_sample(R"(result="miss")", node.statistics.keyspace_miss_count);
}

void add_transfer_metrics(const NodeServices& node, PrometheusText& text) {
  const ImportGauges gauges = node.transfers.get_import_gauges();
  text.begin_gauge("slots", "Slots of this shard.");
  text.add_sample(R"(state="stable")", node.keyspace.count_slots(SlotState::kStable));
  text.add_sample(R"(state="reserved")", node.keyspace.count_slots(SlotState::kReserved));
  text.add_sample(R"(state="migrating")", gauges.migrating_slots);
  text.add_sample(R"(state="importing")", gauges.importing_slots);
  text.add_gauge("import_jobs", "Running imports.", gauges.import_jobs);
  text.add_gauge("import_sources", "Connections that feed imports.", gauges.import_sources);
  text.add_gauge("import_memory_bytes", "Used part of the import budget.",
                 gauges.import_memory_bytes);
  text.add_gauge("import_budget_bytes", "The import budget.", gauges.import_budget_bytes);
}

void add_memory_metrics(const NodeServices& node, PrometheusText& text) {
  const MemoryUsage usage = node.keyspace.get_memory_usage();
  text.begin_gauge("memory_bytes", "Memory in use.");
  text.add_sample(R"(area="dataset")", usage.served_bytes);
  text.add_sample(R"(area="retained")", usage.retained_bytes);
  text.add_sample(R"(area="staged")", usage.staged_bytes);
  text.add_sample(R"(area="pending_free")",
                  usage.dropped_served_bytes + usage.dropped_staged_bytes);
  text.add_sample(R"(area="log")", node.changes->measure_with_log(node.log.get_memory_bytes()));
  text.add_sample(R"(area="clients")", node.control.get_client_totals().buffer_bytes);
  text.add_sample(R"(area="scripts")", node.scripts.get_interpreter_bytes() +
                                           node.scripts.get_cache().get_memory_bytes());
  text.add_gauge("dataset_limit_bytes", "maxmemory less the import budget.",
                 node.settings.memory.get_serving_bytes());
}

void add_connection_metrics(const NodeServices& node, PrometheusText& text) {
  const ClientTotals totals = node.control.get_client_totals();
  const NodeStatistics& statistics = node.statistics;
  text.add_gauge("connections", "Open client connections.", totals.client_count);
  text.add_gauge("waiting_connections", "Connections whose next request waits.",
                 totals.waiting_client_count);
  text.add_gauge("connection_limit", "maxclients.", node.settings.clients.max_client_count);
  text.add_counter("accepted_connections_total", "Accepted connections.",
                   statistics.accepted_connection_count);
  text.add_counter("rejected_connections_total", "Connections refused at a connection limit.",
                   statistics.rejected_connection_count);
  text.add_counter("evicted_connections_total",
                   "Connections closed at a buffer limit or the authentication timeout.",
                   statistics.evicted_connection_count);
  text.add_counter("shed_requests_total", "Requests answered with OVERLOADED.",
                   statistics.shed_request_count);
  text.add_counter("pubsub_delivered_messages_total",
                   "Messages and keyspace events written to subscribers.",
                   statistics.pubsub.delivered_message_count);
  text.begin_counter("client_bytes_total", "Client traffic.");
  text.add_sample(R"(direction="input")", statistics.input_bytes);
  text.add_sample(R"(direction="output")", statistics.output_bytes);
}

// A rollout stops the next node once this one is ready, so it must be a usable voter.
Status check_readiness(const NodeServices& node) {
  if (std::string reason = node.shard.describe_unavailability(); !reason.empty()) {
    return Error{std::move(reason)};
  }
  for (HealthProblem& problem : node.shard.list_health_problems()) {
    if (std::ranges::count(problem.impaired_ids, node.log.get_node_id()) > 0) {
      return Error{std::move(problem.description)};
    }
  }
  return {};
}

}  // namespace

MonitoringReport build_monitoring_report(const NodeServices& node) {
  const ServingRole role = node.log.get_serving_role();
  PrometheusText text;
  text.add_gauge("ready", "1 on a serving primary or replica.",
                 node.shard.describe_unavailability().empty());
  text.add_gauge("configured", "1 on a member of a shard.", role != ServingRole::kUnconfigured);
  add_process_metrics(node, text);
  add_command_metrics(node.statistics, text);
  add_request_metrics(node.statistics, text);
  add_log_metrics(node, text);
  add_replica_metrics(node.log, text);
  add_health_metrics(node, text);
  add_keyspace_metrics(node, text);
  add_transfer_metrics(node, text);
  add_memory_metrics(node, text);
  add_connection_metrics(node, text);
  return {check_readiness(node), text.take_text()};
}

}  // namespace slotkv
