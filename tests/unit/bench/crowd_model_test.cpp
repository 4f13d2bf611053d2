#include "bench/workload/crowd_model.h"

#include <gtest/gtest.h>

#include "unit/bench/slot_map_builder.h"

namespace slotkv::bench {
namespace {

using enum OperationKind;

class CrowdModelTest : public testing::Test {
 protected:
  // An absent `value` is the null reply.
  void deliver_reply(OperationKind kind, Route route, std::optional<std::string_view> value) {
    Operation operation{.kind = kind, .route = route};
    ByteBuffer request;
    model_.encode_request(operation, request);
    const std::string bytes =
        value ? format_text("${}\r\n{}\r\n", value->size(), *value) : "$-1\r\n";
    client::ReplyParser parser;
    ASSERT_EQ(parser.parse_reply(bytes), client::ReplyParseStatus::kComplete);
    model_.check_response(operation, {parser.get_reply(), {}, history_});
  }
  void deliver_seat(OperationKind kind, std::optional<std::string_view> holder) {
    deliver_reply(kind, Route::kPrimary, holder);
  }
  void deliver_seat_map(Route route, uint32_t version) {
    deliver_reply(kReadSeatMap, route, ValueCodec(7500, 7500).encode_value({}, 0, version));
  }
  void expect_only_violation(Violation violation) const {
    EXPECT_EQ(statistics_.violation_counts[static_cast<size_t>(violation)], 1);
    EXPECT_EQ(statistics_.count_violations(), 1);
  }

  WorkloadConfig config_{.hot_slots = *parse_slot_set("0-2"), .has_claims = true};
  RoutingTable routing_{make_slot_map({{0, 16383, {1}}})};
  Statistics statistics_;
  WorkloadContext context_{config_, 0, routing_, statistics_};
  CrowdModel model_{context_};
  ConnectionHistory history_;
};

TEST_F(CrowdModelTest, ReportsASecondGrantButNoDenialThatPrecedesTheFirst) {
  deliver_seat(kClaimSeat, "00000000");
  deliver_seat(kClaimSeat, std::nullopt);
  deliver_seat(kReadSeat, "00000000");
  ASSERT_EQ(statistics_.count_violations(), 0);
  deliver_seat(kClaimSeat, std::nullopt);
  expect_only_violation(Violation::kSeatSoldTwice);
}

TEST_F(CrowdModelTest, ReportsAGrantedSeatThatAnotherWorkerHolds) {
  deliver_seat(kClaimSeat, std::nullopt);
  deliver_seat(kReadSeat, "00000001");
  expect_only_violation(Violation::kSeatSoldTwice);
}

TEST_F(CrowdModelTest, ReportsALostClaim) {
  deliver_seat(kClaimSeat, std::nullopt);
  deliver_seat(kReadSeat, std::nullopt);
  expect_only_violation(Violation::kLostWrite);
}

TEST_F(CrowdModelTest, ReportsAShedClaimThatWasApplied) {
  model_.finish_operation({.kind = kClaimSeat}, Outcome::kShed);
  deliver_seat(kReadSeat, "00000000");
  expect_only_violation(Violation::kPhantomWrite);
}

TEST_F(CrowdModelTest, AllowsAStaleSeatMapOnlyOnAnotherReplicaConnection) {
  deliver_seat_map(Route::kReplica, 2);
  ++history_.connection_id;
  deliver_seat_map(Route::kReplica, 1);
  ASSERT_EQ(statistics_.count_violations(), 0);
  deliver_seat_map(Route::kPrimary, 1);
  expect_only_violation(Violation::kLostWrite);
}

TEST_F(CrowdModelTest, ReportsADecreasingSeatMapVersion) {
  deliver_seat_map(Route::kReplica, 2);
  deliver_seat_map(Route::kReplica, 1);
  expect_only_violation(Violation::kBackwardRead);
}

TEST_F(CrowdModelTest, ReportsACorruptSeatMap) {
  deliver_reply(kReadSeatMap, Route::kReplica, "00000001 is too short");
  expect_only_violation(Violation::kWrongReply);
}

TEST(LoadFactorTest, FollowsTheRampAndTheOverload) {
  const LoadConfig load{.ramp_duration = 1s, .overload_factor = 4};
  EXPECT_DOUBLE_EQ(compute_load_factor(load, -1s), 0.01);
  EXPECT_DOUBLE_EQ(compute_load_factor(load, 500ms), 0.5);
  EXPECT_DOUBLE_EQ(compute_load_factor(load, 1s), 1);
  EXPECT_DOUBLE_EQ(compute_load_factor(load, 5s), 4);
  EXPECT_DOUBLE_EQ(compute_load_factor(load, 65s), 1);
  EXPECT_DOUBLE_EQ(compute_load_factor({}, -1s), 1);
}

}  // namespace
}  // namespace slotkv::bench
