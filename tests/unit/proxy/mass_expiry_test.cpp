#include "simulation/recording_subscriber.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

// The events of all keys take 24 MB, and a subscriber may have 8 MiB of output.
class MassExpiryTest : public ProxyTest {
 protected:
  static constexpr size_t kKeyCount = 250'000;
  static constexpr size_t kEventBytes = 97;
  static constexpr size_t kMaxOutputBytes = 8 * kMiB;

  static ProxySettings make_proxy_settings() {
    ProxySettings settings;
    settings.common.clients.max_subscriber_output_bytes = kMaxOutputBytes;
    return settings;
  }

  MassExpiryTest() : ProxyTest(make_proxy_settings()) {
    for (Machine* machine : {&primary, &replica, &other_replica}) {
      BlockingClient operator_client = cluster.connect_to(*machine);
      EXPECT_EQ(operator_client.run_command({"CONFIG", "SET", "notify-keyspace-events", "Ex"}),
                "OK");
      EXPECT_EQ(operator_client.run_command(
                    {"CONFIG", "SET", "max-subscriber-output", std::to_string(kMaxOutputBytes)}),
                "OK");
    }
  }

  // Returns shortly before all keys expire.
  void subscribe_before_expiry(SocketServer& server) {
    Command command{"MSETEX", std::to_string(kKeyCount)};
    for (size_t index = 0; index < kKeyCount; ++index) {
      const std::string name = make_key(1, std::to_string(index));
      command.insert(command.end(), {name + std::string(44 - name.size(), '.'), "1"});
    }
    command.insert(command.end(), {"PX", "2000"});
    const Duration start_time = world.get_elapsed();
    ASSERT_EQ(client.run_command(command), "1");
    world.run_for(500ms);
    subscriber = Socket::connect_to(world, server);
    subscriber->send_commands({{"SUBSCRIBE", "__keyevent@0__:expired"}}, [](const auto&) {});
    world.run_for(start_time + 1980ms - world.get_elapsed());
    subscriber->set_byte_handler([this](std::string_view bytes) { byte_count += bytes.size(); });
  }
  void expect_all_events() {
    subscriber->set_client_reading(true);
    world.run_for(3s);
    EXPECT_TRUE(subscriber->is_open());
    EXPECT_EQ(byte_count, kKeyCount * kEventBytes);
  }

  std::shared_ptr<Socket> subscriber;
  size_t byte_count = 0;
};

TEST_F(MassExpiryTest, StalledCommitReleasesNoBurst) {
  subscribe_before_expiry(primary);
  subscriber->set_client_reading(false);
  replica.stall_disk(400ms);
  other_replica.stall_disk(400ms);
  world.run_for(800ms);
  expect_all_events();
}

TEST_F(MassExpiryTest, PausedReplicaReceivesNoBurst) {
  subscribe_before_expiry(replica);
  subscriber->set_client_reading(false);
  replica.pause_process(400ms);
  world.run_for(800ms);
  expect_all_events();
}

TEST_F(MassExpiryTest, ProxySlowsDownToTheRateOfANode) {
  subscribe_before_expiry(proxy);
  subscriber->set_client_reading(false);
  world.run_for(1500ms);
  expect_all_events();
}

TEST_F(MassExpiryTest, SlowerSubscriberOnAProxyDelaysAndClosesNoOther) {
  const auto fast_subscriber = Socket::connect_to(world, primary);
  fast_subscriber->set_byte_handler([](std::string_view) {});
  fast_subscriber->send_bytes("SUBSCRIBE __keyevent@0__:expired\r\n", 0, {});
  RecordingSubscriber other_subscriber(world, proxy, "SUBSCRIBE news");
  subscribe_before_expiry(proxy);
  subscriber->set_client_reading(false);
  for (int count = 0; count < 10; ++count) {
    client.run_command({"PUBLISH", "news", "a"});
    ASSERT_THAT(other_subscriber.take_texts(), testing::ElementsAre("[message, news, a]"));
  }
  EXPECT_FALSE(subscriber->is_open());
}

TEST_F(MassExpiryTest, CurrentSubscriberKeepsTheFullRate) {
  subscribe_before_expiry(replica);
  world.run_for(400ms);
  EXPECT_EQ(byte_count, kKeyCount * kEventBytes);
}

}  // namespace
}  // namespace slotkv::simulation
