#include "simulation/recording_subscriber.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;

// A proxy connection publishes through a shard without slots, which the test then removes.
class RemovalOrderTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::string key = get_hash_tag(Slot{1});
    publisher.send_bytes(format_text("SET {} 1\r\nPUBLISH seats 1\r\n", key), 2);
    ASSERT_EQ(publisher.receive_text(), "OK");
    ASSERT_EQ(publisher.receive_text(), "0");
    size_t last_index = 0;
    while (cluster.find_owner(make_slot(last_index + 1)) == &removed_primary) {
      ++last_index;
    }
    ASSERT_EQ(client.run_command(
                  {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "0", std::to_string(last_index), "NODE",
                   format_identifier(next_primary.get_services().log.get_node_id())}),
              "OK");
    world.run_for(1s);
  }
  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  void publish_around_removal() {
    // The third primary appears silent, so the second message takes the shard of `next_primary`.
    proxy.set_link_reading(*cluster.get_shards()[2].machines[0], false);
    BlockingClient reader = proxy.connect();
    reader.send_command({"GET", get_hash_tag(make_slot(kSlotCount - 1))});
    world.run_for(100ms);
    ASSERT_EQ(publisher.run_command({"PUBLISH", "orders", "held"}), "1");
    ASSERT_EQ(client.run_command({"CLUSTER", "RETIRESHARD"}), "OK");
    ASSERT_EQ(publisher.run_command({"PUBLISH", "orders", "sold"}), "1");
  }
  // The third shard gets no gossip, and the first message only at release_first_message.
  void delay_first_message() {
    cluster.get_network().set_message_filter([this](const Endpoint& recipient, PeerChannel channel,
                                                    std::string& message) {
      if (channel == PeerChannel::kPubSub && message.find("held") != std::string::npos) {
        return false;
      }
      return channel != PeerChannel::kGossip ||
             std::ranges::none_of(cluster.get_shards()[2].machines, [&](const Machine* machine) {
               return machine->get_address().get_peer_endpoint() == recipient;
             });
    });
  }
  void release_first_message() { cluster.get_network().set_message_filter({}); }
  static auto match_both_messages() {
    return ElementsAre("[message, orders, held]", "[message, orders, sold]");
  }

  Cluster cluster{{.shard_count = 3}};
  World& world = cluster.get_world();
  Machine& removed_primary = *cluster.get_shards()[0].machines[0];
  Machine& next_primary = *cluster.get_shards()[1].machines[0];
  Machine& third_replica = *cluster.get_shards()[2].machines[1];
  ProxyMachine proxy{cluster};
  BlockingClient publisher = proxy.connect();
  BlockingClient client = cluster.connect_to(removed_primary);
};

TEST_F(RemovalOrderTest, ProxyAwaitsTheEndOfTheRemovedShard) {
  ProxyMachine subscriber_proxy(cluster);
  RecordingSubscriber subscriber(world, subscriber_proxy, "SUBSCRIBE orders");
  // This message ends the wait for the handoff.
  cluster.connect_to(next_primary).run_command({"PUBLISH", "orders", "opened"});
  ASSERT_THAT(subscriber.take_texts(), ElementsAre("[message, orders, opened]"));
  const auto set_links_reading = [&](bool is_enabled) {
    for (const Machine* machine : cluster.get_shards()[0].machines) {
      subscriber_proxy.set_link_reading(*machine, is_enabled);
    }
  };
  set_links_reading(false);  // One of them is its source of the map.
  publish_around_removal();
  world.run_for(100ms);
  set_links_reading(true);
  EXPECT_THAT(subscriber.take_texts(), match_both_messages());
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(RemovalOrderTest, NodeWithAnOutdatedMapAwaitsTheLastMessages) {
  RecordingSubscriber subscriber(world, third_replica, "SUBSCRIBE orders");
  delay_first_message();
  publish_around_removal();
  world.run_for(100ms);
  release_first_message();
  EXPECT_THAT(subscriber.take_texts(1500ms), match_both_messages());
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(RemovalOrderTest, OverdueMessageClosesTheSubscribersOfANode) {
  RecordingSubscriber subscriber(world, third_replica, "SUBSCRIBE orders");
  delay_first_message();
  publish_around_removal();
  world.run_for(4s);
  EXPECT_TRUE(subscriber.get_socket().is_open());
  world.run_for(7s);
  EXPECT_FALSE(subscriber.get_socket().is_open());
  release_first_message();
  EXPECT_THAT(subscriber.take_texts(2s), testing::IsEmpty());
}

TEST_F(RemovalOrderTest, RetiredShardRefusesMessages) {
  ASSERT_EQ(client.run_command({"CLUSTER", "RETIRESHARD"}), "OK");
  EXPECT_THAT(client.run_command({"PUBLISH", "orders", "held"}), StartsWith("-CLUSTERDOWN"));
}

}  // namespace
}  // namespace slotkv::simulation
