#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

// Every request that is not flagged as fast takes 100 µs.
class FairnessTest : public ShardTest {
 protected:
  explicit FairnessTest(NodeSettings settings = {}) : ShardTest(std::move(settings)) {
    primary.set_request_duration(100us);
  }

  void start_clients(size_t client_count, const std::string& request, size_t request_count) {
    start_clients_on(primary, client_count, request, request_count);
  }

  void start_clients_on(Machine& machine, size_t client_count, const std::string& request,
                        size_t request_count) {
    std::string bytes;
    for (size_t count = 0; count < request_count; ++count) {
      bytes += request + "\r\n";
    }
    for (size_t count = 0; count < client_count; ++count) {
      other_clients.push_back(cluster.connect_to(machine));
      other_clients.back().get_socket().send_bytes(
          bytes, request_count, [this, request_count](const std::vector<Reply>& replies) {
            EXPECT_EQ(replies.size(), request_count);
            ++finished_count;
          });
    }
  }

  Duration measure_longest_ping(size_t ping_count) {
    Duration longest{};
    for (size_t count = 0; count < ping_count; ++count) {
      const Duration start_time = world.get_elapsed();
      EXPECT_EQ(client.run_command({"PING"}), "PONG");
      longest = std::max(longest, world.get_elapsed() - start_time);
      world.run_for(30ms);
    }
    return longest;
  }

  bool wait_for_other_clients() {
    return world.run_until([&] { return finished_count == other_clients.size(); }, 60s);
  }

  size_t finished_count = 0;
  std::vector<BlockingClient> other_clients;
};

TEST_F(FairnessTest, PingOvertakesOnePipelineOfSlowRequests) {
  start_clients(1, "SINTERCARD 1 " + key, 10'000);
  EXPECT_LT(measure_longest_ping(20), 5ms);
  EXPECT_EQ(finished_count, 0);
  EXPECT_TRUE(wait_for_other_clients());
}

TEST_F(FairnessTest, PingOvertakesManyPipelinesOfSlowRequests) {
  start_clients(50, "SINTERCARD 1 " + key, 200);
  world.run_for(200ms);
  EXPECT_LT(measure_longest_ping(20), 5ms);
  EXPECT_EQ(finished_count, 0);
  EXPECT_TRUE(wait_for_other_clients());
}

TEST_F(FairnessTest, PingOvertakesRequestsForTheSlotMap) {
  start_clients(500, "CLUSTER SLOTS", 1);
  world.run_for(130ms);  // Postponing a request also takes one simulated clock read.
  EXPECT_LT(measure_longest_ping(2), 5ms);
  EXPECT_LT(finished_count, 400);
  EXPECT_TRUE(wait_for_other_clients());
}

// Each local request takes longer than the shard clock may go without a sample.
TEST_F(FairnessTest, WriteRunsBetweenLocalRequestsThatInterruptTheShardClock) {
  ASSERT_EQ(client.run_command({"CONFIG", "SET", "script-timeout-ms", "100"}), "OK");
  primary.set_request_duration(50ms);
  start_clients(1, "SCRIPT LOAD " + std::string(2000, 'x'), 100);
  world.run_for(1s);

  EXPECT_EQ(client.run_command({"SET", key, "sold"}), "OK");

  EXPECT_EQ(finished_count, 0);
  EXPECT_TRUE(wait_for_other_clients());
}

TEST_F(FairnessTest, WriteRunsBetweenSlowRequestsAlthoughBothReplicasAreBusy) {
  const std::string request = "SCRIPT LOAD " + std::string(2000, 'x');
  primary.set_request_duration(100ms);
  start_clients(1, request, 1000);
  for (Machine* machine : {&replica, &other_replica}) {
    machine->set_request_duration(60ms);
    start_clients_on(*machine, 1, request, 1000);
    world.run_for(70ms);
  }
  for (int count = 0; count < 3; ++count) {
    world.run_for(1s);
    EXPECT_EQ(client.run_command({"SET", key, "sold"}), "OK");
  }
  EXPECT_EQ(finished_count, 0);
}

// The nearer replica confirms the time, so each reply of the farther one arrives after a new gap.
TEST_F(FairnessTest, FartherReplicaServesWhileSlowRequestsInterruptTheShardClock) {
  ASSERT_EQ(client.run_command({"SET", key, "sold"}), "OK");
  ASSERT_EQ(replica_client.run_command({"READONLY"}), "OK");
  network.set_extra_delay(replica, {.output = 50ms, .input = 50ms});
  world.run_for(200ms);
  primary.set_request_duration(40ms);
  start_clients(1, "SCRIPT LOAD " + std::string(2000, 'x'), 200);
  for (int count = 0; count < 100; ++count) {
    world.run_for(100ms);
    ASSERT_EQ(replica_client.run_command({"GET", key}), "sold") << "count=" << count;
  }
  EXPECT_EQ(finished_count, 0);
}

// After each script, all requests wait until a replica confirms the shard time.
TEST_F(FairnessTest, PipelineCatchesUpBetweenRequestsThatInterruptTheShardClock) {
  ASSERT_EQ(client.run_command({"CONFIG", "SET", "script-timeout-ms", "1000"}), "OK");
  start_clients(2, "EVAL \"for i = 1, 2000 do redis.call('SINTERCARD', 1, KEYS[1]) end\" 1 " + key,
                40);
  world.run_for(1s);
  start_clients(1, "SINTERCARD 1 " + key, 200);
  world.run_for(2s);
  EXPECT_EQ(finished_count, 1);
  EXPECT_TRUE(wait_for_other_clients());
}

TEST_F(FairnessTest, CommandsBetweenScriptsDoNotCountAsScriptTime) {
  const Command script = {"EVAL", "for i = 1, 9999 do end return redis.call('EXISTS', KEYS[1])",
                          "1", key};
  std::vector<Command> commands(3000, {"SINTERCARD", "1", key});
  commands.front() = commands.back() = script;

  const std::string reply = client.run_transaction(commands);
  EXPECT_TRUE(reply.starts_with("[0")) << reply;
}

// Simulated syncs take up to 30 ms. One above `slow_threshold` would start an exchange of health
// reports, which adds about 100 batches to whichever measurement it overlaps.
class BatchCountTest : public FairnessTest {
 protected:
  BatchCountTest() : FairnessTest({.health = {.slow_threshold = 100ms}}) {}
};

TEST_F(BatchCountTest, WaitersCauseNoIterationsAndDoNotSlowCommits) {
  const NodeServices& node = primary.get_services();
  const auto count_batches = [&] {
    const uint64_t old_count = node.statistics.batch_count;
    for (int count = 0; count < 20; ++count) {
      EXPECT_EQ(client.run_command({"SET", key, "value"}), "OK");
      world.run_for(100ms);
    }
    return node.statistics.batch_count - old_count;
  };
  const uint64_t idle_batch_count = count_batches();
  start_clients(1000, "WAIT 3 5000", 1);
  world.run_for(1s);
  ASSERT_EQ(node.control.get_client_totals().waiting_client_count, 1000);
  EXPECT_LT(count_batches(), idle_batch_count * 5 / 4);
  EXPECT_EQ(client.run_command({"WAIT", "2", "0"}), "2");
  EXPECT_EQ(finished_count, 0);
  EXPECT_TRUE(wait_for_other_clients());
}

}  // namespace
}  // namespace slotkv::simulation
