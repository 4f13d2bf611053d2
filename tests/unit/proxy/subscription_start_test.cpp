// The point of each shard's log at which a subscription starts.

#include <gtest/gtest-spi.h>

#include "simulation/recording_subscriber.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class SubscriptionStartTest : public ProxyTest {
 protected:
  // Subscribes on `server` amid the messages of `publisher`. Each that has counted the subscriber
  // must arrive. Returns the number of other messages that have arrived.
  int subscribe_amid_messages(SocketServer& server, BlockingClient& publisher) {
    constexpr int kMessageCount = 100;
    const std::string channel = format_text("news{}", ++channel_count);
    RecordingSubscriber subscriber(world, server, "PING");
    for (int number = 0; number < kMessageCount; ++number) {
      if (number == 10) {
        subscriber.send_request("SUBSCRIBE " + channel);
      }
      publisher.send_command({"PUBLISH", channel, std::to_string(number)});
      world.run_for(100us);
    }
    const std::vector<std::string> texts = subscriber.take_texts();
    int counted_count = 0;
    for (int number = 0; number < kMessageCount; ++number) {
      if (publisher.receive_text() == "1") {
        ++counted_count;
        EXPECT_THAT(texts, Contains(format_text("[message, {}, {}]", channel, number)));
      }
    }
    EXPECT_GT(counted_count, 0);
    return static_cast<int>(texts.size() - 1) - counted_count;
  }

  // Acknowledges an MSET, whose participant does not learn the outcome.
  void create_unresolved_prepare() {
    ASSERT_EQ(application.run_command({"CONFIG", "SET", "notify-keyspace-events", "E$"}), "OK");
    for (Machine* member : shard.machines) {
      for (Machine* foreign_member : cluster.get_shards().back().machines) {
        network.cut_link(*member, *foreign_member);
        network.cut_link(*foreign_member, *member);
      }
    }
    ASSERT_EQ(application.run_command({"MSET", key, "a", foreign_key, "a"}), "OK");
  }
  // Subscribes to a channel of each shard, and returns how many of their publishers count that.
  int count_registered_channels() {
    RecordingSubscriber subscriber(world, proxy, "PING");
    const std::array channels{make_key(1, "news"), make_key(kForeignSlot, "news")};
    subscriber.send_request(format_text("SSUBSCRIBE {} {}", channels[0], channels[1]));
    world.run_for(6s);
    int registered_count = 0;
    for (const std::string& channel : channels) {
      registered_count += application.run_command({"SPUBLISH", channel, "a"}) == "1" ? 1 : 0;
    }
    return registered_count;
  }

  int channel_count = 0;
};

TEST_F(SubscriptionStartTest, PublishCountsExactlyTheReceivers) {
  application.run_transaction({{"SET", key, "a"}, {"PUBLISH", "other", "a"}});
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(subscribe_amid_messages(primary, client), 0);
    EXPECT_EQ(subscribe_amid_messages(proxy, application), 0);
    EXPECT_EQ(subscribe_amid_messages(foreign_primary, application), 0);
  }
}

TEST_F(SubscriptionStartTest, CountedSubscriberOfAReplicaGetsTheMessage) {
  subscribe_amid_messages(replica, replica_client);
  for (const auto& cluster_shard : cluster.get_shards()) {
    subscribe_amid_messages(*cluster_shard.machines[1], application);
  }
}

TEST_F(SubscriptionStartTest, MessageThatIsPipelinedBeforeTheSubscriptionDoesNotArrive) {
  RecordingSubscriber subscriber(world, primary, "PING");
  subscriber.send_request("PUBLISH news old\r\nSUBSCRIBE news");
  EXPECT_THAT(subscriber.take_texts(), ElementsAre("0", "[subscribe, news, 1]"));
}

TEST_F(SubscriptionStartTest, EventOfAnAcknowledgedCrossShardWriteDoesNotArrive) {
  ASSERT_EQ(application.run_command({"CONFIG", "SET", "notify-keyspace-events", "E$"}), "OK");
  for (const Command& write :
       {Command{"MSET", key, "a", foreign_key, "a"},
        Command{"EVAL", "redis.call('SET', KEYS[1], 1) return redis.call('SET', KEYS[2], 1)", "2",
                key, foreign_key}}) {
    network.cut_link(primary, foreign_primary);
    network.cut_link(foreign_primary, primary);
    ASSERT_EQ(application.run_command(write), "OK");
    RecordingSubscriber subscriber(world, proxy, "PING");
    subscriber.send_request("SUBSCRIBE __keyevent@0__:set");
    world.run_for(20ms);
    network.restore_all_links();
    EXPECT_THAT(subscriber.take_texts(2s), ElementsAre("[subscribe, __keyevent@0__:set, 1]"));
    application.run_command({"SET", foreign_key, "b"});
    EXPECT_THAT(subscriber.take_texts(), ElementsAre(HasSubstr(foreign_key)));
  }
}

TEST_F(SubscriptionStartTest, UnresolvedPrepareDelaysNoSubscriptionToAnotherChannel) {
  const RecordingSubscriber event_subscriber(world, proxy, "SUBSCRIBE __keyevent@0__:set");
  create_unresolved_prepare();
  EXPECT_EQ(count_registered_channels(), 2);
}

TEST_F(SubscriptionStartTest, SubscriptionThatAwaitsAPrepareDelaysLaterOnes) {
  create_unresolved_prepare();
  RecordingSubscriber event_subscriber(world, proxy, "PING");
  event_subscriber.send_request("SUBSCRIBE __keyevent@0__:set");
  world.run_for(100ms);
  const int registered_count = count_registered_channels();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(registered_count, 2), "registered_count");  // A known issue.
}

TEST_F(SubscriptionStartTest, ConfirmedSubscriberIsCountedWhileALaterOneAwaitsAPrepare) {
  const std::string channel = "__keyevent@0__:set";
  ASSERT_EQ(application.run_command({"CONFIG", "SET", "notify-keyspace-events", "E$"}), "OK");
  const RecordingSubscriber other_subscriber(world, proxy, "SUBSCRIBE news");
  RecordingSubscriber first_subscriber(world, proxy, "PING");
  RecordingSubscriber second_subscriber(world, proxy, "PING");
  // The first outcome is delayed while the second subscription and a later prepare arrive.
  network.cut_link(primary, foreign_primary);
  network.cut_link(foreign_primary, primary);
  ASSERT_EQ(application.run_command({"MSET", key, "a", foreign_key, "a"}), "OK");
  first_subscriber.send_request("SUBSCRIBE " + channel);
  world.run_for(20ms);
  const bool is_participant =
      client.run_command({"INFO", "everything"}).find("prepared_transactions:1") !=
      std::string::npos;
  proxy.hold_link(is_participant ? foreign_primary : primary);
  application.send_command({"MSET", other_key, "a", make_key(kForeignSlot + 1), "a"});
  world.run_for(20ms);
  second_subscriber.send_request("SUBSCRIBE " + channel);
  world.run_for(150ms);
  network.restore_all_links();
  ASSERT_TRUE(world.run_until([&] { return first_subscriber.count_texts() > 0; }, 2s, 100us));
  const std::string participant_key = make_key(is_participant ? 1 : kForeignSlot, "count");
  EXPECT_EQ(
      other_application.run_transaction({{"INCR", participant_key}, {"PUBLISH", channel, "text"}}),
      "[1, 1]");
}

TEST_F(SubscriptionStartTest, PendingConfirmationDelaysNoLaterSubscription) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE first");
  application.run_transaction({{"SET", key, "a"}, {"PUBLISH", "other", "a"}});
  foreign_primary.pause_process(100ms);
  subscriber.send_request("UNSUBSCRIBE first");
  world.run_for(10ms);
  subscriber.send_request("SUBSCRIBE second");
  world.run_for(10ms);
  EXPECT_EQ(application.run_command({"PUBLISH", "second", "a"}), "1");
  EXPECT_THAT(
      subscriber.take_texts(1s),
      ElementsAre("[unsubscribe, first, 0]", "[subscribe, second, 1]", "[message, second, a]"));
}

TEST_F(SubscriptionStartTest, ContinuousSubscriptionsDelayNoEarlierConfirmation) {
  RecordingSubscriber subscriber(world, proxy, "PING");
  for (int count = 0; count < 500; ++count) {
    subscriber.send_request(format_text("SUBSCRIBE news{}", count));
    world.run_for(100us);
  }
  EXPECT_GT(subscriber.count_texts(), 250);
  EXPECT_EQ(subscriber.take_texts().size(), 500);
}

TEST_F(SubscriptionStartTest, ProxyWithoutAMapRefusesSubscriptions) {
  replica.kill_process();
  ProxyMachine new_proxy(cluster, {.seeds = {{replica.get_name(), 7000}}});
  RecordingSubscriber subscriber(world, new_proxy, "PING");
  subscriber.send_request("SUBSCRIBE news");
  EXPECT_THAT(subscriber.take_texts(ProxySettings().retry_timeout / 2), IsEmpty());
  EXPECT_THAT(subscriber.take_texts(ProxySettings().retry_timeout),
              ElementsAre(StartsWith("-CLUSTERDOWN")));
}

}  // namespace
}  // namespace slotkv::simulation
