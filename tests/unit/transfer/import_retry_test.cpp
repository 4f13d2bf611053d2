#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "transfer/control_records.h"
#include "transfer/import_fingerprints.h"
#include "unit/transfer/test_cluster.h"
#include "util/byte_codec.h"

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

TEST_F(ImportRetryTest, HandoffsWithManyFingerprintsRunInTurn) {
  std::vector<ImportFingerprintPage> pages{{make_slots(0, 3), {}}};
  for (size_t index = 0; index < kMiB / 8; ++index) {
    pages[0].fingerprints += format_text("{:08}", index);
  }
  merge_import_fingerprints(shard.get_keyspace(), pages);
  cluster.run_for(10ms);
  shard.max_batch_bytes = 0;
  for (size_t index = 0; index <= 3; ++index) {
    ASSERT_EQ(TestCluster::start_migration(shard, make_slots(index, index), other), "OK");
  }
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(count_import_fingerprints(shard.get_keyspace()), 0);
  EXPECT_LT(shard.max_batch_bytes, 2 * kMiB);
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
  cluster.config.max_import_fingerprint_count = kMaxEndedJobCount + 30;
  commit_imports(kMaxEndedJobCount + 30);
  EXPECT_THAT(cluster.run_import(shard, "new", slots), StartsWith("IMPORTFULL"));

  shard.get_imports().forget_old_imports();
  commit_imports(20);

  EXPECT_EQ(cluster.run_import(shard, "job29", slots), "OK");
  EXPECT_EQ(cluster.run_import(shard, "job30", slots), "ERR import 'job30' is already committed");
}

TEST_F(ImportRetryTest, ListedIdFollowsItsSlotsAfterForget) {
  commit_imports(1);
  shard.get_imports().forget_old_imports();
  EXPECT_THAT(cluster.run_import(other, "job0", slots), EndsWith(refusal));
  ASSERT_EQ(TestCluster::start_migration(shard, slots, cluster.get_shard(2)), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(cluster.run_import(cluster.get_shard(2), "job0", slots), "ERR " + refusal);
}

TEST_F(ImportRetryTest, NewPrimaryRestoresTheFingerprintsThatAnEarlierReleaseHasForgotten) {
  commit_imports(1);
  delete_import_fingerprints(shard.get_keyspace());
  ASSERT_TRUE(cluster.run_until_idle());
  cluster.run_step();
  shard.fail_over();
  ASSERT_EQ(TestCluster::start_migration(shard, slots, other), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(cluster.run_import(other, "job0", slots), "ERR " + refusal);
}

// The shard also owns the slots from kFirstSlot, of which each job has its own scattered set.
class ScatteredImportTest : public ImportRetryTest {
 protected:
  static constexpr size_t kFirstSlot = 100;
  static constexpr size_t kMaxPageBytes = 3 * kMiB;

  ScatteredImportTest() {
    for (size_t index = kFirstSlot; index < kSlotCount; ++index) {
      shard.get_keyspace().set_slot_status(make_slot(index),
                                           {SlotState::kStable, {1}, shard.get_id()});
    }
    cluster.run_step();
  }

  static SlotSet make_job_slots(size_t job_index, size_t range_count) {
    SlotSet job_slots = make_slots(0, 0);
    for (size_t index = 0; index < range_count; ++index) {
      job_slots.insert_slot(make_slot(kFirstSlot + job_index + 2 * index));
    }
    return job_slots;
  }

  static size_t measure_page_bytes(TestShard& owner) {
    size_t byte_count = 0;
    for (const auto& [name, page] : find_records_with_prefix(owner.get_keyspace(), kPagePrefix)) {
      byte_count += name.size() + page.size();
    }
    return byte_count;
  }

  // Stores a page as the release of format version 2 did.
  void store_page(const SlotSet& job_slots, size_t page_index, std::string_view fingerprints) {
    shard.get_keyspace().set_record(
        format_text("{}{}/{}", kPagePrefix, format_slot_set(job_slots), 100'000'000 + page_index),
        fingerprints);
    cluster.run_step();
  }

  static std::string format_unscoped_refusal(std::string_view id) {
    return format_text("ERR import ID '{}' was used for slots that are no longer recorded", id);
  }

  void expect_refusals_after_migration(size_t count) {
    ASSERT_EQ(TestCluster::start_migration(shard, make_slots(0, 0), other), "OK");
    ASSERT_TRUE(cluster.run_until_idle());
    ASSERT_EQ(other.get_slot_state(0), SlotState::kStable);
    for (size_t index = 0; index < count; ++index) {
      const std::string id = format_text("job{}", index);
      ASSERT_THAT(cluster.run_import(other, id, make_slots(0, 0)),
                  testing::AnyOf(format_text("ERR import '{}' is already committed", id),
                                 format_unscoped_refusal(id)));
    }
    EXPECT_LT(measure_page_bytes(shard), kMaxPageBytes);
    EXPECT_LT(measure_page_bytes(other), kMaxPageBytes);
  }

  static constexpr std::string_view kPagePrefix = "transfer/fingerprints/";
};

TEST_F(ScatteredImportTest, SlotSetsOfCommitsAreBoundedAndEveryIdIsStillRefused) {
  constexpr size_t kJobCount = 300;
  for (size_t index = 0; index < kJobCount; ++index) {
    ASSERT_EQ(cluster.run_import(shard, format_text("job{}", index), make_job_slots(index, 4000)),
              "OK");
  }
  EXPECT_LT(measure_page_bytes(shard), 512 * kKiB);
  shard.get_imports().forget_old_imports();
  EXPECT_LT(measure_page_bytes(shard), 512 * kKiB);
  expect_refusals_after_migration(kJobCount);
  EXPECT_EQ(cluster.run_import(other, "job0", make_slots(4, 5)), "OK");
  EXPECT_EQ(cluster.run_import(other, "job299", make_slots(4, 5)),
            format_unscoped_refusal("job299"));
}

TEST_F(ScatteredImportTest, IdsOfShortSlotSetsFollowOnlyTheirSlots) {
  for (size_t index = 0; index < 2000; ++index) {
    ASSERT_EQ(cluster.run_import(shard, format_text("job{}", index), make_job_slots(index, 1)),
              "OK");
  }
  ASSERT_EQ(TestCluster::start_migration(shard, make_slots(1, 1), other), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(cluster.run_import(other, "job1999", make_slots(1, 1)), "OK");
}

TEST_F(ScatteredImportTest, CompactedPagesThatReturnAddNoFingerprints) {
  std::vector<ImportFingerprintPage> pages(200);
  for (size_t index = 0; index < pages.size(); ++index) {
    pages[index] = {make_job_slots(index, 4000), format_text("{:08}", index)};
  }
  for (int handoff_count = 0; handoff_count < 10; ++handoff_count) {
    merge_import_fingerprints(shard.get_keyspace(), pages);
    while (compact_import_fingerprints(shard.get_keyspace(), 256 * kKiB)) {
    }
    cluster.run_step();
  }
  EXPECT_LE(count_import_fingerprints(shard.get_keyspace()), 2 * pages.size());
}

TEST_F(ScatteredImportTest, ShardWithMoreSlotSetsThanFitInOneRecordMigrates) {
  constexpr size_t kJobCount = 2600;
  for (size_t index = 0; index < kJobCount; ++index) {
    const std::string id = format_text("job{}", index);
    ByteBuffer fingerprint;
    append_fixed(fingerprint, uint64_t{XXH3_64bits(id.data(), id.size())});
    store_page(make_job_slots(index, 6800), 0, fingerprint.get_view());
  }
  expect_refusals_after_migration(kJobCount);
}

TEST_F(ScatteredImportTest, MigrationFailsIfTheHashesAloneExceedAHandoff) {
  for (size_t index = 0; index < 33; ++index) {
    store_page(slots, index, std::string(kMiB, 'f'));
  }
  ASSERT_EQ(TestCluster::start_migration(shard, slots, other), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_THAT(shard.get_migrations().list_migrations().front().message,
              EndsWith("run IMPORT FORGET"));
  EXPECT_EQ(shard.get_slot_state(0), SlotState::kStable);
}

TEST_F(ScatteredImportTest, OpenJobIsChargedForItsSlots) {
  shard.memory_limits.import_budget_bytes = kMiB;
  cluster.run_step();
  size_t count = 0;
  while (shard.get_imports().begin_import(ClientId{1}, format_text("job{}", count),
                                          make_job_slots(0, 4000), MergePolicy::kKeepLiveKeys)) {
    ++count;
  }
  EXPECT_GT(count, 0);
  EXPECT_LT(count * 4000 * sizeof(SlotRange), kMiB / 2);
}

}  // namespace
}  // namespace slotkv::transfer_test
