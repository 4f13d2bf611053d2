#include <gtest/gtest-spi.h>

#include "replication/messages.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class ReplicaExpiryTest : public ShardTest {
 protected:
  using ShardTest::ShardTest;

  void delay_messages(Duration delay) {
    network.get_conditions().min_delay = delay;
    network.get_conditions().max_delay = delay + 1ms;
  }

  void run_until_primary_time(UnixTime time) {
    while (primary.get_services().log.get_shard_time() < time) {
      ASSERT_EQ(client.run_command({"PING"}), "PONG");
    }
  }
};

TEST_F(ReplicaExpiryTest, RestartedReplicaDoesNotTrustTheTimeOfADelayedHeartbeat) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "2000"}), "OK");
  ASSERT_EQ(client.run_command({"SET", other_key, "permanent"}), "OK");
  std::string heartbeat;
  network.set_message_filter(
      [&](const Endpoint& recipient, PeerChannel channel, const std::string& message) {
        if (recipient.host == replica.get_name() && channel == PeerChannel::kReplication) {
          heartbeat = message;
        }
        return true;
      });
  world.run_for(500ms);
  network.set_message_filter([&](const Endpoint& recipient, PeerChannel channel, std::string&) {
    return recipient.host != replica.get_name() || channel == PeerChannel::kGossip;
  });
  replica.kill_process();
  replica.set_wall_clock_error(-1h);
  world.run_for(3s);
  replica.start_process();
  world.run_for(1200ms);  // A member confirms its membership.
  network.isolate_machine(replica);

  replica.post_input([&](Node& node) {
    node.handle_peer_message({primary.get_name(), primary.get_address().peer_port},
                             PeerChannel::kReplication, heartbeat);
  });
  BlockingClient reader = cluster.connect_to(replica);
  ASSERT_EQ(reader.run_command({"READONLY"}), "OK");
  EXPECT_EQ(reader.run_command({"GET", other_key}), format_moved(2, primary));
  EXPECT_EQ(reader.run_command({"GET", key}), format_moved(1, primary));
}

// The heartbeat is recent enough to prove the lag, so only the time can keep the key from the
// reader.
TEST_F(ReplicaExpiryTest, RestartedReplicaThatServesDoesNotTrustTheTimeOfADelayedHeartbeat) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "4000"}), "OK");
  const UnixTime deadline = primary.get_services().log.get_state_time() + 4s;
  ASSERT_EQ(client.run_command({"SET", other_key, "permanent"}), "OK");
  replica.kill_process();
  replica.set_wall_clock_error(-1h);
  replica.start_process();
  world.run_for(2s);
  BlockingClient reader = cluster.connect_to(replica);
  ASSERT_EQ(reader.run_command({"READONLY"}), "OK");
  std::string heartbeat;
  network.set_message_filter(
      [&](const Endpoint& recipient, PeerChannel channel, const std::string& message) {
        if (recipient.host != replica.get_name() || channel != PeerChannel::kReplication) {
          return true;
        }
        const std::optional<ReplicationMessage> decoded = decode_replication_message(message);
        if (heartbeat.empty() && decoded && std::holds_alternative<AppendRequest>(decoded->body)) {
          heartbeat = message;
        }
        return false;
      });
  run_until_primary_time(deadline + 10ms);
  ASSERT_FALSE(heartbeat.empty());

  replica.post_input([&](Node& node) {
    node.handle_peer_message({primary.get_name(), primary.get_address().peer_port},
                             PeerChannel::kReplication, heartbeat);
  });
  EXPECT_EQ(reader.run_command({"GET", other_key}), "permanent");
  EXPECT_THAT(reader.run_command({"GET", key}), StartsWith("-"));
}

TEST_F(ReplicaExpiryTest, DistantRestartedReplicaNeedsBarriersOnlyNearADeadline) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "10000"}), "OK");
  const UnixTime deadline = primary.get_services().log.get_state_time() + 10s;
  delay_messages(70ms);
  replica.kill_process();
  world.run_for(1s);
  replica.set_wall_clock_error(-1h);
  replica.start_process();
  world.run_for(3s);

  BlockingClient reader = cluster.connect_to(replica);
  ASSERT_EQ(reader.run_command({"READONLY"}), "OK");
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(reader.run_command({"GET", key}), "held");
  }
  EXPECT_EQ(replica.get_services().statistics.barrier_wait_count, 0);

  // The replica's own shard time is 70 ms before the deadline.
  run_until_primary_time(deadline);
  EXPECT_EQ(reader.run_command({"EXISTS", key}), "0");
}

TEST_F(ReplicaExpiryTest, ReadShortlyBeforeADeadlineNeedsNoLogEntry) {
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "2000"}), "OK");
  ASSERT_EQ(replica_client.run_command({"DBSIZE"}), "1");  // The first barrier also takes an entry.
  const ReplicatedLog& log = primary.get_services().log;
  // The replica's upper bound of the primary's time is 155 to 180 ms ahead, depending on the age of
  // the last heartbeat.
  run_until_primary_time(log.get_state_time() + 1940ms);
  const LogIndex last_index = log.get_last_position().index;
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(replica_client.run_command({"GET", key}), "held");
  }
  EXPECT_EQ(replica.get_services().statistics.barrier_wait_count, 6);
  EXPECT_EQ(log.get_last_position().index, last_index);
}

TEST_F(ReplicaExpiryTest, GrowingDelayAndASlowWallClockKeepNoKeyAlive) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "5000"}), "OK");
  const UnixTime deadline = primary.get_services().log.get_state_time() + 5s;
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  replica.set_wall_clock_error(-1h);
  delay_messages(150ms);

  run_until_primary_time(deadline + 2ms);
  EXPECT_EQ(replica_client.run_command({"EXISTS", key}), "0");
}

TEST_F(ReplicaExpiryTest, DelayAndASlowWallClockKeepNoFieldAlive) {
  ASSERT_EQ(client.run_command({"HSET", key, "owner", "7"}), "1");
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  replica.set_wall_clock_error(-1h);
  delay_messages(70ms);
  for (const auto& [command, expected] : std::initializer_list<std::pair<Command, std::string>>{
           {{"HEXISTS", key, "seat"}, "0"}, {{"HLEN", key}, "1"}}) {
    ASSERT_EQ(client.run_command({"HSETEX", key, "PX", "2000", "FIELDS", "1", "seat", "A1"}), "1");
    run_until_primary_time(primary.get_services().log.get_state_time() + 2s);
    EXPECT_EQ(replica_client.run_command(command), expected);
  }
}

TEST_F(ReplicaExpiryTest, ConstantDelayAndSlowClocksKeepNoKeyAlive) {
  delay_messages(40ms);
  replica.kill_process();
  replica.set_wall_clock_error(-10s);
  replica.start_process();
  world.run_for(3s);
  BlockingClient reader = cluster.connect_to(replica);
  ASSERT_EQ(reader.run_command({"READONLY"}), "OK");
  for (const double rate : {1.0, 0.917, 0.5, 0.01}) {
    replica.set_clock_rates({rate, rate});
    ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "2000"}), "OK");
    run_until_primary_time(primary.get_services().log.get_state_time() + 2s);
    EXPECT_EQ(reader.run_command({"EXISTS", key}), "0") << "rate=" << rate;
  }
}

// The parameter is the number of milliseconds from the step of the wall clocks to the deadline.
class ForwardStepExpiryTest : public ReplicaExpiryTest, public testing::WithParamInterface<int> {};

TEST_P(ForwardStepExpiryTest, ReplicaReturnsNoKeyThatThePrimaryHasExpired) {
  world.run_for(3s);
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "2000"}), "OK");
  const UnixTime deadline = primary.get_services().log.get_state_time() + 2s;
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  run_until_primary_time(deadline - Milliseconds(GetParam()));

  network.isolate_machine(replica);
  primary.set_wall_clock_error(49ms);
  other_replica.set_wall_clock_error(49ms);
  run_until_primary_time(deadline + 1ms);

  ASSERT_EQ(client.run_command({"EXISTS", key}), "0");
  EXPECT_NE(replica_client.run_command({"GET", key}), "held");
}

INSTANTIATE_TEST_SUITE_P(All, ForwardStepExpiryTest, testing::Range(50, 200, 20));

TEST_F(ReplicaExpiryTest, KeyspaceCommandsDependOnNoReplicaClock) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "2000"}), "OK");
  const UnixTime deadline = primary.get_services().log.get_state_time() + 2s;
  const LogIndex index_before_step = primary.get_services().log.get_last_position().index;
  replica.set_wall_clock_error(1h);
  replica.advance_monotonic_clock(3s);
  world.run_for(300ms);  // The primary checks that it has missed no pause, which takes an entry.
  const LogIndex last_index = primary.get_services().log.get_last_position().index;
  EXPECT_LE(last_index, index_before_step + 1);
  ASSERT_EQ(replica_client.run_command({"DBSIZE"}), "1");
  replica.advance_monotonic_clock(3s);
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(replica_client.run_command({"DBSIZE"}), "1");
  }
  // Only the first read index of a term needs an entry.
  EXPECT_LE(primary.get_services().log.get_last_position().index, last_index + 1);

  replica.set_wall_clock_error(-10s);
  replica.set_clock_rates({0.01, 0});
  delay_messages(40ms);
  run_until_primary_time(deadline);
  EXPECT_EQ(replica_client.run_command({"DBSIZE"}), "0");
}

TEST_F(ReplicaExpiryTest, LongHoldNeedsNoBarrierWhateverTheReplicaClocksShow) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "EX", "600"}), "OK");
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  replica.set_wall_clock_error(1h);
  replica.advance_monotonic_clock(1h);
  replica.set_clock_rates({1.083, 1.083});
  for (int count = 0; count < 20; ++count) {
    world.run_for(330ms);
    EXPECT_EQ(replica_client.run_command({"GET", key}), "held");
  }
  EXPECT_EQ(replica.get_services().statistics.barrier_wait_count, 0);
}

TEST_F(ReplicaExpiryTest, TimeOfAMemberWithAnEmptyDiskDoesNotGoBackward) {
  replica.kill_process();
  replica.get_disk() = MemoryFileSystem(/*random_seed=*/1);
  network.isolate_machine(replica);
  replica.set_wall_clock_error(1min);
  replica.start_process();
  world.run_for(1s);
  BlockingClient reader = cluster.connect_to(replica);
  const auto read_seconds = [&] {
    reader.send_command({"TIME"});
    return std::stoll(reader.receive_reply().elements.at(0).text);
  };
  const int64_t first_seconds = read_seconds();

  network.restore_all_links();
  replica.set_wall_clock_error({});
  world.run_for(5s);
  EXPECT_GE(read_seconds(), first_seconds);
}

TEST_F(ReplicaExpiryTest, TimeNeverGoesBackwardOnOneConnection) {
  Duration last_time{};
  const auto check_time_for = [&](Duration duration, bool may_refuse = false) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 5ms, world.run_for(5ms)) {
      replica_client.send_command({"TIME"});
      const Reply reply = replica_client.receive_reply();
      if (may_refuse && reply.text.starts_with("CLUSTERDOWN")) {
        continue;
      }
      const Duration time = std::chrono::seconds(std::stoll(reply.elements.at(0).text)) +
                            Duration(std::stoll(reply.elements.at(1).text));
      ASSERT_GE(time.count(), std::exchange(last_time, time).count());
    }
  };
  replica.set_clock_rates({2, 2});
  check_time_for(2s);
  replica.set_clock_rates({});
  replica.set_wall_clock_error(1h);
  network.isolate_machine(replica);
  check_time_for(6s, /*may_refuse=*/true);
  ASSERT_FALSE(replica.is_serving());
  network.restore_all_links();
  check_time_for(2s);
  EXPECT_NEAR((last_time - World::to_wall_time(world.get_elapsed()).time_since_epoch()) / 1ms, 0,
              20);

  replica.set_wall_clock_error({});
  replica.advance_monotonic_clock(150ms);  // Too short for a gap.
  check_time_for(5ms);
  ASSERT_EQ(replica_client.run_command({"CLUSTER", "FAILOVER"}), "OK");
  check_time_for(200ms);
  EXPECT_TRUE(replica.has_role(ServingRole::kPrimary));
}

TEST_F(ReplicaExpiryTest, CutOffReplicaWithFastClocksRefusesOnlyReadsOfThePresentTime) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "60000"}), "OK");
  ASSERT_EQ(client.run_command({"HSETEX", other_key, "EX", "60", "FIELDS", "1", "seat", "A"}), "1");
  const std::string deadline = client.run_command({"PEXPIRETIME", key});
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  for (const Command& command :
       std::initializer_list<Command>{{"PTTL", key},
                                      {"HTTL", other_key, "FIELDS", "1", "seat"},
                                      {"TIME"},
                                      {"EVAL", "redis.pcall('TIME') return 1", "0"}}) {
    world.run_for(1s);
    network.isolate_machine(replica);
    replica.set_clock_rates({1.083, 1.083});
    world.run_for(2s);
    EXPECT_THAT(replica_client.run_command(command), StartsWith("-CLUSTERDOWN")) << command[0];
    EXPECT_EQ(replica_client.run_command({"GET", key}), "held");
    EXPECT_EQ(replica_client.run_command({"PEXPIRETIME", key}), deadline);
    EXPECT_EQ(replica_client.run_command({"TTL", other_key}), "-1");
    replica.set_clock_rates({});
    replica.set_wall_clock_error({});
    network.restore_all_links();
  }
}

TEST_F(ReplicaExpiryTest, TtlOfAReplicaWithAWrongClockRateIsAccurateAroundAPartition) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "60000"}), "OK");
  const Duration deadline = world.get_elapsed() + 60s;
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  for (const double rate : {1.083, 0.917}) {
    for (const Duration partition_duration : {100ms, 300ms, 4000ms}) {
      world.run_for(1s);
      network.isolate_machine(replica);
      replica.set_clock_rates({rate, rate});
      world.run_for(partition_duration);
      const Duration send_time = world.get_elapsed();
      replica_client.send_command({"PTTL", key});
      world.run_for(10ms);
      network.restore_all_links();
      const int64_t ttl_ms = std::stoll(replica_client.receive_text());
      EXPECT_LE(ttl_ms, (deadline - send_time) / 1ms + 100) << "rate=" << rate;
      EXPECT_GE(ttl_ms, (deadline - world.get_elapsed()) / 1ms - 100) << "rate=" << rate;
    }
  }
}

TEST_F(ReplicaExpiryTest, TimeInAScriptDoesNotGoBackwardAfterAPromotion) {
  const auto read_time_ms = [&] {
    return std::stoll(replica_client.run_command(
        {"EVAL", "local time = redis.call('TIME') return time[1] * 1000 + time[2] / 1000", "0"}));
  };
  world.run_for(1s);
  replica.advance_monotonic_clock(150ms);  // Too short for a gap.
  replica.set_wall_clock_error(150ms);
  const int64_t replica_time_ms = read_time_ms();
  ASSERT_EQ(replica_client.run_command({"CLUSTER", "FAILOVER"}), "OK");
  ASSERT_TRUE(world.run_until([&] { return replica.has_role(ServingRole::kPrimary); }, 1s, 1ms));
  ASSERT_LT(to_unix_ms(replica.get_services().log.get_shard_time()), replica_time_ms);

  // The attempts that wait leave no write, and the time is the base of the script's deadlines.
  const int64_t primary_time_ms = std::stoll(replica_client.run_command(
      {"EVAL",
       "redis.call('INCR', KEYS[1]) redis.call('PEXPIRE', KEYS[1], 9000) "
       "local time = redis.call('TIME') return time[1] * 1000 + time[2] / 1000",
       "1", key}));
  EXPECT_GE(primary_time_ms, replica_time_ms);
  EXPECT_GE(read_time_ms(), primary_time_ms);
  EXPECT_EQ(replica_client.run_command({"GET", key}), "1");
  EXPECT_EQ(replica_client.run_command({"PEXPIRETIME", key}),
            std::to_string(primary_time_ms + 9000));
}

// A replica extrapolates its time over a few heartbeats at most, so a large error needs rare ones.
class RareHeartbeatExpiryTest : public ReplicaExpiryTest {
 protected:
  RareHeartbeatExpiryTest()
      : ReplicaExpiryTest({.replication = {.heartbeat_interval = 2s, .election_timeout = 7s}}) {}
};

TEST_F(RareHeartbeatExpiryTest, TimeInAScriptIsRefusedWhileTheShardTimeIsFarBehindTheConnection) {
  const Command script{"EVAL", "redis.call('INCR', KEYS[1]) return redis.call('TIME')[1]", "1",
                       key};
  world.run_for(10'500ms);
  replica.advance_monotonic_clock(2300ms);
  replica.set_wall_clock_error(2300ms);
  replica_client.send_command({"TIME"});
  const int64_t reported_seconds = std::stoll(replica_client.receive_reply().elements.at(0).text);
  ASSERT_GE(reported_seconds, to_unix_ms(primary.get_services().log.get_shard_time()) / 1000 + 2);
  ASSERT_EQ(replica_client.run_command({"CLUSTER", "FAILOVER"}), "OK");
  ASSERT_TRUE(world.run_until([&] { return replica.has_role(ServingRole::kPrimary); }, 1s, 1ms));

  EXPECT_THAT(replica_client.run_command(script), StartsWith("-TRYAGAIN The shard time is"));
  EXPECT_THAT(replica_client.run_transaction({{"INCR", key}, {"TIME"}}),
              testing::HasSubstr("TRYAGAIN The shard time is"));
  EXPECT_EQ(replica_client.run_command({"EXISTS", key}), "0");

  world.run_for(1500ms);
  EXPECT_GE(std::stoll(replica_client.run_command(script)), reported_seconds);
  EXPECT_EQ(replica_client.run_command({"GET", key}), "1");
}

using PrimaryExpiryTest = ReplicaExpiryTest;

TEST_F(PrimaryExpiryTest, RequestAtTheInstantOfAClockJumpSeesTheHold) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "EX", "600"}), "OK");
  delay_messages(20ms);
  primary.set_wall_clock_error(1h);
  primary.advance_monotonic_clock(1h);
  EXPECT_EQ(client.run_command({"TTL", key}), "600");
  world.run_for(2s);
  EXPECT_EQ(client.run_command({"TTL", key}), "598");
}

// Expected failures: see README.md#known-issues. The tolerance is the skew of correct wall clocks.
TEST_F(PrimaryExpiryTest, SmallClockJumpExpiresNoHoldEarly) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "100"}), "OK");
  primary.set_wall_clock_error(110ms);
  primary.advance_monotonic_clock(110ms);

  const std::string value = client.run_command({"GET", key});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(value, "held"), "value");
}

TEST_F(PrimaryExpiryTest, StoppedClocksKeepNoHoldAlive) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "30"}), "OK");
  primary.set_clock_rates({0.001, 0});
  world.run_for(200ms);

  const std::string value = client.run_command({"GET", key});
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(value, "held"), "value");
}

class MissedPauseExpiryTest : public ReplicaExpiryTest {
 protected:
  void persist_key_after_missed_pause() {
    world.run_for(10s);
    ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "200"}), "OK");
    world.run_for(20ms);
    primary.set_clock_rates({0.001, 0});  // At a rate of zero, the tick counter takes over.
    for (auto* node : {&primary, &replica, &other_replica}) {
      node->pause_process(1500ms);
    }
    world.run_for(1499ms);
    client.send_command({"PERSIST", key});
    primary.set_clock_rates({});
  }
};

TEST_F(MissedPauseExpiryTest, WriteAfterAMissedPauseHasNoEffect) {
  for (int round = 0; round < 3; ++round) {
    persist_key_after_missed_pause();
    EXPECT_THAT(client.receive_text(), StartsWith("-UNKNOWN"));
    primary.set_wall_clock_error({});
    world.run_for(2s);
    ASSERT_EQ(replica_client.run_command({"DBSIZE"}), "0");
  }
}

// Expected to fail: this is outside the fault model. See "Clocks" in docs/guide/guarantees.md.
TEST_F(MissedPauseExpiryTest, WriteAfterAMissedPauseHasNoEffectIfThePrimaryDies) {
  persist_key_after_missed_pause();
  const ReplicatedLog& log = replica.get_services().log;
  ASSERT_TRUE(world.run_until(
      [&] { return log.get_last_position().index > log.get_commit_index(); }, 1s, 10us));
  primary.kill_process();
  world.run_for(2s);
  const std::string key_count = replica_client.run_command({"DBSIZE"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(key_count, "0"), "key_count");
}

TEST_F(PrimaryExpiryTest, ClockJumpEndsNoImportLease) {
  ASSERT_EQ(client.run_command({"IMPORT", "BEGIN", "job", "SLOTSRANGE", "1", "1"}), "OK");
  primary.advance_monotonic_clock(1h);
  world.run_for(100ms);
  EXPECT_EQ(client.run_command({"IMPORT", "APPLY", "job", "source", "1", "SET", key, "v"}), "OK");
}

TEST_F(ReplicaExpiryTest, OnlyReplicaDoesNotWitnessTheTimeOfASlowPrimary) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "3000"}), "OK");
  other_replica.kill_process();
  primary.set_clock_rates({0.7, 0.7});
  world.run_for(3500ms);
  EXPECT_NE(client.run_command({"GET", key}), "held");
}

// No pause in these tests causes an election.
class PausedPrimaryExpiryTest : public ReplicaExpiryTest {
 protected:
  PausedPrimaryExpiryTest()
      : ReplicaExpiryTest(NodeSettings{.replication = {.election_timeout = 450ms}}) {}
};

TEST_F(PausedPrimaryExpiryTest, KeyThatExpiresDuringAPauseIsNotServed) {
  delay_messages(5ms);
  for (BlockingClient* reader : {&client, &replica_client}) {
    ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "250"}), "OK");
    ASSERT_EQ(reader->run_command({"DBSIZE"}), "1");
    primary.pause_process(300ms);
    world.run_for(290ms);
    EXPECT_EQ(reader->run_command({"DBSIZE"}), "0");
  }
}

}  // namespace
}  // namespace slotkv::simulation
