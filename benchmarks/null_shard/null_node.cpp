#include "null_shard/null_node.h"

#include <fcntl.h>

#include <cstdio>

#include "runtime/socket/tcp_socket.h"
#include "util/random.h"

namespace slotkv {
namespace {

constexpr double kPrimaryShare = 0.475;
constexpr size_t kLogBytes = 32 * kMiB;
constexpr Duration kSendInterval = 100us;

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

}  // namespace

size_t NullNode::receive_requests() {
  size_t total_bytes = 0;
  for (const PollEvent& event : poller.wait_for_events(0us)) {
    const size_t byte_count = ::recv(clients[event.token.id].get(), buffer.data(), 64 * kKiB, 0);
    total_bytes += inputs.emplace_back(event.token.id, byte_count).second;
  }
  return total_bytes;
}

void NullNode::send_replies() {
  for (const auto& [index, byte_count] : inputs) {
    answered_bytes += ::send(clients[index].get(), buffer.data(), byte_count, 0);
  }
  inputs.clear();
}

void NullNode::write_log(size_t byte_count) {
  SLOTKV_CHECK(log->write_at(log_offset, {buffer.data(), byte_count}));
  SLOTKV_CHECK(!should_sync || log->sync_data());
  log_offset = (log_offset + byte_count) % (kLogBytes - kBufferBytes);
}

Status NullNode::prepare_log(FileSystem& file_system, bool is_durable) {
  const std::string name = "slotkv-null-shard-bench.tmp";
  should_sync = is_durable;
  SLOTKV_ASSIGN_OR_RETURN(
      log, file_system.open_file(name, {.should_create = true, .is_direct = should_sync}));
  for (size_t offset = 0; offset < kLogBytes; offset += kBufferBytes) {
    SLOTKV_RETURN_IF_ERROR(log->write_at(offset, buffer));
  }
  return file_system.remove_file(name);
}

void connect_peers(NullNode& first, NullNode& second) {
  std::tie(first.peers.emplace_back(), second.peers.emplace_back()) = create_connection();
}

void connect_clients(NullNode& generator, NullNode& node, size_t connection_count) {
  while (node.clients.size() < connection_count) {
    auto [client_end, server_end] = create_connection();
    add_client(generator, std::move(client_end));
    add_client(node, std::move(server_end));
  }
}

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

void print_result(size_t answered_bytes, Duration cpu_time) {
  const size_t operation_count = answered_bytes / kMessageBytes;
  std::puts(format_text("operations_per_second={} operations_per_cpu_second={}",
                        operation_count * 1s / kRunDuration, operation_count * 1s / cpu_time)
                .c_str());
}

int report_status(const Status& status) {
  if (!status) {
    std::fprintf(stderr, "%s\n", status.get_error().message.c_str());
  }
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace slotkv
