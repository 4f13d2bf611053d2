#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

using EventLoopTest = ShardTest;

TEST_F(EventLoopTest, BusySignalsKeepAComputingPrimary) {
  const Term term = primary.get_services().log.get_term();
  primary.stall_event_loop(10s, /*is_computing=*/true);
  world.run_for(11s);
  EXPECT_EQ(client.run_command({"SET", key, "value"}), "OK");
  EXPECT_EQ(replica.get_services().log.get_term(), term);
}

TEST_F(EventLoopTest, BlockedPrimaryIsReplacedAfterItsBusySignalsEnd) {
  const Term term = primary.get_services().log.get_term();
  primary.stall_event_loop(10s, /*is_computing=*/false);
  world.run_for(2s);
  EXPECT_EQ(replica.get_services().log.get_term(), term);
  world.run_for(2s);
  EXPECT_GT(replica.get_services().log.get_term(), term);
}

}  // namespace
}  // namespace slotkv::simulation
