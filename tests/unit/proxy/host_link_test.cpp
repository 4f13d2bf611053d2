#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/proxy_machine.h"

namespace slotkv::simulation {
namespace {

// Two shards on four hosts whose agents tick, and a client that increments a counter in each.
class HostLinkTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    run_load(800ms);
    ASSERT_GT(get_statistics().agent_send_count, 50);
  }
  void TearDown() override {
    for (int index = 0; index < 2 * increment_count; ++index) {
      ASSERT_EQ(application.receive_text(), std::to_string(index / 2 + 1));
    }
    EXPECT_THAT(world.get_violations(), testing::IsEmpty());
  }

  const ProxyStatistics& get_statistics() const { return proxy.get_services().statistics; }

  // Returns the share of the proxy's sends that went to agents.
  double run_load(Duration duration) {
    const ProxyStatistics before = get_statistics();
    for (const Duration end_time = world.get_elapsed() + duration; world.get_elapsed() < end_time;
         ++increment_count) {
      application.send_command({"INCR", get_hash_tag(Slot{1})});
      application.send_command({"INCR", get_hash_tag(Slot{10000})});
      world.run_for(world.draw_duration({}, 600us));
    }
    const uint64_t agent_count = get_statistics().agent_send_count - before.agent_send_count;
    return static_cast<double>(agent_count) /
           static_cast<double>(agent_count + get_statistics().link_send_count -
                               before.link_send_count);
  }

  Cluster cluster{{.shard_count = 2, .random_seed = GetParam(), .host_count = 4}};
  World& world = cluster.get_world();
  Host& host = *cluster.get_machines()[0].find_host();
  ProxyMachine proxy{cluster};
  BlockingClient application = proxy.connect();
  int increment_count = 0;
};

TEST_P(HostLinkTest, SendsAboutOncePerTick) {
  const ProxyStatistics before = get_statistics();
  run_load(400ms);
  const ProxyStatistics& after = get_statistics();
  EXPECT_LT(after.agent_send_count + after.link_send_count -
                (before.agent_send_count + before.link_send_count),
            (after.primary_request_count - before.primary_request_count) / 5);
}

TEST_P(HostLinkTest, DeathOfTheAgentFailsNoRequest) {
  host.kill_agent();
  run_load(300ms);
  EXPECT_LT(proxy.get_services().clients.get_totals().buffer_bytes, 200 * sizeof(PendingRequest));
  host.start_agent();
  run_load(1s);
  EXPECT_GT(run_load(300ms), 0.5);
}

TEST_P(HostLinkTest, PauseOfTheAgentFailsNoRequestAndRepeatsNone) {
  host.pause_agent(400ms);
  run_load(1500ms);
  EXPECT_GT(run_load(300ms), 0.5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HostLinkTest, testing::Range<uint64_t>(1, 4));

TEST(TickTrackerTest, DefersClientsOnlyWhileManyRequestsAllWaitForTicks) {
  TickTracker tracker;
  const MonotonicTime now(1h);
  EXPECT_EQ(tracker.get_client_time(now), now);
  tracker.record_deadline(now - 100us, 2ms);
  for (int age = 100; age > 0; --age) {
    tracker.record_request(now - age * 2ms, /*is_ticked=*/true);
  }
  EXPECT_FALSE(tracker.is_loaded(now));
  for (int index = 0; index < 20; ++index) {
    tracker.record_request(now, /*is_ticked=*/true);
  }
  EXPECT_EQ(tracker.get_client_time(now), now + 900us);
  EXPECT_EQ(tracker.get_client_time(now + 1500us), now + 1500us);
  EXPECT_EQ(tracker.get_client_time(now + 2ms), now + 2ms);
  tracker.record_request(now, /*is_ticked=*/false);
  EXPECT_EQ(tracker.get_client_time(now), now);
}

TEST(TickTrackerTest, ConvergesOnTheEarlySamples) {
  TickTracker tracker;
  Random random(1);
  MonotonicTime deadline(1h);
  tracker.record_deadline(deadline + 450us, 2ms);
  for (int index = 0; index < 2000; ++index) {
    deadline += 2ms;
    tracker.record_deadline(deadline + Duration(index % 2 * random.draw_below(1400)), 2ms);
  }
  EXPECT_LT(std::chrono::abs(tracker.get_next_deadline(deadline + 1ms) - (deadline + 2ms)), 20us);
}

}  // namespace
}  // namespace slotkv::simulation
