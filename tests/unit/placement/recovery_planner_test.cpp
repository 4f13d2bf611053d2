#include "placement/recovery_planner.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

constexpr ShardId kSource{1};
constexpr ShardId kTarget{2};
constexpr SlotRange kFirstSlot{Slot{0}, Slot{0}};
constexpr SlotRange kOtherSlots{Slot{1}, kAllSlots.last};

// The source has handed the first slot off at epoch 2, and a third shard owns the other slots.
class RecoveryPlannerTest : public testing::Test {
 protected:
  RecoveryPlannerTest() {
    map.merge_assignment(kFirstSlot, {{2}, kTarget});
    map.merge_assignment(kOtherSlots, {{1}, ShardId{3}});
  }

  RecoveryPlan make_plan(bool accepts_data_loss = false) const {
    return plan_recovery(map, std::vector{source, target, third}, accepts_data_loss);
  }

  void expect_decision(ShardId owner, SlotAction action, bool accepts_data_loss = false) const {
    const RecoveryPlan plan = make_plan(accepts_data_loss);
    ASSERT_EQ(plan.decisions.size(), 1);
    const SlotDecision& decision = plan.decisions.front();
    EXPECT_EQ(decision.slots, SlotSet{{kFirstSlot}});
    EXPECT_EQ(decision.assignment.owner, owner);
    EXPECT_EQ(decision.action, action);
    EXPECT_EQ(decision.assignment.epoch > SlotEpoch{2}, action != SlotAction::kNone);
  }

  ClusterMap map;
  SlotReport source{.shard_id = kSource, .assignments = {{kFirstSlot, {{2}, kTarget}}}};
  SlotReport target{.shard_id = kTarget};
  SlotReport third{.shard_id = {3}, .assignments = {{kOtherSlots, {{1}, ShardId{3}}}}};
  const CopyVersion version{{{kFirstSlot, {{1}, kSource}}}, {.term = 3, .index = 50}};
  const SlotCopy retained_copy{7, {{kFirstSlot}}, {2}, CopyOrigin::kHandedOff, kTarget, version};
  const SlotCopy prepared_copy{8, {{kFirstSlot}}, {2}, CopyOrigin::kPrepared, kSource, version};
};

TEST_F(RecoveryPlannerTest, LeavesAHandoffBetweenCurrentShardsAlone) {
  source.copies = {retained_copy};
  target.copies = {prepared_copy};

  EXPECT_TRUE(make_plan().is_empty());
}

TEST_F(RecoveryPlannerTest, PrefersTheActivatedCopyWithTheHighestEpoch) {
  source.state = RecoveryState::kAwaitsPlan;
  source.assignments = {{kFirstSlot, {{1}, kSource}}};
  target.assignments = {{kFirstSlot, {{2}, kTarget}}};
  expect_decision(kTarget, SlotAction::kNone);

  target.state = RecoveryState::kAwaitsPlan;
  expect_decision(kTarget, SlotAction::kRaiseEpoch);
}

TEST_F(RecoveryPlannerTest, PrefersAnActivatedCopyToAPreparedOneWithoutAVersion) {
  source.state = RecoveryState::kAwaitsPlan;
  source.assignments = {{kFirstSlot, {{1}, kSource}}};
  target.copies = {prepared_copy};
  target.copies.front().version = {};

  expect_decision(kSource, SlotAction::kRaiseEpoch);
}

// The target has prepared the recovered source's seal at index 50 of term 3.
class SealedCopyTest : public RecoveryPlannerTest {
 protected:
  SealedCopyTest() {
    source.state = RecoveryState::kAwaitsPlan;
    source.assignments = {{kFirstSlot, {{1}, kSource}}};
    target.copies = {prepared_copy};
  }
};

TEST_F(SealedCopyTest, WinsOverALogThatEndsBeforeTheFreeze) {
  for (const OwnerPosition position : {OwnerPosition{}, {3, 49}, {2, 90}}) {
    source.position = position;
    expect_decision(kTarget, SlotAction::kActivateCopy);
  }
}

TEST_F(SealedCopyTest, LosesToALogThatHasTheFreezeOrALaterTerm) {
  for (const OwnerPosition position : {OwnerPosition{3, 50}, {3, 51}, {4, 10}}) {
    source.position = position;
    expect_decision(kSource, SlotAction::kRaiseEpoch);
  }
}

TEST_F(SealedCopyTest, LosesToALaterSealWithALowerEpoch) {
  third.copies = target.copies;
  third.copies.front().epoch = {3};
  third.copies.front().version.position.index = 40;
  expect_decision(kTarget, SlotAction::kActivateCopy);

  // An interrupted plan has made the source release the slot.
  source.assignments = {{kFirstSlot, {{100}, kTarget}}};
  source.copies = {{9, {{kFirstSlot}}, {}, CopyOrigin::kActivated, {}, {version.assignments}}};
  expect_decision(kTarget, SlotAction::kActivateCopy);
}

TEST_F(RecoveryPlannerTest, PrefersALaterRetainedCopyToTheActivatedOneOfARecoveredShard) {
  target.state = RecoveryState::kAwaitsPlan;
  target.assignments = {{kFirstSlot, {{1}, kTarget}}};
  source.assignments = {{kFirstSlot, {{3}, kTarget}}};
  source.copies = {retained_copy};
  source.copies.front().epoch = {3};
  source.copies.front().version.assignments = {{kFirstSlot, {{2}, kSource}}};

  expect_decision(kSource, SlotAction::kActivateCopy);
}

TEST_F(RecoveryPlannerTest, RaisesTheEpochOfACurrentOwnerAboveAHandoffThatWasRolledBack) {
  source.state = RecoveryState::kAwaitsPlan;
  source.copies = {retained_copy};
  third.assignments = {{kAllSlots, {{1}, third.shard_id}}};

  expect_decision(third.shard_id, SlotAction::kRaiseEpoch);
}

TEST_F(RecoveryPlannerTest, IgnoresAHandoffThatFollowsTheReports) {
  source.assignments = {{kFirstSlot, {{1}, kSource}}};
  source.outgoing_slots = {{kFirstSlot}};
  EXPECT_TRUE(make_plan().is_empty());

  source.outgoing_slots = {};
  expect_decision(kSource, SlotAction::kRaiseEpoch);
}

TEST_F(RecoveryPlannerTest, PrefersTheNewestUnservedCopyAndThenTheRetainedOne) {
  target.state = RecoveryState::kAwaitsPlan;
  source.copies = {retained_copy};
  target.copies = {prepared_copy};
  expect_decision(kSource, SlotAction::kActivateCopy);

  source.copies.front().version.position.index = 40;
  expect_decision(kTarget, SlotAction::kActivateCopy);
}

TEST_F(RecoveryPlannerTest, ServesASlotEmptyOnlyIfTheLossIsAccepted) {
  target.state = RecoveryState::kAwaitsPlan;

  EXPECT_EQ(make_plan().lost_slots, SlotSet{{kFirstSlot}});
  EXPECT_TRUE(make_plan().decisions.empty());
  expect_decision(kTarget, SlotAction::kActivateEmpty, /*accepts_data_loss=*/true);
}

TEST_F(RecoveryPlannerTest, ActivatesNothingWithoutTheReportOfAnOwner) {
  source.state = RecoveryState::kAwaitsPlan;
  source.copies = {retained_copy};

  const RecoveryPlan plan =
      plan_recovery(map, std::vector{source, third}, /*accepts_data_loss=*/true);

  EXPECT_EQ(plan.skipped_ids, std::vector{kTarget});
  EXPECT_TRUE(plan.decisions.empty());
}

TEST_F(RecoveryPlannerTest, DigestCoversOnlyWhatThePlanDependsOn) {
  source.state = RecoveryState::kAwaitsPlan;
  source.copies = {retained_copy};
  const RecoveryPlan plan = make_plan();
  const std::string digest = compute_report_digest(target, plan);

  target.assignments = {{kOtherSlots, {{2}, kTarget}}};
  EXPECT_EQ(compute_report_digest(target, plan), digest);
  target.assignments = {{kFirstSlot, {{2}, kTarget}}};
  EXPECT_NE(compute_report_digest(target, plan), digest);
}

}  // namespace
}  // namespace slotkv
