#include "transfer/migration_control.h"
#include "transfer/transfer_manager.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

using MigrationThrottleTest = ShardTest;

// Each PEXPIRE keeps a whole value for undo on the target, whose syncs take 80 ms.
TEST_F(MigrationThrottleTest, OnlyWritesThatOutrunTheCopyWait) {
  constexpr int kPipelineLength = 20;
  for (Machine* machine : std::span(cluster.get_shards()[1].machines).first(3)) {
    machine->get_services().settings.memory.import_budget_bytes = 2 * kMiB;
    machine->set_extra_disk_latency(80ms);
  }
  for (int index = 0; index < 200; ++index) {
    ASSERT_EQ(client.run_command({"SET", key + std::to_string(index), std::string(4000, 'v')}),
              "OK");
  }
  ASSERT_EQ(client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                                format_node_id(foreign_primary)}),
            "OK");

  size_t throttled_count = 0;  // The pipelines that have waited once, for slot_move_timeout.
  std::string reply = "1";
  for (int round = 0; reply == "1"; ++round) {
    ASSERT_LT(world.get_elapsed(), 30s);
    Duration start_time = world.get_elapsed();
    ASSERT_EQ(client.run_transaction({{"INCR", other_key}}), format_text("[{}]", round + 1));
    ASSERT_LT(world.get_elapsed() - start_time, 50ms);

    start_time = world.get_elapsed();
    for (int index = 0; index < kPipelineLength; ++index) {
      client.send_command(
          {"PEXPIRE", key + std::to_string(index), std::to_string(600'000 + round)});
    }
    for (int index = 0; index < kPipelineLength; ++index) {
      reply = client.receive_text();
    }
    const Duration duration = world.get_elapsed() - start_time;
    throttled_count += duration >= 100ms && duration < 150ms ? 1 : 0;
  }

  EXPECT_EQ(reply, format_moved(1, foreign_primary));
  EXPECT_GE(throttled_count, 20);
  world.run_for(1s);  // The source redirects before the target has committed the activation.
  EXPECT_EQ(cluster.connect_to(foreign_primary).run_command({"DBSIZE"}), "200");
}

// Two freezes time out on the target's syncs of 400 ms, which throttles the slot.
TEST_F(MigrationThrottleTest, ThrottledPipelineDoesNotOvertakeAWaiter) {
  for (Machine* machine : std::span(cluster.get_shards()[1].machines).first(3)) {
    machine->set_extra_disk_latency(400ms);
  }
  primary.get_services().settings.transfer.freeze_timeout = 5ms;
  primary.get_services().settings.transfer.max_unfrozen_seal_count = 0;
  ASSERT_EQ(client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                                format_node_id(foreign_primary)}),
            "OK");
  auto waiter = cluster.connect_to(primary);
  waiter.send_command({"BLPOP", key, "0"});
  while (primary.get_services().transfers.get_throttled_slots().is_empty()) {
    ASSERT_LT(world.get_elapsed(), 30s);
    world.run_for(10ms);
  }

  client.send_command({"RPUSH", key, "job"});
  client.send_command({"LLEN", key});

  EXPECT_EQ(client.receive_text(), "1");
  EXPECT_EQ(client.receive_text(), "0");
}

}  // namespace
}  // namespace slotkv::simulation
