#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class HandoffLatencyTest : public ShardTest {
 protected:
  static constexpr Duration kDiskLatency = 20ms;

  void SetUp() override {
    for (Machine& machine : cluster.get_machines()) {
      machine.set_extra_disk_latency(kDiskLatency);
    }
    world.run_for(5s);
    const Duration write_time = world.get_elapsed();
    ASSERT_EQ(client.run_command({"SET", key, "sold"}), "OK");
    commit_duration = world.get_elapsed() - write_time;
  }

  std::string start_migration() {
    return client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                               format_node_id(foreign_primary)});
  }
  static SlotState get_state(const Machine& machine) {
    return machine.get_services().keyspace.get_slot_state(Slot{1});
  }
  bool wait_for_state(const Machine& machine, SlotState state) {
    return world.run_until([&] { return get_state(machine) == state; }, 5s);
  }

  Duration commit_duration{};
};

TEST_F(HandoffLatencyTest, FrozenWritesWaitForFourConsecutiveCommits) {
  primary.get_services().settings.transfer.max_unfrozen_seal_count = 0;
  ASSERT_EQ(start_migration(), "OK");
  ASSERT_TRUE(wait_for_state(primary, SlotState::kMigrating));
  const Duration freeze_time = world.get_elapsed();
  ASSERT_TRUE(wait_for_state(foreign_primary, SlotState::kStable));
  ASSERT_EQ(cluster.connect_to(foreign_primary).run_command({"GET", key}), "sold");

  EXPECT_LT(world.get_elapsed() - freeze_time, 4 * commit_duration + kDiskLatency / 2);
}

TEST_F(HandoffLatencyTest, WriteAfterAnUnfrozenSealIsRedirectedWithTheCommitOfTheHandoff) {
  ASSERT_EQ(start_migration(), "OK");
  ASSERT_TRUE(world.run_until([&] { return get_state(primary) != SlotState::kStable; }, 5s));
  ASSERT_EQ(get_state(primary), SlotState::kAbsent);
  const Duration handoff_time = world.get_elapsed();

  EXPECT_EQ(client.run_command({"SET", key, "late"}), format_moved(1, foreign_primary));

  const ReplicatedLog& log = primary.get_services().log;
  EXPECT_EQ(log.get_commit_index(), log.get_last_position().index);
  EXPECT_LT(world.get_elapsed() - handoff_time, commit_duration + kDiskLatency / 2);
}

}  // namespace
}  // namespace slotkv::simulation
