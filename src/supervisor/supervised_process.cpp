#include "supervisor/supervised_process.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "util/log.h"

namespace slotkv {
namespace {

// Only the parent of a process learns its exit status.
std::string reap_and_describe_exit(pid_t process_id) {
  int status = 0;
  if (::waitpid(process_id, &status, WNOHANG) != process_id) {
    return "exited";
  }
  return WIFSIGNALED(status) ? format_text("was killed by signal {}", WTERMSIG(status))
                             : format_text("exited with status {}", WEXITSTATUS(status));
}

}  // namespace

SupervisedProcess::SupervisedProcess(LocalNode node)
    : files_(node), name_(format_text("the node on port {}", node.port)) {}

SupervisedProcess::SupervisedProcess(LocalServer server)
    : files_(server), name_(format_text("server {}", server.index)) {}

bool SupervisedProcess::has_exited() const {
  pollfd interest{.fd = exit_event_.get(), .events = POLLIN};
  return exit_event_ ? ::poll(&interest, 1, 0) > 0 : !process_->is_running();
}

void SupervisedProcess::refresh_process() {
  if (process_ && !has_exited()) {
    return;
  }
  if (const std::optional<ServerProcess> process = std::exchange(process_, std::nullopt)) {
    log_warning("{} {}; its log ends with: {}", name_, reap_and_describe_exit(process->get_id()),
                read_last_log_line(
                    std::visit([](const auto& files) { return files.get_log_path(); }, files_)));
    exit_event_ = {};
    const MonotonicTime now = read_monotonic_clock();
    if (now - start_time_ >= kMaxRestartDelay) {
      backoff_.clear_failures();
    }
    backoff_.record_failure(now);
  }
  const LocalNode* node = std::get_if<LocalNode>(&files_);
  if (const std::optional<ServerProcess> process =
          node != nullptr ? ServerProcess::find_dedicated_server(*node)
                          : ServerProcess::find_server(std::get<LocalServer>(files_))) {
    watch_process(*process, "adopted");
  }
}

void SupervisedProcess::start_process() {
  if (process_ || read_monotonic_clock() < backoff_.get_retry_time()) {
    return;
  }
  const Result<ServerProcess> process =
      std::visit([](const auto& files) { return ServerProcess::spawn_server(files); }, files_);
  if (process) {
    return watch_process(*process, backoff_.has_failed() ? "restarted" : "started");
  }
  log_error("cannot start {}: {}", name_, process.get_error().message);
  backoff_.record_failure(read_monotonic_clock());
}

void SupervisedProcess::request_stop() {
  if (process_ && !std::exchange(is_stopping_, true)) {
    log_info("stopping {}", name_);
    process_->send_signal(SIGTERM);
  }
}

void SupervisedProcess::watch_process(const ServerProcess& process, std::string_view verb) {
  process_ = process;
  is_stopping_ = false;
  exit_event_ = FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, process.get_id(), 0)));
  start_time_ = read_monotonic_clock();
  log_info("{} {}: pid={}", verb, name_, process.get_id());
}

}  // namespace slotkv
