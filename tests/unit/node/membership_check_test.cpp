#include <algorithm>

#include "simulation/recovery_coordinator.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::HasSubstr;

void restart_processes(const std::vector<Machine*>& machines) {
  std::ranges::for_each(machines, &Machine::kill_process);
  std::ranges::for_each(machines, &Machine::start_process);
}

// Waits well beyond every timeout, and returns the one of `machines` that they have elected.
Machine& elect_primary(World& world, const std::vector<Machine*>& machines) {
  world.run_for(20s);
  Machine* primary = Cluster::find_primary({.machines = machines});
  SLOTKV_CHECK(primary != nullptr);
  return *primary;
}

std::string run_write(Cluster& cluster, Machine& machine) {
  return cluster.connect_to(machine).run_command({"SET", get_hash_tag(Slot{1}), "value"});
}

std::string describe_unavailability(const Machine& machine) {
  return machine.get_services().shard.describe_unavailability();
}

TEST(DiscardedNodeTest, RestartedQuorumAcknowledgesNothingWhileTheSurvivorIsUnreachable) {
  for (const size_t shard_count : {1, 2}) {
    Cluster cluster({.shard_count = shard_count});
    RecoveryCoordinator coordinator(cluster);
    const std::vector<Machine*>& machines = cluster.get_shards()[0].machines;
    const std::vector discarded = {machines[1], machines[2]};
    std::ranges::for_each(discarded, &Machine::kill_process);
    cluster.get_network().isolate_machine(*machines[0]);  // No other shard hears of the recovery.
    cluster.get_world().run_for(2s);
    ASSERT_EQ(cluster.connect_to(*machines[0]).run_command({"CLUSTER", "RECOVER"}), "OK");
    elect_primary(cluster.get_world(), {machines[0]});

    restart_processes(discarded);
    Machine& false_primary = elect_primary(cluster.get_world(), discarded);

    EXPECT_THAT(run_write(cluster, false_primary), StartsWith("-CLUSTERDOWN"));
    EXPECT_THAT(describe_unavailability(false_primary), HasSubstr(machines[0]->get_name()));
    cluster.get_network().restore_all_links();
    cluster.get_world().run_for(1s);
    EXPECT_THAT(describe_unavailability(false_primary), HasSubstr("was removed"));
  }
}

TEST(DiscardedNodeTest, EmptiedSurvivorConfirmsNoDiscardedNode) {
  Cluster cluster({.shard_count = 1});
  RecoveryCoordinator coordinator(cluster);
  const std::vector<Machine*>& machines = cluster.get_shards()[0].machines;
  const std::vector discarded = {machines[1], machines[2]};
  std::ranges::for_each(discarded, &Machine::kill_process);
  cluster.get_world().run_for(2s);
  ASSERT_EQ(cluster.connect_to(*machines[0]).run_command({"CLUSTER", "RECOVER"}), "OK");
  elect_primary(cluster.get_world(), {machines[0]}).kill_process();
  machines[0]->get_disk() = MemoryFileSystem(/*random_seed=*/1);

  restart_processes({machines[0], machines[1], machines[2]});

  EXPECT_THAT(run_write(cluster, elect_primary(cluster.get_world(), machines)),
              StartsWith("-CLUSTERDOWN"));
}

TEST(DiscardedNodeTest, ShardThatMissedTheFenceIsNoSufficientWitness) {
  Cluster cluster({.shard_count = 3});
  const std::vector<Machine*> discarded =
      cluster.list_members(*cluster.get_shards()[0].machines[0]);
  ASSERT_EQ(
      cluster.connect_to(*cluster.get_shards()[2].machines[0])
          .run_command({"CLUSTER", "FENCESHARD", format_identifier(cluster.get_shards()[0].id)}),
      "OK");
  cluster.get_world().run_for(1s);

  restart_processes(discarded);

  EXPECT_THAT(run_write(cluster, elect_primary(cluster.get_world(), discarded)),
              StartsWith("-CLUSTERDOWN"));
}

// Cuts the power of every running machine, and starts all but `dead_machines` again.
void cycle_power(Cluster& cluster, const std::vector<Machine*>& dead_machines) {
  std::vector<Machine*> machines;
  for (Machine& machine : cluster.get_machines()) {
    if (machine.is_running()) {
      machine.lose_power();
      machines.push_back(&machine);
    }
  }
  for (Machine* machine : machines) {
    if (std::ranges::count(dead_machines, machine) == 0) {
      machine->start_process();
    }
  }
}

bool wait_until_confirmed(World& world, std::span<const Shard> shards, Duration timeout) {
  const auto is_confirmed = [](const Shard& shard) {
    const Machine* primary = Cluster::find_primary(shard);
    return primary != nullptr && !primary->get_services().is_membership_check_pending;
  };
  return world.run_until([&] { return std::ranges::all_of(shards, is_confirmed); }, timeout, 50ms);
}

// Two nodes of a shard that waits may be former or discarded members, which have no fence.
TEST(DiscardedNodeTest, WaitingShardIsNoWitness) {
  Cluster cluster({.shard_count = 3});
  World& world = cluster.get_world();
  const std::span<const Shard> shards = cluster.get_shards();
  world.run_for(1s);

  cycle_power(cluster, {shards[2].machines[0]});

  Machine& primary = elect_primary(world, shards[0].machines);
  ASSERT_THAT(describe_unavailability(primary), HasSubstr("a majority of another shard"));
  ASSERT_EQ(cluster.connect_to(primary).run_command({"CLUSTER", "RECOVER"}), "OK");
  EXPECT_EQ(run_write(cluster, primary), "OK");
}

void migrate_all_slots(Cluster& cluster, size_t shard_index, const Shard& target) {
  const SlotRange slots = cluster.get_initial_slots(shard_index);
  ASSERT_EQ(
      cluster.connect_to(*cluster.get_shards()[shard_index].machines[0])
          .run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", std::to_string(slots.first.value),
                        std::to_string(slots.last.value), "NODE",
                        format_identifier(target.machines[0]->get_services().log.get_node_id())}),
      "OK");
  cluster.get_world().run_for(2s);
}

void retire_shard(Cluster& cluster, const Shard& shard) {
  ASSERT_EQ(cluster.connect_to(*shard.machines[0]).run_command({"CLUSTER", "RETIRESHARD"}), "OK");
  cluster.get_world().run_for(1s);
}

// A forced recovery of the source can make it own slots again, and so let `recreate` proceed.
TEST(DiscardedNodeTest, ShardThatHasReceivedEveryOtherSlotNeedsAWitness) {
  Cluster cluster({.shard_count = 2});
  const std::span<const Shard> shards = cluster.get_shards();
  migrate_all_slots(cluster, 1, shards[0]);

  cycle_power(cluster, shards[1].machines);

  EXPECT_FALSE(wait_until_confirmed(cluster.get_world(), shards.first(1), 20s));
}

TEST(RetiredShardTest, PowerLossBeforeTheTombstonesHaveSpreadStopsNoShard) {
  Cluster cluster({.shard_count = 5});
  const std::span<const Shard> shards = cluster.get_shards();
  for (const size_t shard_index : {2, 3, 4}) {
    migrate_all_slots(cluster, shard_index, shards[0]);
  }
  for (const Shard& retired : shards.subspan(2)) {
    for (const Machine* sender : retired.machines) {
      for (const Machine& recipient : cluster.get_machines()) {
        if (&cluster.get_shard_of(recipient) != &retired) {
          cluster.get_network().cut_link(*sender, recipient);
        }
      }
    }
    retire_shard(cluster, retired);
  }

  cycle_power(cluster, {});
  cluster.get_network().restore_all_links();

  EXPECT_TRUE(wait_until_confirmed(cluster.get_world(), shards.first(2), 5s));
}

// A retired shard gets no fence, and the stored map of a discarded one may still list it.
TEST(DiscardedNodeTest, RetiredShardsAreNoWitnesses) {
  Cluster cluster({.shard_count = 4});
  World& world = cluster.get_world();
  const std::span<const Shard> shards = cluster.get_shards();
  std::ranges::for_each(shards[0].machines, &Machine::kill_process);
  for (const size_t shard_index : {1, 2}) {
    migrate_all_slots(cluster, shard_index, shards[3]);
    retire_shard(cluster, shards[shard_index]);
  }
  std::ranges::for_each(shards[3].machines, &Machine::kill_process);

  for (const Shard& shard : shards.first(3)) {
    restart_processes({shard.machines.begin(), shard.machines.begin() + Cluster::kFounderCount});
  }

  EXPECT_FALSE(wait_until_confirmed(world, shards.first(1), 20s));
}

TEST(DiscardedNodeTest, SurvivorWithADiskFromBeforeTheRecoveryGetsNoWitness) {
  Cluster cluster({.shard_count = 2});
  RecoveryCoordinator coordinator(cluster);
  World& world = cluster.get_world();
  const std::vector<Machine*> machines = cluster.list_members(*cluster.get_shards()[0].machines[0]);
  Machine& survivor = *machines[0];
  const MemoryFileSystem old_disk = survivor.get_disk();
  machines[1]->kill_process();
  machines[2]->kill_process();
  world.run_for(2s);
  ASSERT_EQ(cluster.connect_to(survivor).run_command({"CLUSTER", "RECOVER"}), "OK");
  elect_primary(world, {&survivor}).lose_power();
  survivor.get_disk() = old_disk;
  const auto set_foreign_links = [&](const std::vector<Machine*>& cut_machines) {
    cluster.get_network().restore_all_links();
    for (const Machine* machine : cut_machines) {
      for (const Machine* foreign : cluster.get_shards()[1].machines) {
        cluster.get_network().cut_link(*machine, *foreign);
        cluster.get_network().cut_link(*foreign, *machine);
      }
    }
  };
  set_foreign_links(machines);
  restart_processes(machines);
  elect_primary(world, machines);

  set_foreign_links({machines[1], machines[2]});

  EXPECT_FALSE(
      world.run_until([&] { return !survivor.get_services().is_membership_check_pending; }, 5s));
}

class PowerLossTest : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override { cluster.get_world().run_for(1s); }  // Every founder syncs its log.

  Cluster cluster{{.shard_count = GetParam()}};
  const std::span<const Shard> shards = cluster.get_shards();
};

TEST_P(PowerLossTest, EveryShardServesAgain) {
  cycle_power(cluster, {});
  EXPECT_TRUE(wait_until_confirmed(cluster.get_world(), shards, 2s));
}

TEST_P(PowerLossTest, DeadMachineStopsOnlyItsOwnShard) {
  cycle_power(cluster, {shards[0].machines[0]});
  EXPECT_TRUE(wait_until_confirmed(cluster.get_world(), shards.subspan(1), 2s));
}

TEST_P(PowerLossTest, LostDiskStopsOnlyItsOwnShard) {
  Machine& emptied = *shards[0].machines[0];
  cycle_power(cluster, {&emptied});
  emptied.get_disk() = MemoryFileSystem(/*random_seed=*/1);
  emptied.start_process();
  EXPECT_TRUE(wait_until_confirmed(cluster.get_world(), shards.subspan(1), 2s));
}

TEST_P(PowerLossTest, MinorityOfSilentShardsStopsNoOther) {
  const size_t silent_count = (shards.size() - 2) / 2;
  std::vector<Machine*> dead_machines;
  for (const Shard& shard : shards.first(silent_count)) {
    std::ranges::copy(shard.machines, std::back_inserter(dead_machines));
  }
  cycle_power(cluster, dead_machines);
  EXPECT_TRUE(wait_until_confirmed(cluster.get_world(), shards.subspan(silent_count), 4s));
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, PowerLossTest, testing::Values(4, 5, 40));

class MembershipCheckTest : public ShardTest {
 protected:
  void cut_off_from_shard(const Machine& outsider) {
    for (const Machine* member : members) {
      network.cut_link(outsider, *member);
      network.cut_link(*member, outsider);
    }
  }

  const std::vector<Machine*> members = {&primary, &replica, &other_replica};
  const std::vector<Machine*>& foreign_machines = cluster.get_shards()[1].machines;
};

TEST_F(MembershipCheckTest, RunningMemberConfirmsARestartWhileEveryOtherNodeIsDead) {
  std::ranges::for_each(foreign_machines, &Machine::kill_process);
  other_replica.kill_process();
  for (Machine* machine : {&primary, &replica, &primary}) {
    restart_processes({machine});
    ASSERT_TRUE(world.run_until([&] { return describe_unavailability(*machine).empty(); }, 2s));
  }
  EXPECT_EQ(run_write(cluster, elect_primary(world, members)), "OK");
}

TEST_F(MembershipCheckTest, OperatorConfirmsTwoRestartsBesideADeadMember) {
  other_replica.kill_process();
  restart_processes({&primary, &replica});
  Machine& elected = elect_primary(world, members);
  ASSERT_THAT(run_write(cluster, elected), StartsWith("-CLUSTERDOWN"));

  Machine& follower = &elected == &primary ? replica : primary;
  ASSERT_EQ(cluster.connect_to(follower).run_command({"CLUSTER", "RECOVER"}), "OK");

  EXPECT_EQ(run_write(cluster, elected), "OK");
  EXPECT_EQ(elected.get_services().log.get_recovery_epoch(), RecoveryEpoch{});
}

// A minority of another shard may have missed the tombstone of `slotkv shard recreate`.
TEST_F(MembershipCheckTest, RestartOfAllMembersNeedsAMajorityOfAnotherShard) {
  cut_off_from_shard(*foreign_machines[0]);
  cut_off_from_shard(*foreign_machines[1]);
  restart_processes(members);
  Machine& elected = elect_primary(world, members);
  EXPECT_THAT(run_write(cluster, elected), StartsWith("-CLUSTERDOWN"));
  EXPECT_THAT(describe_unavailability(elected), HasSubstr("a majority of another shard"));

  network.restore_all_links();
  EXPECT_EQ(run_write(cluster, elected), "OK");
}

TEST_F(MembershipCheckTest, ShardAndOneThatItHasFencedAreNoWitnessesForEachOther) {
  const std::string foreign_id =
      format_identifier(foreign_machines[0]->get_services().log.get_shard_id());
  ASSERT_EQ(client.run_command({"CLUSTER", "FENCESHARD", foreign_id}), "OK");
  restart_processes(members);
  restart_processes(foreign_machines);
  Machine& elected = elect_primary(world, members);
  Machine& foreign_primary = elect_primary(world, foreign_machines);
  EXPECT_THAT(describe_unavailability(elected), HasSubstr("a majority of another shard"));

  BlockingClient admin = cluster.connect_to(elected);
  ASSERT_EQ(admin.run_command({"CLUSTER", "RECOVER"}), "OK");
  world.run_for(1s);
  EXPECT_THAT(describe_unavailability(foreign_primary), HasSubstr("a majority of another shard"));

  ASSERT_EQ(admin.run_command({"CLUSTER", "UNFENCESHARD", foreign_id}), "OK");
  world.run_for(1s);
  EXPECT_EQ(describe_unavailability(foreign_primary), "");
}

TEST_F(MembershipCheckTest, FenceNeedsTheIdOfAnotherShard) {
  for (const std::string& id :
       {std::string("x"), format_identifier(primary.get_services().log.get_shard_id())}) {
    EXPECT_THAT(client.run_command({"CLUSTER", "FENCESHARD", id}),
                HasSubstr("is not the ID of another shard"));
  }
}

TEST_F(MembershipCheckTest, NodesThatMayBeDiscardedAreNoWitnesses) {
  foreign_machines[0]->kill_process();
  restart_processes({foreign_machines[1], foreign_machines[2]});
  restart_processes(members);
  Machine& elected = elect_primary(world, members);
  EXPECT_THAT(run_write(cluster, elected), StartsWith("-CLUSTERDOWN"));

  foreign_machines[0]->start_process();
  EXPECT_EQ(run_write(cluster, elect_primary(world, members)), "OK");
}

TEST_F(MembershipCheckTest, MemberWithAnEmptyDiskConfirmsNobody) {
  std::ranges::for_each(foreign_machines, &Machine::kill_process);
  replica.kill_process();
  replica.get_disk() = MemoryFileSystem(/*random_seed=*/1);
  restart_processes(members);
  Machine& elected = elect_primary(world, members);
  EXPECT_FALSE(replica.is_serving());
  EXPECT_THAT(run_write(cluster, elected), StartsWith("-CLUSTERDOWN"));
}

}  // namespace
}  // namespace slotkv::simulation
