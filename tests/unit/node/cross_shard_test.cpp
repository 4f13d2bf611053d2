#include <ranges>

#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class CrossShardTest : public testing::Test {
 protected:
  auto list_running_machines() {
    return cluster.get_machines() | std::views::filter(&Machine::is_running);
  }
  // Returns the first reply other than MOVED, or the fourth MOVED.
  std::string follow_redirects(Machine& machine, const Command& command, int redirect_count = 0) {
    std::string reply = cluster.connect_to(machine).run_command(command);
    for (Machine& target : cluster.get_machines()) {
      if (redirect_count < 3 && reply.starts_with("-MOVED ") &&
          reply.ends_with(format_text(" {}:7000", target.get_name()))) {
        return follow_redirects(target, command, redirect_count + 1);
      }
    }
    return reply;
  }

  Cluster cluster{{.shard_count = 3}};
  const std::string first_key = get_hash_tag(make_slot(1));
  const std::string same_shard_key = get_hash_tag(make_slot(2));
  const std::string other_shard_key = get_hash_tag(make_slot(8000));
  const std::string refusal = "-CROSSSLOT Keys in request don't hash to the same slot";
  const std::string script = "for _, key in ipairs(ARGV) do redis.call('SET', key, 1) end return 1";
};

TEST_F(CrossShardTest, EveryNodeRefusesDeclaredKeysOfTwoShards) {
  for (Machine& machine : list_running_machines()) {
    BlockingClient client = cluster.connect_to(machine);
    for (const Command& command : {Command{"MGET", first_key, same_shard_key, other_shard_key},
                                   Command{"RENAME", other_shard_key, first_key},
                                   Command{"WATCH", first_key, other_shard_key},
                                   Command{"EVAL", "return 1", "2", first_key, other_shard_key}}) {
      EXPECT_EQ(client.run_command(command), refusal) << machine.get_name() << command[0];
    }
    EXPECT_EQ(follow_redirects(machine, {"MGET", first_key, same_shard_key}), "[nil, nil]");
  }
}

TEST_F(CrossShardTest, RedirectsOfAScriptWithUndeclaredKeysEnd) {
  for (Machine& machine : list_running_machines()) {
    EXPECT_EQ(follow_redirects(machine, {"EVAL", script, "1", first_key, other_shard_key}),
              refusal);
    EXPECT_EQ(follow_redirects(machine, {"EVAL", script, "0", first_key, other_shard_key}),
              refusal);
    EXPECT_EQ(follow_redirects(machine, {"EXISTS", first_key}), "0");
    EXPECT_EQ(follow_redirects(machine, {"EVAL", script, "0", same_shard_key}), "1");
  }
}

TEST_F(CrossShardTest, ExecIsRedirected) {
  for (Machine& machine : list_running_machines()) {
    EXPECT_THAT(cluster.connect_to(machine).run_transaction({{"MGET", first_key, other_shard_key}}),
                StartsWith("-MOVED "));
  }
}

}  // namespace
}  // namespace slotkv::simulation
