// Measures the kernel's share of a shard: three threads that receive, replicate, log and answer
// fixed-size requests as the on-sale distributes them, without parsing or storing anything.
// Usage: slotkv-null-shard-bench DIRECTORY RATE CONNECTIONS_PER_NODE {fsync,replicated}

#include <array>
#include <atomic>
#include <thread>

#include "null_shard/null_node.h"
#include "runtime/cpu_control.h"
#include "runtime/socket/tcp_socket.h"
#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

constexpr Duration kBatchInterval = 1ms;

void run_primary(NullNode& node, MonotonicTime end_time) {
  for (MonotonicTime now; (now = read_monotonic_clock()) < end_time;) {
    const size_t entry_bytes = std::min(node.receive_requests() / 2 + 1, kBufferBytes);
    for (const FileDescriptor& peer : node.peers) {
      ::send(peer.get(), node.buffer.data(), entry_bytes, 0);
    }
    node.write_log(entry_bytes);
    ::recv(node.peers[0].get(), node.buffer.data(), node.buffer.size(), 0);
    ::recv(node.peers[1].get(), node.buffer.data(), node.buffer.size(), MSG_DONTWAIT);
    node.send_replies();
    std::this_thread::sleep_for(now + kBatchInterval - read_monotonic_clock());
  }
  node.peers.clear();
}

// Serves its clients whenever the primary wakes it.
void run_replica(NullNode& node) {
  for (ssize_t size = 0;
       (size = ::recv(node.peers[0].get(), node.buffer.data(), node.buffer.size(), 0)) > 0;) {
    node.write_log(size);
    ::send(node.peers[0].get(), node.buffer.data(), kMessageBytes, MSG_NOSIGNAL);
    node.receive_requests();
    node.send_replies();
  }
}

Status run_benchmark(const std::string& directory, int64_t rate, size_t connection_count,
                     bool should_sync) {
  SLOTKV_ASSIGN_OR_RETURN(const auto file_system, open_posix_file_system(directory));
  std::array<NullNode, 3> nodes;
  NullNode& primary = nodes.front();
  NullNode generator;
  for (NullNode& node : nodes) {
    SLOTKV_RETURN_IF_ERROR(node.prepare_log(*file_system, should_sync));
    connect_clients(generator, node, connection_count);
    if (&node != &primary) {
      connect_peers(primary, node);
    }
  }

  const std::jthread generator_thread(
      [&](const std::stop_token& stop_token) { generate_load(generator, rate, stop_token); });
  std::atomic<int64_t> cpu_us = 0;
  std::vector<std::jthread> threads;
  threads.reserve(nodes.size());
  for (NullNode& node : nodes) {
    threads.emplace_back([&] {
      &node == &primary ? run_primary(node, read_monotonic_clock() + kRunDuration)
                        : run_replica(node);
      cpu_us += read_cpu_time(CLOCK_THREAD_CPUTIME_ID) / 1us;
    });
  }
  threads.clear();
  print_result(nodes[0].answered_bytes + nodes[1].answered_bytes + nodes[2].answered_bytes,
               Duration(cpu_us.load()));
  return {};
}

Status run_command(std::span<char*> arguments) {
  if (arguments.size() == 5) {
    const int64_t rate = parse_int64(arguments[2]).value_or(0);
    const int64_t connection_count = parse_int64(arguments[3]).value_or(0);
    const std::string_view durability = arguments[4];
    if (rate > 0 && connection_count > 0 && (durability == "fsync" || durability == "replicated")) {
      raise_descriptor_limit();
      return run_benchmark(arguments[1], rate, connection_count, durability == "fsync");
    }
  }
  return Error{
      "usage: slotkv-null-shard-bench DIRECTORY RATE CONNECTIONS_PER_NODE {fsync,replicated}"};
}

}  // namespace
}  // namespace slotkv

int main(int argc, char** argv) {
  return slotkv::report_status(slotkv::run_command({argv, argv + argc}));
}
