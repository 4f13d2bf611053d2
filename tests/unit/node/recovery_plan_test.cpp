#include "simulation/recovery_coordinator.h"
#include "unit/node/paused_handoff.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

// The other shard has prepared the slot of `other_key`.
class PreparedSlotRecoveryTest : public ShardTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(client.run_command({"MSET", key, "sold", other_key, "sold"}), "OK");
    pause_at_handoff(cluster, Slot{2}, primary, foreign_primary);
    world.run_for(1s);
  }

  // `primary` must be cut off. Its successor rolls the handoff back, and then both replicas stop.
  void abandon_handoff() {
    resume_handoffs(primary);
    ASSERT_THAT(
        client.run_command({"CLUSTER", "SETSLOT", "2", "NODE", format_node_id(foreign_primary)}),
        StartsWith("-"));
    ASSERT_EQ(cluster.connect_to(wait_for_new_primary())
                  .run_command({"CLUSTER", "SETSLOT", "2", "STABLE"}),
              "OK");
    world.run_for(1s);
    for (Machine* machine : {&primary, &replica, &other_replica}) {
      machine->lose_power();
    }
    network.restore_all_links();
    primary.start_process();
  }

  // Returns a client of the new primary.
  BlockingClient recover_shard() {
    world.run_for(2s);
    EXPECT_EQ(cluster.connect_to(primary).run_command({"CLUSTER", "RECOVER"}), "OK");
    world.run_for(5s);
    return cluster.connect_to(*Cluster::find_primary(shard));
  }

  RecoveryCoordinator coordinator{cluster};
};

TEST_F(PreparedSlotRecoveryTest, SoleSurvivorServesAllSlots) {
  replica.kill_process();
  other_replica.kill_process();

  BlockingClient reader = recover_shard();

  EXPECT_EQ(reader.run_command({"GET", key}), "sold");
  EXPECT_EQ(reader.run_command({"GET", other_key}), "sold");
}

TEST_F(PreparedSlotRecoveryTest, ReplicaOfARecoveredSourceServesTheSlot) {
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    machine->lose_power();
  }
  primary.start_process();
  replica.start_process();
  recover_shard();
  BlockingClient reader =
      cluster.connect_to(primary.has_role(ServingRole::kPrimary) ? replica : primary);
  ASSERT_EQ(reader.run_command({"READONLY"}), "OK");
  EXPECT_EQ(reader.run_command({"GET", key}), "sold");
  EXPECT_EQ(reader.run_command({"GET", other_key}), "sold");
}

using SecondLogRecoveryTest = PreparedSlotRecoveryTest;

TEST_F(SecondLogRecoveryTest, LearnerContributesNoAbandonedHandoff) {
  Machine& learner = *shard.machines.back();
  learner.start_process();
  ASSERT_EQ(client.run_command(append_identity({"CLUSTER", "ADDLEARNER"}, learner)), "OK");
  world.run_for(1s);
  for (const Machine* inside : {&primary, &learner}) {
    for (const Machine* outside : {&replica, &other_replica}) {
      network.cut_link(*inside, *outside);
      network.cut_link(*outside, *inside);
    }
  }
  abandon_handoff();

  BlockingClient admin = recover_shard();

  EXPECT_EQ(admin.run_command({"GET", other_key}), "sold");
}

TEST_F(SecondLogRecoveryTest, RecoveryBesideAnOldDiskCommitsNoAbandonedHandoff) {
  const MemoryFileSystem old_disk = replica.get_disk();
  network.isolate_machine(primary);
  abandon_handoff();
  replica.get_disk() = old_disk;
  replica.start_process();

  const std::string reply = recover_shard().run_command({"GET", other_key});

  EXPECT_EQ(reply, "sold");
}

}  // namespace
}  // namespace slotkv::simulation
