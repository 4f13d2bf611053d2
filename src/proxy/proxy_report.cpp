#include "proxy/proxy_report.h"

#include "metrics/prometheus_text.h"

namespace slotkv {
namespace {

struct ShardCounts {
  size_t reachable_count = 0;
  size_t unreachable_count = 0;
};

// Counts the shards that own slots.
ShardCounts count_shards(const RoutingTable& routes) {
  ShardCounts counts;
  for (const Slot slot : routes.select_slot_per_owner({{kAllSlots}})) {
    const bool is_reachable = routes.find_owner(slot)->has_reachable_primary();
    ++(is_reachable ? counts.reachable_count : counts.unreachable_count);
  }
  return counts;
}

Status check_readiness(const ProxyServices& proxy, const ShardCounts& shards) {
  if (proxy.is_stopping) {
    return make_error("the proxy is stopping");
  }
  if (!proxy.routes.is_complete()) {
    return make_error("no seed has sent the cluster map");
  }
  if (shards.reachable_count == 0) {
    return make_error("the proxy reaches no primary");
  }
  return {};
}

void add_process_metrics(const ProxyServices& proxy, PrometheusText& text) {
  const ProcessUsage usage = proxy.process.read_process_usage();
  text.begin_gauge("proxy_uptime_seconds", "Time since the proxy started.");
  text.add_sample("", proxy.now - proxy.client_statistics.start_time);
  text.begin_counter("proxy_cpu_seconds_total", "CPU time. A proxy can use one core.");
  text.add_sample(R"(mode="user")", usage.user_cpu_time);
  text.add_sample(R"(mode="system")", usage.system_cpu_time);
  text.add_gauge("proxy_resident_memory_bytes", "The resident set.", usage.resident_bytes);
}

void add_client_metrics(const ProxyServices& proxy, PrometheusText& text) {
  const NodeStatistics& statistics = proxy.client_statistics;
  const ClientTotals totals = proxy.clients.get_totals();
  text.add_gauge("proxy_connections", "Client connections.", totals.client_count);
  text.add_gauge("proxy_client_buffer_bytes", "Unanswered requests and unsent replies.",
                 totals.buffer_bytes);
  text.add_counter("proxy_rejected_connections_total", "New connections at a connection limit.",
                   statistics.rejected_connection_count);
  text.add_counter("proxy_evicted_connections_total",
                   "Closed at a buffer limit or for not authenticating.",
                   statistics.evicted_connection_count);
  text.add_counter("proxy_commands_total", "Commands of clients.", statistics.request_count);
  text.add_counter("proxy_shed_requests_total", "Requests answered with OVERLOADED.",
                   statistics.shed_request_count);
  text.begin_counter("proxy_client_bytes_total", "Client traffic.");
  text.add_sample(R"(direction="in")", statistics.input_bytes);
  text.add_sample(R"(direction="out")", statistics.output_bytes);
}

void add_request_metrics(const ProxyStatistics& statistics, PrometheusText& text) {
  for (const ProxyCounter& counter : kProxyCounters) {
    text.add_counter(format_text("proxy_{}_total", counter.name), counter.help,
                     statistics.*counter.member);
  }
  text.add_histogram("proxy_request_duration_seconds",
                     "From reading a forwarded request to outputting its reply.",
                     statistics.request_durations);
  text.add_histogram("proxy_node_duration_seconds",
                     "From a request's last dispatch to its reply, with the wait for a tick.",
                     statistics.node_durations);
}

}  // namespace

MonitoringReport build_proxy_report(const ProxyServices& proxy) {
  const ShardCounts shards = count_shards(proxy.routes);
  const Status readiness = check_readiness(proxy, shards);
  const size_t usable_link_count = proxy.links.count_usable_links();
  PrometheusText text;
  text.begin_gauge("proxy_info", "Always 1.");
  text.add_sample(format_metric_label("version", SLOTKV_VERSION), uint64_t{1});
  text.add_gauge("proxy_ready", "Whether /readyz succeeds.", readiness ? 1 : 0);
  text.begin_gauge("proxy_shards", "Shards with slots, by whether their primary answers.");
  text.add_sample(R"(state="reachable")", shards.reachable_count);
  text.add_sample(R"(state="unreachable")", shards.unreachable_count);
  text.begin_gauge("proxy_links", "Links to nodes.");
  text.add_sample(R"(state="usable")", usable_link_count);
  text.add_sample(R"(state="unusable")", proxy.links.get_links().size() - usable_link_count);
  add_process_metrics(proxy, text);
  add_client_metrics(proxy, text);
  add_request_metrics(proxy.statistics, text);
  return {readiness, text.take_text()};
}

}  // namespace slotkv
