#include "storage/keyspace.h"
#include "unit/node/paused_handoff.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class HealthMonitorTest : public ShardTest {
 protected:
  static std::vector<std::string> list_problems(const Machine& machine) {
    std::vector<std::string> problems;
    std::ranges::transform(machine.get_services().shard.list_health_problems(),
                           std::back_inserter(problems), &HealthProblem::description);
    return problems;
  }
  void write_and_wait(Duration duration) {
    ASSERT_EQ(client.run_command({"SET", key, "value"}), "OK");
    world.run_for(duration);
  }
  void expect_no_problems() {
    for (const Machine* machine : {&primary, &replica, &other_replica, &foreign_primary}) {
      EXPECT_THAT(list_problems(*machine), IsEmpty()) << machine->get_name();
    }
  }
};

TEST_F(HealthMonitorTest, ReportsFailingLogWritesAndTheResultingLag) {
  replica.get_disk().get_faults().error_probability = 1;
  write_and_wait(100ms);
  EXPECT_THAT(list_problems(replica), ElementsAre(StartsWith("log writes fail: ")));
  world.run_for(8s);
  EXPECT_THAT(list_problems(primary), ElementsAre(HasSubstr(replica.get_name() + ":7000 lags")));

  replica.get_disk().get_faults() = {};
  world.run_for(1s);
  expect_no_problems();
}

TEST_F(HealthMonitorTest, ReportsRepeatedStallsBetweenThemToo) {
  replica.stall_disk(1500ms);
  write_and_wait(1300ms);
  EXPECT_THAT(list_problems(replica), ElementsAre(HasSubstr("has stalled")));
  write_and_wait(500ms);
  expect_no_problems();

  replica.stall_disk(1500ms);
  write_and_wait(2s);
  EXPECT_THAT(list_problems(replica), ElementsAre(HasSubstr("stall repeatedly")));
  write_and_wait(5s);
  expect_no_problems();
}

TEST_F(HealthMonitorTest, ReportsFailingCheckpointsUntilOneSucceeds) {
  write_and_wait(100ms);
  replica.get_disk().get_faults().is_full = true;
  replica_client.run_command({"BGSAVE"});
  world.run_for(500ms);
  EXPECT_THAT(list_problems(replica), ElementsAre(StartsWith("checkpoint writes fail: ")));

  replica.get_disk().get_faults() = {};
  world.run_for(3s);
  expect_no_problems();
}

TEST_F(HealthMonitorTest, PrimaryThatMakesAllWritesWaitIsNotReady) {
  const ShardControl& control = primary.get_services().shard;
  BlockingClient backup_client = cluster.connect_to(primary);
  const std::string stream_id = backup_client.run_command({"BACKUP", "BEGIN", "FOLLOW"});
  do {
    backup_client.send_command({"BACKUP", "READ"});
  } while (backup_client.receive_reply().elements.at(1).is_null());
  const auto pause_writes = [&](int half_second_count) {
    for (; half_second_count > 0; --half_second_count) {
      ASSERT_EQ(backup_client.run_command({"BACKUP", "PAUSE", stream_id, "1000"}), "OK");
      world.run_for(500ms);
    }
  };

  pause_writes(4);
  client.send_command({"SET", key, "value"});
  EXPECT_EQ(control.describe_unavailability(), "");
  pause_writes(3);
  ASSERT_FALSE(client.has_reply());
  EXPECT_THAT(control.describe_unavailability(), StartsWith("writes have waited for 3 s"));

  EXPECT_EQ(client.receive_text(), "OK");
  EXPECT_EQ(control.describe_unavailability(), "");
}

TEST_F(HealthMonitorTest, ReportsOnlyTheWrongClock) {
  for (Machine* machine : {&primary, &replica}) {
    machine->set_wall_clock_error(-1h);
    write_and_wait(1s);
    EXPECT_THAT(list_problems(*machine), ElementsAre(HasSubstr("ms behind the shard's time")));
    EXPECT_THAT(list_problems(other_replica), IsEmpty());
    machine->set_wall_clock_error({});
    write_and_wait(1s);
    expect_no_problems();
  }
}

TEST_F(HealthMonitorTest, ReportsBothSidesOfAStalledHandoff) {
  pause_at_handoff(cluster, Slot{1}, primary, foreign_primary);
  world.run_for(6s);
  const auto has_job = ElementsAre(HasSubstr("slots 1 "));
  EXPECT_THAT(list_problems(primary), has_job);
  EXPECT_THAT(list_problems(foreign_primary), has_job);

  ASSERT_EQ(client.run_command({"CLUSTER", "SETSLOT", "1", "STABLE"}), "OK");
  world.run_for(1s);
  expect_no_problems();
}

TEST_F(HealthMonitorTest, ReportsAHandoffWhoseTargetHasStopped) {
  write_and_wait(100ms);
  ASSERT_EQ(client.run_command({"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                                format_node_id(foreign_primary)}),
            "OK");
  const auto is_handed_off = [&] {
    expect_no_problems();
    return primary.get_services().keyspace.get_slot_state(Slot{1}) == SlotState::kAbsent;
  };
  ASSERT_TRUE(world.run_until(is_handed_off, 1s));
  std::ranges::for_each(cluster.get_shards()[1].machines, &Machine::kill_process);

  world.run_for(6s);
  EXPECT_THAT(list_problems(primary), ElementsAre(HasSubstr("waits for the target")));
}

}  // namespace
}  // namespace slotkv::simulation
