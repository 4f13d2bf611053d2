#include "node/control_schedule.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/messages.h"
#include "simulation/proxy_machine.h"

namespace slotkv::simulation {
namespace {

TEST(ControlScheduleTest, RunIsDueAfterTheIntervalAChangeOrManyEntries) {
  const MonotonicTime start_time{1h};
  const ControlInputs inputs{.role = ServingRole::kReplica, .term = Term{2}};
  ControlSchedule schedule;
  EXPECT_TRUE(schedule.is_due(start_time, {}, 0));
  schedule.record_run(start_time, inputs, 100);
  EXPECT_FALSE(schedule.is_due(start_time + ControlSchedule::kInterval - 1us, inputs, 200));
  EXPECT_TRUE(schedule.is_due(start_time + ControlSchedule::kInterval, inputs, 100));
  EXPECT_TRUE(schedule.is_due(start_time, {.role = inputs.role, .term = Term{3}}, 100));
  EXPECT_TRUE(schedule.is_due(start_time, inputs, 100 + ControlSchedule::kMaxLogBytes));
  EXPECT_TRUE(schedule.is_due(start_time, inputs, 99)) << "the log was truncated";
}

TEST(ControlScheduleTest, OnlyAPostponedRunWakesTheNode) {
  const MonotonicTime start_time{1h};
  ControlSchedule schedule;
  schedule.record_run(start_time, {}, 0);
  EXPECT_EQ(schedule.get_next_wakeup(), MonotonicTime::max());
  schedule.record_postponement();
  EXPECT_EQ(schedule.get_next_wakeup(), start_time + ControlSchedule::kInterval);
  schedule.record_run(start_time + 1ms, {}, 0);
  EXPECT_EQ(schedule.get_next_wakeup(), MonotonicTime::max());
}

// Three servers each have a node of six shards, and a proxy writes to all of them in every tick.
class PacedServerTest : public testing::Test {
 protected:
  static constexpr size_t kShardCount = 6;
  static constexpr Duration kTickInterval = 2ms;

  void SetUp() override {
    world.run_for(500ms);
    for (size_t index = 0; index < kShardCount; ++index) {
      writers.push_back(proxy.connect());
    }
    run_load(1s);
  }
  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  void run_load(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 250us) {
      for (size_t index = 0; index < kShardCount; ++index) {
        writers[index].send_command(
            {"INCR", get_hash_tag(cluster.get_shards()[index].pinned_slot)});
      }
      world.run_for(250us);
    }
  }
  Machine& get_primary() { return *Cluster::find_primary(cluster.get_shards()[0]); }
  Machine& get_replica() {
    const std::vector<Machine*>& machines = cluster.get_shards()[0].machines;
    return *machines[machines[0] == &get_primary() ? 1 : 0];
  }

  Cluster cluster{{.shard_count = kShardCount, .shared_host_count = 3}};
  World& world = cluster.get_world();
  ProxyMachine proxy{cluster};
  std::deque<BlockingClient> writers;
};

TEST_F(PacedServerTest, ReplicaWithoutRequestsAppliesEntriesWithFewBatches) {
  const NodeServices& replica = get_replica().get_services();
  const uint64_t old_batch_count = replica.statistics.batch_count;
  const LogIndex old_commit_index = replica.log.get_commit_index();
  run_load(1s);
  EXPECT_GE(replica.log.get_commit_index() - old_commit_index, 1s / kTickInterval * 9 / 10);
  EXPECT_THAT(replica.statistics.batch_count - old_batch_count,
              testing::AllOf(testing::Ge(1s / ControlSchedule::kInterval * 3 / 4),
                             testing::Le(1s / kTickInterval / 2)));
}

// The leader takes the shard's limit from the log's copy of the setting.
TEST_F(PacedServerTest, CommandTakesEffectInTheNextBatch) {
  BlockingClient admin = cluster.connect_to(get_primary());
  for (uint64_t max_bytes = kGiB; max_bytes < kGiB + 10; ++max_bytes) {
    admin.send_command({"CONFIG", "SET", "maxmemory", std::to_string(max_bytes)});
    run_load(3 * kTickInterval);
    EXPECT_EQ(get_primary().get_services().log.get_shard_memory_limits().max_memory_bytes,
              max_bytes);
    while (!admin.has_reply()) {
      run_load(250us);
    }
    ASSERT_EQ(admin.receive_text(), "OK");
  }
}

TEST_F(PacedServerTest, PrimariesOfAServerSendTheirHeartbeatsTogether) {
  for (const Shard& shard : cluster.get_shards()) {  // The terms begin at different phases.
    Machine& successor = *shard.machines[shard.machines[0] == Cluster::find_primary(shard) ? 1 : 0];
    ASSERT_EQ(cluster.connect_to(successor).run_command({"CLUSTER", "FAILOVER"}), "OK");
    world.run_for(107ms);
  }
  world.run_for(1s);
  std::set<Duration> request_times;
  cluster.get_network().set_message_filter(
      [&](const Endpoint& /*recipient*/, PeerChannel channel, std::string& message) {
        if (const auto decoded = channel == PeerChannel::kReplication
                                     ? decode_replication_message(message)
                                     : std::nullopt;
            decoded && std::holds_alternative<AppendRequest>(decoded->body) &&
            std::get<AppendRequest>(decoded->body).clock_echo) {
          request_times.insert(world.get_elapsed());
        }
        return true;
      });
  world.run_for(1s);
  cluster.get_network().set_message_filter({});
  EXPECT_THAT(request_times.size(),
              testing::AllOf(testing::Ge(19), testing::Le(3 * 21)));  // Each server, every 50 ms.
}

}  // namespace
}  // namespace slotkv::simulation
