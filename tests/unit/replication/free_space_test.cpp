#include "replication/free_space_tracker.h"
#include "unit/replication/shard_fixture.h"

namespace slotkv {
namespace {

TEST(FreeSpaceTrackerTest, SpaceIsScarceOnceAThirdOfItHasGoneSinceTheLastCheckpoint) {
  FreeSpaceTracker tracker;
  EXPECT_FALSE(tracker.is_space_scarce(kGiB));
  tracker.record_free_bytes(900 * kMiB);
  tracker.record_free_bytes(601 * kMiB);
  EXPECT_FALSE(tracker.is_space_scarce(kMiB));
  tracker.record_free_bytes(599 * kMiB);
  EXPECT_TRUE(tracker.is_space_scarce(kMiB));
  tracker.record_checkpoint();
  EXPECT_FALSE(tracker.is_space_scarce(kMiB));
  EXPECT_TRUE(tracker.is_space_scarce(300 * kMiB));
}

TEST(FreeSpaceTrackerTest, PermitsOnlyACheckpointThatFitsAndReleasesEnough) {
  FreeSpaceTracker tracker;
  tracker.record_free_bytes(100 * kMiB);
  EXPECT_TRUE(tracker.permits_checkpoint(21 * kMiB, 80 * kMiB));
  EXPECT_FALSE(tracker.permits_checkpoint(19 * kMiB, 80 * kMiB));
  EXPECT_FALSE(tracker.permits_checkpoint(200 * kMiB, 101 * kMiB));
}

class FreeSpaceTest : public ShardFixture {
 protected:
  static constexpr uint64_t kMinFreeBytes = 64 * kMiB;

  static void report_free_bytes(TestNode& node, uint64_t byte_count) {
    node.run_iteration(
        [&](ReplicatedLog& log) { log.record_free_disk_bytes(byte_count, kMinFreeBytes); });
  }

  void consume_half_of_the_space(TestNode& node) {
    report_free_bytes(node, kGiB);
    shard.commit_writes(1000);
    EXPECT_EQ(node.get_checkpoint_start_count(), checkpoint_count);
    report_free_bytes(node, kGiB / 2);
    shard.run_for(1s);
  }

  uint64_t checkpoint_count = 0;
};

TEST_F(FreeSpaceTest, DecliningSpaceStartsOneCheckpointAndKeepsNoSpareFile) {
  while (checkpoint_count < 3) {
    consume_half_of_the_space(replica);
    EXPECT_EQ(replica.get_checkpoint_start_count(), ++checkpoint_count);
    EXPECT_EQ(find_file_numbers(kCheckpointFile, replica.get_disk().list_paths()).size(), 1);
  }
  EXPECT_EQ(other_replica.get_checkpoint_start_count(), 0);
}

TEST_F(FreeSpaceTest, EarlyCheckpointWaitsForAnotherOfItsServer) {
  replica.set_other_checkpoint_open(true);
  consume_half_of_the_space(replica);
  EXPECT_EQ(replica.get_checkpoint_start_count(), 0);
  replica.set_other_checkpoint_open(false);
  shard.run_for(1s);
  EXPECT_EQ(replica.get_checkpoint_start_count(), 1);
}

TEST_F(FreeSpaceTest, LowSpaceReleasesEvenAShortLogAtALimitedRate) {
  shard.commit_writes(1);
  report_free_bytes(replica, kMinFreeBytes - 1);
  shard.run_for(1s);
  EXPECT_EQ(replica.get_checkpoint_start_count(), 1);
  shard.commit_writes(1);
  shard.run_for(1s);
  EXPECT_EQ(replica.get_checkpoint_start_count(), 1);
  shard.run_for(5s);
  EXPECT_EQ(replica.get_checkpoint_start_count(), 2);
}

TEST_F(FreeSpaceTest, CheckpointReplacesTheEntriesThatCannotBeWritten) {
  replica.set_log_writes_failing(true);
  shard.commit_writes(10);
  shard.run_for(100ms);
  const LogIndex index = primary.get_log().get_commit_index();
  replica.run_iteration([](ReplicatedLog& log) { log.request_checkpoint(); });
  ASSERT_TRUE(shard.run_until([&] { return replica.get_log().get_checkpoint_index() == index; }));
  replica.set_log_writes_failing(false);
  EXPECT_TRUE(shard.run_until([&] { return replica.get_log().is_disk_healthy(); }));
  shard.commit_writes(10);
  shard.run_for(1s);  // Until the next retry of the write.
  replica.kill_process();
  replica.start_process();
  EXPECT_EQ(replica.get_log().get_last_position(), primary.get_log().get_last_position());
}

TEST_F(FreeSpaceTest, CriticalReplicaReceivesNoEntriesUntilItHasSpace) {
  report_free_bytes(replica, kMiB);
  shard.run_for(200ms);
  const LogIndex index = replica.get_log().get_commit_index();
  shard.commit_writes(100);
  shard.run_for(3s);
  EXPECT_EQ(replica.get_log().get_commit_index(), index);
  report_free_bytes(replica, kGiB);
  EXPECT_TRUE(wait_until_converged());
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
}

TEST_F(FreeSpaceTest, CriticalReplicaReceivesEntriesOnceTheQuorumNeedsIt) {
  report_free_bytes(replica, kMiB);
  shard.run_for(200ms);
  shard.commit_writes(100);
  shard.run_for(3s);
  other_replica.kill_process();
  const LogPosition position = primary.propose_write();
  EXPECT_TRUE(
      shard.run_until([&] { return replica.get_log().get_commit_index() >= position.index; }));
}

TEST_F(FreeSpaceTest, CriticalReplicaGetsNoBacklogWhenTheOthersBecomeCritical) {
  report_free_bytes(replica, kMiB);
  shard.run_for(200ms);
  const LogIndex index = replica.get_log().get_commit_index();
  shard.commit_writes(100);
  report_free_bytes(other_replica, kMiB);
  shard.run_for(200ms);
  report_free_bytes(primary, kMiB);
  shard.commit_writes(1);
  shard.run_for(3s);
  EXPECT_EQ(replica.get_log().get_commit_index(), index);
  EXPECT_EQ(other_replica.get_log().get_commit_index(), primary.get_log().get_commit_index());
}

TEST_F(FreeSpaceTest, CriticalPrimaryMovesOnlyToAMemberWithSpace) {
  for (TestNode* node : {&replica, &other_replica, &primary}) {
    report_free_bytes(*node, kMiB);
    shard.run_for(200ms);
  }
  shard.commit_writes(10);
  shard.run_for(5s);
  EXPECT_EQ(primary.get_log().get_term(), initial_term);
  report_free_bytes(other_replica, kGiB);
  EXPECT_TRUE(shard.run_until([&] { return other_replica.has_role(ServingRole::kPrimary); }));
}

}  // namespace
}  // namespace slotkv
