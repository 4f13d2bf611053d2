// The time that a fault of the host agent costs a client.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/cluster.h"

namespace slotkv::simulation {
namespace {

// A shard on three hosts whose nodes share their agents' logs and links. The parameter is the seed.
class HostAgentTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    world.run_for(500ms);
    for (int count = 0; count < 100 && replica.get_agent_coverage().held_message_count < 3;
         ++count) {
      ASSERT_EQ(client.run_command({"SET", "key", "old"}), "OK");
    }
    ASSERT_GE(replica.get_agent_coverage().held_message_count, 3);
    world.run_for(world.draw_duration({}, 100ms));
  }
  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  // Calls `inject_fault` during a write, and returns the latency of that write.
  Duration measure_write(const std::function<void()>& inject_fault) {
    const Term term = primary.get_services().log.get_term();
    const Duration start_time = world.get_elapsed();
    client.send_command({"SET", "key", "new"});
    world.run_for(world.draw_duration({}, 1500us));
    inject_fault();
    EXPECT_EQ(client.receive_text(), "OK");
    const Duration latency = world.get_elapsed() - start_time;
    world.run_for(1s);
    EXPECT_EQ(primary.get_services().log.get_term(), term);
    return latency;
  }

  Cluster cluster{{.random_seed = GetParam(), .host_count = 4}};
  World& world = cluster.get_world();
  std::deque<Host>& hosts = cluster.get_hosts();
  Machine& primary = cluster.get_machines()[0];
  Machine& replica = cluster.get_machines()[1];
  BlockingClient client = cluster.connect_to(primary);
};

// The simulated disks need up to 30 ms for a write.
constexpr Duration kMaxWriteLatency = 40ms;

TEST_P(HostAgentTest, DeathOfThePrimarysAgentCostsNoHeartbeatInterval) {
  hosts[0].pause_agent(1s);
  EXPECT_LT(measure_write([&] { hosts[0].kill_agent(); }), kMaxWriteLatency);
}

TEST_P(HostAgentTest, DeathOfTheReplicasAgentsCostsNoHeartbeatInterval) {
  const auto kill_agents = [&] {
    hosts[1].kill_agent();
    hosts[2].kill_agent();
  };
  EXPECT_LT(measure_write(kill_agents), kMaxWriteLatency);
}

TEST_P(HostAgentTest, PauseOfAllAgentsCostsOnlyTheTickTimeout) {
  const auto pause_agents = [&] {
    std::ranges::for_each(hosts, [](Host& host) { host.pause_agent(5s); });
  };
  // An idle node sees the last tick up to 50 ms late, and then waits for 100 ms.
  EXPECT_LT(measure_write(pause_agents), 150ms + kMaxWriteLatency);
}

TEST_P(HostAgentTest, StalledSharedLogOfThePrimaryCausesNoFailover) {
  hosts[0].stall_disk(5s);
  EXPECT_LT(measure_write([] {}), 400ms + kMaxWriteLatency);
}

TEST_P(HostAgentTest, NodeReportsAStalledSharedLogUntilItsWriteCompletes) {
  const auto has_log_failed = [&] {
    return primary.get_services().control.read_process_usage().agent.has_log_failed;
  };
  ASSERT_FALSE(has_log_failed());
  hosts[0].stall_disk(2s);
  measure_write([] {});
  EXPECT_TRUE(has_log_failed());
  EXPECT_TRUE(world.run_until([&] { return !has_log_failed(); }, 5s));
}

TEST_P(HostAgentTest, CutAgentLinksCauseNoFailover) {
  hosts[0].cut_link_for(hosts[1], 5s);
  hosts[2].cut_link_for(hosts[0], 5s);
  EXPECT_LT(measure_write([] {}), 175ms + kMaxWriteLatency);
}

TEST_P(HostAgentTest, LateMessagesOfADeadPrimaryDoNotDelayTheFailover) {
  hosts[0].pause_agent(2ms + world.draw_duration({}, 1ms));
  client.send_command({"SET", "key", "new"});
  world.run_for(2ms);
  primary.kill_process();
  EXPECT_TRUE(world.run_until(
      [&] { return Cluster::find_primary(cluster.get_shards()[0]) != nullptr; }, 200ms));
}

INSTANTIATE_TEST_SUITE_P(Seeds, HostAgentTest, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace slotkv::simulation
