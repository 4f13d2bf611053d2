// A shard whose disks all have less free space than min-free-disk-space.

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

TEST_F(LowDiskTest, MigrationDoesNotUseTheReservedSpace) {
  BlockingClient source = cluster.connect_to(foreign_primary);
  ASSERT_EQ(source.run_command({"SET", make_key(kForeignSlot), std::string(kMiB, 'v')}), "OK");
  const std::string slot = std::to_string(kForeignSlot);
  ASSERT_EQ(source.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE",
                                format_node_id(primary)}),
            "OK");
  world.run_for(3s);

  EXPECT_EQ(cluster.find_owner(make_slot(kForeignSlot)), &foreign_primary);
  EXPECT_EQ(source.run_command({"SET", make_key(kForeignSlot), "v"}), "OK");
}

}  // namespace
}  // namespace slotkv::simulation
