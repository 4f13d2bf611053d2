// When a ticking server sends its replies to a proxy.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "simulation/proxy_machine.h"

namespace slotkv::simulation {
namespace {

// Each of three servers has one primary and two replicas, and a proxy writes and reads all shards.
class TickOutputTest : public testing::Test {
 protected:
  static constexpr size_t kShardCount = 3;
  static constexpr Duration kTickInterval = 4ms;  // Longer than a simulated commit.

  static NodeSettings make_settings() {
    NodeSettings settings;
    settings.batch_interval = kTickInterval / 2;
    return settings;
  }

  void SetUp() override {
    world.run_for(500ms);
    for (size_t index = 0; index < kShardCount; ++index) {
      writers.push_back(proxy.connect());
      readers.push_back(proxy.connect());
      ASSERT_EQ(readers.back().run_command({"READONLY"}), "OK");
    }
    run_load(1s);
  }
  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  void send_requests() {
    for (size_t index = 0; index < kShardCount; ++index) {
      const std::string key = get_hash_tag(cluster.get_shards()[index].pinned_slot);
      writers[index].send_command({"INCR", key});
      readers[index].send_command({"EXISTS", key + "absent"});
      ++unread_reply_counts[index];
    }
  }
  void run_load(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 250us) {
      send_requests();
      world.run_for(250us);
    }
  }
  void receive_read_replies() {
    for (size_t index = 0; index < kShardCount; ++index) {
      for (size_t& count = unread_reply_counts[index]; count > 0; --count) {
        ASSERT_EQ(readers[index].receive_text(), "0");
      }
    }
  }
  // Drops all peer messages until every read is answered, and returns how long that takes.
  Duration measure_reads_during_stall() {
    cluster.get_network().set_message_filter(
        [](const Endpoint&, PeerChannel, std::string&) { return false; });
    const Duration start_time = world.get_elapsed();
    receive_read_replies();
    cluster.get_network().set_message_filter({});
    return world.get_elapsed() - start_time;
  }
  uint64_t count_sends() {
    uint64_t send_count = 0;
    for (Machine* machine : cluster.get_shards()[0].machines) {
      send_count += machine->get_server().count_client_sends();
    }
    return send_count;
  }

  Cluster cluster{
      {.shard_count = kShardCount, .settings = make_settings(), .shared_host_count = 3}};
  World& world = cluster.get_world();
  ProxyMachine proxy{cluster};
  std::deque<BlockingClient> writers;
  std::deque<BlockingClient> readers;
  std::array<size_t, kShardCount> unread_reply_counts{};
};

TEST_F(TickOutputTest, ReadsAndCommitsOfATickShareOneSend) {
  // One cycle of BatchPacer's regular trials at kTickInterval, so the sends of a trial count.
  constexpr Duration kLoadDuration = 3072ms;
  const uint64_t old_send_count = count_sends();
  run_load(kLoadDuration);
  const uint64_t tick_count = 3 * (kLoadDuration / kTickInterval);
  EXPECT_THAT(count_sends() - old_send_count,
              testing::AllOf(testing::Ge(tick_count), testing::Le(tick_count * 5 / 4)));
}

TEST_F(TickOutputTest, StalledCommitsDelayReadsByAtMostOneTick) {
  EXPECT_LE(measure_reads_during_stall(), 2 * kTickInterval + 1ms);
}

// The last request waits in the proxy for up to one interval, depending on its phase. The mean is
// 1 ms higher if the reads of the second tick also wait for the stalled commit of the first.
TEST_F(TickOutputTest, StalledCommitDelaysOnlyTheReadsOfItsOwnTick) {
  std::vector<Duration> durations(128);
  Duration phase{};
  for (Duration& duration : durations) {
    run_load(100ms - world.get_elapsed() % kTickInterval + phase);
    duration = measure_reads_during_stall();
    phase = (phase + 250us) % kTickInterval;
  }
  EXPECT_LE(std::reduce(durations.begin(), durations.end()) / std::ssize(durations),
            kTickInterval * 3 / 2 + 750us);
  std::ranges::sort(durations);
  EXPECT_LE(durations[durations.size() * 9 / 10], 2 * kTickInterval + 1ms);
  EXPECT_LT(durations[durations.size() * 99 / 100], 3 * kTickInterval);
}

}  // namespace
}  // namespace slotkv::simulation
