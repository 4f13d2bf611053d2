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
// An outage of this duration ends only through an operator.
constexpr Duration kPermanentOutage = 20s;

// Returns whether a member has a state for which `slotkv cluster check` fails.
bool has_reported_problem(const Shard& shard) {
  return std::ranges::any_of(std::span(shard.machines).first(Cluster::kFounderCount),
                             [](const Machine* machine) {
                               return !machine->is_serving() ||
                                      !machine->get_services().shard.list_health_problems().empty();
                             });
}

// A shard that reports no problem must survive the loss of any one member.
void expect_unreported_exposure(Cluster& cluster, const Shard& shard, Machine& lost_machine) {
  for (int second = 0; second < 30; ++second) {
    ASSERT_TRUE(wait_for_write(cluster, shard, kMaxOutage));
    cluster.get_world().run_for(1s);
  }
  const bool is_reported = has_reported_problem(shard);
  lost_machine.kill_process();

  const bool has_resumed = wait_for_write(cluster, shard, kPermanentOutage);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_reported || has_resumed), "is_reported");
}

using HealthReportTest = ShardTest;

TEST_F(HealthReportTest, ClockOffsetIsReportedOrTolerated) {
  replica.lose_power();
  replica.set_wall_clock_error(200ms);
  replica.start_process();
  expect_unreported_exposure(cluster, shard, primary);
}

TEST_F(HealthReportTest, BrokenLinkBetweenReplicasIsReportedOrTolerated) {
  network.cut_link(replica, other_replica);
  network.cut_link(other_replica, replica);
  expect_unreported_exposure(cluster, shard, primary);
}

TEST(SharedServerHealthReportTest, StalledDataDirectoryIsReportedOrTolerated) {
  Cluster cluster({.shard_count = 2, .shared_host_count = 3});
  cluster.get_world().run_for(1s);
  const Shard& shard = cluster.get_shards()[0];
  // The server's log, which has its own directory, still works.
  for (const DiskTaskKind kind :
       {DiskTaskKind::kState, DiskTaskKind::kCheckpoint, DiskTaskKind::kExport}) {
    shard.machines[2]->get_host().stall_disk_tasks(kind, 3600s);
  }
  expect_unreported_exposure(cluster, shard, *Cluster::find_primary(shard));
}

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
