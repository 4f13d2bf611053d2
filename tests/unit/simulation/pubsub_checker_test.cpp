#include "simulation/pubsub_checker.h"

#include <gmock/gmock.h>

#include "simulation/scenario.h"

namespace slotkv::simulation {
namespace {

class PubSubCheckerTest : public testing::Test {
 protected:
  void expect_violation(const std::string& text) const {
    EXPECT_THAT(check_pubsub_history(history), testing::ElementsAre(testing::HasSubstr(text)));
  }

  PubSubHistory history{.subscribers = {{"first", ShardId{1}, {1, 2, 4}, {2, 1, 4}, {3}, {1, 4}, 1},
                                        {"second", ShardId{2}, {4}, {}, {}, {}, 3}},
                        .committed_transactions = {2, 1, 4},
                        .renewed_holds = {2},
                        .is_complete = true};
  SubscriberHistory& first = history.subscribers[0];
};

TEST_F(PubSubCheckerTest, AcceptsACorrectHistory) {
  EXPECT_THAT(check_pubsub_history(history), testing::IsEmpty());
}

TEST_F(PubSubCheckerTest, DetectsADuplicate) {
  first.immediate_messages.push_back(3);
  expect_violation("duplicate");
}

TEST_F(PubSubCheckerTest, DetectsAnUncommittedMessage) {
  first.transaction_messages.push_back(5);
  expect_violation("uncommitted");
}

TEST_F(PubSubCheckerTest, DetectsReordering) {
  first.shard_messages = {1, 2};
  expect_violation("out of order");
}

TEST_F(PubSubCheckerTest, DetectsAMissingMessage) {
  first.transaction_messages.pop_back();
  expect_violation("missed");
}

TEST_F(PubSubCheckerTest, DetectsAGapButAcceptsAClosedConnection) {
  first.first_gapless_number = std::exchange(first.first_required_number, 0);
  first.transaction_messages = {2, 1};
  EXPECT_THAT(check_pubsub_history(history), testing::IsEmpty());
  first.transaction_messages = {2, 4};
  expect_violation("gap");
}

TEST_F(PubSubCheckerTest, DetectsTheExpiryOfARenewedHold) {
  first.expired_holds.push_back(2);
  expect_violation("renewed");
}

TEST_F(PubSubCheckerTest, DetectsAnExpiryOnTwoShards) {
  history.subscribers[1].expired_holds.push_back(1);
  expect_violation("another shard");
}

TEST_F(PubSubCheckerTest, DetectsAMissingExpiry) {
  first.expired_holds.pop_back();
  expect_violation("no subscriber");
}

TEST_F(PubSubCheckerTest, ScenarioWithoutFaultsDeliversEverything) {
  const ScenarioResult result =
      run_scenario(/*seed=*/1, {.required = {Feature::kPubSub}, .draws_others = false});
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.coverage.delivered_message_count, 300);
}

}  // namespace
}  // namespace slotkv::simulation
