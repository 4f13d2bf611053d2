#include "unit/node/host_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class PrimaryBalanceTest : public HostFixture {
 protected:
  void restart_first_host() {
    std::ranges::for_each(list_nodes(0), &Machine::kill_process);
    world.run_for(1s);
    ASSERT_EQ(count_primaries()[0], 0);
    std::ranges::for_each(list_nodes(0), &Machine::start_process);
  }

  void set_draining(size_t host, bool is_draining) {
    for (const Machine* node : list_nodes(host)) {
      node->get_services().settings.profile.is_draining = is_draining;
    }
  }

  bool wait_until_even(Duration timeout) {
    return world.run_until([&] { return count_primaries() == HostCounts{1, 1, 1}; }, timeout,
                           100ms);
  }

  std::string request_failover(Machine& node) {
    return cluster.connect_to(node).run_command({"CLUSTER", "FAILOVER"});
  }
};

TEST_F(PrimaryBalanceTest, RestartedHostRegainsAPrimaryLaterAfterEachRelapse) {
  for (const Duration hold_off : {10s, 20s, 40s}) {
    restart_first_host();
    EXPECT_FALSE(wait_until_even(hold_off - 1s));
    EXPECT_TRUE(wait_until_even(3s));
  }
  world.run_for(60s);
  EXPECT_EQ(count_elections(), 6);
}

TEST_F(PrimaryBalanceTest, DisabledBalanceMovesNothing) {
  configure_cluster("balance-primaries", "no");
  restart_first_host();
  EXPECT_FALSE(wait_until_even(60s));
}

TEST_F(PrimaryBalanceTest, DrainingHostLosesItsPrimariesAndReaders) {
  set_draining(0, true);
  run_writes(300ms);
  EXPECT_EQ(count_primaries()[0], 0);
  EXPECT_THAT(count_serving_nodes(), ElementsAre(0, 3, 3));
  EXPECT_THAT(read_info(get_node(0, 0)), HasSubstr("primary_moves_drain:1"));
  EXPECT_THAT(request_failover(get_node(1, 0)), HasSubstr("this node is draining"));
  EXPECT_FALSE(wait_until_even(30s));
  set_draining(0, false);
  EXPECT_TRUE(wait_until_even(2s));
  EXPECT_EQ(count_elections(), 2);
}

TEST_F(PrimaryBalanceTest, PrimariesStayIfEveryHostDrains) {
  set_draining(1, true);
  set_draining(2, true);
  run_writes(1s);
  set_draining(0, true);
  run_writes(30s);
  EXPECT_THAT(count_primaries(), ElementsAre(3, 0, 0));
}

TEST_F(PrimaryBalanceTest, OperatorsFailoversStandForTenMinutes) {
  for (const auto& [shard_index, host] : {std::pair{0, 1}, {1, 0}, {2, 0}}) {
    ASSERT_EQ(request_failover(get_node(shard_index, host)), "OK");
  }
  world.run_for(599s);
  EXPECT_EQ(count_elections(), 3);
  EXPECT_TRUE(wait_until_even(5s));
}

// Each host is a zone, and the first is preferred.
class PrimaryZoneTest : public PrimaryBalanceTest {
 protected:
  void SetUp() override {
    for (size_t host = 0; host < kHostCount; ++host) {
      configure_host(host, "availability-zone", std::to_string(host));
      for (Machine* node : list_nodes(host)) {
        node->get_startup_settings().profile.zone = std::to_string(host);
      }
    }
    world.run_for(1s);
    ASSERT_EQ(run_on_primary({"CLUSTER", "SETCONFIG", "primary-zone", "0"}), "OK");
    ASSERT_TRUE(wait_until_preferred(12s));
    ASSERT_EQ(count_elections(), 2);
  }

  std::string run_on_primary(const Command& command) {
    return cluster.connect_to(*Cluster::find_primary(cluster.get_shards()[0])).run_command(command);
  }

  bool wait_until_preferred(Duration timeout) {
    return world.run_until([&] { return count_primaries()[0] == 3; }, timeout, 100ms);
  }

  void expect_no_election(Duration duration) {
    const uint64_t election_count = count_elections();
    run_writes(duration);
    EXPECT_EQ(count_elections(), election_count);
  }
};

TEST_F(PrimaryZoneTest, PrimariesStayUntilTheZoneIsUnset) {
  expect_no_election(30s);
  ASSERT_EQ(run_on_primary({"CLUSTER", "UNSETCONFIG", "primary-zone"}), "OK");
  EXPECT_TRUE(wait_until_even(3s));
}

TEST_F(PrimaryZoneTest, OtherZonesShareThePrimariesDuringAnOutage) {
  std::ranges::for_each(list_nodes(0), &Machine::kill_process);
  world.run_for(15s);
  EXPECT_THAT(count_primaries(), testing::UnorderedElementsAre(0, 1, 2));
  expect_no_election(30s);
  std::ranges::for_each(list_nodes(0), &Machine::start_process);
  EXPECT_FALSE(wait_until_preferred(9s));
  EXPECT_TRUE(wait_until_preferred(4s));
}

TEST_F(PrimaryZoneTest, DrainOverridesThePreference) {
  set_draining(0, true);
  run_writes(15s);
  EXPECT_EQ(count_primaries()[0], 0);
  expect_no_election(30s);
  set_draining(0, false);
  EXPECT_TRUE(wait_until_preferred(3s));
}

TEST_F(PrimaryZoneTest, SlowHostOverridesThePreference) {
  const auto set_output_delay = [&](Duration delay) {
    for (const Machine* node : list_nodes(0)) {
      cluster.get_network().set_extra_delay(*node, {.output = delay});
    }
  };
  set_output_delay(100ms);
  run_writes(15s);
  EXPECT_EQ(count_primaries()[0], 0);
  expect_no_election(45s);
  set_output_delay({});
  run_writes(15s);
  EXPECT_EQ(count_primaries()[0], 3);
}

TEST_F(PrimaryZoneTest, OperatorsFailoverOverridesThePreference) {
  ASSERT_EQ(request_failover(get_node(0, 1)), "OK");
  world.run_for(1s);
  expect_no_election(30s);
  EXPECT_THAT(count_primaries(), ElementsAre(2, 1, 0));
}

}  // namespace
}  // namespace slotkv::simulation
