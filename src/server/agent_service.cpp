#include "server/agent_service.h"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include "runtime/agent/partition_recovery.h"
#include "runtime/process.h"
#include "runtime/time_slice.h"
#include "util/serialization.h"
#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

constexpr Duration kLoadSampleInterval = 200ms;
// A third each for the partitions of attached nodes, those of absent nodes, and new batches.
constexpr uint64_t kFileBytesPerNode = 3 * kMaxSharedPartitionBytes;

Duration read_wall_time() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

// A node that recovers its partition without an agent holds the lock for a moment.
Result<std::unique_ptr<FileSystem>> lock_directory(const std::string& directory) {
  const MonotonicTime deadline = read_monotonic_clock() + 2s;
  Result<std::unique_ptr<FileSystem>> file_system = open_posix_file_system(directory);
  while (!file_system && !connect_in_directory(directory) && read_monotonic_clock() < deadline) {
    std::this_thread::sleep_for(5ms);
    file_system = open_posix_file_system(directory);
  }
  return file_system;
}

}  // namespace

struct AgentService::Resources {
  Poller poller;
  ServerTlsContexts tls;
  std::unique_ptr<FileSystem> file_system;
  std::unique_ptr<MarkerStore> marker_store;
  SharedLogContents log_contents;
  FileDescriptor peer_socket;
  Endpoint endpoint;
  FileDescriptor listener;
  FileDescriptor host_memory_file;
  MemoryMapping host_memory;
};

Result<std::unique_ptr<AgentService>> AgentService::open_service(const NodeSettings& settings,
                                                                 size_t node_count) {
  raise_descriptor_limit();
  SLOTKV_ASSIGN_OR_RETURN(Poller poller, Poller::create(EventSource::kPeerLink));
  Resources resources{std::move(poller)};
  SLOTKV_ASSIGN_OR_RETURN(resources.tls, load_tls_contexts(settings));
  SLOTKV_ASSIGN_OR_RETURN(resources.file_system, lock_directory(settings.agent_directory));
  SLOTKV_ASSIGN_OR_RETURN(resources.marker_store, open_shared_log_marker(settings.marker_directory,
                                                                         settings.agent_directory));
  SLOTKV_ASSIGN_OR_RETURN(resources.log_contents,
                          load_shared_log(*resources.file_system, *resources.marker_store));
  SLOTKV_ASSIGN_OR_RETURN(SocketAddress address,
                          resolve_numeric_endpoint({settings.bind_host, settings.agent_port}));
  SLOTKV_ASSIGN_OR_RETURN(resources.peer_socket, bind_socket(address));
  ::getsockname(resources.peer_socket.get(), address.get_pointer(), &address.size);
  resources.endpoint = {settings.address.host, to_endpoint(address).port};
  SLOTKV_ASSIGN_OR_RETURN(resources.listener, listen_in_directory(settings.agent_directory));
  SLOTKV_ASSIGN_OR_RETURN(resources.host_memory_file, create_shared_memory(sizeof(HostMemory)));
  SLOTKV_ASSIGN_OR_RETURN(resources.host_memory, map_shared_memory(resources.host_memory_file));

  std::unique_ptr<AgentService> service(
      new AgentService(settings, node_count, std::move(resources)));
  SLOTKV_RETURN_IF_ERROR(service->agents_.start_listening());
  SLOTKV_RETURN_IF_ERROR(service->listener_.start_listening());
  SLOTKV_RETURN_IF_ERROR(
      service->poller_.add_descriptor(service->event_, {EventSource::kWakeup}, EPOLLIN | EPOLLET));
  SLOTKV_RETURN_IF_ERROR(
      service->poller_.add_descriptor(service->timer_, {EventSource::kTimer}, EPOLLIN | EPOLLET));
  SLOTKV_ASSIGN_OR_RETURN(
      service->relay_listener_,
      RelayListener::open_listener(settings, service->tls_.clients, service->agent_.get_relay()));
  return service;
}

AgentService::AgentService(const NodeSettings& settings, size_t node_count, Resources resources)
    : durability_(settings.durability),
      node_count_(node_count),
      endpoint_(resources.endpoint),
      tls_(std::move(resources.tls)),
      poller_(std::move(resources.poller)),
      file_system_(std::move(resources.file_system)),
      marker_store_(std::move(resources.marker_store)),
      listener_(poller_, EventSource::kAgentSocket, std::move(resources.listener)),
      event_(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)),
      host_memory_file_(std::move(resources.host_memory_file)),
      host_memory_(std::move(resources.host_memory)),
      agents_(poller_, std::move(resources.peer_socket),
              {{endpoint_, settings.cluster_secret, kLatestFormatVersion, settings.accepted_secret},
               tls_.accepted_peers,
               tls_.dialed_peers}),
      device_(settings.agent_directory, settings.durability, event_),
      log_(std::move(resources.log_contents), device_, *marker_store_,
           node_count * kFileBytesPerNode, generate_random_seed()),
      agent_(*static_cast<HostMemory*>(host_memory_.get()), log_, agents_, *this,
             2 * settings.batch_interval),
      core_allocator_(generate_random_seed()) {}

void AgentService::run_until_stopped(const std::stop_token& stop_token) {
  request_time_slice(kAgentTimeSlice);
  const std::stop_callback wake_on_stop(stop_token, [this] { ::eventfd_write(event_.get(), 1); });
  while (!stop_token.stop_requested()) {
    run_iteration();
  }
}

void AgentService::run_iteration() {
  const MonotonicTime wakeup =
      std::min({agent_.prepare_to_sleep(), agents_.get_next_wakeup(), listener_.get_next_wakeup(),
                sample_time_ + 2 * kLoadSampleInterval});
  if (wakeup > now_) {
    set_timer(wakeup);
  }
  const std::span<const PollEvent> events =
      poller_.wait_for_events(wakeup > now_ ? Duration::max() : Duration{},
                              agent_.awaits_bundles() ? PollScope::kAll : PollScope::kUrgent);
  now_ = read_monotonic_clock();
  listener_.run_timers(now_);
  agents_.handle_events(events, now_, *this);
  for (const PollEvent& event : events) {
    if (event.token.source == EventSource::kAgentSocket) [[unlikely]] {
      event.token.id == 0 ? accept_nodes() : handle_node_socket(event.token.id);
    } else if (event.token.source == EventSource::kTimer) {
      timer_time_ = {};  // Its clock may run faster.
    }
  }
  if (agent_.is_tick_due(now_)) {
    relay_listener_->read_connections(now_);
    now_ = read_monotonic_clock();
  }
  agent_.run_iteration(now_, read_wall_time());
  agents_.flush_messages();
  agent_.flush_proxy_output();
  if (now_ - sample_time_ >= kLoadSampleInterval && agent_.is_between_ticks()) [[unlikely]] {
    sample_load(now_);
  }
}

// Unlike the timeout of a poll, this stays armed across the several polls of one tick.
void AgentService::set_timer(MonotonicTime time) {
  if (std::exchange(timer_time_, time) != time) {
    const Duration delay = std::max<Duration>(time - read_monotonic_clock() + 1us, 1us);
    const itimerspec expiry{.it_value = {.tv_sec = delay / 1s, .tv_nsec = delay % 1s / 1ns}};
    ::timerfd_settime(timer_.get(), 0, &expiry, nullptr);
  }
}

void AgentService::accept_nodes() {
  listener_.accept_connections(now_, [this](AcceptedSocket accepted) {
    if (poller_.add_descriptor(accepted.socket, {EventSource::kAgentSocket, ++last_connection_id_},
                               EPOLLIN)) {
      connections_[last_connection_id_].socket = std::move(accepted.socket);
    }
  });
}

void AgentService::handle_node_socket(uint64_t connection_id) {
  const auto position = connections_.find(connection_id);
  const std::optional<Packet> packet =
      position == connections_.end() ? std::nullopt : receive_packet(position->second.socket);
  if (!packet) {
    return;
  }
  NodeConnection& connection = position->second;
  if (connection.port != 0) {
    return agent_.detach_node(connection.port);
  }
  if (const std::optional<AgentRequest> request = decode_value<AgentRequest>(packet->bytes)) {
    const Status status = request->recovered_partition_id
                              ? send_partition(connection.socket, request->recovered_partition_id)
                              : attach_node(connection, *request);
    if (!status) {
      warnings_.write_warning(now_, format_text("cannot serve the node with peer-port={}: {}",
                                                request->peer_port, status.get_error().message));
    }
  }
  if (connection.port == 0) {
    connections_.erase(position);
  }
}

Status AgentService::attach_node(NodeConnection& connection, const AgentRequest& request) {
  if (request.layout_version != kAgentLayoutVersion || request.durability != durability_ ||
      request.peer_port == 0) {
    return make_error("it has another release or durability than the agent");
  }
  // The connection of an earlier process ends soon, and the node tries again.
  if (attached_.contains(request.peer_port)) {
    return make_error("another node of this agent has the same peer-port");
  }
  if (attached_.size() >= node_count_) {
    return make_error("the agent already has its {} nodes", node_count_);
  }
  SLOTKV_ASSIGN_OR_RETURN(const FileDescriptor memory_file,
                          create_shared_memory(sizeof(NodeMemory)));
  SLOTKV_ASSIGN_OR_RETURN(connection.memory, map_shared_memory(memory_file));
  connection.event = FileDescriptor(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  SLOTKV_RETURN_IF_ERROR(send_packet(
      connection.socket, encode_value(endpoint_),
      {{host_memory_file_.get(), memory_file.get(), event_.get(), connection.event.get()}}));
  connection.port = request.peer_port;
  attached_[connection.port] = &connection;
  agent_.attach_node(connection.port, *static_cast<NodeMemory*>(connection.memory.get()));
  return {};
}

Status AgentService::send_partition(const FileDescriptor& socket, SharedPartitionId id) {
  const SharedPartition* partition = agent_.recover_partition(id);
  const std::string_view bytes = partition != nullptr ? partition->bytes.get_view() : "";
  SLOTKV_ASSIGN_OR_RETURN(const FileDescriptor file, create_shared_memory(bytes.size() + 1));
  SLOTKV_ASSIGN_OR_RETURN(const MemoryMapping memory, map_shared_memory(file));
  bytes.copy(static_cast<char*>(memory.get()), bytes.size());
  const SharedPartitionState state = partition == nullptr     ? SharedPartitionState::kMissing
                                     : partition->is_verified ? SharedPartitionState::kVerified
                                                              : SharedPartitionState::kUnverified;
  return send_packet(socket, encode_value(state), {{file.get()}});
}

void AgentService::sample_load(MonotonicTime now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(sample_time_, now);
  const ProcessUsage old_usage = std::exchange(usage_, read_process_usage());
  const Duration user_time = usage_.user_cpu_time - old_usage.user_cpu_time;
  const Duration system_time = usage_.system_cpu_time - old_usage.system_cpu_time;
  agent_.distribute_cpu_time(user_time, system_time);
  const double own_load = (user_time + system_time) / elapsed + agent_.sum_node_loads();

  const std::vector<Duration> old_idle_times = std::exchange(
      core_idle_times_, agent_.is_ticking() ? read_core_idle_times() : std::vector<Duration>());
  std::vector<double> core_loads(std::min(old_idle_times.size(), core_idle_times_.size()));
  for (size_t core = 0; core < core_loads.size(); ++core) {
    core_loads[core] = 1 - (core_idle_times_[core] - old_idle_times[core]) / elapsed;
  }
  const CoreSet& cores =
      core_allocator_.select_cores(confinement_.read_permitted_cores(), core_loads, own_load);
  agent_.assign_node_cores(cores);
  if (std::exchange(shared_cores_, cores) != cores) {
    confinement_.confine_thread(cores);
  }
}

void AgentService::wake_node(uint16_t port) { ::eventfd_write(attached_.at(port)->event.get(), 1); }

void AgentService::disconnect_node(uint16_t port) {
  attached_.erase(port);
  std::erase_if(connections_, [&](const auto& entry) { return entry.second.port == port; });
}

void AgentService::handle_peer_message(const Endpoint& /*sender*/, PeerChannel /*channel*/,
                                       std::string_view message) {
  agent_.handle_bundle(message, now_);
}

}  // namespace slotkv
