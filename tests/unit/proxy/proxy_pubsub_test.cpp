#include "pubsub/feed_producer.h"
#include "simulation/recording_subscriber.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;
using ProxyPubSubTest = ProxyTest;

TEST_F(ProxyPubSubTest, MessagesFromTheProxyAndFromEachNodeArriveOnce) {
  RecordingSubscriber subscriber(world, proxy, "PSUBSCRIBE n*");
  const RecordingSubscriber replica_subscriber(world, replica, "SUBSCRIBE news");
  for (BlockingClient* publisher : {&client, &replica_client, &application}) {
    publisher->run_command({"PUBLISH", "news", "a"});
    publisher->run_transaction({{"PUBLISH", "news", "b"}});
    publisher->run_transaction({{"PUBLISH", "news", "c"}, {"SELECT", "1"}});
    EXPECT_THAT(subscriber.take_texts(200ms),
                ElementsAre("[pmessage, n*, news, a]", "[pmessage, n*, news, b]"));
  }
}

TEST_F(ProxyPubSubTest, CountsItsOwnSubscribersAndRestrictsTheirCommands) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE news");
  EXPECT_EQ(application.run_command({"PUBLISH", "news", "a"}), "1");
  EXPECT_EQ(application.run_command({"PUBSUB", "NUMSUB", "news"}), "[news, 1]");
  ASSERT_TRUE(world.run_until([&] { return subscriber.count_texts() == 1; }, 5ms));
  subscriber.send_request("GET a\r\nPING\r\nUNSUBSCRIBE\r\nGET a");
  EXPECT_THAT(subscriber.take_texts(1s),
              ElementsAre("[message, news, a]", StartsWith("-ERR Can't execute 'get'"), "[pong, ]",
                          "[unsubscribe, news, 0]", "nil"));
  EXPECT_EQ(primary.get_services().feeds.count_sessions(), 0);
}

TEST_F(ProxyPubSubTest, SubscriptionThatEndsInItsOwnIterationIsConfirmed) {
  for (int count = 0; count < 10; ++count) {
    RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE news\r\nUNSUBSCRIBE");
    subscriber.send_request("PING");
    EXPECT_THAT(subscriber.take_texts(1s), testing::Contains("PONG"));
  }
}

TEST_F(ProxyPubSubTest, MessageFollowsThePipelinedWritesBeforeIt) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE news");
  replica.stall_disk(200ms);
  other_replica.stall_disk(200ms);
  application.send_command({"SET", key, "a"});
  application.send_command({"SET", foreign_key, "a"});
  application.send_command({"PUBLISH", "news", "a"});
  EXPECT_THAT(subscriber.take_texts(150ms), ElementsAre());
  EXPECT_THAT(subscriber.take_texts(150ms), ElementsAre("[message, news, a]"));
}

TEST_F(ProxyPubSubTest, MessageOfAScriptOrTransactionFollowsAWriteOnAnotherShard) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE news");
  const std::string script = "return redis.call('Publish', 'news', 'a')";
  const std::string digest =
      cluster.connect_to(foreign_primary).run_command({"SCRIPT", "LOAD", script});
  for (const std::vector<Command>& commands : std::vector<std::vector<Command>>{
           {{"EVALSHA", digest, "1", foreign_key}},
           {{"EVALSHA", digest, "1", foreign_key}},
           {{"EVAL", script, "1", foreign_key}},
           {{"EVAL", "return redis.call(ARGV[1], 'news', 'a')", "1", foreign_key, "PUBLISH"}},
           {{"EVAL", "return redis.call('PUB' .. 'LISH', 'news', 'a')", "1", foreign_key}},
           {{"EVAL",
             "local operand = setmetatable({}, {__concat = function(left) return left end}) "
             "return (redis .. operand).call('PUBLISH', 'news', 'a')",
             "1", foreign_key}},
           {{"MULTI"}, {"SET", foreign_key, "a"}, {"PUBLISH", "news", "a"}, {"EXEC"}}}) {
    replica.stall_disk(200ms);
    other_replica.stall_disk(200ms);
    application.send_command({"SET", key, "a"});
    for (const Command& command : commands) {
      application.send_command(command);
    }
    EXPECT_THAT(subscriber.take_texts(150ms), ElementsAre());
    EXPECT_THAT(subscriber.take_texts(500ms), ElementsAre("[message, news, a]"));
  }
}

TEST_F(ProxyPubSubTest, ScriptWithoutMessagesWaitsForNoOtherShard) {
  const std::string digest =
      cluster.connect_to(foreign_primary)
          .run_command({"SCRIPT", "LOAD", "return redis.call('INCR', KEYS[1])"});
  ASSERT_EQ(application.run_command({"EVALSHA", digest, "1", foreign_key}), "1");
  replica.stall_disk(200ms);
  other_replica.stall_disk(200ms);
  application.send_command({"SET", key, "a"});
  application.send_command({"EVALSHA", digest, "1", foreign_key});
  world.run_for(50ms);
  EXPECT_EQ(other_application.run_command({"GET", foreign_key}), "2");
}

TEST_F(ProxyPubSubTest, ReadSeesTheChangeThatAMessageOfAnotherShardHasAnnounced) {
  Machine& reader = find_reader();
  RecordingSubscriber subscriber(world, proxy, "READONLY\r\nSUBSCRIBE news");
  subscriber.take_texts();
  network.cut_link(primary, reader);
  client.run_command({"SET", key, "sold"});
  cluster.connect_to(foreign_primary).run_command({"PUBLISH", "news", key});
  ASSERT_EQ(subscriber.take_texts(5ms).size(), 1);
  subscriber.send_request("UNSUBSCRIBE\r\nGET " + key);
  EXPECT_THAT(subscriber.take_texts(2s), ElementsAre("[unsubscribe, news, 0]", "sold"));
}

TEST_F(ProxyPubSubTest, MessagesKeepTheirOrderBetweenWritesToSeveralShards) {
  RecordingSubscriber subscriber(world, replica, "SUBSCRIBE news");
  replica.pause_process(300ms);
  std::vector<std::string> expected_texts;
  for (int index = 0; index < 10; ++index) {
    application.send_command({"SET", index % 2 == 0 ? key : foreign_key, "a"});
    application.send_command({"PUBLISH", "news", std::to_string(index)});
    ASSERT_EQ(application.receive_text(), "OK");
    ASSERT_EQ(application.receive_text(), "1");
    expected_texts.push_back(format_text("[message, news, {}]", index));
  }
  EXPECT_EQ(subscriber.take_texts(1s), expected_texts);
}

TEST_F(ProxyPubSubTest, ShardSubscriberMissesNothingWhileItsSlotMoves) {
  RecordingSubscriber subscriber(world, proxy, "SSUBSCRIBE " + key);
  start_migration(1);
  std::vector<std::string> expected_texts;
  for (int index = 0; index < 200; ++index) {
    ASSERT_EQ(application.run_command({"SPUBLISH", key, std::to_string(index)}), "1");
    expected_texts.push_back(format_text("[smessage, {}, {}]", key, index));
  }
  ASSERT_EQ(cluster.find_owner(Slot{1}), &foreign_primary);
  EXPECT_EQ(subscriber.take_texts(), expected_texts);
}

// No fragment distinguishes these patterns, so each message evaluates all of them.
std::string make_unindexed_subscription() {
  std::string request = "PSUBSCRIBE";
  for (int index = 0; index < 1000; ++index) {
    request += format_text(" [{}]", index);
  }
  return request;
}

TEST_F(ProxyPubSubTest, MessagesThatTakeManySlicesArriveInOrder) {
  const std::string request = make_unindexed_subscription() + " n*";
  std::array subscribers{RecordingSubscriber(world, primary, request),
                         RecordingSubscriber(world, replica, request),
                         RecordingSubscriber(world, foreign_primary, request),
                         RecordingSubscriber(world, proxy, request)};
  for (RecordingSubscriber& subscriber : subscribers) {
    subscriber.take_texts(100ms);
  }
  std::vector<std::string> expected_texts;
  client.run_command({"MULTI"});
  for (int index = 1; index <= 2000; ++index) {
    ASSERT_EQ(client.run_command({"PUBLISH", "news", std::to_string(index)}), "QUEUED");
    expected_texts.push_back(format_text("[pmessage, n*, news, {}]", index));
  }
  client.run_command({"EXEC"});
  for (RecordingSubscriber& subscriber : subscribers) {
    EXPECT_EQ(subscriber.take_texts(1s), expected_texts);
  }
}

TEST_F(ProxyPubSubTest, CountingTheReceiversOfAPipelineYieldsToOtherClients) {
  RecordingSubscriber subscriber(world, primary, make_unindexed_subscription());
  subscriber.take_texts(100ms);
  RecordingSubscriber publisher(world, primary, "PING");
  // Each reading of the clock then exceeds a connection's time slice.
  primary.set_request_duration(1ms);
  const uint64_t& request_count = primary.get_services().statistics.request_count;
  const uint64_t old_count = request_count;
  std::string pipeline = "PING";
  for (int count = 0; count < 500; ++count) {
    pipeline += format_text("\r\nPUBLISH {} a", std::string(100, 'x'));
  }
  publisher.send_request(pipeline);
  ASSERT_TRUE(world.run_until([&] { return request_count > old_count + 1; }, 100ms, 1us));
  EXPECT_LT(request_count - old_count, 5);
  EXPECT_EQ(publisher.take_texts(5s).size(), 501);
}

TEST_F(ProxyPubSubTest, CountsCoverTheSubscribersOfAllProxiesAndNodes) {
  ProxyMachine other_proxy(cluster);
  std::vector<RecordingSubscriber> subscribers;
  for (SocketServer* server :
       std::vector<SocketServer*>{&proxy, &other_proxy, &primary, &replica, &foreign_primary}) {
    subscribers.emplace_back(world, *server, "SUBSCRIBE news");
  }
  subscribers.emplace_back(world, other_proxy, "PSUBSCRIBE n*");
  subscribers.emplace_back(world, other_proxy, "SSUBSCRIBE " + key);
  subscribers.emplace_back(world, other_replica, "SSUBSCRIBE " + key);
  const auto expect_counts = [&](int channel_count) {
    for (int count = 0; count < 8; ++count) {  // Each connection draws its shard.
      BlockingClient reader = proxy.connect();
      EXPECT_EQ(reader.run_command({"PUBSUB", "NUMSUB", "news"}),
                format_text("[news, {}]", channel_count));
      EXPECT_EQ(reader.run_command({"PUBLISH", "news", "a"}), std::to_string(channel_count + 1));
    }
    EXPECT_EQ(application.run_command({"PUBSUB", "CHANNELS"}), "[news]");
    EXPECT_EQ(application.run_command({"PUBSUB", "NUMPAT"}), "1");
    EXPECT_EQ(application.run_command({"PUBSUB", "SHARDCHANNELS"}), format_text("[{}]", key));
    EXPECT_EQ(application.run_command({"PUBSUB", "SHARDNUMSUB", foreign_key, key}),
              format_text("[{}, 0, {}, 2]", foreign_key, key));
    EXPECT_EQ(application.run_command({"SPUBLISH", key, "a"}), "2");
  };
  expect_counts(5);
  subscribers[1].take_texts();
  subscribers[1].send_request("UNSUBSCRIBE");
  ASSERT_TRUE(world.run_until([&] { return subscribers[1].count_texts() > 0; }, 1s, 20us));
  expect_counts(4);
  transfer_leadership(replica);
  expect_counts(4);
  other_proxy.kill_process();
  world.run_for(100ms);
  EXPECT_EQ(application.run_command({"PUBSUB", "NUMPAT"}), "0");
}

TEST_F(ProxyPubSubTest, ReadOnlyTransactionAndScriptCountAllSubscribers) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE news");
  application.run_command({"READONLY"});
  EXPECT_EQ(application.run_transaction({{"GET", key}, {"PUBSUB", "NUMSUB", "news"}}),
            "[nil, [news, 1]]");
  other_application.run_command({"READONLY"});
  EXPECT_EQ(other_application.run_command(
                {"EVAL_RO", "return redis.call('PUBSUB', 'CHANNELS')", "1", foreign_key}),
            "[news]");
}

TEST_F(ProxyPubSubTest, InfoReportsTheSubscriptionsAndDeliveriesOfTheProxy) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE news seats");
  RecordingSubscriber pattern_subscriber(world, proxy, "PSUBSCRIBE n*");
  application.run_command({"PUBLISH", "news", "a"});
  world.run_for(50ms);
  EXPECT_THAT(application.run_command({"INFO", "stats"}),
              HasSubstr("pubsub_channels:2\r\npubsub_patterns:1\r\npubsubshard_channels:0\r\n"
                        "pubsub_delivered_messages:2\r\n"
                        "client_output_buffer_limit_disconnections:0\r\n"));
}

TEST_F(ProxyPubSubTest, CountsOfManyChannelsSurviveTheirTransferInParts) {
  const RecordingSubscriber remaining_subscriber(world, proxy, "SUBSCRIBE news");
  Command command{"SUBSCRIBE"};
  for (int index = 0; index < 30'000; ++index) {
    command.push_back(format_text("channel{}", index));
  }
  const auto socket = Socket::connect_to(world, proxy);
  socket->set_byte_handler([](std::string_view) {});
  socket->send_commands({command}, [](const auto&) {});
  world.run_for(500ms);
  const SubscriptionTable& counts = primary.get_services().feeds.get_subscriptions();
  EXPECT_EQ(counts.count_topics(SubscriptionKind::kChannel), 30'001);
  socket->send_bytes("UNSUBSCRIBE\r\n", 0, {});
  world.run_for(500ms);
  EXPECT_EQ(application.run_command({"PUBSUB", "CHANNELS"}), "[news]");
}

TEST_F(ProxyPubSubTest, InfoCountsTheKeysOfAllShardsEvenIfOneIsDown) {
  application.run_command({"SET", key, "held", "EX", "100"});
  application.run_command({"SET", foreign_key, "sold"});
  EXPECT_THAT(application.run_command({"INFO", "keyspace"}), HasSubstr("db0:keys=2,expires=1,"));
  for (Machine* machine : shard.machines) {
    machine->pause_process(5s);
  }
  application.run_command({"SET", make_key(kForeignSlot, "other"), "sold"});
  EXPECT_THAT(application.run_command({"INFO"}), HasSubstr("db0:keys=3,expires=1,"));
}

class ProxyExpiryTest : public ProxyTest,
                        public testing::WithParamInterface<void (Machine::*)()> {};
INSTANTIATE_TEST_SUITE_P(Faults, ProxyExpiryTest,
                         testing::Values(&Machine::kill_process, &Machine::stop_process,
                                         &Machine::lose_power));

TEST_P(ProxyExpiryTest, EachHoldOfEachShardIsAnnouncedOnceThroughAMigrationAndAFailover) {
  ASSERT_EQ(application.run_command({"CONFIG", "SET", "notify-keyspace-events", "Ex"}), "OK");
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE __keyevent@0__:expired");
  std::vector<std::string> expected_texts;
  for (size_t index = 0; index < 600; ++index) {
    const std::string name =
        make_key(std::array<size_t, 3>{1, 2, kForeignSlot}[index % 3], std::to_string(index));
    application.send_command({"SET", name, "cart", "PX", std::to_string(1 + 2 * index)});
    expected_texts.push_back(format_text("[message, __keyevent@0__:expired, {}]", name));
  }
  world.run_for(50ms);
  migrate_slot(1);
  (primary.*GetParam())();
  EXPECT_THAT(subscriber.take_texts(3s), testing::UnorderedElementsAreArray(expected_texts));
}

TEST_F(ProxyPubSubTest, ConfigSetReportsTheErrorOfTheNodesAndRefusesOtherSettings) {
  EXPECT_THAT(application.run_command({"CONFIG", "SET", "notify-keyspace-events", "Q"}),
              HasSubstr("Invalid event class"));
  EXPECT_THAT(application.run_command({"CONFIG", "SET", "maxmemory", "1gb"}),
              HasSubstr("not available through a proxy"));
}

TEST_F(ProxyPubSubTest, MessagesKeepTheirShardWhileItsPrimaryIsSilent) {
  RecordingSubscriber subscriber(world, replica, "SUBSCRIBE orders");
  application.send_bytes(format_text("SET {} 1\r\nPUBLISH orders 0\r\n", key), 2);
  ASSERT_EQ(application.receive_text(), "OK");
  ASSERT_EQ(application.receive_text(), "1");
  network.cut_link(primary, replica);
  ASSERT_EQ(application.run_command({"PUBLISH", "orders", "1"}), "1");
  proxy.set_link_reading(primary, false);
  other_application.send_command({"GET", key});
  world.run_for(100ms);
  application.send_command({"PUBLISH", "orders", "2"});
  world.run_for(100ms);
  proxy.set_link_reading(primary, true);
  network.restore_all_links();
  EXPECT_EQ(application.receive_text(), "1");
  EXPECT_THAT(
      subscriber.take_texts(2s),
      testing::ElementsAre("[message, orders, 0]", "[message, orders, 1]", "[message, orders, 2]"));
}

TEST_F(ProxyPubSubTest, KeylessScriptsKeepTheirShardWhileItsPrimaryIsSilent) {
  RecordingSubscriber subscriber(world, replica, "SUBSCRIBE orders");
  const std::string script = "return redis.call('PUBLISH', 'orders', ARGV[1])";
  size_t inversion_count = 0;
  for (int round = 0; round < 20; ++round) {  // Each connection draws its shard.
    BlockingClient publisher = proxy.connect();
    network.cut_link(primary, replica);
    publisher.run_command({"EVAL", script, "0", "1"});
    proxy.set_link_reading(primary, false);
    other_application.send_command({"GET", key});
    world.run_for(100ms);
    publisher.send_command({"EVAL", script, "0", "2"});
    world.run_for(100ms);
    proxy.set_link_reading(primary, true);
    network.restore_all_links();
    const std::vector<std::string> texts = subscriber.take_texts(2s);
    ASSERT_EQ(texts.size(), 2);
    inversion_count += texts[0] > texts[1] ? 1 : 0;
  }
  EXPECT_EQ(inversion_count, 0);
}

class ProxyMessageOutageTest : public ProxyTest, public testing::WithParamInterface<std::string> {};

INSTANTIATE_TEST_SUITE_P(Commands, ProxyMessageOutageTest,
                         testing::Values("PUBLISH", "SPUBLISH", "SETNX"));

TEST_P(ProxyMessageOutageTest, RequestWaitsForASlowPrimaryAfterAnEarlierOutage) {
  application.send_bytes(format_text("SET {} 1\r\nPUBLISH orders 0\r\n", key), 2);
  ASSERT_EQ(application.receive_text(), "OK");
  ASSERT_EQ(application.receive_text(), "0");
  const auto silence_primary = [&] {
    proxy.set_link_reading(primary, false);
    other_application.send_command({"SET", key, "2"});
    world.run_for(100ms);
  };
  silence_primary();
  application.send_command({"PUBLISH", key, "1"});
  world.run_until(
      [&] {
        proxy.set_link_reading(primary, false);  // Also on each new link.
        return false;
      },
      12s);
  ASSERT_THAT(application.receive_text(), testing::StartsWith("-CLUSTERDOWN"));
  proxy.set_link_reading(primary, true);
  world.run_for(10s);
  ASSERT_EQ(application.run_command({"PUBLISH", key, "2"}), "0");

  silence_primary();
  application.send_command({GetParam(), key, "3"});
  world.run_for(100ms);
  proxy.set_link_reading(primary, true);
  EXPECT_EQ(application.receive_text(), "0");
}

TEST_F(ProxyPubSubTest, FirstMessageOfAConnectionAvoidsAStoppedShard) {
  for (Machine* machine : shard.machines) {
    machine->kill_process();
  }
  world.run_for(10ms);
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(proxy.connect().run_command({"PUBLISH", "orders", "1"}), "0");
  }
}

}  // namespace
}  // namespace slotkv::simulation
