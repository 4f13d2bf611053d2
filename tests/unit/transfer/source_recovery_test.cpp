#include <gtest/gtest.h>

#include "transfer/slot_recovery.h"
#include "unit/transfer/test_cluster.h"

namespace slotkv::transfer_test {
namespace {

// The source of a migration is recovered on a member that has only the start of the job.
class SourceRecoveryTest : public testing::Test {
 protected:
  static constexpr size_t kKeyCount = 2000;

  void SetUp() override {
    write_keys("free");
    ASSERT_EQ(TestCluster::start_migration(source, make_slots(0, 0), target), "OK");
    survivor_records = source.get_keyspace().get_records();
    cluster.run_step();
  }

  void write_keys(std::string_view value) {
    for (size_t index = 0; index < kKeyCount; ++index) {
      source.set_string(make_key(0, std::to_string(index)), value);
    }
  }

  size_t count_target_keys(std::string_view value) {
    size_t key_count = 0;
    for (size_t index = 0; index < kKeyCount; ++index) {
      key_count += target.find_string(make_key(0, std::to_string(index))) == value;
    }
    return key_count;
  }

  void recover_source() {
    for (const auto& [name, value] : survivor_records) {
      source.get_keyspace().set_record(name, value);
    }
    source.get_keyspace().set_slot_status(Slot{0}, survivor_status);
    source.begin_recovery_epoch();
  }

  bool is_target_prepared() {
    const std::optional<SlotMove> move = target.get_replica_transfers().find_move(Slot{0});
    return move && move->phase == MovePhase::kPrepared;
  }

  OwnerPosition read_source_position() {
    return source.get_transfers().get_recovery().make_report().position;
  }

  // Moves the messages of type Body to `delayed_packets`.
  template <typename Body>
  void delay_packets() {
    cluster.packet_filter = [this](const Packet& packet) {
      const bool is_delayed = std::holds_alternative<Body>(packet.decode_message().body);
      if (is_delayed) {
        delayed_packets.push_back(packet);
      }
      return !is_delayed;
    };
  }

  TestCluster cluster{2};
  TestShard& source = cluster.get_shard(0);
  TestShard& target = cluster.get_shard(1);
  const SlotStatus survivor_status = source.get_keyspace().get_slot_status(Slot{0});
  RecordMap survivor_records;
  std::vector<Packet> delayed_packets;
};

TEST_F(SourceRecoveryTest, TargetDiscardsAPartialChunkOfALostAttempt) {
  cluster.ignores_target_windows = true;
  target.memory_limits.import_budget_bytes =
      source.get_keyspace().get_slot_counters(Slot{0}).memory_bytes * 3 / 2;
  source.fail_over();
  ASSERT_TRUE(cluster.run_until([&] {
    return std::ranges::any_of(target.get_replica_keyspace().get_records(), [](const auto& record) {
      return record.first.starts_with("transfer/chunk-offset/");
    });
  }));
  target.fail_over();

  recover_source();
  write_keys("sold");

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(count_target_keys("free"), 0);
  EXPECT_EQ(count_target_keys("sold"), kKeyCount);
}

TEST_F(SourceRecoveryTest, LateProgressOfALostAttemptHandsOffNoStaleCopy) {
  source.fail_over();
  std::optional<Packet> acceptance;
  cluster.packet_filter = [&](const Packet& packet) {
    const TransferMessage message = packet.decode_message();
    const auto* progress = std::get_if<MigrationProgress>(&message.body);
    if (progress != nullptr && progress->chunk_count == 0) {
      acceptance = packet;
    }
    return progress == nullptr || progress->state != TargetState::kPrepared;
  };
  ASSERT_TRUE(cluster.run_until([&] { return is_target_prepared(); }));
  cluster.packet_filter = {};

  recover_source();
  write_keys("sold");
  cluster.deliver_packet(acceptance.value());

  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(count_target_keys("free"), 0);
  EXPECT_EQ(count_target_keys("sold"), kKeyCount);
}

TEST_F(SourceRecoveryTest, CopyStartsAtMostSixteenTimesAfterARecovery) {
  cluster.packet_filter = make_drop_filter<MigrationProgress>();
  recover_source();
  for (int start_count = 0; start_count < 16; ++start_count) {
    cluster.run_for(5ms);
    ASSERT_NE(source.get_migrations().list_migrations().at(0).state, "failed");
    source.fail_over();
  }
  cluster.run_for(5ms);
  EXPECT_EQ(source.get_migrations().list_migrations().at(0).message,
            "the copy was interrupted 16 times, last because the source shard has a new primary");
}

TEST_F(SourceRecoveryTest, NewAttemptDropsNoCopyThatAwaitsItsActivation) {
  delay_packets<DecisionNotice>();
  ASSERT_TRUE(cluster.run_until([&] { return !delayed_packets.empty(); }));
  recover_source();
  write_keys("free");  // The survivor has not deleted them.
  delay_packets<MigrationOffer>();
  cluster.run_for(5ms);

  cluster.packet_filter = {};
  for (const Packet& packet : delayed_packets) {
    cluster.deliver_packet(packet);
  }

  ASSERT_TRUE(cluster.run_until_idle());
  ASSERT_EQ(target.get_slot_state(0), SlotState::kStable);
  EXPECT_EQ(count_target_keys("free"), kKeyCount);
}

TEST_F(SourceRecoveryTest, PositionPrecedesASealOnlyUntilItsFreeze) {
  const OwnerPosition initial_position = read_source_position();
  cluster.packet_filter = [](const Packet& packet) {
    const TransferMessage message = packet.decode_message();
    const auto* progress = std::get_if<MigrationProgress>(&message.body);
    return progress == nullptr || progress->state != TargetState::kPrepared;
  };
  ASSERT_TRUE(cluster.run_until([&] { return is_target_prepared(); }));
  const OwnerPosition seal =
      target.get_transfers().get_recovery().make_report().copies.at(0).version.position;

  EXPECT_LT(initial_position, seal);
  EXPECT_EQ(read_source_position(), seal);

  // The freeze times out, and then the job fails and is erased.
  cluster.packet_filter = [](const Packet&) { return false; };
  ASSERT_TRUE(cluster.run_until([&] { return source.get_slot_state(0) == SlotState::kStable; }));
  EXPECT_GE(read_source_position(), seal);
  cluster.run_for(21s);
  ASSERT_FALSE(source.get_transfers().has_unfinished_jobs());
  EXPECT_GE(read_source_position(), seal);
}

TEST_F(SourceRecoveryTest, WriteOfANewPrimaryCommitsWithItsTerm) {
  const uint64_t previous_term = read_source_position().term;
  source.fail_over();

  source.set_string(make_key(0, "0"), "sold");
  source.get_transfers().finish_client_batch();

  EXPECT_GT(read_source_position().term, previous_term);
}

TEST(SlotRecoveryTest, RaisesNoEpochOfASlotThatMigratesBetweenTheRounds) {
  TestCluster cluster{2};
  TestShard& owner = cluster.get_shard(0);
  SlotRecovery& recovery = owner.get_transfers().get_recovery();
  const SlotReport report = recovery.make_report();
  const RecoveryPlan plan{
      .decisions = {{make_slots(0, 0), {{100}, report.shard_id}, SlotAction::kRaiseEpoch}}};
  ASSERT_TRUE(recovery.prepare_plan(plan, compute_report_digest(report, plan)));

  ASSERT_EQ(TestCluster::start_migration(owner, make_slots(0, 0), cluster.get_shard(1)), "OK");
  EXPECT_FALSE(recovery.commit_plan(plan));
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_FALSE(recovery.commit_plan(plan));

  EXPECT_EQ(owner.get_keyspace().get_slot_state(Slot{0}), SlotState::kAbsent);
}

}  // namespace
}  // namespace slotkv::transfer_test
