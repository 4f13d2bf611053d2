// A replica answers only from a state that it can prove to be at most replica_read_timeout old.

#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::HasSubstr;
using testing::Not;

class ReplicaLagTest : public ShardTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(client.run_command({"SET", key, "free"}), "OK");
    ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
    world.run_for(200ms);
    ASSERT_EQ(replica_client.run_command({"GET", key}), "free");
  }

  void migrate_key_slot() {
    ASSERT_EQ(client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                                  format_node_id(foreign_primary)}),
              "OK");
    ASSERT_TRUE(
        world.run_until([&] { return cluster.find_owner(Slot{1}) == &foreign_primary; }, 5s));
  }

  void expect_no_key_counts(BlockingClient& reader) {
    EXPECT_THAT(reader.run_command({"INFO", "keyspace"}), Not(HasSubstr("keys=")));
    EXPECT_THAT(reader.run_command({"CLUSTER", "SLOT-STATS", "SLOTSRANGE", "1", "2"}),
                StartsWith("-CLUSTERDOWN"));
  }
};

TEST_F(ReplicaLagTest, HeartbeatThatWaitedThroughAPauseProvesNothing) {
  replica.pause_process(20s);
  world.run_for(150ms);
  network.isolate_machine(replica);
  ASSERT_EQ(client.run_command({"SET", key, "sold"}), "OK");
  world.run_for(20s);
  EXPECT_EQ(replica_client.run_command({"GET", key}), format_moved(1, primary));
}

TEST_F(ReplicaLagTest, ReplicaBehindAGrowingQueueServesExactlyWithinItsBound) {
  const Duration start_time = world.get_elapsed();
  for (int sequence = 1; sequence <= 200; ++sequence) {
    const Duration queue_delay = (world.get_elapsed() - start_time) / 2;
    network.set_extra_delay(replica, {.input = queue_delay});
    ASSERT_EQ(client.run_command({"SET", key, std::to_string(sequence)}), "OK");
    world.run_for(100ms);
    if (const auto value = parse_int64(replica_client.run_command({"GET", key}))) {
      ASSERT_GE(*value, sequence - 50);
    } else {
      ASSERT_GT(queue_delay, 4s);
    }
  }
  EXPECT_FALSE(replica.is_serving());
}

TEST_F(ReplicaLagTest, SuspensionOfTheMachineCountsAsLag) {
  network.isolate_machine(replica);
  ASSERT_EQ(client.run_command({"SET", key, "sold"}), "OK");
  replica.set_wall_clock_error(1min);  // All that a process sees of a suspension.
  EXPECT_THAT(replica_client.run_command({"GET", key}), StartsWith("-CLUSTERDOWN"));
}

TEST_F(ReplicaLagTest, WallClockStepRefusesNoRead) {
  replica.set_wall_clock_error(1h);
  EXPECT_EQ(replica_client.run_command({"GET", key}), "free");
  EXPECT_TRUE(replica.has_role(ServingRole::kReplica));
}

TEST_F(ReplicaLagTest, CutOffReplicaCountsNoKeyOfAMovedSlot) {
  EXPECT_THAT(replica_client.run_command({"INFO", "keyspace"}), HasSubstr("keys=1,"));
  EXPECT_THAT(replica_client.run_command({"CLUSTER", "SLOT-STATS", "SLOTSRANGE", "1", "1"}),
              HasSubstr("key-count, 1,"));
  network.isolate_machine(replica);
  migrate_key_slot();
  world.run_for(500ms);
  expect_no_key_counts(replica_client);
}

TEST_F(ReplicaLagTest, RestartedCutOffReplicaCountsNoExpiredKey) {
  ASSERT_EQ(client.run_command({"SET", other_key, "held", "PX", "1000"}), "OK");
  ASSERT_EQ(client.run_command({"DEL", key}), "1");
  world.run_for(200ms);
  network.isolate_machine(replica);
  replica.kill_process();
  world.run_for(2s);
  replica.start_process();
  world.run_for(1s);
  BlockingClient reader = cluster.connect_to(replica);
  expect_no_key_counts(reader);
}

}  // namespace
}  // namespace slotkv::simulation
