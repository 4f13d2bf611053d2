#include "simulation/history_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace slotkv::simulation {
namespace {

using client::ReplyType;
using testing::Contains;
using testing::IsEmpty;
using testing::StartsWith;

// Builds histories of sequential operations. Each takes 10 ms, on a connection of its own.
class HistoryCheckerTest : public testing::Test {
 protected:
  Operation& add_operation(Command command, size_t version) {
    Operation& operation = history.operations.emplace_back();
    operation.id = operation.connection_number = history.operations.size() - 1;
    operation.start_time = now += 10ms;
    operation.end_time = now + 5ms;
    operation.outcome = Outcome::kSucceeded;
    operation.commands = {std::move(command)};
    operation.version = version;
    return operation;
  }

  Operation& add_write(Command command) {
    std::string& journal = history.final_journals[0];
    journal += format_text("{:05}", history.operations.size());
    Operation& operation = add_operation(std::move(command), journal.size() / kJournalRecordBytes);
    operation.is_write = true;
    return operation;
  }

  Operation& add_read(size_t version, const char* value) {
    Operation& operation = add_operation({"GET", "key"}, version);
    operation.replies = {value != nullptr ? Reply{ReplyType::kBulkString, value} : Reply{}};
    return operation;
  }

  void add_hold(Duration deadline) {
    add_write(
        {"SET", "key", "a", "PXAT", std::to_string(to_unix_ms(World::to_wall_time(deadline)))});
  }

  std::vector<std::string> list_violations() const { return check_history(history); }

  History history{.groups = {KeyGroup{}}, .final_journals = {""}};
  Duration now{};
};

TEST_F(HistoryCheckerTest, AcceptsALaggingReplica) {
  add_write({"SET", "key", "a"});
  add_write({"SET", "key", "b"});
  add_read(1, "a").is_linearizable = false;
  add_read(2, "b");
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(HistoryCheckerTest, FindsALostWrite) {
  add_write({"SET", "key", "a"});
  history.final_journals[0].clear();
  EXPECT_THAT(list_violations(), Contains(StartsWith("P1: an acknowledged write was lost")));
}

TEST_F(HistoryCheckerTest, FindsAnAppliedRefusal) {
  add_write({"SET", "key", "a"}).outcome = Outcome::kRefused;
  EXPECT_THAT(list_violations(), Contains(StartsWith("P2: a refused write was applied")));
}

TEST_F(HistoryCheckerTest, FindsAPartialTransaction) {
  add_write({"SET", "key", "a"});
  add_read(1, nullptr);
  EXPECT_THAT(list_violations(), Contains(StartsWith("P2: the replies differ")));
}

TEST_F(HistoryCheckerTest, FindsAStalePrimary) {
  add_write({"SET", "key", "a"});
  add_read(0, nullptr);
  EXPECT_THAT(list_violations(), Contains(StartsWith("P6")));
}

TEST_F(HistoryCheckerTest, FindsAConnectionGoingBackward) {
  add_write({"SET", "key", "a"});
  Operation& read = add_read(0, nullptr);
  read.is_linearizable = false;
  read.connection_number = 0;
  EXPECT_THAT(list_violations(), Contains(StartsWith("P4: the connection had seen")));
}

TEST_F(HistoryCheckerTest, FindsARevivedKey) {
  add_hold(20ms);
  add_read(1, nullptr);
  EXPECT_THAT(list_violations(), IsEmpty());
  add_read(1, "a");
  EXPECT_THAT(list_violations(), Contains(StartsWith("P3: an expired key was revived")));
}

TEST_F(HistoryCheckerTest, FindsALingeringKey) {
  add_hold(20ms);
  now = 1s;
  add_read(1, "a");
  EXPECT_THAT(list_violations(), Contains(StartsWith("P3: a key was live after")));
}

TEST_F(HistoryCheckerTest, FindsEarlyExpiry) {
  add_hold(1s);
  add_read(1, nullptr);
  EXPECT_THAT(list_violations(), Contains(StartsWith("P1: a key expired early")));
}

TEST_F(HistoryCheckerTest, FindsAWrongShardTime) {
  now = 1s;
  Operation& operation = add_operation({"TIME"}, 0);
  const auto report_time = [&](const char* seconds, const char* microseconds) {
    operation.replies = {Reply{ReplyType::kArray}};
    operation.replies[0].elements = {{ReplyType::kBulkString, seconds},
                                     {ReplyType::kBulkString, microseconds}};
    return list_violations();
  };
  EXPECT_THAT(report_time("1800000001", "115000"), IsEmpty());
  EXPECT_THAT(report_time("1800000001", "116000"), Contains(testing::HasSubstr("off by 101 ms")));
  EXPECT_THAT(report_time("1800000000", "909000"), Contains(testing::HasSubstr("off by -101 ms")));
}

TEST(ClockToleranceLogTest, WidensTheToleranceOnlyForTheShardAndTimeOfBothConditions) {
  ClockToleranceLog log;
  const ShardId shard_id{1};
  log.record_conditions(shard_id, 1s, {.one_way_delay = 70ms, .round_trip = 140ms});
  log.record_conditions(shard_id, 2s, {.has_wrong_clock = true});
  log.record_conditions(shard_id, 3s,
                        {.has_wrong_clock = true, .one_way_delay = 70ms, .round_trip = 140ms});
  EXPECT_EQ(log.find_tolerance(shard_id, 0s, 2900ms), ClockTolerance{});
  EXPECT_EQ(log.find_tolerance(shard_id, 3s, 3s), (ClockTolerance{170ms, 170ms}));
  EXPECT_EQ(log.find_tolerance(ShardId{2}, 3s, 3s), ClockTolerance{});
  EXPECT_EQ(log.find_tolerance(shard_id, 3300ms, 4s), ClockTolerance{});
}

TEST(ClockToleranceLogTest, RetainsADelayOnlyWhileNoSampleCanFollowTheDelayedOnes) {
  ClockToleranceLog log;
  const ShardId shard_id{1};
  const ClockConditions delayed{.has_wrong_rate = true, .one_way_delay = 70ms, .round_trip = 70ms};
  const ClockConditions isolated{.has_wrong_rate = true, .is_extrapolating_in_isolation = true};
  log.record_conditions(shard_id, 1s, delayed);
  log.record_conditions(shard_id, 1100ms, isolated);
  log.record_conditions(shard_id, 1300ms, isolated);
  EXPECT_EQ(log.find_tolerance(shard_id, 1300ms, 1300ms), (ClockTolerance{170ms, 170ms}));

  log.record_conditions(shard_id, 2s, delayed);
  log.record_conditions(shard_id, 2100ms, {.has_wrong_rate = true});
  log.record_conditions(shard_id, 2300ms, isolated);
  EXPECT_EQ(log.find_tolerance(shard_id, 2300ms, 2300ms), ClockTolerance{});
}

TEST(ClockToleranceLogTest, FaultOutlastsAnElectionOnlyIfNoPromptSampleHasCorrectedIt) {
  ClockToleranceLog log;
  const ShardId shard_id{1};
  const ClockConditions delayed{.one_way_delay = 70ms, .round_trip = 70ms};
  log.record_conditions(shard_id, 1s, {.has_wrong_clock = true});
  log.record_conditions(shard_id, 1500ms, delayed);
  EXPECT_EQ(log.find_tolerance(shard_id, 1500ms, 1500ms), (ClockTolerance{170ms, 170ms}));

  log.record_conditions(shard_id, 2s, {});
  log.record_conditions(shard_id, 2100ms, delayed);
  EXPECT_EQ(log.find_tolerance(shard_id, 2100ms, 2100ms), ClockTolerance{});
}

TEST_F(HistoryCheckerTest, FindsAPartialImport) {
  Import& job = history.imports.emplace_back();
  job = {.id = "job",
         .expected_values = {{"a", "1"}, {"b", "2"}},
         .commit_start_time = 0s,
         .outcome = Outcome::kUnknown};
  EXPECT_THAT(list_violations(), IsEmpty());
  job.probes.push_back({{}, 1});
  job.final_values = {{"a", "1"}};
  EXPECT_THAT(list_violations(), testing::ElementsAre("P5: import job has missing or wrong keys",
                                                      "P5: import job was partly visible"));
}

TEST_F(HistoryCheckerTest, FindsAKeyListedAfterItsSlotHasLeft) {
  history.ownership[compute_slot("key")] = {{SlotEpoch{1}, {ShardId{1}, 0s}},
                                            {SlotEpoch{2}, {ShardId{2}, 2s}}};
  history.listings.push_back(
      {{.start_time = 1s, .end_time = 3s, .shard_id = ShardId{1}}, {"key"}, 1});
  EXPECT_THAT(list_violations(), IsEmpty());
  history.listings.back().start_time = 2500ms;
  EXPECT_THAT(list_violations(), Contains(testing::HasSubstr("listed the unowned key")));
}

}  // namespace
}  // namespace slotkv::simulation
