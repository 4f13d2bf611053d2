// The order of one connection's messages on several shards.

#include <gtest/gtest-spi.h>

#include "simulation/recording_subscriber.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class MessageOrderTest : public ProxyTest {
 protected:
  // Sets whether the subscriber's proxy hears the members of `source`.
  void set_feed_reading(const Shard& source, bool is_enabled) {
    for (const Machine* machine : source.machines) {
      other_proxy.set_link_reading(*machine, is_enabled);
    }
  }
  // Publishes on alternating shards, while each shard's feed is late in turn.
  void expect_ordered_messages(
      const std::function<void(const std::string& key, const std::string& payload)>&
          publish_message) {
    for (const Shard& late_shard : cluster.get_shards()) {
      set_feed_reading(late_shard, false);
      for (const std::string payload : {"0", "1", "2", "3"}) {
        publish_message(payload == "0" || payload == "2" ? key : foreign_key, payload);
      }
      world.run_for(50ms);
      set_feed_reading(late_shard, true);
      EXPECT_THAT(subscriber.take_texts(500ms), ElementsAre(HasSubstr(", 0]"), HasSubstr(", 1]"),
                                                            HasSubstr(", 2]"), HasSubstr(", 3]")));
    }
  }
  void publish_with_write(const std::string& written_key, const std::string& payload) {
    application.run_transaction({{"SET", written_key, payload}, {"PUBLISH", "seats", payload}});
  }
  Command make_shard_script(const std::string& channel, const std::string& payload) const {
    return {
        "EVAL", "return redis.call('SPUBLISH', ARGV[1], ARGV[2])", "2", key, foreign_key, channel,
        payload};
  }

  ProxyMachine other_proxy{cluster, {}};
  RecordingSubscriber subscriber{world, other_proxy, "SUBSCRIBE seats"};
};

TEST_F(MessageOrderTest, TransactionsKeepTheirOrder) {
  expect_ordered_messages([this](const std::string& written_key, const std::string& payload) {
    publish_with_write(written_key, payload);
  });
}

TEST_F(MessageOrderTest, ScriptsKeepTheirOrderAcrossOnesThatDoNotPublish) {
  expect_ordered_messages([this](const std::string& written_key, const std::string& payload) {
    application.run_command(
        {"EVAL", "return redis.call('PUBLISH', 'seats', ARGV[1])", "1", written_key, payload});
    application.run_command({"EVAL", "return redis.call('SET', KEYS[1], 1)", "1", foreign_key});
  });
}

TEST_F(MessageOrderTest, ShardMessagesKeepTheirOrder) {
  subscriber.send_request(format_text("SSUBSCRIBE {} {}", key, foreign_key));
  subscriber.take_texts();
  expect_ordered_messages([this](const std::string& channel, const std::string& payload) {
    application.run_command({"SPUBLISH", channel, payload});
  });
}

TEST_F(MessageOrderTest, CrossShardTransactionsKeepTheirOrder) {
  expect_ordered_messages([this](const std::string& first_key, const std::string& payload) {
    application.run_transaction({{"SET", first_key, payload},
                                 {"SET", first_key == key ? foreign_key : key, payload},
                                 {"PUBLISH", "seats", payload}});
  });
}

TEST_F(MessageOrderTest, ShardMessagesOfParticipantsKeepTheirOrder) {
  subscriber.send_request(format_text("SSUBSCRIBE {} {}", key, foreign_key));
  subscriber.take_texts();
  for (const std::string& written_key : {key, foreign_key}) {
    expect_ordered_messages([&](const std::string& channel, const std::string& payload) {
      application.run_transaction({{"SET", written_key, payload}, {"SPUBLISH", channel, payload}});
    });
  }
}

TEST_F(MessageOrderTest, TransactionKeepsTheOrderOfItsMessagesOnTwoShards) {
  subscriber.send_request(format_text("SSUBSCRIBE {} {}", key, foreign_key));
  subscriber.take_texts();
  for (const Shard& late_shard : cluster.get_shards()) {
    const bool is_first = &late_shard == &shard;
    application.send_command({"MULTI"});
    application.send_command({"SPUBLISH", is_first ? key : foreign_key, "1"});
    application.send_command({"SPUBLISH", is_first ? foreign_key : key, "2"});
    application.send_command({"EXEC"});
    set_feed_reading(late_shard, false);
    world.run_for(100ms);
    set_feed_reading(late_shard, true);
    EXPECT_THAT(subscriber.take_texts(500ms), ElementsAre(HasSubstr(", 1]"), HasSubstr(", 2]")));
  }
}

TEST_F(MessageOrderTest, ShardMessagesThatScriptsReturnToParticipantsKeepTheirOrder) {
  subscriber.send_request(format_text("SSUBSCRIBE {} {}", key, foreign_key));
  subscriber.take_texts();
  expect_ordered_messages([&](const std::string& channel, const std::string& payload) {
    application.run_command(make_shard_script(channel, payload));
  });
}

TEST_F(MessageOrderTest, ReturnedShardMessagesKeepTheirOrderInAPipelineOfPlainMessages) {
  subscriber.send_request(format_text("SSUBSCRIBE {} {}", key, foreign_key));
  subscriber.take_texts();
  for (const std::string& script_channel : {key, foreign_key}) {
    BlockingClient publisher = proxy.connect();
    expect_ordered_messages([&](const std::string& channel, const std::string& payload) {
      publisher.send_command(channel == script_channel ? make_shard_script(channel, payload)
                                                       : Command{"SPUBLISH", channel, payload});
    });
  }
}

TEST_F(MessageOrderTest, ReturnedShardMessageKeepsItsOrderAfterItsSlotHasMoved) {
  for (const Shard& late_shard : cluster.get_shards()) {
    const bool is_first = &late_shard == &shard;
    const size_t slot_index = is_first ? 7 : kForeignSlot + 7;
    const std::string channel = make_key(slot_index);
    const std::string& other_channel = is_first ? foreign_key : key;
    subscriber.send_request(format_text("SSUBSCRIBE {} {}", channel, other_channel));
    subscriber.take_texts();
    set_feed_reading(late_shard, false);
    application.run_command({"EVAL", "return redis.call('SPUBLISH', KEYS[3], 0)", "3",
                             other_channel, other_channel + "2", channel});
    migrate_slot(slot_index);
    application.run_command({"SPUBLISH", other_channel, "1"});
    set_feed_reading(late_shard, true);
    EXPECT_THAT(subscriber.take_texts(2s), ElementsAre(HasSubstr(", 0]"), HasSubstr(", 1]")));
  }
}

class StoppedParticipantTest : public MessageOrderTest {
 protected:
  // The second script follows a known message, so the proxy orders all later ones like messages.
  StoppedParticipantTest() {
    application.run_command(publishing_script);
    application.run_command(publishing_script);
    world.run_for(1s);
  }
  void stop_participant() {
    for (Machine* member : std::span(cluster.get_shards().back().machines).first(3)) {
      member->pause_process(60s);
    }
  }

  const Command publishing_script{
      "EVAL", "redis.call('SET', KEYS[1], 1) return redis.call('SPUBLISH', KEYS[2], 1)", "2", key,
      foreign_key};
  const Command counting_script{"EVAL", "return redis.call('INCR', KEYS[1])", "1", other_key};
};

TEST_F(StoppedParticipantTest, DeliveredMessageDelaysNoLaterRequest) {
  stop_participant();
  EXPECT_EQ(application.run_command({"SPUBLISH", key, "text"}), "0");
  EXPECT_EQ(application.run_command(counting_script), "1");
}

TEST_F(StoppedParticipantTest, PendingMessageFailsOnlyScriptsThatPublish) {
  ASSERT_EQ(application.run_command(publishing_script), "0");
  stop_participant();
  EXPECT_EQ(application.run_command(counting_script), "1");
  EXPECT_THAT(
      application.run_command({"EVAL", "return redis.call('SPUBLISH', KEYS[1], 1)", "1", key}),
      StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(application.run_command(counting_script), "2");
}

// Expected failures: see README.md#known-issues.
class MessageOrderWithinRequestTest : public MessageOrderTest {
 protected:
  MessageOrderWithinRequestTest() {
    subscriber.send_request(format_text("SSUBSCRIBE {} {}", key, foreign_key));
    subscriber.take_texts();
  }
  void expect_wrong_order() {
    const std::vector<std::string> texts = subscriber.take_texts(1s);
    ASSERT_EQ(texts.size(), 3);
    EXPECT_NONFATAL_FAILURE(
        EXPECT_THAT(texts, ElementsAre(HasSubstr(", 1]"), HasSubstr(", 2]"), HasSubstr(", 3]"))),
        "texts");
  }
};

// No consumer can order two scripts whose messages are logged as a1 < a2 and b2 < b1, because they
// were published as b1 < a1 and a2 < b2.
TEST_F(MessageOrderWithinRequestTest, ConcurrentScriptsAreLoggedInACycle) {
  const std::string script =
      "redis.call('SPUBLISH', KEYS[2], ARGV[1]) redis.call('SPUBLISH', KEYS[1], ARGV[2])";
  const std::string first_channel = key + "2";
  const std::string second_channel = foreign_key + "2";
  subscriber.send_request(format_text("SSUBSCRIBE {} {}", first_channel, second_channel));
  subscriber.take_texts();
  int cycle_count = 0;
  for (int round_index = 0; round_index < 200; ++round_index) {
    std::array publishers{proxy.connect(), other_proxy.connect()};
    publishers[0].send_command({"EVAL", script, "2", key, foreign_key, "b1", "a1"});
    publishers[1].send_command({"EVAL", script, "2", second_channel, first_channel, "a2", "b2"});
    const std::vector<std::string> texts = subscriber.take_texts(100ms);
    ASSERT_EQ(texts.size(), 4);
    const auto find_message = [&](const std::string& payload) {
      return std::ranges::find_if(
          texts, [&](const std::string& text) { return text.ends_with(payload + "]"); });
    };
    cycle_count +=
        find_message("a1") < find_message("a2") && find_message("b2") < find_message("b1") ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cycle_count, 0), "cycle_count");
}

TEST_F(MessageOrderWithinRequestTest, ScriptAlternatesBetweenShards) {
  application.run_command({"EVAL",
                           "for i, key in ipairs(KEYS) do redis.call('SPUBLISH', key, i) end", "3",
                           key, foreign_key, key});
  expect_wrong_order();
}

TEST_F(MessageOrderWithinRequestTest, TransactionAlternatesBetweenShards) {
  application.run_transaction(
      {{"SPUBLISH", key, "1"}, {"SPUBLISH", foreign_key, "2"}, {"SPUBLISH", key, "3"}});
  expect_wrong_order();
}

// The first script publishes on a participant and then on its decider.
class InterleavedScriptTest : public MessageOrderTest {
 protected:
  const std::string count_script =
      "local count = redis.call('INCR', KEYS[1]) "
      "if KEYS[2] then redis.call('SPUBLISH', KEYS[2], count) end "
      "redis.call('PUBLISH', 'seats', count) return count";
  const Command cross_shard_count{"EVAL", count_script, "2", key, foreign_key};
  const Command local_count{"EVAL", count_script, "1", key};
};

TEST_F(InterleavedScriptTest, MessagesOfOneKeyHaveTheOrderOfItsWrites) {
  constexpr int kRoundCount = 100;
  for (int round_index = 0; round_index < kRoundCount; ++round_index) {
    application.send_command(cross_shard_count);
    other_application.send_command(local_count);
    world.run_for(2ms);
  }
  std::vector<std::string> expected_texts;
  for (int count = 1; count <= 2 * kRoundCount; ++count) {
    expected_texts.push_back(format_text("[message, seats, {}]", count));
  }
  EXPECT_EQ(subscriber.take_texts(5s), expected_texts);
}

TEST_F(InterleavedScriptTest, StoppedParticipantLocksNoKeyOfTheDecider) {
  ASSERT_EQ(application.run_command(cross_shard_count), "1");
  for (Machine* member : cluster.get_shards().back().machines) {
    member->pause_process(60s);
  }
  EXPECT_EQ(other_application.run_command({"INCR", key}), "2");
}

class UpgradeMessageOrderTest : public ShardTest {
 protected:
  UpgradeMessageOrderTest()
      : ShardTest({.replication = {.initial_format_version = kFormatVersion4}}) {}
};

// An expected failure: see README.md#known-issues.
TEST_F(UpgradeMessageOrderTest, MessagesOfOneConnectionAreUnordered) {
  ProxyMachine proxy(cluster);
  ProxyMachine subscriber_proxy(cluster);
  world.run_for(100ms);
  RecordingSubscriber subscriber(world, subscriber_proxy, "SUBSCRIBE seats");
  BlockingClient publisher = proxy.connect();
  const auto set_feed_reading = [&](bool is_enabled) {
    for (const Machine* machine : shard.machines) {
      subscriber_proxy.set_link_reading(*machine, is_enabled);
    }
  };
  set_feed_reading(false);
  publisher.run_transaction({{"SET", key, "1"}, {"PUBLISH", "seats", "1"}});
  publisher.run_transaction({{"SET", make_key(kForeignSlot), "2"}, {"PUBLISH", "seats", "2"}});
  world.run_for(50ms);
  set_feed_reading(true);
  const std::vector<std::string> texts = subscriber.take_texts(1s);
  ASSERT_EQ(texts.size(), 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(texts.front(), "[message, seats, 1]"), "texts");
}

// One proxy connection publishes on three shards, and a node of the last has a new subscriber.
class ThreeShardMessageOrderTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_THAT(world.get_violations(), IsEmpty()); }

  // Drops all messages between `subscriber_node` and the members of `source`.
  void cut_links_to(const Shard& source) {
    for (const Machine* member : source.machines) {
      network.cut_link(subscriber_node, *member);
      network.cut_link(*member, subscriber_node);
    }
  }
  void restore_links_to(const Shard& source) {
    for (const Machine* member : source.machines) {
      network.restore_link(subscriber_node, *member);
      network.restore_link(*member, subscriber_node);
    }
  }
  void publish_on_shard(const Shard& shard, const std::string& channel,
                        const std::string& payload) {
    EXPECT_THAT(publisher.run_transaction({{"SET", get_hash_tag(shard.pinned_slot), payload},
                                           {"PUBLISH", channel, payload}}),
                StartsWith("[OK, "));
  }

  Cluster cluster{{.shard_count = 3}};
  World& world = cluster.get_world();
  Network& network = cluster.get_network();
  const Shard& first_shard = cluster.get_shards()[0];
  const Shard& middle_shard = cluster.get_shards()[1];
  const Shard& last_shard = cluster.get_shards()[2];
  Machine& subscriber_node = *last_shard.machines[1];
  ProxyMachine proxy{cluster};
  BlockingClient publisher = proxy.connect();
};

// The feed of `middle_shard` starts after the entry that orders it behind `first_shard`.
TEST_F(ThreeShardMessageOrderTest, LateFeedKeepsTheOrderOfOneConnection) {
  world.run_for(100ms);
  RecordingSubscriber subscriber(world, subscriber_node, "PING");
  cut_links_to(middle_shard);
  subscriber.send_request("SUBSCRIBE seats");
  world.run_for(100ms);
  cut_links_to(first_shard);
  publish_on_shard(first_shard, "seats", "1");
  publish_on_shard(middle_shard, "news", "0");
  publish_on_shard(last_shard, "seats", "2");
  restore_links_to(middle_shard);
  world.run_for(1300ms);
  restore_links_to(first_shard);
  // `first_shard` is silent for over 1 s, so its message may close the subscriber.
  const std::vector<std::string> texts = subscriber.take_texts(2500ms);
  ASSERT_THAT(texts, testing::Contains("[subscribe, seats, 1]"));
  EXPECT_TRUE(std::ranges::is_sorted(std::span(texts).subspan(1)));
  EXPECT_TRUE(texts.size() == 3 || !subscriber.get_socket().is_open());
}

// Message 3 has no predecessor of its own, and the feed starts behind the entry of message 2.
TEST_F(ThreeShardMessageOrderTest, LateFeedKeepsTheOrderOfItsLaterMessages) {
  world.run_for(100ms);
  RecordingSubscriber subscriber(world, subscriber_node, "PING");
  cut_links_to(middle_shard);
  subscriber.send_request("SUBSCRIBE seats");
  world.run_for(100ms);
  cut_links_to(first_shard);
  publish_on_shard(first_shard, "seats", "1");
  publish_on_shard(middle_shard, "seats", "2");
  restore_links_to(middle_shard);
  world.run_for(600ms);
  publish_on_shard(middle_shard, "seats", "3");
  world.run_for(50ms);
  restore_links_to(first_shard);
  const std::vector<std::string> texts = subscriber.take_texts(2500ms);
  ASSERT_THAT(texts, testing::Contains("[message, seats, 3]"));
  EXPECT_EQ(texts.back(), "[message, seats, 3]");
  EXPECT_TRUE(subscriber.get_socket().is_open());
}

TEST_F(ThreeShardMessageOrderTest, MessageBeforeAShardThatWasGivenUpDoesNotArriveLate) {
  world.run_for(100ms);
  RecordingSubscriber subscriber(world, subscriber_node, "SUBSCRIBE seats");
  cut_links_to(first_shard);
  cut_links_to(middle_shard);
  publish_on_shard(first_shard, "seats", "1");
  publish_on_shard(middle_shard, "news", "0");
  publish_on_shard(last_shard, "seats", "2");
  EXPECT_THAT(subscriber.take_texts(12s), ElementsAre("[message, seats, 2]"));
  network.restore_all_links();
  EXPECT_THAT(subscriber.take_texts(3s), IsEmpty());
  EXPECT_FALSE(subscriber.get_socket().is_open());
}

// One connection publishes on each shard in turn, and the subscriber hears only the last in time.
class SilentShardChainTest : public testing::TestWithParam<size_t> {
 protected:
  void set_feed_reading(std::span<const Shard> shards, bool is_enabled) {
    for (const Shard& shard : shards) {
      for (const Machine* member : shard.machines) {
        subscriber_proxy.set_link_reading(*member, is_enabled);
      }
    }
  }

  Cluster cluster{{.shard_count = GetParam() + 1}};
  ProxyMachine proxy{cluster};
  ProxyMachine subscriber_proxy{cluster};
};

TEST_P(SilentShardChainTest, EarlierMessageDoesNotFollowALaterOne) {
  World& world = cluster.get_world();
  world.run_for(500ms);
  const std::vector<Shard>& shards = cluster.get_shards();
  RecordingSubscriber subscriber(world, subscriber_proxy, "SUBSCRIBE seats");
  RecordingSubscriber other_subscriber(world, subscriber_proxy, "SUBSCRIBE prices");
  BlockingClient publisher = proxy.connect();
  set_feed_reading(std::span(shards).first(GetParam()), false);
  for (const Shard& shard : shards) {
    const bool is_subscribed = &shard == &shards.front() || &shard == &shards.back();
    publisher.run_transaction(
        {{"SET", get_hash_tag(shard.pinned_slot), "1"},
         {"PUBLISH", is_subscribed ? "seats" : "news", &shard == &shards.front() ? "1" : "2"}});
  }
  world.run_for(12s);
  set_feed_reading(shards, true);
  EXPECT_THAT(subscriber.take_texts(5s), testing::Not(testing::Contains("[message, seats, 1]")));
  EXPECT_FALSE(subscriber.get_socket().is_open());
  // The last entry names the first shard, or no subscriber can be known to be unaffected.
  EXPECT_EQ(other_subscriber.get_socket().is_open(), GetParam() < 8);
}

INSTANTIATE_TEST_SUITE_P(SilentShardCounts, SilentShardChainTest, testing::Values(7, 10));

TEST_F(MessageOrderTest, UnreachableShardClosesOnlyTheSubscribersOfOvertakenMessages) {
  RecordingSubscriber other_subscriber(world, other_proxy, "SUBSCRIBE news");
  set_feed_reading(shard, false);
  publish_with_write(key, "first");
  publish_with_write(foreign_key, "second");
  EXPECT_THAT(subscriber.take_texts(5s), IsEmpty());
  EXPECT_THAT(subscriber.take_texts(7s), ElementsAre("[message, seats, second]"));
  set_feed_reading(shard, true);
  EXPECT_THAT(subscriber.take_texts(3s), IsEmpty());
  EXPECT_FALSE(subscriber.get_socket().is_open());
  EXPECT_TRUE(other_subscriber.get_socket().is_open());
}

TEST_F(MessageOrderTest, ScriptThatIsPipelinedBehindAMessageRuns) {
  const std::string script = "return redis.call('INCR', KEYS[1])";
  application.run_command({"EVAL", script, "1", foreign_key});
  application.send_command({"SPUBLISH", key, "text"});
  application.send_command({"EVAL", script, "1", key});
  EXPECT_EQ(application.receive_text(), "0");
  EXPECT_EQ(application.receive_text(), "1");
}

TEST_F(MessageOrderTest, CoalescedHandoffsKeepTheOrderForALaggingProxy) {
  for (const Shard& late_shard : cluster.get_shards()) {
    set_feed_reading(late_shard, false);
  }
  std::vector<std::string> expected_texts;
  for (size_t slot_index = 200; slot_index < 280; ++slot_index) {
    start_migration(slot_index);
    ASSERT_TRUE(world.run_until(
        [&] { return cluster.find_owner(make_slot(slot_index)) == &foreign_primary; }, 2s, 1ms));
    for (const std::string& written_key : {key, foreign_key, key, foreign_key}) {
      const std::string payload = std::to_string(expected_texts.size());
      publish_with_write(written_key, payload);
      expected_texts.push_back(format_text("[message, seats, {}]", payload));
    }
  }
  for (const Shard& late_shard : cluster.get_shards()) {
    set_feed_reading(late_shard, true);
  }
  EXPECT_EQ(subscriber.take_texts(3s), expected_texts);
}

TEST_F(MessageOrderTest, PublishingScriptEndsNoWatch) {
  application.run_command({"EVAL", "return redis.call('SET', KEYS[1], 1)", "1", foreign_key});
  application.run_command({"WATCH", key});
  application.run_command({"EVAL", "return redis.call('PUBLISH', 'seats', 1)", "1", other_key});
  application.run_command({"EVAL", "return redis.call('PUBLISH', 'seats', 2)", "0"});
  EXPECT_EQ(application.run_transaction({{"INCR", key}}), "[1]");
}

}  // namespace
}  // namespace slotkv::simulation
