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

  void append_entry() {
    ++progress.last_index;
    monitor.record_progress(progress);
  }

  // `local_latency` must be at least `quorum_latency`.
  void commit_entries(int entry_count, Duration local_latency, Duration quorum_latency) {
    for (int count = 0; count < entry_count; ++count) {
      append_entry();
      run_for(quorum_latency);
      progress.remote_quorum_index = progress.last_index;
      monitor.record_progress(progress);
      run_for(local_latency - quorum_latency);
      progress.durable_index = progress.commit_index = progress.last_index;
      monitor.record_progress(progress);
    }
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
  LogProgress progress;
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
    EXPECT_TRUE(monitor.is_impaired());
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

TEST_F(DiskHealthMonitorTest, LastingLagImpairsTheDiskUntilAFastWrite) {
  commit_entries(5, 100ms, 1ms);
  EXPECT_FALSE(monitor.is_impaired());
  commit_entries(1, 100ms, 1ms);
  EXPECT_TRUE(monitor.is_impaired());
  commit_entries(1, 1ms, 1ms);
  EXPECT_FALSE(monitor.is_lagging());
}

TEST_F(DiskHealthMonitorTest, OverloadExtendsTheToleratedLag) {
  clock.set_timeout_extension(1s);
  commit_entries(15, 100ms, 1ms);
  EXPECT_FALSE(monitor.is_impaired());
  commit_entries(1, 100ms, 1ms);
  EXPECT_TRUE(monitor.is_impaired());
}

TEST_F(DiskHealthMonitorTest, ShortOrSimilarLatenciesAreNotLag) {
  commit_entries(20, 49ms, 1ms);
  EXPECT_FALSE(monitor.is_lagging());
  commit_entries(20, 900ms, 300ms);
  EXPECT_FALSE(monitor.is_lagging());
}

TEST_F(DiskHealthMonitorTest, SlowCommitsRaiseTheCommitStallTimeoutWithinATerm) {
  commit_entries(1, 900ms, 900ms);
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
