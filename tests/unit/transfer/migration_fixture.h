#pragma once

#include <gtest/gtest.h>

#include "unit/transfer/test_cluster.h"

namespace slotkv::transfer_test {

inline constexpr Slot kSlot{0};

// A source and a target shard, and the CLUSTER SETSLOT steps that migrate kSlot between them.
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

  TestCluster cluster;
  TestShard& source = cluster.get_shard(0);
  TestShard& target = cluster.get_shard(1);
};

}  // namespace slotkv::transfer_test
