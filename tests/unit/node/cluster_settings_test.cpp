#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::Each;
using testing::EndsWith;
using testing::HasSubstr;

class ClusterSettingsTest : public ShardTest {
 protected:
  using ShardTest::ShardTest;

  void change_settings(const Command& command) {
    ASSERT_EQ(client.run_command(command), "OK");
    world.run_for(1s);
  }

  // Of the running nodes.
  std::vector<size_t> list_client_limits() {
    std::vector<size_t> limits;
    for (const Machine& machine : cluster.get_machines()) {
      if (machine.is_running()) {
        limits.push_back(machine.get_services().settings.clients.max_client_count);
      }
    }
    return limits;
  }

  static const MemoryLimits& get_memory_limits(const Machine& machine) {
    return machine.get_services().settings.memory;
  }
};

TEST_F(ClusterSettingsTest, ReachStoppedNodesAndSparesAndSurviveAPowerLossOfAllNodes) {
  Cluster::add_spare(*shard.machines[3], primary);
  replica.kill_process();
  change_settings({"CLUSTER", "SETCONFIG", "maxclients", "77"});
  EXPECT_EQ(list_client_limits(), std::vector<size_t>(6, 77));

  std::vector<Machine*> machines{&replica};
  for (Machine& machine : cluster.get_machines()) {
    if (machine.is_running()) {
      machines.push_back(&machine);
    }
  }
  std::ranges::for_each(machines, &Machine::lose_power);
  std::ranges::for_each(machines, &Machine::start_process);
  world.run_for(10s);
  EXPECT_EQ(list_client_limits(), std::vector<size_t>(7, 77));
}

TEST_F(ClusterSettingsTest, NodeOverrideLastsUntilTheNextChangeOfThatSetting) {
  change_settings({"CLUSTER", "SETCONFIG", "maxclients", "77"});
  ASSERT_EQ(replica_client.run_command({"CONFIG", "SET", "maxclients", "5"}), "OK");
  change_settings({"CLUSTER", "SETCONFIG", "timeout", "900"});
  EXPECT_EQ(replica.get_services().settings.clients.max_client_count, 5);
  change_settings({"CLUSTER", "SETCONFIG", "maxclients", "77"});
  EXPECT_THAT(list_client_limits(), Each(77));
}

TEST_F(ClusterSettingsTest, SurviveFlushesOfScriptsAndFunctions) {
  change_settings({"CLUSTER", "SETCONFIG", "maxclients", "77"});
  change_settings({"FUNCTION", "FLUSH"});
  change_settings({"SCRIPT", "FLUSH"});
  EXPECT_THAT(list_client_limits(), Each(77));
}

TEST_F(ClusterSettingsTest, UnsetImportBudgetFollowsMaxmemoryAgain) {
  change_settings({"CLUSTER", "SETCONFIG", "import-budget", "1mb"});
  change_settings({"CLUSTER", "UNSETCONFIG", "import-budget"});
  change_settings({"CLUSTER", "SETCONFIG", "maxmemory", "64mb"});
  EXPECT_EQ(get_memory_limits(replica).import_budget_bytes, 16 * kMiB);
}

TEST_F(ClusterSettingsTest, ConflictingSettingBlocksNoOtherAndAppliesOnceItIsValid) {
  ASSERT_EQ(replica_client.run_command({"CONFIG", "SET", "import-budget", "100mb"}), "OK");
  EXPECT_THAT(replica_client.run_command({"CLUSTER", "SETCONFIG", "DRYRUN", "maxmemory", "64mb"}),
              HasSubstr("must be less than maxmemory"));
  change_settings({"CLUSTER", "SETCONFIG", "maxmemory", "64mb", "maxclients", "77"});
  EXPECT_THAT(list_client_limits(), Each(77));
  EXPECT_EQ(get_memory_limits(replica).max_memory_bytes, MemoryLimits().max_memory_bytes);
  change_settings({"CLUSTER", "SETCONFIG", "import-budget", "1mb"});
  EXPECT_EQ(get_memory_limits(replica).max_memory_bytes, 64 * kMiB);
}

TEST_F(ClusterSettingsTest, UncommittedChangeIsRolledBack) {
  // Isolates the primary between the round that reads the sequence and the commit of the entry.
  bool is_isolated = false;
  network.set_message_filter([&](const Endpoint&, PeerChannel, std::string& message) {
    if (message.find("setting/") != std::string::npos && !std::exchange(is_isolated, true)) {
      network.isolate_machine(primary);
    }
    return true;
  });
  client.send_command({"CLUSTER", "SETCONFIG", "maxclients", "77"});
  ASSERT_TRUE(world.run_until([&] { return list_client_limits().front() == 77; }, 1s));
  world.run_for(5s);
  EXPECT_NE(client.receive_text(), "OK");
  network.restore_all_links();
  world.run_for(5s);
  EXPECT_THAT(list_client_limits(), Each(ClientLimits().max_client_count));
}

TEST_F(ClusterSettingsTest, StartupMemoryLimitOfAReturningMemberRefusesNoWrite) {
  replica.kill_process();
  replica.get_startup_settings().memory = {kMiB, kMiB / 4};
  for (const std::string name : {"a", "b", "c"}) {
    ASSERT_EQ(client.run_command({"SET", make_key(1, name), std::string(kMiB, 'x')}), "OK");
  }
  change_settings({"CLUSTER", "SETCONFIG", "maxmemory", "64mb"});
  replica.start_process();
  for (const Duration end_time = world.get_elapsed() + 1s; world.get_elapsed() < end_time;) {
    ASSERT_THAT(client.run_command({"APPEND", key, "x"}), testing::Not(StartsWith("-")));
  }
  EXPECT_EQ(get_memory_limits(replica).max_memory_bytes, 64 * kMiB);
}

class Version3ClusterSettingsTest : public ClusterSettingsTest {
 protected:
  Version3ClusterSettingsTest()
      : ClusterSettingsTest({.replication = {.initial_format_version = kFormatVersion3}}) {}
};

TEST_F(Version3ClusterSettingsTest, ChangeIsRefused) {
  EXPECT_THAT(client.run_command({"CLUSTER", "SETCONFIG", "maxclients", "77"}),
              testing::AllOf(HasSubstr("cluster settings"), EndsWith("finish the upgrade first")));
}

}  // namespace
}  // namespace slotkv::simulation
