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

  PubSubHistory history{
      .subscribers = {{"first", ShardId{1}, {2, 1, 4}, {2, 1, 4}, {3, 5}, {1, 4}, 1, true},
                      {"second", ShardId{2}, {4}, {}, {5}, {}, 4, true, false, 25ms}},
      .committed_transactions = {2, 1, 4},
      .renewed_holds = {2},
      .acknowledged_messages = {{3, {10ms, 20ms, ShardId{1}}}, {5, {30ms, 40ms, ShardId{1}}}},
      .is_complete = true};
  SubscriberHistory& first = history.subscribers[0];
};

TEST_F(PubSubCheckerTest, AcceptsACorrectHistory) {
  EXPECT_THAT(check_pubsub_history(history), testing::IsEmpty());
}

TEST_F(PubSubCheckerTest, DetectsADuplicate) {
  first.plain_messages.push_back(3);
  expect_violation("duplicate");
}

TEST_F(PubSubCheckerTest, DetectsAnUncommittedMessage) {
  first.transaction_messages.push_back(6);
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
  first.is_current = false;
  first.transaction_messages = {2, 1};
  EXPECT_THAT(check_pubsub_history(history), testing::IsEmpty());
  first.transaction_messages = {2, 4};
  expect_violation("gap");
}

TEST_F(PubSubCheckerTest, DetectsAGapAmongPlainMessagesButAcceptsAClosedConnection) {
  first.plain_messages = {3};
  expect_violation("missed an acknowledged");
  first.is_current = false;
  EXPECT_THAT(check_pubsub_history(history), testing::IsEmpty());
  first.plain_messages = {5};
  expect_violation("gap");
  first.plain_messages = {5, 3};
  expect_violation("gap");
}

TEST_F(PubSubCheckerTest, DetectsAMessageFromBeforeTheSubscription) {
  history.subscribers[1].plain_messages = {3, 5};
  expect_violation("before its subscription");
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
