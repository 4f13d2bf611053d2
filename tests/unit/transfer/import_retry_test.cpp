#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer/import_fingerprints.h"
#include "unit/transfer/test_cluster.h"

namespace slotkv::transfer_test {
namespace {

using testing::EndsWith;
using testing::StartsWith;

class ImportRetryTest : public testing::Test {
 protected:
  // Commits `count` imports with new IDs, "job0" first.
  void commit_imports(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      ASSERT_EQ(cluster.run_import(shard, format_text("job{}", job_count++), slots), "OK");
    }
  }

  TestCluster cluster{3};
  TestShard& shard = cluster.get_shard(0);
  TestShard& other = cluster.get_shard(1);
  const SlotSet slots = make_slots(0, 1);
  const std::string key = make_key(0, "imported");
  const std::string refusal = "import 'job0' is already committed";
  size_t job_count = 0;
};

TEST_F(ImportRetryTest, RefusesEveryCommittedIdAfterEvictionAndFailover) {
  commit_imports(3 * kMaxEndedJobCount);
  ASSERT_TRUE(cluster.run_until_idle());
  shard.fail_over();

  for (size_t index = 0; index < job_count; ++index) {
    ASSERT_EQ(cluster.run_import(shard, format_text("job{}", index), slots),
              format_text("ERR import 'job{}' is already committed", index));
  }
  EXPECT_EQ(count_import_fingerprints(shard.get_keyspace()), job_count);
  EXPECT_LT(shard.get_keyspace().get_records().size(), kMaxEndedJobCount + job_count / 100);
}

TEST_F(ImportRetryTest, RefusesRetryOnNewOwnerAndOnShardThatWouldPull) {
  commit_imports(300);
  shard.set_string(key, "sold");
  ASSERT_EQ(TestCluster::start_migration(shard, slots, other), "OK");
  ASSERT_TRUE(cluster.run_until_idle());

  EXPECT_EQ(cluster.run_import(other, "job0", slots), "ERR " + refusal);
  EXPECT_THAT(cluster.run_import(cluster.get_shard(2), "job0", slots), EndsWith(refusal));
  EXPECT_EQ(other.find_string(key), "sold");
  EXPECT_EQ(count_import_fingerprints(shard.get_keyspace()), 0);
  EXPECT_EQ(count_import_fingerprints(other.get_keyspace()), 300);
  EXPECT_EQ(cluster.run_import(other, "job0", make_slots(4, 5)), "OK");
}

TEST_F(ImportRetryTest, RefusesRetryOfEachPartAfterTheSlotsAreDivided) {
  commit_imports(300);
  ASSERT_EQ(TestCluster::start_migration(shard, make_slots(1, 1), other), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(cluster.run_import(shard, "job0", make_slots(0, 0)), "ERR " + refusal);
  EXPECT_EQ(cluster.run_import(other, "job0", make_slots(1, 1)), "ERR " + refusal);
  EXPECT_EQ(count_import_fingerprints(shard.get_keyspace()), 300);

  ASSERT_EQ(TestCluster::start_migration(shard, make_slots(0, 0), other), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(count_import_fingerprints(shard.get_keyspace()), 0);
  EXPECT_EQ(count_import_fingerprints(other.get_keyspace()), 300);
}

TEST_F(ImportRetryTest, RollsBackRetryThatBeganWhileItsSlotsWereArriving) {
  commit_imports(1);
  shard.set_string(key, "sold");
  cluster.packet_filter = make_drop_filter<DecisionNotice>();
  ASSERT_EQ(TestCluster::start_migration(shard, slots, other), "OK");
  cluster.run_for(20ms);
  cluster.packet_filter = {};

  EXPECT_EQ(cluster.run_import(other, "job0", slots), "ERR import 'job0' was aborted: " + refusal);
  EXPECT_EQ(other.find_string(key), "sold");
}

TEST_F(ImportRetryTest, RefusesNewImportsAtLimitUntilOldIdsAreForgotten) {
  cluster.config.max_import_fingerprint_count = kMaxEndedJobCount + 10;
  commit_imports(kMaxEndedJobCount + 10);
  EXPECT_THAT(cluster.run_import(shard, "new", slots), StartsWith("IMPORTFULL"));

  shard.get_imports().forget_old_imports();
  commit_imports(20);

  EXPECT_EQ(cluster.run_import(shard, "job9", slots), "OK");
  EXPECT_EQ(cluster.run_import(shard, "job10", slots), "ERR import 'job10' is already committed");
}

}  // namespace
}  // namespace slotkv::transfer_test
