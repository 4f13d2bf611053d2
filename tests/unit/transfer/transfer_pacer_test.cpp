#include "transfer/transfer_pacer.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

class TransferPacerTest : public testing::Test {
 protected:
  TransferPacerTest() { pacer.measure_load(now, request_count); }

  void serve_requests(uint64_t requests_per_second, Duration duration) {
    constexpr Duration kStep = 10ms;
    for (const MonotonicTime end_time = now + duration; now < end_time;) {
      now += kStep;
      request_count += requests_per_second / (1s / kStep);
      pacer.measure_load(now, request_count);
    }
  }

  size_t get_window_bytes() const { return pacer.get_window_bytes(/*is_peer_busy=*/false); }

  TransferConfig config;
  TransferPacer pacer{config};
  MonotonicTime now{1s};
  uint64_t request_count = 0;
};

TEST_F(TransferPacerTest, LightLoadKeepsTheConfiguredLimits) {
  serve_requests(900, 1s);
  EXPECT_FALSE(pacer.is_busy());
  EXPECT_EQ(get_window_bytes(), config.max_window_bytes);
  EXPECT_EQ(pacer.get_iteration_bytes(), 256 * kKiB);
}

TEST_F(TransferPacerTest, WindowFollowsTheRequestRateBothWays) {
  serve_requests(2000, 50ms);
  EXPECT_EQ(get_window_bytes(), 128 * kKiB);
  serve_requests(190'000, 1s);
  EXPECT_EQ(get_window_bytes(), 128 * kKiB);
  serve_requests(400'000, 50ms);
  EXPECT_EQ(get_window_bytes(), 32 * kKiB);
  serve_requests(2000, 200ms);
  EXPECT_EQ(get_window_bytes(), 128 * kKiB);
  serve_requests(0, 100ms);
  EXPECT_EQ(get_window_bytes(), config.max_window_bytes);
}

TEST_F(TransferPacerTest, BusyPeerReducesTheLimitsOfAnIdleNode) {
  EXPECT_EQ(pacer.get_window_bytes(/*is_peer_busy=*/true), 128 * kKiB);
  EXPECT_EQ(pacer.get_iteration_bytes(/*is_peer_busy=*/true), 16 * kKiB);
}

TEST_F(TransferPacerTest, MinimumNeverRaisesAConfiguredLimit) {
  serve_requests(400'000, 1s);
  EXPECT_EQ(pacer.get_iteration_bytes(), 16 * kKiB);
  config.max_bytes_per_iteration = 100;
  EXPECT_EQ(pacer.get_iteration_bytes(), 100);
}

TEST_F(TransferPacerTest, RequestsAfterALongPauseAreNoLoad) {
  pacer.measure_load(now + 1s, 500);
  EXPECT_FALSE(pacer.is_busy());
}

}  // namespace
}  // namespace slotkv
