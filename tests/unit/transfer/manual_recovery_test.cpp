#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/transfer/migration_fixture.h"
#include "util/recovery_epoch.h"

namespace slotkv::transfer_test {
namespace {

// One side of a migration is recovered on a member that lacks its latest steps.
class ManualRecoveryTest : public MigrationFixture {
 protected:
  ManualRecoveryTest() : MigrationFixture(/*shard_count=*/2) {}

  void SetUp() override { source.set_string(key, "sold"); }

  static void recover_shard(TestShard& shard, const RecordMap& survivor_records) {
    Keyspace& keyspace = shard.get_keyspace();
    while (!keyspace.get_records().empty()) {
      keyspace.delete_record(std::string(keyspace.get_records().begin()->first));
    }
    for (const auto& [name, value] : survivor_records) {
      keyspace.set_record(name, value);
    }
    shard.begin_recovery_epoch();
  }

  void lose_prepared_copy() {
    cluster.config.paused_handoff_slots = make_slots(0, 0);
    ASSERT_EQ(TestCluster::start_migration(source, make_slots(0, 0), target), "OK");
    ASSERT_TRUE(cluster.run_until([&] { return target.get_transfers().has_unfinished_jobs(); }));
    const RecordMap survivor_records = target.get_keyspace().get_records();
    ASSERT_TRUE(run_until_prepared());
    cluster.run_for(1s);
    target.get_keyspace().drop_staging(StagingId{1});
    recover_shard(target, survivor_records);
  }

  std::string resume_handoff(TestShard& shard) {
    cluster.config.paused_handoff_slots = {};
    return set_owner(shard);
  }

  // The cluster map keeps the handoff, and the source aborts the job that it no longer knows.
  void lose_handoff() {
    prepare_slot();
    cluster.get_cluster_map().merge_assignment({kSlot, kSlot}, {{2}, target.get_id()});
    recover_shard(source, {});
    ASSERT_TRUE(cluster.run_until([&] { return !target.get_transfers().has_unfinished_jobs(); }));
  }

  const std::string key = make_key(0, "seat");
};

TEST_F(ManualRecoveryTest, TargetAdoptsNoSlotThatItsRecoveredSourceHolds) {
  lose_handoff();
  target.fail_over();
  cluster.run_for(1s);

  EXPECT_NE(set_owner(target), "OK");
  EXPECT_EQ(target.get_slot_state(0), SlotState::kAbsent);
}

TEST_F(ManualRecoveryTest, EarlierRecoveryOfTheTargetAllowsNoAdoption) {
  target.begin_recovery_epoch();
  lose_handoff();

  EXPECT_FALSE(target.get_migrations().set_slot_owner(kSlot, target.get_id(), 1ms));
  EXPECT_NE(set_owner(target), "OK");
  EXPECT_EQ(target.get_slot_state(0), SlotState::kAbsent);
}

// Expected to fail: see docs/known-issues.md.
TEST_F(ManualRecoveryTest, NewPrimaryOfARecoveredTargetAllowsNoAdoption) {
  target.begin_recovery_epoch();
  lose_handoff();
  cluster.run_for(1s);
  target.fail_over();

  EXPECT_NONFATAL_FAILURE(EXPECT_NE(set_owner(target), "OK"), "set_owner");
}

TEST_F(ManualRecoveryTest, TargetAdoptsALostSlotOnlyAfterItsSurvey) {
  ASSERT_EQ(set_migrating(), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  target.delete_key(key);
  target.get_keyspace().set_slot_status(kSlot, {});
  recover_shard(target, {});
  target.may_have_lost_handoffs = true;
  cluster.run_for(1s);

  EXPECT_THAT(set_owner(target), testing::HasSubstr("every other shard"));
  EXPECT_EQ(target.get_slot_state(0), SlotState::kAbsent);

  target.may_have_lost_handoffs = false;
  cluster.run_for(1s);
  EXPECT_EQ(set_owner(target), "OK");
  EXPECT_EQ(target.get_slot_state(0), SlotState::kStable);
}

// Expected to fail: see docs/known-issues.md.
TEST_F(ManualRecoveryTest, TargetWithoutAJobAdoptsNoSlotThatItsRecoveredSourceHolds) {
  cluster.get_cluster_map().merge_assignment({kSlot, kSlot}, {{2}, target.get_id()});
  recover_shard(source, {});
  recover_shard(target, {});
  cluster.run_for(1s);

  EXPECT_NONFATAL_FAILURE(EXPECT_NE(set_owner(target), "OK"), "set_owner");
}

TEST_F(ManualRecoveryTest, TargetAdoptsTheSlotOfARemovedSource) {
  lose_handoff();
  cluster.get_cluster_map().merge_shard_removal(source.get_id());

  EXPECT_EQ(set_owner(target), "OK");
}

TEST_F(ManualRecoveryTest, SourceKeepsTheSlotWhoseCopyARecoveredTargetHasLost) {
  lose_prepared_copy();
  cluster.run_for(1s);

  EXPECT_NE(resume_handoff(target), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(source.find_string(key), "sold");
}

TEST_F(ManualRecoveryTest, NewSourcePrimaryRepeatsTheCopyThatARecoveredTargetHasLost) {
  lose_prepared_copy();
  source.fail_over();
  cluster.run_for(1s);

  EXPECT_EQ(resume_handoff(source), "OK");
  EXPECT_EQ(target.find_string(key), "sold");
}

// Expected to fail: see docs/known-issues.md.
TEST_F(ManualRecoveryTest, SourceKeepsTheSlotIfNothingReportsTheRecovery) {
  lose_prepared_copy();
  cluster.packet_filter = make_drop_filter<MigrationProgress>();

  resume_handoff(source);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(source.find_string(key), "sold"), "sold");
}

TEST_F(ManualRecoveryTest, SourceThatHasLostTheWholeJobKeepsTheSlot) {
  const SlotStatus survivor_status = source.get_keyspace().get_slot_status(kSlot);
  prepare_slot();
  source.get_keyspace().set_slot_status(kSlot, survivor_status);
  recover_shard(source, {});

  EXPECT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(source.find_string(key), "sold");
}

TEST_F(ManualRecoveryTest, RefusalOfAnActivatedJobHasAReason) {
  prepare_slot();
  const RecordMap survivor_records = source.get_keyspace().get_records();
  const SlotStatus survivor_status = source.get_keyspace().get_slot_status(kSlot);
  ASSERT_EQ(resume_handoff(source), "OK");
  source.get_keyspace().set_slot_status(kSlot, survivor_status);
  recover_shard(source, survivor_records);

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_THAT(source.get_migrations().list_migrations().at(0).message,
              testing::HasSubstr("already activated"));
}

}  // namespace
}  // namespace slotkv::transfer_test
