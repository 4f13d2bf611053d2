#include "replication/shard_clock.h"

#include "unit/replication/shard_fixture.h"

namespace slotkv {
namespace {

class ShardClockTest : public ShardFixture {
 protected:
  int64_t measure_error_ms(TestNode& node) {
    node.run_iteration();
    return (node.get_log().get_shard_time() - shard.get_wall_time()).count();
  }
};

TEST_F(ShardClockTest, OneWrongWallClockHasNoEffect) {
  for (TestNode* node : {&primary, &replica}) {
    for (const Milliseconds offset : {1h, -1h, 0h}) {
      node->set_wall_clock_offset(offset);
      shard.run_for(5s);
      EXPECT_NEAR(measure_error_ms(primary), 0, 3);
      EXPECT_NEAR(measure_error_ms(replica), 0, 3);
    }
  }
}

TEST_F(ShardClockTest, DelayedRepliesCauseNoCorrection) {
  shard.get_options().network_delay = 100ms;
  for (const Milliseconds offset : {0h, -1h, 1h}) {
    primary.set_wall_clock_offset(offset);
    shard.run_for(10s);
    EXPECT_NEAR(measure_error_ms(primary), 0, 1);
  }
}

TEST_F(ShardClockTest, TwoDisagreeingWallClocksDoNotSteer) {
  other_replica.kill_process();
  for (const Milliseconds offset : {1h, -1h}) {
    shard.run_for(1s);
    primary.set_wall_clock_offset(offset);
    shard.run_for(10s);
    EXPECT_NEAR(measure_error_ms(primary), 0, 3);
  }
}

TEST_F(ShardClockTest, OneSkewedWallClockOfTwoHasNoEffect) {
  other_replica.kill_process();
  for (TestNode* node : {&primary, &replica}) {
    for (const Milliseconds offset : {-40ms, -400ms, 400ms, 0ms}) {
      node->set_wall_clock_offset(offset);
      shard.run_for(10s);
      EXPECT_NEAR(measure_error_ms(primary), 0, 3) << "offset_ms=" << offset.count();
    }
  }
}

TEST_F(ShardClockTest, FollowsTheNearerOfTwoWallClocks) {
  other_replica.kill_process();
  for (const Milliseconds offset : {-100ms, 100ms}) {
    primary.set_wall_clock_offset(2 * offset);
    replica.set_wall_clock_offset(offset);
    shard.run_for(10s);
    EXPECT_NEAR(measure_error_ms(primary), offset.count(), 3);
  }
}

TEST_F(ShardClockTest, StepsOverAnOutageBeforeServing) {
  for (const Milliseconds offset : {0h, 1h, -1h}) {
    for (size_t index = 0; index < 3; ++index) {
      std::ranges::for_each(shard.get_nodes(), &TestNode::lose_power);
      shard.run_for(20min);
      shard.get_node(index).set_wall_clock_offset(offset);
      std::ranges::for_each(shard.get_nodes(), &TestNode::start_process);
      EXPECT_NEAR(measure_error_ms(shard.wait_for_primary()), 0, 3);
      shard.get_node(index).set_wall_clock_offset({});
    }
  }
}

TEST_F(ShardClockTest, RestartedLeaderTakesTheTimeOfASynchronizedFollower) {
  shard.cut_link(primary, replica);  // So only the former primary can be elected.
  shard.commit_writes(1);
  other_replica.kill_process();
  primary.kill_process();
  shard.heal_links();
  shard.run_for(10s);
  primary.set_wall_clock_offset(-1h);
  primary.start_process();
  EXPECT_EQ(&shard.wait_for_primary(), &primary);
  EXPECT_NEAR(measure_error_ms(primary), 0, 3);
}

TEST_F(ShardClockTest, LeaderWaitsIfNoMemberKnowsTheTime) {
  std::ranges::for_each(shard.get_nodes(), &TestNode::kill_process);
  shard.run_for(10s);
  primary.set_wall_clock_offset(-3s);
  primary.start_process();
  replica.start_process();
  EXPECT_FALSE(shard.run_until([&] { return shard.find_primary() != nullptr; }));
  EXPECT_THAT(shard.describe_nodes(), testing::HasSubstr("the wall clocks of two members agree"));
  other_replica.start_process();
  EXPECT_NEAR(measure_error_ms(shard.wait_for_primary()), 0, 3);
}

TEST_F(ShardClockTest, RepliesThatWaitedDuringAPauseDoNotSetTheTime) {
  std::ranges::for_each(shard.get_nodes(), &TestNode::kill_process);
  shard.run_for(10s);
  std::ranges::for_each(shard.get_nodes(), &TestNode::start_process);
  const auto find_leader = [&] {
    return std::ranges::find_if(shard.get_nodes(), [](const TestNode& node) {
      return node.get_log().find_primary() != nullptr;
    });
  };
  ASSERT_TRUE(shard.run_until([&] { return find_leader() != shard.get_nodes().end(); }));
  TestNode& leader = *find_leader();
  leader.pause_process(2s);
  shard.run_for(10ms);
  shard.isolate_node(primary);  // So no other node is elected.
  shard.isolate_node(replica);
  shard.run_for(1980ms);
  EXPECT_FALSE(shard.run_until([&] { return leader.is_serving(); }, 50ms));
  shard.heal_links();
  EXPECT_NEAR(measure_error_ms(shard.wait_for_primary()), 0, 3);
}

TEST_F(ShardClockTest, SlowsDownInsteadOfGoingBackward) {
  for (TestNode& node : shard.get_nodes()) {
    node.set_wall_clock_offset(-800ms);
  }
  shard.run_for(10s);
  EXPECT_NEAR(measure_error_ms(primary), -500, 15);
  shard.run_for(20s);
  EXPECT_NEAR(measure_error_ms(primary), -800, 3);
  EXPECT_NEAR(measure_error_ms(replica), -800, 3);
}

TEST(ShardClockSampleTest, DelayedSampleOfASlightlySlowerClockCausesNoLag) {
  ClockReading now{MonotonicTime(10s), make_unix_time(1'800'000'000'000)};
  ShardClock clock(now, /*heartbeat_interval=*/100ms);
  clock.begin_leading();
  for (int count = 0; count < 3; ++count) {
    now = {now.monotonic + 100ms, now.wall + 100ms};
    clock.set_reading(now);
  }
  clock.record_sample({.member_id = NodeId{1},
                       .wall_time = now.wall - 315ms,
                       .request_time = now.monotonic - 300ms,
                       .receive_time = now.monotonic});
  ASSERT_TRUE(clock.is_confirmed());
  EXPECT_EQ((now.wall - clock.get_time()).count(), 15);
}

TEST(ShardClockBootstrapTest, IgnoresTheFoundersWrongWallClock) {
  TestShard shard;
  shard.get_node(0).set_wall_clock_offset(1h);
  shard.bootstrap_shard();
  EXPECT_NEAR((shard.get_node(1).get_log().get_state_time() - shard.get_wall_time()).count(), 0,
              10);
}

}  // namespace
}  // namespace slotkv
