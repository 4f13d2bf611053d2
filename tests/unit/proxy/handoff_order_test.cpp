#include "simulation/recording_subscriber.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class HandoffOrderTest : public ProxyTest {
 protected:
  void publish_on_owner(size_t slot_index, const std::string& payload) {
    ASSERT_THAT(cluster.connect_to(*cluster.find_owner(make_slot(slot_index)))
                    .run_transaction(
                        {{"SET", make_key(slot_index), payload}, {"PUBLISH", "orders", payload}}),
                StartsWith("[OK"));
  }
  void publish_around_migration() {
    publish_on_owner(1, "held");
    move_slot(1);
    publish_on_owner(1, "sold");
  }
  void move_slot(size_t slot_index) {
    const Machine* source = cluster.find_owner(make_slot(slot_index));
    start_migration(slot_index);
    ASSERT_TRUE(world.run_until(
        [&] {
          const Machine* owner = cluster.find_owner(make_slot(slot_index));
          return owner != nullptr && owner != source;
        },
        1s));
  }
  void set_source_links_reading(bool is_enabled) {
    for (const Machine* machine : {&primary, &replica, &other_replica}) {
      proxy.set_link_reading(*machine, is_enabled);
    }
  }
  static auto match_both_messages() {
    return ElementsAre("[message, orders, held]", "[message, orders, sold]");
  }

  Machine& foreign_replica = *cluster.get_shards()[1].machines[1];
};

TEST_F(HandoffOrderTest, SourceReplicaAwaitsItsLog) {
  RecordingSubscriber subscriber(world, replica, "SUBSCRIBE orders");
  network.cut_link(primary, replica);
  publish_around_migration();
  EXPECT_THAT(subscriber.take_texts(3s), IsEmpty());
  network.restore_all_links();
  EXPECT_THAT(subscriber.take_texts(2s), match_both_messages());
}

TEST_F(HandoffOrderTest, SourceReplicaClosesItsSubscriberIfItsLogComesAfterTheTimeout) {
  RecordingSubscriber subscriber(world, replica, "SUBSCRIBE orders");
  network.cut_link(primary, replica);
  publish_around_migration();
  EXPECT_THAT(subscriber.take_texts(9s), IsEmpty());
  EXPECT_TRUE(subscriber.get_socket().is_open());
  EXPECT_THAT(subscriber.take_texts(2s), IsEmpty());
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

TEST_F(HandoffOrderTest, TargetReplicaAwaitsTheSourcesBacklog) {
  RecordingSubscriber subscriber(world, foreign_replica, "SUBSCRIBE orders");
  network.cut_link(primary, foreign_replica);
  publish_around_migration();
  world.run_for(300ms);
  network.restore_all_links();
  EXPECT_THAT(subscriber.take_texts(1s), match_both_messages());
}

TEST_F(HandoffOrderTest, ProxyAwaitsTheSourcesFeeds) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE orders");
  set_source_links_reading(false);
  publish_around_migration();
  world.run_for(300ms);
  set_source_links_reading(true);
  EXPECT_THAT(subscriber.take_texts(), match_both_messages());
}

TEST_F(HandoffOrderTest, ProxyAwaitsTheShardMessagesOfTheSource) {
  RecordingSubscriber subscriber(world, proxy, "SSUBSCRIBE " + key);
  proxy.set_link_reading(primary, false);
  client.run_command({"SPUBLISH", key, "held"});
  move_slot(1);
  cluster.connect_to(foreign_primary).run_command({"SPUBLISH", key, "sold"});
  world.run_for(300ms);
  proxy.set_link_reading(primary, true);
  EXPECT_THAT(subscriber.take_texts(), ElementsAre(format_text("[smessage, {}, held]", key),
                                                   format_text("[smessage, {}, sold]", key)));
}

TEST_F(HandoffOrderTest, ProxyAwaitsAMessageThatBelongsToNoSlot) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE orders");
  proxy.set_link_reading(primary, false);
  client.run_command({"PUBLISH", "orders", "held"});
  move_slot(1);
  publish_on_owner(1, "sold");
  world.run_for(1500ms);
  proxy.set_link_reading(primary, true);
  EXPECT_THAT(subscriber.take_texts(), match_both_messages());
}

TEST_F(HandoffOrderTest, ProxyAwaitsTheBacklogOfASlowSource) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE orders");
  const RecordingSubscriber other_subscriber(world, proxy, "SUBSCRIBE seats");
  set_source_links_reading(false);
  client.run_transaction(std::vector(80, Command{"PUBLISH", "seats", std::string(64 * kKiB, 'x')}));
  publish_around_migration();
  for (int count = 0; count < 15; ++count) {
    set_source_links_reading(true);
    world.run_for(300us);
    set_source_links_reading(false);
    world.run_for(200ms);
  }
  set_source_links_reading(true);
  EXPECT_THAT(subscriber.take_texts(), match_both_messages());
}

TEST_F(HandoffOrderTest, ProxyResumesTheFeedOfTheSourceOnNewLinks) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE orders");
  proxy.set_link_reading(replica, false);
  proxy.hold_link(primary);
  proxy.hold_link(other_replica);
  publish_on_owner(1, "held");
  world.run_for(100ms);
  proxy.reset_link(primary);
  proxy.reset_link(other_replica);
  move_slot(1);
  publish_on_owner(1, "sold");
  EXPECT_THAT(subscriber.take_texts(1s), match_both_messages());
}

TEST_F(HandoffOrderTest, LateCopyOfAMessageBeforeTheSubscriptionClosesNoSubscriber) {
  network.cut_link(primary, replica);
  publish_on_owner(1, "held");
  world.run_for(100ms);
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE orders");
  move_slot(1);
  publish_on_owner(1, "sold");
  ASSERT_THAT(subscriber.take_texts(), ElementsAre("[message, orders, sold]"));
  network.restore_all_links();
  EXPECT_THAT(subscriber.take_texts(2s), IsEmpty());
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(HandoffOrderTest, ShardMessageOfAFormerPrimaryKeepsItsOrder) {
  RecordingSubscriber subscriber(world, proxy, "SSUBSCRIBE " + key);
  proxy.set_link_reading(primary, false);
  client.run_command({"SPUBLISH", key, "held"});
  move_slot(1);
  transfer_leadership(replica);
  cluster.connect_to(foreign_primary).run_command({"SPUBLISH", key, "sold"});
  ASSERT_THAT(subscriber.take_texts(1500ms), ElementsAre(format_text("[smessage, {}, held]", key),
                                                         format_text("[smessage, {}, sold]", key)));
  proxy.set_link_reading(primary, true);
  EXPECT_THAT(subscriber.take_texts(), IsEmpty());
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(HandoffOrderTest, SlotsThatMoveInBothDirectionsDelayNoMessage) {
  std::array subscribers{RecordingSubscriber(world, replica, "SUBSCRIBE orders"),
                         RecordingSubscriber(world, foreign_replica, "SUBSCRIBE orders"),
                         RecordingSubscriber(world, proxy, "SUBSCRIBE orders")};
  replica.pause_process(400ms);
  foreign_replica.pause_process(400ms);
  set_source_links_reading(false);
  std::vector<std::string> expected_texts;
  for (int index = 0; index < 6; ++index) {
    publish_on_owner(1, std::to_string(index));
    expected_texts.push_back(format_text("[message, orders, {}]", index));
    move_slot(1);
    world.run_for(10ms);
  }
  set_source_links_reading(true);
  world.run_for(500ms);
  for (RecordingSubscriber& subscriber : subscribers) {
    EXPECT_EQ(subscriber.take_texts(), expected_texts);
  }
}

TEST_F(HandoffOrderTest, FailoverOfTheSourceClosesNoSubscriber) {
  std::array subscribers{RecordingSubscriber(world, replica, "SUBSCRIBE orders"),
                         RecordingSubscriber(world, foreign_replica, "SUBSCRIBE orders"),
                         RecordingSubscriber(world, proxy, "SUBSCRIBE orders")};
  publish_on_owner(1, "held");
  move_slot(1);
  primary.lose_power();
  publish_on_owner(1, "sold");
  world.run_for(2100ms);
  for (RecordingSubscriber& subscriber : subscribers) {
    EXPECT_THAT(subscriber.take_texts(), match_both_messages());
    EXPECT_TRUE(subscriber.get_socket().is_open());
  }
}

TEST_F(HandoffOrderTest, SourceReplicaAwaitsItsLogMinutesAfterTheHandoff) {
  RecordingSubscriber subscriber(world, replica, "SUBSCRIBE orders");
  network.cut_link(primary, replica);
  publish_on_owner(1, "held");
  move_slot(1);
  world.run_for(130s);
  publish_on_owner(1, "sold");
  EXPECT_THAT(subscriber.take_texts(3s), IsEmpty());
  network.restore_all_links();
  EXPECT_THAT(subscriber.take_texts(2s), match_both_messages());
}

TEST_F(HandoffOrderTest, ProxyAwaitsABacklogThatLastsForOverAMinute) {
  RecordingSubscriber subscriber(world, proxy, "SUBSCRIBE orders");
  const RecordingSubscriber other_subscriber(world, proxy, "SUBSCRIBE seats");
  set_source_links_reading(false);
  for (int count = 0; count < 12; ++count) {
    client.run_transaction({{"PUBLISH", "seats", std::string(2 * kMiB, 'x')}});
  }
  publish_on_owner(1, "held");
  move_slot(1);
  for (int count = 0; count < 80; ++count) {
    world.run_for(800ms);
    set_source_links_reading(true);
    world.run_for(300us);
    set_source_links_reading(false);
  }
  publish_on_owner(1, "sold");
  EXPECT_THAT(subscriber.take_texts(), IsEmpty());
  set_source_links_reading(true);
  EXPECT_THAT(subscriber.take_texts(1s), match_both_messages());
}

TEST_F(HandoffOrderTest, SubscriberOfALaggingReplicaIsClosedAtAMessageThatMayPrecedeIt) {
  RecordingSubscriber former_subscriber(world, replica, "SUBSCRIBE orders");
  publish_on_owner(kForeignSlot, "opened");
  network.cut_link(primary, replica);
  publish_on_owner(1, "held");
  move_slot(1);
  former_subscriber.send_request("UNSUBSCRIBE");
  publish_on_owner(kForeignSlot, "closed");
  world.run_for(20ms);
  RecordingSubscriber subscriber(world, replica, "SUBSCRIBE orders");
  publish_on_owner(1, "sold");
  EXPECT_THAT(subscriber.take_texts(), IsEmpty());
  network.restore_all_links();
  EXPECT_THAT(subscriber.take_texts(2s), IsEmpty());
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

TEST_F(HandoffOrderTest, SnapshotOfAnIdleSourceDelaysNoMessage) {
  network.cut_link(primary, replica);
  move_slot(1);
  for (size_t byte_count = 0; byte_count < 2 * NodeSettings().replication.max_backlog_bytes;
       byte_count += kMiB) {
    client.run_command({"SET", other_key, std::string(kMiB, 'x')});
  }
  world.run_for(12s);
  const auto get_commit_index = [](const Machine& machine) {
    return machine.get_services().log.get_commit_index();
  };
  network.restore_all_links();
  ASSERT_TRUE(
      world.run_until([&] { return get_commit_index(replica) == get_commit_index(primary); }, 5s));
  world.run_for(10ms);
  RecordingSubscriber subscriber(world, replica, "SUBSCRIBE orders");
  publish_on_owner(1, "sold");
  EXPECT_THAT(subscriber.take_texts(), ElementsAre("[message, orders, sold]"));
}

class ShardRemovalTest : public HandoffOrderTest {
 protected:
  void move_all_slots() {
    ASSERT_EQ(client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "0", "8191", "NODE",
                                  format_node_id(foreign_primary)}),
              "OK");
    world.run_for(1s);
  }
  void retire_shard() {
    ASSERT_EQ(client.run_command({"CLUSTER", "RETIRESHARD"}), "OK");
    world.run_for(300ms);
  }
  void stop_source_nodes() {
    for (Machine* machine : shard.machines) {
      machine->kill_process();
    }
  }

  RecordingSubscriber subscriber{world, proxy, "SUBSCRIBE orders"};
};

TEST_F(ShardRemovalTest, ClosesNoSubscriberOfACurrentProxy) {
  publish_on_owner(1, "held");
  move_all_slots();
  retire_shard();
  stop_source_nodes();
  publish_on_owner(1, "sold");
  EXPECT_THAT(subscriber.take_texts(), match_both_messages());
  world.run_for(12s);
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(ShardRemovalTest, ProxyAwaitsTheBacklogOfTheLastPrimary) {
  move_all_slots();
  proxy.set_link_reading(primary, false);
  client.run_command({"PUBLISH", "orders", "held"});
  client.run_transaction({{"PUBLISH", "orders", "sold"}});
  retire_shard();
  proxy.set_link_reading(primary, true);
  EXPECT_THAT(subscriber.take_texts(12s), match_both_messages());
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(ShardRemovalTest, LostMessageClosesOnlyThePresentSubscribers) {
  set_source_links_reading(false);
  publish_on_owner(1, std::string(kMiB, 'x'));
  move_all_slots();
  retire_shard();
  stop_source_nodes();
  set_source_links_reading(true);
  EXPECT_THAT(subscriber.take_texts(6s), IsEmpty());
  EXPECT_FALSE(subscriber.get_socket().is_open());

  RecordingSubscriber new_subscriber(world, proxy, "SUBSCRIBE orders");
  publish_on_owner(1, "sold");
  EXPECT_THAT(new_subscriber.take_texts(), ElementsAre("[message, orders, sold]"));
  world.run_for(12s);
  EXPECT_TRUE(new_subscriber.get_socket().is_open());
}

TEST_F(HandoffOrderTest, SourceReplicaAwaitsACoalescedDependency) {
  RecordingSubscriber subscriber(world, replica, "SUBSCRIBE orders");
  network.isolate_machine(replica);
  publish_on_owner(kForeignSlot, "opened");  // This answers the replica's pending request.
  publish_around_migration();
  for (size_t slot_index = 2; slot_index < 42; ++slot_index) {
    move_slot(slot_index);
  }
  network.restore_link(replica, foreign_primary);
  network.restore_link(foreign_primary, replica);
  EXPECT_THAT(subscriber.take_texts(4s), ElementsAre("[message, orders, opened]"));
  network.restore_all_links();
  EXPECT_THAT(subscriber.take_texts(2s), match_both_messages());
}

TEST_F(HandoffOrderTest, CycleOfCoalescedDependenciesClosesTheSubscriber) {
  RecordingSubscriber subscriber(world, replica, "SUBSCRIBE orders");
  network.isolate_machine(replica);
  publish_on_owner(1, "first");
  for (int count = 0; count < 80; ++count) {
    move_slot(1);
    publish_on_owner(1, std::to_string(count));
    world.run_for(20ms);
  }
  network.restore_all_links();
  EXPECT_THAT(subscriber.take_texts(3s), ElementsAre("[message, orders, first]"));
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

}  // namespace
}  // namespace slotkv::simulation
