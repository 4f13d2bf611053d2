#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer/group_records.h"
#include "transfer/slot_recovery.h"
#include "unit/transfer/test_cluster.h"

namespace slotkv::transfer_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class SlotGroupTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(add_group(group), "OK");
    cluster.run_step();
  }

  std::string add_group(const SlotGroup& new_group) {
    return describe_result(source.get_migrations().add_slot_group(new_group));
  }

  static std::vector<SlotGroup> read_committed_groups(TestShard& shard) {
    return read_slot_groups(shard.get_replica_keyspace());
  }

  TestCluster cluster{3};
  TestShard& source = cluster.get_shard(0);
  TestShard& target = cluster.get_shard(1);
  const SlotGroup group{"tour", make_slots(0, 1)};
  const testing::Matcher<std::string> is_split_refusal =
      HasSubstr("slot group 'tour' moves only as a whole, but slots 0 would stay");
};

TEST_F(SlotGroupTest, RefusesEveryMoveOfAPart) {
  const Slot slot{1};
  MigrationControl& migrations = source.get_migrations();
  const std::vector<MigrationRequest> separate_jobs = {{make_slots(1, 1), target.get_id()},
                                                       {make_slots(0, 0), target.get_id()}};

  EXPECT_THAT(TestCluster::start_migration(source, make_slots(1, 2), target), is_split_refusal);
  EXPECT_THAT(describe_result(migrations.start_migrations(separate_jobs)), is_split_refusal);
  EXPECT_THAT(describe_result(migrations.set_slot_migrating(slot, target.get_id(), {})),
              is_split_refusal);
  EXPECT_THAT(cluster.run_import(target, "pull", make_slots(1, 2)), is_split_refusal);
  EXPECT_EQ(cluster.run_import(source, "local", make_slots(1, 2)), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(source.get_slot_state(1), SlotState::kStable);
}

TEST_F(SlotGroupTest, MovesWithAnImportThatPullsAllItsSlots) {
  ASSERT_EQ(cluster.run_import(target, "job", make_slots(0, 2)), "OK");
  ASSERT_TRUE(cluster.run_until_idle());

  EXPECT_THAT(read_committed_groups(source), IsEmpty());
  EXPECT_THAT(TestCluster::start_migration(target, make_slots(1, 1), source), is_split_refusal);
}

TEST_F(SlotGroupTest, MovesWithItsSlotsThroughFailoverOfEitherSideAtEveryStep) {
  TestShard* owner = &source;
  TestShard* next_owner = &target;
  for (size_t scenario = 0; scenario < 24; ++scenario) {
    SCOPED_TRACE(format_text("scenario={}", scenario));
    ASSERT_EQ(TestCluster::start_migration(*owner, group.slots, *next_owner), "OK");
    cluster.run_for(Milliseconds(1 + scenario / 2));
    (scenario % 2 == 0 ? owner : next_owner)->fail_over();
    ASSERT_TRUE(cluster.run_until_idle());

    EXPECT_THAT(read_committed_groups(*owner), IsEmpty());
    EXPECT_THAT(read_committed_groups(*next_owner), ElementsAre(group));
    std::swap(owner, next_owner);
  }
}

TEST_F(SlotGroupTest, AddingIsIdempotentAndRefusesConflicts) {
  EXPECT_EQ(add_group(group), "OK");
  EXPECT_THAT(add_group({"tour", make_slots(2, 3)}), HasSubstr("'tour' already has slots 0-1"));
  EXPECT_THAT(add_group({"other", make_slots(1, 2)}), HasSubstr("'tour' already has slots 0-1"));
  EXPECT_THAT(add_group({"other", make_slots(3, 4)}), HasSubstr("does not own all slots"));
  EXPECT_THAT(add_group({"a\r\nb", make_slots(2, 3)}), HasSubstr("without spaces or control"));
  ASSERT_EQ(TestCluster::start_migration(source, make_slots(2, 2), target), "OK");
  EXPECT_EQ(add_group({"other", make_slots(2, 3)}), "slots 2 are migrating to another shard");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_THAT(read_committed_groups(source), ElementsAre(group));
}

TEST_F(SlotGroupTest, RemovalReleasesItsSlots) {
  EXPECT_TRUE(source.get_migrations().remove_slot_group("tour"));
  EXPECT_FALSE(source.get_migrations().remove_slot_group("tour"));
  EXPECT_EQ(TestCluster::start_migration(source, make_slots(1, 1), target), "OK");
}

TEST_F(SlotGroupTest, LeavesShardWhoseForcedRecoveryLostTheHandoff) {
  SlotRecovery& recovery = source.get_transfers().get_recovery();
  const RecoveryPlan plan{.recovered_ids = {source.get_id()},
                          .decisions = {{group.slots, {{2}, target.get_id()}}}};

  ASSERT_TRUE(recovery.prepare_plan(plan, compute_report_digest(recovery.make_report(), plan)));

  EXPECT_THAT(read_slot_groups(source.get_keyspace()), IsEmpty());
}

}  // namespace
}  // namespace slotkv::transfer_test
