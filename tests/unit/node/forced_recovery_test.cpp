#include <gtest/gtest-spi.h>

#include "simulation/recovery_coordinator.h"
#include "topology/cluster_map.h"
#include "topology/gossip_messages.h"
#include "transaction/outcome_messages.h"
#include "transfer/owner_position.h"
#include "transfer/transfer_manager.h"
#include "transfer/transfer_messages.h"
#include "unit/node/paused_handoff.h"
#include "unit/node/shard_fixture.h"
#include "util/serialization.h"

namespace slotkv::simulation {
namespace {

class RecoveredShardTest : public testing::Test {
 protected:
  RecoveredShardTest() : cluster({.shard_count = 3}) {}

  static std::string format_node_id(const Machine& machine) {
    return format_identifier(machine.get_services().log.get_node_id());
  }
  static RecoveryEpoch get_epoch(const Machine& machine) {
    return machine.get_services().log.get_recovery_epoch();
  }

  std::string run_command(Machine& machine, const Command& command) {
    return cluster.connect_to(machine).run_command(command);
  }

  void recover_shard(Machine& survivor) {
    world.run_for(2s);
    ASSERT_EQ(run_command(survivor, {"CLUSTER", "RECOVER"}), "OK");
    world.run_for(5s);
  }

  // `third` stays down.
  void recover_without_loss() {
    ASSERT_EQ(run_command(*Cluster::find_primary(shard), {"SET", key, "sold"}), "OK");
    world.run_for(1s);
    for (Machine* machine : {&first, &second, &third}) {
      machine->lose_power();
    }
    first.start_process();
    second.start_process();
    recover_shard(first);
  }

  static void restart_with_empty_disk(Machine& machine) {
    machine.get_disk() = MemoryFileSystem(/*random_seed=*/1);
    machine.start_process();
  }

  void migrate_slot(const std::string& slot, Machine& source, const Machine& target) {
    ASSERT_EQ(run_command(source, {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot, slot, "NODE",
                                   format_node_id(target)}),
              "OK");
    world.run_for(500ms);
  }

  template <typename Body>
  void drop_transfer_messages() {
    network.set_message_filter([](const Endpoint&, PeerChannel channel, std::string& bytes) {
      return channel != PeerChannel::kTransfer || bytes.starts_with(kOutcomeMessagePrefix) ||
             !std::holds_alternative<Body>(decode_value<TransferMessage>(bytes).value().body);
    });
  }

  void activate_slot_without_third(Slot slot) {
    drop_transfer_messages<DecisionNotice>();
    migrate_slot(std::to_string(slot.value), neighbor, first);
    third.kill_process();
    network.set_message_filter({});
    world.run_for(2s);
  }

  void recover_from_third() {
    for (Machine* machine : {&first, &second}) {
      machine->kill_process();
      restart_with_empty_disk(*machine);
    }
    third.start_process();
    recover_shard(third);
  }

  // Only `first` survives. Its log ends with a handoff of slot 1 that its successor rolled back.
  void abandon_handoff() {
    const std::string target_id = format_node_id(neighbor);
    ASSERT_EQ(run_command(first, {"SET", key, "sold"}), "OK");
    pause_at_handoff(cluster, Slot{1}, first, neighbor);
    network.isolate_machine(first);
    resume_handoffs(first);
    ASSERT_THAT(run_command(first, {"CLUSTER", "SETSLOT", "1", "NODE", target_id}),
                StartsWith("-"));
    ASSERT_EQ(run_command(*Cluster::find_primary(shard), {"CLUSTER", "SETSLOT", "1", "STABLE"}),
              "OK");
    world.run_for(1s);
    for (Machine* machine : {&first, &second, &third}) {
      machine->kill_process();
    }
    network.restore_all_links();
    first.start_process();
  }

  Cluster cluster;
  World& world = cluster.get_world();
  Network& network = cluster.get_network();
  const Shard& shard = cluster.get_shards()[0];
  Machine& first = *shard.machines[0];
  Machine& second = *shard.machines[1];
  Machine& third = *shard.machines[2];
  Machine& neighbor = *cluster.get_shards()[1].machines[0];
  Machine& other_neighbor = *cluster.get_shards()[2].machines[0];
  const std::string key = get_hash_tag(Slot{1});
  RecoveryCoordinator coordinator{cluster};
};

// The parameter is max_unfrozen_seal_count.
class UncommittedTransactionTest : public RecoveredShardTest,
                                   public testing::WithParamInterface<unsigned> {
 protected:
  void start_migration() {
    first.get_services().settings.transfer.max_unfrozen_seal_count = GetParam();
    ASSERT_EQ(run_command(first, {"MSET", key, "free", other_key, "free"}), "OK");
    ASSERT_EQ(run_command(first, {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                                  format_node_id(neighbor)}),
              "OK");
  }

  // Only `first` logs a write to slots 1 and 2. It seals slot 1, and fails after `seal_duration`.
  void check_recovery_drops_write(Duration seal_duration) {
    second.lose_power();
    third.lose_power();
    BlockingClient client = cluster.connect_to(first);
    client.send_command({"MSET", key, "sold", key + "order", "paid", other_key, "sold"});
    const Keyspace& keyspace = first.get_services().keyspace;
    const auto has_sealed_write = [&] {
      return keyspace.get_slot_counters(Slot{1}).key_count == 2 &&
             read_owner_position(keyspace).index ==
                 first.get_services().log.get_last_position().index.value;
    };
    ASSERT_TRUE(world.run_until(has_sealed_write, 100ms));
    world.run_for(seal_duration);

    first.lose_power();
    second.start_process();
    third.start_process();
    recover_shard(second);

    ASSERT_GT(get_epoch(second).value, 0);
    EXPECT_EQ(run_command(*cluster.find_owner(Slot{1}), {"GET", key}), "free");
    EXPECT_EQ(run_command(*cluster.find_owner(Slot{2}), {"GET", other_key}), "free");
  }

  const std::string other_key = get_hash_tag(Slot{2});
};

INSTANTIATE_TEST_SUITE_P(Seals, UncommittedTransactionTest, testing::Values(0, 8));

TEST_P(UncommittedTransactionTest, MigrationCopyKeepsNoPartOfAnUncommittedTransaction) {
  start_migration();
  neighbor.set_extra_disk_latency(10ms);
  ASSERT_TRUE(
      world.run_until([&] { return neighbor.get_services().transfers.has_unfinished_jobs(); }, 1s));

  check_recovery_drops_write(/*seal_duration=*/50ms);
}

// The copier has caught up, so it reads the write in the batch that executes it.
TEST_P(UncommittedTransactionTest, MigrationCopyKeepsNoPartOfAForwardedTransaction) {
  start_migration();
  for (Machine* machine : cluster.get_shard_of(neighbor).machines) {
    machine->set_extra_disk_latency(30ms);
  }
  ASSERT_TRUE(world.run_until(
      [&] { return neighbor.get_services().keyspace.get_memory_usage().staged_bytes > 0; }, 1s));

  check_recovery_drops_write(/*seal_duration=*/100ms);
}

TEST_F(RecoveredShardTest, SurvivorDiscardsTheMembersOfARecoveryThatItHasNotHeardOf) {
  recover_without_loss();
  first.kill_process();
  second.kill_process();
  network.isolate_machine(third);
  third.start_process();

  recover_shard(third);

  network.restore_all_links();
  first.start_process();
  second.start_process();
  world.run_for(5s);
  EXPECT_TRUE(first.get_services().log.find_removal_record());
  EXPECT_TRUE(second.get_services().log.find_removal_record());
}

TEST_F(RecoveredShardTest, EpochExceedsThoseOfSeventeenMissedRecoveries) {
  for (int count = 0; count < 17; ++count) {
    recover_without_loss();
  }
  const RecoveryEpoch missed_epoch = get_epoch(first);
  first.kill_process();
  second.kill_process();
  network.isolate_machine(third);
  third.start_process();

  recover_shard(third);

  EXPECT_GT(get_epoch(third), missed_epoch);
  network.restore_all_links();
  first.start_process();
  world.run_for(5s);
  EXPECT_TRUE(first.get_services().log.find_removal_record());
}

// Expected to fail: docs/guide/guarantees.md excludes the recovery of a discarded node.
TEST_F(RecoveredShardTest, EpochExceedsThatOfARecoveryThatHasDiscardedTheSurvivor) {
  second.kill_process();
  third.kill_process();
  recover_shard(first);
  const RecoveryEpoch missed_epoch = get_epoch(first);
  first.kill_process();
  network.isolate_machine(third);
  third.start_process();

  recover_shard(third);

  EXPECT_NONFATAL_FAILURE(EXPECT_GT(get_epoch(third), missed_epoch), "missed_epoch");
}

TEST_F(RecoveredShardTest, EpochExceedsThatOfTheClusterMap) {
  recover_without_loss();
  const RecoveryEpoch published_epoch = get_epoch(first);
  for (Machine* machine : {&first, &second}) {
    machine->kill_process();
    restart_with_empty_disk(*machine);
  }
  third.start_process();

  recover_shard(third);

  EXPECT_GT(get_epoch(third), published_epoch);
}

TEST_F(RecoveredShardTest, RepeatedDecisionActivatesNoSlotThatHasMovedOn) {
  const Slot slot = cluster.get_initial_slots(1).first;
  const std::string slot_text = std::to_string(slot.value);
  drop_transfer_messages<DecisionNotice>();
  migrate_slot(slot_text, neighbor, first);
  third.kill_process();
  drop_transfer_messages<DecisionConfirmation>();
  world.run_for(1s);
  migrate_slot(slot_text, first, other_neighbor);
  ASSERT_EQ(run_command(other_neighbor, {"SET", get_hash_tag(slot), "sold"}), "OK");
  drop_transfer_messages<DecisionNotice>();
  for (Machine* machine : {&first, &second}) {
    machine->kill_process();
    restart_with_empty_disk(*machine);
  }
  third.start_process();
  recover_shard(third);

  network.set_message_filter({});
  world.run_for(3s);

  EXPECT_THAT(run_command(*Cluster::find_primary(shard), {"SET", get_hash_tag(slot), "resold"}),
              StartsWith("-MOVED"));
}

TEST_F(RecoveredShardTest, TargetThatLostAnActivationKeepsItsPreparedCopy) {
  const Slot slot = cluster.get_initial_slots(1).first;
  ASSERT_EQ(run_command(neighbor, {"SET", get_hash_tag(slot), "sold"}), "OK");
  activate_slot_without_third(slot);

  recover_from_third();

  EXPECT_EQ(run_command(*Cluster::find_primary(shard), {"GET", get_hash_tag(slot)}), "sold");
}

TEST_F(RecoveredShardTest, TargetThatLostAnActivationServesNoSlotThatHasMovedOn) {
  const Slot slot = cluster.get_initial_slots(1).first;
  activate_slot_without_third(slot);
  migrate_slot(std::to_string(slot.value), first, other_neighbor);
  ASSERT_EQ(run_command(other_neighbor, {"SET", get_hash_tag(slot), "sold"}), "OK");

  recover_from_third();

  EXPECT_THAT(run_command(*Cluster::find_primary(shard), {"GET", get_hash_tag(slot)}),
              StartsWith("-MOVED"));
  EXPECT_EQ(run_command(other_neighbor, {"GET", get_hash_tag(slot)}), "sold");
}

TEST_F(RecoveredShardTest, TargetOfARemovedSourceKeepsThePreparedSlotsThatHaveNotMovedOn) {
  const SlotRange slots = cluster.get_initial_slots(1);
  ASSERT_EQ(run_command(neighbor, {"SET", get_hash_tag(slots.first), "sold"}), "OK");
  drop_transfer_messages<DecisionNotice>();
  ASSERT_EQ(run_command(neighbor,
                        {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", std::to_string(slots.first.value),
                         std::to_string(slots.last.value), "NODE", format_node_id(first)}),
            "OK");
  world.run_for(1s);
  third.kill_process();
  network.set_message_filter({});
  world.run_for(2s);
  ASSERT_EQ(run_command(neighbor, {"CLUSTER", "RETIRESHARD"}), "OK");
  migrate_slot(std::to_string(slots.last.value), first, other_neighbor);
  ASSERT_EQ(run_command(other_neighbor, {"SET", get_hash_tag(slots.last), "paid"}), "OK");

  recover_from_third();

  Machine& primary = *Cluster::find_primary(shard);
  EXPECT_EQ(run_command(primary, {"GET", get_hash_tag(slots.first)}), "sold");
  EXPECT_THAT(run_command(primary, {"GET", get_hash_tag(slots.last)}), StartsWith("-MOVED"));
  EXPECT_EQ(run_command(other_neighbor, {"GET", get_hash_tag(slots.last)}), "paid");
}

TEST_F(RecoveredShardTest, SourceServesAgainWhatItsTargetHasLostBeforeActivating) {
  const Slot slot = cluster.get_initial_slots(1).first;
  const std::string slot_text = std::to_string(slot.value);
  ASSERT_EQ(run_command(neighbor, {"SET", get_hash_tag(slot), "sold"}), "OK");
  ASSERT_EQ(
      run_command(neighbor, {"CLUSTER", "ADDGROUP", "tour", "SLOTSRANGE", slot_text, slot_text}),
      "OK");
  const std::string groups = run_command(neighbor, {"CLUSTER", "GETGROUPS"});
  third.kill_process();
  drop_transfer_messages<DecisionNotice>();
  migrate_slot(slot_text, neighbor, first);
  ASSERT_EQ(neighbor.get_services().keyspace.get_slot_state(slot), SlotState::kAbsent);

  recover_from_third();

  EXPECT_EQ(run_command(neighbor, {"GET", get_hash_tag(slot)}), "sold");
  EXPECT_EQ(run_command(neighbor, {"CLUSTER", "GETGROUPS"}), groups);
}

TEST_F(RecoveredShardTest, SlotWithoutACopyIsServedOnlyOnceItsLossIsAccepted) {
  const Slot slot = cluster.get_initial_slots(1).first;
  const std::string slot_text = std::to_string(slot.value);
  third.kill_process();
  migrate_slot(slot_text, neighbor, first);
  recover_from_third();
  Machine& primary = *Cluster::find_primary(shard);

  EXPECT_THAT(
      run_command(primary, {"CLUSTER", "SETSLOT", slot_text, "NODE", format_node_id(primary)}),
      StartsWith("-"));
  EXPECT_THAT(run_command(primary, {"GET", get_hash_tag(slot)}), StartsWith("-CLUSTERDOWN"));
  coordinator.options.accepts_data_loss = true;
  world.run_for(1s);
  EXPECT_EQ(run_command(primary, {"GET", get_hash_tag(slot)}), "nil");
}

TEST_F(RecoveredShardTest, SlotOfASkippedShardIsInDoubtOnceGossipReportsItsHandoff) {
  ASSERT_EQ(run_command(first, {"SET", key, "on-hold"}), "OK");
  world.run_for(100ms);
  third.kill_process();
  migrate_slot("1", first, neighbor);
  ASSERT_EQ(run_command(neighbor, {"SET", key, "sold"}), "OK");
  const std::span target_machines = std::span(cluster.get_shards()[1].machines).first(3);
  std::ranges::for_each(target_machines, &Machine::kill_process);
  recover_from_third();
  Machine& primary = *Cluster::find_primary(shard);
  EXPECT_THAT(run_command(primary, {"GET", get_hash_tag(Slot{2})}), StartsWith("-CLUSTERDOWN"));

  coordinator.options.skips_other_shards = true;
  world.run_for(1s);
  EXPECT_EQ(run_command(primary, {"GET", get_hash_tag(Slot{2})}), "nil");
  EXPECT_THAT(run_command(primary, {"GET", key}), StartsWith("-MOVED"));

  std::ranges::for_each(target_machines, &Machine::start_process);
  world.run_for(5s);
  EXPECT_EQ(run_command(*cluster.find_owner(Slot{1}), {"GET", key}), "sold");
  EXPECT_GT(primary.get_services().keyspace.get_memory_usage().retained_bytes, 0);
}

TEST_F(RecoveredShardTest, RefusesARecoveryForAnotherTerm) {
  second.kill_process();
  third.kill_process();
  world.run_for(2s);

  EXPECT_THAT(run_command(first, {"CLUSTER", "RECOVER", "TERM", "999"}), StartsWith("-TRYAGAIN"));

  world.run_for(3s);
  EXPECT_EQ(get_epoch(first), RecoveryEpoch{});
}

class MissedRollbackTest : public RecoveredShardTest {
 protected:
  // The log of `first` ends with a handoff that a recovery without it has rolled back.
  void SetUp() override {
    ASSERT_EQ(run_command(first, {"SET", key, "sold"}), "OK");
    old_disk = second.get_disk();
    ASSERT_EQ(run_command(first, {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "1", "1", "NODE",
                                  format_node_id(neighbor)}),
              "OK");
    const auto has_handed_off = [&] {
      return first.get_services().keyspace.get_slot_state(Slot{1}) == SlotState::kAbsent;
    };
    network.set_message_filter(
        [&](const Endpoint&, PeerChannel, std::string&) { return !has_handed_off(); });
    ASSERT_TRUE(world.run_until(has_handed_off, 5s));
    world.run_for(50ms);
    for (Machine* machine : {&first, &second, &third}) {
      machine->lose_power();
    }
    network.set_message_filter([](const Endpoint&, PeerChannel channel, std::string&) {
      return channel != PeerChannel::kTransfer;
    });
    second.start_process();
    third.start_process();
    recover_shard(second);
    network.set_message_filter({});
    world.run_for(3s);
    second.lose_power();
    third.lose_power();
  }

  MemoryFileSystem old_disk = second.get_disk();
};

TEST_F(MissedRollbackTest, OldDiskRevivesNoHandoffThatAMissedRecoveryRolledBack) {
  second.get_disk() = old_disk;
  first.start_process();
  second.start_process();

  recover_shard(first);

  EXPECT_EQ(run_command(*Cluster::find_primary(shard), {"GET", key}), "sold");
}

TEST_F(MissedRollbackTest, RecoveryOnAnEmptiedMemberRevivesNoHandoff) {
  first.start_process();
  restart_with_empty_disk(second);
  restart_with_empty_disk(third);

  recover_shard(second);

  EXPECT_EQ(run_command(*Cluster::find_primary(shard), {"GET", key}), "sold");
  EXPECT_NE(run_command(neighbor, {"GET", key}), "sold");
}

class RecoveredRetirementTest : public RecoveredShardTest {
 protected:
  // Only `first` has logged the retirement.
  void SetUp() override {
    const std::string last_slot = std::to_string(cluster.get_initial_slots(0).last.value);
    ASSERT_EQ(run_command(first, {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "0", last_slot, "NODE",
                                  format_node_id(neighbor)}),
              "OK");
    world.run_for(3s);
    network.isolate_machine(first);
    ASSERT_THAT(run_command(first, {"CLUSTER", "RETIRESHARD"}), StartsWith("-UNKNOWN"));
  }

  void recover_from_first() {
    second.kill_process();
    third.kill_process();
    network.restore_all_links();
    recover_shard(first);
  }
};

TEST_F(RecoveredRetirementTest, RemovesAShardWithoutSlots) {
  recover_from_first();

  EXPECT_TRUE(neighbor.get_services().cluster_map.is_shard_removed(shard.id));
}

TEST_F(RecoveredRetirementTest, KeepsAShardThatHasReceivedASlotSince) {
  migrate_slot("1", neighbor, second);

  recover_from_first();

  const ClusterMap& map = neighbor.get_services().cluster_map;
  EXPECT_EQ(map.get_assignment(Slot{1}).owner, shard.id);
  EXPECT_FALSE(map.is_shard_removed(shard.id));
}

TEST_F(RecoveredShardTest, DroppedRecoveryRequestLeavesTheQuorumIntact) {
  third.kill_process();
  world.run_for(1s);
  second.kill_process();
  network.set_message_filter([](const Endpoint&, PeerChannel, std::string&) { return false; });
  second.start_process();
  world.run_for(10ms);
  ASSERT_EQ(run_command(second, {"CLUSTER", "RECOVER", "UNFENCED"}), "OK");
  network.set_message_filter({});
  world.run_for(5s);

  EXPECT_NE(Cluster::find_primary(shard), nullptr);
}

using AbandonedHandoffTest = RecoveredShardTest;

TEST_F(AbandonedHandoffTest, SoleSurvivorCommitsNoAbandonedHandoff) {
  abandon_handoff();

  recover_shard(first);

  EXPECT_EQ(run_command(first, {"GET", key}), "sold");
}

TEST_F(AbandonedHandoffTest, RecoveryOnAnEmptiedMemberCommitsNoAbandonedHandoff) {
  abandon_handoff();
  restart_with_empty_disk(second);
  restart_with_empty_disk(third);

  recover_shard(second);

  const std::string reply = run_command(*Cluster::find_primary(shard), {"GET", key});
  EXPECT_EQ(reply, "sold");
}

TEST_F(AbandonedHandoffTest, SurvivorThatMissedARollbackHandsOffNoDroppedCopy) {
  const std::string target_id = format_node_id(neighbor);
  ASSERT_EQ(run_command(first, {"SET", key, "sold"}), "OK");
  pause_at_handoff(cluster, Slot{1}, first, neighbor);
  world.run_for(1s);
  third.kill_process();
  ASSERT_EQ(run_command(first, {"CLUSTER", "SETSLOT", "1", "STABLE"}), "OK");
  drop_transfer_messages<MigrationRefusal>();
  recover_from_third();
  Machine& primary = *Cluster::find_primary(shard);

  resume_handoffs(primary);
  EXPECT_NE(run_command(primary, {"CLUSTER", "SETSLOT", "1", "NODE", target_id}), "OK");

  EXPECT_EQ(run_command(primary, {"GET", key}), "sold");
}

TEST_F(AbandonedHandoffTest, EmptiedMembersCopyNoAbandonedHandoff) {
  abandon_handoff();
  restart_with_empty_disk(second);
  restart_with_empty_disk(third);

  recover_shard(first);

  EXPECT_EQ(run_command(*Cluster::find_primary(shard), {"GET", key}), "sold");
}

}  // namespace
}  // namespace slotkv::simulation
