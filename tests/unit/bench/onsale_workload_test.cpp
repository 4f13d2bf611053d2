#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/bench/simulated_onsale.h"

namespace slotkv::bench {
namespace {

using enum StoreBug;
using enum Violation;

constexpr size_t kOperationCount = 10'000;
constexpr uint64_t kSeed = 1;

uint64_t count_violations(const SimulatedOnsale& onsale, Violation violation) {
  return onsale.get_statistics().violation_counts[static_cast<size_t>(violation)];
}

TEST(OnsaleWorkloadTest, ReportsNothingForACorrectStoreOnAnUnreliableNetwork) {
  Statistics totals;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SimulatedOnsale onsale({}, seed);
    onsale.run_load(kOperationCount);
    onsale.run_audit();
    ASSERT_THAT(onsale.get_statistics().violation_examples, testing::IsEmpty()) << "seed " << seed;
    totals.merge_from(onsale.get_statistics());
  }
  for (const Metric metric :
       {Metric::kHoldsDenied, Metric::kHoldsRenewed, Metric::kExpiredHoldChecks,
        Metric::kOrdersDeclined, Metric::kOrdersRecovered, Metric::kCheckoutsRegrouped}) {
    EXPECT_GT(totals[metric], 100) << kMetricNames[static_cast<size_t>(metric)];
  }
}

TEST(OnsaleWorkloadTest, ReportsNothingForCorrectCrossShardCheckouts) {
  for (uint64_t seed = 1; seed <= 15; ++seed) {
    const uint32_t hot_key_count = seed % 3;
    SimulatedOnsale onsale({}, seed, hot_key_count);
    onsale.run_load(kOperationCount);
    onsale.run_audit();
    const Statistics& totals = onsale.get_statistics();
    ASSERT_THAT(totals.violation_examples, testing::IsEmpty()) << "seed " << seed;
    EXPECT_GT(totals[Metric::kOrdersConfirmed], 0);
    EXPECT_EQ(totals[Metric::kCheckoutsRegrouped], 0);
    EXPECT_EQ(totals[Metric::kHotCounterIncrements],
              hot_key_count == 0 ? 0 : totals[Metric::kOrdersConfirmed]);
  }
}

TEST(OnsaleWorkloadTest, AuditComparesTheHotCountersOfAllProcesses) {
  // Two processes have confirmed two checkouts each, and the first has received 1 and 2.
  const auto list_violations = [](uint64_t final_value, uint64_t second_reply_sum) {
    Statistics first;
    first[Metric::kHotCounterIncrements] = first[Metric::kHotCounterReplies] = 2;
    Statistics second = first;
    first[Metric::kHotCounterValue] = 2;
    first[Metric::kHotCounterReplySum] = 3;
    second[Metric::kHotCounterValue] = final_value;
    second[Metric::kHotCounterReplySum] = second_reply_sum;
    first.merge_from(second);
    first.audit_hot_counters();
    return first.violation_examples;
  };
  using testing::ElementsAre;
  using testing::StartsWith;
  EXPECT_THAT(list_violations(4, 3 + 4), testing::IsEmpty());
  EXPECT_THAT(list_violations(3, 2 + 3), ElementsAre(StartsWith("lost_write")));
  EXPECT_THAT(list_violations(5, 3 + 5), ElementsAre(StartsWith("phantom_write")));
  EXPECT_THAT(list_violations(4, 2 + 4), ElementsAre(StartsWith("wrong_reply")));
}

struct BugCase {
  std::string name;
  InjectedBug bug;
  Violation expected_violation;
  std::optional<uint32_t> hot_key_count = {};
};

class BugDetectionTest : public testing::TestWithParam<BugCase> {};

TEST_P(BugDetectionTest, ReportsTheViolation) {
  SimulatedOnsale onsale(GetParam().bug, kSeed, GetParam().hot_key_count);
  onsale.run_load(kOperationCount);
  onsale.run_audit();
  EXPECT_GT(count_violations(onsale, GetParam().expected_violation), 0) << "seed " << kSeed;
}

INSTANTIATE_TEST_SUITE_P(
    InjectedBugs, BugDetectionTest,
    testing::ValuesIn(std::vector<BugCase>{
        {"SellsASoldSeat", {kSkipsAssertion, "sold:"}, kSeatSoldTwice},
        {"SellsAnExpiredHold", {kSkipsAssertion, "hold:"}, kWrongReply},
        {"LosesCatalogKey", {kLosesWrite, "seat:"}, kLostWrite},
        {"LosesCart", {kLosesWrite, "cart:"}, kLostWrite},
        {"LosesIncrement", {kLosesWrite, "views:"}, kLostWrite},
        {"LosesSalesCount", {kLosesWrite, "sales:"}, kLostWrite},
        {"LosesHold", {kLosesWrite, "hold:"}, kLostWrite},
        {"LosesCheckout", {kLosesTransaction, "order:"}, kLostWrite},
        {"OmitsSoldKey", {kLosesWrite, "sold:"}, kPartialTransaction},
        {"OmitsOrderKey", {kLosesWrite, "order:"}, kPartialTransaction},
        {"OmitsOrderKeyOnAnotherShard", {kLosesWrite, "order:"}, kPartialTransaction, 0},
        {"LosesSalesCountOnAnotherShard", {kLosesWrite, "sales:"}, kLostWrite, 0},
        {"LosesHotIncrement", {kLosesWrite, "hot:"}, kLostWrite, 1},
        {"IncrementsOneOfTwoHotCounters", {kLosesWrite, "hot:"}, kPartialTransaction, 2},
        {"AppliesRefusedIncrement", {kAppliesRefusedRequest, "views:"}, kPhantomWrite},
        {"AppliesRefusedCart", {kAppliesRefusedRequest, "cart:"}, kPhantomWrite},
        {"AppliesRefusedHold", {kAppliesRefusedRequest, "\nNX"}, kPhantomWrite},
        {"AppliesRefusedCheckout", {kAppliesRefusedRequest, "order:"}, kPhantomWrite},
        {"KeepsDeletedHold", {kSkipsDeletion}, kRevivedHold},
        {"ExpiresLate", {kExpiresLate}, kExpiredHoldSeen},
        {"ExpiresEarly", {kExpiresEarly}, kLostWrite},
        {"ListsExpiredHold", {kListsExpiredKeys}, kExpiredHoldSeen},
        {"RewindsCart", {kRewindsReplica, "cart:"}, kBackwardRead},
        {"RewindsCounter", {kRewindsReplica, "views:"}, kBackwardRead},
        {"CorruptsCatalogValue", {kCorruptsValue, "seat:"}, kWrongReply},
        {"CorruptsCart", {kCorruptsValue, "cart:"}, kWrongReply},
        {"CorruptsHold", {kCorruptsValue, "hold:"}, kWrongReply},
        {"CorruptsOrder", {kCorruptsValue, "order:"}, kWrongReply},
    }),
    [](const testing::TestParamInfo<BugCase>& parameter) { return parameter.param.name; });

TEST(OnsaleWorkloadTest, AuditCountsEachImportedKeyThatContradictsItsJob) {
  SimulatedOnsale onsale({}, kSeed);
  const SlotRange slots{Slot{0}, Slot{9}};
  const std::vector<ImportedKeys> jobs = {{slots, 0, 20, true}, {slots, 20, 20, false}};
  ValueCodec values(SimulatedOnsale::kImportValueBytes, SimulatedOnsale::kImportValueBytes);
  // The committed job lacks 2 keys, and 3 keys of the other job are visible.
  for (uint32_t number = 2; number < 23; ++number) {
    const Slot slot = jobs[0].get_slot(number);
    ByteBuffer request;
    client::append_command(
        request, {"SET", make_imported_key(0, slot, number), values.encode_value(slot, number, 1)});
    onsale.get_store().execute_on_primary(request.get_view(), {});
  }
  onsale.run_audit(jobs);
  EXPECT_EQ(count_violations(onsale, kPartialImport), 5);
  EXPECT_EQ(onsale.get_statistics().count_violations(), 5);
}

TEST(MonotonicRegisterTest, ConnectionThatShowedALaterWriteMustShowEarlierWritesToOtherKeys) {
  MonotonicRegister earlier;
  MonotonicRegister later;
  earlier.begin_write(1);
  earlier.finish_write(Outcome::kCompleted, 2);
  later.begin_write(3);

  ConnectionHistory connection{1};
  ConnectionHistory lagging_connection{2};
  EXPECT_EQ(later.observe_value(1, 0, connection, 4), std::nullopt);
  EXPECT_EQ(earlier.observe_value(0, 0, lagging_connection, 5), std::nullopt);
  EXPECT_EQ(earlier.observe_value(0, 0, connection, 6), kBackwardRead);
}

TEST(MonotonicRegisterTest, UnknownWriteMayAppearButNotDisappear) {
  MonotonicRegister counter;
  counter.begin_write(1);
  counter.finish_write(Outcome::kUnknown, 2);

  ConnectionHistory connection{1};
  EXPECT_EQ(counter.observe_value(0, counter.get_committed(), connection, 3), std::nullopt);
  EXPECT_EQ(counter.observe_value(1, counter.get_committed(), connection, 4), std::nullopt);
  EXPECT_EQ(counter.observe_value(0, counter.get_committed(), connection, 5), kLostWrite);
  EXPECT_EQ(counter.observe_value(0, 0, connection, 6), kBackwardRead);
  EXPECT_EQ(counter.observe_value(2, 0, connection, 7), kPhantomWrite);
}

}  // namespace
}  // namespace slotkv::bench
