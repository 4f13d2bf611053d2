#include "storage/transaction_table.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

class AttemptLimitTest : public ProxyTest {
 protected:
  static constexpr size_t kPipelineDepth = 128;

  void kill_foreign_replicas() {
    cluster.get_shards()[1].machines[1]->kill_process();
    cluster.get_shards()[1].machines[2]->kill_process();
    world.run_for(3s);
  }
  // Sends writes without a common key, of which the second shard is the participant.
  void send_burst() {
    for (size_t index = 0; index < 4 * AttemptScheduler::kMaxPartCount; ++index) {
      if (index % kPipelineDepth == 0) {
        writers.push_back(proxy.connect());
      }
      const std::string name = std::to_string(index);
      writers.back().send_command(
          {"MSET", make_key(1, name), "x", make_key(kForeignSlot, name), "x"});
    }
  }
  void expect_burst_replies(const std::string& prefix) {
    for (BlockingClient& writer : writers) {
      for (size_t index = 0; index < kPipelineDepth; ++index) {
        ASSERT_THAT(writer.receive_text(), StartsWith(prefix));
      }
    }
  }

  std::vector<BlockingClient> writers;
};

TEST_F(AttemptLimitTest, BurstWaitsInTheProxyAndEveryClientGetsTurns) {
  for (Machine* machine : cluster.get_shards()[1].machines) {
    machine->stall_disk(150ms);
  }
  send_burst();
  world.run_for(100ms);
  const TransactionTable& table = foreign_primary.get_services().keyspace.get_transactions();
  EXPECT_GT(table.get_prepares().size(), 0);
  EXPECT_LE(get_statistics().primary_request_count, AttemptScheduler::kMaxPartCount);
  EXPECT_EQ(application.run_command({"GET", key}), "nil");
  expect_burst_replies("OK");
}

TEST_F(AttemptLimitTest, DeepPipelinesWaitInTheInputAndLeaveOthersTheirShare) {
  constexpr size_t kDepth = 1000;
  constexpr size_t kClientCount = 30;
  ASSERT_EQ(cluster.connect_to(foreign_primary).run_command({"CLIENT", "PAUSE", "1000", "WRITE"}),
            "OK");
  for (size_t index = 0; index < kClientCount * kDepth; ++index) {
    if (index % kDepth == 0) {
      writers.push_back(proxy.connect());
    }
    const std::string name = std::to_string(index);
    writers.back().send_command(
        {"MSET", make_key(1, name), "x", make_key(kForeignSlot, name), "x"});
  }
  world.run_for(200ms);
  const uint64_t admitted_count = get_statistics().cross_shard_request_count;
  EXPECT_LT(admitted_count, kClientCount * kDepth / 2);

  proxy.hold_link(primary);
  for (size_t index = 0; index < kPipelineDepth; ++index) {
    application.send_command({"MGET", key, foreign_key});
  }
  world.run_for(10ms);
  EXPECT_EQ(get_statistics().cross_shard_request_count, admitted_count + kPipelineDepth);
  proxy.release_links();
  for (BlockingClient& writer : writers) {
    for (size_t index = 0; index < kDepth; ++index) {
      ASSERT_EQ(writer.receive_text(), "OK");
    }
  }
  EXPECT_EQ(proxy.get_services().cross_shard.coordinators.get_total_bytes(), 0);
}

TEST_F(AttemptLimitTest, QueuedAttemptsFailInTimeOnAShardWithoutAQuorum) {
  kill_foreign_replicas();
  const Duration start_time = world.get_elapsed();
  send_burst();
  expect_burst_replies("-CLUSTERDOWN");
  EXPECT_LT(world.get_elapsed() - start_time, 9s);
}

TEST_F(AttemptLimitTest, QueuedAttemptsFailInTimeOnADeciderWithoutAQuorum) {
  replica.kill_process();
  other_replica.kill_process();
  const Duration start_time = world.get_elapsed();
  send_burst();
  for (BlockingClient& writer : writers) {
    for (size_t index = 0; index < kPipelineDepth; ++index) {
      ASSERT_THAT(writer.receive_text(),
                  testing::AnyOf(StartsWith("-CLUSTERDOWN"), StartsWith("-UNKNOWN")));
    }
  }
  EXPECT_LT(world.get_elapsed() - start_time, 12s);
}

TEST_F(AttemptLimitTest, PausedWritesDelayNoRead) {
  ASSERT_EQ(cluster.connect_to(foreign_primary).run_command({"CLIENT", "PAUSE", "3000", "WRITE"}),
            "OK");
  send_burst();
  world.run_for(100ms);
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(application.run_command({"MGET", make_key(1, "a"), make_key(kForeignSlot, "a")}),
            "[nil, nil]");
  EXPECT_LT(world.get_elapsed() - start_time, 100ms);
}

TEST_F(AttemptLimitTest, PipelineLearnsOneAllowanceForAllItsCopies) {
  const auto get_source = [](size_t index) { return make_key(1, std::to_string(index)); };
  for (size_t index = 0; index < kPipelineDepth; ++index) {
    ASSERT_EQ(client.run_command({"SET", get_source(index), std::string(8000, 'x')}), "OK");
  }
  writers.push_back(proxy.connect());
  for (size_t index = 0; index < kPipelineDepth; ++index) {
    writers.back().send_command({"RENAME", get_source(index), foreign_key + std::to_string(index)});
  }
  expect_burst_replies("OK");
  EXPECT_LE(get_statistics().cross_shard_retry_count, 2 * kPipelineDepth);
}

TEST_F(AttemptLimitTest, NoRequestOvertakesAnAllowanceRetryBesideAWatch) {
  ASSERT_EQ(application.run_command({"MSET", key, std::string(20000, 'x'), foreign_key + "a", "x"}),
            "OK");
  ASSERT_EQ(application.run_command({"WATCH", other_key}), "OK");
  application.send_command({"COPY", key, foreign_key});
  application.send_command({"DEL", key});
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_EQ(application.run_command({"STRLEN", foreign_key}), "20000");
  EXPECT_EQ(application.run_transaction({{"SET", other_key, "x"}}), "[OK]");
}

// A decider of 0.4.0 would refuse the header of that decision, and run the later request.
TEST_F(AttemptLimitTest, NoRequestFollowsTheFirstDecisionOfALink) {
  for (const uint64_t expected_request_count : {2, 3}) {
    const uint64_t old_count = get_statistics().primary_request_count;
    proxy.hold_link(primary);
    application.send_command({"MSET", key, "1", foreign_key, "1"});
    application.send_command({"SET", key, "2"});
    world.run_for(50ms);
    EXPECT_EQ(get_statistics().primary_request_count - old_count, expected_request_count);
    proxy.release_links();
    EXPECT_EQ(application.receive_text(), "OK");
    EXPECT_EQ(application.receive_text(), "OK");
  }
}

TEST_F(AttemptLimitTest, RequestFailsAtOnceOnAParticipantThatIsKnownToBeDown) {
  kill_foreign_replicas();
  const Command write = {"MSET", key, "x", foreign_key, "x"};
  EXPECT_THAT(application.run_command(write), StartsWith("-CLUSTERDOWN"));
  const Duration start_time = world.get_elapsed();
  EXPECT_THAT(other_application.run_command(write), StartsWith("-CLUSTERDOWN"));
  EXPECT_THAT(other_application.run_command({"MGET", key, foreign_key}),
              StartsWith("-CLUSTERDOWN"));
  EXPECT_LT(world.get_elapsed() - start_time, 100ms);
}

TEST_F(AttemptLimitTest, CrossShardPopEndsAtTheRetryTimeout) {
  kill_foreign_replicas();
  EXPECT_THAT(application.run_command({"BLPOP", key, foreign_key, "1"}),
              StartsWith("-CLUSTERDOWN"));
}

TEST_F(AttemptLimitTest, ScriptCommitsWhileOtherFieldsOfACopiedHashExpire) {
  constexpr int kFieldCount = 7000;
  const int64_t start_ms =
      foreign_primary.get_services().log.get_shard_time().time_since_epoch() / 1ms;
  for (int index = 0; index < kFieldCount; ++index) {
    application.send_command({"HSETEX", foreign_key, "PXAT", std::to_string(start_ms + 500 + index),
                              "FIELDS", "1", std::to_string(index), "held"});
  }
  for (int index = 0; index < kFieldCount; ++index) {
    ASSERT_EQ(application.receive_text(), "1");
  }
  ASSERT_EQ(application.run_command({"HSET", foreign_key, "seat", "alice"}), "1");
  for (Machine* machine : cluster.get_shards()[1].machines) {
    machine->set_extra_disk_latency(2ms);
  }
  world.run_for(600ms);
  EXPECT_EQ(
      application.run_command(
          {"EVAL", "redis.call('SET', KEYS[1], 'paid'); return redis.call('HGET', KEYS[2], 'seat')",
           "2", key, foreign_key}),
      "alice");
}

}  // namespace
}  // namespace slotkv::simulation
