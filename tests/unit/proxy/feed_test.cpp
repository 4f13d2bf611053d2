#include <list>

#include "simulation/recording_subscriber.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;

class FeedTest : public ProxyTest {
 protected:
  void publish_logged_message(const std::string& payload) {
    client.run_transaction({{"SET", key, payload}, {"PUBLISH", "seats", payload}});
    logged_texts.push_back(format_text("[message, seats, {}]", payload));
  }
  void publish_for(Duration duration) {
    for (const Duration end = world.get_elapsed() + duration; world.get_elapsed() < end;) {
      publish_logged_message(std::to_string(logged_texts.size()));
    }
  }
  void set_replica_links_reading(bool is_enabled) {
    proxy.set_link_reading(replica, is_enabled);
    proxy.set_link_reading(other_replica, is_enabled);
  }

  RecordingSubscriber subscriber{world, proxy, "SUBSCRIBE seats"};
  std::vector<std::string> logged_texts;
};

TEST_F(FeedTest, ReplicasSupplyTheMessagesBeforeThePrimarysNewFeed) {
  for (const bool are_replicas_delayed : {false, true}) {
    publish_for(20ms);
    set_replica_links_reading(!are_replicas_delayed);
    proxy.reset_link(primary);
    publish_for(500ms);
    set_replica_links_reading(true);
  }
  EXPECT_EQ(subscriber.take_texts(1s), logged_texts);
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(FeedTest, SeedWithAnotherNameRepeatsNoMessage) {
  ProxyMachine new_proxy(cluster, {.seeds = {{shard.machines.back()->get_name(), 7000}}});
  new_proxy.resolve_name(*shard.machines.back(), primary);
  RecordingSubscriber new_subscriber(world, new_proxy, "SUBSCRIBE seats");
  world.run_for(1s);
  client.run_command({"PUBLISH", "seats", "a"});
  EXPECT_THAT(new_subscriber.take_texts(), ElementsAre("[message, seats, a]"));
}

TEST_F(FeedTest, SubscriptionDoesNotWaitForALinkWithoutAFeed) {
  ProxyMachine new_proxy(cluster, {.seeds = {{shard.machines.back()->get_name(), 7000}}});
  new_proxy.resolve_name(*shard.machines.back(), primary);
  world.run_for(1s);
  const Duration start_time = world.get_elapsed();
  ASSERT_EQ(new_proxy.connect().run_command({"SUBSCRIBE", "seats"}), "[subscribe, seats, 1]");
  EXPECT_LT(world.get_elapsed() - start_time, 250ms);
}

TEST_F(FeedTest, MemberNameThatResolvesToAnotherNodeRepeatsNoMessage) {
  proxy.resolve_name(replica, primary);
  proxy.reset_link(replica);
  for (int index = 0; index < 20; ++index) {
    client.run_command({"PUBLISH", "seats", "a"});
    ASSERT_THAT(subscriber.take_texts(100ms), ElementsAre("[message, seats, a]"));
  }
}

TEST_F(FeedTest, EntriesWithoutMessagesAreNoGap) {
  for (const Machine* machine : shard.machines) {
    proxy.reset_link(*machine);
    client.run_command({"SET", key, "held"});
    world.run_for(300ms);
  }
  publish_logged_message("sold");
  EXPECT_EQ(subscriber.take_texts(), logged_texts);
}

TEST_F(FeedTest, ResumesAfterTheLossOfAllLinks) {
  for (const Machine* machine : shard.machines) {
    proxy.reset_link(*machine);
  }
  publish_logged_message("held");
  world.run_for(500ms);
  publish_logged_message("sold");
  EXPECT_EQ(subscriber.take_texts(), logged_texts);
}

TEST_F(FeedTest, EvictedCursorClosesTheSubscribers) {
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    ASSERT_EQ(
        cluster.connect_to(*machine).run_command({"CONFIG", "SET", "max-message-history", "1kb"}),
        "OK");
    proxy.hold_link(*machine);
  }
  publish_for(3s);
  for (const Machine* machine : shard.machines) {
    proxy.reset_link(*machine);
  }
  // The first response was on its way.
  EXPECT_LE(subscriber.take_texts(2s).size(), 1);
  EXPECT_FALSE(subscriber.get_socket().is_open());

  RecordingSubscriber new_subscriber(world, proxy, "SUBSCRIBE seats");
  publish_logged_message("sold");
  EXPECT_THAT(new_subscriber.take_texts(), ElementsAre("[message, seats, sold]"));
}

TEST_F(FeedTest, ForcedRecoveryClosesTheSubscribers) {
  RecordingSubscriber node_subscriber(world, foreign_primary, "SUBSCRIBE seats");
  replica.kill_process();
  other_replica.kill_process();
  world.run_for(3s);
  ASSERT_TRUE(subscriber.get_socket().is_open());
  ASSERT_EQ(client.run_command({"CLUSTER", "RECOVER"}), "OK");
  world.run_for(5s);
  EXPECT_FALSE(subscriber.get_socket().is_open());
  EXPECT_FALSE(node_subscriber.get_socket().is_open());
}

TEST_F(FeedTest, SubscriberGetsNoEventOfAnEarlierWrite) {
  ASSERT_EQ(application.run_command({"CONFIG", "SET", "notify-keyspace-events", "E$"}), "OK");
  for (SocketServer* server : std::vector<SocketServer*>{&proxy, &primary, &replica}) {
    RecordingSubscriber other_subscriber(world, *server, "SUBSCRIBE __keyevent@0__:set");
    RecordingSubscriber new_subscriber(world, *server, "PING");
    proxy.set_link_reading(primary, false);
    network.cut_link(primary, replica);
    client.run_command({"SET", key, "held"});
    new_subscriber.send_request("SUBSCRIBE __keyevent@0__:set");
    world.run_for(10ms);
    network.restore_all_links();
    proxy.set_link_reading(primary, true);
    ASSERT_THAT(new_subscriber.take_texts(900ms),
                ElementsAre("[subscribe, __keyevent@0__:set, 1]"));
    client.run_command({"SET", other_key, "held"});
    EXPECT_THAT(new_subscriber.take_texts(200ms), ElementsAre(HasSubstr(other_key)));
    EXPECT_EQ(other_subscriber.take_texts().size(), 2);
  }
}

TEST_F(FeedTest, StoppedShardDelaysOnlyTheFirstSubscription) {
  for (Machine* machine : shard.machines) {
    machine->kill_process();
  }
  for (SocketServer* server : std::vector<SocketServer*>{&proxy, &foreign_primary}) {
    RecordingSubscriber first_subscriber(world, *server, "SUBSCRIBE first");
    const Duration start_time = world.get_elapsed();
    RecordingSubscriber second_subscriber(world, *server, "SUBSCRIBE second");
    EXPECT_LT(world.get_elapsed() - start_time, 10ms);
    cluster.connect_to(foreign_primary).run_command({"PUBLISH", "second", "a"});
    EXPECT_THAT(second_subscriber.take_texts(), ElementsAre("[message, second, a]"));
  }
  RecordingSubscriber late_subscriber(world, proxy, "SUBSCRIBE seats");
  for (Machine* machine : shard.machines) {
    machine->start_process();
  }
  world.run_for(5s);
  cluster.connect_to(*Cluster::find_primary(shard)).run_command({"PUBLISH", "seats", "a"});
  EXPECT_THAT(subscriber.take_texts(), ElementsAre("[message, seats, a]"));
  EXPECT_THAT(late_subscriber.take_texts(), ElementsAre("[message, seats, a]"));
}

TEST_F(FeedTest, StalledLinkToThePrimaryKeepsTheOrder) {
  proxy.set_link_reading(primary, false);
  client.run_command({"PUBLISH", "seats", "held"});
  publish_logged_message("sold");
  world.run_for(300ms);
  proxy.set_link_reading(primary, true);
  EXPECT_THAT(subscriber.take_texts(),
              ElementsAre("[message, seats, held]", "[message, seats, sold]"));
}

class FormerPrimaryFeedTest : public FeedTest {
 protected:
  // The stall of the link lasts for 500 ms and `extra_delay`.
  std::vector<std::string> publish_before_failover(Duration extra_delay) {
    proxy.set_link_reading(primary, false);
    client.run_command({"PUBLISH", "seats", "held"});
    publish_logged_message("sold");
    transfer_leadership(replica);
    world.run_for(extra_delay);
    proxy.set_link_reading(primary, true);
    return subscriber.take_texts();
  }
};

TEST_F(FormerPrimaryFeedTest, OrdersTheEntriesOfItsTerm) {
  EXPECT_THAT(publish_before_failover(/*extra_delay=*/200ms),
              ElementsAre("[message, seats, held]", "[message, seats, sold]"));
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(FormerPrimaryFeedTest, KeepsTheOrderAfterALongStall) {
  EXPECT_THAT(publish_before_failover(/*extra_delay=*/1s),
              ElementsAre("[message, seats, held]", "[message, seats, sold]"));
}

class MissedTermTest : public FeedTest {
 protected:
  // The proxy never sees `replica` as the primary. All links resume, except that to `stalled`.
  void publish_in_missed_term(const Machine& stalled, int pair_count = 1) {
    const auto set_links_reading = [&](bool is_enabled) {
      for (const auto& cluster_shard : cluster.get_shards()) {
        for (const Machine* machine : cluster_shard.machines) {
          proxy.set_link_reading(*machine, is_enabled && machine != &stalled);
        }
      }
    };
    const auto promote_member = [&](Machine& successor) {
      ASSERT_EQ(cluster.connect_to(successor).run_command({"CLUSTER", "FAILOVER"}), "OK");
      world.run_for(50ms);
      ASSERT_EQ(Cluster::find_primary(shard), &successor);
    };
    set_links_reading(false);
    promote_member(replica);
    for (int index = 0; index < pair_count; ++index) {
      replica_client.run_command({"PUBLISH", "seats", "held"});
      replica_client.run_transaction({{"SET", key, "sold"}, {"PUBLISH", "seats", "sold"}});
    }
    promote_member(other_replica);
    set_links_reading(true);
  }
};

TEST_F(MissedTermTest, StalledLinkToItsPrimaryKeepsTheOrder) {
  publish_in_missed_term(replica);
  world.run_for(200ms);
  proxy.set_link_reading(replica, true);
  EXPECT_THAT(subscriber.take_texts(),
              ElementsAre("[message, seats, held]", "[message, seats, sold]"));
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(MissedTermTest, SilentMemberRepeatsNoMessage) {
  publish_in_missed_term(primary);
  EXPECT_THAT(subscriber.take_texts(1200ms),
              ElementsAre("[message, seats, held]", "[message, seats, sold]"));
  proxy.set_link_reading(primary, true);
  EXPECT_THAT(subscriber.take_texts(), testing::IsEmpty());
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(MissedTermTest, SeveralEntriesKeepTheirOrderBesideASilentMember) {
  publish_in_missed_term(primary, /*pair_count=*/5);
  const std::vector<std::string> texts = subscriber.take_texts(1200ms);
  ASSERT_EQ(texts.size(), 10);
  const bool is_alternating = std::ranges::adjacent_find(texts) == texts.end();
  EXPECT_TRUE(is_alternating);
}

TEST_F(FeedTest, ReplicaSuppliesTheMessagesOfAnUnreachablePrimary) {
  proxy.set_link_reading(primary, false);
  client.run_command({"PUBLISH", "seats", "held"});
  publish_logged_message("sold");
  EXPECT_THAT(subscriber.take_texts(1500ms),
              ElementsAre("[message, seats, held]", "[message, seats, sold]"));
  proxy.set_link_reading(primary, true);
  client.run_command({"PUBLISH", "seats", "refunded"});
  EXPECT_THAT(subscriber.take_texts(), ElementsAre("[message, seats, refunded]"));
}

TEST_F(FeedTest, PrimaryThatIsSilentForSecondsLosesNoMessage) {
  proxy.set_link_reading(primary, false);
  proxy.reset_link(replica);
  proxy.reset_link(other_replica);
  publish_logged_message("held");
  world.run_for(4s);
  proxy.set_link_reading(primary, true);
  EXPECT_EQ(subscriber.take_texts(), logged_texts);
}

TEST_F(FeedTest, LeavesAMemberThatAnswersWithoutTheEntries) {
  network.isolate_machine(replica);
  proxy.reset_link(primary);
  proxy.reset_link(other_replica);
  publish_logged_message("held");
  EXPECT_EQ(subscriber.take_texts(2500ms), logged_texts);
}

TEST_F(FeedTest, ReplicaWithABacklogGetsEachFilterBeforeItsConfirmation) {
  const Command command{"PUBLISH", "seats", std::string(64 * kKiB, 'x')};
  RecordingSubscriber new_subscriber(world, proxy, "PING");
  proxy.set_link_reading(replica, false);
  client.run_transaction(std::vector(100, command));
  for (const std::string channel : {"first", "second"}) {
    new_subscriber.send_request("SUBSCRIBE " + channel);
    for (int count = 0; count < 6 && new_subscriber.count_texts() == 0; ++count) {
      proxy.set_link_reading(replica, true);
      world.run_for(300us);
      proxy.set_link_reading(replica, false);
      world.run_for(200ms);
    }
    ASSERT_EQ(new_subscriber.take_texts(0s).size(), 1);
  }
  replica_client.run_command({"PUBLISH", "second", "a"});
  proxy.set_link_reading(replica, true);
  EXPECT_THAT(new_subscriber.take_texts(1s), ElementsAre("[message, second, a]"));
}

TEST_F(FeedTest, BacklogOfAReplicaDelaysASubscriptionOnlyBriefly) {
  const Command command{"PUBLISH", "seats", std::string(64 * kKiB, 'x')};
  RecordingSubscriber new_subscriber(world, proxy, "PING");
  proxy.set_link_reading(replica, false);
  client.run_transaction(std::vector(100, command));
  new_subscriber.send_request("SUBSCRIBE news");
  for (int count = 0; count < 6; ++count) {
    proxy.set_link_reading(replica, true);
    world.run_for(300us);
    proxy.set_link_reading(replica, false);
    world.run_for(200ms);
  }
  EXPECT_THAT(new_subscriber.take_texts(), ElementsAre("[subscribe, news, 1]"));
}

TEST_F(FeedTest, ReplicaReadSeesTheChangeThatAMessageHasAnnounced) {
  Machine& reader = find_reader();
  subscriber.send_request("UNSUBSCRIBE\r\nREADONLY\r\nSUBSCRIBE seats");
  subscriber.take_texts();
  network.cut_link(primary, reader);
  publish_logged_message("sold");
  ASSERT_EQ(subscriber.take_texts(5ms), logged_texts);
  subscriber.send_request("UNSUBSCRIBE\r\nGET " + key);
  EXPECT_THAT(subscriber.take_texts(2s), ElementsAre("[unsubscribe, seats, 0]", "sold"));
}

TEST_F(FeedTest, SnapshotClosesOnlyTheSubscribersOfItsReplica) {
  RecordingSubscriber replica_subscriber(world, replica, "SUBSCRIBE seats");
  network.cut_link(primary, replica);
  publish_logged_message("held");
  for (size_t byte_count = 0; byte_count < 2 * NodeSettings().replication.max_backlog_bytes;
       byte_count += kMiB) {
    client.run_command({"SET", other_key, std::string(kMiB, 'x')});
  }
  network.restore_all_links();
  world.run_for(2s);
  publish_logged_message("sold");
  EXPECT_THAT(replica_subscriber.take_texts(), ElementsAre());
  EXPECT_FALSE(replica_subscriber.get_socket().is_open());
  EXPECT_EQ(subscriber.take_texts(), logged_texts);
}

TEST_F(FeedTest, PublishersWaitForASlowFeed) {
  constexpr size_t kMessageCount = 48;
  for (size_t count = 0; count < kMessageCount; ++count) {
    client.send_command({"PUBLISH", "seats", std::string(kMiB, 'x')});
  }
  for (int count = 0; count < 5; ++count) {
    proxy.set_link_reading(primary, false);
    world.run_for(100ms);
    proxy.set_link_reading(primary, true);
    world.run_for(2ms);
  }
  EXPECT_EQ(subscriber.take_texts(1s).size(), kMessageCount);
}

TEST_F(FeedTest, OutputLimitOfThePrimaryLosesNoMessage) {
  ASSERT_EQ(client.run_command({"CONFIG", "SET", "max-subscriber-output", "1mb"}), "OK");
  proxy.set_link_reading(primary, false);
  for (int count = 0; count < 4; ++count) {
    ASSERT_EQ(client.run_command({"PUBLISH", "seats", std::string(600 * kKiB, 'x')}), "0");
  }
  proxy.set_link_reading(primary, true);
  EXPECT_EQ(subscriber.take_texts(1s).size(), 4);
}

TEST_F(FeedTest, OverflowingFeedThatHasLostNothingClosesNoSubscriber) {
  ASSERT_EQ(replica_client.run_command({"CONFIG", "SET", "max-subscriber-output", "1mb"}), "OK");
  ASSERT_EQ(replica_client.run_command({"PUBLISH", "other", "a"}), "0");
  proxy.set_link_reading(replica, false);
  for (int count = 0; count < 4; ++count) {
    publish_logged_message(std::string(600 * kKiB, 'x'));
  }
  ASSERT_EQ(subscriber.take_texts(200ms).size(), 4);
  proxy.set_link_reading(replica, true);
  world.run_for(1s);
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(FeedTest, SubscriptionIsConfirmedOnlyAfterTheBacklogOfAFeed) {
  const Command command{"PUBLISH", "seats", std::string(64 * kKiB, 'x')};
  RecordingSubscriber new_subscriber(world, proxy, "PING");
  proxy.set_link_reading(primary, false);
  client.run_transaction(std::vector(100, command));
  new_subscriber.send_request("SUBSCRIBE news");
  for (int count = 0; count < 100 && new_subscriber.count_texts() == 0; ++count) {
    proxy.set_link_reading(primary, true);
    world.run_for(300us);
    proxy.set_link_reading(primary, false);
    world.run_for(200ms);
  }
  ASSERT_THAT(new_subscriber.take_texts(), ElementsAre("[subscribe, news, 1]"));
  client.run_command({"PUBLISH", "news", "a"});
  proxy.set_link_reading(primary, true);
  EXPECT_THAT(new_subscriber.take_texts(1s), ElementsAre("[message, news, a]"));
}

TEST_F(FeedTest, SubscriptionBehindASlowFeedIsNoGap) {
  constexpr size_t kMessageCount = 14;
  RecordingSubscriber new_subscriber(world, proxy, "PING");
  proxy.set_link_reading(primary, false);
  for (size_t count = 0; count < kMessageCount; ++count) {
    client.run_transaction({{"PUBLISH", "seats", std::string(kMiB, 'x')}});
    if (count == 3) {
      new_subscriber.send_request("SUBSCRIBE news");
    }
    proxy.set_link_reading(primary, true);
    world.run_for(300us);
    proxy.set_link_reading(primary, false);
  }
  proxy.set_link_reading(primary, true);
  EXPECT_EQ(subscriber.take_texts(1s).size(), kMessageCount);
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(FeedTest, FeedPrecedesTheRequestsOnANewLink) {
  for (const Machine* machine : {&primary, &foreign_primary}) {
    proxy.reset_link(*machine);
  }
  world.run_for(1ms);
  ASSERT_EQ(application.run_command({"PUBLISH", "seats", "held"}), "1");
  EXPECT_THAT(subscriber.take_texts(500ms), ElementsAre("[message, seats, held]"));
}

// Subscriptions are confirmed while the primary has not answered their filters.
class LateFilterTest : public FeedTest {
 protected:
  void subscribe_to_two_channels() {
    first_subscriber.send_request("SUBSCRIBE first");
    world.run_for(50ms);
    second_subscriber.send_request("SUBSCRIBE second");
    ASSERT_THAT(second_subscriber.take_texts(800ms), ElementsAre("[subscribe, second, 1]"));
  }

  RecordingSubscriber first_subscriber{world, proxy, "PING"};
  RecordingSubscriber second_subscriber{world, proxy, "PING"};
};

TEST_F(LateFilterTest, SilentNodeIsSentEachPromisedFilter) {
  proxy.set_link_reading(primary, false);
  subscribe_to_two_channels();
  const RecordingSubscriber third_subscriber(world, proxy, "SUBSCRIBE third");
  RecordingSubscriber fourth_subscriber(world, proxy, "SUBSCRIBE fourth");
  world.run_for(5ms);
  client.run_command({"PUBLISH", "second", "a"});
  client.run_command({"PUBLISH", "fourth", "b"});
  proxy.set_link_reading(primary, true);
  EXPECT_THAT(second_subscriber.take_texts(), ElementsAre("[message, second, a]"));
  EXPECT_THAT(fourth_subscriber.take_texts(), ElementsAre("[message, fourth, b]"));
}

TEST_F(LateFilterTest, FilterAppliesToAllMessagesOfItsBatchOfRequests) {
  replica.pause_process(1s);
  replica_client.send_command({"PING"});
  world.run_for(5ms);
  subscribe_to_two_channels();
  replica_client.send_command({"PUBLISH", "second", "a"});
  EXPECT_THAT(second_subscriber.take_texts(1s), ElementsAre("[message, second, a]"));
}

// The resumed node runs the PUBLISH in an earlier batch of requests than the filter.
TEST_F(LateFilterTest, ResumedNodeSendsTheMessageThatPrecedesItsFilter) {
  replica.pause_process(1s);
  proxy.hold_link(replica);
  subscribe_to_two_channels();
  ASSERT_EQ(replica_client.run_command({"PUBLISH", "second", "a"}), "0");
  proxy.release_links();
  EXPECT_THAT(second_subscriber.take_texts(), ElementsAre("[message, second, a]"));
}

TEST_F(LateFilterTest, ReplicasSupplyOmittedMessagesInOrder) {
  proxy.hold_link(primary);
  subscribe_to_two_channels();
  set_replica_links_reading(false);
  client.run_transaction({{"PUBLISH", "seats", "held"}, {"PUBLISH", "second", "a"}});
  client.run_command({"PUBLISH", "seats", "paid"});
  publish_logged_message("sold");
  proxy.release_links();
  set_replica_links_reading(true);
  EXPECT_THAT(second_subscriber.take_texts(), ElementsAre("[message, second, a]"));
  EXPECT_THAT(
      subscriber.take_texts(),
      ElementsAre("[message, seats, held]", "[message, seats, paid]", "[message, seats, sold]"));
}

TEST_F(LateFilterTest, MessageThatPrecedesTheFilterArrives) {
  proxy.hold_link(primary);
  subscribe_to_two_channels();
  client.run_command({"PUBLISH", "second", "a"});
  proxy.release_links();
  EXPECT_THAT(second_subscriber.take_texts(), ElementsAre("[message, second, a]"));
}

TEST_F(LateFilterTest, LateReplyClosesNoEarlierSubscriber) {
  proxy.set_link_reading(primary, false);
  client.run_command({"PUBLISH", "second", "a"});
  subscribe_to_two_channels();
  world.run_for(300ms);
  client.run_command({"PUBLISH", "seats", "b"});
  proxy.set_link_reading(primary, true);
  EXPECT_THAT(subscriber.take_texts(), ElementsAre("[message, seats, b]"));
  EXPECT_TRUE(subscriber.get_socket().is_open());
  EXPECT_TRUE(second_subscriber.get_socket().is_open());
}

TEST_F(LateFilterTest, MessagesThatWereNotPromisedCloseNoSubscriber) {
  proxy.hold_link(primary);
  client.run_command({"PUBLISH", "second", "a"});
  subscribe_to_two_channels();
  client.run_command({"PUBLISH", "other", "b"});
  client.run_command({"PUBLISH", "seats", "c"});
  proxy.release_links();
  EXPECT_THAT(subscriber.take_texts(), ElementsAre("[message, seats, c]"));
  EXPECT_TRUE(second_subscriber.get_socket().is_open());
}

// The parameter is the number of filters that the proxy sends before it learns of the new role.
class FeedRefusalTest : public ProxyTest, public testing::WithParamInterface<int> {
 protected:
  FeedRefusalTest() : ProxyTest(make_proxy_settings()) {}

  static ProxySettings make_proxy_settings() {
    ProxySettings settings;
    settings.common.credentials = {{"demoted", &get_admin_role(), "secret"},
                                   {"kept", &get_admin_role(), "secret"}};
    return settings;
  }
  void read_replica_link_slowly(int step_count) {
    for (int count = 0; count < step_count; ++count) {
      proxy.set_link_reading(replica, true);
      world.run_for(300us);
      proxy.set_link_reading(replica, false);
      world.run_for(50ms);
    }
  }
};

TEST_P(FeedRefusalTest, RefusalBehindABacklogLosesNoMessage) {
  const auto connect = [&] { return RecordingSubscriber(world, proxy, "AUTH kept secret"); };
  std::array subscribers{connect(), connect(), connect()};
  subscribers.back().send_request("SUBSCRIBE seats");
  world.run_for(100ms);
  proxy.set_link_reading(replica, false);
  for (int count = 0; count < 12; ++count) {
    client.run_transaction({{"PUBLISH", "seats", std::string(kMiB, 'x')}});
  }
  read_replica_link_slowly(1);
  replica.pause_process(300ms);
  replica.post_input([](Node& node) {
    NodeSettings settings = node.get_services().settings;
    settings.credentials = make_proxy_settings().common.credentials;
    settings.credentials.front().role =
        &*std::ranges::find(get_user_roles(), "monitor", &UserRole::name);
    node.replace_credentials(settings);
  });
  for (int index = 0; index < GetParam(); ++index) {
    subscribers[index].send_request(format_text("SUBSCRIBE news{}", index));
    world.run_for(120ms);
  }
  read_replica_link_slowly(20);
  ASSERT_THAT(subscribers.front().take_texts(), ElementsAre("[subscribe, news0, 1]"));
  ASSERT_EQ(replica_client.run_command({"PUBLISH", "news0", "a"}), "0");
  proxy.set_link_reading(replica, true);
  EXPECT_THAT(subscribers.front().take_texts(2s), ElementsAre("[message, news0, a]"));
  EXPECT_TRUE(subscribers.back().get_socket().is_open());
}

INSTANTIATE_TEST_SUITE_P(FilterCounts, FeedRefusalTest, testing::Values(1, 2));

using FirstSubscriberTest = ProxyTest;

TEST_F(FirstSubscriberTest, IsClosedAtALaterMessageOfAShardThatWasUnreachable) {
  for (const Machine* machine : shard.machines) {
    proxy.hold_link(*machine);
  }
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE seats");
  client.run_transaction({{"SET", key, "held"}, {"PUBLISH", "seats", "held"}});
  for (const Machine* machine : shard.machines) {
    proxy.reset_link(*machine);
  }
  EXPECT_THAT(subscriber.take_texts(3s), ElementsAre());
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

TEST_F(FirstSubscriberTest, IsClosedIfAnUnreachableShardHasAMessageThatMayPrecedeIt) {
  for (const Machine* machine : shard.machines) {
    proxy.hold_link(*machine);
  }
  client.run_command({"PUBLISH", "seats", "held"});
  world.run_for(10ms);
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE seats");
  for (const Machine* machine : shard.machines) {
    proxy.reset_link(*machine);
  }
  EXPECT_THAT(subscriber.take_texts(3s), ElementsAre());
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

TEST_F(FirstSubscriberTest, AwaitsEveryLinkOfAStartingProxy) {
  proxy.kill_process();
  replica.pause_process(200ms);
  proxy.start_process();
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE seats");
  replica_client.run_command({"PUBLISH", "seats", "held"});
  EXPECT_THAT(subscriber.take_texts(), ElementsAre("[message, seats, held]"));
}

TEST_F(FirstSubscriberTest, AwaitsTheLinksThatAreConnecting) {
  for (const Machine* machine : shard.machines) {
    proxy.reset_link(*machine);
  }
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE seats");
  client.run_transaction({{"SET", key, "held"}, {"PUBLISH", "seats", "held"}});
  EXPECT_THAT(subscriber.take_texts(3s), ElementsAre("[message, seats, held]"));
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(FeedTest, ProxiesGetALargeMessageInTurn) {
  std::list<ProxyMachine> proxies;
  std::list<RecordingSubscriber> subscribers;
  for (int index = 0; index < 8; ++index) {
    subscribers.emplace_back(world, proxies.emplace_back(cluster, ProxySettings{}),
                             "SUBSCRIBE seats");
  }
  world.run_for(1s);
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    machine->get_services().settings.clients.max_output_bytes = 4 * kMiB;
  }

  client.run_command({"PUBLISH", "seats", std::string(kMiB, 'x')});
  world.run_for(2s);

  for (RecordingSubscriber& receiver : subscribers) {
    EXPECT_EQ(receiver.take_texts().size(), 1);
  }
  EXPECT_EQ(primary.get_services().statistics.evicted_connection_count, 0);
}

}  // namespace
}  // namespace slotkv::simulation
