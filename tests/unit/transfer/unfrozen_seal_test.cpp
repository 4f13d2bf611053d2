// A source seals its copy while it accepts writes, and freezes the slots only with the handoff.

#include <gtest/gtest.h>

#include "transfer/slot_imports.h"
#include "unit/transfer/migration_fixture.h"

namespace slotkv::transfer_test {
namespace {

class UnfrozenSealTest : public MigrationFixture {
 protected:
  UnfrozenSealTest() : MigrationFixture(/*shard_count=*/2) {}

  void SetUp() override {
    source.set_string(key, "0");
    ASSERT_EQ(TestCluster::start_migration(source, slots, target), "OK");
  }

  // Runs until the source has the acknowledgement of the first seal, but has not processed it.
  void delay_acknowledgement(const std::function<void()>& action) {
    std::optional<Packet> delayed_packet;
    cluster.packet_filter = [&](const Packet& packet) {
      const TransferMessage message = packet.decode_message();
      const auto* progress = std::get_if<MigrationProgress>(&message.body);
      if (progress != nullptr && progress->state == TargetState::kPrepared) {
        delayed_packet = packet;
      }
      return !delayed_packet;
    };
    ASSERT_TRUE(cluster.run_until([&] { return delayed_packet.has_value(); }));
    ASSERT_EQ(source.get_slot_state(0), SlotState::kStable);
    cluster.packet_filter = {};
    action();
    cluster.deliver_packet(*delayed_packet);
    cluster.run_step();
  }

  // Writes in the first `write_count` steps. Returns the number of steps with frozen slots.
  size_t migrate_beside_writes(size_t write_count) {
    size_t frozen_step_count = 0;
    size_t last_value = 0;
    EXPECT_TRUE(cluster.run_until([&] {
      frozen_step_count += source.get_slot_state(0) == SlotState::kMigrating ? 1 : 0;
      if (source.get_slot_state(0) == SlotState::kStable && last_value < write_count) {
        source.set_string(key, std::to_string(++last_value));
      }
      return target.get_slot_state(0) == SlotState::kStable;
    }));
    EXPECT_EQ(target.find_string(key), std::to_string(last_value));
    return frozen_step_count;
  }

  const SlotSet slots = make_slots(0, 0);
  const std::string key = make_key(0, "counter");
};

TEST_F(UnfrozenSealTest, SlotsWithoutWritesAreNeverFrozen) {
  EXPECT_EQ(migrate_beside_writes(0), 0);
}

TEST_F(UnfrozenSealTest, SlotsAreNeverFrozenIfTheWritesPause) {
  EXPECT_EQ(migrate_beside_writes(cluster.config.max_unfrozen_seal_count), 0);
}

TEST_F(UnfrozenSealTest, ContinuousWritesEndWithAFreeze) {
  EXPECT_EQ(migrate_beside_writes(SIZE_MAX), 2);
}

TEST_F(UnfrozenSealTest, HandoffIsInTheBatchThatProcessesTheAcknowledgement) {
  delay_acknowledgement([] {});

  EXPECT_EQ(source.get_slot_state(0), SlotState::kAbsent);
}

TEST_F(UnfrozenSealTest, WriteRevokesAnAcknowledgedSeal) {
  delay_acknowledgement([&] { source.set_string(key, "late"); });

  EXPECT_EQ(source.get_slot_state(0), SlotState::kStable);
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(target.find_string(key), "late");
}

TEST_F(UnfrozenSealTest, WriteThatWaitsForTheWindowRevokesTheSeal) {
  delay_acknowledgement([&] {
    cluster.config.max_window_bytes = 1;
    source.set_string(key, "late");
  });

  EXPECT_EQ(source.get_slot_state(0), SlotState::kStable);
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(target.find_string(key), "late");
}

TEST_F(UnfrozenSealTest, ClaimOfAnImportRevokesTheSeal) {
  delay_acknowledgement([&] {
    ImportJobs& imports = source.get_imports();
    const uint64_t digest = compute_slot_imports_digest(imports.read_records(slots), slots);
    EXPECT_TRUE(imports.replace_runs(slots, digest, {{7, /*is_done=*/false, "claim", slots}}));
  });

  EXPECT_EQ(source.get_slot_state(0), SlotState::kStable);
  ASSERT_TRUE(cluster.run_until_idle());
  EXPECT_EQ(target.get_imports().read_records(slots).runs.size(), 1);
}

TEST_F(UnfrozenSealTest, SilentTargetStopsNoWrite) {
  ASSERT_TRUE(cluster.run_until([&] { return target.get_transfers().has_unfinished_jobs(); }));
  cluster.packet_filter = make_drop_filter<MigrationData>();

  EXPECT_FALSE(
      cluster.run_until([&] { return source.get_slot_state(0) != SlotState::kStable; }, 1s));
}

}  // namespace
}  // namespace slotkv::transfer_test
