#include "transfer/slot_imports.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/transfer/test_cluster.h"
#include "util/serialization.h"

namespace slotkv::transfer_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr ClientId kClient{1};

class SlotImportsTest : public testing::Test {
 protected:
  static std::vector<std::string> describe_runs(TestShard& owner, const SlotSet& slots) {
    std::vector<std::string> lines;
    for (const SlotRun& run : owner.get_imports().read_records(slots).runs) {
      lines.push_back(format_text("{} {} {}", run.run_id, run.is_done ? "done" : "claimed",
                                  format_slot_set(run.slots)));
    }
    return lines;
  }

  static uint64_t read_digest(TestShard& owner, const SlotSet& slots) {
    return compute_slot_imports_digest(owner.get_imports().read_records(slots), slots);
  }

  static std::string claim_slots(TestShard& owner, const SlotSet& slots,
                                 const std::vector<uint64_t>& run_ids) {
    std::vector<SlotRun> runs;
    runs.reserve(run_ids.size());
    for (const uint64_t run_id : run_ids) {
      runs.push_back({run_id, /*is_done=*/false, "claim", slots});
    }
    return describe_result(
        owner.get_imports().replace_runs(slots, read_digest(owner, slots), runs));
  }

  // Stages one key in the first of `slots`.
  std::string begin_job(TestShard& target, const SlotSet& slots) {
    std::string id = format_text("job{}", job_count++);
    EXPECT_TRUE(target.get_imports().begin_import(kClient, id, slots, MergePolicy::kKeepLiveKeys,
                                                  /*refuses_conflicts=*/true));
    EXPECT_TRUE(
        target.apply_append(kClient, id, 1, make_key(slots.ranges.front().first.value, id), id));
    return id;
  }

  std::string run_import(TestShard& target, const SlotSet& slots, uint64_t run_id) {
    const std::string id = begin_job(target, slots);
    return cluster.run_waiting_command([&](auto) {
      return target.get_imports().commit_import(id, 1,
                                                {{run_id, /*is_done=*/true, "result", slots}});
    });
  }

  TestCluster cluster{2};
  TestShard& shard = cluster.get_shard(0);
  TestShard& other = cluster.get_shard(1);
  size_t job_count = 0;
};

TEST_F(SlotImportsTest, EachClaimPublishesOnce) {
  ASSERT_EQ(claim_slots(shard, make_slots(0, 2), {7, 8}), "OK");
  EXPECT_EQ(run_import(shard, make_slots(0, 1), 7), "OK");
  EXPECT_EQ(run_import(shard, make_slots(0, 2), 8), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  shard.fail_over();

  EXPECT_THAT(run_import(shard, make_slots(1, 3), 7), HasSubstr("run 7 has no claim on slots 1,3"));
  EXPECT_EQ(shard.find_string(make_key(1, "job2")), std::nullopt);
  EXPECT_THAT(describe_runs(shard, make_slots(0, 3)),
              ElementsAre("7 claimed 2", "7 done 0-1", "8 done 0-2"));
  EXPECT_EQ(shard.get_imports().read_records(make_slots(0, 3)).imported_slots, make_slots(0, 0));
}

TEST_F(SlotImportsTest, ReplacementNeedsTheOwnerAndThePresentDigest) {
  const SlotSet slots = make_slots(0, 1);
  const uint64_t digest = read_digest(shard, slots);
  ASSERT_EQ(claim_slots(shard, make_slots(2, 2), {6}), "OK");
  EXPECT_EQ(read_digest(shard, slots), digest);
  ASSERT_EQ(claim_slots(shard, make_slots(1, 1), {7}), "OK");

  EXPECT_THAT(describe_result(shard.get_imports().replace_runs(slots, digest, {})),
              StartsWith("TRYAGAIN"));
  EXPECT_THAT(claim_slots(other, slots, {8}), StartsWith("TRYAGAIN"));
  EXPECT_THAT(describe_runs(shard, slots), ElementsAre("7 claimed 1"));
}

TEST_F(SlotImportsTest, RejectsInvalidRuns) {
  const SlotSet slots = make_slots(0, 1);
  const auto store_run = [&](const SlotRun& run) {
    return describe_result(
        shard.get_imports().replace_runs(slots, read_digest(shard, slots), {run}));
  };
  EXPECT_THAT(store_run({1, false, "", make_slots(1, 2)}), HasSubstr("must be among slots 0-1"));
  EXPECT_THAT(store_run({1, false, std::string(kMaxRunValueBytes + 1, 'x'), slots}),
              HasSubstr("at most 256 bytes"));
  EXPECT_THAT(claim_slots(shard, slots, std::vector<uint64_t>(kMaxSlotRunCount + 1, 1)),
              HasSubstr("more than 32 runs"));
  EXPECT_THAT(describe_result(shard.get_imports().commit_import(begin_job(shard, slots), 1,
                                                                {{1, true, "", make_slots(0, 0)}})),
              HasSubstr("each slot"));
  EXPECT_THAT(describe_runs(shard, slots), IsEmpty());
}

TEST_F(SlotImportsTest, RecordMovesWithItsSlot) {
  ASSERT_EQ(claim_slots(shard, make_slots(0, 3), {7}), "OK");
  ASSERT_EQ(run_import(shard, make_slots(0, 0), 7), "OK");
  ASSERT_EQ(TestCluster::start_migration(shard, make_slots(0, 1), other), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_THAT(run_import(other, make_slots(2, 2), 8), HasSubstr("run 8 has no claim on slots 2"));
  ASSERT_EQ(run_import(other, make_slots(2, 2), 7), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  other.fail_over();

  EXPECT_THAT(describe_runs(shard, make_slots(0, 3)), ElementsAre("7 claimed 3"));
  EXPECT_THAT(describe_runs(other, make_slots(0, 7)), ElementsAre("7 claimed 1", "7 done 0,2"));
}

TEST_F(SlotImportsTest, ClaimCannotChangeDuringAPull) {
  const SlotSet slots = make_slots(0, 0);
  ASSERT_EQ(claim_slots(shard, slots, {7}), "OK");
  cluster.packet_filter = make_drop_filter<MigrationData>();
  ASSERT_TRUE(
      other.get_imports().commit_import(begin_job(other, slots), 1, {{7, true, "", slots}}));
  cluster.run_for(100ms);

  EXPECT_THAT(claim_slots(shard, slots, {8}), StartsWith("TRYAGAIN"));
}

TEST_F(SlotImportsTest, RecordsAreDeletedWithAllKeys) {
  ASSERT_EQ(claim_slots(shard, make_slots(0, 3), {7}), "OK");
  ASSERT_EQ(run_import(shard, make_slots(0, 1), 7), "OK");

  KeyWriter(shard.get_keyspace(), shard.get_shard_time()).delete_all_keys();

  EXPECT_EQ(shard.get_imports().read_records(make_slots(0, 3)), SlotImports{});
}

TEST_F(SlotImportsTest, OriginsAndCommitsOfEarlierFormatsBecomeTheLegacyRun) {
  ASSERT_EQ(cluster.run_import(shard, "old", make_slots(1, 1)), "OK");
  shard.get_keyspace().delete_record(kSlotImportsRecordName);
  shard.get_keyspace().set_record(
      kKeyOriginsRecordName, encode_value(std::vector<SlotOrigin>{{.slots = make_slots(2, 2)}}));

  ASSERT_EQ(cluster.run_import(shard, "new", make_slots(0, 3)), "OK");

  EXPECT_THAT(describe_runs(shard, make_slots(0, 3)), ElementsAre("0 done 1-2"));
  EXPECT_FALSE(shard.get_keyspace().get_records().contains(kKeyOriginsRecordName));
}

TEST_F(SlotImportsTest, AllSlotsAreLegacyIfAnEarlierFormatMayHaveLostACommit) {
  for (size_t index = 0; index < kMaxEndedJobCount; ++index) {
    ASSERT_TRUE(shard.get_imports().abort_import(begin_job(shard, make_slots(0, 0))));
    cluster.run_step();
  }
  ASSERT_EQ(TestCluster::start_migration(shard, make_slots(3, 3), other), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_THAT(describe_runs(shard, make_slots(0, 2)), IsEmpty());
  EXPECT_THAT(describe_runs(other, make_slots(3, 7)), IsEmpty());

  shard.get_keyspace().delete_record(kSlotImportsRecordName);
  other.get_keyspace().delete_record(kSlotImportsRecordName);

  EXPECT_THAT(describe_runs(shard, make_slots(0, 2)), ElementsAre("0 done 0-2"));
  EXPECT_THAT(describe_runs(other, make_slots(3, 7)), ElementsAre("0 done 3-7"));
}

TEST_F(SlotImportsTest, PreparedCommitFindsAConflict) {
  cluster.config.max_unprepared_key_count = 0;
  shard.set_string(make_key(0, "unrelated"), "live");
  for (const bool has_conflict : {false, true}) {
    const std::string id = begin_job(shard, make_slots(0, 0));
    if (has_conflict) {
      shard.set_string(make_key(0, id), "live");
    }
    const std::string result =
        cluster.run_waiting_command([&](auto) { return shard.get_imports().commit_import(id, 1); });
    EXPECT_THAT(result, HasSubstr(has_conflict ? "1 of its keys already exist" : "OK"));
  }
}

}  // namespace
}  // namespace slotkv::transfer_test
