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
  static void report_free_bytes(TestNode& node, uint64_t byte_count) {
    node.run_iteration([&](ReplicatedLog& log) { log.record_free_disk_bytes(byte_count); });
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

}  // namespace
}  // namespace slotkv
