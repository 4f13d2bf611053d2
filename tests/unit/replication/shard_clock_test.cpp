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

TEST_F(ShardClockTest, StoppedShardReportsNoWrongClock) {
  replica.pause_process(10s);
  other_replica.pause_process(10s);
  for (int step = 0; step < 50; ++step) {
    shard.run_for(100ms);
    ASSERT_FALSE(primary.get_log().get_clock_health().is_wall_faulty) << "step=" << step;
  }
}

TEST(ReplacementClockTest, BothMembersOnAHostWithAWrongClockCountOnce) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    TestShard shard({.node_count = 4, .random_seed = seed});
    shard.bootstrap_shard();
    TestNode& old_node = shard.get_node(0);
    TestNode& new_node = shard.get_node(3);
    old_node.set_wall_clock_offset(1h);
    new_node.set_wall_clock_offset(1h);
    shard.run_for(1s);
    // Its late replies leave the two wrong clocks with one correct one.
    shard.get_node(2).pause_process(400ms);
    ASSERT_EQ(old_node.run_request([&](ReplicatedLog& log) {
      return log.replace_member(old_node.get_id(), new_node.get_id(), new_node.get_address());
    }),
              "OK");

    shard.run_for(5s);

    TestNode* primary = shard.find_primary();
    ASSERT_NE(primary, nullptr);
    ASSERT_TRUE(primary->get_log().get_committed_membership().has_voter(new_node.get_id()));
    EXPECT_LT(std::chrono::abs(primary->get_log().get_shard_time() - shard.get_wall_time()), 1s)
        << "seed=" << seed;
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
  for (int sample_count = 0; sample_count < 2; ++sample_count) {
    ASSERT_FALSE(clock.is_confirmed());
    for (int count = 0; count < 3; ++count) {
      now = {now.monotonic + 100ms, now.wall + 100ms};
      clock.set_reading(now);
    }
    clock.record_sample({.member_id = NodeId{1},
                         .wall_time = now.wall - 315ms,
                         .request_time = now.monotonic - 300ms,
                         .receive_time = now.monotonic});
  }
  ASSERT_TRUE(clock.is_confirmed());
  EXPECT_EQ((now.wall - clock.get_time()).count(), 15);
}

// One ShardClock with correct local clocks, and synthetic messages.
class ShardClockInputTest : public testing::Test {
 protected:
  void advance_clocks(Milliseconds duration) {
    for (; duration > 0ms; duration -= 10ms) {
      now = {now.monotonic + 10ms, now.wall + 10ms};
      clock.set_reading(now);
    }
  }

  ClockSample make_sample(uint64_t member_id, Milliseconds wall_offset = {}) const {
    return {.member_id = NodeId{member_id},
            .wall_time = now.wall + wall_offset,
            .report = {.monotonic_time = now.monotonic, .estimate = now.wall},
            .request_time = now.monotonic,
            .receive_time = now.monotonic};
  }

  // Returns the error of the shard time after the sample.
  int64_t record_next_sample(uint64_t member_id, Milliseconds wall_offset = {}) {
    advance_clocks(30ms);
    clock.record_sample(make_sample(member_id, wall_offset));
    return (clock.get_time() - now.wall).count();
  }

  ClockReading now{MonotonicTime(10s), make_unix_time(1'800'000'000'000)};
  ShardClock clock{now, /*heartbeat_interval=*/100ms};
};

TEST_F(ShardClockInputTest, WallClocksThatAreAheadInSuccessionHaveNoEffect) {
  clock.begin_leading();
  EXPECT_EQ(record_next_sample(2), 0);
  EXPECT_EQ(record_next_sample(1, 1h), 0);
  EXPECT_EQ(record_next_sample(2, 3s), 0);
  EXPECT_EQ(record_next_sample(2, 3s), 0);
  EXPECT_EQ(record_next_sample(1), 0);
  EXPECT_TRUE(clock.is_confirmed());
}

TEST_F(ShardClockInputTest, WallClocksThatAreAheadTogetherMoveTheTime) {
  clock.begin_leading();
  record_next_sample(2);
  record_next_sample(1, 3s);
  record_next_sample(2, 3s);
  EXPECT_EQ(record_next_sample(1, 3s), 3000);
}

TEST_F(ShardClockInputTest, OvertakenSampleDoesNotExtendTheConfirmation) {
  clock.begin_leading();
  ClockSample overtaken_sample = make_sample(1);
  record_next_sample(1);
  advance_clocks(200ms);
  ASSERT_TRUE(clock.is_confirmed());
  overtaken_sample.receive_time = now.monotonic;
  clock.record_sample(overtaken_sample);
  advance_clocks(100ms);
  EXPECT_FALSE(clock.is_confirmed());
}

TEST_F(ShardClockInputTest, DelayedSampleDoesNotEndADispute) {
  clock.follow_leader(now.wall, ClockEcho{now, now.wall});
  advance_clocks(2s);
  clock.begin_leading();
  for (const Milliseconds round_trip : {0ms, 0ms, 700ms}) {
    ClockSample sample = make_sample(1, -600ms);
    sample.report.estimate.reset();
    advance_clocks(round_trip);
    sample.receive_time = now.monotonic;
    clock.record_sample(sample);
    EXPECT_TRUE(clock.is_disputed());
  }
}

TEST_F(ShardClockInputTest, OnlyMemberWitnessesAgainstAFastLeader) {
  clock.begin_leading();
  ClockSample sample = make_sample(1);
  for (int count = 0; count < 50; ++count) {
    advance_clocks(30ms);
    sample.wall_time += 20ms;
    sample.report.monotonic_time += 20ms;
    sample.report.estimate = sample.wall_time;
    sample.request_time = sample.receive_time = now.monotonic;
    clock.record_sample(sample);
    ASSERT_LE(clock.get_time() - sample.wall_time, 25ms);
    ASSERT_EQ(clock.is_confirmed(), now.wall - sample.wall_time <= kMaxWallDisagreement);
  }
}

TEST_F(ShardClockInputTest, CountWithoutAnOriginIsNoWitness) {
  clock.begin_leading();
  record_next_sample(1);
  const MonotonicTime pause_time = now.monotonic;
  advance_clocks(700ms);
  ClockSample sample = make_sample(1, -3s);
  sample.origin_id.reset();
  sample.report = {.monotonic_time = pause_time};
  clock.record_sample(sample);
  clock.record_sample(sample);
  ASSERT_TRUE(clock.is_confirmed());
  EXPECT_EQ(clock.get_time(), now.wall);
}

TEST_F(ShardClockInputTest, FollowerDoesNotWitnessTheLeadersExtrapolation) {
  clock.follow_leader(now.wall, ClockEcho{now, now.wall});
  clock.follow_leader(now.wall + 80ms, std::nullopt);
  EXPECT_EQ(clock.get_time(), now.wall + 80ms);
  EXPECT_EQ(clock.make_report().estimate, now.wall);
}

TEST_F(ShardClockInputTest, ErrorOfAConfirmedTimeDoesNotMakeTheCountRefuteACorrectWallClock) {
  for (const Milliseconds error : {-96ms, 96ms}) {
    advance_clocks(50ms);
    clock.follow_leader(now.wall - 96ms,
                        ClockEcho{now, now.wall + error, {}, /*has_majority=*/true});
    EXPECT_LE(std::chrono::abs(clock.make_report().estimate.value_or(UnixTime{}) - now.wall),
              kOrdinarySkew);
  }
}

TEST_F(ShardClockInputTest, EchoDuringAStandstillIncludesTheTrueTime) {
  clock.begin_leading();
  record_next_sample(1);
  clock.advance_to(now.wall + 110ms);
  ASSERT_EQ(record_next_sample(1), 80);
  const ClockEcho echo = clock.make_echo(NodeId{1}, 0).value_or(ClockEcho{});
  EXPECT_EQ(echo.receive_time - echo.round_trip, now.wall);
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
