#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

using HandoffLatencyTest = ShardTest;

TEST_F(HandoffLatencyTest, WritesWaitForFourConsecutiveCommits) {
  constexpr Duration kDiskLatency = 20ms;
  for (Machine& machine : cluster.get_machines()) {
    machine.set_extra_disk_latency(kDiskLatency);
  }
  world.run_for(5s);
  const Duration write_time = world.get_elapsed();
  ASSERT_EQ(client.run_command({"SET", key, "sold"}), "OK");
  const Duration commit_duration = world.get_elapsed() - write_time;
  const auto wait_for_state = [&](const Machine& machine, SlotState state) {
    return world.run_until(
        [&] { return machine.get_services().keyspace.get_slot_state(Slot{1}) == state; }, 5s);
  };

  ASSERT_EQ(client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                                format_node_id(foreign_primary)}),
            "OK");
  ASSERT_TRUE(wait_for_state(primary, SlotState::kMigrating));
  const Duration freeze_time = world.get_elapsed();
  ASSERT_TRUE(wait_for_state(foreign_primary, SlotState::kStable));
  ASSERT_EQ(cluster.connect_to(foreign_primary).run_command({"GET", key}), "sold");

  EXPECT_LT(world.get_elapsed() - freeze_time, 4 * commit_duration + kDiskLatency / 2);
}

}  // namespace
}  // namespace slotkv::simulation
