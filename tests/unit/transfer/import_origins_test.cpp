#include "transfer/import_origins.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/transfer/test_cluster.h"

namespace slotkv::transfer_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Returns "name sequence slots populated_slots" for each origin, with "?" as the last field of an
// uncertain one.
std::vector<std::string> describe_origins(const Keyspace& keyspace) {
  std::vector<std::string> lines;
  for (const SlotOrigin& entry : read_import_origins(keyspace)) {
    lines.push_back(format_text("{} {} {} {}", entry.origin.name, entry.origin.sequence,
                                format_slot_set(entry.slots),
                                entry.is_uncertain ? "?" : format_slot_set(entry.populated_slots)));
  }
  return lines;
}

class ImportOriginsTest : public testing::Test {
 protected:
  // Imports one key into the first of `slots`.
  std::string run_import(TestShard& target, const SlotSet& slots, const ImportOrigin& origin,
                         MergePolicy policy = MergePolicy::kKeepLiveKeys,
                         std::optional<uint64_t> digest = std::nullopt) {
    const std::string id = format_text("job{}", job_count++);
    const ClientId client_id{1};
    EXPECT_TRUE(target.get_imports().begin_import(client_id, id, slots, policy));
    EXPECT_TRUE(target.apply_append(client_id, id, 1,
                                    make_key(slots.ranges.front().first.value, "imported"), id));
    return cluster.run_waiting_command(
        [&](auto) { return target.get_imports().commit_import(id, 1, origin, digest); });
  }

  TestCluster cluster{2};
  TestShard& shard = cluster.get_shard(0);
  TestShard& other = cluster.get_shard(1);
  size_t job_count = 0;
};

TEST_F(ImportOriginsTest, LaterRunReplacesTheOriginOfItsOwnSlotsOnly) {
  ASSERT_EQ(run_import(shard, make_slots(0, 1), {"tour", 1}), "OK");
  ASSERT_EQ(run_import(shard, make_slots(2, 3), {"tour", 1}), "OK");
  ASSERT_EQ(run_import(shard, make_slots(0, 3), {"other", 1}), "OK");
  ASSERT_EQ(run_import(shard, make_slots(2, 2), {"tour", 2}), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  shard.fail_over();

  EXPECT_THAT(describe_origins(shard.get_keyspace()),
              ElementsAre("tour 1 0-1,3 0", "other 1 0-3 0", "tour 2 2 2"));
}

TEST_F(ImportOriginsTest, SupersededRunPublishesNothing) {
  ASSERT_EQ(run_import(shard, make_slots(1, 1), {"tour", 2}), "OK");

  for (const uint64_t sequence : {1, 2}) {
    EXPECT_THAT(run_import(shard, make_slots(0, 1), {"tour", sequence}),
                HasSubstr("another run has finished slots 1 "));
  }
  EXPECT_EQ(shard.find_string(make_key(0, "imported")), std::nullopt);
}

TEST_F(ImportOriginsTest, OriginMovesWithItsSlot) {
  ASSERT_EQ(run_import(shard, make_slots(0, 3), {"tour", 1}), "OK");
  ASSERT_EQ(TestCluster::start_migration(shard, make_slots(0, 0), other), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  ASSERT_EQ(run_import(other, make_slots(1, 1), {"pull", 1}), "OK");
  ASSERT_TRUE(cluster.run_until_idle());

  EXPECT_THAT(describe_origins(shard.get_replica_keyspace()), ElementsAre("tour 1 2-3 "));
  EXPECT_THAT(describe_origins(other.get_replica_keyspace()),
              ElementsAre("tour 1 0-1 0", "pull 1 1 1"));
}

TEST_F(ImportOriginsTest, OriginsAreDeletedWithAllKeys) {
  ASSERT_EQ(run_import(shard, make_slots(0, 3), {"tour", 1}), "OK");

  KeyWriter(shard.get_keyspace(), shard.get_shard_time()).delete_all_keys();
  ASSERT_TRUE(cluster.run_until_idle());

  EXPECT_THAT(describe_origins(shard.get_replica_keyspace()), IsEmpty());
}

TEST_F(ImportOriginsTest, OneSharedAliasSupersedesARun) {
  ASSERT_EQ(run_import(shard, make_slots(0, 0), {"b c", 1}), "OK");

  EXPECT_THAT(run_import(shard, make_slots(0, 0), {"a c", 1}), HasSubstr("another run"));
  EXPECT_EQ(run_import(shard, make_slots(0, 0), {"a bc", 1}), "OK");
}

TEST_F(ImportOriginsTest, SupersededRunPullsNothing) {
  ASSERT_EQ(run_import(shard, make_slots(1, 1), {"tour", 1}), "OK");

  EXPECT_THAT(run_import(other, make_slots(0, 1), {"tour", 1}),
              HasSubstr("another run has finished slots 1 "));
  EXPECT_EQ(shard.get_slot_state(1), SlotState::kStable);
  EXPECT_EQ(run_import(other, make_slots(0, 1), {"tour", 2}), "OK");
}

TEST_F(ImportOriginsTest, CommitNeedsThePresentDigestOfItsSlots) {
  const SlotSet slots = make_slots(0, 1);
  const auto run_replace = [&](TestShard& target, uint64_t digest) {
    return run_import(target, slots, {"late", 1}, MergePolicy::kReplaceLiveKeys, digest);
  };
  const uint64_t stale_digest = shard.get_imports().compute_digest(slots);
  ASSERT_EQ(run_import(shard, make_slots(1, 1), {"tour", 1}), "OK");
  const uint64_t digest = shard.get_imports().compute_digest(slots);
  ASSERT_EQ(run_import(shard, make_slots(2, 2), {"tour", 1}), "OK");

  for (TestShard* target : {&shard, &other}) {
    EXPECT_THAT(run_replace(*target, stale_digest), HasSubstr("have changed"));
  }

  EXPECT_EQ(shard.get_slot_state(0), SlotState::kStable);
  EXPECT_EQ(shard.find_string(make_key(0, "imported")), std::nullopt);
  EXPECT_EQ(run_replace(other, digest), "OK");
}

TEST_F(ImportOriginsTest, DigestCoversCommitsWhoseOriginsHaveExceededTheLimit) {
  const uint64_t digest = shard.get_imports().compute_digest(make_slots(0, 0));
  for (size_t index = 0; index < 300; ++index) {
    const size_t slot = index == 0 ? 0 : 1;
    ASSERT_EQ(run_import(shard, make_slots(slot, slot), {format_text("{:04000}", index), 1}), "OK");
    ASSERT_NE(shard.get_imports().compute_digest(make_slots(0, 0)), digest);
  }
}

TEST_F(ImportOriginsTest, ReplaceMakesOnlyOriginsWithKeysInItsSlotsUncertain) {
  ASSERT_EQ(run_import(shard, make_slots(0, 3), {"first", 1}), "OK");
  ASSERT_EQ(run_import(shard, make_slots(1, 3), {"second", 1}), "OK");

  ASSERT_EQ(run_import(shard, make_slots(0, 1), {"third", 1}, MergePolicy::kReplaceLiveKeys), "OK");

  EXPECT_THAT(describe_origins(shard.get_keyspace()),
              ElementsAre("first 1 2-3 ", "second 1 1-3 1", "first 1 0-1 ?", "third 1 0-1 0"));
  EXPECT_THAT(run_import(shard, make_slots(0, 0), {"first", 1}), HasSubstr("another run"));
}

TEST_F(ImportOriginsTest, OldestOriginsBecomeUncertain) {
  const std::string value(kMaxOriginValueBytes, 'v');
  for (size_t index = 0; index < 5; ++index) {
    const SlotSet slots = make_slots(index % 4, index % 4);
    ASSERT_EQ(run_import(shard, slots, {std::to_string(index), 1, value}), "OK");
  }

  EXPECT_THAT(describe_origins(shard.get_keyspace()),
              ElementsAre("0 1 0 ?", "1 1 1 ?", "2 1 2 2", "3 1 3 3", "4 1 0 0"));
  EXPECT_THAT(run_import(shard, make_slots(0, 0), {"large", 1, value + "v"}),
              HasSubstr("at most 65536 bytes"));
}

TEST_F(ImportOriginsTest, MigratedOriginsDoNotMakeANewerOneUncertain) {
  const std::string value(kMaxOriginValueBytes, 'v');
  ASSERT_EQ(TestCluster::start_migration(shard, make_slots(1, 1), other), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  for (const uint64_t sequence : {1, 2, 3}) {
    ASSERT_EQ(run_import(shard, make_slots(0, 0), {std::to_string(sequence), sequence, value}),
              "OK");
  }
  ASSERT_EQ(run_import(other, make_slots(1, 1), {"4", 4, value}), "OK");

  ASSERT_EQ(TestCluster::start_migration(shard, make_slots(0, 0), other), "OK");
  ASSERT_TRUE(cluster.run_until_idle());

  EXPECT_THAT(describe_origins(other.get_keyspace()),
              ElementsAre("4 4 1 1", "1 1 0 ?", "2 2 0 0", "3 3 0 0"));
}

TEST_F(ImportOriginsTest, BoundedRecordLosesAnAliasOnlyToTheEmptyName) {
  const auto make_alias = [](size_t index) { return format_text("{:01000}", index); };
  const auto has_empty_name = [&] {
    return std::ranges::any_of(read_import_origins(shard.get_keyspace()),
                               [](const SlotOrigin& entry) { return entry.origin.name.empty(); });
  };
  size_t origin_count = 0;
  // Merging removes the repetitions of an alias, so the first merges keep all names.
  for (; origin_count < 1000 && !has_empty_name(); ++origin_count) {
    if (origin_count > 0) {
      ASSERT_THAT(run_import(shard, make_slots(0, 0), {make_alias(0), 1}),
                  HasSubstr("another run"));
    }
    const std::string name = format_text("{0} {0} {0}", make_alias(origin_count));
    ASSERT_EQ(run_import(shard, make_slots(0, 0), {name, 1}), "OK");
    ASSERT_LE(shard.get_keyspace().get_records().find(kKeyOriginsRecordName)->second.size(),
              2 * kMaxOriginClassBytes + kKiB);
  }
  EXPECT_GT(origin_count, (kMaxOriginClassBytes / 3 + kMaxMergedOriginNameBytes) / 1024);
  ASSERT_TRUE(has_empty_name());

  shard.get_imports().forget_old_imports();

  EXPECT_FALSE(has_empty_name());
  EXPECT_THAT(run_import(shard, make_slots(0, 0), {make_alias(origin_count - 1), 1}),
              HasSubstr("another run"));
}

}  // namespace
}  // namespace slotkv::transfer_test
