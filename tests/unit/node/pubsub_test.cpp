#include "pubsub/event_demand.h"
#include "pubsub/feed_producer.h"
#include "simulation/recording_subscriber.h"
#include "simulation/recovery_coordinator.h"
#include "unit/node/paused_handoff.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class PubSubTest : public ShardTest {
 protected:
  using ShardTest::ShardTest;

  std::vector<RecordingSubscriber> subscribe_on(const std::vector<Machine*>& machines,
                                                std::string_view request) {
    std::vector<RecordingSubscriber> subscribers;
    subscribers.reserve(machines.size());
    for (Machine* machine : machines) {
      subscribers.emplace_back(world, *machine, request);
    }
    return subscribers;
  }
  static void expect_texts(std::vector<RecordingSubscriber>& subscribers,
                           const std::vector<std::string>& texts) {
    for (RecordingSubscriber& subscriber : subscribers) {
      EXPECT_EQ(subscriber.take_texts(), texts) << "index=" << &subscriber - subscribers.data();
    }
  }
  RecordingSubscriber subscribe_to_expiries(Machine& machine) {
    SLOTKV_CHECK(cluster.connect_to(machine).run_command(
                     {"CONFIG", "SET", "notify-keyspace-events", "Ex"}) == "OK");
    return {world, machine, "SUBSCRIBE __keyevent@0__:expired"};
  }
  static std::string format_expiry(const std::string& name) {
    return format_text("[message, __keyevent@0__:expired, {}]", name);
  }
  void migrate_slot_of_key() {
    ASSERT_EQ(client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                                  format_node_id(foreign_primary)}),
              "OK");
    ASSERT_TRUE(
        world.run_until([&] { return cluster.find_owner(Slot{1}) == &foreign_primary; }, 1s));
  }

  Machine& foreign_replica = *cluster.get_shards()[1].machines[1];
  const std::vector<Machine*> machines{&primary, &replica, &foreign_primary, &foreign_replica};
};

TEST_F(PubSubTest, MessageFromAnyNodeReachesEverySubscriberOnce) {
  auto subscribers = subscribe_on(machines, "PSUBSCRIBE n*");
  for (Machine* machine : machines) {
    EXPECT_EQ(cluster.connect_to(*machine).run_command({"PUBLISH", "news", "a"}), "1");
    EXPECT_EQ(cluster.connect_to(*machine).run_transaction({{"PUBLISH", "news", "b"}}), "[1]");
    expect_texts(subscribers, {"[pmessage, n*, news, a]", "[pmessage, n*, news, b]"});
  }
}

TEST_F(PubSubTest, ConfirmedSubscriptionIsKnownToADistantPublisher) {
  ASSERT_EQ(client.run_command({"PUBLISH", "other", "a"}), "0");
  world.run_for(10ms);
  network.set_extra_delay(foreign_replica, {.output = 80ms});
  RecordingSubscriber subscriber(world, foreign_replica, "SUBSCRIBE news");
  ASSERT_EQ(client.run_command({"PUBLISH", "news", "a"}), "0");
  EXPECT_THAT(subscriber.take_texts(100ms), ElementsAre("[message, news, a]"));
}

TEST_F(PubSubTest, SubscriptionThatEndsInItsOwnBatchIsConfirmed) {
  for (int count = 0; count < 10; ++count) {
    RecordingSubscriber subscriber(world, primary, "SUBSCRIBE news\r\nUNSUBSCRIBE");
    subscriber.send_request("PING");
    EXPECT_THAT(subscriber.take_texts(1s), testing::Contains("PONG"));
  }
}

TEST_F(PubSubTest, ReplicasReceiveAMessageWithoutCoalescingDelays) {
  auto subscribers = subscribe_on({&replica, &other_replica}, "SUBSCRIBE news");
  network.get_conditions().max_delay = 100us;
  const ReplicatedLog& log = primary.get_services().log;
  const LogIndex old_index = log.get_last_position().index;
  client.send_command({"PUBLISH", "news", "a"});
  ASSERT_TRUE(world.run_until([&] { return log.get_commit_index() > old_index; }, 1s, 20us));
  world.run_for(1ms);
  EXPECT_EQ(subscribers[0].count_texts() + subscribers[1].count_texts(), 2);
}

TEST_F(PubSubTest, PausedPublisherDelaysOnlyOneSubscriptionAndLearnsOfAll) {
  ASSERT_EQ(replica_client.run_command({"PUBLISH", "other", "a"}), "0");
  world.run_for(10ms);
  replica.pause_process(12s);
  const RecordingSubscriber first(world, foreign_primary, "SUBSCRIBE first");
  const Duration start_time = world.get_elapsed();
  const RecordingSubscriber second(world, foreign_primary, "SUBSCRIBE second");
  EXPECT_LT(world.get_elapsed() - start_time, 10ms);
  world.run_for(11s);
  RecordingSubscriber third(world, foreign_primary, "SUBSCRIBE third");
  ASSERT_EQ(replica_client.run_command({"PUBLISH", "third", "a"}), "0");
  EXPECT_THAT(third.take_texts(), ElementsAre("[message, third, a]"));
}

TEST_F(PubSubTest, MessageOfATransactionWaitsForItsCommit) {
  auto subscribers = subscribe_on(machines, "SUBSCRIBE news");
  replica.stall_disk(300ms);
  other_replica.stall_disk(300ms);
  client.send_command(
      {"EVAL", "redis.call('DEL', KEYS[1]) return redis.call('PUBLISH', 'news', 1)", "1", key});
  expect_texts(subscribers, {});
  EXPECT_EQ(client.receive_text(), "1");
  expect_texts(subscribers, {"[message, news, 1]"});
}

TEST_F(PubSubTest, RollbackDiscardsMessagesOnPrimaryAndReplica) {
  auto subscribers = subscribe_on(machines, "SUBSCRIBE news");
  for (BlockingClient* publisher : {&client, &replica_client}) {
    EXPECT_THAT(publisher->run_transaction({{"PUBLISH", "news", "a"}, {"SELECT", "1"}}),
                StartsWith("-EXECABORT"));
    EXPECT_THAT(
        publisher->run_command({"EVAL", "redis.call('PUBLISH', 'news', 1) error('x')", "0"}),
        StartsWith("-ERR"));
  }
  expect_texts(subscribers, {});
}

TEST_F(PubSubTest, DeposedPrimaryDeliversNothingOfADiscardedTransaction) {
  auto subscribers = subscribe_on(machines, "SUBSCRIBE news");
  network.isolate_machine(primary);
  client.send_command({"EVAL", "return redis.call('PUBLISH', 'news', 1)", "1", key});
  Machine& new_primary = wait_for_new_primary();
  network.restore_all_links();
  EXPECT_EQ(client.receive_text(), format_moved(1, new_primary));
  expect_texts(subscribers, {});
}

class InheritedMessageTest : public PubSubTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(IsKilled, InheritedMessageTest, testing::Bool());

TEST_P(InheritedMessageTest, TransactionThatTheSuccessorCommitsIsDeliveredOnce) {
  auto subscribers = subscribe_on({&replica, &other_replica, &foreign_replica}, "SUBSCRIBE news");
  network.cut_link(replica, primary);
  network.cut_link(other_replica, primary);
  client.send_command({"EVAL", "return redis.call('PUBLISH', 'news', 1)", "0"});
  world.run_for(20ms);
  GetParam() ? primary.kill_process() : network.isolate_machine(primary);
  wait_for_new_primary();
  network.restore_all_links();
  world.run_for(1s);
  expect_texts(subscribers, {"[message, news, 1]"});
}

TEST_F(PubSubTest, MessagesBetweenWritesKeepTheirOrder) {
  auto subscribers = subscribe_on(machines, "SUBSCRIBE news");
  std::vector<std::string> expected_texts;
  for (int index = 0; index < 200; ++index) {
    if (world.get_random().draw_boolean(0.2)) {
      client.send_command({"INCR", key});
    }
    client.send_command({"PUBLISH", "news", std::to_string(index)});
    expected_texts.push_back(format_text("[message, news, {}]", index));
    world.run_for(world.draw_duration({}, 4ms));
  }
  expect_texts(subscribers, expected_texts);
}

TEST_F(PubSubTest, MessageFollowsAConfirmationThatWaitsBehindAWrite) {
  RecordingSubscriber subscriber(world, primary, "HELLO 3");
  replica.stall_disk(100ms);
  other_replica.stall_disk(100ms);
  subscriber.send_request(format_text("INCR {}\r\nSUBSCRIBE news", key));
  world.run_for(10ms);
  EXPECT_EQ(client.run_command({"PUBLISH", "news", "a"}), "1");
  EXPECT_THAT(subscriber.take_texts(200ms),
              ElementsAre("1", "[subscribe, news, 1]", "[message, news, a]"));
}

TEST_F(PubSubTest, ShardSubscribersAreUnsubscribedWhenTheSlotLeaves) {
  auto subscribers = subscribe_on({&primary, &replica}, "SSUBSCRIBE " + key);
  auto others = subscribe_on({&primary, &replica}, "SSUBSCRIBE " + other_key);
  EXPECT_EQ(replica_client.run_command({"SPUBLISH", key, "a"}), "1");
  expect_texts(subscribers, {format_text("[smessage, {}, a]", key)});
  EXPECT_EQ(client.run_command({"SPUBLISH", key, "b"}), "1");
  migrate_slot_of_key();
  expect_texts(subscribers,
               {format_text("[smessage, {}, b]", key), format_text("[sunsubscribe, {}, 0]", key)});
  expect_texts(others, {});
  EXPECT_EQ(replica_client.run_command({"SSUBSCRIBE", key}), format_moved(1, foreign_primary));
}

TEST_F(PubSubTest, NodeRedisSubscriberIsClosedWhenTheSlotLeaves) {
  RecordingSubscriber subscriber(world, primary, "CLIENT SETINFO LIB-NAME node-redis");
  subscriber.send_request("SSUBSCRIBE " + key);
  ASSERT_EQ(subscriber.take_texts().size(), 1);
  ASSERT_EQ(client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                                format_node_id(foreign_primary)}),
            "OK");
  EXPECT_THAT(subscriber.take_texts(1500ms), IsEmpty());
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

TEST_F(PubSubTest, LaggingReplicaEndsAShardSubscriptionBehindItsLastMessage) {
  for (const size_t slot_index : {1, 2}) {
    const bool is_log_late = slot_index == 2;
    const std::string channel = make_key(slot_index);
    const std::string slot = std::to_string(slot_index);
    RecordingSubscriber subscriber(world, replica, "SSUBSCRIBE " + channel);
    network.cut_link(primary, replica);
    client.run_command({"SPUBLISH", channel, "last"});
    ASSERT_EQ(client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE",
                                  format_node_id(foreign_primary)}),
              "OK");
    ASSERT_TRUE(world.run_until(
        [&] {
          return replica.get_services().cluster_map.get_assignment(make_slot(slot_index)).owner !=
                 replica.get_services().log.get_shard_id();
        },
        10s));
    EXPECT_THAT(subscriber.take_texts(is_log_late ? 3s : 0s), IsEmpty());
    EXPECT_EQ(subscriber.get_socket().is_open(), !is_log_late);
    network.restore_all_links();
    if (!is_log_late) {
      EXPECT_THAT(subscriber.take_texts(2s),
                  ElementsAre(StartsWith("[smessage"), StartsWith("[sunsubscribe")));
    }
  }
}

TEST_F(PubSubTest, MessageForAFrozenSlotDelaysNoOtherPublisherOfAReplica) {
  pause_at_handoff(cluster, Slot{1}, primary, foreign_primary);
  replica_client.send_command({"SPUBLISH", key, "a"});
  world.run_for(10ms);
  const Duration start_time = world.get_elapsed();
  EXPECT_EQ(cluster.connect_to(replica).run_command({"PUBLISH", "news", "a"}), "0");
  EXPECT_LT(world.get_elapsed() - start_time, 100ms);
  EXPECT_EQ(replica_client.receive_text(), format_moved(1, primary));
}

TEST_F(PubSubTest, RestartedNodesPublishAndReceiveAtOnce) {
  client.run_command({"PUBLISH", "news", "a"});
  RecordingSubscriber subscriber(world, primary, "SUBSCRIBE news");
  world.run_for(10ms);
  foreign_replica.kill_process();
  world.run_for(1s);
  foreign_replica.start_process();
  ASSERT_TRUE(world.run_until([&] { return foreign_replica.is_serving(); }, 2s));
  RecordingSubscriber new_subscriber(world, foreign_replica, "SUBSCRIBE weather");
  client.run_command({"PUBLISH", "weather", "b"});
  cluster.connect_to(foreign_replica).run_command({"PUBLISH", "news", "c"});
  EXPECT_THAT(new_subscriber.take_texts(300ms), ElementsAre("[message, weather, b]"));
  EXPECT_THAT(subscriber.take_texts(), ElementsAre("[message, news, c]"));
}

TEST_F(PubSubTest, SlowSubscriberIsClosedAndOthersMissNothing) {
  ASSERT_EQ(client.run_command({"CONFIG", "SET", "max-subscriber-output", "100kb"}), "OK");
  auto subscribers = subscribe_on({&primary, &primary}, "SUBSCRIBE news");
  subscribers[0].get_socket().set_client_reading(false);
  for (int count = 0; count < 20; ++count) {
    client.run_command({"PUBLISH", "news", std::string(10'000, 'x')});
  }
  EXPECT_THAT(subscribers[1].take_texts(), SizeIs(20));
  EXPECT_FALSE(subscribers[0].get_socket().is_open());
  EXPECT_EQ(client.run_command({"PUBSUB", "NUMSUB", "news"}), "[news, 1]");
}

TEST_F(PubSubTest, BrokenLinksToAnotherShardLoseNoMessage) {
  RecordingSubscriber subscriber(world, foreign_replica, "SUBSCRIBE news");
  for (const Machine* machine : shard.machines) {
    network.cut_link(*machine, foreign_replica);
  }
  client.run_command({"PUBLISH", "news", "a"});
  replica_client.run_command({"PUBLISH", "news", "b"});
  EXPECT_THAT(subscriber.take_texts(20s), IsEmpty());
  network.restore_all_links();
  EXPECT_THAT(subscriber.take_texts(1s), ElementsAre("[message, news, a]", "[message, news, b]"));
}

TEST_F(PubSubTest, FeedsExistOnlyWhileThereAreSubscribers) {
  const auto count_sessions = [this] { return primary.get_services().feeds.count_sessions(); };
  client.run_command({"PUBLISH", "news", "a"});
  const RecordingSubscriber shard_subscriber(world, foreign_replica,
                                             "SSUBSCRIBE " + make_key(kForeignSlot));
  EXPECT_EQ(count_sessions(), 0);
  RecordingSubscriber subscriber(world, foreign_replica, "SUBSCRIBE news");
  EXPECT_EQ(count_sessions(), 1);
  subscriber.send_request("UNSUBSCRIBE");
  world.run_for(7s);
  EXPECT_EQ(count_sessions(), 0);
}

TEST_F(PubSubTest, ReplicaForwardsAPipelineOnceAndInOrderOverALossyNetwork) {
  RecordingSubscriber subscriber(world, primary, "SUBSCRIBE news");
  network.set_message_filter(
      [this](const Endpoint& /*recipient*/, PeerChannel channel, std::string& /*message*/) {
        return channel != PeerChannel::kPubSub || world.get_random().draw_boolean(0.8);
      });
  std::vector<std::string> expected_texts;
  for (int index = 0; index < 200; ++index) {
    replica_client.send_command({"PUBLISH", "news", std::to_string(index)});
    expected_texts.push_back(format_text("[message, news, {}]", index));
    world.run_for(world.draw_duration({}, 20ms));
  }
  for (int index = 0; index < 200; ++index) {
    ASSERT_EQ(replica_client.receive_text(), "0");
  }
  EXPECT_EQ(subscriber.take_texts(), expected_texts);
}

TEST_F(PubSubTest, ReplicaForwardsAMessageOnceAfterTenConsecutiveLosses) {
  RecordingSubscriber subscriber(world, primary, "SUBSCRIBE news");
  int loss_count = 0;
  network.set_message_filter(
      [&](const Endpoint& /*recipient*/, PeerChannel channel, std::string& message) {
        return channel != PeerChannel::kPubSub || message.find("payload") == std::string::npos ||
               ++loss_count > 10;
      });
  EXPECT_EQ(replica_client.run_command({"PUBLISH", "news", "payload"}), "0");
  EXPECT_THAT(subscriber.take_texts(), ElementsAre("[message, news, payload]"));
}

TEST_F(PubSubTest, ReplicaThatIsCutOffAcknowledgesNoMessage) {
  network.isolate_machine(replica);
  replica_client.send_bytes("PUBLISH news a\r\nECHO between\r\nPUBLISH news b\r\n", 3);
  EXPECT_THAT(replica_client.receive_text(), StartsWith("-UNKNOWN"));
  EXPECT_EQ(replica_client.receive_text(), "between");
  EXPECT_THAT(replica_client.receive_text(), StartsWith("-UNKNOWN"));
}

TEST_F(PubSubTest, ConnectionReceivesTheMessageThatItPipelinesBehindItsSubscription) {
  RecordingSubscriber subscriber(world, primary, "HELLO 3");
  subscriber.send_request("SUBSCRIBE news\r\nPUBLISH news a");
  EXPECT_THAT(subscriber.take_texts(),
              ElementsAre("[subscribe, news, 1]", "1", "[message, news, a]"));
}

TEST_F(PubSubTest, PublisherWaitsForASlowPeerInsteadOfDropping) {
  constexpr size_t kMessageCount = 40;
  RecordingSubscriber subscriber(world, foreign_replica, "SUBSCRIBE news");
  client.run_command({"PUBLISH", "other", "a"});
  world.run_for(10ms);
  network.set_extra_delay(foreign_replica, {.output = 200ms});
  for (size_t count = 0; count < kMessageCount; ++count) {
    client.send_command({"PUBLISH", "news", std::string(kMiB, 'x')});
  }
  EXPECT_EQ(subscriber.take_texts(10s).size(), kMessageCount);
}

TEST_F(PubSubTest, PublisherDoesNotWaitForAPeerThatReceivesNoResponse) {
  constexpr size_t kMessageCount = 10;
  RecordingSubscriber subscriber(world, foreign_replica, "SUBSCRIBE news");
  for (const Machine* machine : {&primary, &replica, &other_replica}) {
    network.cut_link(*machine, foreign_replica);
  }
  world.run_for(3s);
  const Duration start_time = world.get_elapsed();
  for (size_t count = 0; count < kMessageCount; ++count) {
    ASSERT_EQ(client.run_command({"PUBLISH", "news", std::string(kMiB, 'x')}), "0");
  }
  EXPECT_LT(world.get_elapsed() - start_time, 2s);
  network.restore_all_links();
  EXPECT_EQ(subscriber.take_texts(3s).size(), kMessageCount);
}

TEST_F(PubSubTest, SubscriptionsBeyondTheMemoryLimitAreRefused) {
  ASSERT_EQ(client.run_command({"CONFIG", "SET", "max-subscription-memory", "1kb"}), "OK");
  EXPECT_THAT(client.run_command({"SUBSCRIBE", "a", std::string(1000, 'x')}), StartsWith("-OOM "));
  EXPECT_EQ(client.run_command({"PUBSUB", "CHANNELS"}), "[]");
}

TEST_F(PubSubTest, ReplicaAloneCanEnableExpiriesWhichFollowTheDeadlineClosely) {
  RecordingSubscriber subscriber = subscribe_to_expiries(replica);
  world.run_for(100ms);
  for (const Duration lifetime : {30ms, 77ms, 260ms}) {
    // The lifetime starts when SET executes, which can precede its reply by a slow sync.
    client.send_command({"SET", key, "cart", "PX", std::to_string(lifetime / 1ms)});
    EXPECT_THAT(subscriber.take_texts(lifetime - 5ms), IsEmpty());
    EXPECT_THAT(subscriber.take_texts(35ms), ElementsAre(format_expiry(key)));
    ASSERT_EQ(client.receive_text(), "OK");
  }
}

TEST_F(PubSubTest, RenewedHoldIsNotAnnouncedAndReplacedHoldIsAnnouncedOnce) {
  RecordingSubscriber subscriber = subscribe_to_expiries(primary);
  client.run_command({"SET", key, "cart", "PX", "50"});
  ASSERT_EQ(client.run_command({"PEXPIRE", key, "100000"}), "1");
  size_t hold_count = 0;
  for (int count = 0; count < 50; ++count) {
    hold_count += client.run_command({"SET", other_key, "cart", "NX", "PX", "3"}) == "OK" ? 1 : 0;
  }
  EXPECT_EQ(subscriber.take_texts(200ms), std::vector(hold_count, format_expiry(other_key)));
}

TEST_F(PubSubTest, OnlyTheNewOwnerAnnouncesTheExpiryOfAMigratedHold) {
  RecordingSubscriber source_subscriber = subscribe_to_expiries(primary);
  RecordingSubscriber target_subscriber = subscribe_to_expiries(foreign_primary);
  client.run_command({"SET", key, "cart", "PX", "300"});
  migrate_slot_of_key();
  EXPECT_THAT(source_subscriber.take_texts(400ms), IsEmpty());
  EXPECT_THAT(target_subscriber.take_texts(), ElementsAre(format_expiry(key)));
}

TEST_F(PubSubTest, HoldThatExpiresDuringAFailoverIsAnnouncedOnce) {
  RecordingSubscriber subscriber = subscribe_to_expiries(replica);
  client.run_command({"SET", key, "cart", "PX", "50"});
  primary.lose_power();
  EXPECT_THAT(subscriber.take_texts(3s), ElementsAre(format_expiry(key)));
}

TEST_F(PubSubTest, NodesThatAForcedRecoveryHasDiscardedAnnounceNoExpiry) {
  RecoveryCoordinator coordinator(cluster);
  client.run_command({"SET", key, "cart", "EX", "10"});
  world.run_for(100ms);
  replica.kill_process();
  other_replica.kill_process();
  network.isolate_machine(primary);
  world.run_for(2s);
  ASSERT_EQ(client.run_command({"CLUSTER", "RECOVER"}), "OK");
  world.run_for(3s);
  replica.start_process();
  other_replica.start_process();
  world.run_for(1s);
  RecordingSubscriber subscriber = subscribe_to_expiries(replica);
  EXPECT_THAT(subscriber.take_texts(10s), IsEmpty());
  EXPECT_NE(Cluster::find_primary({.machines = {&replica, &other_replica}}), nullptr);
}

TEST_F(PubSubTest, PausedMemberKeepsItsEventClasses) {
  RecordingSubscriber subscriber = subscribe_to_expiries(replica);
  client.run_command({"SET", key, "cart", "EX", "12"});
  replica.pause_process(13s);
  EXPECT_THAT(subscriber.take_texts(15s), ElementsAre(format_expiry(key)));
}

TEST_F(PubSubTest, RestartedPrimaryKnowsTheEventClassesOfAPausedMember) {
  RecordingSubscriber subscriber = subscribe_to_expiries(replica);
  client.run_command({"SET", key, "cart", "EX", "6"});
  world.run_for(100ms);
  replica.pause_process(8s);
  other_replica.kill_process();
  other_replica.start_process();
  world.run_for(3s);
  cluster.connect_to(other_replica).run_command({"CLUSTER", "FAILOVER"});
  world.run_for(1s);
  ASSERT_EQ(Cluster::find_primary(shard), &other_replica);
  EXPECT_THAT(subscriber.take_texts(6s), ElementsAre(format_expiry(key)));
}

TEST_F(PubSubTest, MemberThatRestartsWithoutItsEventClassesWithdrawsThem) {
  subscribe_to_expiries(replica);
  world.run_for(100ms);
  ASSERT_NE(primary.get_services().event_demand.get_shard_classes(), 0);
  replica.kill_process();
  replica.start_process();
  world.run_for(5s);
  for (const Machine* machine : {&primary, &replica, &other_replica}) {
    EXPECT_EQ(machine->get_services().event_demand.get_shard_classes(), 0);
  }
}

TEST_F(PubSubTest, ShardSubscriberIsUnsubscribedIfTheSlotHasLeftAndReturned) {
  RecordingSubscriber subscriber(world, replica, "SSUBSCRIBE " + key);
  replica.pause_process(900ms);
  migrate_slot_of_key();
  world.run_for(100ms);
  ASSERT_EQ(cluster.connect_to(foreign_primary)
                .run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                              format_node_id(primary)}),
            "OK");
  EXPECT_THAT(subscriber.take_texts(2s), ElementsAre(format_text("[sunsubscribe, {}, 0]", key)));
  RecordingSubscriber new_subscriber(world, replica, "SSUBSCRIBE " + key);
  EXPECT_THAT(new_subscriber.take_texts(2s), IsEmpty());
}

TEST_F(PubSubTest, DeadlineInThePastCountsAsAnExpiryUnlessItIsRolledBack) {
  client.run_command({"SET", key, "a"});
  client.run_command({"HSET", other_key, "first", "1", "second", "2"});
  client.run_transaction({{"PEXPIREAT", key, "1"}, {"INCR", other_key}});
  EXPECT_EQ(primary.get_services().statistics.expired_key_count, 0);
  client.run_command({"PEXPIREAT", key, "1"});
  client.run_command({"HPEXPIREAT", other_key, "1", "FIELDS", "1", "first"});
  EXPECT_EQ(primary.get_services().statistics.expired_key_count, 1);
  EXPECT_EQ(primary.get_services().statistics.expired_field_count, 1);
}

TEST_F(PubSubTest, NextPrimaryAnnouncesNoKeyThatHasExpiredWhileStaged) {
  constexpr int kKeyCount = 50'000;
  RecordingSubscriber subscriber = subscribe_to_expiries(replica);
  ASSERT_THAT(client.run_command({"IMPORT", "BEGIN", "job", "SLOTSRANGE", "1", "1"}),
              testing::Not(StartsWith("-")));
  for (int number = 1; number <= kKeyCount; ++number) {
    const std::string text = std::to_string(number);
    client.send_command(
        {"IMPORT", "APPLY", "job", "loader", text, "SET", key + text, "1", "PXAT", "1"});
  }
  for (int count = 0; count < kKeyCount; ++count) {
    client.receive_text();
  }
  ASSERT_THAT(client.run_command({"IMPORT", "COMMIT", "job", std::to_string(kKeyCount)}),
              testing::Not(StartsWith("-")));
  primary.kill_process();
  const Machine& successor = wait_for_new_primary();
  EXPECT_EQ(subscriber.take_texts(3s).size(), 0);
  EXPECT_GT(successor.get_services().statistics.expired_key_count, 0);
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(PubSubTest, WriteWithAPastDeadlineAnnouncesTheExpiryOfTheOldKeyFirst) {
  ASSERT_EQ(client.run_command({"CONFIG", "SET", "notify-keyspace-events", "Exh"}), "OK");
  RecordingSubscriber subscriber(world, primary, "PSUBSCRIBE *");
  client.run_command({"SET", other_key, "value"});
  for (const std::string script :
       {"redis.call('RESTORE', KEYS[1], 1, redis.call('DUMP', KEYS[2]), 'ABSTTL')",
        "redis.call('HSETEX', KEYS[1], 'PXAT', 1, 'FIELDS', 1, 'seat', 'A1')"}) {
    // In most rounds the write precedes the periodic deletion.
    for (int round = 0; round < 10; ++round) {
      client.run_command({"SET", key, "cart", "PX", "1"});
      world.run_for(2ms);
      ASSERT_EQ(client.run_command({"EVAL", script + " return 1", "2", key, other_key}), "1");
      const std::vector<std::string> texts = subscriber.take_texts(51ms);
      ASSERT_FALSE(texts.empty()) << script;
      ASSERT_EQ(texts.front(), format_text("[pmessage, *, __keyevent@0__:expired, {}]", key));
    }
  }
}

TEST_F(PubSubTest, RestartedNodeAnnouncesExpiriesOnceItsMembershipIsConfirmed) {
  client.run_command({"SET", key, "cart", "EX", "5"});
  world.run_for(100ms);
  for (Machine* machine : shard.machines) {
    machine->kill_process();
  }
  primary.start_process();
  replica.start_process();
  world.run_for(2s);
  RecordingSubscriber subscriber = subscribe_to_expiries(replica);
  EXPECT_THAT(subscriber.take_texts(5s), IsEmpty());
  other_replica.start_process();
  EXPECT_THAT(subscriber.take_texts(3s), ElementsAre(format_expiry(key)));
}

TEST_F(PubSubTest, RestartedNodeWithAFastWallClockDropsNoMessageSilently) {
  replica.kill_process();
  replica.set_wall_clock_error(1h);
  network.cut_link(primary, replica);
  replica.start_process();
  world.run_for(200ms);
  RecordingSubscriber subscriber(world, replica, "SUBSCRIBE news");
  client.run_transaction({{"SET", key, "a"}, {"PUBLISH", "news", "a"}});
  network.restore_all_links();
  EXPECT_THAT(subscriber.take_texts(3s), IsEmpty());
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

TEST_F(PubSubTest, RepeatedResponseIsDiscardedAfterAClockStep) {
  RecordingSubscriber subscriber(world, foreign_replica, "SUBSCRIBE news");
  const auto batch = std::make_shared<std::string>();
  network.set_message_filter(
      [batch](const Endpoint& /*recipient*/, PeerChannel channel, std::string& message) {
        if (channel == PeerChannel::kPubSub && message.find("first") != std::string::npos) {
          *batch = message;
        }
        return true;
      });
  client.run_command({"PUBLISH", "news", "first"});
  ASSERT_THAT(subscriber.take_texts(), SizeIs(1));
  foreign_replica.advance_monotonic_clock(1h);
  replica_client.run_command({"PUBLISH", "news", "second"});
  ASSERT_THAT(subscriber.take_texts(), SizeIs(1));
  foreign_replica.post_input([&](Node& node) {
    node.handle_peer_message(primary.get_services().settings.address.get_peer_endpoint(),
                             PeerChannel::kPubSub, *batch);
  });
  EXPECT_THAT(subscriber.take_texts(), IsEmpty());
}

class Version3PubSubTest : public PubSubTest {
 protected:
  Version3PubSubTest() : PubSubTest({.replication = {.initial_format_version = kFormatVersion3}}) {}
};

TEST_F(Version3PubSubTest, MembersPublishButRefuseSubscriptionsBeforeTheUpgradeEnds) {
  EXPECT_EQ(client.run_command({"PUBLISH", "news", "a"}), "0");
  EXPECT_EQ(client.run_transaction({{"SET", key, "sold"}, {"PUBLISH", "news", "a"}}), "[OK, 0]");
  for (BlockingClient* member : {&client, &replica_client}) {
    EXPECT_THAT(member->run_command({"SUBSCRIBE", "news"}),
                testing::EndsWith("finish the upgrade first"));
  }
}

class ShortBacklogPubSubTest : public PubSubTest {
 protected:
  ShortBacklogPubSubTest() : PubSubTest(make_settings()) {}

  static NodeSettings make_settings() {
    NodeSettings settings;
    settings.replication.max_backlog_bytes = 64 * kKiB;
    return settings;
  }
  void stall_replica_in_snapshot(Duration stall_duration) {
    replica.pause_process(2s);
    world.run_for(1s);
    for (size_t index = 0; index < 200; ++index) {
      ASSERT_EQ(client.run_command({"SET", make_key(index), std::string(30'000, 'v')}), "OK");
    }
    const ReplicatedLog& log = replica.get_services().log;
    const auto is_serving = [&] { return log.get_serving_role() == ServingRole::kReplica; };
    ASSERT_TRUE(world.run_until(
        [&] { return replica.get_services().keyspace.get_memory_usage().served_bytes > kMiB; }, 5s,
        20us));
    replica.stall_disk(stall_duration);
    ASSERT_FALSE(is_serving());
  }
};

TEST_F(ShortBacklogPubSubTest, SubscriptionDuringASnapshotStartsAfterIt) {
  ASSERT_NO_FATAL_FAILURE(stall_replica_in_snapshot(200ms));
  RecordingSubscriber subscriber(world, replica, "SUBSCRIBE news");
  ASSERT_EQ(client.run_transaction({{"PUBLISH", "news", "a"}}), "[0]");
  EXPECT_THAT(subscriber.take_texts(), ElementsAre("[message, news, a]"));
}

TEST_F(ShortBacklogPubSubTest, MemberThatReceivesASnapshotServesNoMessageWithoutItsDependencies) {
  RecordingSubscriber subscriber(world, foreign_replica, "SUBSCRIBE orders");
  network.isolate_machine(foreign_replica);
  BlockingClient source_client = cluster.connect_to(foreign_primary);
  ASSERT_EQ(source_client.run_command({"PUBLISH", "orders", "held"}), "0");
  const std::string slot = std::to_string(kForeignSlot);
  ASSERT_EQ(source_client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE",
                                       format_node_id(primary)}),
            "OK");
  ASSERT_TRUE(
      world.run_until([&] { return cluster.find_owner(make_slot(kForeignSlot)) == &primary; }, 1s));
  ASSERT_EQ(client.run_command({"PUBLISH", "orders", "sold"}), "0");
  world.run_for(100ms);
  ASSERT_NO_FATAL_FAILURE(stall_replica_in_snapshot(3s));

  network.restore_link(foreign_replica, replica);
  network.restore_link(replica, foreign_replica);
  EXPECT_THAT(subscriber.take_texts(2500ms), IsEmpty());
  network.restore_all_links();
  // The only reachable member of the target has reported a gap.
  EXPECT_THAT(subscriber.take_texts(3s), ElementsAre("[message, orders, held]"));
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

}  // namespace
}  // namespace slotkv::simulation
