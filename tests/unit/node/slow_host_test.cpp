#include <gtest/gtest-spi.h>

#include <ranges>

#include "replication/messages.h"
#include "unit/node/host_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

enum class Slowness : uint8_t { kOutputDelay, kInputDelay, kLoss, kSyncs, kCpuQuota };

class SlowHostTest : public HostFixture {
 protected:
  using HostFixture::HostFixture;

  void slow_down_node(Machine& node, Slowness slowness, Duration duration) {
    Network& network = cluster.get_network();
    switch (slowness) {
      case Slowness::kOutputDelay:
        network.set_extra_delay(node, {.output = 100ms});
        break;
      case Slowness::kInputDelay:
        network.set_extra_delay(node, {.input = 100ms});
        break;
      case Slowness::kLoss:  // TCP turns a loss into a stall of all later messages.
        for (Duration delay{}; delay < duration; delay += 10ms) {
          world.schedule_event(delay, [&] {
            network.set_extra_delay(node, {world.get_random().draw_boolean(0.2) ? 200ms : 0ms});
          });
        }
        break;
      case Slowness::kSyncs:
        node.set_extra_disk_latency(45ms);
        break;
      case Slowness::kCpuQuota:
        world.schedule_event(world.draw_duration(0ms, 100ms),
                             [&node, duration] { node.throttle_process(duration); });
        break;
    }
    world.schedule_event(duration, [&] {
      network.set_extra_delay(node, {});
      node.set_extra_disk_latency({});
    });
  }

  void slow_down_host(size_t host, Slowness slowness, Duration duration) {
    for (Machine* node : list_nodes(host)) {
      slow_down_node(*node, slowness, duration);
    }
  }

  // Returns the time from the end of a fault of host 0 until all its nodes serve again.
  Duration measure_hold_off() {
    slow_down_host(0, Slowness::kOutputDelay, 2s);
    world.run_for(2s);
    const Duration start_time = world.get_elapsed();
    EXPECT_TRUE(world.run_until([&] { return count_serving_nodes()[0] == 3; }, 100s, 100ms));
    return world.get_elapsed() - start_time;
  }

  void expect_no_action(uint64_t election_count = 0) {
    EXPECT_EQ(count_elections(), election_count);
    for (const Machine& node : cluster.get_machines()) {
      if (node.is_running()) {
        EXPECT_EQ(node.get_services().statistics.replica_withdrawal_count, 0) << node.get_name();
      }
    }
  }
};

// The parameters are the fault and the random seed.
class SlownessTest : public testing::WithParamInterface<std::tuple<Slowness, int>>,
                     public SlowHostTest {
 protected:
  SlownessTest() : SlowHostTest(std::get<int>(GetParam())) {}

  const Slowness slowness = std::get<Slowness>(GetParam());
};

INSTANTIATE_TEST_SUITE_P(Faults, SlownessTest,
                         testing::Combine(testing::Values(Slowness::kOutputDelay,
                                                          Slowness::kInputDelay, Slowness::kLoss,
                                                          Slowness::kSyncs, Slowness::kCpuQuota),
                                          testing::Range(1, 4)));

TEST_P(SlownessTest, SlowHostLosesItsClientsWithinTwoSecondsAndRegainsThem) {
  slow_down_host(0, slowness, 5s);
  run_writes(2s);
  EXPECT_EQ(count_primaries()[0], 0);
  EXPECT_THAT(count_serving_nodes(), ElementsAre(0, 3, 3));
  run_writes(10s);
  EXPECT_THAT(count_serving_nodes(), ElementsAre(0, 3, 3));
  run_writes(6s);
  EXPECT_THAT(count_serving_nodes(), ElementsAre(3, 3, 3));
  EXPECT_THAT(count_primaries(), ElementsAre(1, 1, 1));
  EXPECT_EQ(count_elections(), 2);
}

TEST_P(SlownessTest, UniformSlownessMovesNothing) {
  for (size_t host = 0; host < kHostCount; ++host) {
    slow_down_host(host, slowness, 60s);
  }
  run_writes(65s);
  expect_no_action();
}

TEST_F(SlowHostTest, SlowReplicaLeavesTheMapAndRefusesAFailoverButServesItsReaders) {
  BlockingClient reader = cluster.connect_to(get_node(1, 0));
  const Command read{"GET", get_hash_tag(cluster.get_shards()[1].pinned_slot) + "absent"};
  ASSERT_EQ(reader.run_command({"READONLY"}), "OK");
  slow_down_host(0, Slowness::kSyncs, 3s);
  run_writes(2s);
  EXPECT_EQ(reader.run_command(read), "nil");
  EXPECT_EQ(reader.run_transaction({read}), "[nil]");
  EXPECT_THAT(reader.run_command({"CLUSTER", "SLOTS"}),
              testing::Not(HasSubstr(get_node(1, 0).get_name())));
  EXPECT_THAT(reader.run_command({"CLUSTER", "FAILOVER"}), StartsWith("-ERR this node is slow"));
  EXPECT_THAT(read_info(get_node(0, 0)), HasSubstr("primary_moves_slow_host:1"));
  EXPECT_THAT(read_info(get_node(1, 1)), HasSubstr("replica_withdrawals:1"));
}

TEST_F(SlowHostTest, DrainingReplicaRedirectsItsReaders) {
  BlockingClient reader = cluster.connect_to(get_node(1, 0));
  const Command read{"GET", get_hash_tag(cluster.get_shards()[1].pinned_slot) + "absent"};
  ASSERT_EQ(reader.run_command({"READONLY"}), "OK");
  get_node(1, 0).get_services().settings.profile.is_draining = true;
  run_writes(1s);
  EXPECT_THAT(reader.run_command(read), testing::EndsWith(get_node(1, 1).get_name() + ":7000"));
  get_node(1, 0).get_services().settings.profile.is_draining = false;
  run_writes(1s);
  EXPECT_EQ(reader.run_command(read), "nil");
}

TEST_F(SlowHostTest, HoldOffOfAFlappingHostDoublesUntilItHasLongBeenHealthy) {
  for (const int expected_seconds : {10, 20, 40}) {
    EXPECT_EQ(measure_hold_off() / 1s, expected_seconds);
  }
  world.run_for(601s);
  EXPECT_LT(measure_hold_off(), 11s);
}

TEST_F(SlowHostTest, HostThatFlapsWithinItsHoldOffCausesOneElection) {
  for (int count = 0; count < 10; ++count) {
    slow_down_host(0, Slowness::kSyncs, 2s);
    run_writes(6s);
  }
  EXPECT_EQ(count_elections(), 1);
}

// Twelve shards on six hosts, of which a random one is slow every 23 s.
TEST(NoisyHostsTest, BalanceDoesNotUndoTheEvictionsOfHostsThatAreSlowInTurn) {
  constexpr size_t kHostCount = 6;
  Cluster cluster({.shard_count = 2 * kHostCount});
  World& world = cluster.get_world();
  std::array<std::vector<Machine*>, kHostCount> hosts;
  for (size_t shard_index = 0; const Shard& shard : cluster.get_shards()) {
    for (size_t index = 0; index < Cluster::kFounderCount; ++index) {
      const size_t host = (shard_index + index) % kHostCount;
      shard.machines[index]->get_services().settings.profile.host_id = std::to_string(host);
      hosts[host].push_back(shard.machines[index]);
    }
    ++shard_index;
  }
  const auto count_moves = [&](PrimaryMoveReason reason) {
    uint64_t count = 0;
    for (const Machine* node : hosts | std::views::join) {
      count += node->get_services().log.get_primary_move_counts()[static_cast<size_t>(reason)];
    }
    return count;
  };

  Random random(1);
  for (size_t period = 0; period < 3 * kHostCount; ++period) {
    const size_t host = random.draw_below(kHostCount);
    for (const auto& [delay, duration] : {std::pair{0ms, 20s}, {100ms, 3s}, {0ms, 0s}}) {
      for (const Machine* node : hosts[host]) {
        cluster.get_network().set_extra_delay(*node, {.output = delay});
      }
      world.run_for(duration);
    }
  }

  EXPECT_LE(5 * count_moves(PrimaryMoveReason::kBalance),
            2 * count_moves(PrimaryMoveReason::kSlowHost));
}

// Expected to fail: see README.md#known-issues.
TEST_F(SlowHostTest, PrimariesStayOnceEveryHostHasBeenSlow) {
  const auto slow_down_each_host = [&] {
    for (size_t host = 0; host < kHostCount; ++host) {
      slow_down_host(host, Slowness::kOutputDelay, 3s);
      world.run_for(23s);
    }
  };
  slow_down_each_host();
  const uint64_t initial_count = count_elections();

  slow_down_each_host();

  const uint64_t election_count = count_elections() - initial_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(election_count, 0), "election_count");
}

TEST_F(SlowHostTest, HostWithAllPrimariesDoesNotWaitForTheOthersRelapses) {
  for (const size_t host : {0, 1}) {
    slow_down_host(host, Slowness::kOutputDelay, 3s);
    world.run_for(5s);
  }
  ASSERT_THAT(count_primaries(), ElementsAre(0, 0, 3));
  world.run_for(15s);
  EXPECT_LT(count_primaries()[2], 3);
  world.run_for(30s);
  EXPECT_THAT(count_primaries(), ElementsAre(1, 1, 1));
}

TEST_F(SlowHostTest, IdleShardLeavesAHostThatTheOtherShardsFindSlow) {
  slow_down_host(2, Slowness::kSyncs, 5s);
  run_writes(2s, /*shard_count=*/2);
  EXPECT_EQ(count_primaries()[2], 0);
  EXPECT_THAT(count_serving_nodes(), ElementsAre(3, 3, 0));
}

TEST_F(SlowHostTest, SlowObserversAccuseNobody) {
  slow_down_host(0, Slowness::kCpuQuota, 20s);
  slow_down_host(1, Slowness::kSyncs, 20s);
  run_writes(20s);
  expect_no_action();
}

TEST_F(SlowHostTest, OneBadLinkAccusesNeitherEnd) {
  for (int count = 0; count < 50; ++count) {
    cluster.get_network().cut_link(get_node(0, 0), get_node(0, 1));
    run_writes(300ms);
    cluster.get_network().restore_all_links();
    run_writes(60ms);
  }
  expect_no_action();
}

TEST_F(SlowHostTest, SlowCommandsDoNotMakeAPrimarySlow) {
  for (int count = 0; count < 200; ++count) {
    const Duration duration = world.draw_duration(30ms, 300ms);
    get_node(0, 0).stall_event_loop(duration, /*is_computing=*/true);
    world.run_for(duration + 1ms);
  }
  expect_no_action();
}

TEST_F(SlowHostTest, WritesThatAreSlowOnEveryMemberInTurnMakeNoneSlow) {
  for (int count = 0; count < 20; ++count) {
    get_node(0, 1).stall_event_loop(800ms, /*is_computing=*/true);
    get_node(0, 2).stall_event_loop(800ms, /*is_computing=*/true);
    world.run_for(801ms);
    get_node(0, 0).stall_event_loop(1600ms, /*is_computing=*/true);
    world.run_for(1601ms);
  }
  expect_no_action();
}

TEST_F(SlowHostTest, ReplicaServesAtOnceAfterOnePauseRestartOrPartition) {
  cluster.get_network().cut_link(get_node(2, 0), get_node(2, 1));
  cluster.get_network().cut_link(get_node(2, 0), get_node(2, 2));
  get_node(0, 1).pause_process(3s);
  get_node(1, 0).kill_process();
  run_writes(3s);
  get_node(1, 0).start_process();
  cluster.get_network().restore_all_links();
  run_writes(1s);
  EXPECT_THAT(count_serving_nodes(), ElementsAre(3, 3, 3));
  expect_no_action();
}

TEST_F(SlowHostTest, DisabledEvictionOnlyReportsTheSlowHost) {
  configure_cluster("evict-slow-hosts", "no");
  slow_down_host(0, Slowness::kOutputDelay, 20s);
  run_writes(15s);
  EXPECT_THAT(read_info(get_node(0, 0)), HasSubstr("slow:1"));
  expect_no_action();
}

TEST_F(SlowHostTest, HealthyClusterStopsSendingReports) {
  measure_hold_off();
  run_writes(5s);
  world.run_for(30s);
  int report_count = 0;
  cluster.get_network().set_message_filter([&](const Endpoint&, PeerChannel, std::string& bytes) {
    const std::optional<ReplicationMessage> message = decode_replication_message(bytes);
    report_count += message && std::holds_alternative<HealthReport>(message->body) ? 1 : 0;
    return true;
  });
  world.run_for(5s);
  EXPECT_EQ(report_count, 0);
}

}  // namespace
}  // namespace slotkv::simulation
