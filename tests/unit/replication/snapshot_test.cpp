#include "unit/replication/shard_fixture.h"

namespace slotkv {
namespace {

class SnapshotTest : public ShardFixture {
 protected:
  SnapshotTest() : ShardFixture(make_small_config()) {}

  void commit_without_replica(int write_count) {
    shard.isolate_node(replica);
    shard.commit_writes(write_count);
    shard.heal_links();
  }

  void run_until_replica_discards_state() {
    commit_without_replica(100);
    ASSERT_TRUE(shard.run_until([&] { return replica.get_state().get_clear_count() == 1; }));
  }
};

class SnapshotChunkSizeTest : public ShardFixture {
 protected:
  static constexpr size_t kChunkBytes = 8;  // So that a snapshot takes several windows.

  SnapshotChunkSizeTest() : ShardFixture(make_config()) {
    shard.isolate_node(replica);
    shard.commit_writes(100);
    shard.heal_links();
  }

  static ReplicationConfig make_config() {
    ReplicationConfig config = make_small_config();
    config.snapshot_chunk_bytes = kChunkBytes;
    return config;
  }

  // Runs until the shard has converged.
  size_t measure_max_chunk_bytes() {
    size_t max_chunk_bytes = 0;
    shard.set_message_filter([&](const auto&, const auto&, const auto& message, auto) {
      max_chunk_bytes = std::max(max_chunk_bytes, message.chunk_data.size());
      return true;
    });
    EXPECT_TRUE(wait_until_converged());
    shard.set_message_filter({});
    EXPECT_EQ(replica.get_state().get_clear_count(), 1);
    return max_chunk_bytes;
  }
};

TEST_F(SnapshotChunkSizeTest, ServingPrimarySendsSmallChunks) {
  EXPECT_LT(measure_max_chunk_bytes(), 4 * kChunkBytes);
}

TEST_F(SnapshotChunkSizeTest, NewPrimarySendsLargeChunksBeforeItsFirstCommit) {
  primary.kill_process();
  EXPECT_GE(measure_max_chunk_bytes(), 4 * kChunkBytes);
}

TEST_F(SnapshotChunkSizeTest, NewPrimarySendsSmallChunksToASlowRecipient) {
  primary.kill_process();
  replica.set_disk_latency(400ms);
  EXPECT_LT(measure_max_chunk_bytes(), 4 * kChunkBytes);
}

TEST_F(SnapshotTest, NewPrimarySuspendsItsCheckpointWhileItWaitsForASnapshot) {
  commit_without_replica(100);
  primary.kill_process();
  ASSERT_TRUE(shard.run_until([&] { return replica.get_state().get_clear_count() == 1; }));
  replica.set_disk_latency(100ms);
  const LogIndex old_index = other_replica.get_log().get_checkpoint_index();
  ASSERT_LT(old_index, other_replica.get_log().get_commit_index());
  other_replica.run_iteration(&ReplicatedLog::request_checkpoint);
  ASSERT_TRUE(
      shard.run_until([&] { return other_replica.get_log().get_checkpoint_index() > old_index; }));
  EXPECT_GT(replica.get_log().get_checkpoint_index(), old_index);  // The snapshot finished first.
}

TEST_F(SnapshotTest, NewPrimaryServesCatchUpFromItsLog) {
  commit_without_replica(8);
  primary.kill_process();
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(replica.get_state().get_clear_count(), 0);
}

TEST_F(SnapshotTest, ReplicaBeyondTheBacklogGetsOneSnapshotUnderLoad) {
  run_until_replica_discards_state();
  EXPECT_EQ(replica.get_log().describe_unavailability(), "receiving a snapshot");
  for (int count = 0; count < 100; ++count) {
    primary.propose_write();
    shard.run_for(3ms);
  }
  EXPECT_TRUE(replica.has_role(ServingRole::kReplica));
  EXPECT_EQ(replica.get_state().get_clear_count(), 1);
}

TEST_F(SnapshotTest, ChunkThatArrivesSlowlyIsNeitherRepeatedNorAbandoned) {
  run_until_replica_discards_state();
  size_t chunk_count = 0;
  shard.set_message_filter(
      [&](const TestNode&, const TestNode&, const ReplicationMessage& message, std::string_view) {
        chunk_count += has_message_body<SnapshotChunk>(message) ? 1 : 0;
        return !has_message_body<SnapshotChunk>(message);
      });
  for (int step = 0; step < 200; ++step) {
    shard.run_for(100ms);
    replica.run_iteration([&](ReplicatedLog& log) {
      log.handle_snapshot_progress(primary.get_address().get_peer_endpoint());
    });
  }
  EXPECT_LE(chunk_count, kSnapshotWindowChunks + 1);
  shard.set_message_filter({});
  EXPECT_TRUE(wait_until_converged());
  EXPECT_EQ(replica.get_state().get_clear_count(), 1);
}

TEST_F(SnapshotTest, OneEntryBeyondTheBacklogLimitCausesNoSnapshot) {
  shard.isolate_node(replica);
  shard.commit_writes(1);
  primary.propose_write(2 * make_small_config().max_backlog_bytes);
  shard.run_for(100ms);
  primary.kill_process();
  shard.heal_links();
  shard.wait_for_primary();
  shard.commit_writes(1);
  EXPECT_EQ(replica.get_state().get_clear_count(), 0);
}

TEST_F(SnapshotTest, PrimaryKnowsOfBackloggedReplicaWhileItResponds) {
  EXPECT_FALSE(primary.get_log().has_backlogged_member());
  replica.run_iteration([](ReplicatedLog& log) { log.set_copier_backlogged(true); });
  EXPECT_TRUE(shard.run_until([&] { return primary.get_log().has_backlogged_member(); }));
  shard.isolate_node(replica);
  EXPECT_TRUE(shard.run_until([&] { return !primary.get_log().has_backlogged_member(); }));
  shard.heal_links();
}

TEST_F(SnapshotTest, RecipientGetsAnotherSnapshotIfTheSenderDies) {
  run_until_replica_discards_state();
  primary.kill_process();
  EXPECT_EQ(&shard.wait_for_primary(), &other_replica);
  ASSERT_TRUE(wait_until_converged());
  EXPECT_EQ(replica.get_state().get_clear_count(), 2);
}

TEST_F(SnapshotTest, CompletesWhenItsRecipientIsNeededToCommitItsPosition) {
  run_until_replica_discards_state();
  other_replica.kill_process();
  primary.propose_write();
  ASSERT_TRUE(wait_until_converged());
  shard.commit_writes(1);
}

TEST_F(SnapshotTest, DelayedChunksDoNotDiscardTheStateAgain) {
  std::vector<std::string> chunks;
  shard.set_message_filter([&](const auto&, const auto&, const auto& message, auto bytes) {
    if (has_message_body<SnapshotChunk>(message)) {
      chunks.emplace_back(bytes);
    }
    return true;
  });
  for (int count = 0; count < 2; ++count) {
    commit_without_replica(100);
    ASSERT_TRUE(wait_until_converged());
  }
  for (const std::string& chunk : chunks) {
    replica.enqueue_message(shard.get_time(), primary, chunk);
  }
  shard.run_for(1s);
  EXPECT_EQ(replica.get_state().get_clear_count(), 2);
}

TEST_F(SnapshotTest, RecipientWithAFailingDiskRetries) {
  run_until_replica_discards_state();
  replica.get_disk().get_faults().is_full = true;
  shard.run_for(2s);
  EXPECT_TRUE(replica.has_role(ServingRole::kUnavailable));
  replica.get_disk().get_faults() = {};
  EXPECT_TRUE(wait_until_converged());
}

TEST_F(SnapshotTest, PrimaryBacksOffWhileSnapshotsFail) {
  run_until_replica_discards_state();
  replica.get_disk().get_faults().is_full = true;
  shard.run_for(15s);
  EXPECT_EQ(replica.get_state().get_clear_count(), 9);
  replica.get_disk().get_faults() = {};
  EXPECT_TRUE(wait_until_converged());
}

TEST_F(SnapshotTest, PeerBacksOffWhileSnapshotsFailWithoutAPrimary) {
  commit_without_replica(100);
  replica.kill_process();
  replica.wipe_disk();
  shard.set_message_filter([](const auto&, const auto&, const auto& message, auto) {
    return !has_message_body<VoteReply>(message);
  });
  primary.kill_process();
  primary.start_process();
  replica.start_process();
  ASSERT_TRUE(shard.run_until([&] { return replica.get_checkpoint_start_count() == 1; }));
  replica.get_disk().get_faults().is_full = true;
  shard.run_for(15s);
  EXPECT_EQ(replica.get_checkpoint_start_count(), 9);
  replica.get_disk().get_faults() = {};
  shard.set_message_filter({});
  EXPECT_TRUE(wait_until_converged());
}

TEST_F(SnapshotTest, CheckpointsAndLogWritesBackOffWhileTheDiskFails) {
  shard.commit_writes(1);
  ASSERT_TRUE(wait_until_converged());
  const uint64_t old_write_count = replica.get_log_write_count();
  replica.get_disk().get_faults().error_probability = 1;
  replica.run_iteration(&ReplicatedLog::request_checkpoint);
  shard.commit_writes(1);
  shard.run_for(60s);
  EXPECT_EQ(replica.get_checkpoint_start_count(), 7);
  EXPECT_EQ(replica.get_log_write_count() - old_write_count, 78);
  replica.get_disk().get_faults() = {};
  EXPECT_TRUE(
      shard.run_until([&] { return replica.get_log().get_checkpoint_index() != LogIndex{}; }));
}

TEST_F(SnapshotTest, CheckpointsBoundTheDiskUse) {
  shard.commit_writes(1000);
  const uint64_t used_bytes = primary.get_disk().count_used_bytes();
  shard.commit_writes(5000);
  EXPECT_LE(primary.get_disk().count_used_bytes(), used_bytes + 16 * kKiB);
  EXPECT_GT(primary.get_log().get_checkpoint_index(), LogIndex{5800});
}

TEST_F(SnapshotTest, CheckpointWaitsForAnotherOfItsServerWithinALimit) {
  other_replica.set_other_checkpoint_open(true);
  shard.commit_writes(3000);
  const uint64_t regular_count = replica.get_checkpoint_start_count();
  EXPECT_LT(other_replica.get_checkpoint_start_count(), regular_count * 3 / 4);
  EXPECT_GT(other_replica.get_checkpoint_start_count(), regular_count / 3);
}

TEST_F(SnapshotTest, IdleNodeRemovesTheFilesThatItKeptForReuse) {
  const auto count_files = [this](std::string_view prefix) {
    return std::ranges::count_if(primary.get_disk().list_paths(),
                                 [&](const std::string& path) { return path.starts_with(prefix); });
  };
  shard.commit_writes(1000);
  EXPECT_EQ(count_files("checkpoint-"), 2);
  shard.run_for(601s);
  EXPECT_EQ(count_files("checkpoint-"), 1);
}

TEST_F(SnapshotTest, CheckpointOfARolledBackWriteIsNeverActivated) {
  shard.isolate_node(primary);
  primary.propose_write();
  primary.run_iteration(&ReplicatedLog::request_checkpoint);
  shard.run_for(800ms);
  EXPECT_EQ(primary.get_log().get_checkpoint_index(), LogIndex{});
  shard.heal_links();
  shard.run_for(3s);
  EXPECT_EQ(primary.get_log().get_checkpoint_index(), primary.get_log().get_commit_index());
  reboot_node(primary);
  EXPECT_EQ(primary.get_state().get_registers(), replica.get_state().get_registers());
}

TEST_F(SnapshotTest, LoadingAppliesOnlyTheEntriesKnownToBeCommitted) {
  shard.commit_writes(1);
  const Registers committed = primary.get_state().get_registers();
  shard.isolate_node(primary);
  const LogPosition position = primary.propose_write();
  shard.run_for(10ms);
  reboot_node(primary);
  EXPECT_EQ(primary.get_state().get_registers(), committed);
  EXPECT_EQ(primary.get_log().get_last_position(), position);
}

TEST_F(SnapshotTest, CheckpointPausesOnlyWhileItIsAheadOfTheLog) {
  const auto measure_checkpoint = [this](size_t written_bytes) {
    shard.commit_writes(1);
    const LogIndex old_index = primary.get_log().get_checkpoint_index();
    const MonotonicTime start_time = shard.get_time();
    primary.run_iteration(&ReplicatedLog::request_checkpoint);
    if (written_bytes > 0) {
      primary.propose_write(written_bytes);
    }
    EXPECT_TRUE(
        shard.run_until([&] { return primary.get_log().get_checkpoint_index() > old_index; }));
    return shard.get_time() - start_time;
  };
  const Duration paced_duration = measure_checkpoint(0);
  EXPECT_GT(paced_duration, 2 * measure_checkpoint(1000));
}

}  // namespace
}  // namespace slotkv
