#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

TEST(ReplicatedDurabilityTest, MigratedSlotHasOneOwnerAfterAPowerLossOfAllMachines) {
  NodeSettings settings;
  settings.durability = Durability::kReplicated;
  Cluster cluster({.shard_count = 2, .settings = settings});
  const auto run_command = [&](size_t shard_index, const Command& command) {
    return cluster.connect_to(*Cluster::find_primary(cluster.get_shards()[shard_index]))
        .run_command(command);
  };
  for (size_t slot_index = 0; slot_index < 10; ++slot_index) {
    const std::string key = get_hash_tag(make_slot(slot_index));
    const std::string slot = std::to_string(slot_index);
    ASSERT_EQ(run_command(0, {"SET", key, std::string(200'000, 'x')}), "OK");
    ASSERT_EQ(run_command(0, {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE",
                              run_command(1, {"CLUSTER", "MYID"})}),
              "OK");
    cluster.get_world().run_for(500ms);
    ASSERT_EQ(run_command(1, {"STRLEN", key}), "200000");

    for (Machine& machine : cluster.get_machines()) {
      machine.lose_power();
      machine.start_process();
    }
    cluster.get_world().run_for(3s);

    ASSERT_THAT(run_command(0, {"STRLEN", key}), StartsWith("-MOVED"));
    ASSERT_EQ(run_command(1, {"STRLEN", key}), "200000");
  }
}

}  // namespace
}  // namespace slotkv::simulation
