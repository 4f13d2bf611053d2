#include "bench/driver/topology_watcher.h"

#include <gtest/gtest.h>

#include "runtime/socket/tcp_socket.h"
#include "unit/bench/slot_map_builder.h"

namespace slotkv::bench {
namespace {

constexpr const char* kHost = "127.0.0.1";

// Refuses connections until listen is called on `socket`.
struct LoopbackSocket {
  LoopbackSocket() {
    SocketAddress address;
    SLOTKV_CHECK(::getsockname(socket.get(), address.get_pointer(), &address.size) == 0);
    endpoint = to_endpoint(address);
  }

  FileDescriptor socket = *bind_socket(*resolve_numeric_endpoint({kHost, 0}));
  Endpoint endpoint;
};

template <typename Condition>
bool wait_until(Condition condition) {
  const MonotonicTime deadline = read_monotonic_clock() + 30s;
  while (!condition()) {
    if (read_monotonic_clock() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

TEST(TopologyWatcherTest, AdoptsTheMapOfARedirectingNode) {
  const LoopbackSocket mapped_node;
  const LoopbackSocket redirecting_node;  // In no map, so a periodic refresh never connects to it.
  ASSERT_EQ(::listen(redirecting_node.socket.get(), 1), 0);
  const int64_t port = mapped_node.endpoint.port;
  TopologyWatcher watcher(make_slot_map({{0, 16383, {port}}}, kHost), {}, /*random_seed=*/1);
  const uint64_t initial_version = watcher.get_map_version();

  watcher.report_redirect(redirecting_node.endpoint);
  FileDescriptor connection;
  ASSERT_TRUE(wait_until([&] {
    connection = FileDescriptor(::accept(redirecting_node.socket.get(), nullptr, nullptr));
    return static_cast<bool>(connection);
  }));
  const std::string reply =
      format_text("*1\r\n*3\r\n:0\r\n:99\r\n*3\r\n$0\r\n\r\n:{}\r\n$0\r\n\r\n", port);
  ASSERT_EQ(::send(connection.get(), reply.data(), reply.size(), MSG_NOSIGNAL), reply.size());

  ASSERT_TRUE(wait_until([&] { return watcher.get_map_version() == initial_version + 1; }));
  EXPECT_TRUE(*watcher.get_map() == make_slot_map({{0, 99, {port}}}, kHost));
}

}  // namespace
}  // namespace slotkv::bench
