#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class SmallWindowTest : public ShardTest {
 protected:
  SmallWindowTest()
      : ShardTest({.replication = {.max_inflight_bytes = 1, .checkpoint_log_bytes = 1}}) {}
};

TEST_F(SmallWindowTest, ReplicaThatCommittedTheFirstEntryAloneCanRestart) {
  world.run_for(1s);
  for (Machine* machine : {&replica, &other_replica}) {
    machine->kill_process();
    machine->start_process();
    EXPECT_TRUE(world.run_until([&] { return machine->is_serving(); }, 5s));
  }
}

}  // namespace
}  // namespace slotkv::simulation
