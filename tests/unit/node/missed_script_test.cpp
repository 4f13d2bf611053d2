// A shard that has missed an acknowledged SCRIPT LOAD.

#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class MissedScriptTest : public testing::Test {
 protected:
  MissedScriptTest() { cluster.connect_to(loader).run_command({"SCRIPT", "LOAD", "return 0"}); }
  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  // Returns the digest of a new script, which only the first shard has stored.
  std::string load_on_first_shard() {
    network.set_message_filter([](const Endpoint&, PeerChannel channel, std::string& message) {
      return channel != PeerChannel::kGossip || message.find("return 7") == std::string::npos;
    });
    std::string digest = cluster.connect_to(loader).run_command({"SCRIPT", "LOAD", "return 7"});
    network.set_message_filter({});
    EXPECT_EQ(digest.size(), 40) << digest;
    return digest;
  }
  Duration measure_miss(BlockingClient& client) {
    const Duration start_time = world.get_elapsed();
    EXPECT_THAT(client.run_command({"EVALSHA", std::string(40, '0'), "0"}),
                StartsWith("-NOSCRIPT"));
    return world.get_elapsed() - start_time;
  }
  Duration measure_pipelined_misses(BlockingClient& client, int miss_count) {
    const Duration start_time = world.get_elapsed();
    for (int index = 0; index < miss_count; ++index) {
      client.send_command({"EVALSHA", std::string(40, '0'), "0"});
    }
    for (int index = 0; index < miss_count; ++index) {
      EXPECT_THAT(client.receive_text(), StartsWith("-NOSCRIPT"));
    }
    return world.get_elapsed() - start_time;
  }
  void pause_shard(const Shard& shard) {
    for (Machine* member : shard.machines) {
      member->pause_process(60s);
    }
  }

  Cluster cluster{{.shard_count = 3}};
  World& world = cluster.get_world();
  Network& network = cluster.get_network();
  Machine& loader = *cluster.get_shards()[0].machines[0];
  Machine& late_primary = *cluster.get_shards()[2].machines[0];
  Machine& late_replica = *cluster.get_shards()[2].machines[1];
};

TEST_F(MissedScriptTest, PrimaryRunsIt) {
  const std::string digest = load_on_first_shard();
  EXPECT_EQ(cluster.connect_to(late_primary).run_command({"EVALSHA", digest, "0"}), "7");
}

TEST_F(MissedScriptTest, TransactionRunsIt) {
  const std::string digest = load_on_first_shard();
  EXPECT_EQ(cluster.connect_to(late_primary).run_transaction({{"EVALSHA", digest, "0"}}), "[7]");
}

TEST_F(MissedScriptTest, ReplicaReportsIt) {
  const std::string digest = load_on_first_shard();
  EXPECT_EQ(cluster.connect_to(late_replica).run_command({"SCRIPT", "EXISTS", digest}), "[1]");
}

TEST_F(MissedScriptTest, StoppedShardDelaysOneMiss) {
  BlockingClient client = cluster.connect_to(late_primary);
  EXPECT_LT(measure_miss(client), 30ms);
  pause_shard(cluster.get_shards()[1]);
  EXPECT_LT(measure_miss(client), 130ms);
  EXPECT_LT(measure_miss(client), 30ms);
}

TEST_F(MissedScriptTest, IsolatedShardAnswersAMiss) {
  BlockingClient client = cluster.connect_to(late_primary);
  pause_shard(cluster.get_shards()[0]);
  pause_shard(cluster.get_shards()[1]);
  EXPECT_LT(measure_miss(client), 130ms);
  EXPECT_LT(measure_miss(client), 130ms);
}

TEST_F(MissedScriptTest, PipelinedMissesShareRounds) {
  BlockingClient client = cluster.connect_to(late_primary);
  EXPECT_LT(measure_pipelined_misses(client, 500), 30ms);
}

TEST_F(MissedScriptTest, IsolatedShardDelaysConsecutiveMissesOnce) {
  BlockingClient client = cluster.connect_to(late_primary);
  pause_shard(cluster.get_shards()[0]);
  pause_shard(cluster.get_shards()[1]);
  Duration total_delay{};
  for (int index = 0; index < 50; ++index) {
    total_delay += measure_miss(client);
  }
  EXPECT_LT(total_delay, 300ms);
}

TEST_F(MissedScriptTest, EarlierRoundDoesNotCoverALaterRequest) {
  BlockingClient client = cluster.connect_to(late_primary);
  measure_pipelined_misses(client, 2);
  const std::string digest = load_on_first_shard();
  EXPECT_EQ(client.run_command({"EVALSHA", digest, "0"}), "7");
}

}  // namespace
}  // namespace slotkv::simulation
