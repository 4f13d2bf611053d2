// The settings with which docs/internals/replication.md replaces a silent primary within 200 ms.

#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class FastFailoverTest : public ShardTest {
 protected:
  FastFailoverTest() : ShardTest(make_settings()) { world.run_for(6s); }

  static NodeSettings make_settings() {
    NodeSettings settings;
    settings.replication.heartbeat_interval = 25ms;
    settings.replication.election_timeout = 150ms;
    return settings;
  }
};

TEST_F(FastFailoverTest, WritesResumeWithin200Milliseconds) {
  ASSERT_EQ(client.run_command({"SET", key, "sold"}), "OK");
  const Duration start_time = world.get_elapsed();
  network.isolate_machine(primary);
  BlockingClient new_client = cluster.connect_to(wait_for_new_primary());
  EXPECT_EQ(new_client.run_command({"SET", key, "refunded", "GET"}), "sold");
  EXPECT_LE(world.get_elapsed() - start_time, 200ms);
}

TEST_F(FastFailoverTest, SlowRequestsCauseNoElection) {
  const Term term = primary.get_services().log.get_term();
  primary.set_request_duration(100ms);
  for (int count = 0; count < 5; ++count) {
    EXPECT_EQ(client.run_command({"SINTERCARD", "1", key}), "0");
  }
  EXPECT_EQ(replica.get_services().log.get_term(), term);
}

}  // namespace
}  // namespace slotkv::simulation
