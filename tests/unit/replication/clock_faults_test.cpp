// Every fault of one node's clocks, in every role. The SafetyChecker also verifies in each
// iteration that no serving node's shard time is over 100 ms ahead.

#include "unit/replication/shard_fixture.h"

namespace slotkv {
namespace {

constexpr int64_t kMaxErrorMs = 100;

struct ClockFault {
  std::string_view name;
  Duration monotonic_step{};
  Milliseconds wall_step{};
  double monotonic_rate = 1;
  double wall_rate = 1;

  // To two nodes, this equals the opposite fault of the other one.
  bool affects_both_clocks_alike() const {
    return monotonic_step == wall_step && monotonic_rate == wall_rate;
  }
};

void PrintTo(const ClockFault& fault, std::ostream* output) { *output << fault.name; }

// A frozen monotonic clock does not reach this layer: see MonotonicClockTest.
constexpr auto kClockFaults = std::to_array<ClockFault>({
    {.name = "MonotonicJumpsAnHour", .monotonic_step = 1h},
    {.name = "MonotonicJumps300Ms", .monotonic_step = 300ms},
    {.name = "WallJumpsForward", .wall_step = 1h},
    {.name = "WallJumpsBackward", .wall_step = -1h},
    {.name = "BothJumpAnHour", .monotonic_step = 1h, .wall_step = 1h},
    {.name = "BothJump300Ms", .monotonic_step = 300ms, .wall_step = 300ms},
    {.name = "BothJumpApart", .monotonic_step = 1h, .wall_step = -1h},
    {.name = "MonotonicFast", .monotonic_rate = 1.083},
    {.name = "MonotonicSlow", .monotonic_rate = 0.917},
    {.name = "WallFast", .wall_rate = 3},
    {.name = "WallSlow", .wall_rate = 0.917},
    {.name = "WallFrozen", .wall_rate = 0},
    {.name = "BothFast", .monotonic_rate = 1.083, .wall_rate = 1.083},
    {.name = "BothSlow", .monotonic_rate = 0.917, .wall_rate = 0.917},
    {.name = "BothVeryFast", .monotonic_rate = 1.3, .wall_rate = 1.3},
    {.name = "BothVerySlow", .monotonic_rate = 0.7, .wall_rate = 0.7},
});

class ClockErrorTest : public ShardFixture {
 protected:
  // Returns the largest error of a time at which a primary would run requests. Checks the replicas'
  // upper bounds meanwhile.
  int64_t measure_max_error_ms(Duration duration, bool may_wait = false) {
    constexpr Duration kStep = 7ms;
    Milliseconds max_error{};
    int64_t serving_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += kStep, shard.run_for(kStep)) {
      TestNode* leader = shard.find_primary();
      if (leader == nullptr || leader->propose_write() == LogPosition{}) {
        continue;
      }
      ++serving_count;
      const UnixTime time = leader->get_log().get_shard_time();
      max_error = std::max(max_error, std::chrono::abs(time - shard.get_wall_time()));
      for (TestNode& node : shard.get_nodes()) {
        if (node.has_role(ServingRole::kReplica)) {
          node.run_iteration();
          low_bound_count_ +=
              node.get_log().compute_max_primary_time().value_or(time) < time ? 1 : 0;
        }
      }
    }
    EXPECT_GE(serving_count, may_wait ? 0 : duration / kStep * 3 / 4);
    return max_error.count();
  }

  // For a fault that two members cannot attribute. `stopped_node` is the third.
  void expect_wait_until_restart(TestNode& stopped_node) {
    EXPECT_LE(measure_max_error_ms(45s, /*may_wait=*/true), kMaxErrorMs);
    EXPECT_THAT(shard.describe_nodes(), testing::HasSubstr("the wall clocks of two members agree"));
    stopped_node.start_process();
    shard.wait_for_primary();
    EXPECT_LE(measure_max_error_ms(5s), kMaxErrorMs);
  }

  void TearDown() override { EXPECT_EQ(low_bound_count_, 0); }

  void make_primary(TestNode& node) {
    ASSERT_EQ(
        send_request(shard.wait_for_primary(), &ReplicatedLog::transfer_leadership, node.get_id()),
        "OK");
    ASSERT_TRUE(shard.run_until([&] { return shard.find_primary() == &node; }));
  }

  // `delay` is one way.
  void delay_links(const TestNode& node, Duration delay) {
    shard.set_message_filter([&node, delay, this](const TestNode& sender, const TestNode& recipient,
                                                  const ReplicationMessage& /*message*/,
                                                  std::string_view bytes) {
      const bool is_delayed = &sender == &node || &recipient == &node;
      if (is_delayed) {
        shard.get_node(recipient.get_index())
            .enqueue_message(shard.get_time() + delay, sender, std::string(bytes));
      }
      return !is_delayed;
    });
  }

 private:
  int low_bound_count_ = 0;
};

class ClockFaultTest : public ClockErrorTest, public testing::WithParamInterface<ClockFault> {
 protected:
  void SetUp() override { shard.run_for(1030ms); }

  static void inject_fault(TestNode& node) {
    node.advance_monotonic_clock(GetParam().monotonic_step);
    node.set_wall_clock_offset(GetParam().wall_step);
    node.set_clock_rates(GetParam().monotonic_rate, GetParam().wall_rate);
  }

  void check_fault_with_one_member_down(TestNode& node) {
    other_replica.kill_process();
    shard.run_for(1s);
    inject_fault(node);
    if (GetParam().affects_both_clocks_alike()) {
      expect_wait_until_restart(other_replica);
    } else {
      EXPECT_LE(measure_max_error_ms(45s), kMaxErrorMs);
    }
  }
};

TEST_P(ClockFaultTest, OnThePrimary) {
  inject_fault(primary);
  EXPECT_LE(measure_max_error_ms(45s), kMaxErrorMs);
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
  EXPECT_EQ(primary.get_log().get_clock_health().is_monotonic_faulty,
            GetParam().monotonic_rate != 1);
  EXPECT_FALSE(replica.get_log().get_clock_health().is_faulty());
}

TEST_P(ClockFaultTest, OnAReplicaThatBecomesPrimaryAtOnce) {
  inject_fault(replica);
  make_primary(replica);
  EXPECT_LE(measure_max_error_ms(5s), kMaxErrorMs);
}

TEST_P(ClockFaultTest, OnAReplicaThatSurvivesThePrimary) {
  inject_fault(replica);
  EXPECT_LE(measure_max_error_ms(5s), kMaxErrorMs);
  primary.kill_process();
  shard.run_for(1s);
  for (TestNode* node : {&replica, &other_replica}) {
    make_primary(*node);
    EXPECT_LE(measure_max_error_ms(10s), kMaxErrorMs);
  }
}

TEST_P(ClockFaultTest, OnThePrimaryWithOneMemberDown) { check_fault_with_one_member_down(primary); }

TEST_P(ClockFaultTest, OnAReplicaWithOneMemberDown) { check_fault_with_one_member_down(replica); }

TEST_P(ClockFaultTest, AcrossARestartOfEveryNode) {
  inject_fault(primary);
  shard.run_for(10s);
  std::ranges::for_each(shard.get_nodes(), &TestNode::kill_process);
  shard.run_for(1min);
  std::ranges::for_each(shard.get_nodes(), &TestNode::start_process);
  shard.wait_for_primary();
  EXPECT_LE(measure_max_error_ms(5s), kMaxErrorMs);
}

TEST_P(ClockFaultTest, OnTheOnlyWitnessOfAPause) {
  inject_fault(replica);
  shard.run_for(5s);
  other_replica.kill_process();
  shard.run_for(1s);
  primary.pause_process(300ms);
  shard.run_for(300ms);
  EXPECT_LE(measure_max_error_ms(1s), kMaxErrorMs);
}

INSTANTIATE_TEST_SUITE_P(AllFaults, ClockFaultTest, testing::ValuesIn(kClockFaults),
                         testing::PrintToStringParamName());

TEST_F(ClockErrorTest, SlewedPrimaryOfADistantShardStaysAccurate) {
  shard.get_options().network_delay = 40ms;
  for (const double rate : {1.083, 1.0, 0.917}) {
    primary.set_clock_rates(rate, rate);
    EXPECT_LE(measure_max_error_ms(15s), kMaxErrorMs) << "rate=" << rate;
  }
}

// After a power loss no count can refute a wall clock, so the leader needs both other members.
TEST_F(ClockErrorTest, DistantMemberOutvotesAWrongWallClockAfterAPowerLoss) {
  const std::array members{&primary, &replica, &other_replica};
  for (const Milliseconds delay : {30ms, 60ms, 150ms}) {
    for (TestNode* distant_node : members) {
      delay_links(*distant_node, delay);
      for (TestNode* faulty_node : members) {
        for (const Milliseconds offset : {-3s, 3s}) {
          SCOPED_TRACE(format_text("delay_ms={} distant_index={} faulty_index={} offset_ms={}",
                                   delay.count(), distant_node->get_index(),
                                   faulty_node->get_index(), offset.count()));
          std::ranges::for_each(members, &TestNode::lose_power);
          shard.run_for(1min);
          faulty_node->set_wall_clock_offset(offset);
          std::ranges::for_each(members, &TestNode::start_process);
          ASSERT_TRUE(shard.run_until([&] { return shard.find_primary() != nullptr; }))
              << shard.describe_nodes();
          EXPECT_LE(measure_max_error_ms(2s), kMaxErrorMs + delay.count());
          faulty_node->set_wall_clock_offset({});
        }
      }
    }
  }
}

TEST_F(ClockErrorTest, BarrierCompletesAlthoughEachRoundTripOfTheReplicaIncludesAGap) {
  delay_links(replica, 10ms);
  shard.run_for(1s);
  const BarrierId barrier = replica.request_barrier(BarrierKind::kLogEntry);
  for (int gap_count = 0; gap_count < 6; ++gap_count) {
    primary.pause_process(130ms);
    shard.run_for(131ms);
    ASSERT_TRUE(shard.run_until([&] { return primary.get_log().is_time_confirmed(); }));
  }
  EXPECT_GE(replica.get_log().get_completed_barrier(BarrierKind::kLogEntry), barrier);
}

TEST_F(ClockErrorTest, FastPrimaryWithoutWitnessesStopsItsTime) {
  shard.run_for(1s);
  primary.set_clock_rates(1.5, 1.5);
  shard.isolate_node(primary);
  shard.run_for(500ms);
  ASSERT_TRUE(primary.has_role(ServingRole::kPrimary));
  EXPECT_EQ(primary.propose_write(), LogPosition{});
  EXPECT_LE(primary.get_log().get_shard_time(), shard.get_wall_time());
}

TEST_F(ClockErrorTest, FastSurvivorDoesNotOverruleARestartedMember) {
  for (TestNode* survivor : {&primary, &replica, &other_replica}) {
    shard.run_for(5s);
    std::vector<TestNode*> stopped_nodes{&primary, &replica, &other_replica};
    std::erase(stopped_nodes, survivor);
    std::ranges::for_each(stopped_nodes, &TestNode::kill_process);
    shard.run_for(6s);  // It stops serving reads.
    survivor->set_clock_rates(1.083, 1.083);
    shard.run_for(4s);
    stopped_nodes[0]->start_process();
    expect_wait_until_restart(*stopped_nodes[1]);
    survivor->set_clock_rates(1, 1);
    survivor->set_wall_clock_offset({});
  }
}

TEST_F(ClockErrorTest, RestartsOfTheOnlyWitnessDoNotAccumulateAFastPrimarysLead) {
  other_replica.kill_process();
  shard.run_for(1s);
  primary.set_clock_rates(1.2, 1.2);
  for (int restart_count = 0; restart_count < 20; ++restart_count) {
    replica.kill_process();
    shard.run_for(100ms);
    replica.start_process();
    EXPECT_LE(measure_max_error_ms(100ms, /*may_wait=*/true), kMaxErrorMs);
  }
  expect_wait_until_restart(other_replica);
}

TEST_F(ClockErrorTest, SlowlyDivergingClocksOfTwoMembersNeverRefuteTheCorrectOne) {
  other_replica.kill_process();
  shard.run_for(1s);
  replica.set_clock_rates(0.995, 0.995);
  expect_wait_until_restart(other_replica);
}

TEST_F(ClockErrorTest, OutdatedVerdictOnThePrimaryDoesNotConfirmAJumpOfTheWitness) {
  primary.set_clock_rates(1.083, 1);
  shard.run_for(5s);
  other_replica.kill_process();
  primary.set_clock_rates(1, 1);
  shard.run_for(200ms);
  ASSERT_TRUE(primary.get_log().get_clock_health().is_monotonic_faulty);
  primary.pause_process(200ms);
  replica.advance_monotonic_clock(1h);
  replica.set_wall_clock_offset(1h);
  shard.run_for(200ms);
  expect_wait_until_restart(other_replica);
}

TEST_F(ClockErrorTest, BusyPrimaryWhoseTimersNeverFireTransfersLeadership) {
  shard.run_for(1s);
  primary.set_clock_rates(0, 0);
  EXPECT_LE(measure_max_error_ms(5s), 3 * kMaxErrorMs);
  EXPECT_NE(shard.find_primary(), &primary);
  EXPECT_LE(measure_max_error_ms(5s), kMaxErrorMs);
}

TEST_F(ClockErrorTest, StallsAndGrowingDelayAreNoClockFault) {
  shard.set_message_filter([&](const TestNode& sender, const TestNode& recipient,
                               const ReplicationMessage& /*message*/, std::string_view bytes) {
    if (&recipient == &replica) {
      const MonotonicTime now = shard.get_time();
      replica.enqueue_message(now + now.time_since_epoch() / 4, sender, std::string(bytes));
    }
    return &recipient != &replica;
  });
  for (int count = 0; count < 30; ++count) {
    replica.pause_process(300ms);
    shard.run_for(310ms);
    ASSERT_FALSE(replica.get_log().get_clock_health().is_faulty());
  }
}

TEST_F(ClockErrorTest, OutdatedVerdictOnTheWitnessDoesNotConfirmAJump) {
  replica.set_clock_rates(0.917, 1);
  shard.run_for(5s);
  other_replica.kill_process();
  replica.set_clock_rates(1, 1);
  shard.run_for(200ms);
  ASSERT_TRUE(replica.get_log().get_clock_health().is_monotonic_faulty);
  primary.advance_monotonic_clock(1h);
  primary.set_wall_clock_offset(1h);
  expect_wait_until_restart(other_replica);
}

// The replicas cannot elect a successor while the primary is paused with both clocks stopped.
class MissedPauseTest : public ClockErrorTest {
 protected:
  void pause_primary(bool delivers_pre_votes) {
    shard.run_for(1s);
    shard.set_message_filter([=, this](const TestNode& sender, const TestNode& recipient,
                                       const ReplicationMessage& message, std::string_view) {
      return &sender == &primary || !has_message_body<VoteRequest>(message) ||
             (delivers_pre_votes && &recipient == &primary);
    });
    primary.set_clock_rates(0, 0);
    primary.pause_process(800ms);
    shard.run_for(799ms);
    primary.set_clock_rates(1, 1);
    shard.run_for(1ms);
    primary.run_iteration();
  }

  // Only the primary's clocks stop.
  void pause_all_members() {
    shard.run_for(1025ms);
    primary.set_clock_rates(0, 0);
    for (TestNode* node : {&primary, &replica, &other_replica}) {
      node->pause_process(800ms);
    }
    shard.run_for(799ms);
    primary.set_clock_rates(1, 1);
    shard.run_for(1ms);
  }

  void expect_unacknowledged_write() {
    const LogIndex index = primary.propose_write().index;
    ASSERT_TRUE(shard.run_until([&] { return !primary.has_role(ServingRole::kPrimary); }));
    EXPECT_LT(primary.get_log().get_commit_index(), index);
    EXPECT_LE(measure_max_error_ms(5s), kMaxErrorMs);
  }
};

TEST_F(MissedPauseTest, QueuedPreVoteStopsRequests) {
  pause_primary(/*delivers_pre_votes=*/true);
  EXPECT_EQ(primary.propose_write(), LogPosition{});
  EXPECT_LE(measure_max_error_ms(5s), kMaxErrorMs);
}

TEST_F(MissedPauseTest, WriteThatPrecedesEveryMessageIsNotAcknowledged) {
  pause_primary(/*delivers_pre_votes=*/false);
  expect_unacknowledged_write();
}

TEST_F(MissedPauseTest, PausedReplicasRevealThePauseBeforeAWriteIsAcknowledged) {
  pause_all_members();
  expect_unacknowledged_write();
}

TEST_F(MissedPauseTest, PausedReplicasConfirmNoReadAtTheTimeOfThePause) {
  pause_all_members();
  const QuorumRound round = primary.request_read();
  shard.run_until([&] {
    return primary.get_log().get_confirmed_round() >= round ||
           !primary.has_role(ServingRole::kPrimary);
  });
  EXPECT_FALSE(primary.has_role(ServingRole::kPrimary));
}

TEST_F(MissedPauseTest, ReadIndexOfAPausedReplicaDoesNotReturnTheTimeOfThePause) {
  const auto complete_barrier = [&] {
    const BarrierId barrier = replica.request_barrier(BarrierKind::kReadIndex);
    return shard.run_until([&] {
      return replica.get_log().get_completed_barrier(BarrierKind::kReadIndex) >= barrier;
    });
  };
  ASSERT_TRUE(complete_barrier());
  shard.set_message_filter([&](const auto& sender, const auto&, const auto& message, auto) {
    return &sender != &replica || !has_message_body<VoteRequest>(message);  // It stays a replica.
  });
  pause_all_members();
  const UnixTime request_time = shard.get_wall_time();
  ASSERT_TRUE(complete_barrier());
  EXPECT_GE(replica.get_log().get_reported_primary_time(), request_time - 100ms);
}

TEST_F(ClockErrorTest, DeposedPrimaryServesNoReadAtItsStoppedTime) {
  shard.run_for(1s);
  make_primary(replica);
  shard.isolate_node(replica);
  ASSERT_TRUE(shard.run_until([&] { return !replica.has_role(ServingRole::kPrimary); }));
  EXPECT_TRUE(replica.has_role(ServingRole::kUnavailable));
}

TEST_F(ClockErrorTest, SlowMonotonicClockDoesNotProlongAConfirmation) {
  shard.run_for(1s);
  primary.set_clock_rates(0.5, 1);
  shard.isolate_node(primary);
  shard.isolate_node(replica);
  EXPECT_LE(measure_max_error_ms(1s, /*may_wait=*/true), kMaxErrorMs);
}

TEST_F(ClockErrorTest, SlowMonotonicClockBesideAWrongWallClockDoesNotProlongAConfirmation) {
  primary.set_wall_clock_offset(3s);
  shard.run_for(1s);
  primary.set_clock_rates(0.5, 1);
  shard.isolate_node(primary);
  shard.isolate_node(replica);
  EXPECT_LE(measure_max_error_ms(1s, /*may_wait=*/true), kMaxErrorMs);
}

TEST_F(ClockErrorTest, SlowMonotonicClockDoesNotProlongALateConfirmation) {
  other_replica.kill_process();
  primary.set_wall_clock_offset(-75ms);  // Within kMaxWallDisagreement, so it is not refuted.
  shard.run_for(1s);
  primary.set_clock_rates(0.5, 1);
  EXPECT_LE(measure_max_error_ms(1s), kMaxErrorMs);
  shard.isolate_node(primary);
  EXPECT_LE(measure_max_error_ms(1s, /*may_wait=*/true), kMaxErrorMs);
}

TEST_F(ClockErrorTest, SlowMonotonicClockDoesNotProlongTheSampleOfASilentMember) {
  primary.set_wall_clock_offset(-1h);
  primary.set_clock_rates(0.5, 1);
  shard.run_for(1s);
  shard.isolate_node(replica);
  EXPECT_LE(measure_max_error_ms(1s), kMaxErrorMs);
}

TEST_F(ClockErrorTest, RepairedClockIsNoLongerReported) {
  replica.set_clock_rates(1.083, 1);
  replica.set_wall_clock_offset(-1h);
  shard.run_for(5s);
  EXPECT_TRUE(replica.get_log().get_clock_health().is_monotonic_faulty);
  EXPECT_TRUE(replica.get_log().get_clock_health().is_wall_faulty);
  replica.set_clock_rates(1, 1);
  replica.set_wall_clock_offset({});
  shard.run_for(5s);
  EXPECT_FALSE(replica.get_log().get_clock_health().is_faulty());
}

}  // namespace
}  // namespace slotkv
