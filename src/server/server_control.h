#pragma once

#include "config/node_settings.h"
#include "node/node.h"
#include "runtime/network/peer_transport.h"
#include "runtime/poller.h"
#include "util/process_control.h"

namespace slotkv {

// The ID of the EventSource::kSignal events of a ServerControl.
inline constexpr uint64_t kControlEventId = 1;

// Implements an admin's requests to a server process. Those that outlast the process are files in
// its data directory.
class ServerControl final : public ProcessControl {
 public:
  explicit ServerControl(NodeSettings settings);

  // Completes the requests of the previous process. The data directory must be locked.
  Status load_requests();
  // From then on, each request for the event loop causes an event.
  Status attach_event_loop(Poller& poller, Node& node, PeerTransport& peers);
  void handle_event();
  // Makes the event loop call reload_credentials. Any thread may call it.
  void request_reload();
  // Whether the stopped process is to replace itself. An agent forks its nodes again instead, so
  // that they keep sharing one address layout.
  bool should_execute_again() const { return is_restart_requested_ && !is_agent_notified_; }

  bool is_data_directory_deleted() const override;
  DrainReason get_drain_reason() const override { return drain_reason_; }
  Status store_drain_reason(DrainReason reason) override;
  Status request_restart(bool should_erase_data) override;
  std::string read_agent_run_id() const override;
  Status restart_agent() override;
  Status reload_credentials() override;

 private:
  std::string get_file_path(std::string_view name) const;
  Status erase_data() const;
  Result<pid_t> find_agent_process() const;
  bool notify_supervising_agent() const;

  NodeSettings settings_;
  FileDescriptor event_;
  Node* node_ = nullptr;
  PeerTransport* peers_ = nullptr;
  std::atomic<bool> is_reload_requested_ = false;
  DrainReason drain_reason_ = DrainReason::kNone;
  bool is_restart_requested_ = false;
  bool is_agent_notified_ = false;
};

}  // namespace slotkv
