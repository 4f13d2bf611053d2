#include "node/batch_pacer.h"

#include <gtest/gtest.h>

#include "util/byte_size.h"
#include "util/random.h"

namespace slotkv {
namespace {

constexpr Duration kRoundTrip = 100us;
constexpr Duration kRunDuration = 10s;
constexpr int64_t kUnpacedBatchCount = kRunDuration / kRoundTrip;

class BatchPacerTest : public testing::Test {
 protected:
  // Returns the number of batches. `count_requests` receives the time since the previous poll.
  int64_t run_load(const std::function<uint64_t(Duration)>& count_requests) {
    int64_t batch_count = 0;
    for (const MonotonicTime end_time = now_ + kRunDuration; now_ < end_time;) {
      const Duration elapsed = pacer_.should_delay() ? interval_ : kRoundTrip;
      now_ += elapsed;
      if (const uint64_t request_count = count_requests(elapsed); request_count > 0) {
        pacer_.record_batch({.start_time = now_,
                             .gossip_time = now_.time_since_epoch(),
                             .request_count = request_count,
                             .lockstep_request_count = request_count * lockstep_percent_ / 100,
                             .input_bytes = request_count * request_bytes_},
                            interval_);
        ++batch_count;
      }
    }
    return batch_count;
  }

  int64_t run_closed_loop(uint64_t client_count) {
    return run_load([=](Duration) { return client_count; });
  }

  // A request arrives in each microsecond with probability 0.1.
  int64_t run_open_loop() {
    return run_load([this](Duration elapsed) {
      uint64_t request_count = 0;
      for (; elapsed > 0us; --elapsed) {
        request_count += random_.draw_boolean(0.1) ? 1 : 0;
      }
      return request_count;
    });
  }

  // 100 requests arrive in each millisecond, and 150 in a tenth of each second. For
  // `stall_duration` of each `stall_period` they are held back. Returns the share of the time
  // without delays.
  double run_open_loop_with_stalls(Duration stall_duration, Duration stall_period) {
    uint64_t backlog_count = 0;
    Duration unpaced_duration{};
    run_load([&](Duration elapsed) {
      const Duration time = now_.time_since_epoch();
      unpaced_duration += elapsed == kRoundTrip ? elapsed : Duration{};
      backlog_count += elapsed * (time % 1s < 100ms ? 150 : 100) / 1ms;
      return time % stall_period < stall_duration ? 0 : std::exchange(backlog_count, 0);
    });
    return 1.0 * unpaced_duration / kRunDuration;
  }

  void set_interval(Duration interval) { interval_ = interval; }
  void set_request_bytes(uint64_t request_bytes) { request_bytes_ = request_bytes; }
  void set_lockstep_percent(uint64_t percent) { lockstep_percent_ = percent; }

 private:
  BatchPacer pacer_;
  MonotonicTime now_{1h};
  Random random_{1};
  Duration interval_ = 1ms;
  uint64_t request_bytes_ = 100;
  uint64_t lockstep_percent_ = 0;
};

TEST_F(BatchPacerTest, NeverDelaysOneSequentialClient) {
  EXPECT_EQ(run_closed_loop(1), kUnpacedBatchCount);
}

TEST_F(BatchPacerTest, CostsClosedLoopsUnderTwoPercent) {
  for (const uint64_t client_count : {2, 16, 50, 1000}) {
    EXPECT_GT(run_closed_loop(client_count), kUnpacedBatchCount * 98 / 100) << client_count;
  }
}

TEST_F(BatchPacerTest, FollowsChangesBetweenOpenAndClosedLoops) {
  EXPECT_LT(run_open_loop(), 12'000);  // 9,900 paced batches, and 800 in the probes.
  EXPECT_GT(run_closed_loop(8), kUnpacedBatchCount * 98 / 100);
  EXPECT_LT(run_open_loop(), 24'000);
}

TEST_F(BatchPacerTest, KeepsPacingAnOpenLoopThroughBurstsAndStalls) {
  set_request_bytes(10);
  run_open_loop();
  for (const Duration stall_period : {23ms, 37ms, 101ms}) {
    EXPECT_LT(run_open_loop_with_stalls(8ms, stall_period), 0.05) << stall_period / 1ms;
  }
}

TEST_F(BatchPacerTest, StopsPacingAClosedLoopAtTheRateOfTheEarlierOpenLoop) {
  run_open_loop();
  EXPECT_GT(run_closed_loop(100), kUnpacedBatchCount * 85 / 100);
  EXPECT_GT(run_closed_loop(100), kUnpacedBatchCount * 98 / 100);
}

TEST_F(BatchPacerTest, NeverDelaysAMajorityOfRequestsInLockstep) {
  set_lockstep_percent(60);
  EXPECT_EQ(run_closed_loop(50), kUnpacedBatchCount);
  set_lockstep_percent(40);
  EXPECT_LT(run_open_loop(), 18'000);
}

TEST_F(BatchPacerTest, DoesNotDelayAfterLargeBatches) {
  set_request_bytes(kMiB);
  EXPECT_GT(run_open_loop(), kUnpacedBatchCount * 99 / 100);
}

TEST_F(BatchPacerTest, IsDisabledByZeroInterval) {
  set_interval(0us);
  EXPECT_EQ(run_closed_loop(8), kUnpacedBatchCount);
}

}  // namespace
}  // namespace slotkv
