#pragma once

#include <optional>

#include "clients/link_multiplexer.h"
#include "node/event_loop.h"
#include "runtime/cpu_control.h"
#include "runtime/disk_threads.h"
#include "runtime/memory_prefaulter.h"
#include "runtime/network/client_transport.h"
#include "runtime/network/peer_transport.h"
#include "runtime/process.h"
#include "server/monitoring_endpoint.h"
#include "server/server_control.h"
#include "server/server_resources.h"
#include "wal/disk_scheduler.h"

namespace slotkv {

// Connects a Node to sockets, a disk, clocks and signals, and runs its event loop.
class Server final : private LoopHost, private ProcessMonitor {
 public:
  Server(NodeSettings settings, ServerResources resources, ServerControl& control);

  // Loads the data directory, and serves until SIGTERM, SIGINT or `control` has stopped the node. A
  // second signal ends it at once.
  Status run_until_stopped();

 private:
  Status load_node();
  Status start_serving();
  // Returns whether the poll has covered the clients.
  bool wait_for_events();
  Duration prepare_poll(MonotonicTime now, MonotonicTime deadline);

  ProcessUsage read_process_usage() override { return slotkv::read_process_usage(); }
  MonotonicTime read_time() override { return read_monotonic_clock(); }
  ClockReading read_clocks() override { return slotkv::read_clocks(); }
  Duration read_loop_cpu_time() override { return read_cpu_time(CLOCK_THREAD_CPUTIME_ID); }
  Duration read_tick_clock() override {
    return std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
  }
  void deliver_disk_completions() override { disk_threads_.deliver_completions(); }
  void deliver_peer_events(MonotonicTime now) override { peers_.handle_events(events_, now); }
  void deliver_client_events(MonotonicTime now) override;
  void flush_client_output(const TickSchedule& schedule) override {
    multiplexer_.flush_output(schedule, read_monotonic_clock());
  }
  void start_log_write() override { disk_scheduler_.start_log_write(); }
  void flush_peer_messages() override { peers_.flush_messages(); }

  NodeSettings settings_;  // As of the start. The node has the current ones.
  ServerControl& control_;
  Poller poller_;
  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<MarkerStore> marker_store_;
  CommonLog log_;
  DataDirectory directory_;
  NodeDiskQueue disk_{directory_};
  DiskScheduler disk_scheduler_{log_, disk_threads_};
  DiskThreads disk_threads_;
  ClientTransport clients_;
  LinkMultiplexer multiplexer_{clients_, std::bind_front(&ClientTransport::set_receiver, &clients_),
                               generate_random_seed()};
  MultiplexedClientIo client_io_{multiplexer_};
  PeerTransport peers_;
  PeerPort& peer_port_;
  MemoryPrefaulter prefaulter_;
  std::optional<Node> node_;
  EventLoop loop_{*this, settings_};
  HostedNode* hosted_node_ = nullptr;
  std::jthread watchdog_;
  TlsContext client_tls_;
  FileDescriptor client_socket_;
  FileDescriptor metrics_socket_;                   // Until `monitoring_` takes it.
  std::unique_ptr<MonitoringEndpoint> monitoring_;  // Null without metrics-port.
  std::span<const PollEvent> events_;               // Of the last poll.
};

}  // namespace slotkv
