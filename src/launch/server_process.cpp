#include "launch/server_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/auxv.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include "launch/process_status.h"
#include "launch/server_config.h"
#include "util/clock.h"
#include "util/file_descriptor.h"

namespace slotkv {
namespace {

namespace fs = std::filesystem;

fs::path get_process_directory(pid_t id) { return fs::path("/proc") / std::to_string(id); }

pid_t read_pid_file(const fs::path& path) {
  pid_t id = 0;
  std::ifstream(path) >> id;
  return id;
}

bool has_path_argument(pid_t id, const std::string& flag, const fs::path& path) {
  std::ifstream command_line(get_process_directory(id) / "cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    if (argument.starts_with(flag + '=')) {
      argument.erase(0, flag.size() + 1);
    } else if (argument != flag || !std::getline(command_line, argument, '\0')) {
      continue;
    }
    std::error_code error;
    return fs::equivalent(get_process_directory(id) / "cwd" / argument, path, error);
  }
  return false;
}

bool has_open_file(pid_t id, const fs::path& path) {
  std::error_code error;
  for (fs::directory_iterator entry(get_process_directory(id) / "fd", error);
       entry != fs::directory_iterator(); entry.increment(error)) {
    if (fs::equivalent(*entry, path, error)) {
      return true;
    }
  }
  return false;
}

Status signal_and_wait(std::span<const ServerProcess> processes, int signal_number) {
  for (const ServerProcess& process : processes) {
    process.send_signal(signal_number);
    process.send_signal(SIGCONT);  // A stopped process handles no other signal.
  }
  const MonotonicTime deadline = read_monotonic_clock() + kServerExitTimeout;
  for (const ServerProcess& process : processes) {
    for (; process.is_running(); std::this_thread::sleep_for(5ms)) {
      if (read_monotonic_clock() >= deadline) {
        return make_error("process {} has not exited after {} s", process.get_id(),
                          kServerExitTimeout / 1s);
      }
    }
  }
  return {};
}

}  // namespace

std::string get_sibling_program(std::string_view name) {
  std::error_code error;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  fs::path program = fs::absolute(reinterpret_cast<const char*>(::getauxval(AT_EXECFN)), error);
  const fs::path installed_program = fs::canonical(program, error);
  if (error) {
    return fs::read_symlink("/proc/self/exe", error).parent_path() / name;
  }
  // A link to this program alone has no sibling, or one of another installation.
  while (fs::is_symlink(program, error) &&
         !fs::equivalent(program.parent_path() / name, installed_program.parent_path() / name,
                         error)) {
    program = program.parent_path() / fs::read_symlink(program, error);
  }
  return program.parent_path() / name;
}

std::vector<char*> make_argument_pointers(std::vector<std::string>& command) {
  std::vector<char*> pointers(command.size() + 1);
  std::ranges::transform(command, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

ServerProcess::ServerProcess(pid_t id)
    : id_(id), start_time_(ProcessStatus(id).get_number(ProcessField::kStartTime)) {}

Result<ServerProcess> ServerProcess::spawn_command(std::vector<std::string> command,
                                                   const fs::path& log_path) {
  const std::string& program = command.front();
  const std::vector<char*> arguments = make_argument_pointers(command);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t blocked_signals;
  ::sigemptyset(&blocked_signals);
  ::sigaddset(&blocked_signals, SIGHUP);  // A certificate reload must not end a starting process.
  posix_spawnattr_setsigmask(&attributes, &blocked_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);

  pid_t id = 0;
  const int error_number =
      posix_spawn(&id, program.c_str(), &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_system_error(
        format_text("cannot start {} with its log in {}", program, log_path.native()),
        error_number);
  }
  return ServerProcess(id);
}

Result<ServerProcess> ServerProcess::spawn_server(const LocalNode& node) {
  return spawn_command({get_sibling_program("slotkv-server"), "--config", node.get_config_path()},
                       node.get_log_path());
}

Result<ServerProcess> ServerProcess::spawn_server(const LocalServer& server) {
  std::error_code error;  // The log file then cannot be opened.
  fs::create_directory(server.get_directory(), error);
  return spawn_command(
      {get_sibling_program("slotkv-server"), std::string(kNodesDirectoryFlag),
       server.agent.cluster_directory, std::string(kServerDirectoryFlag), server.get_directory()},
      server.get_log_path());
}

std::optional<ServerProcess> ServerProcess::find_server(const LocalNode& node) {
  const ServerProcess process(read_pid_file(node.get_pid_path()));
  const bool is_server =
      has_path_argument(process.id_, "--config", node.get_config_path()) ||
      has_path_argument(process.id_, std::string(kNodesDirectoryFlag), node.cluster_directory);
  return is_server && process.is_running() ? std::optional(process) : std::nullopt;
}

std::optional<ServerProcess> ServerProcess::find_dedicated_server(const LocalNode& node) {
  const std::optional<ServerProcess> process = find_server(node);
  return process && has_path_argument(process->id_, "--config", node.get_config_path())
             ? process
             : std::nullopt;
}

std::optional<ServerProcess> ServerProcess::find_server(const LocalServer& server) {
  const ServerProcess process(read_pid_file(server.get_pid_path()));
  const bool is_server =
      has_path_argument(process.id_, std::string(kServerDirectoryFlag), server.get_directory());
  return is_server && process.is_running() ? std::optional(process) : std::nullopt;
}

std::optional<ServerProcess> ServerProcess::find_agent(const LocalAgent& agent) {
  const ServerProcess process(read_pid_file(agent.get_pid_path()));
  const bool is_agent = has_path_argument(process.id_, "--dir", agent.cluster_directory) &&
                        has_open_file(process.id_, agent.directory);
  return is_agent && process.is_running() ? std::optional(process) : std::nullopt;
}

bool ServerProcess::is_running() const {
  const ProcessStatus status(id_);
  return status.is_running() && status.get_number(ProcessField::kStartTime) == start_time_;
}

void ServerProcess::send_signal(int signal_number) const {
  if (is_running()) {
    ::kill(id_, signal_number);
  }
}

std::vector<ServerProcess> remove_duplicate_processes(std::vector<ServerProcess> processes) {
  std::set<pid_t> ids;
  std::erase_if(processes,
                [&](const ServerProcess& process) { return !ids.insert(process.get_id()).second; });
  return processes;
}

std::vector<ServerProcess> find_servers(std::span<const LocalNode> nodes) {
  std::vector<ServerProcess> processes;
  for (const LocalNode& node : nodes) {
    if (const std::optional<ServerProcess> process = ServerProcess::find_server(node)) {
      processes.push_back(*process);
    }
  }
  return remove_duplicate_processes(std::move(processes));
}

std::vector<ServerProcess> find_shared_servers(const LocalAgent& agent) {
  std::vector<ServerProcess> processes;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(agent.directory, error)) {
    const Result<LocalServer> server = parse_server_directory(agent.cluster_directory, entry);
    if (const auto process = server ? ServerProcess::find_server(*server) : std::nullopt) {
      processes.push_back(*process);
    }
  }
  return processes;
}

std::vector<LocalAgent> list_local_agents(const fs::path& cluster_directory) {
  std::set<fs::path> candidates;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(cluster_directory, error)) {
    // A node's agent-dir may be elsewhere, and an agent may outlive the directories of its nodes.
    Result<ServerConfig> config = read_server_config(entry.path() / kNodeConfigName);
    candidates.insert(
        fs::canonical(config ? fs::path((*config)["agent-dir"]) : entry.path(), error));
  }
  candidates.erase(fs::path());
  std::vector<LocalAgent> agents;
  agents.reserve(candidates.size());
  for (const fs::path& candidate : candidates) {
    agents.push_back({cluster_directory, candidate});
  }
  return agents;
}

std::vector<ServerProcess> find_agents(const fs::path& cluster_directory) {
  std::vector<ServerProcess> agents;
  for (const LocalAgent& files : list_local_agents(cluster_directory)) {
    if (const auto agent = ServerProcess::find_agent(files)) {
      agents.push_back(*agent);
    }
  }
  return agents;
}

Status stop_servers(std::span<const ServerProcess> processes) {
  return signal_and_wait(processes, SIGTERM) ? Status() : kill_servers(processes);
}

Status kill_servers(std::span<const ServerProcess> processes) {
  return signal_and_wait(processes, SIGKILL);
}

std::string read_last_log_line(const fs::path& path) {
  constexpr std::streamoff kMaxLineBytes = 8192;
  std::ifstream file(path, std::ios::ate);
  file.seekg(-std::min<std::streamoff>(file.tellg(), kMaxLineBytes), std::ios::end);
  std::string last_line;
  for (std::string line; std::getline(file, line);) {
    last_line = line.empty() ? last_line : line;
  }
  return last_line;
}

}  // namespace slotkv
