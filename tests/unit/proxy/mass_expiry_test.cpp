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

// Each hash keeps a field without a deadline, so no key is deleted.
class MassFieldExpiryTest : public MassExpiryTest {
 protected:
  // Returns shortly before one field of each hash expires.
  void subscribe_before_field_expiry(SocketServer& server) {
    const std::string clock_key = make_key(1, "clock");
    const Duration start_time = world.get_elapsed();
    ASSERT_EQ(client.run_command({"SET", clock_key, "1", "PX", "10000"}), "OK");
    const std::string deadline = client.run_command({"PEXPIRETIME", clock_key});
    const auto writer = Socket::connect_to(world, primary);
    writer->set_byte_handler([](std::string_view) {});
    std::string requests;
    for (size_t index = 1; index <= kKeyCount; ++index) {
      std::string name = make_key(1, std::to_string(index));
      name.resize(43, '.');
      requests += format_text("HSET {} owner 1\r\nHSETEX {} PXAT {} FIELDS 1 hold 1\r\n", name,
                              name, deadline);
      if (index % 1000 == 0) {
        writer->send_bytes(std::exchange(requests, {}), 0, {});
        world.run_for(20ms);
      }
    }
    subscriber = Socket::connect_to(world, server);
    subscriber->send_commands({{"SUBSCRIBE", "__keyevent@0__:hexpired"}}, [](const auto&) {});
    world.run_for(start_time + 9980ms - world.get_elapsed());
    subscriber->set_byte_handler([this](std::string_view bytes) { byte_count += bytes.size(); });
  }
};

TEST_F(MassFieldExpiryTest, NodeSlowsDownBesideAnIdleSubscriberOfKeys) {
  RecordingSubscriber idle_subscriber(world, primary, "SUBSCRIBE __keyevent@0__:expired");
  subscribe_before_field_expiry(primary);
  subscriber->set_client_reading(false);
  world.run_for(1500ms);
  expect_all_events();
}

TEST_F(MassFieldExpiryTest, StalledCommitReleasesNoBurst) {
  subscribe_before_field_expiry(primary);
  subscriber->set_client_reading(false);
  replica.stall_disk(400ms);
  other_replica.stall_disk(400ms);
  world.run_for(800ms);
  expect_all_events();
}

TEST_F(MassFieldExpiryTest, PausedReplicaReceivesNoBurst) {
  subscribe_before_field_expiry(replica);
  subscriber->set_client_reading(false);
  replica.pause_process(400ms);
  world.run_for(800ms);
  expect_all_events();
}

TEST_F(MassFieldExpiryTest, IdleSubscriberOfKeysOnAnotherMemberDoesNotSetThePace) {
  RecordingSubscriber idle_subscriber(world, replica, "SUBSCRIBE __keyevent@0__:expired");
  subscribe_before_field_expiry(primary);
  subscriber->set_client_reading(false);
  world.run_for(1500ms);
  expect_all_events();
}

TEST_F(MassFieldExpiryTest, ProxySlowsDownToTheRateOfANode) {
  subscribe_before_field_expiry(proxy);
  subscriber->set_client_reading(false);
  world.run_for(1500ms);
  expect_all_events();
}

TEST_F(MassFieldExpiryTest, CurrentSubscriberKeepsTheFullRate) {
  subscribe_before_field_expiry(replica);
  world.run_for(800ms);
  EXPECT_EQ(byte_count, kKeyCount * kEventBytes);
}

TEST_F(MassExpiryTest, StalledSubscriberOfFieldsKeepsTheFullRate) {
  RecordingSubscriber stalled_subscriber(world, primary, "SUBSCRIBE __keyevent@0__:hexpired");
  stalled_subscriber.get_socket().set_client_reading(false);
  for (int index = 0; index < 8; ++index) {
    client.run_command({"PUBLISH", "__keyevent@0__:hexpired", std::string(512 * kKiB, 'x')});
  }
  subscribe_before_expiry(primary);
  world.run_for(800ms);
  EXPECT_EQ(byte_count, kKeyCount * kEventBytes);
  EXPECT_TRUE(stalled_subscriber.get_socket().is_open());
}

TEST_F(MassExpiryTest, IdleSubscriberOfFieldsDoesNotSetThePace) {
  RecordingSubscriber idle_subscriber(world, replica, "SUBSCRIBE __keyevent@0__:hexpired");
  subscribe_before_expiry(primary);
  subscriber->set_client_reading(false);
  world.run_for(800ms);
  expect_all_events();
}

}  // namespace
}  // namespace slotkv::simulation
