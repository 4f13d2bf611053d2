// Pipelined EVALSHAs of a script that neither the proxy nor a node has.

#include <gtest/gtest-spi.h>

#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

class MissingScriptTest : public ProxyTest {
 protected:
  static constexpr int kMissCount = 50;

  // Another client keeps writing to the other shard.
  Duration measure_pipelined_misses() {
    BlockingClient caller = proxy.connect();
    BlockingClient writer = cluster.connect_to(foreign_primary);
    const Duration start_time = world.get_elapsed();
    for (int index = 0; index < kMissCount; ++index) {
      caller.send_command({"EVALSHA", std::string(40, '0'), "1", key});
    }
    for (int index = 0; index < kMissCount; ++index) {
      do {
        writer.send_command({"INCR", foreign_key});
      } while (!world.run_until([&] { return caller.has_reply(); }, 5ms));
      EXPECT_THAT(caller.receive_text(), StartsWith("-NOSCRIPT"));
    }
    return world.get_elapsed() - start_time;
  }
};

TEST_F(MissingScriptTest, StoppedShardDelaysFewMisses) {
  for (Machine* member : cluster.get_shards()[1].machines) {
    member->pause_process(60s);
  }
  EXPECT_LT(measure_pipelined_misses(), 500ms);
}

// An expected failure: see README.md#known-issues.
TEST_F(MissingScriptTest, SlowShardDelaysFewMisses) {
  for (Machine* member : cluster.get_shards()[1].machines) {
    member->set_extra_disk_latency(30ms);
  }
  const Duration delay = measure_pipelined_misses();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, 500ms), "delay");
}

}  // namespace
}  // namespace slotkv::simulation
