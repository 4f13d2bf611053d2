#pragma once

#include <map>

#include "runtime/cpu_control.h"
#include "runtime/disk_threads.h"
#include "runtime/memory_prefaulter.h"
#include "server/loop_task_queue.h"
#include "server/served_node.h"
#include "server/usage_divider.h"
#include "wal/disk_ledger.h"

namespace slotkv {

struct ServerOptions {
  NodeSettings settings;  // Only the process-wide ones count.
  std::string pid_file;
  std::shared_ptr<FileSystem> log_directory;  // Locked.
  std::string log_path;                       // Canonical.
  // Checks that a node can start again in this process. If it is empty, the restart of a node
  // replaces the process.
  std::function<Status(uint16_t port)> check_node_restart;
};

// One process with one event loop, which serves any number of nodes. Each node also has a thread of
// its own, which loads and frees it while the others serve.
class Server final : private LoopHost, private NodeHost {
 public:
  Server(ServerOptions options, ServerResources resources);

  // Call it before any other function. The calling thread becomes the event loop.
  Status initialize_loop();
  // Serves until SIGTERM, SIGINT, request_stop or an admin's restart has stopped all nodes. It does
  // not wait for those that are loading. A second signal ends the process at once.
  void run_until_stopped();
  bool is_restart_requested() const { return is_restart_requested_; }

  // The rest is for other threads.

  // Loads and serves one node, until `stop_token`, an admin or the server stops it. Logs a failure.
  Status run_node(NodeSettings settings, NodeResources resources,
                  const std::stop_token& stop_token);
  ServerReport collect_report();
  // Has the effect of CLUSTER FAILOVER on the node on `port`. Returns whether it is accepted.
  bool request_primary_role(uint16_t port);
  // Reloads the credentials of all nodes and the TLS certificates.
  void reload_files();
  void request_stop();
  bool is_stopping() const { return is_stopping_; }

 private:
  Status serve_node(ServedNode& node, const std::stop_token& stop_token);
  void stop_node_later(uint16_t port);
  void stop_nodes(std::string_view cause);
  void advance_stops();
  bool check_finished();

  // Returns whether the poll has covered the clients.
  bool wait_for_events();
  Duration prepare_poll(MonotonicTime now, MonotonicTime deadline);

  ClockReading read_clocks() override { return slotkv::read_clocks(); }
  Duration read_loop_cpu_time() override { return read_cpu_time(CLOCK_THREAD_CPUTIME_ID); }
  Duration read_tick_clock() override {
    return std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
  }
  bool deliver_disk_completions() override { return disk_threads_.deliver_completions(); }
  void deliver_peer_events(MonotonicTime now) override { peers_.handle_events(events_, now); }
  void deliver_client_events(MonotonicTime now) override;
  void flush_client_output(const TickSchedule& schedule) override {
    multiplexer_.flush_output(schedule, read_monotonic_clock());
  }
  bool start_log_write() override { return disk_scheduler_.start_log_write(); }
  void flush_peer_messages() override { peers_.flush_messages(); }

  ProcessUsage read_usage_share(uint16_t port) override;
  void request_prefault(std::span<char> range) override { prefaulter_.request_prefault(range); }
  void record_stopping_node() override { may_have_stopping_node_ = true; }
  Status restart_node(uint16_t port, const std::function<Status()>& prepare_restart) override;
  Status restart_server(const NodeCheck& check_node) override;

  const ServerOptions options_;
  const uint64_t run_id_;
  Poller poller_;
  ServerTlsContexts tls_;
  ClientTransport clients_;
  LinkMultiplexer multiplexer_{clients_, std::bind_front(&ClientTransport::set_receiver, &clients_),
                               run_id_};
  PeerTransport peers_;
  CommonLog log_;
  DiskLedger disk_ledger_{options_.settings.marker_directory, options_.log_path};
  DiskScheduler disk_scheduler_{log_, disk_threads_, [this](const DiskDemand& demand) {
                                  return disk_ledger_.exchange_demand(demand,
                                                                      read_monotonic_clock());
                                }};
  DiskThreads disk_threads_;
  MemoryPrefaulter prefaulter_;
  EventLoop loop_{*this, options_.settings};
  LoopTaskQueue tasks_;
  UsageDivider usage_divider_;
  std::map<uint16_t, ServedNode*> nodes_;  // By client port. Their threads own them.
  std::atomic<bool> is_stopping_ = false;
  bool is_restart_requested_ = false;
  bool may_have_stopping_node_ = false;
  MonotonicTime exit_deadline_ = MonotonicTime::max();
  std::span<const PollEvent> events_;  // Of the last poll.
  std::jthread watchdog_;
};

}  // namespace slotkv
