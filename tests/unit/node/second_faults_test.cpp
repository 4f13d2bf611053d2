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
  for (Machine& machine : cluster.get_machines()) {
    if (machine.is_running()) {
      for (NodeSettings* settings : {&machine.get_settings(), &machine.get_services().settings}) {
        settings->profile.host_id = format_text("host{}", machine.get_index() % 4);
      }
    }
  }
  world.run_for(2s);
  other_replica.lose_power();
  world.run_for(2s);
  ASSERT_EQ(primary.get_services().log.find_suspension(), nullptr);

  ASSERT_EQ(client.run_command({"CONFIG", "SET", "require-suspension-witness", "no"}), "OK");
  world.run_for(1s);
  reset_and_expect_service(primary);
}

}  // namespace
}  // namespace slotkv::simulation
