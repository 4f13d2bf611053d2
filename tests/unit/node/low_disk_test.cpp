// A shard whose disks all have less free space than min-free-disk-space.

#include <gtest/gtest-spi.h>

#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class LowDiskTest : public ShardTest {
 protected:
  void SetUp() override {
    for (Machine* machine : {&primary, &replica, &other_replica}) {
      machine->get_services().log.record_free_disk_bytes(48 * kMiB, /*min_free_bytes=*/64 * kMiB);
    }
    world.run_for(1s);
    ASSERT_THAT(client.run_command({"SET", key, "held"}), StartsWith("-OOM"));
  }
};

// An expected failure: see docs/known-issues.md.
TEST_F(LowDiskTest, MigrationDoesNotUseTheReservedSpace) {
  BlockingClient source = cluster.connect_to(foreign_primary);
  ASSERT_EQ(source.run_command({"SET", make_key(kForeignSlot), std::string(kMiB, 'v')}), "OK");
  const std::string slot = std::to_string(kForeignSlot);
  ASSERT_EQ(source.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE",
                                format_node_id(primary)}),
            "OK");
  world.run_for(3s);

  const bool has_migrated = cluster.find_owner(make_slot(kForeignSlot)) == &primary;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_migrated), "has_migrated");
}

}  // namespace
}  // namespace slotkv::simulation
