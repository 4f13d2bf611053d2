#include "cli/local/server_process.h"

#include <fcntl.h>
#include <spawn.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

#include "cli/retry.h"
#include "util/file_descriptor.h"

namespace slotkv::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kExitTimeout = 15s;

fs::path get_process_directory(pid_t id) { return fs::path("/proc") / std::to_string(id); }

// Returns nullopt once all threads of the process have exited, and so have released its files.
std::optional<std::string> read_start_time(pid_t id) {
  // Fields 3, 20 and 22 of proc_pid_stat(5), counted from the end of the program name.
  constexpr size_t kStateIndex = 0;
  constexpr size_t kThreadCountIndex = 17;
  constexpr size_t kStartTimeIndex = 19;
  std::string line;
  std::getline(std::ifstream(get_process_directory(id) / "stat"), line);
  std::istringstream tail(line.substr(line.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(tail), {});
  if (fields.size() <= kStartTimeIndex ||
      (fields[kStateIndex] == "Z" && parse_int64(fields[kThreadCountIndex]) <= 1)) {
    return std::nullopt;
  }
  return fields[kStartTimeIndex];
}

bool uses_config_file(pid_t id, const fs::path& config_path) {
  constexpr std::string_view kInlineFlag = "--config=";
  std::ifstream command_line(get_process_directory(id) / "cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    if (argument.starts_with(kInlineFlag)) {
      argument.erase(0, kInlineFlag.size());
    } else if (argument != "--config" || !std::getline(command_line, argument, '\0')) {
      continue;
    }
    std::error_code error;
    return fs::equivalent(get_process_directory(id) / "cwd" / argument, config_path, error);
  }
  return false;
}

Status signal_and_wait(std::span<const ServerProcess> processes, int signal_number) {
  for (const ServerProcess& process : processes) {
    process.send_signal(signal_number);
    process.send_signal(SIGCONT);  // A stopped process handles no other signal.
  }
  return retry_until_success(kExitTimeout, [&]() -> Status {
    const auto process = std::ranges::find_if(processes, &ServerProcess::is_running);
    if (process != processes.end()) {
      return make_error("process {} has not exited", process->get_id());
    }
    return {};
  });
}

}  // namespace

ServerProcess::ServerProcess(pid_t id) : id_(id), start_time_(read_start_time(id)) {}

Result<ServerProcess> ServerProcess::spawn_server(const LocalNode& node) {
  std::error_code error;
  std::string program = fs::read_symlink("/proc/self/exe", error).replace_filename("slotkv-server");
  if (error) {
    return make_error("cannot read /proc/self/exe: {}", error.message());
  }
  std::string flag = "--config";
  std::string config_path = node.get_config_path();
  const std::array<char*, 4> arguments{program.data(), flag.data(), config_path.data(), nullptr};

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, node.get_log_path().c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  pid_t id = 0;
  const int error_number =
      posix_spawn(&id, program.c_str(), &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_system_error(format_text("cannot start {}", program), error_number);
  }
  return ServerProcess(id);
}

std::optional<ServerProcess> ServerProcess::find_server(const LocalNode& node) {
  pid_t id = 0;
  if (!(std::ifstream(node.get_pid_path()) >> id)) {
    return std::nullopt;
  }
  ServerProcess process(id);
  if (!uses_config_file(id, node.get_config_path()) || !process.is_running()) {
    return std::nullopt;
  }
  return process;
}

bool ServerProcess::is_running() const {
  return start_time_ && read_start_time(id_) == start_time_;
}

void ServerProcess::send_signal(int signal_number) const {
  if (is_running()) {
    ::kill(id_, signal_number);
  }
}

Status stop_servers(std::span<const ServerProcess> processes) {
  return signal_and_wait(processes, SIGTERM) ? Status() : signal_and_wait(processes, SIGKILL);
}

}  // namespace slotkv::cli
