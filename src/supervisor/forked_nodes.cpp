#include "supervisor/forked_nodes.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>

#include "launch/process_status.h"
#include "launch/server_process.h"
#include "runtime/process.h"
#include "server/server_main.h"
#include "util/log.h"

namespace slotkv {
namespace {

// Points /proc/self/cmdline at `text`, which must stay allocated. Unlike the options for single
// fields, PR_SET_MM_MAP needs no capability, but it needs a kernel with CONFIG_CHECKPOINT_RESTORE.
Status set_command_line(std::string_view text) {
  using enum ProcessField;
  const ProcessStatus status(::getpid());
  const auto address = reinterpret_cast<uintptr_t>(text.data());
  const prctl_mm_map map{.start_code = status.get_number(kCodeStart),
                         .end_code = status.get_number(kCodeEnd),
                         .start_data = status.get_number(kDataStart),
                         .end_data = status.get_number(kDataEnd),
                         .start_brk = status.get_number(kHeapStart),
                         .brk = reinterpret_cast<uintptr_t>(::sbrk(0)),
                         .start_stack = status.get_number(kStackStart),
                         .arg_start = address,
                         .arg_end = address + text.size(),
                         .env_start = status.get_number(kEnvironmentStart),
                         .env_end = status.get_number(kEnvironmentEnd),
                         .exe_fd = UINT32_MAX};
  if (::prctl(PR_SET_MM, PR_SET_MM_MAP, &map, sizeof(map), 0UL) != 0) {
    return make_system_error("PR_SET_MM_MAP");
  }
  return {};
}

// Leaves the process as ServerProcess::spawn_command would create it.
Status detach_from_agent(const LocalNode& node) {
  ::setsid();
  const int log_file = ::open(node.get_log_path().c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  if (log_file < 0) {
    return make_system_error("cannot open " + node.get_log_path().native());
  }
  ::dup2(log_file, STDOUT_FILENO);
  ::dup2(log_file, STDERR_FILENO);
  ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
  ::closefrom(STDERR_FILENO + 1);
  const sigset_t blocked_signals = make_signal_set({SIGHUP});
  ::pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr);
  return {};
}

// Returns only on failure.
Error run_forked_node(const LocalNode& node) {
  SLOTKV_RETURN_IF_ERROR(detach_from_agent(node));
  std::vector<std::string> command = make_server_command(node);
  std::string command_line;
  for (const std::string& argument : command) {
    command_line += argument + '\0';
  }
  if (const Status status = set_command_line(command_line); !status) {
    log_warning("this node cannot share the agent's address layout: {}",
                status.get_error().message);
    ::execv(command.front().c_str(), make_argument_pointers(command).data());
    return make_system_error("cannot start " + command.front());
  }
  ::prctl(PR_SET_NAME, "slotkv-server", 0UL, 0UL, 0UL);
  run_server({.config_file = node.get_config_path()});
}

}  // namespace

ForkedNodes::~ForkedNodes() {
  release_pipe_ = {};
  for (const auto& [port, process_id] : process_ids_) {
    ::waitpid(process_id, nullptr, 0);
  }
}

Status ForkedNodes::fork_nodes(std::span<const LocalNode> nodes) {
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("pipe");
  }
  const FileDescriptor read_end(pipe_ends[0]);
  release_pipe_ = FileDescriptor(pipe_ends[1]);
  for (const LocalNode& node : nodes) {
    const pid_t process_id = ::fork();
    if (process_id < 0) {
      return make_system_error(format_text("cannot fork the node on port {}", node.port));
    }
    if (process_id == 0) {
      release_pipe_ = {};
      if (char byte = 0; ::read(read_end.get(), &byte, 1) == 1) {
        log_error("{}", run_forked_node(node).message);
      }
      ::_exit(EXIT_FAILURE);
    }
    process_ids_[node.port] = process_id;
  }
  return {};
}

void ForkedNodes::release_nodes() {
  const std::string bytes(process_ids_.size(), '\0');
  // A node that gets no byte exits, which the supervisor handles.
  std::ignore = ::write(release_pipe_.get(), bytes.data(), bytes.size());
  release_pipe_ = {};
  process_ids_.clear();
}

}  // namespace slotkv
