#include "proxy/cross_shard/part_tolerances.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

class PartTolerancesTest : public testing::Test {
 protected:
  PartHeader make_header(PartTolerances& tolerances) {
    tolerances.begin_attempt(plan, history, now);
    PartHeader header;
    tolerances.complete_header(plan, TransactionPlan::kDeciderIndex, ShardId{1}, header);
    return header;
  }
  static TransactionPlan make_plan() {
    RequestList requests;
    requests.get_argument_sink() = {"EXPIRE", "seat", "600"};
    requests.finish_request(KeyHasher(0));
    requests.get_argument_sink().insert(requests.get_argument_sink().end(),
                                        {"EXPIRE", "cart", "600"});
    requests.finish_request(KeyHasher(0));
    return {requests, std::array{KeyPlacement{}, KeyPlacement{.shard_index = 1}}, /*decider=*/0};
  }

  const TransactionPlan plan = make_plan();
  ToleranceHistory history;
  MonotonicTime now = MonotonicTime{} + 1h;
  PartTolerances request;
  PartTolerances later_request;
};

TEST_F(PartTolerancesTest, OldNodeGetsOldHeadersForAWhile) {
  ASSERT_TRUE(make_header(request).uses_owner_rules);
  ASSERT_TRUE(request.adapt_to_refusal(kMalformedPartError, history, now));
  EXPECT_FALSE(make_header(request).uses_owner_rules);
  EXPECT_FALSE(request.adapt_to_refusal(kMalformedPartError, history, now));
  EXPECT_FALSE(make_header(later_request).uses_owner_rules);
  now += 10s;
  EXPECT_TRUE(make_header(later_request).uses_owner_rules);
}

TEST_F(PartTolerancesTest, OnlyARecurringTimeSpreadIsAccepted) {
  const std::string refusal = std::string(kTimeSpreadRefusal) + " 3600000";
  ASSERT_TRUE(request.adapt_to_refusal(refusal, history, now));
  EXPECT_EQ(make_header(request).max_time_spread, 20ms);
  ASSERT_TRUE(request.adapt_to_refusal(refusal, history, now));
  EXPECT_GE(make_header(request).max_time_spread, 1h);
  EXPECT_GE(make_header(later_request).max_time_spread, 1h);
  now += 10s;
  PartTolerances last_request;
  EXPECT_EQ(make_header(last_request).max_time_spread, 20ms);
}

TEST_F(PartTolerancesTest, OnlyProbesAreRepeatedWhileATimeSpreadLasts) {
  const std::string refusal = std::string(kTimeSpreadRefusal) + " 45";
  size_t refusal_count = 0;
  for (int round = 0; round < 100; ++round, now += 100ms) {
    std::vector<PartTolerances> requests(30);
    std::vector<PartTolerances*> refused_requests;
    for (PartTolerances& tolerances : requests) {
      if (make_header(tolerances).max_time_spread < 45ms) {
        refused_requests.push_back(&tolerances);
      }
    }
    refusal_count += round > 0 ? refused_requests.size() : 0;
    for (PartTolerances* tolerances : refused_requests) {
      do {
        ASSERT_TRUE(tolerances->adapt_to_refusal(refusal, history, now));
      } while (make_header(*tolerances).max_time_spread < 45ms);
    }
  }
  EXPECT_LE(refusal_count, 20);
}

}  // namespace
}  // namespace slotkv
