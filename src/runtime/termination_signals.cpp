#include "runtime/termination_signals.h"

#include <sys/eventfd.h>

#include <array>
#include <climits>
#include <csignal>
#include <cstdio>

#include "util/text_file.h"

namespace slotkv {
namespace {

volatile std::sig_atomic_t first_signal_number = 0;
int event_descriptor = -1;
std::array<char, PATH_MAX> pid_file_path{};
std::array<char, PATH_MAX> retired_pid_file_path{};

sigset_t make_termination_set() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  ::sigaddset(&signals, SIGINT);
  return signals;
}

void handle_signal(int signal_number) {
  if (first_signal_number != 0) {
    ::rename(pid_file_path.data(), retired_pid_file_path.data());
    ::_exit(EXIT_SUCCESS);
  }
  first_signal_number = signal_number;
  ::eventfd_write(event_descriptor, 1);
}

}  // namespace

void block_termination_signals() {
  const sigset_t signals = make_termination_set();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

Status handle_termination_signals(Poller& poller, const std::string& pid_file) {
  static const FileDescriptor event(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!event) {
    return make_system_error("eventfd");
  }
  SLOTKV_RETURN_IF_ERROR(poller.add_descriptor(event, {EventSource::kSignal}, EPOLLIN | EPOLLET));
  event_descriptor = event.get();
  pid_file.copy(pid_file_path.data(), pid_file_path.size() - 1);
  get_temporary_path(pid_file).copy(retired_pid_file_path.data(), retired_pid_file_path.size() - 1);

  struct sigaction action = {};
  action.sa_handler = handle_signal;
  action.sa_mask = make_termination_set();
  action.sa_flags = SA_RESTART;
  ::sigaction(SIGTERM, &action, nullptr);
  ::sigaction(SIGINT, &action, nullptr);
  ::pthread_sigmask(SIG_UNBLOCK, &action.sa_mask, nullptr);
  return {};
}

bool restore_termination_signals() {
  std::signal(SIGTERM, SIG_DFL);
  std::signal(SIGINT, SIG_DFL);
  return first_signal_number != 0;
}

std::string_view get_termination_signal_name() {
  return first_signal_number == SIGINT ? "SIGINT" : "SIGTERM";
}

}  // namespace slotkv
