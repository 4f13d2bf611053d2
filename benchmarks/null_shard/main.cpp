// Measures the kernel's share of a shard: three threads that receive, replicate, log and answer
// fixed-size requests as the on-sale distributes them, without parsing or storing anything.
// Usage: slotkv-null-shard-bench DIRECTORY RATE CONNECTIONS_PER_NODE {fsync,replicated}

#include <fcntl.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <thread>

#include "runtime/poller.h"
#include "runtime/socket/tcp_socket.h"
#include "util/byte_size.h"
#include "util/random.h"
#include "wal/posix_file_system.h"

namespace slotkv {
namespace {

constexpr size_t kMessageBytes = 80;  // Of a request and of its reply. Half as much is logged.
constexpr double kPrimaryShare = 0.475;
constexpr size_t kBufferBytes = kMiB;
constexpr size_t kLogBytes = 32 * kMiB;
constexpr Duration kBatchInterval = 1ms;
constexpr Duration kSendInterval = 100us;
constexpr Duration kRunDuration = 2s;

struct NullNode {
  Poller poller = *Poller::create();
  std::vector<FileDescriptor> clients;
  std::vector<FileDescriptor> peers;
  std::unique_ptr<File> log;
  uint64_t log_offset = 0;
  bool should_sync = false;
  std::string buffer = std::string(kBufferBytes, 'x');
  std::vector<std::pair<size_t, size_t>> inputs;  // Client index and byte count.
  size_t answered_bytes = 0;

  size_t receive_requests() {
    size_t total_bytes = 0;
    for (const PollEvent& event : poller.wait_for_events(0us)) {
      const size_t byte_count = ::recv(clients[event.token.id].get(), buffer.data(), 64 * kKiB, 0);
      total_bytes += inputs.emplace_back(event.token.id, byte_count).second;
    }
    return total_bytes;
  }

  void send_replies() {
    for (const auto& [index, byte_count] : inputs) {
      answered_bytes += ::send(clients[index].get(), buffer.data(), byte_count, 0);
    }
    inputs.clear();
  }

  void write_log(size_t byte_count) {
    SLOTKV_CHECK(log->write_at(log_offset, {buffer.data(), byte_count}));
    SLOTKV_CHECK(!should_sync || log->sync_data());
    log_offset = (log_offset + byte_count) % (kLogBytes - kBufferBytes);
  }

  void run_primary(MonotonicTime end_time) {
    for (MonotonicTime now; (now = read_monotonic_clock()) < end_time;) {
      const size_t entry_bytes = std::min(receive_requests() / 2 + 1, kBufferBytes);
      for (const FileDescriptor& peer : peers) {
        ::send(peer.get(), buffer.data(), entry_bytes, 0);
      }
      write_log(entry_bytes);
      ::recv(peers[0].get(), buffer.data(), buffer.size(), 0);
      ::recv(peers[1].get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      send_replies();
      std::this_thread::sleep_for(now + kBatchInterval - read_monotonic_clock());
    }
    peers.clear();
  }

  // Serves its clients whenever the primary wakes it.
  void run_replica() {
    for (ssize_t size = 0; (size = ::recv(peers[0].get(), buffer.data(), buffer.size(), 0)) > 0;) {
      write_log(size);
      ::send(peers[0].get(), buffer.data(), kMessageBytes, MSG_NOSIGNAL);
      receive_requests();
      send_replies();
    }
  }
};

// Returns the two blocking ends of a loopback connection.
std::pair<FileDescriptor, FileDescriptor> create_connection() {
  SocketAddress address = *resolve_numeric_endpoint({"127.0.0.1", 0});
  const FileDescriptor listener = *bind_socket(address);
  ::listen(listener.get(), 1);
  ::getsockname(listener.get(), address.get_pointer(), &address.size);
  FileDescriptor socket = *start_connect(address);
  ::fcntl(socket.get(), F_SETFL, 0);
  ::fcntl(listener.get(), F_SETFL, 0);
  return {std::move(socket), FileDescriptor(::accept4(listener.get(), nullptr, nullptr, 0))};
}

void add_client(NullNode& node, FileDescriptor socket) {
  SLOTKV_CHECK(node.poller.add_descriptor(socket, {.id = node.clients.size()}, EPOLLIN));
  node.clients.push_back(std::move(socket));
}

// `generator` holds the client ends of all connections, ordered by node.
void generate_load(NullNode& generator, int64_t rate, const std::stop_token& stop_token) {
  Random random(1);
  const size_t connection_count = generator.clients.size() / 3;
  std::vector<size_t> due_bytes(generator.clients.size());
  const MonotonicTime start_time = read_monotonic_clock();
  for (int64_t sent_count = 0; !stop_token.stop_requested();) {
    const MonotonicTime now = read_monotonic_clock();
    for (; sent_count < rate * (now - start_time) / 1s; ++sent_count) {
      const size_t node_index = random.draw_boolean(kPrimaryShare) ? 0 : 1 + random.draw_below(2);
      due_bytes[node_index * connection_count + random.draw_below(connection_count)] +=
          kMessageBytes;
    }
    for (size_t index = 0; index < due_bytes.size(); ++index) {
      if (const size_t size = std::min(std::exchange(due_bytes[index], 0), kBufferBytes)) {
        ::send(generator.clients[index].get(), generator.buffer.data(), size, MSG_DONTWAIT);
      }
    }
    for (Duration timeout; (timeout = now + kSendInterval - read_monotonic_clock()) > 0us;) {
      if (!generator.poller.wait_for_events(timeout).empty()) {
        generator.receive_requests();
      }
    }
    generator.receive_requests();
    generator.inputs.clear();
  }
}

Duration read_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec / 1000 * 1us;
}

Status prepare_log(FileSystem& file_system, NullNode& node, bool should_sync) {
  const std::string name = "slotkv-null-shard-bench.tmp";
  node.should_sync = should_sync;
  SLOTKV_ASSIGN_OR_RETURN(
      node.log, file_system.open_file(name, {.should_create = true, .is_direct = should_sync}));
  for (size_t offset = 0; offset < kLogBytes; offset += kBufferBytes) {
    SLOTKV_RETURN_IF_ERROR(node.log->write_at(offset, node.buffer));
  }
  return file_system.remove_file(name);
}

Status run_benchmark(const std::string& directory, int64_t rate, size_t connection_count,
                     bool should_sync) {
  SLOTKV_ASSIGN_OR_RETURN(const auto file_system, open_posix_file_system(directory));
  std::array<NullNode, 3> nodes;
  NullNode& primary = nodes.front();
  NullNode generator;
  for (NullNode& node : nodes) {
    SLOTKV_RETURN_IF_ERROR(prepare_log(*file_system, node, should_sync));
    while (node.clients.size() < connection_count) {
      auto [client_end, server_end] = create_connection();
      add_client(generator, std::move(client_end));
      add_client(node, std::move(server_end));
    }
    if (&node != &primary) {
      std::tie(primary.peers.emplace_back(), node.peers.emplace_back()) = create_connection();
    }
  }

  const std::jthread generator_thread(
      [&](const std::stop_token& stop_token) { generate_load(generator, rate, stop_token); });
  std::atomic<int64_t> cpu_us = 0;
  std::vector<std::jthread> threads;
  threads.reserve(nodes.size());
  for (NullNode& node : nodes) {
    threads.emplace_back([&] {
      &node == &primary ? node.run_primary(read_monotonic_clock() + kRunDuration)
                        : node.run_replica();
      cpu_us += read_thread_cpu_time() / 1us;
    });
  }
  threads.clear();
  const size_t operation_count =
      (nodes[0].answered_bytes + nodes[1].answered_bytes + nodes[2].answered_bytes) / kMessageBytes;
  std::puts(format_text("operations_per_second={} operations_per_cpu_second={}",
                        operation_count * 1s / kRunDuration,
                        operation_count * 1s / Duration(cpu_us.load()))
                .c_str());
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
  const slotkv::Status status = slotkv::run_command({argv, argv + argc});
  if (!status) {
    std::fprintf(stderr, "%s\n", status.get_error().message.c_str());
  }
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}
