// INFO and TIME. A field that Valkey has keeps its name, so that existing monitoring works.

#include <algorithm>
#include <array>

#include "commands/change_history.h"
#include "commands/command_families.h"
#include "commands/compatible_version.h"
#include "commands/server/node_role.h"
#include "commands/server_context.h"
#include "pubsub/feed_producer.h"
#include "pubsub/info_fields.h"
#include "pubsub/tracking_table.h"
#include "storage/key_reader.h"
#include "storage/transaction_table.h"
#include "transfer/transfer_manager.h"

namespace slotkv {
namespace {

class InfoText {
 public:
  void begin_section(std::string_view title) {
    text_ += format_text("{}# {}\r\n", text_.empty() ? "" : "\r\n", title);
  }
  void add_text(std::string_view name, std::string_view value) {
    text_ += format_text("{}:{}\r\n", name, sanitize_text(value, value.size()));
  }
  void add_number(std::string_view name, std::integral auto value) {
    add_text(name, std::to_string(value));
  }
  void add_size(std::string_view name, uint64_t byte_count) {
    add_number(name, byte_count);
    add_text(format_text("{}_human", name), format_byte_size(byte_count));
  }
  void add_seconds(std::string_view name, Duration duration) {
    add_text(name, format_text("{}.{:06}", duration / 1s, (duration % 1s).count()));
  }

  const std::string& get_text() const { return text_; }

 private:
  std::string text_;
};

void add_server_section(const NodeServices& node, InfoText& info) {
  const Duration uptime = node.now.monotonic - node.statistics.start_time;
  info.add_text("redis_version", kCompatibleRedisVersion);
  info.add_text("server_name", "slotkv");
  info.add_text("slotkv_version", SLOTKV_VERSION);
  info.add_text("redis_mode", "cluster");
  info.add_text("server_mode", "cluster");
  info.add_number("arch_bits", 8 * sizeof(void*));
  const ProcessUsage process = node.control.read_process_usage();
  info.add_number("process_id", process.process_id);
  info.add_text("server_id", format_identifier(process.server_id));
  info.add_number("server_node_count", process.node_count);
  info.add_text("run_id", format_identifier(node.statistics.run_id));
  info.add_number("tcp_port", node.settings.address.client_port);
  info.add_number("server_time_usec", Duration(node.now.wall.time_since_epoch()).count());
  info.add_number("uptime_in_seconds", uptime / 1s);
  info.add_number("uptime_in_days", uptime / 24h);
  info.add_text("availability_zone", node.settings.profile.zone);
}

void add_clients_section(const NodeServices& node, InfoText& info) {
  const ClientTotals totals = node.control.get_client_totals();
  info.add_number("connected_clients", totals.client_count);
  info.add_number("maxclients", node.settings.clients.max_client_count);
  info.add_number("blocked_clients", totals.waiting_client_count);
  info.add_number("total_blocking_keys", node.keyspace.get_wait_queues().count_keys());
  const ClientPause& pause = node.client_pause;
  const bool is_paused = node.now.monotonic < pause.end_time;
  info.add_text("paused_reason", is_paused ? "client_pause" : "none");
  info.add_text("paused_actions", !is_paused ? "none" : pause.includes_reads ? "all" : "write");
  info.add_number("paused_timeout_milliseconds",
                  is_paused ? (pause.end_time - node.now.monotonic) / 1ms : 0);
  info.add_number("tracking_clients", node.control.get_tracking_table().get_clients().size());
  info.add_number("pubsub_clients", node.control.get_subscriptions().count_subscribers());
}

void add_memory_section(const NodeServices& node, InfoText& info) {
  const MemoryUsage usage = node.keyspace.get_memory_usage();
  const size_t client_bytes = node.control.get_client_totals().buffer_bytes;
  const ScriptCache& script_cache = node.scripts.get_cache();
  const size_t lua_bytes = node.scripts.get_interpreter_bytes();
  const size_t tracking_bytes = node.control.get_tracking_table().get_memory_bytes();
  const uint64_t used_bytes = usage.get_total_bytes() + node.keyspace.get_undo_record_bytes() +
                              client_bytes + tracking_bytes + lua_bytes +
                              script_cache.get_memory_bytes() +
                              node.scripts.get_catalog().get_memory_bytes();
  info.add_size("used_memory", used_bytes);
  const ProcessUsage process = node.control.read_process_usage();
  info.add_size("used_memory_rss", process.resident_bytes);
  info.add_number("used_memory_dataset", usage.served_bytes);
  info.add_number("used_memory_overhead", used_bytes - usage.served_bytes);
  info.add_number("used_memory_lua", lua_bytes);
  info.add_number("used_memory_vm_eval", lua_bytes);
  info.add_number("used_memory_vm_total", lua_bytes);
  info.add_number("used_memory_scripts_eval", script_cache.get_memory_bytes());
  info.add_number("used_memory_scripts", script_cache.get_memory_bytes());
  info.add_number("used_memory_functions", node.scripts.get_catalog().get_memory_bytes());
  info.add_number("number_of_cached_scripts", script_cache.count_scripts());
  const std::vector libraries = node.scripts.get_catalog().list_libraries();
  size_t function_count = 0;
  for (const ScriptCatalog::Item* library : libraries) {
    function_count += library->entry.functions.size();
  }
  info.add_number("number_of_functions", function_count);
  info.add_number("number_of_libraries", libraries.size());
  info.add_size("maxmemory", node.settings.memory.max_memory_bytes);
  info.add_text("maxmemory_policy", "noeviction");
  info.add_number("maxmemory_dataset", node.settings.memory.get_serving_bytes());
  info.add_number("mem_replication_backlog",
                  node.changes->measure_with_log(node.log.get_memory_bytes()));
  info.add_number("mem_clients_normal", client_bytes);
  info.add_number("mem_cluster_slot_import", usage.staged_bytes);
  info.add_number("mem_retained_slots", usage.retained_bytes);
  info.add_number("allocator_allocated", node.control.read_heap_bytes() / process.node_count);
  info.add_number("allocator_frag_bytes", node.keyspace.get_fragmented_bytes());
  // The resident memory is that of the whole server, so the ratio covers only this node's slabs.
  const uint64_t fragmented_bytes = node.keyspace.get_fragmented_bytes();
  info.add_number("mem_fragmentation_bytes", fragmented_bytes);
  info.add_text(
      "mem_fragmentation_ratio",
      format_text("{:.2f}", 1 + static_cast<double>(fragmented_bytes) /
                                    static_cast<double>(std::max<uint64_t>(used_bytes, 1))));
  info.add_number("mem_tracking_table", tracking_bytes);
  info.add_number("mem_undo_records", node.keyspace.get_undo_record_bytes());
  info.add_number("mem_pending_free", usage.dropped_served_bytes + usage.dropped_staged_bytes);
}

void add_persistence_section(const NodeServices& node, InfoText& info) {
  info.add_number("loading", 0);  // A node accepts clients only after it has loaded its disk.
  info.add_number("aof_enabled", 1);
  info.add_text("durability",
                node.settings.durability == Durability::kFsync ? "fsync" : "replicated");
  info.add_number("checkpoint_index", node.log.get_checkpoint_index().value);
}

void add_stats_section(const NodeServices& node, InfoText& info) {
  const NodeStatistics& statistics = node.statistics;
  info.add_number("health_problems", node.shard.list_health_problems().size());
  info.add_number("total_connections_received", statistics.accepted_connection_count);
  info.add_number("total_commands_processed", statistics.count_calls());
  info.add_number("instantaneous_ops_per_sec",
                  statistics.compute_calls_per_second(node.now.monotonic));
  info.add_number("total_net_input_bytes", statistics.input_bytes);
  info.add_number("total_net_output_bytes", statistics.output_bytes);
  info.add_number("total_reads_processed", statistics.input_count);
  info.add_number("rejected_connections", statistics.rejected_connection_count);
  info.add_number("expired_keys", statistics.expired_key_count);
  info.add_number("expired_fields", statistics.expired_field_count);
  const TransactionTable& transactions = node.keyspace.get_transactions();
  info.add_number("prepared_transactions", transactions.get_prepares().size());
  info.add_number("oldest_prepared_transaction_ms",
                  transactions.get_oldest_age(node.log.get_shard_time()) / 1ms);
  info.add_number("outbox_records", transactions.count_outcomes());
  info.add_number("evicted_keys", 0);
  info.add_number("keyspace_hits", statistics.keyspace_hit_count);
  info.add_number("keyspace_misses", statistics.keyspace_miss_count);
  info.add_number("evicted_clients", statistics.evicted_connection_count);
  info.add_number("shed_requests", statistics.shed_request_count);
  visit_pubsub_fields(node.control.get_subscriptions(), statistics.pubsub,
                      [&](std::string_view name, uint64_t value) { info.add_number(name, value); });
  info.add_number("pubsub_feeds", node.feeds.count_sessions());
  const TrackingTable& tracking_table = node.control.get_tracking_table();
  info.add_number("tracking_total_keys", tracking_table.count_keys());
  info.add_number("tracking_total_items", tracking_table.count_reads());
  info.add_number("tracking_total_prefixes", tracking_table.count_prefixes());
  info.add_number("total_error_replies", statistics.errors.count_errors());
  info.add_number("eventloop_cycles", statistics.batch_count);
  info.add_number("total_redirects", statistics.redirect_count);
  info.add_number("total_barrier_waits", statistics.barrier_wait_count);
  info.add_number("total_rolled_back_transactions", statistics.rolled_back_transaction_count);
  info.add_number("total_unknown_outcomes", statistics.unknown_outcome_count);
  info.add_number("total_commits", statistics.commit_durations.count_events());
  info.add_number("total_commit_usec", statistics.commit_durations.get_sum() / 1us);
}

void add_primary_fields(const ReplicatedLog& log, InfoText& info) {
  const std::vector<MemberProgress> replicas = list_serving_replicas(log);
  info.add_text("role", "master");
  info.add_number("connected_slaves", replicas.size());
  for (size_t index = 0; index < replicas.size(); ++index) {
    const MemberProgress& replica = replicas[index];
    info.add_text(format_text("slave{}", index),
                  format_text("ip={},port={},state=online,offset={},lag={}",
                              replica.member.address.host, replica.member.address.client_port,
                              replica.match_index.value, replica.silence / 1s));
  }
}

void add_replica_fields(const ReplicatedLog& log, InfoText& info) {
  const Endpoint primary = get_reported_primary_endpoint(log);
  info.add_text("role", "slave");
  info.add_text("master_host", primary.host);
  info.add_number("master_port", primary.port);
  info.add_text("master_link_status",
                log.get_serving_role() == ServingRole::kReplica ? "up" : "down");
  if (log.get_serving_role() == ServingRole::kReplica) {
    info.add_number("master_last_io_seconds_ago", log.get_primary_silence() / 1s);
  }
  info.add_number("slave_repl_offset", log.get_commit_index().value);
  info.add_number("slave_read_only", 1);
  info.add_number("connected_slaves", 0);
}

void add_replication_section(const NodeServices& node, InfoText& info) {
  static constexpr auto kRoleNames =
      std::to_array<std::string_view>({"unconfigured", "unavailable", "replica", "primary"});
  const ReplicatedLog& log = node.log;
  const ServingRole role = log.get_serving_role();
  is_reported_as_primary(log) ? add_primary_fields(log, info) : add_replica_fields(log, info);
  info.add_text("master_replid", format_identifier(log.get_shard_id()));
  info.add_number("master_repl_offset", log.get_commit_index().value);
  info.add_number("repl_backlog_active", 1);
  info.add_number("repl_backlog_size", node.settings.replication.max_backlog_bytes);
  info.add_number("repl_backlog_histlen", log.get_memory_bytes());
  info.add_text("serving_role", kRoleNames[static_cast<size_t>(role)]);
  if (const std::string reason = node.shard.describe_unavailability(); !reason.empty()) {
    info.add_text("unavailable_reason", reason);
  }
  info.add_number("term", log.get_term().value);
  info.add_number("last_log_index", log.get_last_position().index.value);
  info.add_number("commit_index", log.get_commit_index().value);
  info.add_number("shard_time_ms", to_unix_ms(log.get_shard_time()));
  info.add_number("repairs_started", node.statistics.repairs.started_count);
  info.add_number("repairs_completed", node.statistics.repairs.completed_count);
  info.add_number("repairs_canceled", node.statistics.repairs.canceled_count);
  info.add_number("repairs_blocked", node.statistics.repairs.blocked_count);
  info.add_number("slow", log.is_member_slow(log.get_node_id()) ? 1 : 0);
  for (size_t index = 0; index < kPrimaryMoveReasonNames.size(); ++index) {
    info.add_number(format_text("primary_moves_{}", kPrimaryMoveReasonNames[index]),
                    log.get_primary_move_counts()[index]);
  }
  info.add_number("replica_withdrawals", node.statistics.replica_withdrawal_count);
}

void add_cpu_section(const NodeServices& node, InfoText& info) {
  const ProcessUsage usage = node.control.read_process_usage();
  info.add_seconds("used_cpu_sys", usage.system_cpu_time);
  info.add_seconds("used_cpu_user", usage.user_cpu_time);
}

void add_commandstats_section(const NodeServices& node, InfoText& info) {
  for (size_t index = 0; index < node.statistics.commands.size(); ++index) {
    const CommandStatistics& counters = node.statistics.commands[index];
    if (counters.call_count + counters.rejected_count + counters.failed_count == 0) {
      continue;
    }
    const int64_t microseconds = counters.durations.get_sum() / 1us;
    const uint64_t timed_count = std::max<uint64_t>(counters.durations.count_events(), 1);
    info.add_text(
        format_text("cmdstat_{}", get_command_table()[index].name),
        format_text("calls={},usec={},usec_per_call={:.2f},rejected_calls={},failed_calls={}",
                    counters.call_count, microseconds,
                    static_cast<double>(microseconds) / static_cast<double>(timed_count),
                    counters.rejected_count, counters.failed_count));
  }
}

// Returns the upper bound of the bucket that has the percentile, or the last bound.
Duration find_percentile_bound(const DurationHistogram& histogram, double percent) {
  const double rank = static_cast<double>(histogram.count_events()) * percent / 100;
  size_t index = 0;
  while (index + 1 < DurationHistogram::kBoundCount &&
         static_cast<double>(histogram.count_through_bound(index)) < rank) {
    ++index;
  }
  return DurationHistogram::get_bound(index);
}

void add_latencystats_section(const NodeServices& node, InfoText& info) {
  for (size_t index = 0; index < node.statistics.commands.size(); ++index) {
    const DurationHistogram& durations = node.statistics.commands[index].durations;
    if (durations.count_events() > 0) {
      info.add_text(
          format_text("latency_percentiles_usec_{}", get_command_table()[index].name),
          format_text("p50={},p99={},p99.9={}", find_percentile_bound(durations, 50) / 1us,
                      find_percentile_bound(durations, 99) / 1us,
                      find_percentile_bound(durations, 99.9) / 1us));
    }
  }
}

void add_errorstats_section(const NodeServices& node, InfoText& info) {
  for (const auto& [code, count] : node.statistics.errors.get_counts()) {
    if (count > 0) {
      info.add_text(format_text("errorstat_{}", code), format_text("count={}", count));
    }
  }
}

void add_import_section(const NodeServices& node, InfoText& info) {
  const ImportGauges gauges = node.transfers.get_import_gauges();
  info.add_number("import_jobs", gauges.import_jobs);
  info.add_number("import_sources", gauges.import_sources);
  info.add_number("importing_slots", gauges.importing_slots);
  info.add_number("migrating_slots", gauges.migrating_slots);
  info.add_number("import_memory_bytes", gauges.import_memory_bytes);
  info.add_number("import_budget_bytes", gauges.import_budget_bytes);
}

void add_cluster_section(const NodeServices& /*node*/, InfoText& info) {
  info.add_number("cluster_enabled", 1);
}

// INFO never waits for a barrier, so a node that may have missed a handoff reports no keys.
bool can_count_keys(const NodeServices& node) {
  return node.serving_state == ServingState::kPrimary ||
         (node.serving_state == ServingState::kReplica && node.log.find_primary() != nullptr &&
          node.log.is_lag_proven());
}

// The shard time omits a pause until a round trip has confirmed it.
UnixTime estimate_present_time(const NodeServices& node) {
  const ReplicatedLog& log = node.log;
  const bool is_known = log.get_serving_role() == ServingRole::kPrimary
                            ? log.is_time_confirmed()
                            : log.compute_max_primary_time().has_value();
  return is_known ? log.get_shard_time() : std::max(log.get_shard_time(), node.now.wall);
}

void add_keyspace_section(const NodeServices& node, InfoText& info) {
  if (!can_count_keys(node)) {
    return;
  }
  const KeyCounters stored = node.keyspace.get_served_counters();
  const uint64_t live_count = KeyReader(node.keyspace, estimate_present_time(node)).count_keys();
  const uint64_t expired_count = stored.key_count - live_count;
  if (live_count > 0) {
    info.add_text("db0", format_text("keys={},expires={},avg_ttl=0", live_count,
                                     stored.expiring_key_count - expired_count));
  }
}

struct InfoSection {
  std::string_view title;
  void (*add_fields)(const NodeServices& node, InfoText& info);
  bool is_default = true;

  bool is_selected_by(std::string_view name) const {
    return equals_ignoring_case(name, title) || equals_ignoring_case(name, "all") ||
           equals_ignoring_case(name, "everything") ||
           (is_default && equals_ignoring_case(name, "default"));
  }
};

constexpr auto kSections = std::to_array<InfoSection>({
    {"Server", add_server_section},
    {"Clients", add_clients_section},
    {"Memory", add_memory_section},
    {"Persistence", add_persistence_section},
    {"Stats", add_stats_section},
    {"Replication", add_replication_section},
    {"CPU", add_cpu_section},
    {"Commandstats", add_commandstats_section, /*is_default=*/false},
    {"Errorstats", add_errorstats_section},
    {"Latencystats", add_latencystats_section, /*is_default=*/false},
    {"Import", add_import_section},
    {"Cluster", add_cluster_section},
    {"Keyspace", add_keyspace_section},
});

// INFO [section ...]
void execute_info(ServerContext& context, ReplyWriter& reply) {
  const Arguments names = context.arguments.subspan(1);
  InfoText info;
  for (const InfoSection& section : kSections) {
    const auto selects_section = [&](std::string_view name) {
      return section.is_selected_by(name);
    };
    if (names.empty() ? section.is_default : std::ranges::any_of(names, selects_section)) {
      info.begin_section(section.title);
      section.add_fields(context.node, info);
    }
  }
  reply.write_verbatim_text(info.get_text());
}

// TIME. A member reports the shard clock, which is the one that deadlines are compared with.
//
// A replica's estimate can be corrected backward, also by its election, so the result is at least
// the connection's last one. A primary's transaction or script needs its exact instant, and waits.
void execute_time(ServerContext& context, ReplyWriter& reply) {
  constexpr Duration kMaxWait = 2s;
  const ReplicatedLog& log = context.node.log;
  const ServingRole role = log.get_serving_role();
  context.uses_now = role == ServingRole::kPrimary || role == ServingRole::kReplica;
  const UnixTime now = context.uses_now ? context.now : log.get_reported_primary_time();
  UnixTime& reported_time = context.session.reported_time;
  if (role == ServingRole::kPrimary && !context.can_wait && now < reported_time) {
    context.needs_later_time = reported_time - now <= kMaxWait;
    if (!context.needs_later_time) {
      reply.write_error(
          make_error("TRYAGAIN The shard time is {} ms behind the last TIME of this connection",
                     (reported_time - now).count()));
    }
    return;
  }
  // A node that has learned no shard time has only its wall clock.
  reported_time = std::max(reported_time, now > UnixTime{} ? now : context.node.now.wall);
  const Duration time = reported_time.time_since_epoch();
  reply.write_array_header(2);
  reply.write_bulk_unsigned(time / 1s);
  reply.write_bulk_unsigned((time % 1s).count());
}

constexpr auto kCommands = std::to_array<CommandSpec>({
    {"info", -1, execute_info, {}, {}, "Returns the node's state and counters."},
    {"time", 1, execute_time, {}, {.is_fast = true}, "Returns the time of the shard clock."},
});

}  // namespace

std::span<const CommandSpec> get_info_commands() { return kCommands; }

}  // namespace slotkv
