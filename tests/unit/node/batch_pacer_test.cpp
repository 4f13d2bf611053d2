#include "node/batch_pacer.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <functional>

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
    unpaced_duration_ = {};
    for (const MonotonicTime end_time = now_ + kRunDuration; now_ < end_time;) {
      const Duration elapsed = pacer_.should_delay() ? interval_ : kRoundTrip;
      unpaced_duration_ += pacer_.should_delay() ? Duration{} : elapsed;
      now_ += elapsed;
      if (const uint64_t request_count = count_requests(elapsed); request_count > 0) {
        pacer_.record_batch({.start_time = now_,
                             .gossip_time = now_.time_since_epoch(),
                             .request_count = request_count,
                             .lockstep_request_count = request_count * lockstep_percent_ / 100,
                             .input_bytes = request_count * request_bytes_,
                             .node_count = node_count_},
                            interval_);
        ++batch_count;
      }
    }
    return batch_count;
  }

  int64_t run_closed_loop(uint64_t client_count) {
    return run_load([=](Duration) { return client_count; });
  }

  // In each microsecond, `group_size` requests arrive with `probability`.
  int64_t run_open_loop(double probability = 0.1, uint64_t group_size = 1) {
    return run_load([&](Duration elapsed) {
      uint64_t request_count = 0;
      for (; elapsed > 0us; --elapsed) {
        request_count += random_.draw_boolean(probability) ? group_size : 0;
      }
      return request_count;
    });
  }

  // 100 requests arrive in each millisecond, and 150 in a tenth of each second. For
  // `stall_duration` of each `stall_period` they are held back. Returns the share of the time
  // without delays.
  double run_open_loop_with_stalls(Duration stall_duration, Duration stall_period) {
    uint64_t backlog_count = 0;
    run_load([&](Duration elapsed) {
      const Duration time = now_.time_since_epoch();
      backlog_count += elapsed * (time % 1s < 100ms ? 150 : 100) / 1ms;
      return time % stall_period < stall_duration ? 0 : std::exchange(backlog_count, 0);
    });
    return get_unpaced_share();
  }

  // Of the time of the last run.
  double get_unpaced_share() const { return 1.0 * unpaced_duration_ / kRunDuration; }
  void set_interval(Duration interval) { interval_ = interval; }
  void set_node_count(size_t node_count) { node_count_ = node_count; }
  void set_request_bytes(uint64_t request_bytes) { request_bytes_ = request_bytes; }
  void set_lockstep_percent(uint64_t percent) { lockstep_percent_ = percent; }

 private:
  BatchPacer pacer_;
  MonotonicTime now_{1h};
  Random random_{1};
  Duration interval_ = 1ms;
  Duration unpaced_duration_{};
  uint64_t request_bytes_ = 100;
  size_t node_count_ = 1;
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

TEST_F(BatchPacerTest, KeepsPacingAnOpenLoopThroughLongStalls) {
  set_request_bytes(1);
  run_open_loop();
  EXPECT_LT(run_open_loop_with_stalls(300ms, 1100ms), 0.05);
}

TEST_F(BatchPacerTest, PacesAnOpenLoopWithFewRequestsInEachTrial) {
  set_interval(2ms);
  run_open_loop(0.004, 3);
  run_open_loop(0.004, 3);
  EXPECT_LT(get_unpaced_share(), 0.1);
}

// Transactions and imports arrive in groups, so two windows differ by half of their requests.
TEST_F(BatchPacerTest, DenseServerSoonPacesALightOpenLoopInLargeGroups) {
  set_interval(2ms);
  set_node_count(20);
  for (int index = 0; index < 20; ++index) {
    run_closed_loop(1);
    run_open_loop(0.0013, 10);
    EXPECT_LT(get_unpaced_share(), 0.25) << index;
  }
}

TEST_F(BatchPacerTest, DenseServerRecognizesClosedLoops) {
  set_interval(2ms);
  set_node_count(20);
  for (const uint64_t client_count : {2, 16, 1000}) {
    run_open_loop();
    run_closed_loop(client_count);
    EXPECT_GT(run_closed_loop(client_count), kUnpacedBatchCount * 98 / 100) << client_count;
  }
}

// A stalled disk makes a backlogged open loop arrive at a rate that changes every few milliseconds.
TEST_F(BatchPacerTest, KeepsPacingAnOpenLoopWithAnErraticRate) {
  set_request_bytes(10);
  run_open_loop();
  Random random(2);
  Duration remaining_duration{};
  int64_t requests_per_ms = 0;
  double unpaced_share = 0;
  for (int index = 0; index < 10; ++index) {
    run_load([&](Duration elapsed) {
      remaining_duration -= elapsed;
      if (remaining_duration <= Duration{}) {
        remaining_duration = 10ms;
        requests_per_ms = 10 << random.draw_below(5);
      }
      return elapsed * requests_per_ms / 1ms;
    });
    unpaced_share += get_unpaced_share() / 10;
  }
  EXPECT_LT(unpaced_share, 0.25);
}

TEST_F(BatchPacerTest, RecognizesBothKindsOfLoopWithALongInterval) {
  set_interval(16ms);
  set_request_bytes(10);
  run_open_loop();
  run_open_loop();
  EXPECT_LT(get_unpaced_share(), 0.05);
  run_closed_loop(50);
  EXPECT_GT(run_closed_loop(50), kUnpacedBatchCount * 97 / 100);
}

struct ClosedLoopCluster {
  size_t server_count = 0;
  size_t window_size = 0;  // Of operations, each of which goes to a random server.
  Duration commit_duration{};
  size_t node_count = 1;  // Of each server.
};

// Returns the operations that complete in kRunDuration. Half of them wait for a commit, whose
// duration varies, and the clocks of the servers differ by up to 3 ms.
uint64_t count_completed_operations(const ClosedLoopCluster& cluster, Duration interval) {
  constexpr Duration kStep = 50us;
  struct Server {
    BatchPacer pacer;
    uint64_t unread_count = 0;
  };
  std::vector<Server> servers(cluster.server_count);
  Random random(1);
  std::deque<uint64_t> reply_counts(1s / kStep);  // By step, from the present one.
  reply_counts.front() = cluster.window_size;
  uint64_t completed_count = 0;
  for (Duration time = 1h; time < 1h + kRunDuration; time += kStep) {
    completed_count += reply_counts.front();
    for (uint64_t count = reply_counts.front(); count > 0; --count) {
      ++servers[random.draw_below(servers.size())].unread_count;
    }
    reply_counts.pop_front();
    reply_counts.push_back(0);
    for (size_t index = 0; index < servers.size(); ++index) {
      auto& [pacer, unread_count] = servers[index];
      if (unread_count == 0 || (pacer.should_delay() && time % interval != Duration{})) {
        continue;
      }
      pacer.record_batch({.start_time = MonotonicTime(time),
                          .gossip_time = time + static_cast<int64_t>(index % 4) * 1ms,
                          .request_count = unread_count,
                          .node_count = cluster.node_count},
                         interval);
      const int64_t commit_steps = cluster.commit_duration / kStep;
      const size_t commit_step = commit_steps / 2 + random.draw_below(commit_steps);
      for (; unread_count > 0; --unread_count) {
        ++reply_counts[random.draw_boolean(0.5) ? commit_step : 2];
      }
    }
  }
  return completed_count;
}

TEST(BatchPacerClusterTest, CostsClientsThatShareAWindowAmongServersUnderSevenPercent) {
  for (const size_t server_count : {3, 18}) {
    for (const size_t window_size : {48, 384}) {
      for (const Duration commit_duration : {Duration(500us), Duration(3ms), Duration(6ms)}) {
        const ClosedLoopCluster cluster{server_count, window_size, commit_duration};
        EXPECT_GT(count_completed_operations(cluster, 2ms),
                  count_completed_operations(cluster, {}) * 93 / 100)
            << "server_count=" << server_count << " window_size=" << window_size
            << " commit_us=" << commit_duration / 1us;
      }
    }
  }
}

// Expected to fail: see README.md#known-issues.
TEST(BatchPacerClusterTest, CostsClientsOfDenseServersUnderSevenPercent) {
  ClosedLoopCluster cluster{.server_count = 3, .window_size = 48, .commit_duration = 4ms};
  const uint64_t min_count = count_completed_operations(cluster, {}) * 93 / 100;
  ASSERT_GT(count_completed_operations(cluster, 2ms), min_count);
  cluster.node_count = 8;

  const uint64_t dense_count = count_completed_operations(cluster, 2ms);

  EXPECT_NONFATAL_FAILURE(EXPECT_GT(dense_count, min_count), "dense_count");
}

}  // namespace
}  // namespace slotkv
