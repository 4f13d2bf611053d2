#include "supervisor/host_startup.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "launch/agent_socket.h"
#include "placement/shard_planner.h"
#include "runtime/cgroup_limits.h"
#include "runtime/cpu_control.h"
#include "runtime/process.h"
#include "runtime/socket/tcp_socket.h"
#include "server/server_resources.h"
#include "server/server_tls.h"
#include "supervisor/node_config.h"
#include "supervisor/server_planner.h"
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
Status record_start(const AgentOptions& options, const LocalAgent& files) {
  const std::string path = files.get_pid_path();
  if (is_own_agent(options, files)) {
    return ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0) == 0
               ? Status()
               : make_system_error("cannot update " + path);
  }
  return write_pid_file(path);
}

Result<FileDescriptor> lock_agent_directory(const LocalAgent& files) {
  std::error_code error;
  std::filesystem::create_directories(files.directory, error);
  FileDescriptor directory(::open(files.directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory) {
    return make_system_error("cannot open agent-dir " + files.directory.native());
  }
  if (::flock(directory.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error("another slotkv-agent already uses agent-dir {}", files.directory.native());
  }
  return directory;
}

// The shared servers of another agent-dir would keep their own assignment, and compete for the
// nodes.
Status check_no_foreign_servers(const LocalAgent& files) {
  SLOTKV_ASSIGN_OR_RETURN(const auto own_directory, resolve_directory(files.directory));
  for (const LocalAgent& other : list_local_agents(files.cluster_directory)) {
    if (const std::vector<ServerProcess> servers = find_shared_servers(other);
        other.directory != own_directory && !servers.empty()) {
      return make_error("a server still runs with agent-dir={}: pid={}; stop it first",
                        other.directory.native(), servers.front().get_id());
    }
  }
  return {};
}

HostSupervisor make_supervisor(const AgentOptions& options, const LocalAgent& files,
                               Assignment assignment,
                               std::map<uint16_t, std::string> data_directories) {
  HostSupervisor supervisor(files, std::move(assignment), std::move(data_directories),
                            /*restarts_servers=*/options.start_policy == StartPolicy::kAlways);
  if (options.start_policy == StartPolicy::kOnce) {
    supervisor.request_start_of_stopped_servers();
  }
  return supervisor;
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
    if (!is_managing_nodes()) {
      return {};  // Each node reports its own errors.
    }
    const NodeSettings& settings = nodes_.front().settings;
    SLOTKV_RETURN_IF_ERROR(load_tls_contexts(settings));
    if (::access(settings.marker_directory.c_str(), W_OK | X_OK) != 0) {
      return make_system_error("cannot write to marker-dir " + settings.marker_directory);
    }
    return {};
  }

  Result<StartedHost> start_host() {
    SLOTKV_RETURN_IF_ERROR(check_settings());
    if (const std::vector<ServerProcess> others = find_agents(directory_);
        is_managing_nodes() && !others.empty()) {
      return make_error("another slotkv-agent already runs in {}: pid={}", directory_.native(),
                        others.front().get_id());
    }
    const LocalAgent files{directory_, nodes_.front().settings.agent_directory};
    SLOTKV_RETURN_IF_ERROR(is_managing_nodes() ? check_no_foreign_servers(files) : Status());
    const bool has_running_servers =
        !find_shared_servers(files).empty() || std::ranges::any_of(nodes_, is_node_running);
    // Otherwise a node whose port is busy is left to its server, which retries.
    if (is_managing_nodes() && !has_running_servers && !is_own_agent(options_, files)) {
      for (const PlannedNode& node : nodes_) {
        SLOTKV_RETURN_IF_ERROR(node.files.is_disabled() ? Status()
                                                        : check_ports_free(node.settings));
      }
    }
    // The directory of a predecessor in this process is closed by now.
    SLOTKV_ASSIGN_OR_RETURN(FileDescriptor directory, lock_agent_directory(files));
    SLOTKV_ASSIGN_OR_RETURN(Assignment assignment, plan_assignment(files, has_running_servers));
    if (is_managing_nodes()) {
      SLOTKV_RETURN_IF_ERROR(write_node_configs());
    }
    SLOTKV_RETURN_IF_ERROR(write_assignment(files, assignment));
    SLOTKV_RETURN_IF_ERROR(record_start(options_, files));
    SLOTKV_ASSIGN_OR_RETURN(FileDescriptor socket, listen_on_agent_socket(files));
    std::map<uint16_t, std::string> data_directories;
    for (const PlannedNode& node : nodes_) {
      data_directories[node.files.port] = node.settings.data_directory;
    }
    return StartedHost{
        files, std::move(directory), std::move(socket),
        make_supervisor(options_, files, std::move(assignment), std::move(data_directories))};
  }

 private:
  struct PlannedNode {
    LocalNode files;
    NodeSettings settings;
    NodeConfig config;
  };

  static bool is_node_running(const PlannedNode& node) {
    return is_data_directory_locked(node.settings.data_directory);
  }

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
    std::set<std::string> agent_directories;
    for (const LocalNode& files : nodes) {
      SLOTKV_ASSIGN_OR_RETURN(ServerConfig config, read_server_config(files.get_config_path()));
      agent_directories.insert(config["agent-dir"]);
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
    host_count_ = agent_directories.size();
    // A local cluster assigns its ports to the shards round-robin.
    const size_t shard_count = std::max<size_t>(nodes.size() / kNodesPerShard, 1);
    std::ranges::sort(nodes_, {}, [&](const PlannedNode& node) {
      return std::pair((node.files.port - nodes.front().port) % shard_count, node.files.port);
    });
    return {};
  }

  // Compares with the file of the last start, so it must precede write_node_configs.
  static bool has_new_agent_directory(const PlannedNode& node) {
    Result<ServerConfig> config = read_server_config(node.files.get_config_path());
    return config && !(*config)["agent-dir"].empty() &&
           (*config)["agent-dir"] != node.settings.agent_directory;
  }

  // The running nodes of release 0.3.0 have one descriptor limit each, and its agent passes that
  // limit on to the servers that they will share.
  size_t choose_default_server_count(bool has_unassigned_servers) const {
    const size_t core_count =
        std::min<size_t>(count_permitted_cores(), read_cgroup_core_limit().value_or(SIZE_MAX));
    const size_t count = choose_server_count(nodes_.size(), core_count / host_count_);
    if (!has_unassigned_servers) {
      return count;
    }
    const uint64_t descriptor_limit = raise_descriptor_limit();
    const size_t nodes_per_server = count_fitting_nodes(nodes_.front().settings, descriptor_limit);
    const size_t min_count = (nodes_.size() + nodes_per_server - 1) / nodes_per_server;
    if (min_count > count) {
      log_warning(
          "using {} servers instead of {}, because the descriptor limit of {} allows maxclients "
          "for only {} nodes; for fewer servers, raise the limit and delete the assignment",
          min_count, count, descriptor_limit, nodes_per_server);
    }
    return std::max(count, min_count);
  }

  // The stored assignment includes the moves so far. It is replaced only if the nodes or --servers
  // have changed, and no node would have to stop for that. After a crash, a node finds its log in a
  // renamed agent-dir only through its server, so a rename keeps the assignment too.
  Result<Assignment> plan_assignment(const LocalAgent& files, bool has_running_servers) const {
    Assignment stored;
    if (!is_absent(files.get_assignment_path())) {
      SLOTKV_ASSIGN_OR_RETURN(stored, read_assignment(files));
    }
    const size_t requested_count = options_.server_count == 0 && !is_managing_nodes()
                                       ? stored.requested_server_count
                                       : options_.server_count;
    std::vector<uint16_t> ports;
    ports.reserve(nodes_.size());
    for (const PlannedNode& node : nodes_) {
      ports.push_back(node.files.port);
    }
    const size_t default_count = choose_default_server_count(
        requested_count == 0 && has_running_servers && stored.servers_by_port.empty());
    Assignment planned{requested_count,
                       divide_ports(ports, requested_count > 0 ? requested_count : default_count)};
    const bool has_same_count = requested_count == stored.requested_server_count;
    const bool has_same_ports = std::ranges::equal(planned.servers_by_port | std::views::keys,
                                                   stored.servers_by_port | std::views::keys);
    const bool is_renamed =
        is_managing_nodes() && std::ranges::any_of(nodes_, has_new_agent_directory);
    if (stored.servers_by_port.empty() ||
        (!has_running_servers && !is_renamed && !(has_same_count && has_same_ports))) {
      return planned;
    }
    if (!has_same_count) {
      log_info("the new --servers applies once the agent starts while all its nodes are stopped{}",
               is_renamed ? ", and with the same --agent-dir" : "");
    }
    planned.requested_server_count = stored.requested_server_count;
    for (auto& [port, index] : planned.servers_by_port) {
      index = stored.servers_by_port.try_emplace(port, index).first->second;
    }
    return planned;
  }

  Status write_node_configs() const {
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
  std::vector<PlannedNode> nodes_;  // Ordered by shard, as far as that is known.
  size_t host_count_ = 1;           // The agents that share this machine.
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
  for (const LocalAgent& files : list_local_agents(directory)) {
    FileDescriptor descriptor(::open(files.directory.c_str(), O_PATH | O_CLOEXEC));
    if (!is_own_agent(options, files)) {
      continue;
    }
    SLOTKV_ASSIGN_OR_RETURN(Assignment assignment, read_assignment(files));
    std::map<uint16_t, std::string> data_directories;
    for (const auto& [port, index] : assignment.servers_by_port) {
      Result<ServerConfig> config =
          read_server_config(LocalNode{directory, port}.get_config_path());
      data_directories[port] = config ? (*config)["data-dir"] : "";
    }
    return StartedHost{
        files, std::move(descriptor), FileDescriptor(),
        make_supervisor(options, files, std::move(assignment), std::move(data_directories))};
  }
  return make_error("this process is not the agent of any node in {}", directory.native());
}

}  // namespace slotkv
