#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/transfer/test_cluster.h"

namespace slotkv::transfer_test {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr ClientId kClient{1};

class ImportTest : public testing::Test {
 protected:
  std::string begin_import(std::string_view id, size_t first, size_t last,
                           MergePolicy policy = MergePolicy::kKeepLiveKeys) {
    return describe_result(
        shard.get_imports().begin_import(kClient, id, make_slots(first, last), policy));
  }

  std::string apply_append(std::string_view id, uint64_t sequence, std::string_view key,
                           std::string_view value) {
    return describe_result(shard.apply_append(kClient, id, sequence, key, value));
  }

  // Stages 1000-byte values in `slot_index` until one is refused, and returns the last sequence.
  uint64_t stage_values(std::string_view id, size_t slot_index, uint64_t max_sequence = 10'000) {
    uint64_t sequence = get_summary(id).command_count;
    while (sequence < max_sequence &&
           apply_append(id, sequence + 1, make_key(slot_index, format_text("{}{}", id, sequence)),
                        std::string(1000, 'v')) == "OK") {
      ++sequence;
    }
    return sequence;
  }

  // Stages a hash as command 1, and runs until one of its two fields has expired.
  void stage_expired_field(std::string_view id, size_t slot_index) {
    const std::string name = make_key(slot_index, "staged");
    const SlotKey key = shard.get_keyspace().get_hasher().make_key(name);
    const auto write_hash = [&](KeyWriter& writer, UnixTime now, Random&) {
      writer.set_hash_field(key, "owner", "cart");
      writer.set_hash_field(key, "seat", "held", now + 1ms);
      return Status{};
    };
    ASSERT_TRUE(
        shard.get_imports().apply_command(kClient, {id, "source", 1, {&key, 1}, write_hash}));
    cluster.run_for(2ms);
  }

  std::string commit_import(std::string_view id, uint64_t command_count) {
    return cluster.run_waiting_command(
        [&](auto) { return shard.get_imports().commit_import(id, command_count); });
  }

  ImportSummary get_summary(std::string_view id) {
    return *shard.get_imports().describe_import(id);
  }

  // Returns the time until import `id` is no longer open.
  Duration run_until_closed(std::string_view id) {
    const MonotonicTime start_time = cluster.get_time();
    EXPECT_TRUE(cluster.run_until([&] { return get_summary(id).state != "open"; }));
    return cluster.get_time() - start_time;
  }

  static Status start_migration(TestShard& source, size_t first, size_t last, TestShard& target) {
    const MigrationRequest request{make_slots(first, last), target.get_id()};
    return source.get_migrations().start_migrations({&request, 1});
  }

  TestCluster cluster{3};
  TestShard& shard = cluster.get_shard(0);
  TestShard& other = cluster.get_shard(1);
  const std::string owned_key = make_key(0, "key");
  const std::string foreign_key = make_key(4, "key");
};

TEST_F(ImportTest, LargeMergeIsPreparedOnEachMemberAndStaysAtomicThroughFailover) {
  cluster.config.max_unprepared_key_count = 100;
  cluster.config.prepared_keys_per_iteration = 10;
  for (size_t index = 250; index < 750; ++index) {
    shard.set_string(make_key(0, format_text("job{}", index)), "live");
  }
  ASSERT_EQ(begin_import("job", 0, 1), "OK");
  ASSERT_EQ(stage_values("job", 0, 500), 500);
  ASSERT_EQ(describe_result(shard.get_imports().commit_import("job", 500)), "OK");
  cluster.run_for(50ms);
  for (const Keyspace* keyspace : {&shard.get_keyspace(), &shard.get_replica_keyspace()}) {
    EXPECT_EQ(keyspace->get_served_counters().key_count, 500);
    EXPECT_GT(keyspace->get_memory_usage().dropped_served_bytes, 0);
  }

  shard.fail_over();
  shard.set_string(make_key(0, "job0"), "late");
  shard.delete_key(make_key(0, "job250"));
  ASSERT_EQ(commit_import("job", 500), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(shard.get_keyspace().get_served_counters().key_count, 750);
  EXPECT_EQ(shard.find_string(make_key(0, "job0")), "late");
  EXPECT_EQ(shard.find_string(make_key(0, "job250")), std::string(1000, 'v'));
  EXPECT_EQ(shard.find_string(make_key(0, "job251")), "live");
  EXPECT_EQ(shard.get_keyspace().compute_digest(), shard.get_replica_keyspace().compute_digest());
}

TEST_F(ImportTest, MergeWithPulledSlotsIsPreparedOnEachMemberBeforeEachCopy) {
  cluster.config.max_unprepared_key_count = 100;
  cluster.config.prepared_keys_per_iteration = 10;
  for (size_t index = 250; index < 750; ++index) {
    other.set_string(make_key(4, format_text("job{}", index)), "live");
  }
  ASSERT_EQ(begin_import("job", 4, 5), "OK");
  ASSERT_EQ(stage_values("job", 4, 500), 500);
  ASSERT_EQ(describe_result(shard.get_imports().commit_import("job", 500)), "OK");
  const uint64_t import_bytes = shard.get_keyspace().get_memory_usage().staged_bytes;
  const auto has_copied_keys = [&] {
    return shard.get_keyspace().get_memory_usage().staged_bytes > import_bytes;
  };
  for (const bool should_fail_over : {true, false}) {
    ASSERT_TRUE(cluster.run_until(has_copied_keys));
    for (const Keyspace* keyspace : {&shard.get_keyspace(), &shard.get_replica_keyspace()}) {
      EXPECT_GT(keyspace->get_memory_usage().dropped_served_bytes, 500 * sizeof(void*));
    }
    if (should_fail_over) {
      other.fail_over();
      ASSERT_TRUE(cluster.run_until(std::not_fn(has_copied_keys)));
    }
  }

  ASSERT_EQ(commit_import("job", 500), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(shard.get_keyspace().get_served_counters().key_count, 750);
  EXPECT_EQ(shard.find_string(make_key(4, "job249")), std::string(1000, 'v'));
  EXPECT_EQ(shard.find_string(make_key(4, "job250")), "live");
  EXPECT_EQ(shard.get_keyspace().compute_digest(), shard.get_replica_keyspace().compute_digest());
}

// The parameters are the first of two slots, the live keys in each, and max_unprepared_key_count.
class ImportConflictTest : public ImportTest,
                           public testing::WithParamInterface<std::tuple<size_t, size_t, size_t>> {
};

INSTANTIATE_TEST_SUITE_P(MergePaths, ImportConflictTest,
                         testing::Combine(testing::Values(0, 4), testing::Values(30, 200),
                                          testing::Values(1, 100'000)));

TEST_P(ImportConflictTest, EveryMemberReportsTheKeysThatLostToLiveKeys) {
  const auto [first_slot, live_key_count, max_unprepared_key_count] = GetParam();
  cluster.config.max_unprepared_key_count = max_unprepared_key_count;
  TestShard& owner = first_slot == 0 ? shard : other;
  ASSERT_EQ(begin_import("job", first_slot, first_slot + 1), "OK");
  uint64_t sequence = 0;
  std::vector<std::string> conflicting_keys;
  for (const size_t slot : {first_slot, first_slot + 1}) {
    for (size_t index = 0; index < live_key_count; ++index) {
      owner.set_string(make_key(slot, format_text("live{}", index)), "live");
    }
    for (size_t index = 0; index < 100; ++index) {
      const std::string key =
          make_key(slot, format_text("{}{}", index < 7 ? "live" : "new", index));
      ASSERT_EQ(apply_append("job", ++sequence, key, "imported"), "OK");
      if (index < 7) {
        conflicting_keys.push_back(key);
      } else if (index < 70) {
        owner.set_string(key, "expired", owner.get_shard_time() + 1ms);
      }
    }
  }
  cluster.run_for(2ms);
  ASSERT_EQ(commit_import("job", sequence), "OK");
  ASSERT_TRUE(cluster.run_until_idle());

  const MergeConflicts conflicts = get_summary("job").conflicts.value();
  EXPECT_EQ(conflicts.key_count, 14);
  EXPECT_EQ(conflicts.samples.size(), 10);
  EXPECT_THAT(conflicts.samples, testing::IsSubsetOf(conflicting_keys));
  shard.fail_over();
  EXPECT_EQ(get_summary("job").conflicts.value().key_count, 14);
  EXPECT_EQ(get_summary("job").conflicts.value().samples, conflicts.samples);
}

TEST_P(ImportConflictTest, ExpiredImportedKeyReplacesNoLiveKey) {
  const auto [slot, live_key_count, max_unprepared_key_count] = GetParam();
  cluster.config.max_unprepared_key_count = max_unprepared_key_count;
  ASSERT_EQ(begin_import("job", slot, slot, MergePolicy::kReplaceLiveKeys), "OK");
  for (size_t index = 0; index < live_key_count; ++index) {
    (slot == 0 ? shard : other).set_string(make_key(slot, std::to_string(index)), "live");
  }
  for (size_t index = 0; index < 100; ++index) {
    const std::string name = make_key(slot, std::to_string(index));
    const SlotKey key = shard.get_keyspace().get_hasher().make_key(name);
    const auto write_hold = [&](KeyWriter& writer, UnixTime now, Random&) {
      writer.set_string(key, "imported", now + (index % 2 == 0 ? 1ms : 600'000ms));
      return Status{};
    };
    ASSERT_TRUE(shard.get_imports().apply_command(
        kClient, {"job", "source", index + 1, {&key, 1}, write_hold}));
  }
  cluster.run_for(2ms);
  ASSERT_EQ(commit_import("job", 100), "OK");
  ASSERT_TRUE(cluster.run_until_idle());

  for (size_t index = 0; index < 100; ++index) {
    EXPECT_EQ(shard.find_string(make_key(slot, std::to_string(index))).value_or("absent"),
              index % 2 == 1 ? "imported" : (index < live_key_count ? "live" : "absent"));
  }
  EXPECT_EQ(shard.get_keyspace().compute_digest(), shard.get_replica_keyspace().compute_digest());
}

TEST_F(ImportTest, PullDeletesExpiredReplacementsInSeveralEntries) {
  constexpr size_t kKeyCount = 2400;  // Their names exceed half of kMaxUnitEffectBytes.
  for (TestShard* member : {&shard, &other}) {
    member->memory_limits = {.max_memory_bytes = 4 * kGiB, .import_budget_bytes = kGiB};
  }
  cluster.run_step();
  const auto make_name = [](size_t index) { return make_key(4, format_text("{:060000}", index)); };
  ASSERT_EQ(begin_import("job", 4, 4, MergePolicy::kReplaceLiveKeys), "OK");
  for (size_t index = 0; index < kKeyCount; ++index) {
    const std::string name = make_name(index);
    other.set_string(name, "live");
    const SlotKey key = shard.get_keyspace().get_hasher().make_key(name);
    const auto write_hold = [&](KeyWriter& writer, UnixTime now, Random&) {
      writer.set_string(key, "imported", now + 1ms);
      return Status{};
    };
    ASSERT_TRUE(shard.get_imports().apply_command(
        kClient, {"job", "source", index + 1, {&key, 1}, write_hold}));
    cluster.run_step();
  }

  ASSERT_EQ(commit_import("job", kKeyCount), "OK");
  ASSERT_TRUE(cluster.run_until_idle());

  EXPECT_LT(shard.max_batch_bytes, kMaxUnitEffectBytes / 2);
  for (size_t index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(shard.find_string(make_name(index)), "live");
  }
  EXPECT_EQ(shard.get_keyspace().compute_digest(), shard.get_replica_keyspace().compute_digest());
}

TEST_F(ImportTest, PublicationSuppressesNoExpiryOfABacklogThatExceedsItsEntry) {
  constexpr size_t kKeyCount = 5000;
  Keyspace keyspace(/*hash_seed=*/1);
  keyspace.set_slot_status(make_slot(0), {SlotState::kStable});
  keyspace.set_event_classes(kExpiredEvents);
  KeyWriter writer(keyspace, make_unix_time(1));
  for (size_t index = 0; index < kKeyCount; ++index) {
    const std::string name = make_key(0, format_text("{:020000}", index));
    writer.set_string(keyspace.get_hasher().make_key(name), "cart", make_unix_time(2));
  }
  keyspace.seal_batch();

  keyspace.suppress_staged_expiries(make_slots(0, 0), make_unix_time(3), /*stores_times=*/true);
  while (keyspace.reclaim_expired_keys(make_unix_time(3), kKeyCount)) {
  }

  size_t event_count = 0;
  Effect effect;
  for (ByteReader reader(keyspace.get_open_effects()); decode_effect(reader, effect);) {
    event_count += effect.kind == EffectKind::kKeyEvent ? 1 : 0;
  }
  EXPECT_EQ(event_count, kKeyCount);
}

TEST_F(ImportTest, TruncatesConflictSamplesAndCountsNoReplacedKey) {
  const std::string key = make_key(0, std::string(1000, 'k'));
  shard.set_string(key, "live");
  ASSERT_EQ(begin_import("keep", 0, 0), "OK");
  ASSERT_EQ(begin_import("replace", 0, 0, MergePolicy::kReplaceLiveKeys), "OK");
  for (const std::string_view id : {"keep", "replace"}) {
    ASSERT_EQ(apply_append(id, 1, key, "imported"), "OK");
    ASSERT_EQ(commit_import(id, 1), "OK");
  }

  EXPECT_THAT(get_summary("keep").conflicts.value().samples,
              testing::ElementsAre(key.substr(0, 256)));
  EXPECT_EQ(get_summary("replace").conflicts.value().key_count, 0);
}

TEST_F(ImportTest, PublishesKeysOnlyAtCommitWithExactCount) {
  ASSERT_EQ(begin_import("job", 0, 1), "OK");
  ASSERT_EQ(apply_append("job", 1, owned_key, "value"), "OK");
  EXPECT_EQ(commit_import("job", 2),
            "ERR import 'job' has applied 1 commands, but command_count is 2");
  cluster.run_for(2ms);
  EXPECT_EQ(shard.find_string(owned_key), std::nullopt);
  EXPECT_EQ(shard.get_replica_transfers().get_import_gauges().importing_slots, 2);
  EXPECT_FALSE(shard.get_transfers().find_move(Slot{0}));

  EXPECT_EQ(commit_import("job", 1), "OK");
  EXPECT_EQ(shard.find_string(owned_key), "value");
  EXPECT_EQ(commit_import("job", 1), "OK");
  EXPECT_EQ(begin_import("job", 0, 1), "ERR import 'job' is already committed");
  EXPECT_EQ(describe_result(shard.get_imports().abort_import("job")),
            "ERR import 'job' is already committed");
  EXPECT_TRUE(cluster.run_until_idle());
}

TEST_F(ImportTest, LiveKeyWinsUnlessReplaceIsGiven) {
  shard.set_string(owned_key, "live");
  ASSERT_EQ(begin_import("keep", 0, 0), "OK");
  ASSERT_EQ(apply_append("keep", 1, owned_key, "imported"), "OK");
  ASSERT_EQ(commit_import("keep", 1), "OK");
  EXPECT_EQ(shard.find_string(owned_key), "live");

  ASSERT_EQ(begin_import("replace", 0, 0, MergePolicy::kReplaceLiveKeys), "OK");
  ASSERT_EQ(apply_append("replace", 1, owned_key, "imported"), "OK");
  ASSERT_EQ(commit_import("replace", 1), "OK");
  EXPECT_EQ(shard.find_string(owned_key), "imported");
}

TEST_F(ImportTest, AppliesEachSequenceNumberOnceAcrossFailover) {
  ASSERT_EQ(begin_import("job", 0, 0), "OK");
  ASSERT_EQ(apply_append("job", 1, owned_key, "a"), "OK");
  ASSERT_EQ(apply_append("job", 1, owned_key, "a"), "OK");
  cluster.run_step();
  ASSERT_EQ(apply_append("job", 2, owned_key, "b"), "OK");
  shard.fail_over();

  EXPECT_EQ(apply_append("job", 3, owned_key, "c"),
            "ERR sequence gap for source 'source': expected 2, received 3");
  EXPECT_EQ(apply_append("job", 1, owned_key, "a"), "OK");
  EXPECT_EQ(apply_append("job", 2, owned_key, "b"), "OK");
  EXPECT_TRUE(shard.apply_append(kClient, "job", 1, owned_key, "c", "second source"));
  ASSERT_EQ(commit_import("job", 3), "OK");
  EXPECT_EQ(shard.find_string(owned_key), "abc");
}

TEST_F(ImportTest, AbortedJobsDoNotEvictCommittedJob) {
  ASSERT_EQ(begin_import("job", 0, 0), "OK");
  ASSERT_EQ(commit_import("job", 0), "OK");
  for (size_t index = 0; index <= kMaxEndedJobCount; ++index) {
    ASSERT_EQ(begin_import(std::to_string(index), 0, 0), "OK");
    ASSERT_TRUE(shard.get_imports().abort_import(std::to_string(index)));
    cluster.run_step();
  }

  EXPECT_EQ(shard.get_imports().list_imports().size(), kMaxEndedJobCount + 1);
  EXPECT_EQ(commit_import("job", 0), "OK");
  EXPECT_EQ(begin_import("job", 0, 0), "ERR import 'job' is already committed");
}

TEST_F(ImportTest, CommitOfEvictedJobHasUnknownOutcome) {
  EXPECT_EQ(commit_import("0", 0), "ERR unknown import '0'");
  for (size_t index = 0; index <= kMaxEndedJobCount; ++index) {
    ASSERT_EQ(begin_import(std::to_string(index), 0, 0), "OK");
    ASSERT_EQ(commit_import(std::to_string(index), 0), "OK");
  }

  EXPECT_EQ(commit_import("0", 0),
            "UNKNOWN import '0' is not among the last 1000 committed imports");
  EXPECT_EQ(commit_import("1", 0), "OK");
}

TEST_F(ImportTest, RejectsInvalidRequests) {
  EXPECT_EQ(begin_import("job", 3, 4), "ERR the slots of an import must have one current owner");
  EXPECT_EQ(begin_import("", 0, 0), "ERR the import ID must have 1 to 128 bytes, but has 0");
  EXPECT_EQ(apply_append("job", 1, owned_key, "v"), "ERR unknown import 'job'");
  ASSERT_EQ(begin_import("job", 0, 0), "OK");
  EXPECT_EQ(begin_import("job", 0, 1),
            "ERR import 'job' is already open with other slots or options");
  EXPECT_THAT(apply_append("job", 1, foreign_key, "v"),
              HasSubstr("is in slot 4, which is not part"));
  EXPECT_EQ(get_summary("job").command_count, 0);
}

TEST_F(ImportTest, ImportAndOutgoingMigrationExcludeEachOther) {
  ASSERT_EQ(begin_import("job", 0, 0), "OK");
  EXPECT_EQ(describe_result(start_migration(shard, 0, 1, other)),
            "The slots cannot leave their shard while import 'job' is open");
  ASSERT_TRUE(start_migration(shard, 1, 2, other));
  EXPECT_EQ(begin_import("late", 2, 3), "ERR slots 1-2 are migrating to another shard");
}

TEST_F(ImportTest, RollsBackAfterGracePeriodAndLeavesOnlyHistory) {
  ASSERT_EQ(begin_import("job", 0, 0), "OK");
  ASSERT_TRUE(shard.apply_append(ClientId{2}, "job", 1, owned_key, "v"));
  EXPECT_EQ(shard.get_transfers().get_import_gauges().import_sources, 2);
  shard.get_transfers().handle_client_closed(kClient);
  cluster.run_for(8s);
  shard.get_transfers().handle_client_closed(ClientId{2});

  EXPECT_EQ(run_until_closed("job"), 5001ms);
  EXPECT_EQ(get_summary("job").reason, "no source was connected for 5000 ms");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_THAT(shard.get_keyspace().get_records(),
              testing::ElementsAre(testing::Key("transfer/ended_import/2"),
                                   testing::Key("transfer/last_number"),
                                   testing::Key("transfer/slot-imports")));
}

TEST_F(ImportTest, JobsThatExpireTogetherRollBackInSeparateIterations) {
  constexpr size_t kJobCount = 1000;
  for (size_t index = 0; index < kJobCount; ++index) {
    ASSERT_EQ(begin_import(std::to_string(index), 0, 0), "OK");
    ASSERT_EQ(apply_append(std::to_string(index), 1, owned_key, "v"), "OK");
  }
  shard.get_transfers().handle_client_closed(kClient);

  run_until_closed("0");
  EXPECT_NE(get_summary("100").state, "open");
  EXPECT_EQ(get_summary(std::to_string(kJobCount - 1)).state, "open");
  EXPECT_LE(run_until_closed(std::to_string(kJobCount - 1)), 20ms);
  ASSERT_TRUE(cluster.run_until_idle());
}

TEST_F(ImportTest, PingIsProgressButReconnectingAndRepeatingAreNot) {
  ASSERT_EQ(begin_import("job", 0, 0), "OK");
  cluster.run_for(20s);
  ASSERT_TRUE(shard.get_imports().apply_command(kClient, {"job", "source", 1}));
  for (size_t index = 0; index < 20; ++index) {
    shard.get_transfers().handle_client_closed(kClient);
    cluster.run_for(1s);
    ASSERT_EQ(begin_import("job", 0, 0), "OK");
    ASSERT_EQ(apply_append("job", 1, owned_key, "v"), "OK");
  }
  EXPECT_EQ(run_until_closed("job"), 10'001ms);
  EXPECT_EQ(get_summary("job").reason, "no command was applied for 30000 ms");
  EXPECT_FALSE(shard.get_transfers().is_import_source(kClient));
}

TEST_F(ImportTest, NewPrimaryRollsBackImportWithoutSources) {
  ASSERT_EQ(begin_import("job", 0, 0), "OK");
  cluster.run_step();
  shard.fail_over();
  EXPECT_EQ(run_until_closed("job"), 5001ms);
}

TEST_F(ImportTest, RefusesCommandsAndJobsAtBudgetButStillCommits) {
  shard.memory_limits.import_budget_bytes = kMiB;
  cluster.run_step();
  ASSERT_EQ(begin_import("job", 0, 0), "OK");
  const uint64_t command_count = stage_values("job", 0);
  EXPECT_THAT(apply_append("job", command_count + 1, owned_key, std::string(100'000, 'v')),
              testing::AllOf(StartsWith("IMPORTFULL"), HasSubstr("import_budget_bytes=1048576")));
  EXPECT_THAT(apply_append("job", command_count + 2, owned_key, "v"), StartsWith("IMPORTFULL"));
  EXPECT_THAT(begin_import("second", 1, 1), StartsWith("IMPORTFULL"));
  cluster.run_for(1s);

  ASSERT_EQ(commit_import("job", command_count), "OK");
  EXPECT_EQ(shard.get_keyspace().get_served_counters().key_count, command_count);
  EXPECT_EQ(begin_import("second", 1, 1), "OK");
}

// A large value that is rolled back becomes garbage, which the next command frees as it allocates.
TEST_F(ImportTest, RefusedCommandMakesNoRoomForTheNext) {
  shard.memory_limits.import_budget_bytes = kMiB;
  cluster.run_step();
  ASSERT_EQ(begin_import("job", 0, 0), "OK");
  const std::string value(100'000, 'v');
  for (const bool is_overwrite : {false, true}) {
    for (size_t index = 0; index < 100; ++index) {
      const SlotKey key = shard.get_keyspace().get_hasher().make_key(owned_key);
      const auto write_value = [&](KeyWriter& writer, UnixTime, Random&) {
        const std::string name =
            is_overwrite ? make_key(0, "0") : make_key(0, std::to_string(index));
        writer.set_string(shard.get_keyspace().get_hasher().make_key(name), value, kNoDeadline);
        return Status{};
      };
      std::ignore = shard.get_imports().apply_command(
          kClient, {"job", "source", get_summary("job").command_count + 1, {&key, 1}, write_value});
      ASSERT_LE(shard.get_transfers().get_import_gauges().import_memory_bytes, kMiB - kMiB / 8);
    }
    cluster.run_step();
  }
  EXPECT_GE(get_summary("job").keys.key_count, 7);
}

TEST_F(ImportTest, ChargesSourceNamesToBudget) {
  shard.memory_limits.import_budget_bytes = 800 * kImportRecordBytes;
  cluster.run_step();
  ASSERT_EQ(begin_import("job", 0, 0), "OK");
  size_t name_count = 0;
  while (shard.get_imports().apply_command(kClient, {"job", std::to_string(name_count), 1})) {
    ++name_count;
  }
  EXPECT_EQ(name_count, 699);
}

TEST_F(ImportTest, LeavesHeadroomForServingTraffic) {
  shard.memory_limits = {.max_memory_bytes = 9 * kMiB, .import_budget_bytes = 8 * kMiB};
  cluster.run_step();
  ASSERT_EQ(begin_import("job", 0, 0), "OK");
  const uint64_t command_count = stage_values("job", 0);
  EXPECT_LE(get_summary("job").keys.memory_bytes, kMiB - kMiB / 10);

  shard.set_string(owned_key, std::string(200'000, 'v'));
  EXPECT_THAT(commit_import("job", command_count), HasSubstr("of serving memory"));
  shard.delete_key(owned_key);
  EXPECT_EQ(commit_import("job", command_count), "OK");
}

TEST_F(ImportTest, YoungestOfSeveralBlockedImportsRollsBack) {
  shard.memory_limits.import_budget_bytes = kMiB;
  cluster.run_step();
  ASSERT_EQ(begin_import("old", 0, 0), "OK");
  ASSERT_EQ(begin_import("young", 1, 1), "OK");
  ASSERT_EQ(stage_values("old", 0, 100), 100);
  stage_values("young", 1);
  cluster.run_for(100ms);
  ASSERT_EQ(get_summary("young").state, "open");

  ASSERT_LT(stage_values("old", 0, 500), 500);
  cluster.run_for(100ms);
  EXPECT_EQ(get_summary("young").state, "aborted");
  EXPECT_EQ(stage_values("old", 0, 500), 500);
}

TEST_F(ImportTest, CommitActivatesReservedSlots) {
  for (TestShard* owner : {&shard, &other}) {
    const size_t slot_index = owner == &shard ? 0 : 4;
    const std::string id = std::to_string(slot_index);
    owner->get_keyspace().set_slot_status(make_slot(slot_index),
                                          {SlotState::kReserved, {1}, owner->get_id()});
    ASSERT_EQ(begin_import(id, slot_index, slot_index), "OK");
    ASSERT_EQ(apply_append(id, 1, make_key(slot_index, "key"), "v"), "OK");
    ASSERT_EQ(commit_import(id, 1), "OK");
    EXPECT_EQ(shard.get_slot_state(slot_index), SlotState::kStable);
    EXPECT_EQ(shard.find_string(make_key(slot_index, "key")), "v");
  }
}

TEST_F(ImportTest, CommitPublishesForeignSlotsAndImportTogether) {
  other.set_string(make_key(5, "live"), "live");
  ASSERT_EQ(begin_import("job", 4, 5), "OK");
  ASSERT_EQ(apply_append("job", 1, foreign_key, "imported"), "OK");
  ASSERT_TRUE(shard.get_imports().commit_import("job", 1));
  EXPECT_EQ(apply_append("job", 2, foreign_key, "late"), "ERR import 'job' is committing");

  ASSERT_TRUE(cluster.run_until([&] { return shard.get_slot_state(4) == SlotState::kStable; }));
  EXPECT_EQ(get_summary("job").state, "committed");
  EXPECT_EQ(shard.find_string(foreign_key), "imported");
  EXPECT_EQ(shard.find_string(make_key(5, "live")), "live");
}

TEST_F(ImportTest, CommitWaitsForArrivingSlotsAndPullsTheRest) {
  cluster.packet_filter = make_drop_filter<MigrationData>();
  ASSERT_TRUE(start_migration(other, 4, 5, shard));
  cluster.run_for(10ms);
  ASSERT_EQ(begin_import("job", 4, 7), "OK");
  ASSERT_EQ(apply_append("job", 1, foreign_key, "v"), "OK");
  ASSERT_TRUE(shard.get_imports().commit_import("job", 1));
  cluster.run_for(1s);
  EXPECT_EQ(get_summary("job").state, "committing");

  cluster.packet_filter = {};
  EXPECT_EQ(commit_import("job", 1), "OK");
  EXPECT_EQ(shard.get_keyspace().count_slots(SlotState::kStable), 8);
}

TEST_F(ImportTest, CommitSucceedsWhenSourceStartsItsOwnMigrationAtTheSameTime) {
  for (const size_t target_index : {0, 2}) {
    const size_t slot_index = 4 + target_index;
    const std::string id = std::to_string(slot_index);
    ASSERT_EQ(begin_import(id, slot_index, slot_index), "OK");
    ASSERT_TRUE(start_migration(other, slot_index, slot_index, cluster.get_shard(target_index)));
    EXPECT_EQ(commit_import(id, 0), "OK");
    EXPECT_EQ(shard.get_slot_state(slot_index), SlotState::kStable);
  }
}

TEST_F(ImportTest, ShardDoesNotOfferSlotThatOnlyClusterMapAssignsToIt) {
  TestShard& third = cluster.get_shard(2);
  other.set_string(foreign_key, "live");
  cluster.packet_filter = make_drop_filter<DecisionNotice>();
  ASSERT_TRUE(start_migration(other, 4, 4, third));
  cluster.run_for(20ms);
  ASSERT_EQ(begin_import("job", 4, 4), "OK");
  ASSERT_TRUE(shard.get_imports().commit_import("job", 0));
  cluster.run_for(20ms);
  EXPECT_EQ(third.get_transfers().get_import_gauges().migrating_slots, 0);

  cluster.packet_filter = {};
  EXPECT_EQ(commit_import("job", 0), "OK");
  EXPECT_EQ(shard.find_string(foreign_key), "live");
}

TEST_F(ImportTest, CommitRollsBackIfOwnerIsUnreachable) {
  cluster.faults.loss_probability = 1;
  ASSERT_EQ(begin_import("job", 4, 4), "OK");
  ASSERT_EQ(apply_append("job", 1, foreign_key, "v"), "OK");
  EXPECT_EQ(commit_import("job", 1),
            "ERR import 'job' was aborted: the source shard did not respond for 10000 ms");
  EXPECT_TRUE(cluster.run_until_idle());
}

TEST_F(ImportTest, CommitRollsBackIfForeignSlotsDoNotFitBesideImport) {
  shard.memory_limits.import_budget_bytes = kMiB;
  cluster.run_step();
  other.set_string(foreign_key, std::string(500'000, 'v'));
  ASSERT_EQ(begin_import("job", 4, 4), "OK");
  EXPECT_THAT(commit_import("job", stage_values("job", 4)),
              HasSubstr("import_budget_bytes=1048576"));
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(other.get_slot_state(4), SlotState::kStable);
}

TEST_F(ImportTest, CommitThatCanNeverFitRollsBackBesideAnotherImport) {
  shard.memory_limits.import_budget_bytes = kMiB;
  cluster.run_step();
  other.set_string(foreign_key, std::string(500'000, 'v'));
  ASSERT_EQ(begin_import("idle", 0, 0), "OK");
  ASSERT_EQ(begin_import("job", 4, 4), "OK");
  ASSERT_TRUE(shard.get_imports().commit_import("job", stage_values("job", 4, 500)));
  ASSERT_TRUE(start_migration(other, 5, 5, shard));
  cluster.run_for(1s);

  EXPECT_THAT(get_summary("job").reason, HasSubstr("import_budget_bytes=1048576"));
  EXPECT_EQ(get_summary("idle").state, "open");
  EXPECT_EQ(shard.get_slot_state(5), SlotState::kStable);
}

TEST_F(ImportTest, CommitRollsBackIfAnIdleImportKeepsTheBudgetForItsSlots) {
  shard.memory_limits.import_budget_bytes = kMiB;
  cluster.run_step();
  other.set_string(foreign_key, std::string(500'000, 'v'));
  ASSERT_EQ(begin_import("idle", 0, 0), "OK");
  ASSERT_EQ(stage_values("idle", 0, 500), 500);
  ASSERT_EQ(begin_import("job", 4, 4), "OK");
  ASSERT_TRUE(shard.get_imports().commit_import("job", 0));
  for (uint64_t sequence = 501; sequence <= 532; ++sequence) {
    ASSERT_TRUE(shard.get_imports().apply_command(kClient, {"idle", "source", sequence}));
    cluster.run_for(1s);
    ASSERT_TRUE(sequence >= 530 || get_summary("job").state == "committing");
  }

  EXPECT_EQ(get_summary("job").reason,
            "its slots got no share of import_budget_bytes=1048576 within 30000 ms");
  EXPECT_EQ(get_summary("idle").state, "open");
}

TEST_F(ImportTest, PullPrecedesAYoungerMigrationThatWaitsForTheBudgetOfItsImport) {
  shard.memory_limits.import_budget_bytes = kMiB;
  cluster.run_step();
  other.set_string(make_key(5, "key"), std::string(500'000, 'v'));
  ASSERT_EQ(begin_import("job", 4, 4), "OK");
  ASSERT_EQ(stage_values("job", 4, 500), 500);
  ASSERT_TRUE(start_migration(other, 5, 5, shard));
  cluster.run_for(1s);

  EXPECT_EQ(commit_import("job", 500), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(shard.get_slot_state(5), SlotState::kStable);
}

TEST_F(ImportTest, CommitsThatBlockTheMigrationsOfEachOthersSlotsEnd) {
  TestShard& third = cluster.get_shard(2);
  const std::string value(500'000, 'v');
  for (const auto& [target, slot_index] : {std::pair(&shard, 4), std::pair(&third, 6)}) {
    target->memory_limits.import_budget_bytes = kMiB;
    cluster.run_step();
    other.set_string(make_key(slot_index + 1, "key"), value);
    ASSERT_TRUE(target->get_imports().begin_import(
        kClient, "job", make_slots(slot_index, slot_index), MergePolicy::kKeepLiveKeys));
    ASSERT_TRUE(target->apply_append(kClient, "job", 1, make_key(slot_index, "key"), value));
  }
  ASSERT_TRUE(start_migration(other, 4, 5, third));
  ASSERT_TRUE(start_migration(other, 6, 7, shard));
  cluster.run_for(100ms);
  ASSERT_TRUE(shard.get_imports().commit_import("job", 1));
  ASSERT_TRUE(third.get_imports().commit_import("job", 1));

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(third.get_slot_state(5), SlotState::kStable);
  EXPECT_EQ(shard.get_slot_state(7), SlotState::kStable);
}

TEST_F(ImportTest, CommitLeavesAnExpiryBacklogToThePacedReclaimer) {
  constexpr size_t kKeyCount = 10'000;
  Keyspace& keyspace = shard.get_keyspace();
  keyspace.set_event_classes(kExpiredEvents);
  for (size_t index = 0; index < kKeyCount; ++index) {
    shard.set_string(make_key(0, std::to_string(index)), "held", shard.get_shard_time() + 1ms);
  }
  shard.set_string(make_key(1, "key"), "held", shard.get_shard_time() + 1ms);
  cluster.run_for(10ms);

  ASSERT_EQ(begin_import("other slot", 1, 1), "OK");
  ASSERT_EQ(commit_import("other slot", 0), "OK");
  ASSERT_EQ(begin_import("same slot", 0, 0), "OK");
  stage_expired_field("same slot", 0);
  ASSERT_TRUE(shard.get_imports().commit_import("same slot", 1));
  cluster.run_for(100ms);
  EXPECT_EQ(get_summary("same slot").state, "committing");
  EXPECT_GT(keyspace.get_served_counters().key_count, 9000);  // Each step reclaims a few.

  keyspace.reclaim_expired_keys(shard.get_shard_time(), kKeyCount / 2);
  EXPECT_EQ(commit_import("same slot", 1), "OK");
  EXPECT_EQ(keyspace.get_served_counters().key_count, 1);
}

TEST_F(ImportTest, CommitLeavesExpiredFieldsToThePacedReclaimer) {
  constexpr size_t kFieldCount = 1000;
  Keyspace& keyspace = shard.get_keyspace();
  keyspace.set_event_classes(kExpiredEvents);
  KeyWriter writer(keyspace, shard.get_shard_time());
  const SlotKey key = keyspace.get_hasher().make_key(owned_key);
  writer.set_hash_field(key, "owner", "cart");
  for (size_t index = 0; index < kFieldCount; ++index) {
    writer.set_hash_field(key, std::to_string(index), "held", shard.get_shard_time() + 5ms);
  }
  cluster.run_for(10ms);

  ASSERT_EQ(begin_import("job", 0, 0), "OK");
  stage_expired_field("job", 0);
  ASSERT_TRUE(shard.get_imports().commit_import("job", 1));
  cluster.run_for(10ms);
  EXPECT_LT(keyspace.take_reclaimed_field_count(), kFieldCount / 2);
  EXPECT_EQ(commit_import("job", 1), "OK");
}

class ImportBesideExpiryTest : public ImportTest {
 protected:
  static constexpr size_t kKeyCount = 20'000;
  static constexpr size_t kMinRemainingKeyCount = 15'000;  // Each step reclaims a few.

  void begin_import_beside_backlog(TestShard& owner, size_t slot_index) {
    shard.get_keyspace().set_event_classes(kExpiredEvents);
    for (size_t index = 0; index < kKeyCount; ++index) {
      owner.set_string(make_key(slot_index, format_text("job{}", index)), "held",
                       owner.get_shard_time() + 1ms);
    }
    cluster.run_for(2ms);
    ASSERT_EQ(begin_import("job", slot_index, slot_index), "OK");
  }

  size_t count_stored_keys() { return shard.get_keyspace().get_served_counters().key_count; }
};

TEST_F(ImportBesideExpiryTest, CommitDoesNotWaitForTheBacklog) {
  begin_import_beside_backlog(shard, 0);
  ASSERT_TRUE(shard.get_imports().commit_import("job", stage_values("job", 0, 100)));
  cluster.run_for(20ms);
  EXPECT_EQ(get_summary("job").state, "committed");
  EXPECT_GT(count_stored_keys(), kMinRemainingKeyCount);
}

TEST_F(ImportBesideExpiryTest, CommitWaitsIfItReplacesManyExpiredKeys) {
  begin_import_beside_backlog(shard, 0);
  ASSERT_EQ(stage_values("job", 0, 10'000), 10'000);
  ASSERT_TRUE(shard.get_imports().commit_import("job", 10'000));
  cluster.run_for(100ms);
  EXPECT_EQ(get_summary("job").state, "committing");
  shard.get_keyspace().reclaim_expired_keys(shard.get_shard_time(), kKeyCount);
  EXPECT_EQ(commit_import("job", 10'000), "OK");
}

TEST_F(ImportBesideExpiryTest, PullLeavesTheBacklogToThePacedReclaimer) {
  begin_import_beside_backlog(other, 4);
  ASSERT_EQ(commit_import("job", stage_values("job", 4, 100)), "OK");
  EXPECT_GT(count_stored_keys(), kMinRemainingKeyCount);
}

// Expected to fail: see README.md#known-issues.
TEST_F(ImportBesideExpiryTest, PullWithAnExpiredStagedFieldLeavesTheBacklogToThePacedReclaimer) {
  begin_import_beside_backlog(other, 4);
  stage_expired_field("job", 4);
  ASSERT_EQ(commit_import("job", 1), "OK");
  const size_t key_count = count_stored_keys();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(key_count, kMinRemainingKeyCount), "key_count");
}

// Returns the CPU time of a publication beside a backlog as a fraction of that of its preparation.
// `live_key_count` more keys are live in both tables.
double measure_publication_cost(MergePolicy policy, size_t live_key_count = 0) {
  constexpr StagingId kStagingId{1};
  constexpr size_t kTableKeyCount = 300'000;
  const UnixTime now = make_unix_time(3);
  const Slot slot = make_slot(0);
  Keyspace keyspace(/*hash_seed=*/1);
  keyspace.set_slot_status(slot, {SlotState::kStable});
  keyspace.set_event_classes(kExpiredEvents);
  const auto set_key = [&](StagingId staging_id, size_t index, UnixTime deadline) {
    const std::string name = make_key(0, std::to_string(index));
    KeyWriter(keyspace, make_unix_time(1), staging_id)
        .set_string(keyspace.get_hasher().make_key(name), "value", deadline);
  };
  for (size_t index = 0; index < kTableKeyCount; ++index) {
    set_key({}, index, make_unix_time(2));
    set_key(kStagingId, kTableKeyCount - 1 + index, kNoDeadline);  // One key is in both tables.
  }
  for (size_t index = 0; index < live_key_count; ++index) {
    for (const StagingId staging_id : {StagingId{}, kStagingId}) {
      set_key(staging_id, 2 * kTableKeyCount + index, kNoDeadline);
    }
  }
  keyspace.seal_batch();
  EXPECT_TRUE(keyspace.has_expiry_event_backlog(make_slots(0, 0), now));
  const std::clock_t start_time = std::clock();
  size_t step_count = SIZE_MAX;
  EXPECT_TRUE(keyspace.prepare_publication(kStagingId, slot, {}, policy, step_count));
  const std::clock_t prepared_time = std::clock();

  EXPECT_TRUE(keyspace.can_isolate_expiry_backlog(kStagingId, make_slots(0, 0), now));
  EXPECT_TRUE(keyspace.isolate_expiry_backlog(kStagingId, make_slots(0, 0), now));
  keyspace.publish_staged_slot(kStagingId, slot, policy, now);

  const std::clock_t end_time = std::clock();
  EXPECT_EQ(keyspace.get_served_counters().key_count, 2 * kTableKeyCount - 1 + live_key_count);
  return static_cast<double>(end_time - prepared_time) /
         static_cast<double>(prepared_time - start_time);
}

TEST_F(ImportBesideExpiryTest, PreparedCommitDoesNotSearchTheBacklog) {
  EXPECT_LT(measure_publication_cost(MergePolicy::kKeepLiveKeys), 0.05);
  EXPECT_LT(measure_publication_cost(MergePolicy::kReplaceLiveKeys), 0.05);
}

// Expected to fail: see README.md#known-issues.
TEST_F(ImportBesideExpiryTest, PreparedCommitDoesNotSearchTheExistingKeys) {
  const double cost = measure_publication_cost(MergePolicy::kReplaceLiveKeys, 300'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(cost, 0.05), "cost");
}

TEST_F(ImportBesideExpiryTest, PreparedStagedKeyReplacesOnlyAnExpiredKey) {
  constexpr StagingId kStagingId{1};
  Keyspace keyspace(/*hash_seed=*/1);
  keyspace.set_slot_status(make_slot(0), {SlotState::kStable});
  for (size_t index = 0; index < 100; ++index) {
    const std::string name = make_key(0, std::to_string(index));
    const SlotKey key = keyspace.get_hasher().make_key(name);
    KeyWriter(keyspace, make_unix_time(1))
        .set_string(key, "served", index == 0 ? kNoDeadline : make_unix_time(2));
    if (index < 3) {
      KeyWriter(keyspace, make_unix_time(1), kStagingId).set_string(key, "new", kNoDeadline);
    }
  }
  keyspace.seal_batch();
  size_t step_count = SIZE_MAX;
  ASSERT_TRUE(keyspace.prepare_publication(kStagingId, make_slot(0), {}, MergePolicy::kKeepLiveKeys,
                                           step_count));

  MergeConflicts conflicts;
  keyspace.publish_staged_slot(kStagingId, make_slot(0), MergePolicy::kKeepLiveKeys,
                               make_unix_time(3), &conflicts);

  EXPECT_THAT(conflicts.samples, testing::ElementsAre(make_key(0, "0")));
  while (keyspace.reclaim_expired_keys(make_unix_time(3), kKeyCount)) {
  }
  EXPECT_EQ(keyspace.get_served_counters().key_count, 3);
}

TEST_F(ImportBesideExpiryTest, IsolationAnnouncesEachServedKeyOnceAndNoStagedKey) {
  constexpr StagingId kStagingId{1};
  const UnixTime deadline = make_unix_time(2);
  const UnixTime now = make_unix_time(3);
  // The size of the marked backlog selects which table is searched for common keys.
  for (const size_t backlog_count : {1, 100}) {
    Keyspace keyspace(/*hash_seed=*/1);
    keyspace.set_slot_status(make_slot(0), {SlotState::kStable});
    keyspace.set_event_classes(kExpiredEvents);
    std::vector<std::string> expected_keys;
    const auto add_key = [&](std::string_view suffix, std::optional<UnixTime> served_deadline,
                             std::optional<UnixTime> staged_deadline) {
      const std::string name = make_key(0, suffix);
      const SlotKey key = keyspace.get_hasher().make_key(name);
      if (served_deadline) {
        KeyWriter(keyspace, make_unix_time(1)).set_string(key, "served", *served_deadline);
      }
      if (staged_deadline) {
        KeyWriter(keyspace, make_unix_time(1), kStagingId).set_string(key, "new", *staged_deadline);
      }
      if (served_deadline == deadline) {
        expected_keys.push_back(name);
      }
    };
    for (size_t index = 0; index < backlog_count; ++index) {
      add_key(std::to_string(index), deadline, std::nullopt);
    }
    add_key("replaced", deadline, kNoDeadline);
    add_key("both expired", deadline, deadline);
    add_key("never visible", std::nullopt, deadline);
    add_key("conflict", kNoDeadline, deadline);
    keyspace.seal_batch();
    ASSERT_FALSE(keyspace.has_expiry_event_backlog(make_slots(0, 0), now));  // Marks the keys.

    ASSERT_TRUE(keyspace.isolate_expiry_backlog(kStagingId, make_slots(0, 0), now));
    MergeConflicts conflicts;
    keyspace.publish_staged_slot(kStagingId, make_slot(0), MergePolicy::kKeepLiveKeys, now,
                                 &conflicts);
    while (keyspace.reclaim_expired_keys(now, kKeyCount)) {
    }

    std::vector<std::string> announced_keys;
    visit_effects(keyspace.get_open_effects(), [&](const Effect& effect) {
      if (effect.kind == EffectKind::kKeyEvent) {
        announced_keys.emplace_back(effect.key);
      }
    });
    EXPECT_THAT(announced_keys, testing::UnorderedElementsAreArray(expected_keys));
    EXPECT_EQ(conflicts.key_count, 1);
    EXPECT_EQ(keyspace.get_served_counters().key_count, 2);
  }
}

TEST_F(ImportTest, AbortEndsCommitOnlyUntilSlotsArePrepared) {
  cluster.packet_filter = make_drop_filter<MigrationData>();
  ASSERT_EQ(begin_import("early", 4, 4), "OK");
  ASSERT_TRUE(shard.get_imports().commit_import("early", 0));
  cluster.run_for(20ms);
  EXPECT_EQ(describe_result(shard.get_imports().abort_import("early")), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(other.get_slot_state(4), SlotState::kStable);

  cluster.packet_filter = make_drop_filter<DecisionNotice>();
  ASSERT_EQ(begin_import("late", 4, 4), "OK");
  ASSERT_TRUE(shard.get_imports().commit_import("late", 0));
  cluster.run_for(20ms);
  EXPECT_EQ(describe_result(shard.get_imports().abort_import("late")),
            "ERR import 'late' is committing and can no longer be aborted");
  cluster.packet_filter = {};
  EXPECT_EQ(commit_import("late", 0), "OK");
}

}  // namespace
}  // namespace slotkv::transfer_test
