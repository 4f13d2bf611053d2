#include "simulation/command_generator.h"

#include <gtest/gtest.h>

namespace slotkv::simulation {
namespace {

TEST(CommandGeneratorTest, EveryDataCommandIsDrawnAndSucceeds) {
  World world(/*seed=*/1);
  const KeyGroup group{.slots = {Slot{1}, Slot{2}, Slot{3}}};
  CommandGenerator generator(world, group);
  ReferenceKeyspace reference(group.slots);
  std::set<std::string_view> succeeded_names;
  for (size_t index = 0; index < 20'000; ++index) {
    world.run_for(1ms);
    const Command command = index % 2 == 0 ? generator.draw_write() : generator.draw_read();
    const Reply reply = reference.run_command(command, World::to_wall_time(world.get_elapsed()));
    ASSERT_NE(format_reply(reply), "-ERR syntax error") << testing::PrintToString(command);
    if (!reply.is_error()) {
      succeeded_names.insert(get_command_spec(command).name);
    }
  }
  for (const CommandSpec& command : get_command_table()) {
    EXPECT_EQ(succeeded_names.contains(command.name), is_data_command(command))
        << command.name << " needs a valid row in tests/simulation/command_templates.cpp";
  }
}

}  // namespace
}  // namespace slotkv::simulation
