#include "health/failure_detector.h"

#include "unit/health/observer_fixture.h"

namespace slotkv {
namespace {

class FailureDetectorTest : public ObserverFixture {
 protected:
  Duration measure_timeout(Duration round_trip) {
    for (int count = 0; count < 200; ++count) {
      detector.record_round_trip(round_trip);
    }
    return std::chrono::round<Milliseconds>(detector.get_timeout());
  }

  FailureDetector detector{clock, kHeartbeatInterval, 450ms};
};

TEST_F(FailureDetectorTest, CostlierVerdictsNeedALongerSilence) {
  run_for(349ms);
  EXPECT_TRUE(detector.has_recent_activity());
  run_for(1ms);
  EXPECT_FALSE(detector.has_recent_activity());
  run_for(99ms);
  EXPECT_TRUE(detector.is_responsive());
  run_for(1ms);
  EXPECT_FALSE(detector.is_responsive());
  run_for(449ms);
  EXPECT_FALSE(detector.is_down());
  run_for(1ms);
  EXPECT_TRUE(detector.is_down());
  detector.record_activity();
  EXPECT_TRUE(detector.is_responsive());
}

TEST_F(FailureDetectorTest, ResetLinkMakesThePeerUnresponsiveUntilItsNextMessage) {
  detector.record_disconnect();
  detector.record_activity();
  EXPECT_FALSE(detector.is_responsive());
  EXPECT_FALSE(detector.is_down());
  detector.record_message();
  EXPECT_TRUE(detector.is_responsive());
}

TEST_F(FailureDetectorTest, PauseOfTheObserverIsNotSilence) {
  pause_for(60s);
  EXPECT_EQ(detector.get_silence(), 150ms);
  EXPECT_EQ(clock.compute_wakeup(clock.get_time() + 10ms), clock.get_reading().monotonic + 10ms);
}

TEST_F(FailureDetectorTest, TimeoutFollowsRoundTripsWithinItsLimits) {
  EXPECT_EQ(measure_timeout(200ms), 900ms);
  EXPECT_EQ(measure_timeout(60s), 3600ms);
  EXPECT_EQ(measure_timeout(1ms), 450ms);
}

TEST_F(FailureDetectorTest, OneLongRoundTripKeepsTheTimeout) {
  detector.record_round_trip(60s);
  EXPECT_EQ(detector.get_timeout(), 450ms);
}

TEST_F(FailureDetectorTest, LongerOfTheLocalAndThePeerTimeoutApplies) {
  detector.set_peer_timeout(1s);
  EXPECT_EQ(detector.get_timeout(), 1s);
  clock.set_timeout_extension(2s);
  EXPECT_EQ(detector.get_response_timeout(), 2450ms);
  EXPECT_EQ(detector.get_timeout(), 1s);
  detector.set_peer_timeout(0s);
  EXPECT_EQ(detector.get_timeout(), 650ms);
}

}  // namespace
}  // namespace slotkv
