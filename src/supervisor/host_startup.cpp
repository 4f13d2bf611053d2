#include "supervisor/host_startup.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "runtime/process.h"
#include "runtime/socket/tcp_socket.h"
#include "server/server_tls.h"
#include "supervisor/forked_nodes.h"
#include "supervisor/node_config.h"
#include "util/log.h"

namespace slotkv {
namespace {

Status check_ports_free(const NodeSettings& settings) {
  for (const Endpoint& endpoint : {Endpoint{settings.bind_host, settings.address.client_port},
                                   Endpoint{settings.bind_host, settings.address.peer_port},
                                   Endpoint{settings.metrics_bind_host, settings.metrics_port}}) {
    if (endpoint.port != 0) {
      SLOTKV_ASSIGN_OR_RETURN(const SocketAddress address, resolve_endpoint(endpoint));
      SLOTKV_RETURN_IF_ERROR(bind_socket(address));
    }
  }
  return {};
}

// Whether this process has written the PID file. It must have the agent's directory open. The ID
// alone does not tell, because it repeats in a restarted container.
bool is_own_agent(const AgentOptions& options, const LocalAgent& files) {
  const std::optional<ServerProcess> agent = ServerProcess::find_agent(files);
  return options.is_restart && agent && agent->get_id() == ::getpid();
}

// Nodes derive the agent's run ID from the modification time of the PID file. A restart changes
// only that, which works on a full disk.
Status record_start(const AgentOptions& options, const LocalAgent& files,
                    const ProcessIdsByPort& started_ids) {
  const std::string path = files.get_pid_path();
  if (is_own_agent(options, files)) {
    return ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0) == 0
               ? Status()
               : make_system_error("cannot update " + path);
  }
  SLOTKV_RETURN_IF_ERROR(write_started_nodes(files, started_ids));
  return write_pid_file(path);
}

class HostLauncher {
 public:
  explicit HostLauncher(const AgentOptions& options) : options_(options) {}

  Status load_nodes() {
    SLOTKV_ASSIGN_OR_RETURN(directory_, resolve_directory(options_.directory));
    return is_managing_nodes() ? plan_nodes() : load_existing_nodes();
  }

  Status check_settings() {
    SLOTKV_RETURN_IF_ERROR(load_nodes());
    SLOTKV_RETURN_IF_ERROR(load_tls_contexts(nodes_.front().settings));
    return {};
  }

  Result<StartedHost> start_host() {
    SLOTKV_RETURN_IF_ERROR(load_nodes());
    if (const std::vector<ServerProcess> others = find_agents(directory_);
        is_managing_nodes() && !others.empty()) {
      return make_error("another slotkv-agent already runs in {}: pid={}", directory_.native(),
                        others.front().get_id());
    }
    const NodeSettings& settings = nodes_.front().settings;
    StartedHost host{{directory_, settings.agent_directory},
                     settings,
                     true,
                     NodeSupervisor(is_managing_nodes())};
    ForkedNodes forked_nodes;
    SLOTKV_RETURN_IF_ERROR(forked_nodes.fork_nodes(select_nodes_to_start()));
    std::error_code error;
    std::filesystem::create_directories(settings.agent_directory, error);
    host.directory = FileDescriptor(::open(settings.agent_directory.c_str(), O_PATH | O_CLOEXEC));
    if (!host.directory) {
      return make_system_error("cannot open " + settings.agent_directory);
    }
    if (is_managing_nodes()) {
      SLOTKV_RETURN_IF_ERROR(prepare_nodes(has_predecessor(host.files)));
    }
    ProcessIdsByPort process_ids = forked_nodes.get_process_ids();
    SLOTKV_RETURN_IF_ERROR(record_start(options_, host.files, process_ids));
    forked_nodes.release_nodes();
    for (const PlannedNode& node : nodes_) {
      host.supervisor.add_node(node.files, node.settings.data_directory,
                               process_ids[node.files.port]);
    }
    return host;
  }

 private:
  struct PlannedNode {
    LocalNode files;
    NodeSettings settings;
    NodeConfig config;
    bool is_starting = false;
  };

  bool is_managing_nodes() const { return options_.start_policy == StartPolicy::kAlways; }

  Status plan_nodes() {
    if (options_.node_count == 0) {
      return make_error("--nodes is required; see --help");
    }
    SLOTKV_ASSIGN_OR_RETURN(ServerConfig shared_config,
                            load_shared_config(options_.server_arguments));
    if (shared_config["agent-dir"].empty()) {
      shared_config["agent-dir"] = directory_ / kAgentDirectoryPrefix;
    }
    SLOTKV_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes,
                            plan_local_nodes(directory_, options_.base_port, options_.node_count));
    for (const LocalNode& files : nodes) {
      SLOTKV_ASSIGN_OR_RETURN(const NodeConfig config, plan_node_config(files, shared_config));
      const Result<NodeSettings> settings = load_settings({.flags = config.values});
      if (!settings) {
        return make_error("cannot configure the node on port {}: {}", files.port,
                          settings.get_error().message);
      }
      nodes_.push_back({files, *settings, config});
      offset_port_setting(shared_config, "metrics-port", 1);
    }
    return {};
  }

  Status load_existing_nodes() {
    const ServerArguments& arguments = options_.server_arguments;
    if (!arguments.flags.contains("agent-dir") || arguments.flags.size() > 1 ||
        !arguments.config_file.empty() || options_.node_count > 0) {
      return make_error("--start-nodes once and never take exactly --dir and --agent-dir");
    }
    SLOTKV_ASSIGN_OR_RETURN(const auto own_directory,
                            resolve_directory(arguments.flags.at("agent-dir")));
    SLOTKV_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, list_local_nodes(directory_));
    for (const LocalNode& files : nodes) {
      SLOTKV_ASSIGN_OR_RETURN(ServerConfig config, read_server_config(files.get_config_path()));
      if (const auto directory = resolve_directory(config["agent-dir"]);
          directory && *directory == own_directory) {
        SLOTKV_ASSIGN_OR_RETURN(const NodeSettings settings,
                                load_settings({.config_file = files.get_config_path()}));
        nodes_.push_back({files, settings});
      }
    }
    if (nodes_.empty()) {
      return make_error("{} has no node with agent-dir={}", directory_.native(),
                        own_directory.native());
    }
    return {};
  }

  std::vector<LocalNode> select_nodes_to_start() {
    std::vector<LocalNode> selected_nodes;
    for (PlannedNode& node : nodes_) {
      node.is_starting =
          options_.start_policy != StartPolicy::kNever && !ServerProcess::find_server(node.files) &&
          !(is_managing_nodes() && is_data_directory_locked(node.settings.data_directory));
      if (node.is_starting) {
        selected_nodes.push_back(node.files);
      }
    }
    return selected_nodes;
  }

  // Whether this process has restarted itself, or succeeds an agent whose nodes still run.
  bool has_predecessor(const LocalAgent& files) const {
    return is_own_agent(options_, files) || !std::ranges::all_of(nodes_, &PlannedNode::is_starting);
  }

  // If `is_resuming`, a node whose port is busy is left to the supervisor, which retries.
  Status prepare_nodes(bool is_resuming) const {
    for (const PlannedNode& node : nodes_) {
      if (node.is_starting && !is_resuming) {
        SLOTKV_RETURN_IF_ERROR(check_ports_free(node.settings));
      }
    }
    for (const PlannedNode& node : nodes_) {
      const std::string path = node.files.get_config_path();
      SLOTKV_RETURN_IF_ERROR(replace_text_file(path, node.config.text));
      for (const std::string& name : node.config.overridden_names) {
        log_info("{} overrides the agent's {}", path, name);
      }
    }
    return {};
  }

  const AgentOptions& options_;
  std::filesystem::path directory_;
  std::vector<PlannedNode> nodes_;
};

}  // namespace

Status check_host_settings(const AgentOptions& options) {
  return HostLauncher(options).check_settings();
}

Result<StartedHost> start_host(const AgentOptions& options) {
  return HostLauncher(options).start_host();
}

Result<StartedHost> resume_supervision(const AgentOptions& options) {
  SLOTKV_ASSIGN_OR_RETURN(const auto directory, resolve_directory(options.directory));
  SLOTKV_ASSIGN_OR_RETURN(const std::vector<LocalNode> nodes, list_local_nodes(directory));
  const bool is_managing_nodes = options.start_policy == StartPolicy::kAlways;
  StartedHost host{.supervisor = NodeSupervisor(is_managing_nodes)};
  for (const LocalNode& node : nodes) {
    const bool is_planned =
        node.port >= options.base_port && node.port < options.base_port + options.node_count;
    Result<ServerConfig> config = read_server_config(node.get_config_path());
    if (!config || (is_managing_nodes && !is_planned)) {
      continue;
    }
    const LocalAgent files{directory, (*config)["agent-dir"]};
    FileDescriptor descriptor(::open(files.directory.c_str(), O_PATH | O_CLOEXEC));
    if (is_own_agent(options, files)) {
      host.files = files;
      host.directory = std::move(descriptor);
      host.supervisor.add_node(node, (*config)["data-dir"], /*started_id=*/0);
    }
  }
  if (!host.directory) {
    return make_error("this process is not the agent of any node in {}", directory.native());
  }
  if (options.start_policy == StartPolicy::kOnce) {
    host.supervisor.request_start_of_stopped_nodes();
  }
  return host;
}

}  // namespace slotkv
