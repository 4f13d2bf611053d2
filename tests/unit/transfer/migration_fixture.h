#pragma once

#include <gtest/gtest.h>

#include "unit/transfer/test_cluster.h"

namespace slotkv::transfer_test {

inline constexpr Slot kSlot{0};

// A source and a target shard, and the CLUSTER SETSLOT commands that migrate kSlot between them.
class MigrationFixture : public testing::Test {
 protected:
  explicit MigrationFixture(size_t shard_count) : cluster(shard_count) {}

  std::string set_importing() {
    return cluster.run_waiting_command([&](auto waited) {
      return target.get_migrations().set_slot_importing(kSlot, source.get_id(), waited);
    });
  }

  std::string set_migrating() {
    return cluster.run_waiting_command([&](auto waited) {
      return source.get_migrations().set_slot_migrating(kSlot, target.get_id(), waited);
    });
  }

  std::string set_owner(TestShard& shard) {
    return cluster.run_waiting_command([&](auto waited) {
      return shard.get_migrations().set_slot_owner(kSlot, target.get_id(), waited);
    });
  }

  // Migrates kSlot until the target has prepared, and pauses the handoff.
  void prepare_slot() {
    cluster.config.paused_handoff_slots = make_slots(0, 0);
    ASSERT_EQ(TestCluster::start_migration(source, make_slots(0, 0), target), "OK");
    ASSERT_TRUE(run_until_prepared());
    cluster.run_for(10ms);
  }

  bool run_until_prepared() {
    return cluster.run_until([&] {
      const std::optional<SlotMove> move = target.get_replica_transfers().find_move(kSlot);
      return move && move->phase == MovePhase::kPrepared;
    });
  }

  TestCluster cluster;
  TestShard& source = cluster.get_shard(0);
  TestShard& target = cluster.get_shard(1);
};

}  // namespace slotkv::transfer_test
