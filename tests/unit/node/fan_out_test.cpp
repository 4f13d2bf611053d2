// One write with many waiters or tracking clients.

#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class FanOutTest : public ShardTest {
 protected:
  std::vector<BlockingClient> start_stream_readers() {
    std::vector<BlockingClient> readers;
    for (int index = 0; index < 500; ++index) {
      readers.emplace_back(cluster.connect_to(primary))
          .send_command({"XREAD", "BLOCK", "0", "STREAMS", key, "$"});
    }
    return readers;
  }
};

TEST_F(FanOutTest, WokenStreamReadersDelayNoOtherClient) {
  std::vector<BlockingClient> readers = start_stream_readers();
  BlockingClient probe = cluster.connect_to(primary);
  world.run_for(100ms);
  primary.set_request_duration(1ms);

  client.send_command({"XADD", key, "1-1", "field", "value"});
  world.run_for(2ms);
  const Duration start_time = world.get_elapsed();

  EXPECT_EQ(probe.run_command({"PING"}), "PONG");
  EXPECT_LT(world.get_elapsed() - start_time, 200ms);
  for (BlockingClient& reader : readers) {
    ASSERT_THAT(reader.receive_text(), testing::HasSubstr("1-1"));
  }
}

TEST_F(FanOutTest, WokenStreamReadersWithLargeRepliesDelayNoNewClient) {
  const std::vector<BlockingClient> readers = start_stream_readers();
  world.run_for(100ms);
  primary.set_request_duration(1ms);
  primary.get_services().settings.clients.max_output_bytes = kMiB;
  client.send_command({"XADD", key, "1-1", "field", std::string(128 * kKiB, 'x')});
  world.run_for(100ms);
  const Duration start_time = world.get_elapsed();

  ASSERT_EQ(cluster.connect_to(primary).run_command({"PING"}), "PONG");

  EXPECT_LT(world.get_elapsed() - start_time, 200ms);
}

TEST_F(FanOutTest, PendingInvalidationsOfAllClientsAreBounded) {
  std::vector<BlockingClient> caches;
  for (int index = 0; index < 100; ++index) {
    BlockingClient& cache = caches.emplace_back(cluster.connect_to(primary));
    cache.run_command({"HELLO", "3"});
    ASSERT_EQ(cache.run_command({"CLIENT", "TRACKING", "ON", "BCAST"}), "OK");
    cache.get_socket().set_byte_handler([](std::string_view /*bytes*/) {});
  }
  Command command = {"MSET"};
  for (int index = 0; index < 500; ++index) {
    command.insert(command.end(), {key + std::string(1000, 'k') + std::to_string(index), "1"});
  }
  const uint64_t& sent_bytes = primary.get_services().statistics.output_bytes;

  ASSERT_EQ(client.run_command(command), "OK");
  world.run_for(1s);
  EXPECT_LT(sent_bytes, 10 * kMiB);

  // The clients that have lost all keys are receivers again.
  const uint64_t old_sent_bytes = sent_bytes;
  ASSERT_EQ(client.run_command({"SET", command[1], "2"}), "OK");
  world.run_for(1s);
  EXPECT_GT(sent_bytes - old_sent_bytes, caches.size() * command[1].size());
}

}  // namespace
}  // namespace slotkv::simulation
