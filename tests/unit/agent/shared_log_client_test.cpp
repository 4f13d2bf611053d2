#include "unit/agent/host_fixture.h"

namespace slotkv {
namespace {

class SharedLogClientTest : public HostTest {
 protected:
  void SetUp() override { ASSERT_TRUE(write_shared_entry(node, 2)); }

  size_t count_durable_partitions() {
    return load_shared_log(file_system, marker_store)->partitions.list_partition_ids().size();
  }

  void expect_restart(const Payloads& payloads, DiskTrust trust) {
    EXPECT_EQ(restart_node(node), payloads);
    EXPECT_EQ(node.disk.loaded.trust, trust);
  }

  void empty_shared_log() {
    agent.reset();
    file_system = MemoryFileSystem(1);
  }
};

TEST_F(SharedLogClientTest, RecoversItsEntriesFromTheRunningAgent) {
  expect_restart({"1", "2"}, DiskTrust::kVerified);
  empty_shared_log();
  expect_restart({"1", "2"}, DiskTrust::kVerified);
}

TEST_F(SharedLogClientTest, RecoversItsEntriesAfterPowerLoss) {
  lose_power();
  expect_restart({"1", "2"}, DiskTrust::kUnverified);
}

TEST_F(SharedLogClientTest, DistrustsASharedLogWithoutMarker) {
  agent.reset();
  marker_store.lose_power();
  expect_restart({"1", "2"}, DiskTrust::kUnverified);
  expect_restart({"1", "2"}, DiskTrust::kUnverified);
}

TEST_F(SharedLogClientTest, StaysDamagedAfterStartingWithoutItsPartition) {
  empty_shared_log();
  expect_restart({"1"}, DiskTrust::kDamaged);
  expect_restart({"1"}, DiskTrust::kDamaged);
}

TEST_F(SharedLogClientTest, ReportsAnOldDirectoryBesideACurrentSharedLog) {
  const MemoryFileSystem old_directory = node.disk.file_system;
  run_for(1100ms);
  ASSERT_TRUE(write_shared_entry(node, 3));
  node.disk.directory.reset();
  node.disk.file_system = old_directory;
  expect_restart({"1"}, DiskTrust::kDamaged);
}

TEST_F(SharedLogClientTest, AppendsNothingUntilItsDirectoryNamesThePartition) {
  node.is_disk_stalled = true;
  start_agent();
  run_step();
  attach_node(node);
  run_for(500ms);
  ASSERT_TRUE(node.client->is_sharing());
  submit_request(node, make_write(3, {"3"}));
  run_for(100ms);
  EXPECT_FALSE(node.result.has_value());
  node.is_disk_stalled = false;
  EXPECT_TRUE(wait_for_result(node));
  EXPECT_TRUE(write_shared_entry(node, 4));
  expect_restart({"1", "2", "3", "4"}, DiskTrust::kVerified);
}

TEST_F(SharedLogClientTest, ReportsAStalledFlushWhileSharedWritesSucceed) {
  node.is_disk_stalled = true;
  run_for(2100ms);

  EXPECT_TRUE(write_shared_entry(node, 3));
  EXPECT_GE(node.client->get_log().get_flush_duration(), 1s);

  node.is_disk_stalled = false;
  run_for(10ms);
  EXPECT_EQ(node.client->get_log().get_flush_duration(), Duration{});
}

TEST_F(SharedLogClientTest, ReleasesNothingWhileTheFlushStallsOrFails) {
  node.is_disk_stalled = true;
  run_for(1100ms);
  ASSERT_TRUE(write_shared_entry(node, 3));
  node.disk.file_system.get_faults().remaining_operation_count = 0;
  node.is_disk_stalled = false;
  run_for(1s);
  ASSERT_TRUE(write_shared_entry(neighbor, 2));
  lose_power();
  node.disk.file_system.get_faults() = {};
  expect_restart({"1", "2", "3"}, DiskTrust::kUnverified);
}

TEST_F(SharedLogClientTest, ForgetsUnflushedEntriesThatAFailedWriteReplaces) {
  run_for(1100ms);
  ASSERT_TRUE(write_shared_entry(node, 3));
  ASSERT_TRUE(node.disk.write_checkpoint(1, {"state"}));
  node.disk.file_system.get_faults().error_probability = 1;
  const WriteLog replacement{.entries = {LogEntry({.position = {Term{2}, LogIndex{2}}}, "new")}};
  ASSERT_FALSE(run_request(node, replacement));
  node.disk.file_system.get_faults() = {};
  EXPECT_TRUE(run_request(node, ActivateCheckpoint{}));
  EXPECT_TRUE(run_request(node, replacement));
  expect_restart({"new"}, DiskTrust::kVerified);
}

TEST_F(SharedLogClientTest, WritesToItsDirectoryWhileTheAgentIsPaused) {
  is_agent_paused = true;
  EXPECT_FALSE(write_shared_entry(node, 3));
  is_agent_paused = false;
  run_for(1s);
  EXPECT_TRUE(write_shared_entry(node, 4));
  expect_restart({"1", "2", "3", "4"}, DiskTrust::kVerified);
}

TEST_F(SharedLogClientTest, WritesToItsDirectoryOnceTheSharedLogFails) {
  file_system.get_faults().error_probability = 1;
  EXPECT_FALSE(write_shared_entry(node, 3));
  empty_shared_log();
  expect_restart({"1", "2", "3"}, DiskTrust::kVerified);
}

TEST_F(SharedLogClientTest, ClosesAnUnusedPartitionDurably) {
  has_load = false;
  run_for(4s);
  EXPECT_EQ(count_durable_partitions(), 0);
  empty_shared_log();
  expect_restart({"1", "2"}, DiskTrust::kVerified);
}

TEST_F(SharedLogClientTest, ClosesItsPartitionDurablyAtShutdown) {
  node.client->begin_shutdown();
  ASSERT_TRUE(run_until([&] { return node.client->get_log().is_directory_complete(); }));
  node.client.reset();
  agent->get_agent().detach_node(node.port);
  run_for(10ms);
  EXPECT_EQ(count_durable_partitions(), 1);
  empty_shared_log();
  expect_restart({"1", "2"}, DiskTrust::kVerified);
}

TEST_F(SharedLogClientTest, NeverSharesALogWithAnotherMemberOfItsShard) {
  neighbor.peer_ids = {NodeId{node.port}};
  restart_node(neighbor);
  uint64_t index = 1;
  const auto can_neighbor_share = [&] {
    run_for(5s);
    write_shared_entry(neighbor, ++index);  // The first write of a process is never shared.
    return write_shared_entry(neighbor, ++index);
  };
  EXPECT_FALSE(can_neighbor_share());
  EXPECT_TRUE(write_shared_entry(node, 3));

  // The dead member still depends on the log.
  node.client.reset();
  start_agent();
  restart_node(neighbor);
  EXPECT_FALSE(can_neighbor_share());

  neighbor.peer_ids.clear();  // The shard has removed that member.
  EXPECT_TRUE(can_neighbor_share());
}

}  // namespace
}  // namespace slotkv
