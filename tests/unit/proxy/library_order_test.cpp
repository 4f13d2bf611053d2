// A library change without a reply must not undo a later one.

#include "node/catalog_messages.h"
#include "topology/gossip_messages.h"
#include "unit/proxy/proxy_fixture.h"
#include "util/serialization.h"

namespace slotkv::simulation {
namespace {

Command make_load(int version) {
  return {"FUNCTION", "LOAD", "REPLACE",
          format_text("#!lua name=seats\nredis.register_function{{function_name='get', "
                      "flags={{'no-writes'}}, callback=function() return {} end}}",
                      version)};
}

void expect_version(Cluster& cluster, int expected) {
  cluster.get_world().run_for(5s);
  for (const Shard& shard : cluster.get_shards()) {
    EXPECT_EQ(cluster.connect_to(*Cluster::find_primary(shard)).run_command({"FCALL", "get", "0"}),
              std::to_string(expected));
  }
}

class ProxyLibraryOrderTest : public ProxyTest {
 protected:
  // Returns a connection whose requests without keys go to `foreign_primary`, which is not the
  // sequencer.
  BlockingClient connect_to_foreign_shard() {
    while (true) {
      BlockingClient connection = proxy.connect();
      const uint64_t old_count = count_calls(foreign_primary, "eval");
      connection.run_command({"EVAL", "return 1", "0"});
      if (count_calls(foreign_primary, "eval") > old_count) {
        return connection;
      }
    }
  }

  BlockingClient loader = connect_to_foreign_shard();
};

TEST_F(ProxyLibraryOrderTest, ChangeOfAHalfClosedConnectionRuns) {
  loader.send_command(make_load(1));
  loader.get_socket().end_output();
  EXPECT_EQ(loader.receive_text(), "seats");
  expect_version(cluster, 1);
}

TEST_F(ProxyLibraryOrderTest, AllChangesOfAHalfClosedPipelineRun) {
  constexpr int kChangeCount = 100;
  for (int version = 1; version <= kChangeCount; ++version) {
    loader.send_command(make_load(version));
  }
  loader.get_socket().end_output();
  for (int version = 1; version <= kChangeCount; ++version) {
    if (version == 10) {
      primary.pause_process(80ms);
    }
    ASSERT_EQ(loader.receive_text(), "seats") << "version=" << version;
  }
  expect_version(cluster, kChangeCount);
}

TEST_F(ProxyLibraryOrderTest, ChangeOfAHalfClosedConnectionReplacesAnEarlierOne) {
  for (int version = 1; version <= 10; ++version) {
    BlockingClient connection = version % 3 == 0 ? cluster.connect_to(primary) : proxy.connect();
    connection.send_command(make_load(version));
    connection.get_socket().end_output();
    ASSERT_EQ(connection.receive_text(), "seats") << "version=" << version;
  }
  expect_version(cluster, 10);
}

TEST_F(ProxyLibraryOrderTest, ConcurrentChangesOfConnectedClientsAllRun) {
  std::deque<BlockingClient> connections;
  for (int version = 1; version <= 30; ++version) {
    connections.push_back(proxy.connect());
    connections.back().send_command(make_load(version));
  }
  for (BlockingClient& connection : connections) {
    EXPECT_EQ(connection.receive_text(), "seats");
  }
}

TEST_F(ProxyLibraryOrderTest, ChangeRunsAmidAStreamOfDirectChanges) {
  std::deque<BlockingClient> connections;
  for (int index = 0; index < 3; ++index) {
    connections.push_back(cluster.connect_to(foreign_primary));
    for (int version = 1; version <= 200; ++version) {
      connections.back().send_command(make_load(1000 * index + version));
    }
  }
  ASSERT_EQ(connections.front().receive_text(), "seats");
  const uint64_t old_count = count_calls(foreign_primary, "function|load");
  ASSERT_EQ(loader.run_command(make_load(0)), "seats");
  // The stream has 600 loads.
  EXPECT_LT(count_calls(foreign_primary, "function|load") - old_count, 30);
}

TEST_F(ProxyLibraryOrderTest, ChangeOfADistantProxyRunsAmidAStreamOfDirectChanges) {
  std::deque<BlockingClient> connections;
  for (int index = 0; index < 3; ++index) {
    connections.push_back(cluster.connect_to(foreign_primary));
    for (int version = 1; version <= 1000; ++version) {
      connections.back().send_command(make_load(1000 * index + version));
    }
  }
  ASSERT_EQ(connections.front().receive_text(), "seats");
  loader.send_command(make_load(0));
  // Each reply takes up to 700 ms to the proxy.
  for (int round_trip_index = 0; round_trip_index < 10; ++round_trip_index) {
    world.run_for(2ms);
    proxy.pause_process(700ms);
    world.run_for(700ms);
  }
  EXPECT_EQ(loader.receive_text(), "seats");
}

TEST_F(ProxyLibraryOrderTest, DeferredChangeCountsAsOneCall) {
  ASSERT_EQ(client.run_command(make_load(1)), "seats");
  client.run_command({"SCRIPT", "LOAD", "return 1"});
  EXPECT_EQ(count_calls(primary, "function|load"), 1);
  EXPECT_EQ(count_calls(primary, "script|load"), 1);
}

TEST_F(ProxyLibraryOrderTest, PipelineThatStartsWithTheLaterContentDoesNotUndoIt) {
  proxy.pause_process(1s);
  loader.send_command(make_load(5));
  loader.send_command(make_load(2));
  world.run_for(200ms);
  loader.get_socket().end_output();
  ASSERT_EQ(client.run_command(make_load(5)), "seats");
  expect_version(cluster, 5);
}

TEST_F(ProxyLibraryOrderTest, HalfClosedPipelineThatStartsWithTheCurrentContentRuns) {
  ASSERT_EQ(client.run_command(make_load(5)), "seats");
  world.run_for(100ms);
  BlockingClient connection = proxy.connect();
  connection.send_command(make_load(5));
  connection.send_command(make_load(6));
  connection.get_socket().end_output();
  expect_version(cluster, 6);
}

TEST_F(ProxyLibraryOrderTest, ChangeThatIsReadWithItsHangupDoesNotUndoALaterOne) {
  proxy.pause_process(1s);
  BlockingClient unaccepted_loader = proxy.connect();
  for (BlockingClient* connection : {&loader, &unaccepted_loader}) {
    connection->send_command(make_load(1));
    world.run_for(200ms);
    connection->get_socket().end_output();
  }
  ASSERT_EQ(client.run_command(make_load(2)), "seats");
  expect_version(cluster, 2);
}

TEST_F(ProxyLibraryOrderTest, FlushesThatAreReadWithTheirHangupsDoNotUndoLaterLoads) {
  proxy.pause_process(1s);
  loader.send_command({"FUNCTION", "FLUSH"});
  loader.send_command({"SCRIPT", "FLUSH"});
  world.run_for(200ms);
  loader.get_socket().end_output();
  ASSERT_EQ(client.run_command(make_load(2)), "seats");
  const std::string digest = client.run_command({"SCRIPT", "LOAD", "return 7"});
  expect_version(cluster, 2);
  EXPECT_EQ(client.run_command({"EVALSHA", digest, "0"}), "7");
}

TEST_F(ProxyLibraryOrderTest, ChangeThatIsReadWithItsHangupDoesNotUndoItsRollback) {
  ASSERT_EQ(client.run_command(make_load(0)), "seats");
  proxy.pause_process(1s);
  BlockingClient connection = proxy.connect();
  connection.send_command(make_load(1));
  world.run_for(200ms);
  connection.get_socket().end_output();
  ASSERT_EQ(client.run_command(make_load(0)), "seats");
  expect_version(cluster, 0);
}

TEST_F(ProxyLibraryOrderTest, ChangeBehindASlowRequestDoesNotUndoALaterOne) {
  int version = 1;
  for (const Duration close_delay : {20ms, 200ms}) {
    BlockingClient connection = connect_to_foreign_shard();
    proxy.set_link_reading(foreign_primary, false);
    connection.send_command({"GET", foreign_key});
    connection.send_command(make_load(1));
    connection.get_socket().end_output();
    world.run_for(10ms);
    ASSERT_EQ(client.run_command(make_load(++version)), "seats");
    proxy.set_link_reading(foreign_primary, true);
    world.run_for(close_delay);
    connection.get_socket().close_socket();
    expect_version(cluster, version);
  }
}

TEST_F(ProxyLibraryOrderTest, PipelinedChangeDoesNotUndoALaterOneIfTheResetIsLate) {
  foreign_primary.pause_process(80ms);
  loader.send_command({"GET", foreign_key});
  loader.send_command(make_load(1));
  loader.get_socket().end_output();
  loader.receive_text();
  ASSERT_EQ(client.run_command(make_load(2)), "seats");
  world.run_for(200ms);
  loader.get_socket().close_socket();
  expect_version(cluster, 2);
}

TEST_F(ProxyLibraryOrderTest, ChangeOfAPausedProxyIsNotRepeatedAfterALaterOne) {
  network.set_message_filter([](const Endpoint&, PeerChannel, std::string& message) {
    return message.find("return 1 end") == std::string::npos;
  });
  loader.send_command(make_load(1));
  world.run_for(50ms);
  proxy.pause_process(2s);
  loader.get_socket().end_output();
  ASSERT_EQ(client.run_command(make_load(2)), "seats");
  network.set_message_filter({});
  expect_version(cluster, 2);
}

TEST_F(ProxyLibraryOrderTest, ChangeOfAClosedConnectionIsNotRepeatedAfterALaterOne) {
  int version = 1;
  for (const Duration close_delay : {5ms, 500ms}) {
    BlockingClient connection = connect_to_foreign_shard();
    network.set_message_filter([](const Endpoint&, PeerChannel, std::string& message) {
      return message.find("return 1 end") == std::string::npos;
    });
    connection.send_command(make_load(1));
    world.run_for(close_delay);
    connection.get_socket().end_output();
    world.run_for(10ms);
    ASSERT_EQ(client.run_command(make_load(++version)), "seats");
    network.set_message_filter({});
    EXPECT_THAT(connection.receive_text(), StartsWith("-UNKNOWN"));
    expect_version(cluster, version);
  }
}

TEST_F(ProxyLibraryOrderTest, ChangeOfAClosedConnectionIsNotSentAfterALaterOne) {
  const std::vector<Machine*>& members = cluster.get_shards().back().machines;
  for (const Machine* member : members) {
    proxy.set_link_reading(*member, false);
  }
  other_application.send_command({"GET", foreign_key});
  world.run_for(20ms);
  loader.send_command({"EVAL", "return 1", "0"});
  loader.send_command(make_load(1));
  world.run_for(100ms);
  loader.get_socket().end_output();
  world.run_for(10ms);
  ASSERT_EQ(client.run_command(make_load(2)), "seats");
  for (const Machine* member : members) {
    proxy.set_link_reading(*member, true);
  }
  expect_version(cluster, 2);
}

TEST_F(ProxyLibraryOrderTest, ChangeOfAClosedConnectionOnASlowLinkDoesNotUndoALaterOne) {
  foreign_primary.pause_process(100ms);
  loader.send_command(make_load(1));
  world.run_for(80ms);
  loader.get_socket().end_output();
  ASSERT_EQ(client.run_command(make_load(2)), "seats");
  expect_version(cluster, 2);
}

TEST(DirectLibraryOrderTest, RollbackToAVersionThatItsNodeStoresLateIsNotUndone) {
  Cluster cluster({.shard_count = 3});
  World& world = cluster.get_world();
  Network& network = cluster.get_network();
  const auto& shards = cluster.get_shards();
  Machine& late_primary = *shards[2].machines[0];
  BlockingClient client = cluster.connect_to(*shards[0].machines[0]);
  bool delays_first_version = true;
  network.set_message_filter([&](const Endpoint& recipient, PeerChannel, std::string& message) {
    const bool is_delayed = delays_first_version && recipient.host == late_primary.get_name() &&
                            message.find("return 1 end") != std::string::npos;
    return !is_delayed && message.find("return 2 end") == std::string::npos;
  });
  client.send_command(make_load(1));
  world.run_for(100ms);
  BlockingClient abandoned_client = cluster.connect_to(*shards[1].machines[0]);
  abandoned_client.send_command(make_load(2));
  world.run_for(100ms);
  abandoned_client.get_socket().end_output();
  BlockingClient later_client = cluster.connect_to(late_primary);
  later_client.send_command(make_load(1));
  world.run_for(10ms);
  delays_first_version = false;
  ASSERT_EQ(later_client.receive_text(), "seats");
  network.set_message_filter({});
  expect_version(cluster, 1);
}

// The shards have no sequencer yet.
class UpgradeLibraryOrderTest : public ShardTest {
 protected:
  UpgradeLibraryOrderTest()
      : ShardTest({.replication = {.initial_format_version = kFormatVersion4}}) {}

  // A change to `delayed_version` gets UNKNOWN, and reaches a shard only after the next change.
  void expect_later_version(int delayed_version, int later_version) {
    ASSERT_EQ(client.run_command(make_load(0)), "seats");
    std::vector<std::string> delayed_messages;
    const std::string delayed_text = format_text("return {} end", delayed_version);
    network.set_message_filter([&](const Endpoint&, PeerChannel channel, std::string& message) {
      const bool is_delayed = message.find(delayed_text) != std::string::npos;
      if (is_delayed && channel == PeerChannel::kGossip) {
        delayed_messages.push_back(message);
      }
      return !is_delayed;
    });
    client.send_command(make_load(delayed_version));
    ASSERT_TRUE(world.run_until([&] { return !delayed_messages.empty(); }, 1s));
    network.isolate_machine(primary);
    ASSERT_THAT(client.receive_text(), StartsWith("-UNKNOWN"));
    ASSERT_EQ(cluster.connect_to(wait_for_new_primary()).run_command(make_load(later_version)),
              "seats");
    network.set_message_filter({});
    network.restore_all_links();
    network.send_message(primary, foreign_primary.get_address().get_peer_endpoint(),
                         PeerChannel::kGossip, delayed_messages.front());
    expect_version(cluster, later_version);
  }

  // Each primary gets the result of `make_change` for its own value, from a half-closed connection.
  void expect_convergence(const std::function<Command(int)>& make_change, const Command& query) {
    for (int value = 100; value < 140; value += 2) {
      std::array connections{cluster.connect_to(primary), cluster.connect_to(foreign_primary)};
      for (size_t index = 0; index < connections.size(); ++index) {
        connections[index].send_command(make_change(value + static_cast<int>(index)));
        connections[index].get_socket().end_output();
      }
      world.run_for(2s);
      ASSERT_EQ(client.run_command(query), cluster.connect_to(foreign_primary).run_command(query));
    }
  }
};

// The contents decide a tie of two sequences, so both orders are tested.
TEST_F(UpgradeLibraryOrderTest, UnknownChangeDoesNotUndoALaterOne) { expect_later_version(1, 2); }

TEST_F(UpgradeLibraryOrderTest, UnknownChangeDoesNotUndoALaterOneWithSwappedContents) {
  expect_later_version(2, 1);
}

TEST_F(UpgradeLibraryOrderTest, UnknownChangeDoesNotUndoItsRollback) { expect_later_version(1, 0); }

TEST_F(UpgradeLibraryOrderTest, ConcurrentLibrariesOfHalfClosedConnectionsConverge) {
  expect_convergence(make_load, {"FCALL", "get", "0"});
}

TEST_F(UpgradeLibraryOrderTest, ConcurrentSettingsOfHalfClosedConnectionsConverge) {
  expect_convergence(
      [](int value) {
        return Command{"CLUSTER", "SETCONFIG", "maxclients", std::to_string(value)};
      },
      {"CONFIG", "GET", "maxclients"});
  EXPECT_THAT(client.run_command({"CONFIG", "GET", "maxclients"}), HasSubstr(", 13"));
}

TEST_F(UpgradeLibraryOrderTest, ChangeOfAHalfClosedConnectionRunsUnlessALaterOneOvertakesIt) {
  BlockingClient first_client = cluster.connect_to(primary);
  first_client.send_command(make_load(0));
  first_client.get_socket().end_output();
  ASSERT_EQ(first_client.receive_text(), "seats");
  network.set_message_filter([this](const Endpoint& recipient, PeerChannel, std::string& bytes) {
    const auto message = decode_value<GossipMessage>(bytes);
    const auto* payload =
        message ? std::get_if<GossipMessage::CatalogPayload>(&message->body) : nullptr;
    const auto body = payload ? decode_value<CatalogMessage::Body>(payload->bytes) : std::nullopt;
    return recipient.host != primary.get_name() || !body ||
           !std::holds_alternative<CatalogMessage::StoreRequest>(*body);
  });
  BlockingClient foreign_client = cluster.connect_to(foreign_primary);
  foreign_client.send_command(make_load(1));
  world.run_for(100ms);
  foreign_client.get_socket().end_output();
  ASSERT_EQ(client.run_command(make_load(2)), "seats");
  network.set_message_filter({});
  EXPECT_THAT(foreign_client.receive_text(), StartsWith("-UNKNOWN"));
  expect_version(cluster, 2);
}

}  // namespace
}  // namespace slotkv::simulation
