#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

using ReplicaExpiryTest = ShardTest;

TEST_F(ReplicaExpiryTest, RestartedReplicaDoesNotTrustTheTimeOfADelayedHeartbeat) {
  ASSERT_EQ(client.run_command({"SET", key, "held", "PX", "2000"}), "OK");
  ASSERT_EQ(client.run_command({"SET", other_key, "permanent"}), "OK");
  std::string heartbeat;
  network.set_message_filter(
      [&](const Endpoint& recipient, PeerChannel channel, const std::string& message) {
        if (recipient.host == replica.get_name() && channel == PeerChannel::kReplication) {
          heartbeat = message;
        }
        return true;
      });
  world.run_for(500ms);
  network.set_message_filter({});
  network.isolate_machine(replica);
  replica.kill_process();
  replica.set_wall_clock_error(-1h);
  world.run_for(3s);
  replica.start_process();
  world.run_for(1200ms);  // Its check of the cluster's membership times out.

  replica.post_input([&](Node& node) {
    node.handle_peer_message({primary.get_name(), primary.get_address().peer_port},
                             PeerChannel::kReplication, heartbeat);
  });
  BlockingClient reader = cluster.connect_to(replica);
  ASSERT_EQ(reader.run_command({"READONLY"}), "OK");
  EXPECT_EQ(reader.run_command({"GET", other_key}), "permanent");
  EXPECT_THAT(reader.run_command({"GET", key}), StartsWith("-CLUSTERDOWN"));
}

}  // namespace
}  // namespace slotkv::simulation
