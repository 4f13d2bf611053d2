// Expected failures: see README.md#known-issues. Move a test to its topic's file with its fix.

#include <gtest/gtest-spi.h>

#include "node/keyspace_state_machine.h"
#include "simulation/scenario.h"
#include "unit/node/host_fixture.h"
#include "unit/node/shard_fixture.h"
#include "unit/node/write_probe.h"

namespace slotkv::simulation {
namespace {

constexpr Duration kMaxOutage = 2s;

using PacketLossTest = HostFixture;

// TCP turns the loss of a packet and of its first retransmission into a stall of 600 ms. All hosts
// are affected alike, so no other member is a better primary.
TEST_F(PacketLossTest, UniformStallCausesNoElection) {
  for (const Duration delay : {600ms, 0ms}) {
    for (const Machine& machine : cluster.get_machines()) {
      cluster.get_network().set_extra_delay(machine, {.output = delay});
    }
    run_writes(600ms);
  }
  run_writes(2s);

  const uint64_t election_count = count_elections();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(election_count, 0), "election_count");
}

// Only the next probe of the data directory would reveal the fault.
TEST_F(ShardTest, WritesResumeAfterAResetJustAfterAnIdleDiskHasFailed) {
  world.run_for(20s);
  other_replica.get_disk().get_faults().error_probability = 1;
  replica.lose_power();
  replica.start_process();
  world.run_for(1s);

  const bool has_written = wait_for_write(cluster, shard, 20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_written), "has_written");
}

// Scan cursors show the keys' hashes, and the shard's ID is public.
TEST(ClusterSecretTest, KeyHashesDoNotConfirmAGuess) {
  const std::string guess = "secret";
  NodeSettings settings;
  settings.cluster_secret = guess;
  Cluster cluster({.settings = settings});
  const Shard& shard = cluster.get_shards()[0];
  ASSERT_TRUE(wait_for_write(cluster, shard, kMaxOutage));

  const uint64_t key_hash =
      Cluster::find_primary(shard)->get_services().keyspace.get_hasher().hash_bytes("seat");

  const uint64_t predicted_hash = KeyHasher(derive_hash_seed(guess, shard.id)).hash_bytes("seat");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(key_hash, predicted_hash), "predicted_hash");
}

TEST(SingleFaultTest, ProxySubscriberStaysConnected) {
  EXPECT_THAT(run_scenario(/*seed=*/5300851).violations, testing::IsEmpty());
}

}  // namespace
}  // namespace slotkv::simulation
