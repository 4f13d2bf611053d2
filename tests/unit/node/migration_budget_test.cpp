#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

// These tests need real nodes, whose log gets no entry for a batch without effects.
class MigrationBudgetTest : public ShardTest {
 protected:
  MigrationBudgetTest() : ShardTest(make_settings()) {}

  static NodeSettings make_settings() {
    NodeSettings settings;
    settings.memory.import_budget_bytes = 256 * kKiB;
    settings.transfer.max_bytes_per_iteration = 2 * kKiB;
    return settings;
  }

  // Each effect keeps a copy of the value on the target until it commits.
  void send_chunk(int effect_count) {
    std::vector<Command> commands;
    commands.reserve(effect_count);
    for (int index = 0; index < effect_count; ++index) {
      commands.push_back({"EXPIRE", key, std::to_string(600 + index)});
    }
    ASSERT_THAT(client.run_transaction(commands), StartsWith("[1, "));
  }
};

TEST_F(MigrationBudgetTest, IdleTargetStagesAChunkThatItHasRolledBack) {
  client.run_command({"SET", key, std::string(4000, 'v')});
  for (int index = 0; index < 100; ++index) {
    client.run_command({"SET", make_key(1, std::to_string(index)), std::string(100, 'v')});
  }
  world.run_for(10s);  // The target logs its initial control records.
  const Keyspace& target_keyspace = foreign_primary.get_services().keyspace;
  ASSERT_EQ(client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                                format_node_id(foreign_primary)}),
            "OK");
  ASSERT_TRUE(world.run_until([&] { return target_keyspace.get_memory_usage().staged_bytes > 0; },
                              1s, 1us));

  // Each chunk fits into the budget, and the first is below the undo limit. Together they exceed
  // the budget, so the second is rolled back.
  for (Machine* machine : cluster.list_running_peers(foreign_primary)) {
    machine->pause_process(100ms);
  }
  send_chunk(/*effect_count=*/22);
  send_chunk(/*effect_count=*/32);

  EXPECT_TRUE(
      world.run_until([&] { return cluster.find_owner(make_slot(1)) == &foreign_primary; }, 30s));
}

}  // namespace
}  // namespace slotkv::simulation
