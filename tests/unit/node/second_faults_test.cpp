// A member is down, and another one of its shard resets.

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
  std::vector<Machine*> list_witnesses() {
    std::vector<Machine*> machines;
    if (const Suspension* suspension = primary.get_services().log.find_suspension()) {
      for (const SuspensionWitness& witness : suspension->witnesses) {
        machines.push_back(&cluster.get_machine_at(witness.endpoint.host));
      }
    }
    return machines;
  }
  // Returns null unless there is exactly one.
  Machine* find_witness() {
    const std::vector<Machine*> machines = list_witnesses();
    return machines.size() == 1 ? machines.front() : nullptr;
  }
  std::vector<Machine*> list_zone_machines(const Machine& machine) {
    std::vector<Machine*> machines;
    for (const Shard& zone_shard : cluster.get_shards()) {
      machines.push_back(zone_shard.machines[get_zone_index(machine)]);
    }
    return machines;
  }
  void isolate_zone(const Machine& machine) {
    for (Machine* zone_machine : list_zone_machines(machine)) {
      network.isolate_machine(*zone_machine);
    }
  }
  // Expects one witness in the zone of `first`, and one in that of `second`.
  void expect_witness_zones(const Machine& first, const Machine& second) {
    std::multiset<size_t> zone_indexes;
    for (const Machine* witness : list_witnesses()) {
      zone_indexes.insert(get_zone_index(*witness));
    }
    EXPECT_EQ(zone_indexes, (std::multiset{get_zone_index(first), get_zone_index(second)}));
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

TEST_F(SecondFaultsTest, PrimaryReplacesAWitnessOnTheHostOfANewVoter) {
  other_replica.lose_power();
  world.run_for(1s);
  Machine* witness = find_witness();
  ASSERT_NE(witness, nullptr);
  Machine& new_machine = *shard.machines[3];
  new_machine.get_settings().profile.host_id = witness->get_name();
  new_machine.start_process();
  ASSERT_EQ(client.run_command(append_identity(
                {"CLUSTER", "REPLACEMEMBER", format_node_id(replica)}, new_machine)),
            "OK");

  EXPECT_FALSE(world.run_until([&] { return find_witness() == nullptr; }, 2s, 100us));
  EXPECT_NE(find_witness(), witness);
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

TEST_F(SecondFaultsTest, ShardServesAfterAZoneReturnsWhileEitherOtherZoneIsDown) {
  assign_zones();
  write_value("sold");
  for (const Machine* second : {&replica, &primary}) {
    ASSERT_EQ(Cluster::find_primary(shard), &primary);
    isolate_zone(other_replica);
    world.run_for(3s);
    expect_witness_zones(primary, replica);
    network.restore_all_links();
    isolate_zone(*second);
    world.run_for(2s);

    Machine* successor = Cluster::find_primary(shard);
    ASSERT_NE(successor, nullptr);
    EXPECT_EQ(cluster.connect_to(*successor).run_command({"GET", key}), "sold");
    network.restore_all_links();
    world.run_for(3s);
  }
}

TEST_F(SecondFaultsTest, ShardServesWhileZonesRestartInTurnWithoutAPause) {
  assign_zones();
  write_value("sold");
  const std::array machines{&other_replica, &replica, &primary};
  std::ranges::for_each(list_zone_machines(*machines[0]), &Machine::kill_process);
  for (size_t step = 0; step < 6; ++step) {
    SCOPED_TRACE(step);
    world.run_for(1s);
    Machine& returning = *machines[step % 3];
    std::ranges::for_each(list_zone_machines(*machines[(step + 1) % 3]), &Machine::kill_process);
    for (Machine* machine : list_zone_machines(returning)) {
      if (machine != &returning) {
        machine->start_process();
      }
    }
    ASSERT_NO_FATAL_FAILURE(expect_service_after_start(returning, "sold"));
  }
}

TEST_F(SecondFaultsTest, MembersResetInTurnBesideALostZone) {
  assign_zones();
  isolate_zone(other_replica);
  for (Machine* machine : {&replica, &primary}) {
    world.run_for(2s);
    ASSERT_NO_FATAL_FAILURE(reset_and_expect_service(*machine));
  }
}

TEST_F(SecondFaultsTest, PrimaryAddsASecondWitnessOnceItsZoneReplies) {
  assign_zones();
  isolate_zone(other_replica);
  network.isolate_machine(*list_zone_machines(replica).back());
  world.run_for(2s);
  ASSERT_NE(find_witness(), nullptr);
  network.restore_all_links();
  isolate_zone(other_replica);
  world.run_for(2s);
  expect_witness_zones(primary, replica);

  const LogPosition suspension_id = primary.get_services().log.find_suspension()->id;
  world.run_for(5s);
  EXPECT_EQ(primary.get_services().log.find_suspension()->id, suspension_id);
}

TEST_F(SecondFaultsTest, ShardServesAfterThePrimarysZoneLosesItsLinksOneAfterTheOther) {
  assign_zones();
  write_value("sold");
  for (const auto& [first, second] :
       {std::pair(&replica, &other_replica), {&other_replica, &replica}}) {
    cut_links_between_zones(primary, *first);
    world.run_for(1s);
    expect_witness_zones(primary, *second);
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
