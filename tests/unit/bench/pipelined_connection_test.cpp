#include "bench/driver/pipelined_connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

namespace slotkv::bench {
namespace {

TEST(PipelinedConnectionTest, DistinguishesALoadingNodeFromAWrongPassword) {
  ClientConfig config;
  config.credentials.password = "password";
  for (const std::string_view reply : {"-CLUSTERDOWN loading\r\n", "-WRONGPASS invalid\r\n"}) {
    std::array<int, 2> sockets{};
    ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    const FileDescriptor server(sockets[0]);
    PipelinedConnection connection(config, /*node=*/0, Route::kPrimary);
    connection.attach_socket({FileDescriptor(sockets[1]), TlsSession()}, /*connection_id=*/1);
    ASSERT_EQ(::send(server.get(), reply.data(), reply.size(), 0), std::ssize(reply));

    ASSERT_TRUE(connection.receive_input());
    EXPECT_FALSE(connection.take_finished_attempt());
    EXPECT_NE(connection.get_protocol_error(), "");
    EXPECT_EQ(connection.is_node_unavailable(), reply.starts_with("-CLUSTERDOWN"));
  }
}

}  // namespace
}  // namespace slotkv::bench
