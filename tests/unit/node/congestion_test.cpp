#include "replication/messages.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class CongestionTest : public ShardTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(client.run_command({"SET", key, "held", "EX", "600"}), "OK");
    ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
    ASSERT_EQ(replica_client.run_command({"DBSIZE"}), "1");
  }
  void TearDown() override {
    EXPECT_EQ(primary_log.get_term(), initial_term);
    ShardTest::TearDown();
  }

  // Queues grow gradually, so the election timeouts follow.
  void raise_message_delay(Duration final_delay) {
    for (Duration delay = 25ms; delay <= final_delay; delay += 25ms) {
      network.get_conditions().min_delay = delay;
      network.get_conditions().max_delay = delay + 1us;
      world.run_for(1s);
    }
  }

  const ReplicatedLog& primary_log = primary.get_services().log;
  const Term initial_term = primary_log.get_term();
};

TEST_F(CongestionTest, BarrierOfASlowPrimaryOutlastsTheUnavailableTimeout) {
  raise_message_delay(600ms);
  EXPECT_EQ(replica_client.run_command({"DBSIZE"}), "1");
}

TEST_F(CongestionTest, BarrierOutlastsARetransmissionTimeoutThatSilencesThePrimary) {
  bool is_input_lost = false;
  const LogPosition last = primary_log.get_last_position();
  raise_message_delay(600ms);
  network.set_message_filter([&](const Endpoint& recipient, PeerChannel, std::string&) {
    return !is_input_lost || recipient.host != replica.get_name();
  });
  replica_client.send_command({"DBSIZE"});
  const NodeStatistics& statistics = replica.get_services().statistics;
  ASSERT_TRUE(world.run_until([&] { return statistics.barrier_wait_count == 2; }, 2s));
  world.run_for(200ms);
  is_input_lost = true;
  world.run_for(800ms);
  is_input_lost = false;
  EXPECT_EQ(replica_client.receive_text(), "1");
  EXPECT_GT(primary_log.get_last_position(), last);  // The read index was lost.
}

TEST_F(CongestionTest, BarrierThatAnAudiblePrimaryNeverGrantsEndsAtTheReplicaReadTimeout) {
  network.cut_link(replica, primary);
  replica_client.send_command({"DBSIZE"});
  world.run_for(4900ms);
  EXPECT_FALSE(replica_client.has_reply());
  world.run_for(200ms);
  ASSERT_TRUE(replica_client.has_reply());
  EXPECT_THAT(replica_client.receive_text(), StartsWith("-MOVED "));
}

TEST_F(CongestionTest, SlowReadIndexNeedsNoLogEntry) {
  raise_message_delay(150ms);
  const LogPosition last = primary_log.get_last_position();
  EXPECT_EQ(replica_client.run_command({"DBSIZE"}), "1");
  world.run_for(1s);
  EXPECT_EQ(primary_log.get_last_position(), last);
}

TEST_F(CongestionTest, LongHoldNeedsNoBarrier) {
  raise_message_delay(600ms);
  EXPECT_EQ(replica_client.run_command({"GET", key}), "held");
  EXPECT_EQ(replica.get_services().statistics.barrier_wait_count, 1);  // That of SetUp.
}

TEST_F(CongestionTest, LongRoundTripsGetFewerAppendRequests) {
  constexpr int kWriteCount = 1000;
  raise_message_delay(100ms);
  int message_count = 0;
  network.set_message_filter([&](const Endpoint& recipient, PeerChannel, std::string& bytes) {
    const bool is_for_replica =
        recipient.host == replica.get_name() || recipient.host == other_replica.get_name();
    const std::optional<ReplicationMessage> message = decode_replication_message(bytes);
    message_count +=
        is_for_replica && message && std::holds_alternative<AppendRequest>(message->body) ? 1 : 0;
    return true;
  });
  for (int count = 0; count < kWriteCount; ++count) {
    client.send_command({"INCR", other_key});
    world.run_for(1ms);
  }
  // Each replica gets 16 in each of five round trips, and its heartbeats.
  const int64_t heartbeat_count = 1s / ReplicationConfig().heartbeat_interval;
  EXPECT_LE(message_count, 2 * (16 * 5 + heartbeat_count) * 11 / 10);
  for (int count = 1; count <= kWriteCount; ++count) {
    ASSERT_EQ(client.receive_text(), std::to_string(count));
  }
}

}  // namespace
}  // namespace slotkv::simulation
