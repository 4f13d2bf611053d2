#include "server/loading_responder.h"

#include <gtest/gtest.h>

#include <thread>

namespace slotkv {
namespace {

const std::string kLoadingReply = "-CLUSTERDOWN The node is loading its data (reason=loading)\r\n";

class LoadingResponderTest : public testing::Test {
 protected:
  void SetUp() override {
    const FileDescriptor socket = *bind_socket(*resolve_numeric_endpoint({"127.0.0.1", 0}));
    SocketAddress address;
    ASSERT_EQ(::getsockname(socket.get(), address.get_pointer(), &address.size), 0);
    thread = *LoadingResponder::start_thread(socket, TlsContext(), /*max_client_count=*/4);
    ASSERT_EQ(::connect(client.get(), address.get_pointer(), address.size), 0);
  }

  void send_bytes(std::string_view bytes) const {
    ASSERT_EQ(::send(client.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), std::ssize(bytes));
  }
  // Returns fewer than `byte_count` bytes at the end of the stream.
  std::string receive_bytes(size_t byte_count) const {
    std::string bytes(byte_count, '\0');
    bytes.resize(::recv(client.get(), bytes.data(), byte_count, MSG_WAITALL));
    return bytes;
  }

  FileDescriptor client{::socket(AF_INET, SOCK_STREAM, 0)};
  std::jthread thread;
};

TEST_F(LoadingResponderTest, AnswersEachRequestOnceAndClosesWhenStopped) {
  send_bytes("PING\r\n\r\n*2\r\n$3\r\nGET\r\n$1");
  EXPECT_EQ(receive_bytes(kLoadingReply.size()), kLoadingReply);
  send_bytes("\r\nk\r\nMULTI\r\n");
  EXPECT_EQ(receive_bytes(2 * kLoadingReply.size()), kLoadingReply + kLoadingReply);
  thread.request_stop();
  EXPECT_EQ(receive_bytes(1), "");
}

TEST_F(LoadingResponderTest, PausesBetweenTheRepliesToARetryingClient) {
  constexpr int kRetryCount = 40;
  const MonotonicTime start_time = read_monotonic_clock();
  for (int count = 0; count <= kRetryCount; ++count) {
    send_bytes("PING\r\n");
    ASSERT_EQ(receive_bytes(kLoadingReply.size()), kLoadingReply);
  }
  EXPECT_GE(read_monotonic_clock() - start_time, kRetryCount * 5ms);
}

TEST_F(LoadingResponderTest, AnswersALongPipelineBeforeClosingAHalfClosedConnection) {
  std::string requests;
  std::string expected_replies;
  for (int count = 0; count < 200; ++count) {
    requests += "PING\r\n";
    expected_replies += kLoadingReply;
  }
  send_bytes(requests);
  ASSERT_EQ(::shutdown(client.get(), SHUT_WR), 0);
  EXPECT_EQ(receive_bytes(expected_replies.size() + 1), expected_replies);
}

TEST_F(LoadingResponderTest, AnswersAnOversizedRequestAndCloses) {
  send_bytes("*1\r\n$1000000\r\n");
  EXPECT_EQ(receive_bytes(kKiB), kLoadingReply);
}

}  // namespace
}  // namespace slotkv
