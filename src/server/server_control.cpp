#include "server/server_control.h"

#include <sys/eventfd.h>
#include <sys/socket.h>

#include <algorithm>
#include <csignal>

#include "launch/local_node.h"
#include "launch/own_command.h"
#include "launch/server_process.h"
#include "runtime/agent/agent_socket.h"
#include "server/credential_files.h"
#include "util/log.h"
#include "util/text_file.h"
#include "wal/file_format.h"

namespace slotkv {
namespace {

namespace fs = std::filesystem;

// Release 0.3.0 stores the name of the drain reason in this file.
constexpr std::string_view kLegacyDrainFileName = "drain-reason";
constexpr std::string_view kEraseFileName = "erase-request";

constexpr std::array kStoredDrainReasons{DrainReason::kRestart, DrainReason::kOperator};

// The file is empty, so it needs no data block on a full disk.
std::string format_drain_file_name(DrainReason reason) {
  return format_text("drain-{}", get_drain_reason_name(reason));
}

Status delete_file_if_present(const std::string& path) {
  return ::unlink(path.c_str()) == 0 || errno == ENOENT
             ? Status()
             : make_system_error("cannot delete " + path);
}

bool is_data_file_name(const std::string& name) {
  return std::ranges::any_of(
      kDataFileKinds, [&](const FileKind& kind) { return name.starts_with(kind.name_prefix); });
}

}  // namespace

ServerControl::ServerControl(NodeSettings settings)
    : settings_(std::move(settings)), event_(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {}

std::string ServerControl::get_file_path(std::string_view name) const {
  return format_text("{}/{}", settings_.data_directory, name);
}

// The request is deleted last, so that the next process completes an interrupted erasure.
Status ServerControl::erase_data() const {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(settings_.data_directory, error)) {
    if (is_data_file_name(entry.path().filename()) && ::unlink(entry.path().c_str()) != 0) {
      return make_system_error("cannot delete " + entry.path().native());
    }
  }
  if (error || !fs::remove(get_file_path(kEraseFileName), error)) {
    return make_error("cannot erase {}: {}", settings_.data_directory, error.message());
  }
  log_info("erased the data of this node's former shard");
  return {};
}

Status ServerControl::load_requests() {
  // A power loss can keep the file's name without its text.
  if (const Result<std::string> name = read_text_file(get_file_path(kLegacyDrainFileName));
      name && !name->empty()) {
    drain_reason_ = *name == get_drain_reason_name(DrainReason::kRestart) ? DrainReason::kRestart
                                                                          : DrainReason::kOperator;
  }
  for (const DrainReason reason : kStoredDrainReasons) {
    if (!is_absent(get_file_path(format_drain_file_name(reason)))) {
      drain_reason_ = std::max(drain_reason_, reason);
    }
  }
  return is_absent(get_file_path(kEraseFileName)) ? Status() : erase_data();
}

Status ServerControl::attach_event_loop(Poller& poller, Node& node, PeerTransport& peers) {
  node_ = &node;
  peers_ = &peers;
  return poller.add_descriptor(event_, {EventSource::kSignal, kControlEventId}, EPOLLIN | EPOLLET);
}

// The state file is open, so its path is cached and this does not wait for the disk.
bool ServerControl::is_data_directory_deleted() const {
  return is_absent(get_file_path(format_file_name(kStateFile, 0)));
}

// The file is not synced, which would stall the event loop. A power loss can thus end a new drain.
Status ServerControl::store_drain_reason(DrainReason reason) {
  if (reason != DrainReason::kNone) {
    SLOTKV_RETURN_IF_ERROR(replace_text_file(get_file_path(format_drain_file_name(reason)), {},
                                             /*should_sync=*/false));
  }
  SLOTKV_RETURN_IF_ERROR(delete_file_if_present(get_file_path(kLegacyDrainFileName)));
  for (const DrainReason other_reason : kStoredDrainReasons) {
    if (other_reason != reason) {
      SLOTKV_RETURN_IF_ERROR(
          delete_file_if_present(get_file_path(format_drain_file_name(other_reason))));
    }
  }
  drain_reason_ = reason;
  return {};
}

bool ServerControl::notify_supervising_agent() const {
  const LocalNode files{fs::path(settings_.pid_file).parent_path().parent_path(),
                        settings_.address.client_port};
  const std::optional<ServerProcess> server = ServerProcess::find_server(files);
  const std::optional<ServerProcess> agent =
      ServerProcess::find_agent({files.cluster_directory, settings_.agent_directory});
  return server && server->get_id() == ::getpid() && agent &&
         ::kill(agent->get_id(), get_restart_notice_signal()) == 0;
}

Status ServerControl::request_restart(bool should_erase_data) {
  SLOTKV_RETURN_IF_ERROR(check_own_command());
  if (should_erase_data) {
    SLOTKV_RETURN_IF_ERROR(
        replace_text_file(get_file_path(kEraseFileName), {}, /*should_sync=*/false));
  }
  is_restart_requested_ = true;
  is_agent_notified_ = !should_erase_data && notify_supervising_agent();
  ::eventfd_write(event_.get(), 1);
  return {};
}

Status ServerControl::reload_credentials() {
  NodeSettings settings = settings_;
  Status status = reload_credential_files(settings);
  if (status) {
    node_->replace_credentials(settings);
    peers_->replace_secrets(settings.cluster_secret, settings.accepted_secret);
  }
  log_credential_reload(status);
  return status;
}

void ServerControl::request_reload() {
  is_reload_requested_ = true;
  ::eventfd_write(event_.get(), 1);
}

void ServerControl::handle_event() {
  if (is_reload_requested_.exchange(false)) {
    std::ignore = reload_credentials();  // It logs the result.
  }
  if (is_restart_requested_) {
    log_info("restarting at an admin's request");
    node_->begin_shutdown();
  }
}

Result<pid_t> ServerControl::find_agent_process() const {
  if (settings_.agent_directory.empty()) {
    return make_error("this node has no agent-dir");
  }
  SLOTKV_ASSIGN_OR_RETURN(const FileDescriptor socket,
                          connect_in_directory(settings_.agent_directory));
  ucred peer{};
  socklen_t peer_bytes = sizeof(peer);
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &peer_bytes) != 0 ||
      peer.pid <= 0) {
    return make_error("the agent is in another PID namespace");
  }
  return peer.pid;
}

std::string ServerControl::read_agent_run_id() const {
  const Result<pid_t> process_id = find_agent_process();
  std::error_code error;
  const fs::file_time_type start_time =
      fs::last_write_time(LocalAgent{.directory = settings_.agent_directory}.get_pid_path(), error);
  return process_id && !error
             ? format_text("{}-{:x}", *process_id,
                           static_cast<uint64_t>(start_time.time_since_epoch().count()))
             : "";
}

Status ServerControl::restart_agent() {
  SLOTKV_RETURN_IF_ERROR(check_own_command());
  SLOTKV_ASSIGN_OR_RETURN(const pid_t process_id, find_agent_process());
  return ::kill(process_id, SIGUSR2) == 0 ? Status() : make_system_error("cannot signal the agent");
}

}  // namespace slotkv
