#include "transfer/transfer_manager.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class ImportSourceTest : public ShardTest {
 protected:
  static constexpr size_t kMaxClientCount = 400;
  static constexpr size_t kMaxSourceCount = kMaxClientCount / 4;

  ImportSourceTest() : ShardTest(make_settings()) {}

  // The sources' share of the input memory, 32 MiB, exceeds that of the other clients.
  static NodeSettings make_settings() {
    NodeSettings settings;
    settings.clients = {.max_client_count = kMaxClientCount, .max_input_bytes = 4 * kMiB};
    settings.memory = {.max_memory_bytes = kGiB, .import_budget_bytes = 256 * kMiB};
    return settings;
  }

  Command make_apply_command(size_t source_index, size_t value_bytes) const {
    const std::string name = std::to_string(source_index);
    return {"IMPORT", "APPLY", "job", name, "1", "SET", key + name, std::string(value_bytes, 'v')};
  }

  // Connects sources that send all of a request except its final CRLF.
  std::vector<BlockingClient> send_partial_requests(size_t count, bool starts_with_begin) {
    std::vector<BlockingClient> sources;
    sources.reserve(count);
    for (size_t index = 0; index < count; ++index) {
      BlockingClient& source = sources.emplace_back(cluster.connect_to(primary));
      if (starts_with_begin) {
        EXPECT_EQ(source.run_command(begin_command), "OK");
      }
      ByteBuffer request;
      client::append_command(request, make_apply_command(index, 600 * kKiB));
      source.send_bytes(request.get_view().substr(0, request.size() - 2), 1);
    }
    world.run_for(200ms);
    return sources;
  }

  const Command begin_command = {"IMPORT", "BEGIN", "job", "SLOTSRANGE", "0", "9"};
};

TEST(ImportRateTest, NodeThatWasPausedSleepsWhileTheHostRateDelaysACommand) {
  NodeSettings settings;
  settings.transfer.host_bytes_per_second = 256 * kKiB;
  Cluster cluster({.shard_count = 2, .settings = settings, .shared_host_count = 3});
  World& world = cluster.get_world();
  Machine& machine = cluster.get_machines()[1];
  machine.pause_process(3s);
  world.run_for(5s);
  BlockingClient client = cluster.connect_to(machine);
  ASSERT_EQ(client.run_command({"CLUSTER", "FAILOVER"}), "OK");
  world.run_for(200ms);
  ASSERT_EQ(client.run_command({"IMPORT", "BEGIN", "job", "SLOTSRANGE", "0", "8191"}), "OK");
  const Duration start_time = world.get_elapsed();
  BlockingClient reader = cluster.connect_to(machine);
  for (int sequence = 1; sequence <= 20; ++sequence) {
    client.send_command({"IMPORT", "APPLY", "job", "source", std::to_string(sequence), "SET", "b",
                         std::string(32 * kKiB, 'v')});
    while (!client.has_reply()) {  // The rate applies only to a busy server with several nodes.
      for (int index = 0; index < 1000; ++index) {
        reader.send_command({"GET", "b"});
      }
      world.run_for(40ms);
    }
    ASSERT_THAT(world.get_violations(), testing::IsEmpty());
    ASSERT_EQ(client.receive_text(), "OK");
  }
  EXPECT_GT(world.get_elapsed() - start_time, 2s);
}

TEST_F(ImportSourceTest, PartialRequestsTakeNoInputMemoryOfOtherClients) {
  BlockingClient owner = cluster.connect_to(primary);
  ASSERT_EQ(owner.run_command(begin_command), "OK");
  for (const bool starts_with_begin : {false, true}) {
    std::vector<BlockingClient> sources = send_partial_requests(20, starts_with_begin);
    const Duration start_time = world.get_elapsed();
    EXPECT_EQ(client.run_command({"SET", other_key, std::string(500 * kKiB, 'v')}), "OK");
    EXPECT_LT(world.get_elapsed() - start_time, 100ms);
    for (BlockingClient& source : sources) {
      source.send_bytes("\r\n", 0);
      ASSERT_EQ(source.receive_text(), "OK");
    }
  }
}

TEST_F(ImportSourceTest, PartialRequestsOfAnEndedJobTakeNoInputMemoryOfOtherClients) {
  std::vector<BlockingClient> sources = send_partial_requests(20, /*starts_with_begin=*/true);
  ASSERT_EQ(client.run_command({"IMPORT", "ABORT", "job"}), "OK");
  world.run_for(200ms);
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(client.run_command({"SET", other_key, std::string(500 * kKiB, 'v')}), "OK");
  EXPECT_LT(world.get_elapsed() - start_time, 100ms);
}

TEST_F(ImportSourceTest, SourceIsReadWhileOtherClientsKeepTheUncommittedLogLong) {
  BlockingClient source = cluster.connect_to(primary);
  ASSERT_EQ(source.run_command(begin_command), "OK");
  for (int index = 0; index < 40; ++index) {  // These commits open the CommitWindow.
    ASSERT_EQ(client.run_command({"SET", other_key, std::string(512 * kKiB, 'v')}), "OK");
  }
  primary.stall_disk(800ms);
  for (int index = 0; index < 20; ++index) {
    client.send_command({"SET", other_key, std::string(512 * kKiB, 'v')});
  }
  world.run_for(100ms);
  source.send_command(make_apply_command(0, kMiB));
  world.run_for(500ms);
  EXPECT_GE(primary.get_services().keyspace.get_memory_usage().staged_bytes, kMiB);
}

TEST_F(ImportSourceTest, SourcesHaveTheirOwnShareOfConnections) {
  for (size_t count = 0; count < kMaxSourceCount; ++count) {
    ASSERT_EQ(cluster.connect_to(primary).run_command(begin_command), "OK");
  }
  for (const Command& command : {begin_command, make_apply_command(0, 1)}) {
    BlockingClient source = cluster.connect_to(primary);
    EXPECT_THAT(source.run_command(command), StartsWith("-IMPORTFULL import_sources=100 "));
    EXPECT_EQ(source.run_command({"PING"}), "-CLOSED");
  }
  for (size_t count = 1; count < kMaxClientCount; ++count) {
    ASSERT_EQ(cluster.connect_to(primary).run_command({"PING"}), "PONG");
  }
  EXPECT_EQ(cluster.connect_to(primary).run_command({"PING"}),
            "-ERR max number of clients reached");
}

TEST_F(ImportSourceTest, EndedJobReturnsTheShareOfItsIdleSources) {
  for (size_t count = 0; count < kMaxSourceCount; ++count) {
    ASSERT_EQ(cluster.connect_to(primary).run_command(begin_command), "OK");
  }
  ASSERT_EQ(client.run_command({"IMPORT", "ABORT", "job"}), "OK");
  world.run_for(200ms);
  EXPECT_EQ(client.run_command({"IMPORT", "BEGIN", "next", "SLOTSRANGE", "0", "9"}), "OK");
}

TEST_F(ImportSourceTest, SourceThatEndsItsOutputIsStillAnswered) {
  std::vector<Command> commands = {begin_command};
  for (size_t index = 0; index < 50; ++index) {
    commands.push_back(make_apply_command(index, 100 * kKiB));
  }
  commands.push_back({"IMPORT", "COMMIT", "job", "50"});
  BlockingClient source = cluster.connect_to(primary);
  ByteBuffer requests;
  for (const Command& command : commands) {
    client::append_command(requests, command);
  }
  source.send_bytes(requests.get_view(), commands.size());
  source.get_socket().end_output();
  for (size_t count = 0; count < commands.size(); ++count) {
    ASSERT_EQ(source.receive_text(), "OK");
  }
}

// Under memory pressure sources are read one at a time, so only a hangup shows that they have left.
TEST_F(ImportSourceTest, PausedSourcesThatHangUpAreClosed) {
  std::vector<BlockingClient> sources = send_partial_requests(100, /*starts_with_begin=*/true);
  for (BlockingClient& source : sources) {
    source.get_socket().end_output();
  }
  world.run_for(2ms);
  EXPECT_LE(primary.get_services().transfers.get_import_gauges().import_sources, 64);
  EXPECT_TRUE(std::ranges::any_of(sources, [](BlockingClient& source) {
    return source.receive_text().starts_with("-IMPORTFULL 64 sources that have ended their input");
  }));
}

}  // namespace
}  // namespace slotkv::simulation
