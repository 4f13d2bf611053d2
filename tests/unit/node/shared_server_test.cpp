// Nodes of different shards that share an event loop and a log.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>

#include "simulation/cluster.h"
#include "simulation/cluster_inspector.h"

namespace slotkv::simulation {
namespace {

// Three shards on three servers. `server` runs the primaries of shards 0 and 1, and a replica of
// shard 2. The parameter is the seed.
class SharedServerTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kShardCount = 3;
  // A quarter of what measure_log_under_writes writes.
  static constexpr size_t kMaxLogBytes = 512 * kKiB;

  static NodeSettings make_settings() {
    NodeSettings settings;
    settings.replication.checkpoint_log_bytes = 16 * kKiB;
    settings.health.balances_primaries = false;
    return settings;
  }

  void SetUp() override {
    std::ranges::for_each(cluster.get_machines(), &Machine::enable_durability_checks);
    world.run_for(500ms);
    ASSERT_EQ(cluster.connect_to(*nodes[1]).run_command({"CLUSTER", "FAILOVER"}), "OK");
    world.run_for(500ms);
    ASSERT_TRUE(nodes[0]->has_role(ServingRole::kPrimary));
    ASSERT_TRUE(nodes[1]->has_role(ServingRole::kPrimary));
    for (size_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
      ASSERT_EQ(run_on_primary(shard_index, {"SET", get_key(shard_index), "sold"}), "OK");
    }
    world.run_for(100ms);
  }
  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  std::string get_key(size_t shard_index) const {
    return get_hash_tag(cluster.get_shards()[shard_index].pinned_slot);
  }
  std::string run_on_primary(size_t shard_index, const Command& command) {
    Machine* primary = Cluster::find_primary(cluster.get_shards()[shard_index]);
    return primary != nullptr ? cluster.connect_to(*primary).run_command(command) : "no primary";
  }
  std::vector<uint64_t> list_terms() {
    std::vector<uint64_t> terms;
    for (const Machine* node : cluster.get_hosts()[1].get_machines()) {
      terms.push_back(node->get_services().log.get_term().value);
    }
    return terms;
  }
  bool wait_for_primaries_elsewhere(Duration timeout) {
    return world.run_until(
        [&] {
          return std::ranges::all_of(cluster.get_shards(), [&](const Shard& shard) {
            const Machine* primary = Cluster::find_primary(shard);
            return primary != nullptr && &primary->get_server() != &server;
          });
        },
        timeout);
  }

  // Writes 2 MiB to shard 2, and returns the largest size of the server's log in the second half.
  uint64_t measure_log_under_writes() {
    BlockingClient client = cluster.connect_to(*Cluster::find_primary(cluster.get_shards()[2]));
    uint64_t max_bytes = 0;
    for (int count = 0; count < 2048; ++count) {
      EXPECT_EQ(client.run_command({"SET", get_key(2) + "filler", std::string(kKiB, 'v')}), "OK");
      if (count >= 1024) {
        max_bytes = std::max(max_bytes, server.get_log_directory().count_used_bytes());
      }
    }
    return max_bytes;
  }

  void start_nodes_and_expect_all_keys() {
    cluster.get_network().restore_all_links();
    std::ranges::for_each(nodes, &Machine::start_process);
    Status status;
    world.run_until([&] { return static_cast<bool>(status = check_convergence(cluster)); }, 10s,
                    100ms);
    ASSERT_TRUE(status) << status.get_error().message;
    for (size_t shard_index = 0; shard_index < kShardCount; ++shard_index) {
      EXPECT_EQ(run_on_primary(shard_index, {"GET", get_key(shard_index)}), "sold");
    }
  }

  Cluster cluster{{.shard_count = kShardCount,
                   .random_seed = GetParam(),
                   .settings = make_settings(),
                   .shared_host_count = 3}};
  World& world = cluster.get_world();
  Host& host = cluster.get_hosts().front();
  Server& server = host.get_shared_servers().front();
  const std::vector<Machine*>& nodes = host.get_machines();  // By shard index.
};

INSTANTIATE_TEST_SUITE_P(Seeds, SharedServerTest, testing::Range<uint64_t>(1, 5));

TEST_P(SharedServerTest, SlowCommandOfOneShardDelaysAnotherButCausesNoElection) {
  const std::vector<uint64_t> terms = list_terms();
  nodes[0]->stall_event_loop(4s, /*is_computing=*/true);
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(run_on_primary(2, {"INCR", get_key(2) + "count"}), "1");
  EXPECT_LT(world.get_elapsed() - start_time, 200ms);
  EXPECT_EQ(run_on_primary(1, {"INCR", get_key(1) + "count"}), "1");
  EXPECT_GE(world.get_elapsed() - start_time, 4s);
  EXPECT_LT(world.get_elapsed() - start_time, 4200ms);
  world.run_for(2s);
  EXPECT_EQ(list_terms(), terms);
}

TEST_P(SharedServerTest, SlowReadsOnAReplicaDoNotStarveThePrimariesOfItsServer) {
  std::vector<BlockingClient> readers;
  for (int index = 0; index < 40; ++index) {
    ASSERT_EQ(readers.emplace_back(cluster.connect_to(*nodes[2])).run_command({"READONLY"}), "OK");
  }
  nodes[2]->set_request_duration(50ms);
  for (BlockingClient& reader : readers) {
    reader.send_command({"SINTERCARD", "1", get_key(2) + "set"});
  }
  world.run_for(500ms);
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(run_on_primary(1, {"INCR", get_key(1) + "count"}), "1");
  EXPECT_LT(world.get_elapsed() - start_time, 2s);
  nodes[2]->set_request_duration({});
}

TEST_P(SharedServerTest, BlockedLoopLosesAllItsPrimaries) {
  nodes[0]->stall_event_loop(10s, /*is_computing=*/false);
  EXPECT_TRUE(wait_for_primaries_elsewhere(4s));
}

TEST_P(SharedServerTest, StalledLogLosesAllItsPrimariesButNoWrite) {
  host.stall_disk_tasks(DiskTaskKind::kCommit, 5s);
  std::vector<BlockingClient> clients;
  for (const size_t shard_index : {0, 1}) {
    clients.push_back(cluster.connect_to(*nodes[shard_index]));
    clients.back().send_command({"INCR", get_key(shard_index) + "count"});
  }
  EXPECT_TRUE(wait_for_primaries_elsewhere(2s));
  start_nodes_and_expect_all_keys();
}

TEST_P(SharedServerTest, IdleNodesDoNotPinTheLog) {
  EXPECT_LT(measure_log_under_writes(), kMaxLogBytes);
  nodes[0]->lose_power();
  start_nodes_and_expect_all_keys();
}

TEST_P(SharedServerTest, IsolatedNodeWithUncommittedEntriesDoesNotPinTheLog) {
  cluster.get_network().isolate_machine(*nodes[0]);
  BlockingClient client = cluster.connect_to(*nodes[0]);
  client.send_command({"SET", get_key(0), "uncommitted"});
  EXPECT_LT(measure_log_under_writes(), kMaxLogBytes);
  ASSERT_TRUE(world.run_until(
      [&] {
        return Cluster::find_primary(cluster.get_shards()[0]) != nodes[0] &&
               Cluster::find_primary(cluster.get_shards()[0]) != nullptr;
      },
      2s));
  nodes[0]->lose_power();
  start_nodes_and_expect_all_keys();
}

TEST_P(SharedServerTest, NodesThatStayDownAfterACrashDoNotPinTheLog) {
  nodes[0]->kill_process();
  nodes[2]->start_process();
  EXPECT_LT(measure_log_under_writes(), kMaxLogBytes);
  nodes[2]->lose_power();
  start_nodes_and_expect_all_keys();
}

TEST_P(SharedServerTest, NodeWithAFailingDirectoryDoesNotPinTheLog) {
  nodes[0]->get_disk().get_faults().error_probability = 1;
  EXPECT_LT(measure_log_under_writes(), kMaxLogBytes);
  nodes[0]->get_disk().get_faults() = {};
  measure_log_under_writes();
  EXPECT_LT(server.get_log_directory().count_used_bytes(), kMaxLogBytes);
  nodes[0]->lose_power();
  start_nodes_and_expect_all_keys();
}

TEST_P(SharedServerTest, CrashIsOneFaultInEachShard) {
  nodes[2]->kill_process();
  EXPECT_TRUE(std::ranges::none_of(nodes, &Machine::is_running));
  EXPECT_TRUE(wait_for_primaries_elsewhere(200ms));
  start_nodes_and_expect_all_keys();
}

TEST_P(SharedServerTest, CorruptLogIsOneFaultInEachShard) {
  nodes[0]->lose_power();
  MemoryFileSystem& log = server.get_log_directory();
  for (const std::string& path : log.list_paths()) {
    log.set_contents(path, std::string(log.get_contents(path).size(), 'x'));
  }
  std::ranges::for_each(nodes, &Machine::expect_data_loss);
  EXPECT_TRUE(wait_for_primaries_elsewhere(2s));
  start_nodes_and_expect_all_keys();
  EXPECT_THAT(log.list_paths(), testing::Contains(testing::StartsWith("quarantine-")));
}

TEST_P(SharedServerTest, MovingNodeDisturbsNoOtherShard) {
  const std::vector<uint64_t> terms = list_terms();
  for (Server* destination :
       {&host.get_shared_servers().back(), static_cast<Server*>(nullptr), &server}) {
    nodes[0]->stop_process();
    ASSERT_TRUE(world.run_until([&] { return !nodes[0]->is_running(); }, 1s));
    EXPECT_FALSE(nodes[0]->may_depend_on(server));
    nodes[0]->select_server(destination);
    start_nodes_and_expect_all_keys();
  }
  EXPECT_EQ(server.get_coverage().foreign_read_count, 0);
  EXPECT_TRUE(std::ranges::equal(list_terms() | std::views::drop(1), terms | std::views::drop(1)));
}

TEST_P(SharedServerTest, CrashedNodeMovesWhileItsFormerServerRunsAgain) {
  nodes[0]->kill_process();
  nodes[1]->start_process();
  nodes[0]->select_server(&host.get_shared_servers().back());
  start_nodes_and_expect_all_keys();
  EXPECT_EQ(server.get_coverage().foreign_read_count, 1);
}

TEST(DurabilityCheckerTest, ReportsALogThatHasLostWrites) {
  Cluster cluster{{.shared_host_count = 3}};
  Machine& primary = cluster.get_machines().front();
  primary.enable_durability_checks();
  const MemoryFileSystem old_log = primary.get_server().get_log_directory();
  ASSERT_EQ(cluster.connect_to(primary).run_command({"SET", "key", "value"}), "OK");
  primary.lose_power();
  primary.get_server().get_log_directory() = old_log;
  primary.start_process();
  EXPECT_THAT(cluster.get_world().get_violations(),
              testing::ElementsAre(testing::HasSubstr("has lost data")));
}

}  // namespace
}  // namespace slotkv::simulation
