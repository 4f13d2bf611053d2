#include <gmock/gmock.h>

#include "unit/transfer/migration_fixture.h"

namespace slotkv::transfer_test {
namespace {

using testing::HasSubstr;

class SetslotTest : public MigrationFixture {
 protected:
  SetslotTest() : MigrationFixture(/*shard_count=*/3) {}

  void SetUp() override { source.set_string(key, "sold"); }

  std::string set_stable(TestShard& shard) {
    return cluster.run_waiting_command(
        [&](auto waited) { return shard.get_migrations().set_slot_stable(kSlot, waited); });
  }

  static std::string_view get_latest_state(TestShard& shard) {
    return shard.get_migrations().list_migrations().at(0).state;
  }

  const std::string key = make_key(0, "seat");
};

TEST_F(SetslotTest, ImportingStartsNoJob) {
  ASSERT_EQ(set_importing(), "OK");
  cluster.run_for(1s);

  EXPECT_THAT(source.get_migrations().list_migrations(), testing::IsEmpty());
  EXPECT_THAT(target.get_migrations().list_migrations(), testing::IsEmpty());
}

TEST_F(SetslotTest, MigratingAnswersOnceTheTargetServes) {
  ASSERT_EQ(set_migrating(), "OK");

  EXPECT_EQ(target.get_replica_keyspace().get_slot_state(kSlot), SlotState::kStable);
  EXPECT_EQ(target.find_string(key), "sold");
  for (size_t index = 0; index < cluster.count_shards(); ++index) {
    EXPECT_EQ(set_owner(cluster.get_shard(index)), "OK");
  }
  EXPECT_TRUE(cluster.run_until_idle());
}

TEST_F(SetslotTest, JobOutlivesItsCommandAndFailovers) {
  ASSERT_TRUE(source.get_migrations().set_slot_migrating(kSlot, target.get_id(), std::nullopt));
  cluster.run_for(3ms);
  source.fail_over();
  target.fail_over();

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(target.find_string(key), "sold");
}

TEST_F(SetslotTest, MigratingJoinsOnlyAJobWithTheSameTarget) {
  prepare_slot();
  const ShardId third_shard_id = cluster.get_shard(2).get_id();
  EXPECT_EQ(describe_result(source.get_migrations().set_slot_migrating(kSlot, third_shard_id, {})),
            "Slot 0 is part of another migration");

  cluster.config.paused_handoff_slots = {};
  EXPECT_EQ(set_migrating(), "OK");
  EXPECT_EQ(source.get_migrations().list_migrations().size(), 1);
}

TEST_F(SetslotTest, MigratingReportsWhyItsJobFailed) {
  cluster.packet_filter = make_drop_filter<MigrationOffer>();

  EXPECT_THAT(set_migrating(), HasSubstr("the target shard did not respond"));
  EXPECT_EQ(source.find_string(key), "sold");
}

TEST_F(SetslotTest, MigratingReportsAnUnconfirmedHandoff) {
  cluster.packet_filter = make_drop_filter<DecisionNotice>();

  EXPECT_THAT(set_migrating(), HasSubstr("is handed off, but the target shard has not confirmed"));
  EXPECT_THAT(set_owner(target), HasSubstr("The source shard has not decided"));

  cluster.packet_filter = {};
  EXPECT_EQ(set_owner(target), "OK");
  EXPECT_EQ(target.find_string(key), "sold");
}

TEST_F(SetslotTest, UnconfirmedHandoffIsIgnoredOnceTheSlotHasReturned) {
  cluster.packet_filter = make_drop_filter<DecisionConfirmation>();
  ASSERT_THAT(set_migrating(), HasSubstr("has not confirmed"));
  ASSERT_EQ(TestCluster::start_migration(target, make_slots(0, 0), source), "OK");
  cluster.run_for(1s);
  ASSERT_EQ(source.find_string(key), "sold");

  EXPECT_EQ(set_stable(source), "OK");
  EXPECT_EQ(cluster.run_waiting_command([&](auto waited) {
    return source.get_migrations().set_slot_owner(kSlot, source.get_id(), waited);
  }),
            "OK");

  const MigrationId first_id = source.get_migrations().list_migrations().at(0).id;
  cluster.packet_filter = [&](const Packet& packet) {
    const TransferMessage message = packet.decode_message();
    const auto* confirmation = std::get_if<DecisionConfirmation>(&message.body);
    return confirmation == nullptr || confirmation->id != first_id;
  };
  EXPECT_EQ(set_migrating(), "OK");
}

TEST_F(SetslotTest, NodeAssignsNoSlot) {
  ASSERT_EQ(set_importing(), "OK");
  for (size_t index = 0; index < cluster.count_shards(); ++index) {
    EXPECT_THAT(set_owner(cluster.get_shard(index)), HasSubstr("Slot 0 is not migrating"));
  }
  EXPECT_EQ(source.get_slot_state(0), SlotState::kStable);
  EXPECT_EQ(target.get_slot_state(0), SlotState::kAbsent);
}

// The states that format version 3 stores after IMPORTING.
TEST_F(SetslotTest, StoredAnnouncementsAreCancelled) {
  JobTable(source.get_keyspace())
      .outgoing.store_record({.number = {100},
                              .id = MigrationId{1},
                              .slots = make_slots(0, 0),
                              .peer_shard_id = target.get_id(),
                              .state = SourceState{0},
                              .retired = {1},
                              .epoch = {2}});
  for (const uint8_t state : {0, 1}) {
    JobTable(target.get_keyspace())
        .incoming.store_record({.number = {100U + state},
                                .id = MigrationId{2U - state},
                                .slots = make_slots(1 - state, 1 - state),
                                .peer_shard_id = source.get_id(),
                                .state = TargetState{state},
                                .second_retired = {1}});
  }
  cluster.run_for(5ms);
  source.fail_over();
  target.fail_over();

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(get_latest_state(source), "cancelled");
  EXPECT_EQ(get_latest_state(target), "cancelled");
  EXPECT_EQ(source.find_string(key), "sold");
  EXPECT_EQ(set_migrating(), "OK");
}

class SetslotStableTest : public SetslotTest, public testing::WithParamInterface<size_t> {
 protected:
  TestShard& commanded = cluster.get_shard(GetParam());
};

INSTANTIATE_TEST_SUITE_P(SourceAndTarget, SetslotStableTest, testing::Values(0, 1));

TEST_P(SetslotStableTest, RollsBackAPreparedJobBeforeItAnswers) {
  prepare_slot();

  ASSERT_EQ(set_stable(commanded), "OK");

  EXPECT_EQ(source.get_slot_state(0), SlotState::kStable);
  EXPECT_FALSE(target.get_transfers().find_move(kSlot));
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(get_latest_state(source), "cancelled");
  EXPECT_EQ(source.find_string(key), "sold");
}

TEST_P(SetslotStableTest, CancelsACopy) {
  cluster.packet_filter = make_drop_filter<MigrationData>();
  ASSERT_EQ(TestCluster::start_migration(source, make_slots(0, 0), target), "OK");
  cluster.run_for(100ms);

  ASSERT_EQ(set_stable(commanded), "OK");

  EXPECT_FALSE(target.get_transfers().find_move(kSlot));
  cluster.packet_filter = {};
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(get_latest_state(source), "cancelled");
  EXPECT_EQ(source.find_string(key), "sold");
}

TEST_P(SetslotStableTest, FailsAfterTheHandoff) {
  cluster.packet_filter = make_drop_filter<DecisionNotice>();
  ASSERT_EQ(TestCluster::start_migration(source, make_slots(0, 0), target), "OK");
  ASSERT_TRUE(cluster.run_until([&] { return source.get_slot_state(0) == SlotState::kAbsent; }));
  cluster.run_for(5ms);
  cluster.packet_filter = {};

  EXPECT_EQ(set_stable(commanded), "Slot 0 was already handed off");
}

}  // namespace
}  // namespace slotkv::transfer_test
