// Expected failures: see README.md#known-issues. Move a test to its topic's file with its fix.

#include <gtest/gtest-spi.h>

#include "node/keyspace_state_machine.h"
#include "simulation/scenario.h"
#include "unit/node/host_fixture.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

constexpr Duration kMaxOutage = 2s;
// An outage of this duration ends only through an operator.
constexpr Duration kPermanentOutage = 20s;

// Returns whether `shard` acknowledges a write within `timeout`.
bool wait_for_write(Cluster& cluster, const Shard& shard, Duration timeout) {
  World& world = cluster.get_world();
  const Duration deadline = world.get_elapsed() + timeout;
  while (world.get_elapsed() < deadline) {
    Machine* primary = Cluster::find_primary(shard);
    if (primary != nullptr && !primary->is_stalled() &&
        cluster.connect_to(*primary).run_command({"SET", get_hash_tag(shard.pinned_slot), "1"}) ==
            "OK") {
      return world.get_elapsed() <= deadline;
    }
    world.run_for(10ms);
  }
  return false;
}

// Returns whether a member has a state for which `slotkv cluster check` fails.
bool has_reported_problem(const Shard& shard) {
  return std::ranges::any_of(std::span(shard.machines).first(Cluster::kFounderCount),
                             [](const Machine* machine) {
                               return !machine->is_serving() ||
                                      !machine->get_services().shard.list_health_problems().empty();
                             });
}

using OutageTest = ShardTest;

TEST_F(OutageTest, MemberResetsBesideAStalledDisk) {
  other_replica.stall_disk(3600s);
  ASSERT_TRUE(wait_for_write(cluster, shard, kMaxOutage));
  world.run_for(5s);
  ASSERT_TRUE(wait_for_write(cluster, shard, kMaxOutage));

  replica.lose_power();
  world.run_for(1s);
  replica.start_process();

  const bool has_resumed = wait_for_write(cluster, shard, kPermanentOutage);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_resumed), "has_resumed");
}

TEST_F(OutageTest, PrimaryResetsDuringAReplacementBesideADeadVoter) {
  Machine& new_machine = *shard.machines[3];
  new_machine.start_process();
  other_replica.lose_power();
  world.run_for(2500ms);
  ASSERT_NE(primary.get_services().log.find_suspension(), nullptr);
  client.send_command(
      append_identity({"CLUSTER", "REPLACEMEMBER", format_node_id(replica)}, new_machine));
  ASSERT_TRUE(world.run_until(
      [&] {
        return get_membership(primary).has_voter(new_machine.get_services().log.get_node_id());
      },
      10s, 100us));

  primary.lose_power();
  primary.start_process();

  const bool has_resumed = wait_for_write(cluster, shard, kPermanentOutage);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_resumed), "has_resumed");
}

TEST_F(OutageTest, EmptyVoterReturnsBesideAStalledPrimary) {
  other_replica.lose_power();
  other_replica.get_disk() = MemoryFileSystem(/*random_seed=*/1);
  world.run_for(3s);

  primary.stall_disk(3600s);
  client.send_command({"SET", key, "sold"});
  other_replica.start_process();

  const bool has_resumed = wait_for_write(cluster, shard, kMaxOutage);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_resumed), "has_resumed");
  EXPECT_TRUE(wait_for_write(cluster, shard, 5s));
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

// Any change of the simulation can make this seed miss the bug, so a run without it also passes.
TEST(SingleFaultTest, StalledDiskStopsWritesForAtMostTwoSeconds) {
  const std::vector<std::string> violations = run_scenario(/*seed=*/730010880).violations;
  ASSERT_THAT(violations, testing::Each(testing::ContainsRegex(
                              "liveness: slot [0-9]+ acknowledged no write for 20[0-9][0-9] ms")));
  if (!violations.empty()) {
    GTEST_SKIP() << "expected failure: " << violations.front();
  }
}

TEST(SingleFaultTest, ProxySubscriberStaysConnected) {
  EXPECT_THAT(run_scenario(/*seed=*/5300851).violations, testing::IsEmpty());
}

}  // namespace
}  // namespace slotkv::simulation
