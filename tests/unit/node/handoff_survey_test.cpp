#include <gtest/gtest-spi.h>

#include "topology/gossip_messages.h"
#include "unit/node/shard_fixture.h"
#include "util/serialization.h"

namespace slotkv::simulation {
namespace {

// The other shard has prepared the slot of `other_key`.
class PreparedSlotSurveyTest : public ShardTest {
 protected:
  explicit PreparedSlotSurveyTest(FormatVersion version = kLatestFormatVersion)
      : ShardTest({.replication = {.initial_format_version = version}}) {}

  void SetUp() override {
    ASSERT_EQ(client.run_command({"MSET", key, "sold", other_key, "sold"}), "OK");
    ASSERT_EQ(client.run_command(
                  {"CLUSTER", "SETSLOT", "2", "MIGRATING", format_node_id(foreign_primary)}),
              "OK");
    world.run_for(1s);
  }

  // `primary` must be cut off. Its successor rolls the handoff back, and then both replicas stop.
  void abandon_handoff() {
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
};

TEST_F(PreparedSlotSurveyTest, SoleSurvivorServesAllOtherSlots) {
  replica.kill_process();
  other_replica.kill_process();

  BlockingClient reader = recover_shard();

  EXPECT_EQ(reader.run_command({"GET", key}), "sold");
  EXPECT_THAT(reader.run_command({"GET", other_key}), StartsWith("-CLUSTERDOWN"));
}

TEST_F(PreparedSlotSurveyTest, OperatorCanRollTheMigrationBack) {
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    machine->lose_power();
  }
  primary.start_process();
  replica.start_process();
  BlockingClient admin = recover_shard();
  BlockingClient reader =
      cluster.connect_to(primary.has_role(ServingRole::kPrimary) ? replica : primary);
  ASSERT_EQ(reader.run_command({"READONLY"}), "OK");
  EXPECT_EQ(reader.run_command({"GET", key}), "sold");
  EXPECT_THAT(reader.run_command({"GET", other_key}), StartsWith("-CLUSTERDOWN"));

  ASSERT_EQ(admin.run_command({"CLUSTER", "SETSLOT", "2", "STABLE"}), "OK");

  EXPECT_EQ(reader.run_command({"GET", other_key}), "sold");
}

class SecondLogRecoveryTest : public PreparedSlotSurveyTest,
                              public testing::WithParamInterface<FormatVersion> {
 protected:
  SecondLogRecoveryTest() : PreparedSlotSurveyTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(FormatVersions, SecondLogRecoveryTest,
                         testing::Values(kFormatVersion2, kFormatVersion3));

TEST_P(SecondLogRecoveryTest, LearnerContributesNoAbandonedHandoff) {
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

  admin.run_command({"CLUSTER", "SETSLOT", "2", "STABLE"});
  EXPECT_EQ(admin.run_command({"GET", other_key}), "sold");
}

TEST_P(SecondLogRecoveryTest, RecoveryBesideAnOldDiskCommitsNoAbandonedHandoff) {
  const MemoryFileSystem old_disk = replica.get_disk();
  network.isolate_machine(primary);
  abandon_handoff();
  replica.get_disk() = old_disk;
  replica.start_process();

  const std::string reply = recover_shard().run_command({"GET", other_key});

  EXPECT_EQ(reply, "sold");
}

using EarlierReleaseSurveyTest = ShardTest;

// Expected to fail: see docs/known-issues.md.
TEST_F(EarlierReleaseSurveyTest, LostHandoffStopsNoOtherSlot) {
  // A node of 0.2.0 drops an OwnershipQuery.
  network.set_message_filter([](const Endpoint&, PeerChannel channel, std::string& bytes) {
    const std::optional<GossipMessage> message =
        channel == PeerChannel::kGossip ? decode_value<GossipMessage>(bytes) : std::nullopt;
    return !message || !std::holds_alternative<GossipMessage::OwnershipQuery>(message->body);
  });
  ASSERT_EQ(client.run_command({"SET", key, "sold"}), "OK");
  world.run_for(1s);
  replica.kill_process();
  for (const char* step : {"MIGRATING", "NODE"}) {
    ASSERT_EQ(
        client.run_command({"CLUSTER", "SETSLOT", "2", step, format_node_id(foreign_primary)}),
        "OK");
  }
  primary.kill_process();
  other_replica.kill_process();
  replica.start_process();
  world.run_for(2s);
  ASSERT_EQ(cluster.connect_to(replica).run_command({"CLUSTER", "RECOVER"}), "OK");
  world.run_for(5s);

  const std::string reply = cluster.connect_to(replica).run_command({"GET", key});

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply, "sold"), "waits until every");
}

}  // namespace
}  // namespace slotkv::simulation
