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

class PingHandler : public OperationHandler {
 public:
  size_t encode_request(Operation& /*operation*/, ByteBuffer& output) override {
    output.append("PING\r\n");
    return 1;
  }
  ReplyAction handle_response(Operation& /*operation*/, const Response& /*response*/) override {
    return ReplyAction::kComplete;
  }
  void finish_operation(const Operation& /*operation*/, Outcome /*outcome*/,
                        MonotonicTime /*now*/) override {}
};

// Pipelines three operations for one slot, of which the second `has_other_slots`. The reply to each
// sets the `observed_time` of its history to its number. Returns the times that the replies find.
std::vector<LogicalTime> list_observed_times(bool may_span_shards, bool has_other_slots) {
  ClientConfig config;
  config.may_span_shards = may_span_shards;
  std::array<int, 2> sockets{};
  EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const FileDescriptor server(sockets[0]);
  std::array<Operation, 3> operations;
  operations[1].has_other_slots = has_other_slots;
  PipelinedConnection connection(config, /*node=*/0, Route::kPrimary);
  connection.attach_socket({FileDescriptor(sockets[1]), TlsSession()}, /*connection_id=*/1);
  PingHandler handler;
  for (Operation& operation : operations) {
    connection.add_operation(operation, handler, {});
  }
  connection.seal_batch();
  constexpr std::string_view kReplies = "+PONG\r\n+PONG\r\n+PONG\r\n";
  EXPECT_EQ(::send(server.get(), kReplies.data(), kReplies.size(), 0), std::ssize(kReplies));
  EXPECT_TRUE(connection.receive_input());

  std::vector<LogicalTime> times;
  while (const auto attempt = connection.take_finished_attempt()) {
    ConnectionHistory& history = attempt->response.history;
    EXPECT_EQ(history.connection_id, 1U);
    times.push_back(history.observed_time);
    history.observed_time = times.size();
  }
  return times;
}

TEST(PipelinedConnectionTest, SharesAHistoryUnlessARequestMayHaveSpannedShards) {
  const std::vector<LogicalTime> shared_times{0, 1, 2};
  EXPECT_EQ(list_observed_times(/*may_span_shards=*/false, /*has_other_slots=*/true), shared_times);
  EXPECT_EQ(list_observed_times(/*may_span_shards=*/true, /*has_other_slots=*/false), shared_times);
  EXPECT_EQ(list_observed_times(/*may_span_shards=*/true, /*has_other_slots=*/true),
            (std::vector<LogicalTime>{0, 0, 1}));
}

}  // namespace
}  // namespace slotkv::bench
