#include "health/disk_health_monitor.h"

#include "unit/health/observer_fixture.h"

namespace slotkv {
namespace {

class DiskHealthMonitorTest : public ObserverFixture {
 protected:
  void write_log(const Status& status) {
    monitor.record_submission(DiskOperation::kLogWrite);
    monitor.record_log_completion(status);
  }

  void append_entry() { monitor.record_progress(++last_index, commit_index); }

  void commit_entry(Duration latency) {
    append_entry();
    run_for(latency);
    commit_index = last_index;
    monitor.record_progress(last_index, commit_index);
  }

  Duration measure_commit_stall_timeout() {
    append_entry();
    Duration elapsed{};
    for (; !monitor.is_commit_stalled() && elapsed < 60s; elapsed += 1ms) {
      run_for(1ms);
    }
    return elapsed;
  }

  std::string describe_problems() const {
    std::vector<HealthProblem> problems;
    monitor.collect_problems(problems);
    std::string text;
    for (const HealthProblem& problem : problems) {
      text += problem.description;
    }
    return text;
  }

  DiskHealthMonitor monitor{clock, /*stall_timeout=*/1s, /*election_timeout=*/450ms};
  uint64_t last_index = 0;
  uint64_t commit_index = 0;
};

TEST_F(DiskHealthMonitorTest, StalledWriteIsUnhealthyUntilItCompletes) {
  monitor.record_submission(DiskOperation::kLogWrite);
  run_for(999ms);
  EXPECT_TRUE(monitor.is_healthy());
  run_for(1ms);
  EXPECT_FALSE(monitor.is_healthy());
  EXPECT_EQ(describe_problems(), "a log write has stalled for 1000 ms");
  monitor.record_log_completion({});
  EXPECT_EQ(describe_problems(), "");
}

TEST_F(DiskHealthMonitorTest, PauseOfTheProcessIsNotAStall) {
  monitor.record_submission(DiskOperation::kLogWrite);
  pause_for(60s);
  EXPECT_EQ(describe_problems(), "");
}

TEST_F(DiskHealthMonitorTest, RepeatedWriteFailuresAreReportedAfterTheyEnd) {
  for (int count = 0; count < 2; ++count) {
    write_log(Error{"no space"});
    EXPECT_TRUE(monitor.has_failed_write());
    write_log({});
    EXPECT_TRUE(monitor.is_healthy());
  }
  EXPECT_EQ(describe_problems(), "log writes fail repeatedly: no space");
  run_for(5s);
  EXPECT_EQ(describe_problems(), "");
}

TEST_F(DiskHealthMonitorTest, CheckpointFailureIsReportedUntilAnActivation) {
  monitor.record_submission(DiskOperation::kCheckpointStart);
  monitor.record_bulk_completion(Error{"no space"});
  EXPECT_TRUE(monitor.is_healthy());
  EXPECT_EQ(describe_problems(), "checkpoint writes fail: no space");
  monitor.record_submission(DiskOperation::kActivation);
  monitor.record_log_completion({});
  EXPECT_EQ(describe_problems(), "");
}

TEST_F(DiskHealthMonitorTest, SyncDelayIsThatOfThePresentOrTheLastRecentWrite) {
  monitor.record_submission(DiskOperation::kLogWrite);
  run_for(45ms);
  EXPECT_EQ(monitor.get_sync_delay(), 45ms);
  monitor.record_log_completion({});
  run_for(299ms);
  EXPECT_EQ(monitor.get_sync_delay(), 45ms);
  run_for(1ms);
  EXPECT_EQ(monitor.get_sync_delay(), 0ms);
}

TEST_F(DiskHealthMonitorTest, SizeOfAWriteExplainsItsDuration) {
  monitor.record_submission(DiskOperation::kLogWrite, /*entry_bytes=*/8'000'000);
  run_for(200ms);
  EXPECT_EQ(monitor.get_sync_delay(), 0ms);
  monitor.record_log_completion({});
  EXPECT_EQ(monitor.get_sync_delay(), 0ms);
}

TEST_F(DiskHealthMonitorTest, SlowCommitsRaiseTheCommitStallTimeoutWithinATerm) {
  commit_entry(900ms);
  EXPECT_EQ(measure_commit_stall_timeout(), 15s);
  monitor.begin_term();
  EXPECT_EQ(measure_commit_stall_timeout(), 3s);
}

TEST_F(DiskHealthMonitorTest, CommitStallIsPostponedOnlyWithAHealthyDisk) {
  append_entry();
  run_for(3s);
  monitor.postpone_commit_stall();
  EXPECT_FALSE(monitor.is_commit_stalled());
  monitor.record_submission(DiskOperation::kLogWrite);
  run_for(3s);
  monitor.postpone_commit_stall();
  EXPECT_TRUE(monitor.is_commit_stalled());
}

}  // namespace
}  // namespace slotkv
