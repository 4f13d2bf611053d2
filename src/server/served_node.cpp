#include "server/served_node.h"

#include <algorithm>
#include <filesystem>

#include "commands/server_context.h"
#include "launch/agent_socket.h"
#include "launch/own_command.h"
#include "replication/replicated_log.h"
#include "runtime/process.h"
#include "runtime/shared_log_recovery.h"
#include "server/credential_files.h"
#include "server/loading_responder.h"
#include "util/log.h"
#include "util/text_file.h"
#include "wal/posix_file_system.h"

namespace slotkv {

ServedNode::ServedNode(NodeSettings settings, NodeResources resources, const ServerIo& io)
    : settings_(std::move(settings)),
      io_(io),
      resources_(std::move(resources)),
      requests_(settings_.data_directory),
      directory_(*resources_.file_system, resources_.data_path, *resources_.marker_store, io.log,
                 generate_random_seed()) {}

void ServedNode::attach_transports() {
  client_io_.emplace(io_.multiplexer);
  peer_port_ =
      &io_.peers.add_node(settings_.address.get_peer_endpoint(), std::move(resources_.peer_socket));
}

void ServedNode::detach_transports() {
  client_io_.reset();
  if (peer_port_ != nullptr) {
    io_.peers.remove_node(*std::exchange(peer_port_, nullptr));
    io_.peers.flush_messages();
  }
}

// The server's log can be on another file system than the data directory.
uint64_t ServedNode::read_free_disk_bytes() const {
  return std::min(read_available_bytes(settings_.data_directory),
                  read_available_bytes(io_.log.get_path()));
}

Status ServedNode::load_data() {
  // The data directory is locked by now, so this cannot replace the file of a running node.
  if (!settings_.pid_file.empty()) {
    SLOTKV_RETURN_IF_ERROR(write_pid_file(settings_.pid_file));
    has_pid_file_ = true;
  }
  const size_t max_client_count = io_.clients.get_max_connection_count();
  log_info("slotkv-server {} is starting: pid={} data-dir={}; descriptors allow {} clients",
           SLOTKV_VERSION, ::getpid(), settings_.data_directory, max_client_count);
  SLOTKV_RETURN_IF_ERROR(requests_.load_requests());
  settings_.profile.is_draining = requests_.get_drain_reason() != DrainReason::kNone;
  if (resources_.metrics_socket) {
    SLOTKV_ASSIGN_OR_RETURN(
        monitoring_, MonitoringEndpoint::start_endpoint(std::move(resources_.metrics_socket)));
  }
  SLOTKV_ASSIGN_OR_RETURN(
      const std::jthread responder_thread,
      LoadingResponder::start_thread(resources_.client_socket, io_.client_tls,
                                     max_client_count / read_process_usage().node_count));
  return load_node();
}

void ServedNode::retire_pid_file() {
  if (has_pid_file_.exchange(false)) {
    retire_process_file(settings_.pid_file);
  }
}

Status ServedNode::load_node() {
  const MonotonicTime start_time = read_monotonic_clock();
  const auto prefault_handler = std::bind_front(&NodeHost::request_prefault, &io_.host);
  // The second attempt follows a quarantine, and finds an empty directory.
  for (int attempt = 0; attempt < 2; ++attempt) {
    node_.emplace(settings_, NodeIo{*client_io_, *peer_port_, disk_, *this, prefault_handler, this},
                  read_clocks(), generate_random_seed());
    const Result<LoadOutcome> outcome =
        directory_.load_contents(node_->get_loader(), [this](SharedPartitionId id) {
          return recover_shared_partition(settings_.agent_directory, settings_.marker_directory,
                                          id);
        });
    if (!outcome) {
      return make_error("cannot load data directory {}: {}", settings_.data_directory,
                        outcome.get_error().message);
    }
    if (*outcome == LoadOutcome::kLoaded) {
      log_info("loaded data directory {} in {} ms", settings_.data_directory,
               (read_monotonic_clock() - start_time) / 1ms);
      return {};
    }
  }
  return make_error("data directory {} corrupts newly written files", settings_.data_directory);
}

void ServedNode::start_serving() {
  const LogScope scope(get_port());
  hosted_node_ = &io_.loop.add_node(*node_);
  phase_ = NodePhase::kServing;
  io_.disk.add_node(disk_, std::bind_front(&HostedNode::handle_disk_completion, hosted_node_));
  client_io_->start_links(*hosted_node_);
  start_status_ = open_ports();
  if (!start_status_) {
    return begin_stop();
  }
  log_info("listening on {} with port={} peer-port={}", settings_.bind_host, get_port(),
           settings_.address.peer_port);
  if (is_reload_requested_) {
    request_credential_reload();
  }
}

Status ServedNode::open_ports() {
  SLOTKV_RETURN_IF_ERROR(io_.peers.start_node(*peer_port_, *hosted_node_));
  SLOTKV_RETURN_IF_ERROR(
      io_.clients.add_listener(std::move(resources_.client_socket), *hosted_node_));
  return monitoring_ ? monitoring_->attach_event_loop(io_.poller, get_port()) : Status();
}

void ServedNode::begin_stop() {
  if (phase_ == NodePhase::kServing) {
    const LogScope scope(get_port());
    phase_ = NodePhase::kStopping;
    io_.host.record_stopping_node();
    hosted_node_->modify_node().begin_shutdown();
  }
}

void ServedNode::advance_stop() {
  if (hosted_node_ == nullptr || !node_->is_shutdown_complete()) {
    return;
  }
  const LogScope scope(get_port());
  io_.clients.remove_receiver(*hosted_node_);
  detach_transports();
  io_.disk.remove_node(disk_, [this](const Status& status) {
    if (!status) {
      const LogScope export_scope(get_port());
      log_warning("the latest writes remain in the log in {}: {}", io_.log.get_path(),
                  status.get_error().message);
    }
    stop_result_.set_value(start_status_);
  });
  io_.loop.remove_node(*std::exchange(hosted_node_, nullptr));
}

void ServedNode::request_credential_reload() {
  is_reload_requested_ = hosted_node_ == nullptr;
  if (hosted_node_ != nullptr) {
    const LogScope scope(get_port());
    hosted_node_->modify_node();
    std::ignore = reload_credentials();  // It logs the result.
  }
}

bool ServedNode::request_primary_role() {
  if (phase_ != NodePhase::kServing) {
    return false;
  }
  const LogScope scope(get_port());
  ReplicatedLog& log = hosted_node_->modify_node().get_services().log;
  return static_cast<bool>(log.transfer_leadership(log.get_node_id()));
}

void ServedNode::publish_monitoring_report() {
  if (hosted_node_ != nullptr && monitoring_) {
    monitoring_->publish_report(build_monitoring_report(hosted_node_->get_services()));
  }
}

Status ServedNode::store_drain_reason(DrainReason reason) {
  SLOTKV_RETURN_IF_ERROR(requests_.store_drain_reason(reason));
  disk_.request_directory_sync();
  return {};
}

Status ServedNode::request_restart(bool should_erase_data) {
  return io_.host.restart_node(
      get_port(), [&] { return should_erase_data ? requests_.store_erase_request() : Status(); });
}

Status ServedNode::reload_credentials() {
  NodeSettings settings = settings_;
  Status status = reload_credential_files(settings);
  if (status) {
    node_->replace_credentials(settings);
    io_.peers.replace_secrets(settings.cluster_secret, settings.accepted_secret);
  }
  log_credential_reload(status);
  return status;
}

Result<pid_t> ServedNode::find_agent_process() const {
  if (settings_.agent_directory.empty()) {
    return make_error("this node has no agent-dir");
  }
  return query_agent_process_id({.directory = settings_.agent_directory});
}

std::optional<std::filesystem::file_time_type> ServedNode::read_agent_start_time() const {
  std::error_code error;
  const std::filesystem::file_time_type start_time = std::filesystem::last_write_time(
      LocalAgent{.directory = settings_.agent_directory}.get_pid_path(), error);
  return settings_.agent_directory.empty() || error ? std::nullopt : std::optional(start_time);
}

std::string ServedNode::read_agent_run_id() const {
  const Result<pid_t> process_id = find_agent_process();
  const auto start_time = read_agent_start_time();
  return process_id && start_time
             ? format_text("{}-{:x}", *process_id,
                           static_cast<uint64_t>(start_time->time_since_epoch().count()))
             : "";
}

Duration ServedNode::read_agent_uptime() const {
  const auto now = std::filesystem::file_time_type::clock::now();
  return std::chrono::ceil<Duration>(now - read_agent_start_time().value_or(now));
}

Status ServedNode::restart_agent() {
  SLOTKV_RETURN_IF_ERROR(check_own_command());
  SLOTKV_ASSIGN_OR_RETURN(const pid_t process_id, find_agent_process());
  return ::kill(process_id, SIGUSR2) == 0 ? Status() : make_system_error("cannot signal the agent");
}

}  // namespace slotkv
