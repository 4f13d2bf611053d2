#include "storage/reply_history.h"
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

TEST_F(LostReplyTest, WatchedScriptGetsItsReply) {
  application.run_command({"WATCH", key});
  run_without_replies(
      {{"MULTI"}, {"EVAL", "return redis.call('INCR', KEYS[1])", "1", key}, {"EXEC"}});
  replace_primary();
  for (const char* expected : {"OK", "QUEUED", "[1]"}) {
    EXPECT_EQ(application.receive_text(), expected);
  }
  EXPECT_EQ(application.run_command({"GET", key}), "1");
}

TEST_F(LostReplyTest, PublishingWritesGetTheirRepliesAndPublishOnce) {
  run_without_replies({{"MULTI"},
                       {"INCR", key},
                       {"SPUBLISH", key, "first"},
                       {"EXEC"},
                       {"SPUBLISH", key, "second"}});
  proxy.reset_link(primary);
  for (const char* expected : {"OK", "QUEUED", "QUEUED", "[1, 0]", "0"}) {
    EXPECT_EQ(application.receive_text(), expected);
  }
  EXPECT_EQ(count_calls(primary, "spublish"), 2);
}

TEST_F(LostReplyTest, PipelineBeyondTheWindowRunsOnce) {
  constexpr size_t kWriteCount = 2 * kCircuitWindowBytes / kKiB;
  run_without_replies(std::vector<Command>(kWriteCount, {"RPUSH", key, std::string(kKiB, 'x')}));
  replace_primary();
  for (size_t length = 1; length <= kWriteCount; ++length) {
    ASSERT_EQ(application.receive_text(), std::to_string(length));
  }
  EXPECT_EQ(application.run_command({"LLEN", key}), std::to_string(kWriteCount));
}

TEST_F(LostReplyTest, WriteLargerThanTheWindowGetsItsReply) {
  network.isolate_machine(primary);
  application.send_command({"RPUSH", key, std::string(2 * kCircuitWindowBytes, 'x')});
  world.run_for(50ms);
  proxy.set_link_reading(primary, false);
  network.restore_all_links();
  world.run_for(100ms);
  ASSERT_EQ(client.run_command({"LLEN", key}), "1");
  replace_primary();
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_EQ(application.run_command({"LLEN", key}), "1");
}

TEST_F(LostReplyTest, BatchWithManyRepliesKeepsAll) {
  constexpr size_t kElementCount = 200;
  const std::string element(3000, 'x');
  Command push(kElementCount + 3, element);
  push[0] = "RPUSH";
  push[1] = key;
  client.run_command(push);
  run_without_replies(std::vector<Command>(kElementCount, {"LPOP", key}));
  replace_primary();
  for (size_t index = 0; index < kElementCount; ++index) {
    ASSERT_EQ(application.receive_text(), element) << index;
  }
  EXPECT_EQ(application.run_command({"LLEN", key}), "1");
}

TEST_F(LostReplyTest, BlockingPopGetsItsElement) {
  client.run_command({"RPUSH", key, "first", "second"});
  run_without_replies({{"BLPOP", key, "0"}});
  replace_primary();
  EXPECT_EQ(application.receive_text(), format_text("[{}, first]", key));
  EXPECT_EQ(application.run_command({"LLEN", key}), "1");
}

TEST_F(LostReplyTest, BlockingPopThatHasFoundNothingKeepsWaiting) {
  run_without_replies({{"BLMOVE", key, other_key, "LEFT", "RIGHT", "0"}});
  replace_primary();
  world.run_for(500ms);
  other_application.run_command({"RPUSH", key, "job"});
  EXPECT_EQ(application.receive_text(), "job");
}

TEST_F(LostReplyTest, LargeRepliesAreRecovered) {
  const std::string job(5000, 'x');
  const std::string value(kMiB, 'y');
  client.run_command({"RPUSH", key, job});
  client.run_command({"SET", other_key, value});
  run_without_replies({{"LPOP", key}, {"MULTI"}, {"GET", other_key}, {"INCR", key}, {"EXEC"}});
  replace_primary();
  const std::vector<std::string> replies{job, "OK", "QUEUED", "QUEUED", "[" + value + ", 1]"};
  for (const std::string& expected : replies) {
    EXPECT_TRUE(application.receive_text() == expected);
  }
}

// The primary fails after the proxy has received the start of the reply.
TEST_F(LostReplyTest, PartlyReceivedElementIsRecovered) {
  const std::string job(2 * kCircuitWindowBytes, 'x');
  client.run_command({"RPUSH", key, job});
  run_without_replies({{"BLPOP", key, "0"}});
  primary.pause_process(10s);
  proxy.set_link_reading(primary, true);
  world.run_for(20ms);
  replace_primary();
  EXPECT_TRUE(application.receive_text() == format_text("[{}, {}]", key, job));
}

TEST_F(LostReplyTest, OversizedReplyStaysUnknownAndItsWriteIsNotRepeated) {
  client.run_command({"RPUSH", key, std::string(ReplyHistory::kMaxLargeReplyBytes, 'x'), "second"});
  run_without_replies({{"LPOP", key}});
  replace_primary();
  EXPECT_THAT(application.receive_text(), StartsWith("-UNKNOWN"));
  EXPECT_EQ(application.run_command({"LLEN", key}), "1");
}

TEST_F(LostReplyTest, NodeKeepsNoReplyBeyondItsHistoryLimit) {
  constexpr size_t kMaxHistoryBytes = kMiB;
  for (Machine* machine : {&replica, &other_replica}) {
    machine->get_startup_settings().clients.max_reply_history_bytes = kMaxHistoryBytes;
    machine->kill_process();
    machine->start_process();
    world.run_for(2s);
  }
  client.run_command({"RPUSH", key, "first", std::string(kMaxHistoryBytes, 'x')});
  run_without_replies({{"LPOP", key}, {"LPOP", key}});
  replace_primary();
  EXPECT_EQ(application.receive_text(), "first");
  EXPECT_EQ(application.receive_text().substr(0, 8), "-UNKNOWN");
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
