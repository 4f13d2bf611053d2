#include "unit/node/paused_handoff.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

using ProxyRetryTimeoutTest = ProxyTest;

TEST_F(ProxyRetryTimeoutTest, EndsARequestWhoseCircuitsAreAllAborted) {
  ASSERT_EQ(application.run_command({"SET", key, "1"}), "OK");
  application.send_command({"WAIT", "3", "200"});
  for (int index = 0; index < 60 && !application.has_reply(); ++index) {
    world.run_for(100ms);
    client.run_command({"CLIENT", "KILL", "TYPE", "normal"});
  }
  ASSERT_TRUE(application.has_reply());
  EXPECT_THAT(application.receive_text(),
              testing::AllOf(StartsWith("-CLUSTERDOWN"), HasSubstr(primary.get_name())));
}

TEST_F(ProxyRetryTimeoutTest, RunsOnceForAPipelineThatAServingShardRefuses) {
  primary.get_services().settings.unavailable_timeout = 100ms;  // Until each redirect.
  pause_at_handoff(cluster, Slot{1}, primary, foreign_primary);
  const Duration start_time = world.get_elapsed();
  for (int index = 0; index < 30; ++index) {
    application.send_command({"INCR", key});
  }
  while (world.get_elapsed() - start_time < 6s) {
    ASSERT_EQ(other_application.run_command({"SET", other_key, "1"}), "OK");
    world.run_for(20ms);
  }
  for (int index = 0; index < 30; ++index) {
    ASSERT_TRUE(application.has_reply()) << index;
    EXPECT_THAT(application.receive_text(),
                testing::AllOf(StartsWith("-CLUSTERDOWN"), HasSubstr("ASK 1 ")));
  }
}

TEST_F(ProxyRetryTimeoutTest, RunsOnceForAPipelineOverSeveralUnreachableShards) {
  for (const Shard& stopped_shard : cluster.get_shards()) {
    for (Machine* machine : stopped_shard.machines) {
      machine->kill_process();
    }
  }
  world.run_for(10ms);
  application.send_command({"INCR", key});
  application.send_command({"INCR", foreign_key});
  world.run_for(4900ms);
  ASSERT_FALSE(application.has_reply());
  world.run_for(200ms);
  for (int index = 0; index < 2; ++index) {
    ASSERT_TRUE(application.has_reply()) << index;
    EXPECT_THAT(application.receive_text(), StartsWith("-CLUSTERDOWN"));
  }
}

TEST_F(ProxyRetryTimeoutTest, WaitingRequestReplacesAnIsolatedSourceOfTheMap) {
  ProxyMachine stale_proxy(cluster, {.seeds = {replica.get_address().get_client_endpoint()}});
  BlockingClient buyer = stale_proxy.connect();
  ASSERT_EQ(buyer.run_command({"INCR", key}), "1");
  network.isolate_machine(replica);
  stale_proxy.hold_link(primary);
  stale_proxy.hold_link(other_replica);
  migrate_slot(1);
  primary.kill_process();
  other_replica.kill_process();
  world.run_for(6s);  // The proxy pings its idle links.
  EXPECT_EQ(buyer.run_command({"INCR", key}), "2");
}

TEST_F(ProxyRetryTimeoutTest, SlowlyReadPipelineSurvivesManyMigrations) {
  constexpr size_t kKeyCount = 12;
  constexpr size_t kRepliesPerMigration = 8 * kKeyCount;
  const std::string value(100 * kKiB, 'x');
  for (size_t index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(application.run_command({"SET", make_key(index), value}), "OK");
  }
  application.get_socket().set_client_reading(false);
  for (size_t index = 0; index < kKeyCount * kRepliesPerMigration; ++index) {
    application.send_command({"GET", make_key(index % kKeyCount)});
  }
  for (size_t slot_index = 0; slot_index < kKeyCount; ++slot_index) {
    application.get_socket().set_client_reading(false);
    migrate_slot(slot_index);
    world.run_for(500ms);
    application.get_socket().set_client_reading(true);
    for (size_t count = 0; count < kRepliesPerMigration; ++count) {
      const std::string reply = application.receive_text();
      ASSERT_TRUE(reply == value) << reply;
    }
  }
}

TEST_F(ProxyRetryTimeoutTest, RefusedSlotDoesNotMarkItsShardAsDown) {
  pause_at_handoff(cluster, Slot{1}, primary, foreign_primary);
  ASSERT_THAT(application.run_command({"INCR", key}), StartsWith("-CLUSTERDOWN"));
  proxy.reset_link(primary);
  world.run_for(1ms);
  EXPECT_EQ(other_application.run_command({"INCR", other_key}), "1");
}

}  // namespace
}  // namespace slotkv::simulation
