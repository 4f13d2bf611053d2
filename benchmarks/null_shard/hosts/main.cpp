// Measures the kernel's share of three hosts with agents. Each node and agent is a process with the
// wake-ups, packets and syncs of the real one. The first 3 * CORES_PER_HOST permitted cores run
// them, and the others run the clients.
// Usage: slotkv-null-hosts-bench DIRECTORY SHARDS CONNECTIONS_PER_NODE CORES_PER_HOST

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <csignal>
#include <functional>
#include <list>
#include <thread>

#include "null_shard/null_node.h"
#include "runtime/cpu_control.h"
#include "runtime/shared_memory.h"
#include "runtime/socket/tcp_socket.h"
#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

constexpr size_t kHostCount = 3;
constexpr int64_t kShardRate = 12'500;
constexpr Duration kTickInterval = 2ms;

struct alignas(64) HostCounters {
  std::atomic<size_t> running_count;
  std::atomic<size_t> entry_bytes;
  std::atomic<size_t> answered_bytes;
};

struct Event {
  void send_signal() const { ::eventfd_write(descriptor.get(), 1); }
  void wait_for_signal() const {
    eventfd_t count = 0;
    ::eventfd_read(descriptor.get(), &count);
  }

  FileDescriptor descriptor{::eventfd(0, 0)};
};

struct TickedNode : NullNode {
  Event wakeup;
};

struct NullHost {
  void run_nodes(const std::list<TickedNode>& nodes) const {
    counters->running_count = nodes.size();
    for (const TickedNode& node : nodes) {
      node.wakeup.send_signal();
    }
    agent.wakeup.wait_for_signal();
  }

  // Returns the bytes received.
  size_t exchange_bundles(size_t byte_count) {
    for (const FileDescriptor& peer : agent.peers) {
      std::memcpy(agent.buffer.data(), &byte_count, sizeof(byte_count));
      ::send(peer.get(), agent.buffer.data(), sizeof(byte_count) + byte_count, MSG_NOSIGNAL);
    }
    size_t total_bytes = 0;
    for (const FileDescriptor& peer : agent.peers) {
      ::recv(peer.get(), &byte_count, sizeof(byte_count), MSG_WAITALL);
      ::recv(peer.get(), agent.buffer.data(), byte_count, MSG_WAITALL);
      total_bytes += byte_count;
    }
    return total_bytes;
  }

  void run_agent_tick() {
    std::this_thread::sleep_for(kTickInterval -
                                read_monotonic_clock().time_since_epoch() % kTickInterval);
    run_nodes(primaries);
    const size_t entry_bytes = std::min(counters->entry_bytes.exchange(0) + 1, 64 * kKiB);
    const size_t received_bytes = exchange_bundles(entry_bytes);
    run_nodes(replicas);
    agent.write_log(entry_bytes + received_bytes);
    exchange_bundles(primaries.size() * kMessageBytes);
    run_nodes(primaries);
  }

  void finish_phase() const {
    if (--counters->running_count == 0) {
      agent.wakeup.send_signal();
    }
  }

  void run_node_tick(TickedNode& node, bool is_primary) const {
    node.wakeup.wait_for_signal();
    const size_t request_bytes = node.receive_requests();
    if (is_primary) {
      counters->entry_bytes += request_bytes / 2;
      finish_phase();
      node.wakeup.wait_for_signal();
    }
    node.send_replies();
    counters->answered_bytes += std::exchange(node.answered_bytes, 0);
    finish_phase();
  }

  HostCounters* counters = nullptr;  // In shared memory.
  TickedNode agent;
  std::list<TickedNode> primaries;
  std::list<TickedNode> replicas;
};

pid_t start_process(size_t core, const std::function<void()>& run_tick) {
  const pid_t process_id = ::fork();
  SLOTKV_CHECK(process_id >= 0);
  if (process_id == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    CoreConfinement().confine_thread(CoreSet(1) << core);
    for (;;) {
      run_tick();
    }
  }
  return process_id;
}

void start_host(NullHost& host, std::span<const size_t> cores, std::vector<pid_t>& process_ids) {
  const auto add_process = [&](const std::function<void()>& run_tick) {
    process_ids.push_back(start_process(cores[process_ids.size() % cores.size()], run_tick));
  };
  for (std::list<TickedNode>* nodes : {&host.primaries, &host.replicas}) {
    for (TickedNode& node : *nodes) {
      add_process([&] { host.run_node_tick(node, nodes == &host.primaries); });
    }
  }
  add_process([&] { host.run_agent_tick(); });
}

// Returns their CPU time.
Duration stop_processes(std::span<const pid_t> process_ids) {
  Duration cpu_time{};
  for (const pid_t process_id : process_ids) {
    clockid_t clock_id{};
    ::clock_getcpuclockid(process_id, &clock_id);
    cpu_time += read_cpu_time(clock_id);
    ::kill(process_id, SIGKILL);
  }
  while (::wait(nullptr) > 0) {
  }
  return cpu_time;
}

void run_hosts(std::span<NullHost> hosts, std::span<NullNode> generators,
               std::span<const size_t> server_cores) {
  std::vector<pid_t> process_ids;
  const size_t core_count = server_cores.size() / kHostCount;
  for (size_t index = 0; index < kHostCount; ++index) {
    start_host(hosts[index], server_cores.subspan(index * core_count, core_count), process_ids);
  }
  std::vector<std::jthread> threads;
  threads.reserve(generators.size());
  for (NullNode& generator : generators) {
    threads.emplace_back([&](const std::stop_token& stop_token) {
      CoreConfinement().confine_thread(~CoreSet() << (server_cores.back() + 1));
      generate_load(generator, kShardRate, stop_token);
    });
  }
  std::this_thread::sleep_for(kRunDuration);
  const Duration cpu_time = stop_processes(process_ids);
  size_t answered_bytes = 0;
  for (const NullHost& host : hosts) {
    answered_bytes += host.counters->answered_bytes;
  }
  print_result(answered_bytes, cpu_time);
}

Status run_benchmark(const std::string& directory, size_t shard_count, size_t connection_count,
                     size_t cores_per_host) {
  const CoreSet permitted_cores = CoreConfinement().read_permitted_cores();
  if (permitted_cores.count() <= kHostCount * cores_per_host) {
    return make_error("CORES_PER_HOST={} leaves none of the {} cores for the clients",
                      cores_per_host, permitted_cores.count());
  }
  std::vector<size_t> server_cores;
  for (size_t core = 0; server_cores.size() < kHostCount * cores_per_host; ++core) {
    if (permitted_cores[core]) {
      server_cores.push_back(core);
    }
  }
  SLOTKV_ASSIGN_OR_RETURN(const auto file_system, open_posix_file_system(directory));
  SLOTKV_ASSIGN_OR_RETURN(const FileDescriptor file,
                          create_shared_memory(kHostCount * sizeof(HostCounters)));
  SLOTKV_ASSIGN_OR_RETURN(const MemoryMapping memory, map_shared_memory(file));
  std::array<NullHost, kHostCount> hosts;
  for (size_t index = 0; index < kHostCount; ++index) {
    hosts[index].counters = static_cast<HostCounters*>(memory.get()) + index;
    SLOTKV_RETURN_IF_ERROR(hosts[index].agent.prepare_log(*file_system, /*is_durable=*/true));
    connect_peers(hosts[index].agent, hosts[(index + 1) % kHostCount].agent);
  }
  std::vector<NullNode> generators(shard_count);
  for (size_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    for (size_t member_index = 0; member_index < kHostCount; ++member_index) {
      NullHost& host = hosts[(shard_index + member_index) % kHostCount];
      connect_clients(generators[shard_index],
                      (member_index == 0 ? host.primaries : host.replicas).emplace_back(),
                      connection_count);
    }
  }
  run_hosts(hosts, generators, server_cores);
  return {};
}

Status run_command(std::span<char*> arguments) {
  if (arguments.size() == 5) {
    const int64_t shard_count = parse_int64(arguments[2]).value_or(0);
    const int64_t connection_count = parse_int64(arguments[3]).value_or(0);
    const int64_t cores_per_host = parse_int64(arguments[4]).value_or(0);
    if (std::cmp_greater_equal(shard_count, kHostCount) && connection_count > 0 &&
        cores_per_host > 0) {
      raise_descriptor_limit();
      return run_benchmark(arguments[1], shard_count, connection_count, cores_per_host);
    }
  }
  return Error{
      "usage: slotkv-null-hosts-bench DIRECTORY SHARDS CONNECTIONS_PER_NODE CORES_PER_HOST, with "
      "at least 3 shards"};
}

}  // namespace
}  // namespace slotkv

int main(int argc, char** argv) {
  return slotkv::report_status(slotkv::run_command({argv, argv + argc}));
}
