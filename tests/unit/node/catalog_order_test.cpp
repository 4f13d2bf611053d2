#include "topology/gossip_messages.h"
#include "unit/node/shard_fixture.h"
#include "util/mirror_names.h"
#include "util/serialization.h"

namespace slotkv::simulation {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAre;

std::string make_library(std::string_view name, int version, std::string_view function = "get") {
  return format_text(
      "#!lua name={}\nredis.register_function{{function_name='{}', flags={{'no-writes'}}, "
      "callback=function() return {} end}}",
      name, function, version);
}

class CatalogOrderTest : public ShardTest {
 protected:
  // Returns the replies of both primaries, which validate before they hear of each other's change.
  std::vector<std::string> run_concurrently(const Command& first, const Command& second) {
    client.send_command(first);
    foreign_client.send_command(second);
    return {client.receive_text(), foreign_client.receive_text()};
  }

  void expect_version(int expected) {
    for (const Shard& each_shard : cluster.get_shards()) {
      EXPECT_EQ(
          cluster.connect_to(*Cluster::find_primary(each_shard)).run_command({"FCALL", "get", "0"}),
          std::to_string(expected));
    }
  }

  BlockingClient foreign_client = cluster.connect_to(foreign_primary);
};

TEST_F(CatalogOrderTest, OneOfTwoConcurrentLoadsOfALibrarySucceeds) {
  const std::vector replies = run_concurrently({"FUNCTION", "LOAD", make_library("seats", 1)},
                                               {"FUNCTION", "LOAD", make_library("seats", 2)});
  ASSERT_THAT(replies, UnorderedElementsAre("seats", "-ERR Library 'seats' already exists"));
  expect_version(replies[0] == "seats" ? 1 : 2);
}

TEST_F(CatalogOrderTest, ConcurrentCopiesOfAClusterClientsLoadSucceed) {
  const Command load{"FUNCTION", "LOAD", make_library("seats", 1)};
  EXPECT_THAT(run_concurrently(load, load), testing::Each("seats"));
}

TEST_F(CatalogOrderTest, ConcurrentLoadsOfManyLibrariesSucceed) {
  std::deque<BlockingClient> clients;
  for (int index = 0; index < 40; ++index) {
    const std::string name = format_text("library{}", index);
    clients.emplace_back(world, index % 2 == 0 ? primary : foreign_primary)
        .send_command({"FUNCTION", "LOAD", make_library(name, index, name)});
  }
  for (BlockingClient& each_client : clients) {
    EXPECT_THAT(each_client.receive_text(), StartsWith("library"));
  }
  EXPECT_THAT(client.run_command({"FUNCTION", "STATS"}), HasSubstr("libraries_count, 40"));
}

TEST_F(CatalogOrderTest, LoadThatIsConcurrentWithTheFencePrecedesItOrFails) {
  client.send_command({"CLUSTER", "SETCONFIG", "read-only", "yes"});
  foreign_client.send_command({"FUNCTION", "LOAD", make_library("seats", 1)});
  ASSERT_EQ(client.receive_text(), "OK");
  const bool was_loaded = client.run_command({"FCALL", "get", "0"}) == "1";
  EXPECT_EQ(foreign_client.receive_text(),
            was_loaded ? "seats" : format_text("-{}", kReadOnlyClusterError));
}

TEST_F(CatalogOrderTest, ReadOnlyClusterAcceptsOnlyTheLibraryChangesOfAMirror) {
  ASSERT_EQ(client.run_command({"FUNCTION", "LOAD", make_library("seats", 1)}), "seats");
  const std::string payload = client.run_command({"FUNCTION", "DUMP"});
  ASSERT_EQ(client.run_command({"CLUSTER", "SETCONFIG", "read-only", "yes"}), "OK");
  const Command load{"FUNCTION", "LOAD", "REPLACE", make_library("seats", 2)};
  for (const Command& command :
       {load, Command{"FUNCTION", "DELETE", "seats"}, Command{"FUNCTION", "FLUSH"},
        Command{"FUNCTION", "RESTORE", payload, "FLUSH"}}) {
    EXPECT_EQ(client.run_command(command), format_text("-{}", kReadOnlyClusterError));
  }
  expect_version(1);
  ASSERT_EQ(client.run_command({"CLIENT", "SETNAME", format_text("{}1", kMirrorClientPrefix)}),
            "OK");
  EXPECT_EQ(client.run_command(load), "seats");
  expect_version(2);
}

TEST_F(CatalogOrderTest, DelayedChangeOfADeposedPrimaryNeverFollowsALaterOne) {
  std::vector<std::pair<Endpoint, std::string>> delayed_messages;
  network.set_message_filter([&](const Endpoint& recipient, PeerChannel, std::string& message) {
    if (message.find("return 1 end") == std::string::npos) {
      return true;
    }
    delayed_messages.emplace_back(recipient, message);
    return false;
  });
  client.send_command({"FUNCTION", "LOAD", "REPLACE", make_library("seats", 1)});
  ASSERT_TRUE(world.run_until([&] { return !delayed_messages.empty(); }, 1s));
  network.isolate_machine(primary);
  ASSERT_EQ(cluster.connect_to(wait_for_new_primary())
                .run_command({"FUNCTION", "LOAD", "REPLACE", make_library("seats", 2)}),
            "seats");
  network.set_message_filter({});
  network.restore_all_links();
  for (const auto& [recipient, message] : delayed_messages) {
    network.send_message(primary, recipient, PeerChannel::kGossip, message);
  }
  world.run_for(5s);
  EXPECT_THAT(client.receive_text(), StartsWith("-UNKNOWN"));
  expect_version(2);
}

TEST_F(CatalogOrderTest, UnknownChangeDoesNotUndoItsRollback) {
  const Command rollback{"FUNCTION", "LOAD", "REPLACE", make_library("seats", 0)};
  ASSERT_EQ(foreign_client.run_command(rollback), "seats");
  std::vector<std::pair<Endpoint, std::string>> delayed_messages;
  network.set_message_filter([&](const Endpoint& recipient, PeerChannel, std::string& message) {
    const bool is_delayed = message.find("return 1 end") != std::string::npos;
    if (is_delayed) {
      delayed_messages.emplace_back(recipient, message);
    }
    return !is_delayed;
  });
  ASSERT_THAT(foreign_client.run_command({"FUNCTION", "LOAD", "REPLACE", make_library("seats", 1)}),
              StartsWith("-UNKNOWN"));
  ASSERT_EQ(client.run_command(rollback), "seats");

  network.set_message_filter({});
  for (const auto& [recipient, message] : delayed_messages) {
    network.send_message(foreign_primary, recipient, PeerChannel::kGossip, message);
  }
  world.run_for(5s);

  expect_version(0);
}

TEST_F(CatalogOrderTest, ChangeOfAHalfClosedConnectionRunsUnlessALaterOneOvertakesIt) {
  const Command rollback{"FUNCTION", "LOAD", "REPLACE", make_library("seats", 0)};
  BlockingClient first_client = cluster.connect_to(primary);
  first_client.send_command(rollback);
  first_client.get_socket().end_output();
  ASSERT_EQ(first_client.receive_text(), "seats");
  network.set_message_filter([](const Endpoint&, PeerChannel, std::string& message) {
    return message.find("return 1 end") == std::string::npos;
  });
  foreign_client.send_command({"FUNCTION", "LOAD", "REPLACE", make_library("seats", 1)});
  world.run_for(500ms);
  foreign_client.get_socket().end_output();
  ASSERT_EQ(client.run_command(rollback), "seats");

  network.set_message_filter({});

  EXPECT_THAT(foreign_client.receive_text(), StartsWith("-UNKNOWN"));
  world.run_for(5s);
  expect_version(0);
}

TEST_F(CatalogOrderTest, ChangesOfAnIsolatedPrimaryEndWithItsTerm) {
  const std::vector<Command> commands{
      {"FUNCTION", "FLUSH"}, {"SCRIPT", "FLUSH"}, {"CLUSTER", "SETCONFIG", "maxclients", "55"}};
  std::deque<BlockingClient> clients;
  network.isolate_machine(primary);
  for (const Command& command : commands) {
    clients.emplace_back(world, primary).send_command(command);
  }
  BlockingClient new_client = cluster.connect_to(wait_for_new_primary());
  ASSERT_EQ(new_client.run_command({"FUNCTION", "LOAD", make_library("seats", 2)}), "seats");
  const std::string digest = new_client.run_command({"SCRIPT", "LOAD", "return 1"});
  ASSERT_EQ(new_client.run_command({"CLUSTER", "SETCONFIG", "maxclients", "77"}), "OK");
  network.restore_all_links();
  world.run_for(5s);
  expect_version(2);
  EXPECT_EQ(foreign_client.run_command({"SCRIPT", "EXISTS", digest}), "[1]");
  EXPECT_EQ(foreign_client.run_command({"CONFIG", "GET", "maxclients"}), "[maxclients, 77]");
}

TEST_F(CatalogOrderTest, ShardRetiresOnlyOnceAnotherHasConfirmedItsCatalog) {
  ASSERT_EQ(client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "0", "8191", "NODE",
                                format_node_id(foreign_primary)}),
            "OK");
  world.run_for(2s);
  ASSERT_EQ(client.run_command({"FUNCTION", "LOAD", make_library("seats", 1)}), "seats");
  network.set_message_filter([](const Endpoint&, PeerChannel channel, std::string& bytes) {
    const auto message = decode_value<GossipMessage>(bytes);
    return channel != PeerChannel::kGossip || !message ||
           !std::holds_alternative<GossipMessage::CatalogPayload>(message->body);
  });
  EXPECT_THAT(client.run_command({"CLUSTER", "RETIRESHARD"}), HasSubstr("has confirmed a copy"));
  network.set_message_filter({});
  EXPECT_EQ(client.run_command({"CLUSTER", "RETIRESHARD"}), "OK");
}

TEST_F(CatalogOrderTest, SurplusArgumentsHaveValkeysError) {
  for (const Command& command : {Command{"FUNCTION", "FLUSH", "SYNC", "extra"},
                                 Command{"FUNCTION", "RESTORE", "payload", "FLUSH", "extra"}}) {
    EXPECT_EQ(client.run_command(command),
              format_text("-ERR unknown subcommand or wrong number of arguments for '{}'. Try "
                          "FUNCTION HELP.",
                          command[1]));
  }
}

}  // namespace
}  // namespace slotkv::simulation
