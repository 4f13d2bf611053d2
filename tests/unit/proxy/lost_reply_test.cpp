#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

class LostReplyTest : public ProxyTest {
 protected:
  // The primary commits `commands`, but the proxy gets no reply.
  void run_without_replies(const std::vector<Command>& commands) {
    proxy.set_link_reading(primary, false);
    for (const Command& command : commands) {
      application.send_command(command);
    }
    world.run_for(100ms);
  }
  void replace_primary() {
    primary.kill_process();
    proxy.reset_link(primary);
    wait_for_new_primary();
  }
};

TEST_F(LostReplyTest, NextPrimaryReturnsTheRepliesOfAPipeline) {
  run_without_replies({{"INCR", key},
                       {"SET", key, "9", "NX"},
                       {"MULTI"},
                       {"INCR", key},
                       {"GET", key},
                       {"EXEC"},
                       {"EVAL", "return redis.call('INCR', KEYS[1])", "1", key}});
  replace_primary();
  for (const char* expected : {"1", "nil", "OK", "QUEUED", "QUEUED", "[2, 2]", "3"}) {
    EXPECT_EQ(application.receive_text(), expected);
  }
  EXPECT_EQ(application.run_command({"GET", key}), "3");
  EXPECT_EQ(get_statistics().recovered_reply_count, 4);
}

TEST_F(LostReplyTest, UncommittedWritesRunOnceAfterTheCommittedOnes) {
  run_without_replies({{"INCR", key}});
  proxy.reset_link(primary);
  network.isolate_machine(primary);
  application.send_command({"INCR", key});
  application.send_command({"INCR", key});
  wait_for_new_primary();
  for (const char* expected : {"1", "2", "3"}) {
    EXPECT_EQ(application.receive_text(), expected);
  }
  EXPECT_EQ(application.run_command({"GET", key}), "3");
}

TEST_F(LostReplyTest, ReplicaReadFollowsARecoveredReply) {
  application.run_command({"READONLY"});
  Machine& reader = find_reader();
  network.isolate_machine(reader);
  run_without_replies({{"INCR", key}});
  proxy.reset_link(primary);
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_EQ(application.run_command({"GET", key}), "1");
}

TEST_F(LostReplyTest, FormerOwnerReturnsTheReplyAfterAMigration) {
  run_without_replies({{"INCR", key}});
  migrate_slot(1);
  proxy.reset_link(primary);
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_EQ(application.run_command({"GET", key}), "1");
}

TEST_F(LostReplyTest, LargeReplyStaysUnknownAndItsWriteIsNotRepeated) {
  client.run_command({"RPUSH", key, std::string(5000, 'x'), "second"});
  run_without_replies({{"LPOP", key}});
  replace_primary();
  EXPECT_THAT(application.receive_text(), StartsWith("-UNKNOWN"));
  EXPECT_EQ(application.run_command({"LLEN", key}), "1");
}

TEST_F(LostReplyTest, WriteBeforeACheckpointOfRestartedMembersIsNotRepeated) {
  run_without_replies({{"INCR", key}});
  const std::array members{&primary, &replica, &other_replica};
  for (Machine* machine : members) {
    ASSERT_THAT(cluster.connect_to(*machine).run_command({"BGSAVE"}), StartsWith("Background"));
  }
  world.run_for(1s);
  std::ranges::for_each(members, &Machine::kill_process);
  proxy.reset_link(primary);
  std::ranges::for_each(members, &Machine::start_process);
  world.run_for(3s);
  EXPECT_THAT(application.receive_text(), StartsWith("-UNKNOWN"));
  EXPECT_EQ(application.run_command({"GET", key}), "1");
}

TEST_F(LostReplyTest, DirectClientCannotQueryReplies) {
  EXPECT_THAT(client.run_command({"CLIENT", "OUTCOMES", "1", "0", "12345678"}),
              HasSubstr("for slotkv-proxy only"));
  EXPECT_THAT(application.run_command({"CLIENT", "OUTCOMES", "1", "0", "12345678"}),
              HasSubstr("not available through a proxy"));
}

}  // namespace
}  // namespace slotkv::simulation
