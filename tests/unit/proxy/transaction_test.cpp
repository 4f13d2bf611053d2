#include <gtest/gtest-spi.h>

#include "commands/scripts/script_engine.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

using ProxyTransactionTest = ProxyTest;

TEST_F(ProxyTransactionTest, SpansSlotsAndShards) {
  EXPECT_EQ(application.run_transaction({{"INCR", key}, {"INCR", other_key}, {"DBSIZE"}}),
            "[1, 1, 2]");
  EXPECT_EQ(application.run_transaction({{"INCR", key}, {"INCR", foreign_key}, {"DBSIZE"}}),
            "[2, 1, 2]");
  EXPECT_THAT(
      application.run_transaction({{"INCR", key}, {"INCR", foreign_key}, {"WAIT", "0", "0"}}),
      StartsWith("-CROSSSLOT"));
  EXPECT_EQ(application.run_command({"WATCH", key}), "OK");
  EXPECT_EQ(application.run_transaction({{"INCR", foreign_key}}), "[2]");
  EXPECT_THAT(application.run_transaction({{"DBSIZE"}}), StartsWith("-CROSSSLOT"));
  EXPECT_EQ(application.run_command({"GET", key}), "2");
  EXPECT_EQ(application.run_command({"GET", foreign_key}), "2");
}

TEST_F(ProxyTransactionTest, ScriptCountsNoKeysOfAnArbitraryShard) {
  const std::string source = "redis.call('SET', ARGV[1], 1) return redis.call('DBSIZE')";
  EXPECT_THAT(application.run_command({"EVAL", "return redis.call('KEYS', '*')", "0"}),
              StartsWith("-CROSSSLOT"));
  EXPECT_THAT(application.run_command({"EVAL", source, "0", other_key}), StartsWith("-CROSSSLOT"));
  EXPECT_EQ(application.run_command({"EVAL", source, "1", key, key}), "1");
  EXPECT_EQ(client.run_command({"EVAL", source, "0", key}), "1");
}

TEST_F(ProxyTransactionTest, WatchBelongsToOneClient) {
  ASSERT_EQ(application.run_command({"WATCH", key}), "OK");
  EXPECT_EQ(other_application.run_command({"INCR", key}), "1");
  EXPECT_EQ(other_application.run_transaction({{"INCR", key}}), "[2]");
  EXPECT_EQ(application.run_transaction({{"INCR", key}}), "nil");
  ASSERT_EQ(application.run_command({"WATCH", key}), "OK");
  EXPECT_EQ(application.run_transaction({{"INCR", key}}), "[3]");
}

TEST_F(ProxyTransactionTest, EndedWatchAffectsNoLaterTransaction) {
  const std::vector<std::vector<Command>> endings = {{{"UNWATCH"}},
                                                     {{"RESET"}},
                                                     {{"MULTI"}, {"DISCARD"}},
                                                     {{"MULTI"}, {"NOSUCH"}, {"EXEC"}},
                                                     {{"MULTI"}, {"EXEC", "1"}},
                                                     {{"QUIT"}}};
  for (const std::vector<Command>& ending : endings) {
    ASSERT_EQ(application.run_command({"WATCH", key}), "OK");
    for (const Command& command : ending) {
      application.run_command(command);
    }
    ASSERT_EQ(client.run_command({"SET", key, "1"}), "OK");
    BlockingClient& next = ending == endings.back() ? other_application : application;
    EXPECT_EQ(next.run_transaction({{"INCR", key}}), "[2]") << ending.back()[0];
  }
}

TEST_F(ProxyTransactionTest, FailsIfItsWatchWasLost) {
  const std::vector<std::function<void()>> losses = {
      [&] { proxy.reset_link(primary); },
      [&] {
        EXPECT_EQ(application.run_command({"WATCH", foreign_key}), "OK");
        proxy.reset_link(foreign_primary);
      },
      [&] { migrate_slot(1); }};
  for (const std::function<void()>& lose_watch : losses) {
    ASSERT_EQ(application.run_command({"WATCH", key}), "OK");
    lose_watch();
    world.run_for(50ms);
    ASSERT_EQ(other_application.run_command({"SET", key, "1"}), "OK");
    ASSERT_EQ(application.run_command({"WATCH", key}), "OK");
    EXPECT_EQ(application.run_transaction({{"INCR", key}}), "nil");
    ASSERT_EQ(other_application.run_command({"SET", key, "1"}), "OK");
    EXPECT_EQ(application.run_transaction({{"INCR", key}}), "[2]");
  }
}

TEST_F(ProxyTransactionTest, KilledProxyLeavesNoConnectionAtTheNode) {
  ASSERT_EQ(application.run_command({"WATCH", key}), "OK");
  proxy.kill_process();
  world.run_for(10ms);
  const ClientTotals totals = primary.get_services().control.get_client_totals();
  ProxyMachine second_proxy(cluster);
  ASSERT_EQ(second_proxy.connect().run_command({"WATCH", key}), "OK");
  second_proxy.kill_process();
  world.run_for(10ms);
  EXPECT_EQ(primary.get_services().control.get_client_totals().client_count, totals.client_count);
  EXPECT_EQ(totals.buffer_bytes, 0);
}

TEST_F(ProxyTransactionTest, EvalshaRunsOnEveryShard) {
  const std::string source = "return redis.call('INCR', KEYS[1])";
  ASSERT_EQ(application.run_command({"EVAL", source, "1", key}), "1");
  const std::string digest = client.run_command({"SCRIPT", "LOAD", source});
  EXPECT_EQ(application.run_transaction({{"EVALSHA", digest, "1", foreign_key}}), "[1]");
  foreign_primary.get_services().scripts.flush_scripts();  // Only its cache.
  EXPECT_EQ(application.run_command({"EVALSHA", digest, "1", foreign_key}), "2");

  EXPECT_EQ(application.run_command({"SCRIPT", "FLUSH"}), "OK");
  EXPECT_THAT(application.run_command({"EVALSHA", digest, "1", key}), StartsWith("-NOSCRIPT"));
  EXPECT_EQ(application.run_command({"SCRIPT", "LOAD", source}), digest);
  ProxyMachine second_proxy(cluster);
  EXPECT_EQ(second_proxy.connect().run_command({"EVALSHA", digest, "1", key}), "2");
  EXPECT_EQ(second_proxy.connect().run_command({"EVALSHA", digest, "1", foreign_key}), "3");
}

TEST_F(ProxyTransactionTest, RefusedScriptFlushKeepsTheScripts) {
  const std::string digest = client.run_command({"SCRIPT", "CACHE", "return 1"});
  ASSERT_EQ(application.run_command({"EVAL", "return 1", "1", key}), "1");

  EXPECT_THAT(application.run_command({"SCRIPT", "FLUSH", "BAD"}), StartsWith("-ERR"));
  EXPECT_THAT(application.run_command({"SCRIPT", "FLUSH", "SYNC", "SYNC"}), StartsWith("-ERR"));
  EXPECT_EQ(application.run_command({"EVALSHA", digest, "1", foreign_key}), "1");

  EXPECT_EQ(application.run_command({"SCRIPT", "FLUSH", "async"}), "OK");
  EXPECT_THAT(application.run_command({"EVALSHA", digest, "1", key}), StartsWith("-NOSCRIPT"));
}

TEST_F(ProxyTransactionTest, FlushOnANodeRemovesOnlyTheEarlierScriptsOfAProxy) {
  const std::string digest = application.run_command({"SCRIPT", "LOAD", "return 1"});
  ASSERT_EQ(application.run_command({"EVALSHA", digest, "1", key}), "1");
  ASSERT_EQ(client.run_command({"SCRIPT", "FLUSH"}), "OK");
  for (const std::string& name : {key, foreign_key}) {
    EXPECT_THAT(application.run_command({"EVALSHA", digest, "1", name}), StartsWith("-NOSCRIPT"));
  }
  ASSERT_EQ(application.run_command({"EVAL", "return 1", "1", key}), "1");
  EXPECT_EQ(application.run_command({"EVALSHA", digest, "1", foreign_key}), "1");
}

TEST_F(ProxyTransactionTest, ProxyThatHasNotHeardOfAFlushCannotCacheItsScript) {
  const std::string digest = application.run_command({"SCRIPT", "LOAD", "return 1"});
  const auto set_links_reading = [&](bool is_enabled) {
    for (const Machine& machine : cluster.get_machines()) {
      if (machine.is_running()) {
        proxy.set_link_reading(machine, is_enabled);
      }
    }
  };
  set_links_reading(false);
  ASSERT_EQ(client.run_command({"SCRIPT", "FLUSH"}), "OK");
  application.send_command({"EVALSHA", digest, "1", foreign_key});
  world.run_for(5ms);
  set_links_reading(true);
  EXPECT_THAT(application.receive_text(), StartsWith("-NOSCRIPT"));
}

TEST_F(ProxyTransactionTest, RepeatedScriptLoadReachesEveryShard) {
  ProxyMachine second_proxy(cluster);
  BlockingClient second_application = second_proxy.connect();
  for (int round = 0; round < 2; ++round) {
    const std::string digest = application.run_command({"SCRIPT", "LOAD", "return 1"});
    world.run_for(10ms);
    for (const std::string& name : {key, foreign_key}) {
      EXPECT_EQ(second_application.run_command({"EVALSHA", digest, "1", name}), "1");
    }
    ASSERT_EQ(second_application.run_command({"SCRIPT", "FLUSH"}), "OK");
  }
}

class DeferredScriptLoadTest : public ProxyTest {
 protected:
  // Returns the digest of a script that was loaded while the link to `replica` was silent.
  std::string load_script_beside_silent_link() {
    proxy.set_link_reading(replica, false);
    const NodeLink& link =
        proxy.get_services().links.get_links().at(replica.get_address().get_client_endpoint());
    EXPECT_TRUE(world.run_until([&] { return !link.is_usable(); }, 10s));
    return application.run_command({"SCRIPT", "LOAD", "return 1"});
  }
  void resume_link() {
    proxy.set_link_reading(replica, true);
    world.run_for(200ms);
  }
};

TEST_F(DeferredScriptLoadTest, ReachesANodeThatWasSilent) {
  const std::string digest = load_script_beside_silent_link();
  resume_link();
  EXPECT_EQ(replica_client.run_command({"SCRIPT", "EXISTS", digest}), "[1]");
}

TEST_F(DeferredScriptLoadTest, DoesNotFollowALaterFlush) {
  const std::string digest = load_script_beside_silent_link();
  application.send_command({"SCRIPT", "FLUSH"});
  world.run_for(50ms);
  ASSERT_EQ(other_application.run_command({"EVAL", "return 1", "1", foreign_key}), "1");
  resume_link();
  ASSERT_EQ(application.receive_text(), "OK");
  EXPECT_EQ(replica_client.run_command({"SCRIPT", "EXISTS", digest}), "[0]");
}

TEST_F(DeferredScriptLoadTest, DoesNotFollowAFlushOfAnotherProxy) {
  ProxyMachine other_proxy(cluster);
  const std::string digest = load_script_beside_silent_link();
  ASSERT_EQ(other_proxy.connect().run_command({"SCRIPT", "FLUSH"}), "OK");
  resume_link();
  const std::string reply = replica_client.run_command({"SCRIPT", "EXISTS", digest});
  EXPECT_EQ(reply, "[0]");
}

TEST_F(DeferredScriptLoadTest, ReachesANodeWhoseLinkHasFailed) {
  const std::string digest = load_script_beside_silent_link();
  proxy.reset_link(replica);
  world.run_for(2s);
  const std::string reply = replica_client.run_command({"SCRIPT", "EXISTS", digest});
  EXPECT_EQ(reply, "[1]");
}

TEST_F(DeferredScriptLoadTest, ReachesTheNodesOfALaterMap) {
  proxy.kill_process();
  proxy.start_process();
  const std::string digest = proxy.connect().run_command({"SCRIPT", "LOAD", "return 1"});
  ASSERT_THAT(digest, testing::MatchesRegex("[0-9a-f]{40}"));
  world.run_for(2s);
  const std::string reply = replica_client.run_command({"SCRIPT", "EXISTS", digest});
  EXPECT_EQ(reply, "[1]");
}

TEST_F(ProxyTransactionTest, ScriptWithUndeclaredKeysFollowsThem) {
  const std::string source = "for _, key in ipairs(ARGV) do redis.call('INCR', key) end return 1";
  EXPECT_EQ(application.run_command({"EVAL", source, "0", key}), "1");
  EXPECT_EQ(application.run_command({"EVAL", source, "0", foreign_key}), "1");
  EXPECT_THAT(application.run_command({"EVAL", source, "0", key, foreign_key}),
              StartsWith("-CROSSSLOT"));
  EXPECT_EQ(application.run_command({"EVAL", "return {err='MOVED 1 a:1'}", "0"}), "-MOVED 1 a:1");
}

TEST_F(ProxyTransactionTest, WatchOutlastsCommandsThatCoverTheCluster) {
  for (const Command& command : std::vector<Command>{{"DBSIZE"},
                                                     {"KEYS", "*"},
                                                     {"SCAN", "0"},
                                                     {"RANDOMKEY"},
                                                     {"WAIT", "1", "0"},
                                                     {"FLUSHALL"}}) {
    ASSERT_EQ(application.run_command({"WATCH", key}), "OK");
    application.run_command(command);
    ASSERT_EQ(other_application.run_command({"SET", key, "1"}), "OK");
    EXPECT_EQ(application.run_transaction({{"INCR", key}}), "nil") << command[0];

    ASSERT_EQ(application.run_command({"WATCH", key}), "OK");
    application.run_command(command);
    EXPECT_EQ(application.run_transaction({{"INCR", key}}),
              command[0] == "FLUSHALL" ? "nil" : "[2]");
  }
}

TEST_F(ProxyTransactionTest, RefusedWatchAffectsNoLaterTransaction) {
  for (Machine* machine : cluster.get_shards()[1].machines) {
    machine->kill_process();
  }
  ASSERT_THAT(application.run_command({"WATCH", foreign_key}), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(application.run_transaction({{"INCR", key}}), "[1]");

  application.send_command({"WATCH", foreign_key});
  application.send_command({"WATCH", key});
  EXPECT_THAT(application.receive_text(), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(application.receive_text(), "OK");
  EXPECT_EQ(application.run_transaction({{"INCR", key}}), "[2]");

  // The refusal does not end the watch that follows it.
  application.send_command({"WATCH", foreign_key});
  application.send_command({"WATCH", key});
  EXPECT_THAT(application.receive_text(), StartsWith("-CLUSTERDOWN"));
  EXPECT_EQ(application.receive_text(), "OK");
  ASSERT_EQ(other_application.run_command({"INCR", key}), "3");
  EXPECT_EQ(application.run_transaction({{"INCR", key}}), "nil");

  // One of its keys is not watched, so the transaction must not run.
  application.run_command({"WATCH", foreign_key, key});
  EXPECT_EQ(application.run_transaction({{"INCR", key}}), "nil");
}

TEST_F(ProxyTransactionTest, PipelinedEvalshaRunsInOrderAfterTheNodeHasLostTheScript) {
  const auto clear_node_cache = [&] { primary.get_services().scripts.flush_scripts(); };
  const std::string digest =
      client.run_command({"SCRIPT", "CACHE", "return redis.call('INCR', KEYS[1])"});
  ASSERT_EQ(application.run_command({"EVAL", "return redis.call('INCR', KEYS[1])", "1", other_key}),
            "1");
  const Command increment = {"EVALSHA", digest, "1", key};
  ASSERT_EQ(application.run_command(increment), "1");
  clear_node_cache();
  for (const Command& command : {increment, Command{"INCR", key},
                                 Command{"EVALSHA", std::string(40, '0'), "1", key}, increment}) {
    application.send_command(command);
  }
  for (const char* expected : {"2", "3", "-NOSCRIPT", "4"}) {
    EXPECT_THAT(application.receive_text(), StartsWith(expected));
  }
  clear_node_cache();
  EXPECT_EQ(application.run_transaction({{"INCR", key}, increment}), "[5, 6]");
  clear_node_cache();
  ASSERT_EQ(application.run_command({"WATCH", key}), "OK");
  EXPECT_EQ(application.run_transaction({increment}), "[7]");
}

TEST_F(ProxyTransactionTest, ScriptExistsOnlyIfItRunsOnEveryNode) {
  const Command cache = {"SCRIPT", "CACHE", "return 1"};
  const std::string digest = client.run_command(cache);
  ASSERT_EQ(cluster.connect_to(foreign_primary).run_command(cache), digest);
  EXPECT_EQ(application.run_command({"SCRIPT", "EXISTS", digest}), "[0]");
  ASSERT_EQ(client.run_command({"SCRIPT", "LOAD", "return 1"}), digest);
  EXPECT_EQ(application.run_command({"SCRIPT", "EXISTS", "0", digest}), "[0, 1]");
}

TEST_F(ProxyTest, WatchThatGetsOomFailsTheNextTransactionOnNodesAndProxies) {
  primary.get_services().settings.clients.max_queued_transaction_bytes = kMiB;
  Command large_watch = {"WATCH", key};
  for (size_t index = 0; index < 5000; ++index) {
    large_watch.push_back(make_key(1, std::to_string(index)));
  }
  for (BlockingClient* connection : {&client, &application}) {
    for (const bool has_earlier_watch : {false, true}) {
      if (has_earlier_watch) {
        ASSERT_EQ(connection->run_command({"WATCH", other_key}), "OK");
      }
      ASSERT_THAT(connection->run_command(large_watch), StartsWith("-OOM "));
      ASSERT_EQ(other_application.run_transaction({{"SET", key, "bob"}}), "[OK]");
      EXPECT_EQ(connection->run_transaction({{"SET", key, "alice"}}), "nil");
      EXPECT_EQ(connection->run_transaction({{"GET", key}}), "[bob]");
    }
    ASSERT_THAT(connection->run_command(large_watch), StartsWith("-OOM "));
    ASSERT_EQ(connection->run_command({"UNWATCH"}), "OK");
    EXPECT_EQ(connection->run_transaction({{"GET", key}}), "[bob]");
  }
}

}  // namespace
}  // namespace slotkv::simulation
