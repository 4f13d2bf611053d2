#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

using ImportPublicationTest = ShardTest;

// The source's slow syncs lengthen the time between the check for conflicts and the publication.
TEST_F(ImportPublicationTest, WriteToAnOwnedSlotDuringAPullPrecedesTheCheckOrFollowsTheCommit) {
  for (Machine* machine : std::span(cluster.get_shards()[1].machines).first(3)) {
    machine->set_extra_disk_latency(20ms);
  }
  BlockingClient writer = cluster.connect_to(primary);
  size_t commit_count = 0;
  for (size_t round = 0; round < 30; ++round) {
    const std::string id = format_text("job{}", round);
    const std::string owned_slot = std::to_string(kForeignSlot + 2 * round);
    const std::string pulled_slot = std::to_string(kForeignSlot + 2 * round + 1);
    const std::string name = make_key(kForeignSlot + 2 * round);
    ASSERT_EQ(client.run_command(
                  {"IMPORT", "BEGIN", id, "SLOTSRANGE", owned_slot, pulled_slot, "NOCONFLICT"}),
              "OK");
    ASSERT_EQ(client.run_command({"IMPORT", "APPLY", id, "loader", "1", "SET", name, "imported"}),
              "OK");
    ASSERT_EQ(cluster.connect_to(foreign_primary)
                  .run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", owned_slot, owned_slot,
                                "NODE", format_node_id(primary)}),
              "OK");
    world.run_for(1s);

    client.send_command({"IMPORT", "COMMIT", id, "1"});
    world.run_for(round * 10ms);
    writer.run_command({"SET", name, "live", "NX"});

    const bool is_committed = client.receive_text() == "OK";
    commit_count += is_committed ? 1 : 0;
    ASSERT_EQ(writer.run_command({"GET", name}), is_committed ? "imported" : "live") << round;
  }
  EXPECT_GT(commit_count, 0);
  EXPECT_LT(commit_count, 30);
}

}  // namespace
}  // namespace slotkv::simulation
