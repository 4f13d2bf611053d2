#include "server/assigned_nodes.h"

#include <algorithm>

#include "config/settings_table.h"
#include "runtime/interruptible_sleep.h"
#include "runtime/stderr_log.h"
#include "server/startup_settings.h"
#include "util/log.h"
#include "util/thread_start.h"

namespace slotkv {
namespace {

// The settings of the objects that a server's nodes share: links, TLS, log, pacing and watchdog.
constexpr auto kProcessWideSettings = std::to_array<std::string_view>(
    {"bind", "announce-host", "cluster-secret-file", "tls-cert-file", "tls-key-file",
     "tls-ca-cert-file", "tls-auth-clients", "tls-system-groups", "durability", "batch-interval-us",
     "heartbeat-interval-ms", "busy-timeout-ms"});

Status check_compatible(const NodeSettings& node, const NodeSettings& server) {
  for (const std::string_view name : kProcessWideSettings) {
    const SettingSpec& setting = *find_setting(name);
    if (setting.format_value(node) != setting.format_value(server)) {
      return make_error("{}={} differs from the server's {}, so the node needs another server",
                        name, setting.format_value(node), setting.format_value(server));
    }
  }
  return {};
}

Result<std::vector<uint16_t>> read_assigned_ports(const LocalServer& files) {
  SLOTKV_ASSIGN_OR_RETURN(const Assignment assignment, read_assignment(files.agent));
  std::vector<uint16_t> ports;
  for (const auto& [port, index] : assignment.servers_by_port) {
    if (index == files.index) {
      ports.push_back(port);
    }
  }
  return ports;
}

}  // namespace

Result<NodeSettings> load_node_settings(const LocalServer& files, uint16_t port) {
  const std::string path = LocalNode{files.agent.cluster_directory, port}.get_config_path();
  SLOTKV_ASSIGN_OR_RETURN(NodeSettings settings, load_settings({.config_file = path}));
  if (settings.address.client_port != port) {
    return make_error("{} has port={}, expected {}", path, settings.address.client_port, port);
  }
  return settings;
}

Result<SharedServerSettings> load_shared_server_settings(const LocalServer& files, bool is_strict) {
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<uint16_t> ports, read_assigned_ports(files));
  Error error = make_error("{} assigns no node to server {}",
                           files.agent.get_assignment_path().native(), files.index);
  std::vector<NodeSettings> nodes;
  for (const uint16_t port : ports) {
    if (Result<NodeSettings> settings = load_node_settings(files, port)) {
      nodes.push_back(*std::move(settings));
    } else if (error = settings.get_error(); is_strict) {
      return error;
    }
  }
  if (nodes.empty()) {
    return error;
  }
  const auto count_compatible_nodes = [&](const NodeSettings& server) {
    return std::ranges::count_if(nodes, [&](const NodeSettings& node) {
      return static_cast<bool>(check_compatible(node, server));
    });
  };
  return SharedServerSettings{*std::ranges::max_element(nodes, {}, count_compatible_nodes),
                              ports.size()};
}

void AssignedNodes::run_until_stopped(const std::stop_token& stop_token) {
  do {
    apply_assignment();
    ServerReport report = server_.collect_report();
    for (const auto& [port, node] : report) {
      process_primary_request(port, node);
    }
    write_report(std::move(report));
  } while (sleep_unless_stopped(stop_token, kSupervisionInterval));
}

void AssignedNodes::apply_assignment() {
  const Result<std::vector<uint16_t>> ports = read_assigned_ports(files_);
  if (ports) {
    for (auto& [port, entry] : nodes_) {
      entry.is_assigned = false;
    }
    for (const uint16_t port : *ports) {
      nodes_[port].is_assigned = true;
    }
  } else {
    warnings_.write_warning(read_monotonic_clock(),
                            "keeping the present nodes: " + ports.get_error().message);
  }
  for (auto& [port, entry] : nodes_) {
    update_node(port, entry);
  }
  std::erase_if(
      nodes_, [](const auto& node) { return !node.second.is_assigned && !node.second.is_running; });
  if (nodes_.empty() && !server_.is_stopping()) {
    log_info("no node is assigned to this server any more");
    server_.request_stop();
  }
}

void AssignedNodes::update_node(uint16_t port, NodeEntry& entry) {
  if (!entry.is_assigned || LocalNode{files_.agent.cluster_directory, port}.is_disabled()) {
    if (!entry.is_running) {
      entry.phase = NodePhase::kStopped;
      entry.backoff.clear_failures();
    } else if (!entry.thread.get_stop_token().stop_requested()) {
      const LogScope scope(port);
      log_info("stopping, because the node {}",
               entry.is_assigned ? "is disabled" : "is no longer assigned to this server");
      entry.thread.request_stop();
    }
  } else if (!entry.is_running && !server_.is_stopping() &&
             read_monotonic_clock() >= entry.backoff.get_retry_time() &&
             !is_data_directory_locked(entry.locked_directory)) {
    entry.is_running = true;
    const auto run = [this, port, &entry](const std::stop_token& stop_token) {
      run_node(port, entry, stop_token);
      entry.is_running = false;
    };
    if (Result<std::jthread> thread = try_start_thread([&] { return std::jthread(run); })) {
      entry.thread = *std::move(thread);
    } else {
      log_warning("cannot start the node on port {}: {}", port, thread.get_error().message);
      entry.is_running = false;
      entry.backoff.record_failure(read_monotonic_clock());
    }
  }
}

void AssignedNodes::run_node(uint16_t port, NodeEntry& entry, const std::stop_token& stop_token) {
  const MonotonicTime start_time = read_monotonic_clock();
  entry.phase = NodePhase::kLoading;
  const Status status = start_node(port, entry, stop_token);
  const MonotonicTime now = read_monotonic_clock();
  if (status || now - start_time >= kMaxRestartDelay) {
    entry.backoff.clear_failures();
  }
  if (!status) {
    log_warning("the node on port {} has failed: {}", port, status.get_error().message);
    entry.backoff.record_failure(now);
    entry.phase = entry.phase == NodePhase::kIncompatible ? entry.phase : NodePhase::kFailed;
  }
}

Status AssignedNodes::start_node(uint16_t port, NodeEntry& entry,
                                 const std::stop_token& stop_token) {
  SLOTKV_RETURN_IF_ERROR(
      open_node_log(port, LocalNode{files_.agent.cluster_directory, port}.get_log_path()));
  const LogScope scope(port);
  const auto log_failure = [](const Error& error) {
    log_error("{}", error.message);
    return error;
  };
  const Result<NodeSettings> settings = load_node_settings(files_, port);
  if (!settings) {
    return log_failure(settings.get_error());
  }
  if (const Status status = check_compatible(*settings, server_settings_); !status) {
    entry.phase = NodePhase::kIncompatible;
    return log_failure(status.get_error());
  }
  if (is_data_directory_locked(settings->data_directory)) {
    entry.locked_directory = settings->data_directory;
    entry.phase = NodePhase::kStopped;
    return {};
  }
  Result<NodeResources> resources = acquire_node_resources(*settings);
  if (!resources) {
    return log_failure(resources.get_error());
  }
  return server_.run_node(*settings, *std::move(resources), stop_token);
}

// A request fails until the node is in sync. An accepted one can get lost, but it pauses the
// shard's writes, so it is not repeated at once.
void AssignedNodes::process_primary_request(uint16_t port, const NodeReport& node) {
  constexpr Duration kRequestInterval = 2s;
  constexpr Duration kRequestTimeout = 10s;
  const std::filesystem::path path = files_.get_primary_request_path(port);
  if (node.phase != NodePhase::kServing || is_absent(path)) {
    return;
  }
  const MonotonicTime now = read_monotonic_clock();
  NodeEntry& entry = nodes_.at(port);
  entry.primary_request_deadline = std::min(entry.primary_request_deadline, now + kRequestTimeout);
  if (node.is_primary || now >= entry.primary_request_deadline) {
    ::unlink(path.c_str());
  } else if (now >= entry.next_primary_request_time && server_.request_primary_role(port)) {
    entry.next_primary_request_time = now + kRequestInterval;
  }
}

void AssignedNodes::write_report(ServerReport report) {
  for (const auto& [port, entry] : nodes_) {
    report.try_emplace(port, NodeReport{entry.is_running ? NodePhase::kLoading : entry.phase});
  }
  if (report == written_report_) {
    return;
  }
  if (const Status status = write_server_report(files_, report); !status) {
    return warnings_.write_warning(read_monotonic_clock(), status.get_error().message);
  }
  written_report_ = std::move(report);
}

}  // namespace slotkv
