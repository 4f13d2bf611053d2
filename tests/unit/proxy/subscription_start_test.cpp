// The point of each shard's log at which a subscription starts.

#include "pubsub/peer_messages.h"
#include "simulation/recording_subscriber.h"
#include "unit/proxy/proxy_fixture.h"
#include "util/serialization.h"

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

TEST_F(SubscriptionStartTest, SubscriptionThatMatchesAStalledPrepareDelaysNoLaterOne) {
  create_unresolved_prepare();
  RecordingSubscriber event_subscriber(world, proxy, "PING");
  event_subscriber.send_request("SUBSCRIBE __keyevent@0__:set");
  world.run_for(100ms);
  EXPECT_EQ(count_registered_channels(), 2);
}

TEST_F(SubscriptionStartTest, OutcomeOfAStalledPrepareClosesOnlyTheSubscribersThatItMayPrecede) {
  const std::string channel = "__keyevent@0__:set";
  RecordingSubscriber earlier_subscriber(world, proxy, "SUBSCRIBE " + channel);
  create_unresolved_prepare();
  EXPECT_EQ(earlier_subscriber.take_texts().size(), 1);
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE " + channel);
  RecordingSubscriber other_subscriber(world, proxy, "SUBSCRIBE news");
  for (const std::string& name : {other_key, make_key(kForeignSlot + 1)}) {
    EXPECT_EQ(application.run_transaction({{"SET", name, "b"}, {"PUBLISH", "news", "b"}}),
              "[OK, 1]");
    EXPECT_THAT(subscriber.take_texts(), ElementsAre(HasSubstr(name)));
  }
  // The consumer turns to other members.
  proxy.hold_link(primary);
  proxy.hold_link(foreign_primary);
  earlier_subscriber.take_texts(0s);

  network.restore_all_links();

  EXPECT_THAT(subscriber.take_texts(3s), IsEmpty());
  EXPECT_FALSE(subscriber.get_socket().is_open());
  EXPECT_EQ(earlier_subscriber.take_texts().size(), 1);
  EXPECT_EQ(other_subscriber.take_texts().size(), 2);
  EXPECT_TRUE(other_subscriber.get_socket().is_open());
}

TEST_F(SubscriptionStartTest, ReplicaStartsASubscriptionBesideAStalledPrepare) {
  create_unresolved_prepare();
  for (const Shard& each_shard : cluster.get_shards()) {
    RecordingSubscriber subscriber(world, *each_shard.machines[1], "SUBSCRIBE __keyevent@0__:set");
    const std::string name = make_key(each_shard.pinned_slot.value);
    application.run_command({"SET", name, "b"});
    EXPECT_THAT(subscriber.take_texts(), ElementsAre(HasSubstr(name)));
  }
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

// Like Celery, the client subscribes to a key's name and reads it without awaiting the
// confirmation.
TEST_F(SubscriptionStartTest, ReadOrMessageHasTheResultDespiteALateBarrier) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE previous");
  foreign_primary.pause_process(100ms);
  subscriber.send_request("UNSUBSCRIBE previous");
  world.run_for(10ms);
  subscriber.send_request("SUBSCRIBE " + foreign_key);
  world.run_for(10ms);
  application.send_command({"GET", foreign_key});
  world.run_for(10ms);
  EXPECT_THAT(other_application.run_transaction(
                  {{"SET", foreign_key, "result"}, {"PUBLISH", foreign_key, "result"}}),
              StartsWith("[OK, "));
  if (application.receive_text() != "result") {
    EXPECT_THAT(subscriber.take_texts(3s),
                Contains(format_text("[message, {}, result]", foreign_key)));
  }
}

TEST_F(SubscriptionStartTest, ReadOnlyConnectionReadsAResultThatPrecedesTheSubscription) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE previous");
  application.run_command({"READONLY"});
  network.cut_link(primary, find_reader());
  client.run_transaction(
      {{"MSET", key, "result", other_key, "result"}, {"PUBLISH", key, "result"}});
  subscriber.send_request("SUBSCRIBE " + key);
  ASSERT_EQ(application.run_command({"EXISTS", other_key}), "0");
  EXPECT_EQ(application.run_command({"GET", key}), "result");
}

TEST_F(SubscriptionStartTest, UnconfirmedSubscriptionDelaysNoReadOfAnotherKey) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE " + key);
  foreign_primary.pause_process(200ms);
  subscriber.send_request("SUBSCRIBE " + foreign_key);
  world.run_for(10ms);
  const Duration start_time = world.get_elapsed();
  application.run_command({"MGET", key, other_key});
  EXPECT_LT(world.get_elapsed() - start_time, 50ms);
}

TEST_F(SubscriptionStartTest, ContinuousSubscriptionsToAKeyDoNotStarveItsReads) {
  constexpr int kReadCount = 100;
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE other");
  application.run_command({"SET", key, "a"});
  for (int count = 0; count < 500; ++count) {
    subscriber.send_request(format_text("UNSUBSCRIBE {}\r\nSUBSCRIBE {}", key, key));
    if (count < kReadCount) {
      application.send_command({"GET", key});
    }
    world.run_for(100us);
  }
  const Duration start_time = world.get_elapsed();
  for (int count = 0; count < kReadCount; ++count) {
    EXPECT_EQ(application.receive_text(), "a");
  }
  EXPECT_EQ(world.get_elapsed(), start_time);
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

TEST_F(SubscriptionStartTest, ShardThatAnswersTheFirstRequestLateClosesNoSubscriber) {
  for (const Duration duration : {1100ms, 1300ms, 1700ms, 3000ms}) {
    world.run_for(30s);  // The feeds close.
    for (Machine* member : cluster.get_shards().back().machines) {
      member->pause_process(duration);
    }
    RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE news");
    world.run_for(5s);
    ASSERT_TRUE(subscriber.get_socket().is_open()) << "duration=" << duration.count();
    subscriber.get_socket().close_socket();
  }
}

TEST_F(SubscriptionStartTest, SubscriptionDuringAFailoverIsNotClosed) {
  RecordingSubscriber earlier_subscriber(world, proxy, "SUBSCRIBE other");
  for (int round_index = 0; round_index < 5; ++round_index) {
    // Its heartbeats delay the election until it steps down.
    for (const Machine* member : shard.machines) {
      network.cut_link(*member, *Cluster::find_primary(shard));
    }
    RecordingSubscriber subscriber(world, proxy, "PING");
    subscriber.send_request(format_text("SUBSCRIBE news{}", round_index));
    std::deque<BlockingClient> publishers;
    for (Machine* member : std::span(shard.machines).first(Cluster::kFounderCount)) {
      publishers.push_back(cluster.connect_to(*member));
    }
    for (int message_index = 0; message_index < 300; ++message_index) {
      for (BlockingClient& publisher : publishers) {
        publisher.send_command({"PUBLISH", format_text("news{}", round_index), "text"});
      }
      world.run_for(10ms);
    }
    network.restore_all_links();
    EXPECT_THAT(subscriber.take_texts(3s), Contains(StartsWith("[subscribe")));
    EXPECT_TRUE(subscriber.get_socket().is_open()) << "round_index=" << round_index;
  }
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

// The first shard, and so the proxy, do not learn of a shard that the second one knows.
class AddedShardTest : public ShardTest {
 protected:
  // The proxy leaves a silent source of its map.
  explicit AddedShardTest(FormatVersion format_version = kLatestFormatVersion)
      : ShardTest({.replication = {.initial_format_version = format_version}}) {
    world.run_for(100ms);
    for (const bool is_reading : {false, true}) {
      for (const Machine* member : cluster.get_shards().back().machines) {
        proxy.set_link_reading(*member, is_reading);
      }
      world.run_for(2s);
    }
  }

  void add_hidden_shard() {
    network.set_message_filter(
        [this](const Endpoint& recipient, PeerChannel channel, std::string& message) {
          if (channel == PeerChannel::kPubSub && omits_dependencies) {
            PubSubPeerMessage decoded = decode_value<PubSubPeerMessage>(message).value();
            if (auto* response = std::get_if<FeedResponse>(&decoded.body)) {
              response->dependencies.reset();
              message = encode_value(decoded);
            }
          }
          return channel != PeerChannel::kGossip ||
                 std::ranges::count(uninformed_machines, recipient.host, &Machine::get_name) == 0;
        });
    founder.start_process();
    second_founder.start_process();
    world.run_for(100ms);
    const auto map = std::make_shared<ClusterMap>();
    ASSERT_TRUE(map->merge_encoded(primary.get_services().cluster_map.encode_map()));
    ShardRecord record{.id = ShardId{3}, .primary_id = founder.get_services().log.get_node_id()};
    for (const Machine* member : {&founder, &second_founder}) {
      record.nodes.push_back({member->get_services().log.get_node_id(), member->get_address()});
    }
    map->merge_shard(record);
    for (Machine* member : {&founder, &second_founder}) {
      member->post_input(
          [map](Node& node) { SLOTKV_CHECK(node.get_services().shard.bootstrap_shard(*map, {})); });
    }
    world.run_for(2s);
    ASSERT_EQ(proxy.get_services().routes.get_shards().size(), 2);
  }

  void publish_old_message(ClockRates later_rates) {
    add_hidden_shard();
    ASSERT_EQ(cluster.connect_to(founder).run_command({"PUBLISH", "news", "old"}), "0");
    founder.set_clock_rates(later_rates);
    second_founder.set_clock_rates(later_rates);
  }

  // Subscribes on `server`, which learns of the added shard 5 s later.
  std::vector<std::string> receive_messages(SocketServer& server) {
    RecordingSubscriber subscriber(world, server, "SUBSCRIBE news");
    world.run_for(5s);
    founder.set_clock_rates({});
    second_founder.set_clock_rates({});
    network.set_message_filter({});
    return subscriber.take_texts(3s);
  }

  static constexpr ClockRates kSlowRates{.monotonic = 0.01, .wall = 0.01};
  bool omits_dependencies = false;  // Like members of 0.4.0, the feeds of nodes name no shards.
  std::vector<Machine*> uninformed_machines{&primary, &replica, &other_replica};
  Machine& founder = *cluster.get_shards().back().machines.back();
  Machine& second_founder = *shard.machines.back();
  ProxyMachine proxy{cluster, {.seeds = {primary.get_address().get_client_endpoint()}}};
};

TEST_F(AddedShardTest, MessageFromBeforeTheSubscriptionDoesNotArriveDespiteASlowClock) {
  add_hidden_shard();
  ASSERT_EQ(cluster.connect_to(founder).run_command({"PUBLISH", "news", "old"}), "0");
  founder.set_clock_rates({.monotonic = 0.01, .wall = 0.01});
  second_founder.set_clock_rates(founder.get_clock().get_rates());
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE news");
  world.run_for(5s);
  founder.set_clock_rates({});
  second_founder.set_clock_rates({});
  network.set_message_filter({});
  EXPECT_THAT(subscriber.take_texts(3s), IsEmpty());
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

TEST_F(AddedShardTest, SubscriptionFromBeforeTheShardGetsItsFirstMessage) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE news");
  add_hidden_shard();
  cluster.connect_to(founder).run_command({"PUBLISH", "news", "new"});
  network.set_message_filter({});
  EXPECT_THAT(subscriber.take_texts(3s), ElementsAre("[message, news, new]"));
}

TEST_F(AddedShardTest, SubscriptionFromShortlyBeforeTheShardGetsItsFirstMessage) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE news");
  add_hidden_shard();
  cluster.connect_to(founder).run_command({"PUBLISH", "news", "new"});
  world.run_for(30s);
  network.set_message_filter({});
  EXPECT_THAT(subscriber.take_texts(3s), ElementsAre("[message, news, new]"));
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(AddedShardTest, OldMessageDoesNotArriveAfterAFailoverOfTheCatalogSender) {
  const std::vector<Machine*>& members = cluster.get_shards().back().machines;
  uninformed_machines.insert(uninformed_machines.end(), {members[1], members[2]});
  publish_old_message(kSlowRates);
  foreign_primary.kill_process();
  world.run_for(2s);
  EXPECT_THAT(receive_messages(proxy), IsEmpty());
}

TEST_F(AddedShardTest, OldMessageDoesNotArriveAfterTheRemovalOfTheCatalogSender) {
  publish_old_message(kSlowRates);
  const Shard& sender = cluster.get_shards().back();
  for (Machine* member : std::span(sender.machines).first(Cluster::kFounderCount)) {
    member->kill_process();
  }
  for (Machine* member : uninformed_machines) {
    member->post_input(
        [id = sender.id](Node& node) { node.get_services().cluster_map.merge_shard_removal(id); });
  }
  world.run_for(100ms);
  EXPECT_THAT(receive_messages(primary), IsEmpty());
  EXPECT_EQ(primary.get_services().cluster_map.get_shards().size(), 2);
}

class UpgradeAddedShardTest : public AddedShardTest {
 protected:
  UpgradeAddedShardTest() : AddedShardTest(kFormatVersion4) { omits_dependencies = true; }
};

TEST_F(UpgradeAddedShardTest, OldMessageDoesNotArriveIfMembersNameNoShards) {
  publish_old_message({});
  EXPECT_THAT(receive_messages(primary), IsEmpty());
}

TEST_F(UpgradeAddedShardTest, OldMessageDoesNotArriveWithASlowClockIfMembersNameNoShards) {
  publish_old_message(kSlowRates);
  EXPECT_THAT(receive_messages(primary), IsEmpty());
}

TEST_F(AddedShardTest, ShardThatNoOtherKnowsPublishesNothing) {
  for (Machine* member : std::span(cluster.get_shards().back().machines).first(3)) {
    network.cut_link(founder, *member);
    network.cut_link(second_founder, *member);
  }
  add_hidden_shard();
  EXPECT_THAT(cluster.connect_to(founder).run_command({"PUBLISH", "news", "a"}),
              StartsWith("-CLUSTERDOWN"));
}

TEST(UpgradeSubscriptionTest, SubscriptionAtTheEndOfALongUpgradeAwaitsItsBarrier) {
  Cluster cluster({.settings = {.replication = {.initial_format_version = kFormatVersion3}}});
  World& world = cluster.get_world();
  ProxyMachine proxy(cluster);
  std::optional<RecordingSubscriber> subscriber;
  // Subscribes again after each close, like a client library.
  const auto run_subscriber = [&](const std::function<bool()>& is_finished) {
    for (; !is_finished(); world.run_for(1ms)) {
      if (!subscriber || !subscriber->get_socket().is_open()) {
        subscriber.emplace(world, proxy, "PING").send_request("SUBSCRIBE news");
      }
    }
  };
  const auto run_subscriber_for = [&](Duration duration) {
    run_subscriber(
        [&, end = world.get_elapsed() + duration] { return world.get_elapsed() >= end; });
  };
  const Shard& shard = cluster.get_shards().front();
  run_subscriber_for(6s);
  for (Machine* member : std::span(shard.machines).first(Cluster::kFounderCount)) {
    cluster.connect_to(*member).run_command({"BGSAVE"});  // Its feed will lack the older entries.
    run_subscriber_for(2s);
    member->kill_process();
    member->set_format_version(kLatestFormatVersion);
    member->start_process();
  }
  run_subscriber([&] {
    const Machine* primary = Cluster::find_primary(shard);
    return primary != nullptr &&
           primary->get_services().log.get_format_version() == kLatestFormatVersion;
  });
  run_subscriber_for(5ms);
  EXPECT_THAT(subscriber->take_texts(1s), ElementsAre("[subscribe, news, 1]"));
  EXPECT_TRUE(subscriber->get_socket().is_open());
}

}  // namespace
}  // namespace slotkv::simulation
