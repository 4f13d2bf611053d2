// If `slotkv cluster check` or `drain` passes, the host may stop, and a healthy cluster passes
// both.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metrics/health_problem.h"
#include "node/monitoring_report.h"
#include "placement/maintenance_rule.h"
#include "simulation/cluster.h"
#include "topology/cluster_map.h"

namespace slotkv::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kMaxOutage = 2s;
constexpr Duration kDetectionTime = 15s;
constexpr Duration kForever = 3600s;

// Two shards, each with one member on each of three shared hosts.
class UsableVoterFixture {
 protected:
  explicit UsableVoterFixture(uint64_t random_seed = 1)
      : cluster({.shard_count = 2, .random_seed = random_seed, .shared_host_count = 3}) {
    world.run_for(1s);
  }

  static std::span<Machine* const> list_founders(const Shard& shard) {
    return std::span(shard.machines).first(Cluster::kFounderCount);
  }
  static std::vector<std::string> list_problems(const Machine& machine) {
    std::vector<std::string> problems;
    std::ranges::transform(machine.get_services().shard.list_health_problems(),
                           std::back_inserter(problems), &HealthProblem::description);
    return problems;
  }
  static bool is_ready(const Machine& machine) {
    return static_cast<bool>(build_monitoring_report(machine.get_services()).readiness);
  }

  // The rule of check_nodes_can_stop. `cluster check` passes only if it holds for every member.
  static bool can_stop(const Machine& stopped_machine, const Shard& shard) {
    const NodeId id = stopped_machine.get_services().log.get_node_id();
    return std::ranges::all_of(list_founders(shard), [&](const Machine* machine) {
      const NodeServices& node = machine->get_services();
      return check_safe_to_stop(*node.cluster_map.find_shard(shard.id), id) &&
             (machine == &stopped_machine || node.shard.describe_unavailability().empty()) &&
             std::ranges::all_of(node.shard.list_health_problems(), [&](const auto& problem) {
               return problem.impaired_ids.empty() ||
                      std::ranges::count(problem.impaired_ids, id) > 0;
             });
    });
  }
  bool can_stop_host(const Host& host) const {
    return std::ranges::all_of(host.get_machines(), [&](const Machine* machine) {
      return can_stop(*machine, cluster.get_shard_of(*machine));
    });
  }

  bool wait_for_write(const Shard& shard, Duration deadline) {
    while (world.get_elapsed() < deadline) {
      if (Machine* primary = Cluster::find_primary(shard)) {
        BlockingClient writer = cluster.connect_to(*primary);
        writer.send_command({"APPEND", get_hash_tag(shard.pinned_slot), "1"});
        if (world.run_until([&] { return writer.has_reply(); }, 300ms) &&
            !writer.receive_text().starts_with('-')) {
          return true;
        }
      }
      world.run_for(10ms);
    }
    return false;
  }
  void run_writes(Duration duration) {
    for (const Duration end = world.get_elapsed() + duration; world.get_elapsed() < end;) {
      for (const Shard& shard : cluster.get_shards()) {
        wait_for_write(shard, world.get_elapsed() + 1ms);
      }
      world.run_for(500ms);
    }
  }
  void expect_writes_without(Host& host) {
    host.get_machines().front()->lose_power();
    const Duration deadline = world.get_elapsed() + kMaxOutage;
    for (const Shard& shard : cluster.get_shards()) {
      EXPECT_TRUE(wait_for_write(shard, deadline));
    }
  }

  static void reboot_with_clock_error(Host& host, Duration error) {
    host.get_machines().front()->lose_power();
    host.get_machines().front()->set_wall_clock_error(error);
    std::ranges::for_each(host.get_machines(), &Machine::start_process);
  }
  // The servers' logs, which have their own directories, still work.
  static void stall_data_directories(Host& host, Duration duration) {
    for (const DiskTaskKind kind :
         {DiskTaskKind::kState, DiskTaskKind::kCheckpoint, DiskTaskKind::kExport}) {
      host.stall_disk_tasks(kind, duration);
    }
  }
  void cut_links(const Host& sender, const Host& recipient) {
    for (const Machine* first : sender.get_machines()) {
      for (const Machine* second : recipient.get_machines()) {
        cluster.get_network().cut_link(*first, *second);
      }
    }
  }

  Cluster cluster;
  World& world = cluster.get_world();
  std::deque<Host>& hosts = cluster.get_hosts();
};

class UsableVoterTest : public UsableVoterFixture, public testing::Test {
 protected:
  void expect_stoppable_members(const std::vector<const Machine*>& expected_machines) {
    for (const Machine* machine : list_founders(shard)) {
      const bool is_impaired = std::ranges::count(expected_machines, machine) > 0;
      EXPECT_EQ(can_stop(*machine, shard), is_impaired) << machine->get_name();
      EXPECT_EQ(is_ready(*machine), !is_impaired) << machine->get_name();
    }
  }
  void expect_no_problems() {
    for (const Machine* machine : list_founders(shard)) {
      EXPECT_THAT(list_problems(*machine), IsEmpty()) << machine->get_name();
    }
  }

  const Shard& shard = cluster.get_shards()[0];
  Machine& primary = *shard.machines[0];
  Machine& replica = *shard.machines[1];
  Machine& other_replica = *shard.machines[2];
};

TEST_F(UsableVoterTest, OnlyTheMemberWithAClockOffsetMayStop) {
  reboot_with_clock_error(replica.get_host(), 200ms);
  world.run_for(3s);
  EXPECT_THAT(list_problems(replica), ElementsAre(HasSubstr("ms ahead of that of member")));
  expect_stoppable_members({&replica});

  replica.set_wall_clock_error({});
  world.run_for(500ms);
  expect_no_problems();
}

TEST_F(UsableVoterTest, OnlyTheMembersWhoseClocksDisagreeMayStop) {
  reboot_with_clock_error(replica.get_host(), 45ms);
  world.run_for(3s);
  reboot_with_clock_error(other_replica.get_host(), -45ms);
  world.run_for(3s);
  expect_stoppable_members({&replica, &other_replica});
}

TEST_F(UsableVoterTest, OnlyTheEndsOfABrokenLinkMayStop) {
  cluster.get_network().cut_link(replica, other_replica);
  world.run_for(8s);
  EXPECT_THAT(list_problems(replica), ElementsAre(HasSubstr("has not answered this node")));
  expect_stoppable_members({&replica, &other_replica});

  cluster.get_network().restore_all_links();
  world.run_for(500ms);
  expect_no_problems();
}

TEST_F(UsableVoterTest, OnlyTheMemberWithAStalledDataDirectoryMayStop) {
  stall_data_directories(replica.get_host(), 2 * kDetectionTime);
  world.run_for(kDetectionTime);
  EXPECT_THAT(list_problems(replica), ElementsAre(HasSubstr("data directory")));
  expect_stoppable_members({&replica});

  world.run_for(kDetectionTime + 500ms);
  expect_no_problems();
}

TEST_F(UsableVoterTest, OnlyTheMemberWithAFailingDataDirectoryMayStop) {
  replica.get_disk().get_faults().error_probability = 1;
  world.run_for(kDetectionTime);
  EXPECT_THAT(list_problems(replica), ElementsAre(HasSubstr("data directory fail")));
  expect_stoppable_members({&replica});

  replica.get_disk().get_faults() = {};
  world.run_for(500ms);
  expect_no_problems();
}

TEST_F(UsableVoterTest, MembersStayReadyBesideAStoppedOne) {
  other_replica.lose_power();
  world.run_for(kDetectionTime);
  EXPECT_TRUE(is_ready(primary) && is_ready(replica));
}

class UsableVoterPropertyTest : public UsableVoterFixture, public testing::TestWithParam<uint64_t> {
 protected:
  UsableVoterPropertyTest() : UsableVoterFixture(GetParam()) {}

  size_t draw_index(size_t count) { return random_() % count; }
  Duration draw_offset(Milliseconds limit) {
    return Milliseconds(draw_index(2 * limit.count() + 1)) - limit;
  }

  // Returns the description of a fault that lasts.
  std::string inject_fault() {
    const size_t index = draw_index(hosts.size());
    const size_t other_index = (index + 1 + draw_index(2)) % hosts.size();
    Host& host = hosts[index];
    const size_t kind = draw_index(8);
    const Duration offset = draw_offset(kind == 0 ? 120ms : 600ms);
    switch (kind) {
      case 0:
      case 1:
        reboot_with_clock_error(host, offset);
        break;
      case 2:
        cut_links(hosts[other_index], host);
        [[fallthrough]];
      case 3:
        cut_links(host, hosts[other_index]);
        break;
      case 4:
        stall_data_directories(host, kForever);
        break;
      case 5:
        host.stall_disk(kForever);
        break;
      case 6:
        host.get_machines().front()->get_disk().get_faults().error_probability = 1;
        break;
      default:
        host.set_disk_capacity(host.count_used_disk_bytes() + 16 * kMiB, /*is_checked=*/false);
    }
    return format_text("kind={} host={} other_host={} offset_ms={}; ", kind, index, other_index,
                       offset / 1ms);
  }

 private:
  Random random_{GetParam()};
};

TEST_P(UsableVoterPropertyTest, HostThatMayStopStopsNoShard) {
  std::string faults;
  for (size_t count = 1 + draw_index(2); count > 0; --count) {
    faults += inject_fault();
    world.run_for(2s);
  }
  // An idle shard does not use its disks.
  draw_index(2) == 0 ? run_writes(kDetectionTime) : world.run_for(kDetectionTime);
  if (!std::ranges::all_of(cluster.get_shards(), [](const Shard& shard) {
        return std::ranges::all_of(list_founders(shard), &Machine::is_listening);
      })) {
    return;
  }
  const size_t first_index = draw_index(hosts.size());
  for (size_t step = 0; step < hosts.size(); ++step) {
    if (const size_t index = (first_index + step) % hosts.size(); can_stop_host(hosts[index])) {
      SCOPED_TRACE(format_text("{}stopped_host={}", faults, index));
      return expect_writes_without(hosts[index]);
    }
  }
}

TEST_P(UsableVoterPropertyTest, LoadedClusterRaisesNoAlarm) {
  NetworkConditions& conditions = cluster.get_network().get_conditions();
  conditions.max_delay = 1ms + Milliseconds(draw_index(40));
  conditions.loss_probability = 0.01;
  for (Host& host : hosts) {
    host.get_machines().front()->set_wall_clock_error(draw_offset(24ms));
    host.set_extra_disk_latency(Milliseconds(draw_index(100)));
  }
  for (int round = 0; round < 20; ++round) {
    hosts[draw_index(hosts.size())].get_machines().front()->pause_process(
        Milliseconds(draw_index(400)));
    run_writes(500ms);
    for (const Shard& shard : cluster.get_shards()) {
      for (const Machine* machine : list_founders(shard)) {
        ASSERT_THAT(list_problems(*machine), IsEmpty()) << machine->get_name();
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsableVoterPropertyTest, testing::Range<uint64_t>(1, 101));

}  // namespace
}  // namespace slotkv::simulation
