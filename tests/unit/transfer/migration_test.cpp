#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/transfer/migration_fixture.h"

namespace slotkv::transfer_test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class MigrationTest : public MigrationFixture {
 protected:
  MigrationTest() : MigrationFixture(/*shard_count=*/3) {}

  void fill_slot(size_t slot_index, size_t key_count, size_t value_bytes = 100) {
    for (size_t index = 0; index < key_count; ++index) {
      source.set_string(make_key(slot_index, std::to_string(index)), std::string(value_bytes, 'v'));
    }
    cluster.run_step();
  }

  std::string start_migration(size_t first, size_t last) {
    const MigrationRequest request{make_slots(first, last), target.get_id()};
    return describe_result(source.get_migrations().start_migrations({&request, 1}));
  }

  static MigrationSummary get_latest_migration(TestShard& shard) {
    return shard.get_migrations().list_migrations().at(0);
  }

  static uint64_t count_keys(TestShard& shard) {
    return shard.get_replica_keyspace().get_served_counters().key_count;
  }
};

class StalledChunkTest : public MigrationTest {
 protected:
  static constexpr size_t kBudgetBytes = 16 * kMiB;

  void SetUp() override {
    target.memory_limits.import_budget_bytes = kBudgetBytes;
    fill_slot(0, 50'000);
    ASSERT_EQ(start_migration(0, 0), "OK");
    ASSERT_TRUE(cluster.run_until(
        [&] { return target.get_keyspace().get_memory_usage().staged_bytes > 0; }));
    cluster.packet_filter = [this](const Packet& packet) {
      const bool is_from_source = packet.decode_message().sender.shard_id == source.get_id();
      source_endpoint = is_from_source ? packet.sender : source_endpoint;
      return !is_from_source;
    };
    cluster.run_for(2s);
  }

  // Calls `write_batch` in each step, or once per 100 ms while kSlot is throttled, as a node does.
  bool is_copy_finished_beside(const std::function<void()>& write_batch, Milliseconds timeout) {
    const auto is_copied = [&] { return get_latest_migration(source).state != "snapshotting"; };
    for (Milliseconds elapsed{}; elapsed < timeout && !is_copied(); ++elapsed) {
      if (!source.get_transfers().get_throttled_slots().contains(kSlot) || elapsed % 100 == 0ms) {
        write_batch();
      }
      cluster.run_step();
    }
    return get_latest_migration(source).state.starts_with("failover-");
  }

  Endpoint source_endpoint;
};

TEST_F(StalledChunkTest, PartsOfALargeChunkKeepTheJobAlive) {
  for (Duration elapsed{}; elapsed < 2 * cluster.config.migration_timeout; elapsed += 1s) {
    target.get_transfers().handle_partial_message(source_endpoint);
    cluster.run_for(1s);
  }
  cluster.packet_filter = {};
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(get_latest_migration(source).state, "success");
}

TEST_F(StalledChunkTest, BacklogOfTemporaryBitmapsFitsTheBudget) {
  for (int index = 0; index < 100; ++index, cluster.run_step()) {
    const std::string key = make_key(0, format_text("bitmap{}", index));
    source.set_string(key, "");
    KeyWriter(source.get_keyspace(), source.get_shard_time())
        .write_string_range(source.get_keyspace().get_hasher().make_key(key), kMiB, "x");
    source.delete_key(key);
  }
  cluster.packet_filter = {};
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(get_latest_migration(source).state, "success");
}

// Each effect of the backlog has a few bytes, and keeps a copy of the value for undo.
class UndoCopyTest : public StalledChunkTest {
 protected:
  void SetUp() override {
    StalledChunkTest::SetUp();
    source.set_string(key, std::string(4000, 'v'));
    renew_deadline(20'000);
    cluster.packet_filter = {};
  }

  void renew_deadline(int count) {
    for (int index = 0; index < count; ++index) {
      KeyWriter(source.get_keyspace(), source.get_shard_time())
          .set_deadline(source.get_keyspace().get_hasher().make_key(key),
                        source.get_shard_time() + 1h + index * 1ms);
    }
  }

  bool is_copy_finished_beside_writer() {
    return is_copy_finished_beside([&] { renew_deadline(600); }, 1500ms);
  }

  bool has_partial_chunk() {
    return std::ranges::any_of(target.get_replica_keyspace().get_records(), [](const auto& record) {
      return record.first.starts_with("transfer/chunk-offset/");
    });
  }

  void expect_success() {
    ASSERT_TRUE(cluster.run_until_idle());
    EXPECT_EQ(get_latest_migration(source).state, "success");
    EXPECT_EQ(count_keys(target), 50'001);
    EXPECT_FALSE(has_partial_chunk());
  }

  const std::string key = make_key(0, "cart");
};

TEST_F(UndoCopyTest, BacklogFitsTheBudget) { expect_success(); }

TEST_F(UndoCopyTest, LargeBudgetSplitsNoChunk) {
  target.memory_limits = {.max_memory_bytes = 8 * kGiB, .import_budget_bytes = kGiB};
  ASSERT_TRUE(cluster.run_until([&] { return has_partial_chunk() || count_keys(target) > 0; }));
  EXPECT_FALSE(has_partial_chunk());
  expect_success();
}

TEST_F(UndoCopyTest, CopyFinishesBesideAWriter) { EXPECT_TRUE(is_copy_finished_beside_writer()); }

TEST_F(UndoCopyTest, CopyThatNearlyFillsTheBudgetFinishesBesideAWriter) {
  target.memory_limits.import_budget_bytes = 8 * kMiB;
  EXPECT_TRUE(is_copy_finished_beside([&] { renew_deadline(600); }, 10s));
  expect_success();
}

TEST_F(UndoCopyTest, JobFailsIfThrottledWritesStillOutrunIt) {
  target.memory_limits.import_budget_bytes = 8 * kMiB;
  cluster.config.migration_timeout = 3s;
  const auto has_failed = [&] {
    renew_deadline(600);
    return get_latest_migration(source).state == "failed";
  };

  ASSERT_TRUE(cluster.run_until(has_failed, 5s));

  EXPECT_THAT(get_latest_migration(source).message, HasSubstr("outran the copy for 3000 ms"));
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_TRUE(source.get_transfers().get_throttled_slots().is_empty());
  EXPECT_EQ(count_keys(source), 50'001);
}

TEST_F(UndoCopyTest, SilentTargetThrottlesNoWriter) {
  target.memory_limits.import_budget_bytes = 8 * kMiB;
  const SlotSet& throttled_slots = source.get_transfers().get_throttled_slots();
  const auto is_throttled = [&] {
    renew_deadline(600);
    return throttled_slots == make_slots(0, 0);
  };
  ASSERT_TRUE(cluster.run_until(is_throttled, 2s));

  cluster.packet_filter = make_drop_filter<MigrationProgress>();

  EXPECT_TRUE(cluster.run_until([&] { return throttled_slots.is_empty(); }, 2100ms));
}

// Each write has under 64 KiB and stands for another connection, so none is a heavy writer.
TEST_F(StalledChunkTest, CopyFinishesBesideTemporaryBitmapsOfLightWriters) {
  cluster.packet_filter = {};
  const auto write_bitmaps = [&] {
    KeyWriter writer(source.get_keyspace(), source.get_shard_time());
    const std::string name = make_key(0, "bitmap");
    const SlotKey key = source.get_keyspace().get_hasher().make_key(name);
    for (int writer_index = 0; writer_index < 100; ++writer_index) {
      writer.set_string(key, "", kNoDeadline);
      writer.write_string_range(key, 60'000, "x");
      writer.delete_key(key);
    }
  };
  EXPECT_TRUE(is_copy_finished_beside(write_bitmaps, 10s));
}

TEST_F(UndoCopyTest, NewTargetPrimaryContinuesInsideAChunk) {
  ASSERT_TRUE(cluster.run_until([&] { return has_partial_chunk(); }));
  target.fail_over();
  expect_success();
}

TEST_F(UndoCopyTest, NewAttemptDiscardsAPartialChunk) {
  ASSERT_TRUE(cluster.run_until([&] { return has_partial_chunk(); }));
  source.fail_over();
  expect_success();
}

TEST_F(MigrationTest, StagingStopsInsideAChunkThatExceedsTheLimit) {
  ByteBuffer effects;
  const std::string key = make_key(0, "bitmap");
  encode_effect({.kind = EffectKind::kSetString, .key = key}, effects);
  encode_effect({.kind = EffectKind::kWriteStringRange, .key = key, .value = "x", .index = kMiB},
                effects);
  EXPECT_THAT(describe_result(target.get_keyspace().stage_effects(StagingId{1}, make_slots(0, 0),
                                                                  effects.get_view(), kMiB)),
              HasSubstr("staging_limit_bytes"));
  EXPECT_EQ(target.get_keyspace().get_staging_counters(StagingId{1}).key_count, 0);
}

TEST_F(MigrationTest, OutrunsWritesOfMoreThanOneBatchPerIteration) {
  fill_slot(0, 10'000);
  ASSERT_EQ(start_migration(0, 0), "OK");
  const std::string value(cluster.config.max_bytes_per_iteration / 32, 'v');
  for (int step = 0; step < 200 && source.get_slot_state(0) == SlotState::kStable; ++step) {
    for (int index = 0; index < 48; ++index) {
      source.set_string(make_key(0, std::to_string(index)), value);
    }
    cluster.run_step();
  }
  EXPECT_EQ(source.get_slot_state(0), SlotState::kMigrating);
}

class LargeStringMigrationTest : public MigrationTest {
 protected:
  // The staging limit is 56 MiB.
  MigrationSummary migrate_string() {
    target.memory_limits.import_budget_bytes = 64 * kMiB;
    fill_slot(0, 1, 51 * kMiB);
    EXPECT_EQ(start_migration(0, 0), "OK");
    EXPECT_TRUE(cluster.run_until_idle());
    return get_latest_migration(source);
  }
};

TEST_F(LargeStringMigrationTest, FitsTheBudget) { EXPECT_EQ(migrate_string().state, "success"); }

TEST_F(MigrationTest, MovesKeysAndRaisesEpoch) {
  fill_slot(0, 5000);
  fill_slot(2, 7);
  ASSERT_EQ(start_migration(0, 1), "OK");
  ASSERT_TRUE(cluster.run_until_idle());

  EXPECT_EQ(count_keys(source), 7);
  EXPECT_EQ(count_keys(target), 5000);
  EXPECT_EQ(source.get_keyspace().get_slot_status(kSlot),
            (SlotStatus{SlotState::kAbsent, {2}, target.get_id()}));
  EXPECT_EQ(target.get_keyspace().get_slot_status(kSlot),
            (SlotStatus{SlotState::kStable, {2}, target.get_id()}));
  EXPECT_EQ(get_latest_migration(source).state, "success");
  EXPECT_EQ(get_latest_migration(target).state, "success");
  EXPECT_EQ(get_latest_migration(source).id, get_latest_migration(target).id);
}

TEST_F(MigrationTest, StartsNoJobIfOneRequestIsInvalid) {
  const auto start_with = [&](SlotSet slots, ShardId shard_id) {
    const std::vector<MigrationRequest> requests = {{make_slots(0, 1), target.get_id()},
                                                    {std::move(slots), shard_id}};
    return describe_result(source.get_migrations().start_migrations(requests));
  };
  EXPECT_EQ(start_with(make_slots(1, 2), target.get_id()), "Slot ranges in migrations overlap");
  EXPECT_EQ(start_with(make_slots(3, 4), target.get_id()), "Slots are not served by this node.");
  EXPECT_EQ(start_with(make_slots(2, 2), source.get_id()), "Target node can not be this node.");
  EXPECT_FALSE(source.get_transfers().has_unfinished_jobs());

  ASSERT_EQ(start_migration(1, 2), "OK");
  EXPECT_EQ(start_migration(0, 1), "I am already migrating slot 1.");
}

TEST_F(MigrationTest, StopsWritesForOneRoundTripUnderContinuousWrites) {
  fill_slot(0, 50'000);
  ASSERT_EQ(start_migration(0, 0), "OK");
  size_t write_count = 0;
  std::map<std::string, size_t> frozen_step_counts;
  ASSERT_TRUE(cluster.run_until([&] {
    if (source.get_slot_state(0) == SlotState::kMigrating) {
      ++frozen_step_counts[std::string(get_latest_migration(source).state)];
    }
    if (source.get_slot_state(0) == SlotState::kStable) {
      source.set_string(make_key(0, "counter"), std::to_string(++write_count));
    }
    return target.get_slot_state(0) == SlotState::kStable;
  }));

  EXPECT_EQ(target.find_string(make_key(0, "counter")), std::to_string(write_count));
  EXPECT_GT(write_count, 20);
  const std::map<std::string, size_t> expected_counts{{"failover-paused", 2}};
  EXPECT_EQ(frozen_step_counts, expected_counts);
}

TEST_F(MigrationTest, KeepsKeysUntilTheActivationIsConfirmed) {
  fill_slot(0, 10);
  cluster.packet_filter = make_drop_filter<DecisionNotice>();
  ASSERT_EQ(start_migration(0, 0), "OK");

  cluster.run_for(2 * cluster.config.migration_timeout);

  EXPECT_EQ(get_latest_migration(source).state, "failover-granted");
  EXPECT_GT(source.get_keyspace().get_memory_usage().retained_bytes, 0);
}

TEST_F(MigrationTest, TargetConfirmsAnActivationThatItsHistoryHasEvicted) {
  fill_slot(0, 10);
  cluster.packet_filter = make_drop_filter<DecisionConfirmation>();
  ASSERT_EQ(start_migration(0, 0), "OK");
  cluster.run_for(1s);
  for (size_t index = 0; index < kMaxEndedJobCount; ++index) {
    ASSERT_EQ(
        TestCluster::start_migration(target, make_slots(kSlotsPerShard, kSlotsPerShard), source),
        "OK");
    ASSERT_TRUE(target.get_migrations().cancel_migrations());
  }
  cluster.run_for(2 * cluster.config.migration_timeout);
  ASSERT_TRUE(std::ranges::all_of(target.get_migrations().list_migrations(),
                                  &MigrationSummary::is_outgoing));
  ASSERT_GT(source.get_keyspace().get_memory_usage().retained_bytes, 0);

  cluster.packet_filter = {};
  ASSERT_TRUE(cluster.run_until_idle());

  EXPECT_EQ(source.get_keyspace().get_memory_usage().retained_bytes, 0);
  EXPECT_EQ(count_keys(target), 10);
}

TEST_F(MigrationTest, NewPrimaryCanRollBackAHandoffThatItsPredecessorHasNotCommitted) {
  fill_slot(0, 10);
  prepare_slot();
  cluster.faults.commit_probability = 0;
  cluster.config.paused_handoff_slots = {};
  ASSERT_TRUE(cluster.run_until([&] { return source.get_slot_state(0) == SlotState::kAbsent; }));
  source.fail_over(0);

  EXPECT_TRUE(source.get_migrations().cancel_migrations());

  cluster.faults = {};
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(count_keys(source), 10);
  EXPECT_EQ(count_keys(target), 0);
}

TEST(MigrationFailoverTest, FinishesAfterFailoverOfEitherSideAtEveryStep) {
  for (size_t scenario = 0; scenario < 60; ++scenario) {
    SCOPED_TRACE(format_text("scenario={}", scenario));
    TestCluster cluster(2);
    cluster.config.max_bytes_per_iteration = 4096;
    TestShard& source = cluster.get_shard(0);
    TestShard& target = cluster.get_shard(1);
    for (size_t index = 0; index < 100; ++index) {
      source.set_string(make_key(0, std::to_string(index)), std::string(100, 'v'));
    }
    const MigrationRequest request{make_slots(0, 0), target.get_id()};
    ASSERT_TRUE(source.get_migrations().start_migrations({&request, 1}));
    cluster.run_for(Milliseconds(1 + scenario / 4));
    cluster.faults.commit_probability = 0;
    cluster.run_step();
    TestShard& failed = cluster.get_shard(scenario % 2);
    failed.fail_over(scenario % 4 < 2 ? 0 : failed.count_pending_batches());
    cluster.faults = {};

    ASSERT_TRUE(cluster.run_until_idle());
    EXPECT_EQ(source.get_slot_state(0), SlotState::kAbsent);
    EXPECT_EQ(target.get_keyspace().get_served_counters().key_count, 100);
  }
}

TEST_F(MigrationTest, ResumesWritesWhileTargetIsSilentAndFinishesLater) {
  cluster.config.max_unfrozen_seal_count = 0;
  fill_slot(0, 10);
  ASSERT_EQ(start_migration(0, 0), "OK");
  ASSERT_TRUE(cluster.run_until([&] { return source.get_slot_state(0) == SlotState::kMigrating; }));
  std::vector<Packet> delayed_packets;
  cluster.packet_filter = [&](const Packet& packet) {
    if (std::holds_alternative<MigrationProgress>(packet.decode_message().body)) {
      delayed_packets.push_back(packet);
    }
    return false;
  };
  cluster.run_for(cluster.config.freeze_timeout);
  ASSERT_EQ(source.get_slot_state(0), SlotState::kStable);
  source.set_string(make_key(0, "late"), "write");

  cluster.deliver_packet(delayed_packets.at(0));
  cluster.run_for(10ms);
  EXPECT_EQ(source.get_slot_state(0), SlotState::kStable);

  cluster.packet_filter = {};
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(target.find_string(make_key(0, "late")), "write");
}

TEST_F(MigrationTest, BothSidesRollBackAfterTimeoutDuringCopy) {
  fill_slot(0, 20'000);
  ASSERT_EQ(start_migration(0, 0), "OK");
  ASSERT_TRUE(
      cluster.run_until([&] { return target.get_keyspace().get_memory_usage().staged_bytes > 0; }));
  cluster.faults.loss_probability = 1;

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(get_latest_migration(source).message, "the target shard did not respond for 10000 ms");
  EXPECT_EQ(get_latest_migration(target).message, "the source shard did not respond for 10000 ms");
  EXPECT_EQ(count_keys(source), 20'000);
}

TEST_F(MigrationTest, PreparedTargetWaitsForDecisionBeyondTimeout) {
  fill_slot(0, 10);
  cluster.packet_filter = make_drop_filter<DecisionNotice>();
  ASSERT_EQ(start_migration(0, 0), "OK");
  ASSERT_TRUE(run_until_prepared());
  cluster.run_for(3 * cluster.config.migration_timeout);
  EXPECT_EQ(get_latest_migration(source).state, "failover-granted");
  EXPECT_EQ(describe_result(source.get_migrations().cancel_migrations()), "No migrations ongoing");

  cluster.packet_filter = {};
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(count_keys(target), 10);
}

// The parameter is max_unfrozen_seal_count.
class PartitionAfterSealTest : public MigrationTest, public testing::WithParamInterface<unsigned> {
 protected:
  // Migrates kSlot, and drops all packets from the step after the one that sends the first seal.
  void migrate_until_partition() {
    cluster.config.max_unfrozen_seal_count = GetParam();
    ASSERT_EQ(start_migration(0, 0), "OK");
    bool is_seal_sent = false;
    cluster.packet_filter = [&](const Packet& packet) {
      const TransferMessage message = packet.decode_message();
      const auto* data = std::get_if<MigrationData>(&message.body);
      is_seal_sent |= data != nullptr && !data->chunks.empty() && data->chunks.back().seal;
      return true;
    };
    EXPECT_TRUE(cluster.run_until([&] { return is_seal_sent; }));
    cluster.packet_filter = {};
    ASSERT_EQ(source.get_slot_state(0),
              GetParam() == 0 ? SlotState::kMigrating : SlotState::kStable);
    cluster.faults.loss_probability = 1;
  }
};

INSTANTIATE_TEST_SUITE_P(Seals, PartitionAfterSealTest, testing::Values(0, 8));

TEST_P(PartitionAfterSealTest, PreparedTargetLearnsAbortThatSourceHasForgotten) {
  fill_slot(0, 10);
  ASSERT_NO_FATAL_FAILURE(migrate_until_partition());
  ASSERT_TRUE(run_until_prepared());
  ASSERT_TRUE(cluster.run_until([&] { return !source.get_transfers().has_unfinished_jobs(); }));

  cluster.faults = {};
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(get_latest_migration(target).state, "failed");
  EXPECT_EQ(count_keys(source), 10);
}

TEST_F(MigrationTest, CancelRollsBackBothSides) {
  fill_slot(0, 20'000);
  ASSERT_EQ(start_migration(0, 0), "OK");
  cluster.run_for(6ms);
  ASSERT_TRUE(source.get_migrations().cancel_migrations());

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(get_latest_migration(source).state, "cancelled");
  EXPECT_EQ(get_latest_migration(target).state, "cancelled");
  EXPECT_EQ(count_keys(target), 0);
}

TEST_F(MigrationTest, ReplayedMessagesDoNotRepeatMigrationThatHistoryHasEvicted) {
  fill_slot(0, 10);
  std::vector<Packet> recorded_packets;
  cluster.packet_filter = [&](const Packet& packet) {
    recorded_packets.push_back(packet);
    return true;
  };
  for (size_t index = 0; index < kMaxEndedJobCount + 2; ++index) {
    const MigrationRequest request{make_slots(0, 0), cluster.get_shard(1 - index % 2).get_id()};
    ASSERT_TRUE(cluster.get_shard(index % 2).get_migrations().start_migrations({&request, 1}));
    ASSERT_TRUE(cluster.run_until_idle());
    cluster.packet_filter = {};
  }
  ASSERT_EQ(target.get_migrations().list_migrations().size(), kMaxEndedJobCount);

  for (const Packet& packet : recorded_packets) {
    cluster.deliver_packet(packet);
    cluster.run_step();
    EXPECT_FALSE(target.get_transfers().has_unfinished_jobs());
  }
  EXPECT_EQ(count_keys(source), 10);
  EXPECT_EQ(count_keys(target), 0);
}

TEST_F(MigrationTest, RefusesCorruptedCopy) {
  source.set_string(make_key(0, "key"), "original");
  cluster.packet_filter = [&](Packet packet) {
    if (const size_t offset = packet.bytes.find("original"); offset != std::string::npos) {
      packet.bytes[offset] = 'O';
    }
    cluster.deliver_packet(packet);
    return false;
  };
  ASSERT_EQ(start_migration(0, 0), "OK");

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_THAT(get_latest_migration(source).message, HasSubstr("digest="));
  EXPECT_EQ(source.find_string(make_key(0, "key")), "original");
}

TEST_F(MigrationTest, IgnoresTruncatedMessages) {
  fill_slot(0, 2);
  cluster.packet_filter = [&](Packet packet) {
    while (!packet.bytes.empty()) {
      packet.bytes.pop_back();
      cluster.deliver_packet(packet);
    }
    return true;
  };
  ASSERT_EQ(start_migration(0, 0), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(count_keys(target), 2);
}

TEST_F(MigrationTest, TargetWithSlowerClockRevivesNoKey) {
  source.clock_offset = 500ms;
  cluster.run_step();
  source.set_string(make_key(0, "hold"), "cart", source.get_shard_time() + 5ms);
  ASSERT_EQ(start_migration(0, 0), "OK");

  ASSERT_TRUE(run_until_prepared());
  ASSERT_GT(target.get_keyspace().get_memory_usage().staged_bytes, 0);
  ASSERT_TRUE(cluster.run_until([&] { return target.get_slot_state(0) == SlotState::kStable; }));
  EXPECT_EQ(target.find_string(make_key(0, "hold")), std::nullopt);
}

TEST_F(MigrationTest, TargetWaitsForTheSourcesTimeAndKeepsItsOwn) {
  source.clock_offset = 900ms;
  cluster.run_step();
  ASSERT_EQ(start_migration(0, 0), "OK");
  const auto is_active = [&] { return target.get_slot_state(0) == SlotState::kStable; };
  EXPECT_FALSE(cluster.run_until(is_active, 900ms));
  EXPECT_TRUE(cluster.run_until(is_active, 50ms));
}

TEST_F(MigrationTest, FailsIfClocksDifferByMoreThanOneSecond) {
  for (TestShard* faster : {&source, &target}) {
    faster->clock_offset = source.clock_offset + 1500ms;
    ASSERT_EQ(start_migration(0, 0), "OK");
    ASSERT_TRUE(cluster.run_until_idle());
    EXPECT_THAT(get_latest_migration(source).message,
                HasSubstr("the clock of shard " + format_identifier(faster->get_id())));
    EXPECT_EQ(source.get_slot_state(0), SlotState::kStable);
  }
}

TEST_F(MigrationTest, RefusesSlotsLargerThanBudgetWithBothFigures) {
  target.memory_limits.import_budget_bytes = 100'000;
  fill_slot(0, 1000);
  const uint64_t slot_bytes = source.get_keyspace().get_slot_counters(kSlot).memory_bytes;
  ASSERT_EQ(start_migration(0, 0), "OK");

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_THAT(get_latest_migration(source).message,
              AllOf(HasSubstr(format_text("requested_bytes={}", slot_bytes)),
                    HasSubstr("import_budget_bytes=100000")));
}

TEST_F(MigrationTest, QueuesJobsInOrderUntilBudgetIsFree) {
  target.memory_limits.import_budget_bytes = 2 * kMiB;
  for (const size_t slot_index : {2, 0, 1}) {
    fill_slot(slot_index, slot_index == 1 ? 1 : 1000, 1000);
  }
  for (const size_t slot_index : {2, 0, 1}) {
    ASSERT_EQ(start_migration(slot_index, slot_index), "OK");
  }
  cluster.run_for(3ms);
  std::vector<std::string_view> states;
  for (const MigrationSummary& summary : target.get_migrations().list_migrations()) {
    states.push_back(summary.state);
  }
  EXPECT_THAT(states, testing::ElementsAre("waiting-for-budget", "waiting-for-budget",
                                           "receiving-snapshot"));

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(count_keys(target), 2001);
}

TEST_F(MigrationTest, FailsIfSlotsOutgrowBudgetDuringCopy) {
  target.memory_limits.import_budget_bytes = 200'000;
  ASSERT_EQ(start_migration(0, 0), "OK");
  cluster.run_step();
  fill_slot(0, 3000);

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_THAT(get_latest_migration(source).message, HasSubstr("the slots grew"));
  EXPECT_EQ(count_keys(source), 3000);
}

TEST_F(MigrationTest, FailsIfSlotsOutgrowServingMemoryDuringCopy) {
  target.memory_limits.max_memory_bytes = target.memory_limits.import_budget_bytes + 200'000;
  ASSERT_EQ(start_migration(0, 0), "OK");
  cluster.run_step();
  fill_slot(0, 3000);

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_THAT(get_latest_migration(source).message, HasSubstr("95% of serving memory"));
  EXPECT_EQ(count_keys(source), 3000);
}

TEST_F(MigrationTest, RetiredShardAcceptsNoSlots) {
  target.get_keyspace().set_record(kRetiredRecordName, "");
  ASSERT_EQ(start_migration(0, 0), "OK");
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(get_latest_migration(source).message,
            "the target shard is being removed from the cluster");
}

TEST_F(MigrationTest, RemovalOfTargetEndsHandoff) {
  cluster.packet_filter = make_drop_filter<DecisionConfirmation>();
  ASSERT_EQ(start_migration(0, 0), "OK");
  cluster.run_for(1s);
  cluster.get_cluster_map().merge_shard_removal(target.get_id());
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(get_latest_migration(source).state, "success");
}

// The source is removed after a handoff that the prepared target has not heard of.
class RemovedSourceTest : public PartitionAfterSealTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(migrate_until_partition());
    ASSERT_TRUE(cluster.run_until([&] { return !source.get_transfers().has_unfinished_jobs(); }));
    cluster.get_cluster_map().merge_shard_removal(source.get_id());
    cluster.run_for(1s);
  }
};

INSTANTIATE_TEST_SUITE_P(Seals, RemovedSourceTest, testing::Values(0, 8));

TEST_P(RemovedSourceTest, AssignmentToASubstituteAbortsPreparedTarget) {
  cluster.get_cluster_map().merge_assignment({Slot{0}, Slot{0}}, {{100}, ShardId{999}});
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(get_latest_migration(target).message, "the source shard was removed");
}

TEST_P(RemovedSourceTest, HandoffInTheMapActivatesPreparedTarget) {
  cluster.get_cluster_map().merge_assignment({Slot{0}, Slot{0}}, {{2}, target.get_id()});
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(target.get_slot_state(0), SlotState::kStable);
}

}  // namespace
}  // namespace slotkv::transfer_test
