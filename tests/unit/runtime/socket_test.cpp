#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <poll.h>

#include "runtime/network/tls_acceptor.h"
#include "runtime/socket/socket_stream.h"
#include "runtime/socket/tcp_socket.h"
#include "support/temporary_directory.h"
#include "util/byte_size.h"
#include "util/text_file.h"

namespace slotkv {
namespace {

SocketAddress get_local_address(const FileDescriptor& socket) {
  SocketAddress address;
  SLOTKV_CHECK(::getsockname(socket.get(), address.get_pointer(), &address.size) == 0);
  return address;
}

TEST(TcpSocketTest, OutgoingConnectionLetsAListenerBindItsLocalPort) {
  const FileDescriptor listener = *bind_socket(*resolve_numeric_endpoint({"127.0.0.1", 0}));
  ASSERT_EQ(::listen(listener.get(), 1), 0);

  const FileDescriptor connection = *start_connect(get_local_address(listener));

  // Binding the port here could fail, since connections of other processes may share it.
  int reuses_address = 0;
  socklen_t size = sizeof(reuses_address);
  ASSERT_EQ(::getsockopt(connection.get(), SOL_SOCKET, SO_REUSEADDR, &reuses_address, &size), 0);
  EXPECT_EQ(reuses_address, 1);
}

TlsFiles create_certificate(const std::string& directory_path) {
  const std::string path = directory_path + "/node.pem";
  const std::string command = format_text(
      "openssl req -x509 -newkey ed25519 -noenc -subj /CN=node "
      "-addext subjectAltName=IP:127.0.0.1 -out {0} -keyout {0} 2>/dev/null",
      path);
  EXPECT_EQ(std::system(command.c_str()), 0);
  return {.certificate_file = path, .key_file = path, .ca_file = path};
}

// Uses a Unix socket pair, which accepts each small record whole or not at all.
class TlsStreamTest : public testing::Test {
 protected:
  void SetUp() override {
    const TlsFiles files = create_certificate(directory.get_path());
    std::array<int, 2> sockets{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    TlsSession session = TlsContext::create_for_client(files)->create_client_session("127.0.0.1");
    client_session = session.get();
    client = SocketStream(FileDescriptor(sockets[0]), std::move(session));
    const TlsContext server_context = *TlsContext::create_for_server(
        files, TlsGroups::kPreferFast, /*requires_client_certificate=*/false);
    server = SocketStream(FileDescriptor(sockets[1]), server_context.create_server_session());

    while (*client.send_bytes("hello") == 0) {
      ASSERT_TRUE(client.is_send_waiting_for_input());
      ASSERT_TRUE(server.receive_bytes(server_input, kMiB));
      ASSERT_TRUE(client.receive_bytes(client_input, kMiB));
    }
    ASSERT_TRUE(server.receive_bytes(server_input, kMiB));
  }

  // Returns the number of bytes accepted. One more is pending.
  size_t fill_server_socket() {
    size_t byte_count = 0;
    while (*server.send_bytes("x") == 1) {
      ++byte_count;
    }
    return byte_count;
  }

  TemporaryDirectory directory;
  SSL* client_session = nullptr;
  SocketStream client;
  SocketStream server;
  ByteBuffer client_input;
  ByteBuffer server_input;
};

TEST_F(TlsStreamTest, ReceivesWhileAKeyUpdateWaitsForAFullSocket) {
  const size_t accepted_bytes = fill_server_socket();
  ASSERT_EQ(SSL_key_update(client_session, SSL_KEY_UPDATE_REQUESTED), 1);
  ASSERT_EQ(*client.send_bytes("1"), 1);
  ASSERT_TRUE(server.receive_bytes(server_input, kMiB));
  while (*server.send_bytes("x") == 0) {
    ASSERT_TRUE(client.receive_bytes(client_input, 1));
  }
  ASSERT_EQ(*server.send_bytes("y"), 0);  // The server's own KeyUpdate precedes it.

  ASSERT_EQ(*client.send_bytes("2"), 1);
  ASSERT_TRUE(server.receive_bytes(server_input, kMiB));

  EXPECT_EQ(server_input.get_view(), "hello12");
  ASSERT_TRUE(client.receive_bytes(client_input, kMiB));
  ASSERT_EQ(*server.send_bytes("y"), 1);
  ASSERT_TRUE(client.receive_bytes(client_input, kMiB));
  EXPECT_EQ(client_input.get_view(), std::string(accepted_bytes + 1, 'x') + "y");
}

TEST_F(TlsStreamTest, SendingToAClosedSocketFailsWithoutSigpipe) {
  client = {};

  const Result<size_t> sent_bytes = server.send_bytes("x");

  ASSERT_FALSE(sent_bytes);
  EXPECT_EQ(sent_bytes.get_error().message, "send: Broken pipe");
}

TEST_F(TlsStreamTest, RepliesAfterTheClientHasEndedItsOutput) {
  client.shut_down_output();
  ASSERT_EQ(*server.receive_bytes(server_input, kMiB), StreamState::kEndOfInput);

  ASSERT_EQ(*server.send_bytes("reply"), 5);
  server.shut_down_output();

  EXPECT_EQ(*client.receive_bytes(client_input, kMiB), StreamState::kEndOfInput);
  EXPECT_EQ(client_input.get_view(), "reply");
}

class TlsAcceptorTest : public testing::Test {
 protected:
  static constexpr size_t kClientCount = 200;

  // Sends a ClientHello.
  SocketStream connect_client(TlsAcceptor& acceptor) {
    std::array<int, 2> sockets{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    SocketStream client(FileDescriptor{sockets[0]},
                        client_context.create_client_session("127.0.0.1"));
    EXPECT_EQ(*client.send_bytes("x"), 0);
    EXPECT_TRUE(acceptor.start_handshake(/*listener_id=*/1, {FileDescriptor(sockets[1])}));
    return client;
  }
  static bool await_event(const SocketStream& client, int16_t events, Duration timeout) {
    pollfd interest{.fd = client.get_socket().get(), .events = events};
    return ::poll(&interest, 1, static_cast<int>(timeout / 1ms)) > 0;
  }
  // Returns how many handshakes are still open after each client has got a ServerHello.
  size_t count_stalled_handshakes(TlsAcceptor& acceptor) {
    std::vector<SocketStream> clients;
    while (clients.size() < kClientCount) {
      clients.push_back(connect_client(acceptor));
    }
    for (const SocketStream& client : clients) {
      char byte = 0;
      EXPECT_TRUE(await_event(client, POLLIN, 60s));
      EXPECT_EQ(::recv(client.get_socket().get(), &byte, 1, MSG_PEEK), 1);
    }
    return std::ranges::count_if(
        clients, [](const SocketStream& client) { return !await_event(client, POLLRDHUP, {}); });
  }

  TemporaryDirectory directory;
  TlsFiles files = create_certificate(directory.get_path());
  TlsContext client_context = *TlsContext::create_for_client(files);
  TlsContext server_context = *TlsContext::create_for_server(files, TlsGroups::kPreferFast,
                                                             /*requires_client_certificate=*/false);
  Poller poller = *Poller::create();
};

// 5% of 100 MiB hold 128 handshakes.
TEST_F(TlsAcceptorTest, StalledHandshakesStayWithinTheMemoryLimitAndBlockNoOther) {
  TlsAcceptor acceptor(poller, {EventSource::kClientListener}, server_context, 100 * kMiB);
  EXPECT_LE(count_stalled_handshakes(acceptor), 128);
}

TEST_F(TlsAcceptorTest, AmpleMemoryEvictsNoHandshake) {
  TlsAcceptor acceptor(poller, {EventSource::kClientListener}, server_context, 8 * kGiB);
  EXPECT_EQ(count_stalled_handshakes(acceptor), kClientCount);
}

TEST(DescriptorTableTest, ReservationGrowsTheKernelsTable) {
  const uint64_t descriptor_limit = std::min<uint64_t>(raise_descriptor_limit(), 20'000);
  reserve_descriptor_table(descriptor_limit);
  const std::string status = *read_text_file("/proc/self/status");
  constexpr std::string_view kField = "FDSize:";
  EXPECT_GE(std::stoull(status.substr(status.find(kField) + kField.size())), descriptor_limit);
}

}  // namespace
}  // namespace slotkv
