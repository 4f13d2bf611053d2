#include "unit/placement/recovery_model.h"

#include <gtest/gtest.h>

namespace slotkv::recovery_model {
namespace {

void expect_no_counterexample(const ModelOptions& options) {
  const ModelResult result = explore_histories(options);
  EXPECT_EQ(result.counterexample, "");
  testing::Test::RecordProperty("state_count", std::to_string(result.state_count));
}

TEST(RecoveryModelTest, PlanKeepsSurvivingWritesAfterOneRecovery) {
  expect_no_counterexample({.max_step_count = 6, .max_loss_count = 1});
}

TEST(RecoveryModelTest, PlanKeepsSurvivingWritesAfterRepeatedRecoveries) {
  expect_no_counterexample({.max_step_count = 4, .max_loss_count = 2});
}

TEST(RecoveryModelTest, FindsALossWithEveryOrderingBug) {
  for (const OrderingBug bug :
       {OrderingBug::kActivatedCopyAlwaysWins, OrderingBug::kAbortFollowsEverySeal,
        OrderingBug::kHandoffFollowsEverySeal, OrderingBug::kOrdersByHandoffEpoch,
        OrderingBug::kIgnoresTermOfWrites, OrderingBug::kRecoveryAdvancesPosition,
        OrderingBug::kPartialPlanKeepsPosition}) {
    const ModelResult result =
        explore_histories({.max_step_count = 5, .max_loss_count = 1, .bug = bug});
    EXPECT_TRUE(result.counterexample.starts_with("the plan loses a write that"))
        << "bug=" << static_cast<int>(bug) << " counterexample=" << result.counterexample;
  }
}

}  // namespace
}  // namespace slotkv::recovery_model
