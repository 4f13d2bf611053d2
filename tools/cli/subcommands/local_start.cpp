#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <set>

#include "cli/cluster/bootstrap.h"
#include "cli/cluster/health.h"
#include "cli/console.h"
#include "cli/retry.h"
#include "cli/subcommands/subcommands.h"
#include "launch/agent_socket.h"
#include "launch/server_process.h"
#include "util/file_descriptor.h"

namespace slotkv::cli {
namespace {

namespace fs = std::filesystem;

// All configuration files are written before the first server starts and creates its log.
bool is_interrupted_creation(const std::vector<LocalNode>& nodes,
                             const std::vector<LocalNode>& planned_nodes) {
  return nodes.front().port == planned_nodes.front().port &&
         nodes.back().port < planned_nodes.back().port &&
         std::ranges::all_of(
             nodes,
             [](const LocalNode& node) {
               return is_absent(node.get_log_path()) && is_absent(node.get_data_path());
             });
}

Status check_existing_nodes(const LocalStartOptions& options, const std::vector<LocalNode>& nodes) {
  if ((options.shard_count && *options.shard_count * kNodesPerShard != nodes.size()) ||
      (options.base_port && *options.base_port != nodes.front().port)) {
    return make_error("{} already holds {} nodes from port {}; omit --shards and --base-port",
                      options.directory.native(), nodes.size(), nodes.front().port);
  }
  return {};
}

std::string choose_client_host(ServerConfig config) {
  const std::string& host = config["bind"];
  if (host == "::") {
    return "::1";
  }
  return host.empty() || host == "0.0.0.0" ? "127.0.0.1" : host;
}

// The tool connects with the same files as the servers that it starts.
std::map<std::string, std::string*> map_credential_settings(client::CredentialOptions& options) {
  std::map<std::string, std::string*> settings = {
      {"tls-cert-file", &options.tls_files.certificate_file},
      {"tls-key-file", &options.tls_files.key_file},
      {"tls-ca-cert-file", &options.tls_files.ca_file}};
  if (options.username.empty()) {  // A named user's password is in the servers' users-file.
    settings["password-file"] = &options.password_file;
  }
  return settings;
}

void apply_location(const NodeLocation& location, ServerConfig& config) {
  if (!location.host.empty()) {
    config.emplace("host-id", location.host);
  }
  if (!location.zone.empty()) {
    config["availability-zone"] = location.zone;
  }
}

// One attempt to start a local cluster, which can be undone.
class ClusterLauncher {
 public:
  ClusterLauncher(std::vector<LocalNode> nodes, bool is_new_cluster,
                  client::CredentialOptions credential_options)
      : nodes_(std::move(nodes)),
        is_new_cluster_(is_new_cluster),
        credential_options_(std::move(credential_options)) {}

  Status start_cluster(const ServerConfig& overrides, const LocalStartOptions& options) {
    const Duration timeout = options.timeout;
    SLOTKV_RETURN_IF_ERROR(configure_nodes(overrides, options.host_count, options.zone_count));
    SLOTKV_ASSIGN_OR_RETURN(const client::Credentials credentials,
                            client::load_credentials(credential_options_));
    SLOTKV_RETURN_IF_ERROR(start_processes(options));
    ClusterClient cluster(credentials, timeout);
    const auto check_processes = [&] { return check_all_running(); };
    SLOTKV_RETURN_IF_ERROR(
        retry_until_success(timeout, [&] { return fetch_states(cluster); }, check_processes));
    if (std::ranges::any_of(states_, &NodeState::is_awaiting_founder)) {
      SLOTKV_RETURN_IF_ERROR(prepare_new_nodes(cluster, endpoints_));
      SLOTKV_RETURN_IF_ERROR(fetch_states(cluster));
    }
    SLOTKV_ASSIGN_OR_RETURN(const ClusterMap map, fetch_or_plan_map(cluster, endpoints_, states_,
                                                                    PlacementPolicy::kRoundRobin));
    created_directories_.clear();  // From here on they may hold acknowledged writes.
    SLOTKV_RETURN_IF_ERROR(bootstrap_shards(cluster, map, states_, /*reserved_slots=*/{}));
    SLOTKV_RETURN_IF_ERROR(wait_for_map(cluster, endpoints_));
    SLOTKV_RETURN_IF_ERROR(
        retry_until_success(timeout, [&] { return check_health(cluster); }, check_processes));
    if (options.host_count) {
      SLOTKV_RETURN_IF_ERROR(
          record_host_count(nodes_.front().cluster_directory, *options.host_count));
    }
    print_line("{} shards are serving on {}-{}, with their files in {}.",
               cluster.get_map().get_shards().size(), format_endpoint(endpoints_.front()),
               nodes_.back().port, nodes_.front().cluster_directory.native());
    return {};
  }

  // Stops the started servers, restores changed configurations and deletes new, empty nodes.
  Status roll_back() {
    SLOTKV_RETURN_IF_ERROR(kill_servers(spawned_agents_));  // SIGTERM would stop older servers too.
    SLOTKV_RETURN_IF_ERROR(stop_servers(spawned_processes_));
    for (size_t index = 0; index < previous_configs_.size(); ++index) {
      SLOTKV_RETURN_IF_ERROR(write_node_config(nodes_[index], previous_configs_[index]));
    }
    for (const fs::path& directory : created_directories_) {
      if (std::error_code error; fs::remove_all(directory, error) == UINTMAX_MAX) {
        return make_error("cannot delete {}: {}", directory.native(), error.message());
      }
    }
    return {};
  }

 private:
  Status configure_nodes(const ServerConfig& overrides, std::optional<size_t> host_count,
                         size_t zone_count) {
    for (const LocalNode& node : nodes_) {
      if (!is_new_cluster_) {
        SLOTKV_ASSIGN_OR_RETURN(previous_configs_.emplace_back(),
                                read_server_config(node.get_config_path()));
      } else if (is_absent(node.get_directory())) {
        created_directories_.push_back(node.get_directory());
      }
    }
    SLOTKV_ASSIGN_OR_RETURN(
        const std::vector<std::string> agent_directories,
        assign_agent_directories(nodes_, previous_configs_, host_count, zone_count));
    agent_directories_ = list_distinct_agents(agent_directories);
    for (size_t index = 0; index < nodes_.size(); ++index) {
      const LocalNode& node = nodes_[index];
      // Like the client ports, the metrics ports are consecutive.
      ServerConfig config = overrides;
      offset_port_setting(config, "metrics-port", node.port - nodes_.front().port);
      if (const std::string& agent_directory = agent_directories[index]; !agent_directory.empty()) {
        config["agent-dir"] = agent_directory;
      }
      if (!is_new_cluster_) {
        config.insert(previous_configs_[index].begin(), previous_configs_[index].end());
      }
      apply_location(derive_location(agent_directories[index], zone_count), config);
      SLOTKV_RETURN_IF_ERROR(configure_node(node, std::move(config)));
    }
    return {};
  }

  Status configure_node(const LocalNode& node, ServerConfig config) {
    SLOTKV_RETURN_IF_ERROR(write_node_config(node, config));
    endpoints_.push_back({choose_client_host(config), node.port});
    for (const auto& [name, path] : map_credential_settings(credential_options_)) {
      *path = config[name];
    }
    return {};
  }

  // The agents only assign the nodes to servers, so that a failed start knows what to stop.
  Status start_processes(const LocalStartOptions& options) {
    for (const std::string& directory : agent_directories_) {
      const LocalAgent agent{nodes_.front().cluster_directory, directory};
      if (!ServerProcess::find_agent(agent)) {
        SLOTKV_RETURN_IF_ERROR(start_agent(agent, options));
      }
      SLOTKV_ASSIGN_OR_RETURN(const Assignment assignment, read_assignment(agent));
      SLOTKV_RETURN_IF_ERROR(start_shared_servers(agent, assignment));
    }
    for (const LocalNode& node : nodes_) {
      if (node.is_disabled()) {
        return make_error("the node on port {} is disabled: delete {}", node.port,
                          node.get_disabled_path().native());
      }
      if (!processes_.contains(node.port)) {
        SLOTKV_ASSIGN_OR_RETURN(const ServerProcess process, start_server(node));
        processes_.emplace(node.port, NodeProcess{process});
      }
    }
    return {};
  }

  Status start_agent(const LocalAgent& agent, const LocalStartOptions& options) {
    if (std::error_code error; fs::create_directory(agent.directory, error) && is_new_cluster_) {
      created_directories_.push_back(agent.directory);
    }
    std::vector<std::string> command = {get_sibling_program("slotkv-agent"), "--start-nodes=never"};
    command.insert(command.end(),
                   {"--dir", agent.cluster_directory, "--agent-dir", agent.directory});
    if (options.server_count) {
      command.push_back(format_text("--servers={}", *options.server_count));
    }
    SLOTKV_ASSIGN_OR_RETURN(const ServerProcess process,
                            ServerProcess::spawn_command(command, agent.get_log_path()));
    spawned_agents_.push_back(process);
    const std::string name = format_text("the agent in {}", agent.directory.native());
    const auto check_started = [&] {
      return query_agent_process_id(agent) ? Status() : make_error("{} is still starting", name);
    };
    const auto check_running = [&] {
      return process.is_running()
                 ? Status()
                 : make_error("{} exited: {}", name, read_last_log_line(agent.get_log_path()));
    };
    return retry_until_success(options.timeout, check_started, check_running);
  }

  Status start_shared_servers(const LocalAgent& agent, const Assignment& assignment) {
    std::map<ServerIndex, ServerProcess> processes;
    for (const auto& [port, index] : assignment.servers_by_port) {
      if (index == kDedicatedServer) {
        continue;
      }
      const LocalServer server{agent, index};
      if (!processes.contains(index)) {
        SLOTKV_ASSIGN_OR_RETURN(const ServerProcess process, start_server(server));
        processes.emplace(index, process);
      }
      processes_.emplace(port, NodeProcess{processes.at(index), server});
    }
    return {};
  }

  // `files` is a LocalNode or a LocalServer.
  Result<ServerProcess> start_server(const auto& files) {
    if (const std::optional<ServerProcess> process = ServerProcess::find_server(files)) {
      return *process;
    }
    SLOTKV_ASSIGN_OR_RETURN(const ServerProcess process, ServerProcess::spawn_server(files));
    return spawned_processes_.emplace_back(process);
  }

  Status check_all_running() const {
    for (const LocalNode& node : nodes_) {
      const auto& [process, server] = processes_.at(node.port);
      const bool is_running = process.is_running();
      if (!is_running ||
          (server &&
           read_server_report(*server, process.get_id())[node.port].phase == NodePhase::kFailed)) {
        return make_error("the node on port {} exited: {}", node.port,
                          read_last_log_line(server && !is_running ? server->get_log_path()
                                                                   : node.get_log_path()));
      }
    }
    return {};
  }

  // A server writes its PID file once it holds its ports. Until then another program may answer.
  Status fetch_states(ClusterClient& cluster) {
    for (const LocalNode& node : nodes_) {
      if (!ServerProcess::find_server(node)) {
        return make_error("the node on port {} is still starting", node.port);
      }
    }
    // The caller does the waiting, because it notices a process that exits.
    for (const Result<NodeState>& state : cluster.fetch_node_states(endpoints_)) {
      SLOTKV_RETURN_IF_ERROR(state);
    }
    SLOTKV_ASSIGN_OR_RETURN(states_, fetch_distinct_nodes(cluster, endpoints_));
    return {};
  }

  struct NodeProcess {
    ServerProcess process;
    std::optional<LocalServer> shared_server;
  };

  std::vector<LocalNode> nodes_;
  bool is_new_cluster_;
  client::CredentialOptions credential_options_;
  // These three are parallel to nodes_.
  std::vector<ServerConfig> previous_configs_;
  std::vector<Endpoint> endpoints_;
  std::vector<NodeState> states_;

  std::set<std::string> agent_directories_;
  std::map<uint16_t, NodeProcess> processes_;  // By port.

  std::vector<ServerProcess> spawned_agents_;
  std::vector<ServerProcess> spawned_processes_;
  std::vector<fs::path> created_directories_;
};

Status start_in_locked_directory(const LocalStartOptions& options, const ServerConfig& overrides) {
  SLOTKV_ASSIGN_OR_RETURN(std::vector<LocalNode> nodes, list_local_nodes(options.directory));
  const Result<std::vector<LocalNode>> planned_nodes =
      plan_local_nodes(options.directory, options.base_port.value_or(kDefaultBasePort),
                       options.shard_count.value_or(kDefaultLocalShardCount) * kNodesPerShard);
  const bool is_new_cluster =
      nodes.empty() || (planned_nodes && is_interrupted_creation(nodes, *planned_nodes));
  if (is_new_cluster) {
    SLOTKV_ASSIGN_OR_RETURN(nodes, planned_nodes);
  }
  SLOTKV_RETURN_IF_ERROR(check_existing_nodes(options, nodes));
  ClusterLauncher launcher(std::move(nodes), is_new_cluster, options.credential_options);
  Status status = launcher.start_cluster(overrides, options);
  if (const Status cleanup = status ? Status() : launcher.roll_back(); !cleanup) {
    return make_error("{}; then {}", status.get_error().message, cleanup.get_error().message);
  }
  return status;
}

}  // namespace

Status run_local_start(LocalStartOptions options) {
  client::CredentialOptions& credentials = options.credential_options;
  if (credentials.uses_tls && credentials.tls_files.certificate_file.empty()) {
    return make_error("--tls requires --tls-cert-file and --tls-key-file for the servers");
  }
  for (const auto& [name, path] : map_credential_settings(credentials)) {
    if (!path->empty()) {
      options.server_flags.insert(options.server_flags.begin(),
                                  format_text("--{}={}", name, *path));
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(const ServerConfig overrides, parse_server_flags(options.server_flags));
  if (overrides.contains("agent-dir")) {
    return make_error("server flag --agent-dir is derived from --dir and --hosts");
  }
  const std::string path = options.directory;
  std::error_code error;
  if (fs::create_directories(path, error); !error) {
    options.directory = fs::canonical(path, error);
  }
  if (error) {
    return make_error("cannot create the directory '{}': {}", path, error.message());
  }
  const FileDescriptor lock(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0) {
    return make_system_error(format_text("cannot lock {}", path));
  }
  return start_in_locked_directory(options, overrides);
}

}  // namespace slotkv::cli
