#pragma once

#include <variant>

#include "launch/server_process.h"
#include "util/file_descriptor.h"
#include "util/retry_backoff.h"

namespace slotkv {

// The process of one dedicated or shared server, across its restarts. It adopts a process that
// something else has started.
class SupervisedProcess {
 public:
  explicit SupervisedProcess(LocalNode node);
  explicit SupervisedProcess(LocalServer server);

  // Notices an exit, or a process to adopt.
  void refresh_process();
  // Does nothing while a process runs, or during the backoff after its exit.
  void start_process();
  // Sends SIGTERM, once for each process.
  void request_stop();

  const std::optional<ServerProcess>& get_process() const { return process_; }
  // Becomes readable at the exit. It is a pidfd, because an adopted process is not a child.
  const FileDescriptor& get_exit_event() const { return exit_event_; }

 private:
  static constexpr Duration kMaxRestartDelay = 10s;

  void watch_process(const ServerProcess& process, std::string_view verb);
  bool has_exited() const;

  std::variant<LocalNode, LocalServer> files_;
  std::string name_;
  std::optional<ServerProcess> process_;
  FileDescriptor exit_event_;
  MonotonicTime start_time_;
  bool is_stopping_ = false;
  RetryBackoff backoff_{100ms, kMaxRestartDelay};
};

}  // namespace slotkv
