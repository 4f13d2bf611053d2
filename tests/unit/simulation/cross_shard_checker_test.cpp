#include "simulation/cross_shard_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Transaction 0 writes both registers between 0 and 100 ms, and creates a hold of 1 s in the first.
class CrossShardCheckerTest : public testing::Test {
 protected:
  CrossShardCheckerTest() {
    add_transaction(
        0ms, {{.register_index = 0, .is_write = true, .creates_hold = true, .hold_lifetime = 1s},
              {.register_index = 1, .is_write = true}})
        .end_time = 100ms;
  }

  static RegisterAccess make_read(size_t register_index, size_t version, bool has_hold = false) {
    return {.register_index = register_index, .version = version, .has_hold = has_hold};
  }

  RegisterTransaction& add_transaction(Duration start_time, std::vector<RegisterAccess> accesses) {
    return history_.transactions.emplace_back(
        RegisterTransaction{std::move(accesses), Outcome::kSucceeded, start_time, start_time + 1ms,
                            history_.transactions.size()});
  }

  std::vector<std::string> list_violations() const {
    return check_cross_shard_history(history_, {});
  }

  CrossShardHistory history_{.final_journals = {{0}, {0}}};
};

TEST_F(CrossShardCheckerTest, AcceptsWholeStatesAndStaleReplicaReads) {
  add_transaction(10ms, {make_read(0, 0), make_read(1, 0)});
  add_transaction(20ms, {make_read(0, 1, true), make_read(1, 1)});
  add_transaction(200ms, {make_read(1, 0)}).may_be_stale = true;
  add_transaction(1s, {make_read(0, 1)});
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(CrossShardCheckerTest, ReportsAFracturedRead) {
  add_transaction(10ms, {make_read(0, 0), make_read(1, 1)}).may_be_stale = true;
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("no serial order")));
}

TEST_F(CrossShardCheckerTest, ReportsConsecutiveReadsOfHalfATransaction) {
  add_transaction(10ms, {make_read(1, 1)});
  add_transaction(20ms, {make_read(0, 0)});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("no serial order")));
}

TEST_F(CrossShardCheckerTest, ReportsAConnectionThatMissesItsOwnWrite) {
  RegisterTransaction& read = add_transaction(200ms, {make_read(1, 0)});
  read.may_be_stale = true;
  read.connection_id = 0;
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("no serial order")));
}

TEST_F(CrossShardCheckerTest, ReportsAPartialTransactionWithAnUnknownOutcome) {
  history_.transactions[0].outcome = Outcome::kUnknown;
  history_.final_journals[1].clear();
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("applied in part")));
}

TEST_F(CrossShardCheckerTest, ReportsDuplicateLostAndRefusedWrites) {
  history_.final_journals = {{0}, {0, 0}};
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("applied twice")));
  history_.final_journals = {{}, {}};
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("is lost")));
  history_.final_journals = {{0}, {0}};
  history_.transactions[0].outcome = Outcome::kRefused;
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("although refused")));
}

TEST_F(CrossShardCheckerTest, ReportsAHoldThatIsFoundAfterItHasExpired) {
  add_transaction(1000ms, {make_read(0, 1)});
  add_transaction(1002ms, {make_read(0, 1, true), make_read(1, 1)});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("no serial order")));
}

TEST_F(CrossShardCheckerTest, ReportsAHoldThatEndsFarFromItsDeadline) {
  add_transaction(2s, {make_read(0, 1, true)});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("found an expired hold")));
  history_.transactions.pop_back();
  add_transaction(200ms, {make_read(0, 1)});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("missed a live hold")));
}

}  // namespace
}  // namespace slotkv::simulation
