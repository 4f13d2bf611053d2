// How the nodes that share an agent's log divide host-transfer-rate.

#include <gtest/gtest.h>

#include "unit/transfer/test_cluster.h"

namespace slotkv::transfer_test {
namespace {

class HostRateTest : public testing::Test {
 protected:
  // Gives `shard` 10,000 requests/s and an eighth of its host's rate, which is 1 MiB/s.
  void start_sharing(TestShard& shard) {
    cluster.config.host_bytes_per_second = 8 * kMiB;
    shard.requests_per_iteration = 10;
    shard.host.transfer_count = 8;
    cluster.run_for(100ms);
  }

  void start_mebibyte_migration() {
    for (int index = 0; index < 1024; ++index) {
      source.set_string(make_key(0, std::to_string(index)), std::string(kKiB, 'v'));
    }
    EXPECT_EQ(TestCluster::start_migration(source, make_slots(0, 0), target), "OK");
  }
  bool wait_until_migrated(Duration timeout) {
    return cluster.run_until([&] { return target.get_slot_state(0) == SlotState::kStable; },
                             timeout);
  }

  size_t count_import_commands(size_t command_bytes, Duration duration) {
    size_t command_count = 0;
    for (const MonotonicTime end_time = cluster.get_time() + duration;
         cluster.get_time() < end_time; cluster.run_step()) {
      for (; !target.get_transfers().find_import_resume_time(); ++command_count) {
        target.get_transfers().charge_import_bytes(command_bytes);
      }
    }
    return command_count;
  }

  TestCluster cluster{2};
  TestShard& source = cluster.get_shard(0);
  TestShard& target = cluster.get_shard(1);
};

TEST_F(HostRateTest, MigrationFollowsTheRateOfTheSource) {
  start_sharing(source);
  start_mebibyte_migration();
  EXPECT_FALSE(wait_until_migrated(950ms));
  EXPECT_EQ(source.get_replica_transfers().count_transfers(), 1);
  EXPECT_EQ(target.get_replica_transfers().count_transfers(), 1);
  EXPECT_TRUE(wait_until_migrated(150ms));
}

TEST_F(HostRateTest, MigrationFollowsTheRateOfTheTarget) {
  start_sharing(target);
  start_mebibyte_migration();
  EXPECT_FALSE(wait_until_migrated(950ms));
  EXPECT_TRUE(wait_until_migrated(150ms));
}

TEST_F(HostRateTest, IdleNodesHaveNoLimit) {
  source.host = target.host = {.transfer_count = 32, .is_between_ticks = true};
  start_mebibyte_migration();
  EXPECT_TRUE(wait_until_migrated(30ms));
  target.get_transfers().charge_import_bytes(kGiB);
  EXPECT_FALSE(target.get_transfers().find_import_resume_time());
}

TEST_F(HostRateTest, MigrationEndsUnderWritesAboveTheRate) {
  start_sharing(source);
  start_mebibyte_migration();
  EXPECT_TRUE(cluster.run_until(
      [&] {
        const bool is_writable = source.get_slot_state(0) == SlotState::kStable;
        if (is_writable) {
          source.set_string(make_key(0, "written"), std::string(32 * kKiB, 'w'));
        }
        return !is_writable;
      },
      1200ms));
  EXPECT_TRUE(wait_until_migrated(20ms));
}

TEST_F(HostRateTest, DataWaitsForTheNextTick) {
  target.host.is_between_ticks = true;
  start_sharing(target);
  EXPECT_TRUE(target.get_transfers().find_import_resume_time());
  start_mebibyte_migration();
  EXPECT_FALSE(wait_until_migrated(1200ms));
  target.host.is_between_ticks = false;
  EXPECT_TRUE(wait_until_migrated(1100ms));
}

TEST_F(HostRateTest, ImportFollowsTheRateDownToAMinimum) {
  start_sharing(target);
  EXPECT_NEAR(count_import_commands(kKiB, 1s), 1024, 10);
  target.host.transfer_count = 240;
  EXPECT_NEAR(count_import_commands(kKiB, 1s), 256, 10);
}

TEST_F(HostRateTest, LargeValueDelaysAnImportFarLessThanItsTimeouts) {
  start_sharing(target);
  EXPECT_GE(count_import_commands(64 * kMiB, 1s), 5);
}

}  // namespace
}  // namespace slotkv::transfer_test
