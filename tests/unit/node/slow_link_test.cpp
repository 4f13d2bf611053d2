#include <gtest/gtest-spi.h>

#include "replication/messages.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

// The primary's replication messages share one queue that sends 20 Mbit/s.
class SlowLinkTest : public ShardTest {
 protected:
  static constexpr Duration kDurationPerKiB = 410us;

  SlowLinkTest() {
    network.set_message_filter([this](const Endpoint&, PeerChannel channel, std::string& bytes) {
      Duration delay{};
      if (is_link_slow && channel == PeerChannel::kReplication && is_from_primary(bytes)) {
        queue_end_time_ = std::max(queue_end_time_, world.get_elapsed()) +
                          kDurationPerKiB * static_cast<int64_t>(bytes.size() / kKiB);
        delay = queue_end_time_ - world.get_elapsed();
      }
      network.set_extra_delay(primary, {.output = delay});
      return true;
    });
  }

  // Sends `write_count` writes of 32 KiB. Returns the time until another client's write succeeds.
  Duration measure_outage_after_burst(int write_count) {
    for (int index = 0; index < write_count; ++index) {
      client.send_command({"SET", key, std::string(32 * kKiB, 'x')});
      world.run_for(1ms);
    }
    return measure_outage();
  }

  Duration measure_outage() {
    const Duration start_time = world.get_elapsed();
    for (; world.get_elapsed() - start_time < 60s; world.run_for(10ms)) {
      Machine* machine = Cluster::find_primary(shard);
      if (machine == nullptr) {
        continue;
      }
      BlockingClient writer = cluster.connect_to(*machine);
      writer.send_command({"SET", other_key, "sold"});
      if (world.run_until([&] { return writer.has_reply(); }, 500ms) &&
          writer.receive_text() == "OK") {
        return world.get_elapsed() - start_time;
      }
    }
    ADD_FAILURE() << "no write succeeded within 60 s";
    return Duration::max();
  }

  bool is_link_slow = true;

 private:
  bool is_from_primary(std::string_view bytes) const {
    const std::optional<ReplicationMessage> message = decode_replication_message(bytes);
    return message && message->header.sender_id == primary.get_services().log.get_node_id();
  }

  Duration queue_end_time_{};
};

TEST_F(SlowLinkTest, SmallBacklogOfThePrimaryStopsWritesForAtMostTwoSeconds) {
  EXPECT_LE(measure_outage_after_burst(10), 2s);
}

TEST_F(SlowLinkTest, LargeBacklogOfThePrimaryStopsWritesForAtMostTwoSeconds) {
  EXPECT_LE(measure_outage_after_burst(512), 2s);
}

// Expected to fail: see README.md#known-issues.
// The commit window has opened on fast links, and admits the whole burst once they are slow.
TEST_F(SlowLinkTest, SmallWritesOnLinksThatHaveJustBecomeSlowStopWritesForAtMostTwoSeconds) {
  is_link_slow = false;
  ASSERT_LE(measure_outage_after_burst(512), 100ms);
  is_link_slow = true;
  for (int index = 0; index < 16'000; ++index) {
    client.send_command({"SET", key, std::string(kKiB, 'x')});
  }
  world.run_for(10ms);

  const Duration outage = measure_outage();

  EXPECT_NONFATAL_FAILURE(EXPECT_LE(outage, 2s), "outage");
}

// A new cluster, in which 512 connections each send one write of 32 KiB.
class LightWriterBurst : public SlowLinkTest {
 public:
  Duration measure_outage_after_delay(Duration start_delay) {
    world.run_for(start_delay);
    std::vector<BlockingClient> writers;
    for (int index = 0; index < 512; ++index) {
      writers.emplace_back(cluster.connect_to(primary))
          .send_command({"SET", key, std::string(32 * kKiB, 'x')});
    }
    world.run_for(10ms);
    const Duration outage = measure_outage();
    TearDown();
    return outage;
  }

 private:
  void TestBody() override {}
};

// The outage depends on the phases of the timers, so one run does not show its maximum.
TEST(SlowLinkBurstTest, BurstOfLightWritersStopsWritesForAtMostTwoSeconds) {
  for (int index = 0; index < 61; ++index) {
    const Duration outage = LightWriterBurst().measure_outage_after_delay(index * 7ms);
    EXPECT_LE(outage, 2s) << "index=" << index;
  }
}

}  // namespace
}  // namespace slotkv::simulation
