// Once WATCH has answered OK, EXEC fails unless all of its keys are known to be unchanged.

#include "transaction/outcome_exchange.h"
#include "unit/proxy/proxy_fixture.h"

namespace slotkv::simulation {
namespace {

class ProxyWatchTest : public ProxyTest {
 protected:
  // Commits a write of `name`, which is on the first shard, and keeps it locked until unlock_keys.
  void lock_key(const std::string& name) {
    cluster.get_network().set_message_filter(
        [](const Endpoint&, PeerChannel channel, std::string& bytes) {
          return channel != PeerChannel::kTransfer || !OutcomeExchange::is_own_message(bytes);
        });
    ASSERT_EQ(other_application.run_command({"MSET", make_key(kForeignSlot + 2), "1", name, "1"}),
              "OK");
  }
  void unlock_keys() {
    cluster.get_network().set_message_filter({});
    world.run_for(1s);
  }

  const std::string seat = make_key(3, "seat");
};

TEST_F(ProxyWatchTest, RefusedPieceFailsTheTransaction) {
  ASSERT_EQ(application.run_command({"WATCH", key}), "OK");
  lock_key(seat);
  ASSERT_EQ(application.run_command({"WATCH", seat, foreign_key}), "OK");
  unlock_keys();
  ASSERT_EQ(other_application.run_command({"SET", seat, "rival"}), "OK");
  EXPECT_EQ(application.run_transaction({{"SET", seat, "buyer"}}), "nil");
  EXPECT_EQ(application.run_transaction({{"GET", seat}}), "[rival]");
}

TEST_F(ProxyWatchTest, RefusedLaterWatchFailsTheTransactionOnNodesAndProxies) {
  for (BlockingClient* connection : {&client, &application}) {
    ASSERT_EQ(connection->run_command({"WATCH", key}), "OK");
    lock_key(seat);
    ASSERT_THAT(connection->run_command({"WATCH", seat}), StartsWith("-LOCKED"));
    unlock_keys();
    EXPECT_EQ(connection->run_transaction({{"SET", seat, "buyer"}}), "nil");
  }
}

TEST_F(ProxyWatchTest, FailedWatchKeepsAnEarlierOneThatAMigrationHasEnded) {
  ASSERT_EQ(cluster.connect_to(foreign_primary).run_command({"CLIENT", "PAUSE", "1500", "WRITE"}),
            "OK");
  application.send_command({"MSET", foreign_key, "1", key, "free"});
  application.send_command({"WATCH", key, make_key(4)});
  world.run_for(100ms);
  migrate_slot(4);
  ASSERT_EQ(application.receive_text(), "OK");
  ASSERT_EQ(application.receive_text(), "OK");
  lock_key(seat);
  ASSERT_THAT(application.run_command({"WATCH", seat}), StartsWith("-LOCKED"));
  unlock_keys();
  ASSERT_EQ(other_application.run_command({"SET", key, "rival"}), "OK");
  EXPECT_EQ(application.run_transaction({{"SET", key, "buyer"}}), "nil");
}

TEST_F(ProxyWatchTest, QueuedUnwatchKeepsTheWatchForTheNextAttempt) {
  ASSERT_EQ(application.run_command({"WATCH", key}), "OK");
  lock_key(seat);
  for (const Command& command : std::vector<Command>{
           {"MULTI"}, {"UNWATCH"}, {"SET", key, "buyer"}, {"INCR", seat}, {"INCR", foreign_key}}) {
    application.run_command(command);
  }
  application.send_command({"EXEC"});
  world.run_for(50ms);
  ASSERT_EQ(client.run_command({"SET", key, "rival"}), "OK");
  unlock_keys();
  EXPECT_EQ(application.receive_text(), "nil");
  EXPECT_EQ(client.run_command({"GET", key}), "rival");
}

TEST_F(ProxyWatchTest, ClientListShowsTheWatchesAndTheQueuedCommands) {
  ASSERT_EQ(application.run_command({"WATCH", key, foreign_key, key}), "OK");
  EXPECT_THAT(application.run_command({"CLIENT", "INFO"}), HasSubstr("multi=-1 watch=2 "));
  ASSERT_EQ(application.run_command({"MULTI"}), "OK");
  ASSERT_EQ(application.run_command({"INCR", key}), "QUEUED");
  EXPECT_THAT(other_application.run_command({"CLIENT", "LIST"}), HasSubstr("multi=1 watch=2 "));
  ASSERT_EQ(application.run_command({"EXEC"}), "[1]");
  EXPECT_THAT(application.run_command({"CLIENT", "INFO"}), HasSubstr("multi=-1 watch=0 "));
}

}  // namespace
}  // namespace slotkv::simulation
