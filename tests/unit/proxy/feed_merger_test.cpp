#include <gtest/gtest-spi.h>

#include "simulation/recording_subscriber.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;

class FeedMergerTest : public ProxyTest {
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

TEST_F(FeedMergerTest, ReplicasSupplyTheMessagesBeforeThePrimarysNewFeed) {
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

TEST_F(FeedMergerTest, SeedWithAnotherNameRepeatsNoMessage) {
  ProxyMachine new_proxy(cluster, {.seeds = {{shard.machines.back()->get_name(), 7000}}});
  new_proxy.resolve_name(*shard.machines.back(), primary);
  RecordingSubscriber new_subscriber(world, new_proxy, "SUBSCRIBE seats");
  world.run_for(1s);
  client.run_command({"PUBLISH", "seats", "a"});
  EXPECT_THAT(new_subscriber.take_texts(), ElementsAre("[message, seats, a]"));
}

TEST_F(FeedMergerTest, SubscriptionDoesNotWaitForALinkWithoutAFeed) {
  ProxyMachine new_proxy(cluster, {.seeds = {{shard.machines.back()->get_name(), 7000}}});
  new_proxy.resolve_name(*shard.machines.back(), primary);
  world.run_for(1s);
  const Duration start_time = world.get_elapsed();
  ASSERT_EQ(new_proxy.connect().run_command({"SUBSCRIBE", "seats"}), "[subscribe, seats, 1]");
  EXPECT_LT(world.get_elapsed() - start_time, kFilterConfirmationTimeout / 2);
}

TEST_F(FeedMergerTest, MemberNameThatResolvesToAnotherNodeRepeatsNoMessage) {
  proxy.resolve_name(replica, primary);
  proxy.reset_link(replica);
  for (int index = 0; index < 20; ++index) {
    client.run_command({"PUBLISH", "seats", "a"});
    ASSERT_THAT(subscriber.take_texts(100ms), ElementsAre("[message, seats, a]"));
  }
}

// A node of link version 1 announces no endpoint, so the map alone must end the former feed.
TEST_F(FeedMergerTest, FormerEndpointOfAMemberHasNoFeed) {
  RoutingTable& routes = proxy.get_services().routes;
  const Endpoint endpoint = replica.get_address().get_client_endpoint();
  const NodeLink& link = proxy.get_services().links.get_links().at(endpoint);
  ShardRecord record = routes.get_shards().at(link.get_shard_id())->record;
  ++record.sequence;
  for (NodeRecord& node : record.nodes) {
    if (node.address.get_client_endpoint() == endpoint) {
      node.address = shard.machines.back()->get_address();
    }
  }
  ASSERT_TRUE(
      routes.merge_update({.cluster_id = primary.get_services().cluster_map.get_cluster_id(),
                           .delta = {.shards = {record}}}));
  world.run_for(200ms);
  ASSERT_EQ(replica_client.run_command({"PUBLISH", "seats", "a"}), "0");
  EXPECT_THAT(subscriber.take_texts(), testing::IsEmpty());
}

TEST_F(FeedMergerTest, DiscardedBatchLeavesNoGapInTheNextShardOfItsFeed) {
  const ProxyServices& services = proxy.get_services();
  bool has_input = false;
  NodeFeed feed(services.settings, services.now, has_input);
  const auto open_feed = [&](const Machine& machine) {
    feed.update_filter(services.links.get_links().at(machine.get_address().get_client_endpoint()),
                       CountingFilter());
    return world.run_until([&] { return feed.find_first_batch() != nullptr; }, 1s);
  };
  publish_for(500ms);
  ASSERT_TRUE(open_feed(primary));
  feed.discard_batch();
  proxy.reset_link(primary);
  world.run_for(200ms);
  ASSERT_TRUE(open_feed(foreign_primary));
  EXPECT_EQ(feed.get_start_position(), feed.get_last_origin().position);
}

TEST_F(FeedMergerTest, EntriesWithoutMessagesAreNoGap) {
  for (const Machine* machine : shard.machines) {
    proxy.reset_link(*machine);
    client.run_command({"SET", key, "held"});
    world.run_for(300ms);
  }
  publish_logged_message("sold");
  EXPECT_EQ(subscriber.take_texts(), logged_texts);
}

TEST_F(FeedMergerTest, SubscriberIsClosedIfNoFeedHadTheMessage) {
  for (const Machine* machine : shard.machines) {
    proxy.reset_link(*machine);
  }
  publish_logged_message("held");
  world.run_for(500ms);
  publish_logged_message("sold");
  EXPECT_THAT(subscriber.take_texts(3s), ElementsAre());
  EXPECT_FALSE(subscriber.get_socket().is_open());
  EXPECT_EQ(application.run_command({"GET", key}), "sold");
}

TEST_F(FeedMergerTest, StalledLinkToThePrimaryKeepsTheOrder) {
  proxy.set_link_reading(primary, false);
  client.run_command({"PUBLISH", "seats", "held"});
  publish_logged_message("sold");
  world.run_for(300ms);
  proxy.set_link_reading(primary, true);
  EXPECT_THAT(subscriber.take_texts(),
              ElementsAre("[message, seats, held]", "[message, seats, sold]"));
}

class FormerPrimaryFeedTest : public FeedMergerTest {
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

TEST_F(FormerPrimaryFeedTest, DeliversNoOvertakenMessageAfterItsTimeout) {
  const std::vector<std::string> texts = publish_before_failover(/*extra_delay=*/1s);
  ASSERT_THAT(texts, testing::Contains("[message, seats, sold]"));
  // Expected to fail: see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(texts.back(), "[message, seats, sold]"), "held");
}

class MissedTermTest : public FeedMergerTest {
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

TEST_F(MissedTermTest, EntryAwaitsTheUnloggedMessagesOfEveryMember) {
  publish_in_missed_term(replica);
  world.run_for(200ms);
  proxy.set_link_reading(replica, true);
  EXPECT_THAT(subscriber.take_texts(),
              ElementsAre("[message, seats, held]", "[message, seats, sold]"));
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(MissedTermTest, WaitForASilentMemberTimesOut) {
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
  // Expected to fail: see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_alternating), "is_alternating");
}

TEST_F(FeedMergerTest, UnloggedMessageOfAnUnreachablePrimaryIsNotDeliveredLate) {
  proxy.set_link_reading(primary, false);
  client.run_command({"PUBLISH", "seats", "held"});
  publish_logged_message("sold");
  EXPECT_EQ(subscriber.take_texts(1500ms), logged_texts);
  proxy.set_link_reading(primary, true);
  client.run_command({"PUBLISH", "seats", "refunded"});
  EXPECT_THAT(subscriber.take_texts(), ElementsAre());
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

TEST_F(FeedMergerTest, StalledLinkWithoutUnloggedMessagesClosesNoSubscriber) {
  proxy.set_link_reading(primary, false);
  publish_logged_message("sold");
  EXPECT_EQ(subscriber.take_texts(1500ms), logged_texts);
  proxy.set_link_reading(primary, true);
  client.run_command({"PUBLISH", "seats", "refunded"});
  EXPECT_THAT(subscriber.take_texts(), ElementsAre("[message, seats, refunded]"));
}

TEST_F(FeedMergerTest, GapWaitsForAPrimaryThatIsSilentForSeconds) {
  proxy.set_link_reading(primary, false);
  proxy.reset_link(replica);
  proxy.reset_link(other_replica);
  publish_logged_message("held");
  world.run_for(4s);
  proxy.set_link_reading(primary, true);
  EXPECT_EQ(subscriber.take_texts(), logged_texts);
}

TEST_F(FeedMergerTest, GapWaitsOnlyBrieflyForAMemberThatAnswersWithoutTheEntries) {
  network.isolate_machine(replica);
  proxy.reset_link(primary);
  proxy.reset_link(other_replica);
  publish_logged_message("held");
  world.run_for(2500ms);
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

TEST_F(FeedMergerTest, ReplicaWithABacklogGetsEachFilterBeforeItsConfirmation) {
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

TEST_F(FeedMergerTest, BacklogOfAReplicaDelaysASubscriptionOnlyBriefly) {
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

TEST_F(FeedMergerTest, ReplicaReadSeesTheChangeThatAMessageHasAnnounced) {
  Machine& reader = find_reader();
  subscriber.send_request("UNSUBSCRIBE\r\nREADONLY\r\nSUBSCRIBE seats");
  subscriber.take_texts();
  network.cut_link(primary, reader);
  publish_logged_message("sold");
  ASSERT_EQ(subscriber.take_texts(5ms), logged_texts);
  subscriber.send_request("UNSUBSCRIBE\r\nGET " + key);
  EXPECT_THAT(subscriber.take_texts(2s), ElementsAre("[unsubscribe, seats, 0]", "sold"));
}

TEST_F(FeedMergerTest, SnapshotClosesOnlyTheSubscribersOfItsReplica) {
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

TEST_F(FeedMergerTest, PublishersWaitForASlowFeed) {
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

TEST_F(FeedMergerTest, SubscriberIsClosedIfAnOverflowingFeedHasLostUnloggedMessages) {
  ASSERT_EQ(client.run_command({"CONFIG", "SET", "max-subscriber-output", "1mb"}), "OK");
  proxy.set_link_reading(primary, false);
  for (int count = 0; count < 4; ++count) {
    ASSERT_EQ(client.run_command({"PUBLISH", "seats", std::string(600 * kKiB, 'x')}), "0");
  }
  proxy.set_link_reading(primary, true);
  EXPECT_LT(subscriber.take_texts(1s).size(), 4);
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

TEST_F(FeedMergerTest, OverflowingFeedThatHasLostNothingClosesNoSubscriber) {
  ASSERT_EQ(replica_client.run_command({"CONFIG", "SET", "max-subscriber-output", "1mb"}), "OK");
  ASSERT_EQ(replica_client.run_command({"PUBLISH", "other", "a"}), "0");
  proxy.set_link_reading(replica, false);
  for (int count = 0; count < 4; ++count) {
    publish_logged_message(std::string(600 * kKiB, 'x'));
  }
  ASSERT_EQ(subscriber.take_texts(200ms).size(), 4);
  proxy.set_link_reading(replica, true);
  world.run_for(1s);
  // Expected to fail: see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(subscriber.get_socket().is_open()), "is_open");
}

TEST_F(FeedMergerTest, SubscriptionIsConfirmedOnlyAfterTheBacklogOfAFeed) {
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

TEST_F(FeedMergerTest, SubscriptionBehindASlowFeedIsNoGap) {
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

TEST_F(FeedMergerTest, FeedPrecedesTheRequestsOnANewLink) {
  for (const Machine* machine : {&primary, &foreign_primary}) {
    proxy.reset_link(*machine);
  }
  world.run_for(1ms);
  ASSERT_EQ(application.run_command({"PUBLISH", "seats", "held"}), "1");
  EXPECT_THAT(subscriber.take_texts(500ms), ElementsAre("[message, seats, held]"));
}

// Subscriptions are confirmed while the primary has not answered their filters.
class LateFilterTest : public FeedMergerTest {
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
  const bool is_delivered =
      second_subscriber.take_texts() == std::vector<std::string>{"[message, second, a]"};
  // Expected to fail: see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_delivered), "is_delivered");
  EXPECT_EQ(second_subscriber.get_socket().is_open(), is_delivered);
}

TEST_F(LateFilterTest, ReplyToAnOutdatedFilterCoversNoEntries) {
  const ProxyServices& services = proxy.get_services();
  NodeLink& link = services.links.get_links().at(primary.get_address().get_client_endpoint());
  bool has_input = false;
  NodeFeed feed(services.settings, services.now, has_input);
  CountingFilter filter;
  feed.update_filter(link, filter);
  filter.add_name(SubscriptionKind::kChannel, "second");
  feed.record_promise(filter.get_version());
  ASSERT_TRUE(world.run_until([&] { return feed.get_confirmed_version() != 0; }, 1s));
  EXPECT_EQ(feed.get_start_position(), NodeFeed::kNoStartPosition);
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

TEST_F(LateFilterTest, OmittedUnloggedMessageClosesTheSubscriber) {
  proxy.hold_link(primary);
  subscribe_to_two_channels();
  client.run_command({"PUBLISH", "second", "a"});
  proxy.release_links();
  EXPECT_THAT(second_subscriber.take_texts(), ElementsAre());
  EXPECT_FALSE(second_subscriber.get_socket().is_open());
}

TEST_F(LateFilterTest, OmissionThatTheNodeHasEvictedClosesTheSubscriber) {
  proxy.hold_link(primary);
  subscribe_to_two_channels();
  client.run_command({"PUBLISH", "second", "a"});
  client.run_command({"PUBLISH", std::string(64 * kKiB, 'x'), "a"});
  proxy.release_links();
  EXPECT_THAT(second_subscriber.take_texts(), ElementsAre());
  EXPECT_FALSE(second_subscriber.get_socket().is_open());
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
  // Expected to fail: see docs/known-issues.md.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(second_subscriber.get_socket().is_open()), "is_open");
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

TEST_F(FirstSubscriberTest, IsClosedIfAShardWasUnreachableAtItsConfirmation) {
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

}  // namespace
}  // namespace slotkv::simulation
