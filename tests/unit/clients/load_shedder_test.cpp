#include "clients/load_shedder.h"

#include <gtest/gtest.h>

#include "proxy/pipeline_delay_estimator.h"

namespace slotkv {
namespace {

class LoadShedderTest : public testing::Test, protected ConnectionControl {
 protected:
  LoadShedderTest() {
    session.id = ClientId{1};
    other_session.id = ClientId{2};
    session.reset_user({});
    other_session.reset_user({});
    connection.input.append(std::string(2 * kKiB, 'x'));
    advance_time(1s);
  }

  void schedule_update(ClientConnection& /*connection*/) override {}
  size_t count_unread_bytes(const ClientConnection& /*connection*/) override {
    return unread_bytes;
  }
  void evict_connection(ClientConnection& /*connection*/, std::string_view /*buffer_kind*/,
                        std::string_view /*error*/) override {}

  void advance_time(Duration duration) { shedder.set_time(now += duration); }
  bool should_shed(std::string_view name, Duration delay = 1s) {
    return shedder.should_shed(session, find_command(name), delay);
  }
  // Returns whether the last of the late reads of both sessions was shed.
  bool run_late_reads(Duration duration, Duration interval = 10ms) {
    bool is_shed = false;
    for (Duration elapsed{}; elapsed <= duration; elapsed += interval) {
      advance_time(interval);
      shedder.should_shed(other_session, find_command("get"), 1s);
      is_shed = should_shed("get");
    }
    return is_shed;
  }

  ClientLimits limits;
  LoadShedder shedder{limits, *this};
  ClientConnection connection;
  Session& session = connection.session;
  Session other_session;
  MonotonicTime now;
  size_t unread_bytes = 0;
};

TEST_F(LoadShedderTest, NeedsTheConsentOfTheClientOrTheOperator) {
  EXPECT_FALSE(shedder.is_enabled(session));
  other_session.accepts_shedding = true;
  EXPECT_TRUE(shedder.is_enabled(other_session));
  limits.sheds_all_clients = true;
  EXPECT_TRUE(shedder.is_enabled(session));
  session.is_proxied = true;
  EXPECT_FALSE(shedder.is_enabled(session));
}

// A proxy forwards the CLIENT CAPA of a transaction, and then reuses the circuit for other clients.
TEST_F(LoadShedderTest, IgnoresConsentOnACircuit) {
  session.is_proxied = session.accepts_shedding = true;
  EXPECT_FALSE(shedder.is_enabled(session));
}

TEST_F(LoadShedderTest, ShedsNoRequestThatHasWaitedForALock) {
  ASSERT_TRUE(run_late_reads(100ms));
  session.lock_wait = std::make_unique<LockWait>(now);
  EXPECT_FALSE(should_shed("get"));
}

TEST_F(LoadShedderTest, ShedsReadsBeforeWritesOnceTheDelayPersists) {
  EXPECT_FALSE(run_late_reads(90ms));
  EXPECT_TRUE(run_late_reads(0ms));
  EXPECT_FALSE(should_shed("get", 9ms));
  EXPECT_TRUE(should_shed("get", 10ms));
  EXPECT_FALSE(should_shed("set", 14ms));
  EXPECT_TRUE(should_shed("set", 15ms));
}

TEST_F(LoadShedderTest, ShedsOnlyPlainCommandsWithKeys) {
  ASSERT_TRUE(run_late_reads(100ms));
  for (const std::string_view name :
       {"multi", "exec", "watch", "eval", "evalsha_ro", "fcall", "blpop", "spublish", "ping",
        "info", "wait", "flushall", "cluster|slots", "import|apply", "config|set"}) {
    ASSERT_NE(find_command(name), nullptr) << name;
    EXPECT_FALSE(should_shed(name)) << name;
  }
  EXPECT_FALSE(should_shed("unknown"));
}

TEST_F(LoadShedderTest, ShedsNothingInsideMultiOrWithoutReplies) {
  ASSERT_TRUE(run_late_reads(100ms));
  session.transaction.open_transaction();
  EXPECT_FALSE(should_shed("set"));
  session.transaction.reset();
  session.reply_mode = ReplyMode::kOff;
  EXPECT_FALSE(should_shed("set"));
}

TEST_F(LoadShedderTest, IgnoresTheBacklogOfASingleConnection) {
  for (int count = 0; count < 1000; ++count) {
    advance_time(1ms);
    ASSERT_FALSE(should_shed("get"));
  }
}

TEST_F(LoadShedderTest, IgnoresStalls) { EXPECT_FALSE(run_late_reads(10s, 100ms)); }

TEST_F(LoadShedderTest, MeasuresTheDelayOfUnreadInput) {
  unread_bytes = 8 * kKiB;
  EXPECT_EQ(shedder.measure_delay(connection, 1), 0ms);
  advance_time(20ms);
  EXPECT_EQ(shedder.measure_delay(connection, 10 * kKiB), 20ms);
  EXPECT_EQ(shedder.measure_delay(connection, 10 * kKiB + 1), 0ms);
}

TEST_F(LoadShedderTest, KeepsTheDelayOfAFullSocketForALimitedTime) {
  unread_bytes = 64 * kKiB;
  shedder.measure_delay(connection, 1);
  advance_time(20ms);
  connection.input_offset += kMiB;
  EXPECT_EQ(shedder.measure_delay(connection, connection.input_offset + 1), 20ms);
  advance_time(80ms);
  connection.input_offset += kMiB;
  EXPECT_EQ(shedder.measure_delay(connection, connection.input_offset + 1), 0ms);
}

TEST_F(LoadShedderTest, CountsNeitherAFailoverNorIdleTimeAsDelay) {
  shedder.measure_delay(connection, 1);
  LoadShedder::record_wait(connection, WaitReason::kRouting);
  advance_time(1s);
  EXPECT_EQ(shedder.measure_delay(connection, 1), 0ms);
  shedder.record_empty_queue(connection, 1);
  advance_time(1s);
  EXPECT_EQ(shedder.measure_delay(connection, 2), 0ms);
}

TEST(PipelineDelayEstimatorTest, DividesTheQueueByTheRateUnlessItIsStalled) {
  PipelineDelayEstimator estimator;
  const MonotonicTime start_time(1s);
  EXPECT_EQ(estimator.estimate_delay(500, 0, start_time), 0ms);
  EXPECT_EQ(estimator.estimate_delay(500, 100, start_time + 20ms), 100ms);
  EXPECT_EQ(estimator.estimate_delay(10, 100, start_time + 21ms), 0ms);
  EXPECT_EQ(estimator.estimate_delay(900, 100, start_time + 40ms), 180ms);
  EXPECT_EQ(estimator.estimate_delay(900, 100, start_time + 120ms), 0ms);
}

TEST(PipelineDelayEstimatorTest, BoundsTheDelayOfPeriodicBurstsByTheirLatency) {
  PipelineDelayEstimator estimator;
  MonotonicTime now(1s);
  uint64_t answered_count = 0;
  // Returns the estimate for the last request of a burst of 100.
  const auto run_burst = [&](Duration latency) {
    const Duration delay = estimator.estimate_queueing_delay(100, answered_count, now += 60ms);
    estimator.record_latency(latency);
    answered_count += 100;
    return delay;
  };
  run_burst(1ms);
  EXPECT_EQ(run_burst(60ms), 1ms);
  EXPECT_EQ(run_burst(1ms), 40ms);
  EXPECT_EQ(run_burst(1ms), 1ms);
}

}  // namespace
}  // namespace slotkv
