// Two voters of a shard fail two seconds apart, and one of them returns.

#include <gtest/gtest-spi.h>

#include "unit/node/shard_fixture.h"
#include "unit/node/write_probe.h"

namespace slotkv::simulation {
namespace {

constexpr Duration kMaxOutage = 2s;
constexpr Duration kFaultInterval = 2s;

enum class Fault : uint8_t { kPowerLoss, kLostDisk, kStalledDisk, kFailedDisk };
constexpr std::array kFaultNames{"PowerLoss", "LostDisk", "StalledDisk", "FailedDisk"};
enum class PrimaryFault : uint8_t { kNone, kFirst, kSecond };
constexpr std::array kPrimaryFaultNames{"OnReplicas", "FirstOnPrimary", "SecondOnPrimary"};

// The two faults, which of them hits the primary, whether the first voter returns, and after what
// time since the second fault.
using FaultPair = std::tuple<Fault, Fault, PrimaryFault, bool, Duration>;

void inject_fault(Machine& machine, Fault fault, Duration duration) {
  if (fault == Fault::kStalledDisk) {
    machine.stall_disk(duration);
  } else if (fault == Fault::kFailedDisk) {
    machine.get_disk().get_faults().error_probability = 1;
  } else {
    machine.lose_power();
  }
  if (fault == Fault::kLostDisk) {
    machine.get_disk() = MemoryFileSystem(/*random_seed=*/1);
  }
}

class FaultPairTest : public ShardTest, public testing::WithParamInterface<FaultPair> {
 protected:
  void run_writes(Duration duration) {
    for (const Duration end = world.get_elapsed() + duration; world.get_elapsed() < end;) {
      wait_for_write(cluster, shard, end - world.get_elapsed());
      world.run_for(std::min<Duration>(20ms, end - world.get_elapsed()));
    }
  }
};

TEST_P(FaultPairTest, WritesResumeAfterEitherVoterReturns) {
  const auto [first_fault, second_fault, primary_fault, is_first_returning, delay] = GetParam();
  ASSERT_EQ(client.run_command({"SET", key, "sold"}), "OK");
  Machine& first = primary_fault == PrimaryFault::kFirst ? primary : other_replica;
  inject_fault(first, first_fault, is_first_returning ? kFaultInterval + delay : 3600s);
  run_writes(kFaultInterval);

  Machine* leader = Cluster::find_primary(shard);
  ASSERT_NE(leader, nullptr);
  Machine* second = leader;
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    if (primary_fault != PrimaryFault::kSecond && machine != &first && machine != leader) {
      second = machine;
    }
  }
  inject_fault(*second, second_fault, is_first_returning ? 3600s : delay);
  run_writes(delay);

  Machine& returning = is_first_returning ? first : *second;
  returning.get_disk().get_faults() = {};
  returning.start_process();
  ASSERT_TRUE(wait_for_write(cluster, shard, kMaxOutage));
  world.run_for(1s);
  ASSERT_NE(Cluster::find_primary(shard), nullptr);
  EXPECT_EQ(cluster.connect_to(*Cluster::find_primary(shard)).run_command({"GET", key}), "sold");
}

std::string format_fault_pair(const testing::TestParamInfo<FaultPair>& info) {
  const auto [first_fault, second_fault, primary_fault, is_first_returning, delay] = info.param;
  return format_text("{}_{}_{}_{}ReturnsAfter{}ms", kFaultNames[static_cast<size_t>(first_fault)],
                     kFaultNames[static_cast<size_t>(second_fault)],
                     kPrimaryFaultNames[static_cast<size_t>(primary_fault)],
                     is_first_returning ? "First" : "Second", delay / 1ms);
}

const auto kFaults =
    testing::Values(Fault::kPowerLoss, Fault::kLostDisk, Fault::kStalledDisk, Fault::kFailedDisk);

INSTANTIATE_TEST_SUITE_P(All, FaultPairTest,
                         testing::Combine(kFaults, kFaults,
                                          testing::Values(PrimaryFault::kNone, PrimaryFault::kFirst,
                                                          PrimaryFault::kSecond),
                                          testing::Bool(), testing::Values(1ms, 4s)),
                         format_fault_pair);

class SlowDisksTest : public ShardTest {
 protected:
  void SetUp() override {
    for (Machine* machine : {&primary, &replica, &other_replica}) {
      machine->set_extra_disk_latency(250ms);
    }
    ASSERT_FALSE(write_until_suspended(3s));
  }

  bool write_until_suspended(Duration timeout) {
    const ReplicatedLog& log = primary.get_services().log;
    for (const Duration end = world.get_elapsed() + timeout; world.get_elapsed() < end;) {
      client.send_command({"SET", key, "sold"});
      if (world.run_until([&] { return log.find_suspension() != nullptr; }, 100ms)) {
        return true;
      }
    }
    return false;
  }
};

// An expected failure: see README.md#known-issues. A log write waits that long for the syncs of a
// checkpoint.
TEST_F(SlowDisksTest, StallOfSeveralSyncsSuspendsNoVoter) {
  other_replica.stall_disk(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(write_until_suspended(6s)), "write_until_suspended");
}

TEST_F(SlowDisksTest, PermanentStallSuspendsTheVoter) {
  other_replica.stall_disk(3600s);
  EXPECT_TRUE(write_until_suspended(3s));
}

// The first fault, and whether the second one hits the primary.
using SlowFaultPair = std::tuple<Fault, bool>;

class SlowFaultPairTest : public ShardTest, public testing::WithParamInterface<SlowFaultPair> {
 protected:
  void run_writes(Duration duration) {
    for (const Duration end = world.get_elapsed() + duration; world.get_elapsed() < end;) {
      client.send_command({"SET", key, "sold"});
      world.run_for(20ms);
    }
  }
};

TEST_P(SlowFaultPairTest, WritesResumeAfterARebootBesideAFailedDisk) {
  const auto [fault, is_primary_rebooted] = GetParam();
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    machine->set_extra_disk_latency(fault == Fault::kStalledDisk ? 100ms : 200ms);
  }
  run_writes(5s);
  inject_fault(other_replica, fault, 3600s);
  run_writes(kFaultInterval);

  Machine& rebooted = is_primary_rebooted ? primary : replica;
  rebooted.lose_power();
  rebooted.start_process();
  EXPECT_TRUE(wait_for_write(cluster, shard, 25s));
}

INSTANTIATE_TEST_SUITE_P(All, SlowFaultPairTest,
                         testing::Combine(testing::Values(Fault::kStalledDisk, Fault::kFailedDisk),
                                          testing::Bool()));

// The index of the faulty machine, and whether its disk stalls instead of failing.
using DirectoryFault = std::tuple<size_t, bool>;

class IdleShardTest : public ShardTest, public testing::WithParamInterface<DirectoryFault> {};

TEST_P(IdleShardTest, WritesResumeAfterAResetBesideAFailedDisk) {
  const auto [faulty_index, is_stalled] = GetParam();
  world.run_for(20s);
  if (is_stalled) {
    shard.machines[faulty_index]->stall_disk(3600s);
  } else {
    shard.machines[faulty_index]->get_disk().get_faults().error_probability = 1;
  }
  world.run_for(12s);

  replica.lose_power();
  replica.start_process();

  EXPECT_TRUE(wait_for_write(cluster, shard, kMaxOutage));
}

INSTANTIATE_TEST_SUITE_P(All, IdleShardTest,
                         testing::Combine(testing::Values(0, 2), testing::Bool()));

// The parameter is whether the disk stalls instead of failing.
class IdleShardZonesTest : public ShardTest, public testing::WithParamInterface<bool> {};

// Only a log write shows that the voter cannot acknowledge, and so permits these witnesses.
TEST_P(IdleShardZonesTest, WritesResumeAfterAResetWithAllWitnessCandidatesInAReplicaZone) {
  for (Machine& machine : cluster.get_machines()) {
    if (machine.is_running()) {
      machine.get_services().settings.profile.zone = &machine == &primary         ? "primary"
                                                     : &machine == &other_replica ? "faulty"
                                                                                  : "replica";
    }
  }
  world.run_for(20s);
  if (GetParam()) {
    other_replica.stall_disk(3600s);
  } else {
    other_replica.get_disk().get_faults().error_probability = 1;
  }
  world.run_for(12s);

  replica.lose_power();
  replica.start_process();

  EXPECT_TRUE(wait_for_write(cluster, shard, kMaxOutage));
}

INSTANTIATE_TEST_SUITE_P(All, IdleShardZonesTest, testing::Bool());

// The server's log has its own directory, and still works.
class StalledDirectoryTest : public testing::Test {
 protected:
  void stall_directory(Machine& machine) {
    for (const DiskTaskKind kind :
         {DiskTaskKind::kState, DiskTaskKind::kCheckpoint, DiskTaskKind::kExport}) {
      machine.get_host().stall_disk_tasks(kind, 3600s);
    }
    for (int second = 0; second < 12; ++second) {
      ASSERT_TRUE(wait_for_write(cluster, shard, kMaxOutage));
      cluster.get_world().run_for(1s);
    }
  }
  // Returns the machines of that zone.
  std::vector<Machine*> assign_candidates_to_replica_zone() {
    std::vector<Machine*> zone_machines;
    for (Machine& machine : cluster.get_machines()) {
      if (machine.is_running()) {
        NodeProfile& profile = machine.get_services().settings.profile;
        // Host 1 has a replica, and host 3 has the only node outside the shard's hosts.
        profile.zone = profile.host_id == "3" ? "1" : profile.host_id;
        if (profile.zone == "1") {
          zone_machines.push_back(&machine);
        }
      }
    }
    cluster.get_world().run_for(2s);
    return zone_machines;
  }
  // A write that precedes the probes of `machine` would prove nothing.
  void reset_and_expect_write(Machine& machine) {
    machine.lose_power();
    machine.start_process();
    cluster.get_world().run_for(kMaxOutage / 4);
    EXPECT_TRUE(wait_for_write(cluster, shard, kMaxOutage * 3 / 4));
  }

  Cluster cluster{{.shard_count = 2, .shared_host_count = 6}};
  const Shard& shard = cluster.get_shards()[0];
};

TEST_F(StalledDirectoryTest, PrimaryResetsBesideAStalledReplica) {
  ASSERT_NO_FATAL_FAILURE(stall_directory(*shard.machines[2]));
  reset_and_expect_write(*Cluster::find_primary(shard));
}

TEST_F(StalledDirectoryTest, ReplicaResetsBesideAStalledPrimary) {
  ASSERT_NO_FATAL_FAILURE(stall_directory(*shard.machines[0]));
  reset_and_expect_write(*shard.machines[1]);
}

TEST_F(StalledDirectoryTest, StalledReplicaAcknowledgesAfterTheOtherHasDied) {
  ASSERT_NO_FATAL_FAILURE(stall_directory(*shard.machines[2]));
  shard.machines[1]->lose_power();
  EXPECT_TRUE(wait_for_write(cluster, shard, kMaxOutage));
}

TEST_F(StalledDirectoryTest, SlowReplicaDoesNotDelayCommits) {
  constexpr Duration kDelay = 90ms;
  constexpr int kWriteCount = 100;
  ASSERT_NO_FATAL_FAILURE(stall_directory(*shard.machines[2]));
  cluster.get_network().set_extra_delay(*shard.machines[1], {.input = kDelay});
  BlockingClient client = cluster.connect_to(*Cluster::find_primary(shard));
  const Duration start_time = cluster.get_world().get_elapsed();

  for (int count = 0; count < kWriteCount; ++count) {
    ASSERT_EQ(client.run_command({"SET", get_hash_tag(make_slot(1)), "sold"}), "OK");
  }

  EXPECT_LT(cluster.get_world().get_elapsed() - start_time, kWriteCount * kDelay / 4);
}

TEST_F(StalledDirectoryTest, WritesContinueAfterTheLossOfAZoneWithAllWitnessCandidates) {
  const std::vector<Machine*> zone_machines = assign_candidates_to_replica_zone();
  ASSERT_EQ(zone_machines.size(), 3);
  ASSERT_NO_FATAL_FAILURE(stall_directory(*shard.machines[2]));

  std::ranges::for_each(zone_machines, &Machine::lose_power);

  EXPECT_TRUE(wait_for_write(cluster, shard, kMaxOutage));
}

// An expected failure: see README.md#known-issues.
TEST_F(StalledDirectoryTest, PrimaryResetsWithAllWitnessCandidatesInAReplicaZone) {
  assign_candidates_to_replica_zone();
  ASSERT_NO_FATAL_FAILURE(stall_directory(*shard.machines[2]));

  EXPECT_NONFATAL_FAILURE(reset_and_expect_write(*shard.machines[0]), "wait_for_write");
}

// An expected failure: see README.md#known-issues.
TEST_F(StalledDirectoryTest, PrimaryResetsAfterTheOtherReplicaHasDelayedCommits) {
  ASSERT_NO_FATAL_FAILURE(stall_directory(*shard.machines[2]));
  Machine& primary = *shard.machines[0];
  const ReplicatedLog& log = primary.get_services().log;
  ASSERT_NE(log.find_suspension(), nullptr);
  cluster.get_network().set_extra_delay(*shard.machines[1], {.input = 90ms});
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(wait_for_write(cluster, shard, kMaxOutage));
  }
  cluster.get_network().set_extra_delay(*shard.machines[1], {});
  cluster.get_world().run_for(1s);

  EXPECT_NONFATAL_FAILURE(reset_and_expect_write(primary), "wait_for_write");
}

// The parameter is the index of the machine whose disk stalls.
class SnapshotRecipientTest : public ShardTest, public testing::WithParamInterface<size_t> {
 protected:
  SnapshotRecipientTest() : ShardTest(make_settings()) {}

  static NodeSettings make_settings() {
    NodeSettings settings;
    settings.replication.max_backlog_bytes = kKiB;
    return settings;
  }
};

// The snapshot includes a write that can commit only on its recipient.
TEST_P(SnapshotRecipientTest, WritesResumeBesideAStalledDisk) {
  other_replica.kill_process();
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(client.run_command({"SET", key, std::string(100, 'x')}), "OK");
  }
  shard.machines[GetParam()]->stall_disk(3600s);
  client.send_command({"SET", key, "sold"});
  other_replica.start_process();
  EXPECT_TRUE(wait_for_write(cluster, shard, kMaxOutage));
}

INSTANTIATE_TEST_SUITE_P(All, SnapshotRecipientTest, testing::Values(0, 1));

// `replica` answers heartbeats, but gets no large entry and no snapshot. The parameter is whether a
// member that misses a few entries needs a snapshot.
class LaggingVoterTest : public ShardTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kLargeValueBytes = 4 * kKiB;

  LaggingVoterTest() : ShardTest(make_settings()) {}

  static NodeSettings make_settings() {
    NodeSettings settings;
    settings.replication.max_backlog_bytes = GetParam() ? kKiB : kMiB;
    return settings;
  }

  void SetUp() override {
    network.set_message_filter(
        [&](const Endpoint& recipient, PeerChannel channel, std::string& message) {
          return recipient.host != replica.get_name() || channel == PeerChannel::kGossip ||
                 (channel != PeerChannel::kSnapshot && message.size() < kLargeValueBytes);
        });
  }

  const Command large_write{"SET", key, std::string(kLargeValueBytes, 'x')};
};

TEST_P(LaggingVoterTest, NoSuspensionRequiresIt) {
  ASSERT_EQ(client.run_command(large_write), "OK");
  other_replica.pause_process(1s);
  EXPECT_FALSE(world.run_until(
      [&] { return !primary.get_services().log.list_survivor_proposals().empty(); }, 1s));
  EXPECT_TRUE(wait_for_write(cluster, shard, kMaxOutage));
}

TEST_P(LaggingVoterTest, WritesResumeWhenTheSuspendedVoterReturns) {
  other_replica.pause_process(3s);
  world.run_for(2900ms);
  ASSERT_NE(primary.get_services().log.find_suspension(), nullptr);
  client.send_command(large_write);
  world.run_for(100ms);
  // A snapshot includes the uncommitted write, and completes only after the stalled term has ended.
  EXPECT_TRUE(wait_for_write(cluster, shard, GetParam() ? kMaxOutage + 3s : kMaxOutage));
}

INSTANTIATE_TEST_SUITE_P(All, LaggingVoterTest, testing::Bool());

// The indexes of the replaced voter and of the machine that resets, and the number of log entries
// that the primary has appended for the replacement by then.
using ResetPoint = std::tuple<size_t, size_t, uint64_t>;

class ReplacementBesideDeadVoterTest : public ShardTest,
                                       public testing::WithParamInterface<ResetPoint> {};

TEST_P(ReplacementBesideDeadVoterTest, WritesResumeAfterAReset) {
  const auto [old_index, reset_index, entry_count] = GetParam();
  Machine& new_machine = *shard.machines[3];
  new_machine.start_process();
  other_replica.lose_power();
  world.run_for(2500ms);
  ASSERT_EQ(client.run_command({"SET", key, "sold"}), "OK");
  const ReplicatedLog& log = primary.get_services().log;
  ASSERT_NE(log.find_suspension(), nullptr);
  const LogIndex reset_log_index = log.get_last_position().index + entry_count;
  client.send_command(append_identity(
      {"CLUSTER", "REPLACEMEMBER", format_node_id(*shard.machines[old_index])}, new_machine));
  world.run_until([&] { return log.get_last_position().index >= reset_log_index; }, 2s, 100us);
  world.run_for(world.draw_duration(0us, 2ms));

  shard.machines[reset_index]->lose_power();
  shard.machines[reset_index]->start_process();

  ASSERT_TRUE(wait_for_write(cluster, shard, kMaxOutage));
  world.run_for(3s);
  Machine* leader = Cluster::find_primary(shard);
  ASSERT_NE(leader, nullptr);
  EXPECT_EQ(cluster.connect_to(*leader).run_command({"GET", key}), "sold");
}

INSTANTIATE_TEST_SUITE_P(All, ReplacementBesideDeadVoterTest,
                         testing::Combine(testing::Values(0, 1), testing::Values(0, 1, 3),
                                          testing::Range<uint64_t>(1, 13)));

}  // namespace
}  // namespace slotkv::simulation
