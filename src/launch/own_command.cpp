#include "launch/own_command.h"

#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "launch/server_process.h"
#include "util/file_descriptor.h"

namespace slotkv {
namespace {

// A program that was named by a path is started by that path, which may contain a symbolic link
// that an upgrade has changed.
std::vector<std::string> read_own_command() {
  std::vector<std::string> command;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    command.push_back(argument);
  }
  if (!command.empty() && command.front().find('/') == std::string::npos) {
    command.front() = get_sibling_program(command.front());
  }
  return command;
}

}  // namespace

Status check_own_command() {
  std::vector<std::string> command = read_own_command();
  const FileDescriptor output(::memfd_create("output", MFD_CLOEXEC));
  if (command.empty() || !output) {
    return make_system_error("cannot repeat the command line of this process");
  }
  command.emplace_back(kCheckConfigFlag);
  const std::string output_path = format_text("/proc/self/fd/{}", output.get());
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit status.
  SLOTKV_ASSIGN_OR_RETURN(const ServerProcess child,
                          ServerProcess::spawn_command(command, output_path));
  if (int status = 0; ::waitpid(child.get_id(), &status, 0) < 0 || status != 0) {
    return make_error("{} {} failed: {}", command.front(), kCheckConfigFlag,
                      read_last_log_line(output_path));
  }
  return {};
}

Error execute_own_command() {
  std::vector<std::string> command = read_own_command();
  if (command.empty()) {
    return make_system_error("cannot read the command line of this process");
  }
  sigset_t blocked_signals;
  ::sigemptyset(&blocked_signals);
  ::sigaddset(&blocked_signals, SIGHUP);
  ::pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr);
  ::close_range(STDERR_FILENO + 1, UINT32_MAX, CLOSE_RANGE_CLOEXEC);
  ::execv(command.front().c_str(), make_argument_pointers(command).data());
  return make_system_error("cannot start " + command.front());
}

}  // namespace slotkv
