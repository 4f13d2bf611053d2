// Transfers while a shard still has a member of the previous release. Lowering a TestShard's
// format_version stands for a job that such a member has started as the primary.

#include <gmock/gmock.h>

#include "unit/transfer/test_cluster.h"

namespace slotkv::transfer_test {
namespace {

using testing::EndsWith;

constexpr std::string_view kRefusal = "finish the upgrade first";
constexpr ClientId kClient{1};

// The parameter is the index of the shard that has the previous format version.
class TransferUpgradeTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < kKeyCount; ++index) {
      source.set_string(make_key(0, std::to_string(index)), std::string(100, 'v'));
    }
    cluster.run_step();
  }

  void set_format_version(FormatVersion version) {
    cluster.get_shard(GetParam()).format_version = version;
  }

  void expect_owner(TestShard& owner, TestShard& other) {
    ASSERT_TRUE(cluster.run_until_idle());
    EXPECT_EQ(owner.get_slot_state(0), SlotState::kStable);
    EXPECT_EQ(other.get_slot_state(0), SlotState::kAbsent);
    EXPECT_EQ(owner.get_replica_keyspace().get_served_counters().key_count, kKeyCount);
    EXPECT_EQ(other.get_replica_keyspace().get_served_counters().key_count, 0);
  }

  MigrationSummary get_latest_migration() {
    return source.get_migrations().list_migrations().at(0);
  }

  static constexpr size_t kKeyCount = 20'000;
  TestCluster cluster{2};
  TestShard& source = cluster.get_shard(0);
  TestShard& target = cluster.get_shard(1);
};

INSTANTIATE_TEST_SUITE_P(SourceOrTarget, TransferUpgradeTest, testing::Values(0, 1));

TEST_P(TransferUpgradeTest, MigrationWaitsForBothShards) {
  set_format_version(kMinPeerFormatVersion);
  cluster.run_step();

  const std::string reply = TestCluster::start_migration(source, make_slots(0, 0), target);
  expect_owner(source, target);
  EXPECT_THAT(reply == "OK" ? get_latest_migration().message : reply, EndsWith(kRefusal));

  set_format_version(kLatestFormatVersion);
  cluster.run_step();
  ASSERT_EQ(TestCluster::start_migration(source, make_slots(0, 0), target), "OK");
  expect_owner(target, source);
}

TEST_P(TransferUpgradeTest, UnapprovedMigrationRollsBack) {
  ASSERT_EQ(TestCluster::start_migration(source, make_slots(0, 0), target), "OK");
  ASSERT_TRUE(
      cluster.run_until([&] { return target.get_keyspace().get_memory_usage().staged_bytes > 0; }));

  set_format_version(kMinPeerFormatVersion);
  cluster.get_shard(GetParam()).fail_over();

  expect_owner(source, target);
  EXPECT_THAT(get_latest_migration().message, EndsWith(kRefusal));
}

TEST_P(TransferUpgradeTest, ApprovedHandoffCompletes) {
  ASSERT_EQ(TestCluster::start_migration(source, make_slots(0, 0), target), "OK");
  ASSERT_TRUE(
      cluster.run_until([&] { return get_latest_migration().state == "failover-granted"; }));

  set_format_version(kMinPeerFormatVersion);

  expect_owner(target, source);
}

TEST(ImportUpgradeTest, OpenImportContinuesAfterTheUpgrade) {
  TestCluster cluster(1);
  TestShard& shard = cluster.get_shard(0);
  const auto begin_import = [&](std::string_view id, size_t slot_index) {
    return describe_result(shard.get_imports().begin_import(
        kClient, id, make_slots(slot_index, slot_index), MergePolicy::kKeepLiveKeys));
  };
  const auto commit_import = [&](uint64_t command_count) {
    return cluster.run_waiting_command(
        [&](auto) { return shard.get_imports().commit_import("open", command_count); });
  };
  const std::string key = make_key(0, "seat");
  ASSERT_EQ(begin_import("open", 0), "OK");
  ASSERT_TRUE(shard.apply_append(kClient, "open", 1, key, "a"));

  shard.format_version = kMinPeerFormatVersion;
  cluster.run_step();
  EXPECT_THAT(begin_import("new", 1), EndsWith(kRefusal));
  EXPECT_THAT(describe_result(shard.apply_append(kClient, "open", 2, key, "b")),
              EndsWith(kRefusal));
  EXPECT_THAT(commit_import(1), EndsWith(kRefusal));

  shard.format_version = kLatestFormatVersion;
  cluster.run_step();
  ASSERT_TRUE(shard.apply_append(kClient, "open", 2, key, "b"));
  ASSERT_EQ(commit_import(2), "OK");
  EXPECT_EQ(shard.find_string(key), "ab");
}

}  // namespace
}  // namespace slotkv::transfer_test
