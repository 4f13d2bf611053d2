#include "transfer/transfer_manager.h"
#include "transfer/transfer_messages.h"
#include "unit/node/shard_fixture.h"
#include "util/serialization.h"

namespace slotkv::simulation {
namespace {

// The first shard has handed off the slot of `key`, and gets no confirmation.
class RetainedKeysTest : public ShardTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(client.run_command({"MSET", key, "sold", other_key, "sold"}), "OK");
    filter_confirmations([](DecisionConfirmation&) { return false; });
    migrate_slot(client, foreign_primary);
  }

  void filter_confirmations(const std::function<bool(DecisionConfirmation&)>& filter) {
    network.set_message_filter([=](const Endpoint&, PeerChannel channel, std::string& bytes) {
      auto message =
          channel == PeerChannel::kTransfer ? decode_value<TransferMessage>(bytes) : std::nullopt;
      auto* confirmation = message ? std::get_if<DecisionConfirmation>(&message->body) : nullptr;
      if (confirmation == nullptr) {
        return true;
      }
      const bool is_delivered = filter(*confirmation);
      bytes = encode_value(*message);
      return is_delivered;
    });
  }

  void migrate_slot(BlockingClient& source, const Machine& target) {
    ASSERT_EQ(source.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                                  format_node_id(target)}),
              "OK");
    world.run_for(1s);
  }

  static uint64_t get_retained_bytes(const Machine& machine) {
    return machine.get_services().keyspace.get_memory_usage().retained_bytes;
  }

  BlockingClient foreign_client = cluster.connect_to(foreign_primary);
};

TEST_F(RetainedKeysTest, CommandsSkipThemUntilTheConfirmationDeletesThem) {
  EXPECT_EQ(client.run_command({"GET", key}), format_moved(1, foreign_primary));
  EXPECT_EQ(client.run_command({"DBSIZE"}), "1");
  EXPECT_EQ(client.run_command({"KEYS", "*"}), "[" + other_key + "]");
  EXPECT_EQ(client.run_command({"FLUSHALL"}), "OK");
  EXPECT_GT(get_retained_bytes(primary), 0);

  network.set_message_filter({});
  world.run_for(2s);

  EXPECT_EQ(get_retained_bytes(primary) + get_retained_bytes(replica), 0);
  EXPECT_EQ(foreign_client.run_command({"GET", key}), "sold");
}

TEST_F(RetainedKeysTest, EmptiedMemberCopiesThem) {
  replica.kill_process();
  replica.get_disk() = MemoryFileSystem(/*random_seed=*/1);
  replica.start_process();
  world.run_for(3s);

  EXPECT_GT(get_retained_bytes(replica), 0);
}

TEST_F(RetainedKeysTest, LateConfirmationKeepsASlotThatHasMigratedBack) {
  ASSERT_EQ(foreign_client.run_command({"SET", key, "refunded"}), "OK");
  migrate_slot(foreign_client, primary);
  ASSERT_EQ(client.run_command({"GET", key}), "refunded");

  network.set_message_filter({});
  world.run_for(2s);

  EXPECT_EQ(client.run_command({"GET", key}), "refunded");
  EXPECT_EQ(get_retained_bytes(primary) + get_retained_bytes(foreign_primary), 0);
}

TEST_F(RetainedKeysTest, ConfirmationWithoutAnActivationDeletesNothing) {
  filter_confirmations([](DecisionConfirmation& confirmation) {
    confirmation.is_activated = false;
    return true;
  });
  world.run_for(2s);

  EXPECT_FALSE(primary.get_services().transfers.has_unfinished_jobs());
  EXPECT_GT(get_retained_bytes(primary), 0);
}

}  // namespace
}  // namespace slotkv::simulation
