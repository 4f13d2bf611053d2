// How long the keys of a cross-shard transaction stay locked after a crash, in simulated time.

#include "storage/transaction_table.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

// The first shard decides. The parameter is the time from the prepare to the crash.
class CrossShardFaultTest : public ProxyTest, public testing::WithParamInterface<int> {
 protected:
  bool is_locked() const {
    return foreign_primary.get_services().keyspace.get_transactions().has_prepares();
  }

  void start_transaction() {
    ASSERT_EQ(application.run_command({"MSET", key, "1", foreign_key, "1"}), "OK");
    world.run_for(500ms);
    ASSERT_EQ(application.run_command({"MULTI"}), "OK");
    ASSERT_EQ(application.run_command({"INCR", key}), "QUEUED");
    ASSERT_EQ(application.run_command({"INCR", foreign_key}), "QUEUED");
    application.send_command({"EXEC"});
    ASSERT_TRUE(world.run_until([this] { return is_locked(); }, 1s, 10us));
    world.run_for(Duration(GetParam()));
  }

  // Returns the value of the participant's key, once a direct write can use it.
  std::string wait_for_unlocked_value() {
    return cluster.connect_to(foreign_primary).run_command({"INCRBY", foreign_key, "0"});
  }
};

TEST_P(CrossShardFaultTest, KeysAreFreeWithin500MsAfterTheProxyDies) {
  start_transaction();
  const Duration crash_time = world.get_elapsed();
  proxy.kill_process();

  const std::string value = wait_for_unlocked_value();

  EXPECT_LT(world.get_elapsed() - crash_time, 500ms);
  EXPECT_EQ(client.run_command({"GET", key}), value);
}

TEST_P(CrossShardFaultTest, KeysAreFreeWithin100MsAfterTheDeciderFailsOver) {
  start_transaction();
  network.isolate_machine(primary);
  Machine& successor = wait_for_new_primary();
  const Duration failover_time = world.get_elapsed();

  wait_for_unlocked_value();

  EXPECT_LT(world.get_elapsed() - failover_time, 100ms);
  EXPECT_EQ(application.receive_text(), "[2, 2]");
  EXPECT_EQ(wait_for_unlocked_value(), "2");
  EXPECT_EQ(cluster.connect_to(successor).run_command({"GET", key}), "2");
}

TEST_P(CrossShardFaultTest, KeysAreFreeWithin100MsAfterTheFailoverOfADeciderThatDiesWithTheProxy) {
  start_transaction();
  proxy.kill_process();
  network.isolate_machine(primary);
  Machine& successor = wait_for_new_primary();
  const Duration failover_time = world.get_elapsed();

  const std::string value = wait_for_unlocked_value();

  EXPECT_LT(world.get_elapsed() - failover_time, 100ms);
  EXPECT_EQ(cluster.connect_to(successor).run_command({"GET", key}), value);
}

INSTANTIATE_TEST_SUITE_P(CrashDelaysInMicroseconds, CrossShardFaultTest,
                         testing::Range(0, 6000, 750));

}  // namespace
}  // namespace slotkv::simulation
