#include "proxy/local_commands.h"

#include <algorithm>

#include "commands/compatible_version.h"
#include "commands/reply_fields.h"
#include "pubsub/info_fields.h"

namespace slotkv {
namespace {

std::string format_own_id(const ProxyServices& proxy) {
  return format_identifier(proxy.client_statistics.run_id);
}

bool reaches_all_slots(const ProxyServices& proxy) {
  const auto has_primary = [&](Slot slot) {
    return proxy.routes.find_owner(slot)->has_reachable_primary();
  };
  return proxy.routes.list_assigned_slots().count_slots() == kSlotCount &&
         std::ranges::all_of(proxy.routes.select_slot_per_owner({{kAllSlots}}), has_primary);
}

// Collects the sections that INFO's arguments name.
class ProxyInfoText {
 public:
  explicit ProxyInfoText(Arguments names) : names_(names) {}

  void begin_section(std::string_view title) {
    is_selected_ = selects_info_section(names_, title);
    text_ += is_selected_ ? format_text("{}# {}\r\n", text_.empty() ? "" : "\r\n", title) : "";
  }
  void add_field(std::string_view name, const auto& value) {
    text_ += is_selected_ ? format_text("{}:{}\r\n", name, value) : "";
  }
  void add_seconds(std::string_view name, Duration value) {
    add_field(name, format_text("{}.{:06}", value / 1s, value % 1s / 1us));
  }
  const std::string& get_text() const { return text_; }

 private:
  Arguments names_;
  bool is_selected_ = false;
  std::string text_;
};

void add_proxy_section(ProxyServices& proxy, ProxyInfoText& info) {
  const ProxyStatistics& statistics = proxy.statistics;
  info.begin_section("Proxy");
  info.add_field("proxy_links", proxy.links.get_links().size());
  info.add_field("proxy_server_connections", proxy.links.count_connections());
  info.add_field("proxy_usable_links", proxy.links.count_usable_links());
  for (const ProxyCounter& counter : kProxyCounters) {
    info.add_field(format_text("proxy_{}", counter.name), statistics.*counter.member);
  }
}

// INFO [section ...]
void execute_info(ProxyServices& proxy, Arguments arguments, ReplyWriter& reply) {
  const NodeSettings& settings = proxy.settings.common;
  const NodeStatistics& statistics = proxy.client_statistics;
  const ProcessUsage usage = proxy.process.read_process_usage();
  ProxyInfoText info(arguments.subspan(1));
  info.begin_section("Server");
  info.add_field("redis_version", kCompatibleRedisVersion);
  info.add_field("server_name", "slotkv-proxy");
  info.add_field("slotkv_version", SLOTKV_VERSION);
  info.add_field("redis_mode", "standalone");
  info.add_field("process_id", usage.process_id);
  info.add_field("run_id", format_own_id(proxy));
  info.add_field("tcp_port", settings.address.client_port);
  info.add_field("uptime_in_seconds", (proxy.now - statistics.start_time) / 1s);
  info.add_field("availability_zone", settings.profile.zone);
  info.begin_section("Clients");
  info.add_field("connected_clients", proxy.clients.get_totals().client_count);
  info.add_field("maxclients", settings.clients.max_client_count);
  info.add_field("blocked_clients", proxy.blocked_clients.size());
  info.add_field("tracking_clients", proxy.clients.get_tracking_table().get_clients().size());
  info.add_field("pubsub_clients", proxy.clients.get_subscriptions().count_subscribers());
  info.begin_section("Memory");
  info.add_field("used_memory", proxy.process.read_heap_bytes());
  info.add_field("used_memory_rss", usage.resident_bytes);
  info.add_field("maxmemory_policy", "noeviction");
  info.add_field("mem_clients_normal", proxy.clients.get_totals().buffer_bytes);
  info.begin_section("Persistence");
  info.add_field("loading", 0);
  info.begin_section("Stats");
  info.add_field("total_connections_received", statistics.accepted_connection_count);
  info.add_field("total_commands_processed", statistics.request_count);
  info.add_field("total_net_input_bytes", statistics.input_bytes);
  info.add_field("total_net_output_bytes", statistics.output_bytes);
  info.add_field("rejected_connections", statistics.rejected_connection_count);
  info.add_field("evicted_clients", statistics.evicted_connection_count);
  info.add_field("shed_requests", statistics.shed_request_count);
  visit_pubsub_fields(proxy.clients.get_subscriptions(), statistics.pubsub,
                      [&](std::string_view name, uint64_t value) { info.add_field(name, value); });
  info.begin_section("Replication");
  info.add_field("role", "master");
  info.add_field("connected_slaves", 0);
  info.begin_section("CPU");
  info.add_seconds("used_cpu_sys", usage.system_cpu_time);
  info.add_seconds("used_cpu_user", usage.user_cpu_time);
  info.begin_section("Cluster");
  info.add_field("cluster_enabled", 1);
  add_proxy_section(proxy, info);
  info.begin_section("Keyspace");
  if (const KeyCounter::Counts counts = proxy.key_counter.sum_counts(); counts.key_count > 0) {
    info.add_field("db0", format_text("keys={},expires={},avg_ttl=0", counts.key_count,
                                      counts.expiring_key_count));
  }
  reply.write_verbatim_text(info.get_text());
}

// ROLE
void execute_role(ProxyServices& /*proxy*/, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_array_header(3);
  reply.write_bulk_string("master");
  reply.write_integer(0);
  reply.write_array_header(0);
}

// CLUSTER SLOTS
void execute_slots(ProxyServices& proxy, Arguments /*arguments*/, ReplyWriter& reply) {
  const NodeAddress& address = proxy.settings.common.address;
  reply.write_array_header(1);
  reply.write_array_header(3);
  reply.write_integer(0);
  reply.write_integer(kSlotCount - 1);
  reply.write_array_header(4);
  reply.write_bulk_string(address.host);
  reply.write_integer(address.client_port);
  reply.write_bulk_string(format_own_id(proxy));
  reply.write_map_header(0);
}

// CLUSTER SHARDS
void execute_shards(ProxyServices& proxy, Arguments /*arguments*/, ReplyWriter& reply) {
  const NodeAddress& address = proxy.settings.common.address;
  reply.write_array_header(1);
  reply.write_map_header(3);
  reply.write_bulk_string("slots");
  reply.write_array_header(2);
  reply.write_integer(0);
  reply.write_integer(kSlotCount - 1);
  reply.write_bulk_string("nodes");
  reply.write_array_header(1);
  reply.write_map_header(7);
  write_field(reply, "id", format_own_id(proxy));
  write_field(reply, "port", address.client_port);
  write_field(reply, "ip", address.host);
  write_field(reply, "endpoint", address.host);
  write_field(reply, "role", "master");
  write_field(reply, "replication-offset", uint64_t{0});
  write_field(reply, "health", "online");
  write_field(reply, "id", format_own_id(proxy));
}

// CLUSTER NODES
void execute_nodes(ProxyServices& proxy, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_verbatim_text(format_text(
      "{} {}@0 myself,master - 0 0 1 connected 0-{}\n", format_own_id(proxy),
      format_endpoint(proxy.settings.common.address.get_client_endpoint()), kSlotCount - 1));
}

// CLUSTER INFO
void execute_cluster_info(ProxyServices& proxy, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_verbatim_text(
      format_text("cluster_state:{0}\r\ncluster_slots_assigned:{1}\r\ncluster_slots_ok:{1}\r\n"
                  "cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:1\r\n"
                  "cluster_size:1\r\ncluster_current_epoch:1\r\ncluster_my_epoch:1\r\n",
                  reaches_all_slots(proxy) ? "ok" : "fail", kSlotCount));
}

// CLUSTER GETMAP, from which `slotkv` learns the addresses of the nodes.
void execute_getmap(ProxyServices& proxy, Arguments arguments, ReplyWriter& reply) {
  if (arguments.size() > 2) {
    return reply.write_error("ERR a proxy does not accept the argument max-version");
  }
  if (!proxy.routes.is_complete()) {
    return reply.write_error("CLUSTERDOWN no seed has sent the cluster map to this proxy");
  }
  reply.write_bulk_string(proxy.routes.encode_map());
}

// CLUSTER MYID, CLUSTER MYSHARDID
void execute_myid(ProxyServices& proxy, Arguments /*arguments*/, ReplyWriter& reply) {
  reply.write_bulk_string(format_own_id(proxy));
}

// CLUSTER KEYSLOT key
void execute_keyslot(ProxyServices& /*proxy*/, Arguments arguments, ReplyWriter& reply) {
  reply.write_integer(compute_slot(arguments[2]).value);
}

}  // namespace

bool selects_info_section(Arguments names, std::string_view title) {
  return names.empty() || std::ranges::any_of(names, [&](std::string_view name) {
           return equals_ignoring_case(name, title) || equals_ignoring_case(name, "all") ||
                  equals_ignoring_case(name, "default") || equals_ignoring_case(name, "everything");
         });
}

LocalHandler find_local_handler(const CommandSpec& command) {
  static const std::map<std::string_view, LocalHandler> handlers = {
      {"cluster|getmap", execute_getmap},
      {"cluster|info", execute_cluster_info},
      {"cluster|keyslot", execute_keyslot},
      {"cluster|myid", execute_myid},
      {"cluster|myshardid", execute_myid},
      {"cluster|nodes", execute_nodes},
      {"cluster|shards", execute_shards},
      {"cluster|slots", execute_slots},
      {"info", execute_info},
      {"role", execute_role},
  };
  const auto entry = handlers.find(command.name);
  return entry == handlers.end() ? nullptr : entry->second;
}

}  // namespace slotkv
