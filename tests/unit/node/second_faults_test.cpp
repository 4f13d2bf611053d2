// A member is down, and another one of its shard resets.

#include <gtest/gtest-spi.h>

#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

class SecondFaultsTest : public ShardTest {
 protected:
  void write_value(const std::string& value) {
    ASSERT_EQ(cluster.connect_to(*Cluster::find_primary(shard)).run_command({"SET", key, value}),
              "OK");
  }
  // Starts `machine`, and requires that it and a primary serve `expected_value` within 2 s.
  void expect_service_after_start(Machine& machine, std::string_view expected_value) {
    machine.start_process();
    ASSERT_TRUE(world.run_until(
        [&] {
          const Machine* leader = Cluster::find_primary(shard);
          return leader != nullptr && !leader->get_services().is_membership_check_pending &&
                 machine.is_serving();
        },
        2s))
        << machine.get_services().shard.describe_unavailability();
    EXPECT_EQ(cluster.connect_to(*Cluster::find_primary(shard)).run_command({"GET", key}),
              expected_value);
  }
  void reset_and_expect_service(Machine& machine) {
    const std::string value = std::to_string(world.get_elapsed().count());
    const MemoryFileSystem old_disk = machine.get_disk();
    write_value(value);
    machine.lose_power();
    machine.get_disk() = old_disk;
    world.run_for(3s);
    expect_service_after_start(machine, value);
  }
  // Calls `update(profile, machine)` for each running machine, and waits for the gossip.
  template <typename Update>
  void update_profiles(const Update& update) {
    for (Machine& machine : cluster.get_machines()) {
      if (machine.is_running()) {
        update(machine.get_settings().profile, machine);
        update(machine.get_services().settings.profile, machine);
      }
    }
    world.run_for(2s);
  }
  // The founders at one index of both shards form a zone.
  static size_t get_zone_index(const Machine& machine) { return machine.get_index() % 4; }
  void assign_zones() {
    update_profiles([](NodeProfile& profile, const Machine& machine) {
      profile.zone = format_text("zone{}", get_zone_index(machine));
    });
  }
  void cut_links_between_zones(const Machine& first, const Machine& second) {
    for (const Shard& first_shard : cluster.get_shards()) {
      for (const Shard& second_shard : cluster.get_shards()) {
        const Machine& source = *first_shard.machines[get_zone_index(first)];
        const Machine& target = *second_shard.machines[get_zone_index(second)];
        network.cut_link(source, target);
        network.cut_link(target, source);
      }
    }
  }
  Machine* find_witness() {
    const Suspension* suspension = primary.get_services().log.find_suspension();
    return suspension != nullptr && suspension->witness
               ? &cluster.get_machine_at(suspension->witness->endpoint.host)
               : nullptr;
  }
};

TEST_F(SecondFaultsTest, MembersResetInTurnBesideADeadOne) {
  other_replica.lose_power();
  for (Machine* machine : {&replica, &primary, &primary, &replica}) {
    world.run_for(1s);
    ASSERT_NO_FATAL_FAILURE(reset_and_expect_service(*machine));
  }
}

TEST_F(SecondFaultsTest, MemberDiesDuringTheResetOfAnother) {
  replica.lose_power();
  world.run_for(1s);
  write_value("sold");
  primary.lose_power();
  world.run_for(3s);
  expect_service_after_start(replica, "sold");
}

TEST_F(SecondFaultsTest, PrimaryReplacesAWitnessThatRestartsOrDies) {
  other_replica.lose_power();
  world.run_for(1s);
  Machine* witness = find_witness();
  ASSERT_NE(witness, nullptr);
  witness->kill_process();
  witness->start_process();
  world.run_for(1s);
  witness = find_witness();
  ASSERT_NE(witness, nullptr);
  witness->lose_power();
  world.run_for(2s);
  reset_and_expect_service(replica);
}

TEST_F(SecondFaultsTest, RestartedWitnessNamesNoSurvivor) {
  other_replica.lose_power();
  world.run_for(1s);
  Machine* witness = find_witness();
  ASSERT_NE(witness, nullptr);
  replica.lose_power();
  witness->kill_process();
  witness->start_process();
  replica.start_process();
  EXPECT_FALSE(world.run_until([&] { return replica.is_serving(); }, 10s));
}

TEST_F(SecondFaultsTest, ShardWithoutAFourthHostSuspendsOnlyIfTheSettingAllowsIt) {
  update_profiles([](NodeProfile& profile, const Machine& machine) {
    profile.host_id = format_text("host{}", get_zone_index(machine));
  });
  other_replica.lose_power();
  world.run_for(2s);
  ASSERT_EQ(primary.get_services().log.find_suspension(), nullptr);

  ASSERT_EQ(client.run_command({"CONFIG", "SET", "require-suspension-witness", "no"}), "OK");
  world.run_for(1s);
  reset_and_expect_service(primary);
}

TEST_F(SecondFaultsTest, ShardSuspendsWithoutAWitnessIfNoCandidateAnswersAndTheSettingAllowsIt) {
  ASSERT_EQ(client.run_command({"CONFIG", "SET", "require-suspension-witness", "no"}), "OK");
  for (size_t index = 0; index < Cluster::kFounderCount; ++index) {
    cluster.get_shards()[1].machines[index]->lose_power();
  }
  other_replica.lose_power();
  world.run_for(2s);
  reset_and_expect_service(replica);
}

TEST_F(SecondFaultsTest, WitnessIsInTheZoneOfTheSuspendedVoter) {
  assign_zones();
  for (Machine* machine : {&replica, &other_replica}) {
    machine->lose_power();
    world.run_for(1s);
    ASSERT_NE(find_witness(), nullptr);
    EXPECT_EQ(get_zone_index(*find_witness()), get_zone_index(*machine));
    machine->start_process();
    world.run_for(2s);
  }
}

// An expected failure: see docs/known-issues.md.
TEST_F(SecondFaultsTest, ShardServesAfterAZoneReturnsWhileTheZoneOfTheWitnessIsDown) {
  assign_zones();
  const auto isolate_zone = [&](size_t zone_index) {
    for (const Shard& zone_shard : cluster.get_shards()) {
      network.isolate_machine(*zone_shard.machines[zone_index]);
    }
  };
  isolate_zone(get_zone_index(other_replica));
  world.run_for(3s);
  ASSERT_NE(find_witness(), nullptr);
  const size_t witness_zone_index = get_zone_index(*find_witness());
  network.restore_all_links();
  isolate_zone(witness_zone_index);
  world.run_for(3s);

  const bool has_primary = Cluster::find_primary(shard) != nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_primary), "has_primary");
  network.restore_all_links();
  EXPECT_TRUE(world.run_until([&] { return Cluster::find_primary(shard) != nullptr; }, 3s));
}

TEST_F(SecondFaultsTest, ShardServesAfterThePrimarysZoneLosesItsLinksOneAfterTheOther) {
  assign_zones();
  write_value("sold");
  for (const auto& [first, second] :
       {std::pair(&replica, &other_replica), {&other_replica, &replica}}) {
    cut_links_between_zones(primary, *first);
    world.run_for(1s);
    ASSERT_NE(find_witness(), nullptr);
    EXPECT_EQ(get_zone_index(*find_witness()), get_zone_index(*second));
    cut_links_between_zones(primary, *second);
    world.run_for(2s);
    Machine* successor = Cluster::find_primary(shard);
    ASSERT_NE(successor, nullptr);
    EXPECT_EQ(cluster.connect_to(*successor).run_command({"GET", key}), "sold");
    network.restore_all_links();
    world.run_for(2s);
    std::ignore = cluster.connect_to(primary).run_command({"CLUSTER", "FAILOVER"});
    ASSERT_TRUE(world.run_until([&] { return Cluster::find_primary(shard) == &primary; }, 5s));
  }
}

}  // namespace
}  // namespace slotkv::simulation
