#include <gtest/gtest-spi.h>

#include <algorithm>

#include "node/spare_node.h"
#include "simulation/recovery_coordinator.h"
#include "simulation/recovery_operator.h"
#include "unit/node/shard_fixture.h"
#include "unit/node/write_probe.h"
#include "util/serialization.h"

namespace slotkv::simulation {
namespace {

using testing::HasSubstr;

NodeSettings make_settings() {
  NodeSettings settings;
  settings.repair.delay = 5s;
  settings.repair.max_down_percent = 100;
  settings.replication.max_backlog_bytes = 64 * kKiB;
  return settings;
}

template <typename Body>
bool has_gossip_body(PeerChannel channel, std::string_view message) {
  const auto decoded = decode_value<GossipMessage>(message);
  return channel == PeerChannel::kGossip && decoded && std::holds_alternative<Body>(decoded->body);
}

class RepairTest : public ShardTest {
 protected:
  RepairTest() : ShardTest(make_settings()) { add_spare(spare); }

  void add_spare(Machine& machine) {
    Cluster::add_spare(machine, foreign_primary);
    world.run_for(1s);
  }
  bool wait_until_voter(const Machine& machine, const Shard& repaired, Duration timeout = 20s) {
    return world.run_until(
        [&] {
          const Machine* leader = Cluster::find_primary(repaired);
          return leader != nullptr && get_membership(*leader).members.size() == 3 &&
                 find_member_at(get_membership(*leader), machine) != nullptr;
        },
        timeout);
  }
  ShardId get_claimant(const Machine& machine) const {
    return foreign_primary.get_services()
        .cluster_map.find_spare_at(machine.get_address())
        ->claimant_id;
  }
  void drop_spare_replies() {
    network.set_message_filter([](const Endpoint&, PeerChannel channel, std::string& message) {
      return !has_gossip_body<GossipMessage::SpareReply>(channel, message);
    });
  }
  // Starts a repair whose copy takes about 8 s.
  void start_slow_repair() {
    ASSERT_EQ(client.run_command({"CONFIG", "SET", "host-repair-rate", "1mb"}), "OK");
    for (size_t slot = 0; slot < 128; ++slot) {
      ASSERT_EQ(client.run_command({"SET", make_key(slot), std::string(64 * kKiB, 'x')}), "OK");
    }
    replica.lose_power();
    ASSERT_TRUE(world.run_until([&] { return spare.has_role(ServingRole::kUnavailable); }, 10s));
  }
  static std::string describe_problems(const Machine& machine) {
    std::string text;
    for (const HealthProblem& problem : machine.get_services().shard.list_health_problems()) {
      text += problem.description;
    }
    return text;
  }

  const Shard& foreign_shard = cluster.get_shards()[1];
  Machine& spare = *shard.machines[3];
  Machine& other_spare = *foreign_shard.machines[3];
};

TEST_F(RepairTest, SpareJoinsAShardThatHasHadAForcedRecovery) {
  RecoveryCoordinator coordinator(cluster);
  replica.kill_process();
  other_replica.kill_process();
  primary.lose_power();
  primary.get_settings().repair.delay = 600s;
  primary.start_process();
  world.run_for(2s);
  BlockingClient admin = cluster.connect_to(primary);
  ASSERT_EQ(admin.run_command({"CLUSTER", "RECOVER"}), "OK");
  world.run_for(5s);
  // The spare accepts no entry before it has the sender's address epoch.
  network.cut_link(spare, primary);
  network.set_message_filter([](const Endpoint&, PeerChannel channel, std::string&) {
    return channel != PeerChannel::kGossip;
  });
  ASSERT_EQ(admin.run_command({"CLUSTER", "ADDLEARNER", format_node_id(spare),
                               format_endpoint(spare.get_address().get_client_endpoint()),
                               std::to_string(spare.get_address().peer_port)}),
            "OK");
  world.run_for(200ms);
  ASSERT_EQ(spare.get_services().log.get_shard_id(), shard.id);
  const NodeServices& services = spare.get_services();
  EXPECT_FALSE(services.cluster_map.is_member_discarded(shard.id, services.log.get_node_id(),
                                                        services.log.get_term().value));
  network.set_message_filter({});
  network.restore_all_links();
  EXPECT_TRUE(world.run_until([&] { return spare.is_serving(); }, 5s));
}

TEST_F(RepairTest, SpareReplacesADeadVoterAfterTheDelay) {
  ASSERT_EQ(client.run_command({"SET", key, "value"}), "OK");
  replica.lose_power();

  EXPECT_FALSE(wait_until_voter(spare, shard, 4800ms));
  ASSERT_TRUE(wait_until_voter(spare, shard, 2s));

  other_replica.kill_process();
  EXPECT_EQ(client.run_command({"SET", key, "next", "GET"}), "value");
  world.run_for(1s);
  EXPECT_THAT(client.run_command({"INFO", "replication"}),
              HasSubstr("repairs_started:1\r\nrepairs_completed:1"));
  EXPECT_THAT(foreign_primary.get_services().cluster_map.get_spares(), testing::IsEmpty());
}

TEST_F(RepairTest, ReplacedNodeThatReturnsSaysSoAndDisturbsNothing) {
  for (const auto& [replaced, next] :
       {std::pair(&replica, &spare), {&other_replica, &other_spare}}) {
    next == &spare ? replaced->lose_power() : replaced->kill_process();
    add_spare(*next);
    ASSERT_TRUE(wait_until_voter(*next, shard));
    const Term term = primary.get_services().log.get_term();

    replaced->start_process();
    world.run_for(3s);

    EXPECT_THAT(replaced->get_services().shard.describe_unavailability(),
                HasSubstr("was replaced"));
    BlockingClient reader = cluster.connect_to(*replaced);
    reader.run_command({"READONLY"});
    EXPECT_THAT(reader.run_command({"GET", key}),
                testing::AnyOf(StartsWith("-MOVED"), StartsWith("-CLUSTERDOWN")));
    EXPECT_EQ(primary.get_services().log.get_term(), term);
  }
}

TEST_F(RepairTest, SpareWithAWrongClockGrantsNoClaim) {
  spare.set_wall_clock_error(1h);
  replica.lose_power();
  EXPECT_FALSE(wait_until_voter(spare, shard));

  spare.set_wall_clock_error({});
  EXPECT_TRUE(wait_until_voter(spare, shard));
}

TEST_F(RepairTest, SpareOfAnEarlierVersionGrantsNoClaim) {
  spare.kill_process();
  spare.set_format_version(kMinPeerFormatVersion);
  spare.start_process();
  replica.lose_power();
  world.run_for(10s);
  EXPECT_EQ(primary.get_services().statistics.repairs.started_count, 0);
}

TEST_F(RepairTest, FlappingMemberIsNotReplaced) {
  for (int count = 0; count < 5; ++count) {
    network.isolate_machine(replica);
    world.run_for(4s);
    network.restore_all_links();
    world.run_for(700ms);
  }
  EXPECT_EQ(primary.get_services().statistics.repairs.started_count, 0);
  EXPECT_EQ(get_claimant(spare), ShardId{});
}

TEST_F(RepairTest, FailoverDoesNotRestartTheDelay) {
  other_replica.lose_power();
  world.run_for(4s);
  ASSERT_EQ(replica_client.run_command({"CLUSTER", "FAILOVER"}), "OK");
  EXPECT_TRUE(wait_until_voter(spare, shard, 3s));
}

TEST_F(RepairTest, OneOfTwoPrimariesGetsTheOnlySpare) {
  replica.lose_power();
  foreign_shard.machines[1]->lose_power();
  spare.stall_disk(7s);  // Both claims arrive before either is answered.
  world.run_for(12s);

  const bool is_first = spare.get_services().log.get_shard_id() == shard.id;
  const Machine& loser = is_first ? foreign_primary : primary;
  EXPECT_TRUE(wait_until_voter(spare, is_first ? shard : foreign_shard));
  EXPECT_EQ(loser.get_services().statistics.repairs.started_count, 0);
  EXPECT_THAT(describe_problems(loser), HasSubstr("has no spare"));

  add_spare(other_spare);
  EXPECT_TRUE(wait_until_voter(other_spare, is_first ? foreign_shard : shard));
}

TEST_F(RepairTest, ClaimSurvivesAPowerLossAndEndsOnceAbandoned) {
  drop_spare_replies();
  replica.kill_process();
  ASSERT_TRUE(world.run_until([&] { return get_claimant(spare) == shard.id; }, 10s));
  spare.lose_power();
  replica.start_process();
  world.run_for(2s);

  spare.start_process();
  world.run_for(kSpareClaimTimeout - 1s);
  EXPECT_EQ(get_claimant(spare), shard.id);
  world.run_for(3s);
  EXPECT_EQ(get_claimant(spare), ShardId{});
}

TEST_F(RepairTest, DeadSpareIsSkipped) {
  add_spare(other_spare);
  spare.lose_power();
  other_spare.lose_power();
  replica.lose_power();
  world.run_for(10s);
  EXPECT_THAT(describe_problems(primary), HasSubstr("no eligible spare answers"));

  other_spare.start_process();
  EXPECT_TRUE(wait_until_voter(other_spare, shard));
}

TEST_F(RepairTest, CopyKeepsToTheRateLimit) {
  start_slow_repair();
  EXPECT_FALSE(wait_until_voter(spare, shard, 5s));
  EXPECT_TRUE(wait_until_voter(spare, shard, 5s));
}

TEST_F(RepairTest, NextPrimaryFinishesTheRepairAfterAPartition) {
  start_slow_repair();
  network.isolate_machine(primary);
  world.run_for(10s);
  network.restore_all_links();
  EXPECT_TRUE(wait_until_voter(spare, shard));
}

TEST_F(RepairTest, SpareThatIsCutOffDuringTheCopyGivesWayToAnother) {
  start_slow_repair();
  network.isolate_machine(spare);
  add_spare(other_spare);
  EXPECT_TRUE(wait_until_voter(other_spare, shard));
  EXPECT_EQ(primary.get_services().statistics.repairs.canceled_count, 1);
}

TEST_F(RepairTest, OperatorsReplacementSupersedesARepair) {
  start_slow_repair();
  other_spare.start_process();
  const NodeId old_id = find_member_at(get_membership(primary), replica)->id;
  const Command command =
      append_identity({"CLUSTER", "REPLACEMEMBER", format_identifier(old_id)}, other_spare);

  ASSERT_TRUE(world.run_until([&] { return client.run_command(command) == "OK"; }, 2s, 100ms));

  EXPECT_TRUE(wait_until_voter(other_spare, shard));
  world.run_for(10s);
  EXPECT_THAT(cluster.list_members(primary),
              testing::UnorderedElementsAre(&primary, &other_replica, &other_spare));
}

TEST_F(RepairTest, ForcedRecoveryDuringARepairKeepsEveryWrite) {
  RecoveryCoordinator coordinator(cluster);
  start_slow_repair();
  primary.lose_power();
  world.run_for(2s);

  BlockingClient admin = cluster.connect_to(other_replica);
  ASSERT_EQ(admin.run_command({"CLUSTER", "RECOVER", format_node_id(spare)}), "OK");

  ASSERT_TRUE(
      world.run_until([&] { return other_replica.is_serving() && spare.is_serving(); }, 20s));
  EXPECT_THAT(cluster.list_members(spare), testing::UnorderedElementsAre(&other_replica, &spare));
  BlockingClient reader = cluster.connect_to(*Cluster::find_primary(shard));
  EXPECT_EQ(reader.run_command({"DBSIZE"}), "128");
  EXPECT_EQ(reader.run_command({"SET", key, "value"}), "OK");
}

// It knows no peer, and no peer knows its address.
TEST_F(RepairTest, MemberThatMovesAndLosesItsDiskIsReplaced) {
  replica.lose_power();
  replica.change_address();
  replica.get_disk() = MemoryFileSystem(/*random_seed=*/1);
  replica.start_process();

  EXPECT_TRUE(wait_until_voter(spare, shard));
  EXPECT_TRUE(replica.has_role(ServingRole::kUnconfigured));
}

TEST_F(RepairTest, SpareThatRebootsDuringTheCopyContinues) {
  start_slow_repair();
  world.run_for(1s);
  spare.lose_power();
  spare.start_process();
  EXPECT_TRUE(wait_until_voter(spare, shard));
}

TEST_F(RepairTest, ShardThatRebootsBeforeItsSpareHasJoinedClaimsItAgain) {
  replica.lose_power();
  ASSERT_TRUE(
      world.run_until([&] { return primary.get_services().log.list_members().size() == 4; }, 10s));
  network.isolate_machine(spare);
  world.run_for(300ms);
  ASSERT_TRUE(get_membership(primary).replacement && spare.has_role(ServingRole::kUnconfigured));
  primary.lose_power();
  other_replica.lose_power();
  spare.kill_process();  // Under another node ID, it joins only the shard that claims it.
  spare.start_process();
  world.run_for(kSpareClaimTimeout + 1s);
  network.restore_all_links();
  for (Machine* machine : {&primary, &replica, &other_replica}) {
    machine->start_process();
  }

  EXPECT_TRUE(world.run_until(
      [&] { return primary.is_serving() && !primary.get_services().is_membership_check_pending; },
      5s));
}

TEST_F(RepairTest, PausesWhileManyHostsAreDown) {
  for (Machine* machine : {&primary, &foreign_primary}) {
    machine->get_services().settings.repair.max_down_percent = RepairSettings{}.max_down_percent;
  }
  network.isolate_machine(replica);
  foreign_shard.machines[1]->kill_process();
  EXPECT_FALSE(wait_until_voter(spare, shard));
  EXPECT_THAT(describe_problems(primary), HasSubstr("2 of 6 hosts are down"));

  foreign_shard.machines[1]->start_process();
  EXPECT_TRUE(wait_until_voter(spare, shard));
}

TEST_F(RepairTest, CountsTheDownHostsOfAShardWithoutAPrimary) {
  primary.get_services().settings.repair.max_down_percent = RepairSettings{}.max_down_percent;
  Machine* foreign_replica =
      foreign_shard.machines[foreign_shard.machines[0] == &foreign_primary ? 1 : 0];
  for (Machine* machine : {&replica, &foreign_primary, foreign_replica}) {
    machine->kill_process();
  }
  EXPECT_FALSE(wait_until_voter(spare, shard));
  EXPECT_THAT(describe_problems(primary), HasSubstr("3 of 6 hosts are down"));

  foreign_primary.start_process();
  foreign_replica->start_process();
  EXPECT_TRUE(wait_until_voter(spare, shard));
}

// Machine i of each shard is in zone i, and both spares are in zone 0.
class ZoneRepairTest : public RepairTest {
 protected:
  ZoneRepairTest() {
    add_spare(other_spare);
    for (Machine& machine : cluster.get_machines()) {
      if (machine.is_running()) {
        set_zone(machine, machine.get_index() % 4 % 3);
      }
    }
    world.run_for(2s);
  }

  static void set_zone(Machine& machine, size_t zone_index) {
    for (NodeSettings* settings : {&machine.get_settings(), &machine.get_services().settings}) {
      settings->profile.zone = format_text("zone{}", zone_index);
      settings->repair.max_down_percent = RepairSettings{}.max_down_percent;
    }
  }
  bool wait_until_zones(const Shard& repaired, std::string_view expected, Duration timeout) {
    const ShardId id = repaired.id;
    return world.run_until(
        [&] {
          std::string zones;
          for (const NodeRecord& node :
               shard.machines[1]->get_services().cluster_map.find_shard(id)->nodes) {
            zones += node.get_zone().empty() ? '?' : node.get_zone().back();
          }
          std::ranges::sort(zones);
          return zones == expected;
        },
        timeout);
  }
};

TEST_F(ZoneRepairTest, ShardsLeaveALostZoneAndReturnToItsSpares) {
  ASSERT_EQ(client.run_command({"SET", key, "value"}), "OK");
  const std::array lost_machines{shard.machines[2], foreign_shard.machines[2]};
  for (Machine* machine : lost_machines) {
    machine->lose_power();
  }
  EXPECT_FALSE(wait_until_zones(shard, "001", 14s));
  ASSERT_TRUE(wait_until_zones(shard, "001", 6s));
  ASSERT_TRUE(wait_until_zones(foreign_shard, "001", 3s));

  for (Machine* machine : lost_machines) {
    machine->get_disk() = MemoryFileSystem(/*random_seed=*/1);
    add_spare(*machine);
  }
  EXPECT_TRUE(wait_until_zones(shard, "012", 5s));
  EXPECT_TRUE(wait_until_zones(foreign_shard, "012", 5s));
  EXPECT_EQ(cluster.connect_to(*Cluster::find_primary(shard)).run_command({"GET", key}), "value");
}

TEST_F(ZoneRepairTest, OneZoneAcknowledgesNoWriteAlone) {
  for (const Shard* repaired : {&shard, &foreign_shard}) {
    repaired->machines[2]->lose_power();
  }
  ASSERT_TRUE(wait_until_zones(shard, "001", 25s));
  Machine& outside_member = *shard.machines[1];
  outside_member.lose_power();

  // The primary of this term, and those of later ones, lack the second zone.
  for (int attempt = 0; attempt < 3; ++attempt) {
    for (Machine& machine : cluster.get_machines()) {
      if (machine.is_running()) {
        EXPECT_NE(cluster.connect_to(machine).run_command({"SET", key, "value"}), "OK");
      }
    }
    world.run_for(2s);
  }

  outside_member.start_process();
  world.run_for(3s);
  EXPECT_EQ(
      cluster.connect_to(*cluster.find_owner(compute_slot(key))).run_command({"SET", key, "v"}),
      "OK");
}

// Expected to fail: see README.md#known-issues.
TEST_F(ZoneRepairTest, WritesResumeAfterTheLossOfTheMemberOutsideTheSharedZone) {
  for (const Shard* repaired : {&shard, &foreign_shard}) {
    repaired->machines[2]->lose_power();
  }
  ASSERT_TRUE(wait_until_zones(shard, "001", 25s));
  ASSERT_TRUE(wait_for_write(cluster, shard, 2s));

  shard.machines[1]->lose_power();

  const bool has_written = wait_for_write(cluster, shard, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_written), "has_written");
}

TEST_F(ZoneRepairTest, WaiverEndsWithoutAutomaticRepair) {
  for (const Shard* repaired : {&shard, &foreign_shard}) {
    repaired->machines[2]->lose_power();
  }
  ASSERT_TRUE(wait_until_zones(shard, "001", 25s));
  std::vector<Machine*> inside_members = cluster.list_members(*Cluster::find_primary(shard));
  Machine& outside_member = *shard.machines[1];
  std::erase(inside_members, &outside_member);
  const auto run_in_shared_zone = [&](const Command& command) {
    return std::ranges::any_of(inside_members, [&](Machine* machine) {
      return cluster.connect_to(*machine).run_command(command) == "OK";
    });
  };
  for (Machine* machine : cluster.list_members(*Cluster::find_primary(shard))) {
    machine->get_settings().repair.is_enabled = false;
    machine->get_services().settings.repair.is_enabled = false;
  }
  outside_member.lose_power();
  world.run_for(3s);
  ASSERT_TRUE(world.run_until(
      [&] {
        const auto waiting_leader = std::ranges::find_if(inside_members, [](Machine* machine) {
          return machine->get_services().log.describe_unavailability().find("in another zone") !=
                 std::string::npos;
        });
        return waiting_leader != inside_members.end() &&
               cluster.connect_to(**waiting_leader).run_command({"CLUSTER", "RECOVER"}) == "OK";
      },
      5s, 100ms));
  world.run_for(3s);
  ASSERT_TRUE(run_in_shared_zone({"SET", key, "waived"}));
  outside_member.start_process();
  world.run_for(5s);

  outside_member.lose_power();

  EXPECT_FALSE(run_in_shared_zone({"SET", key, "enforced"}));
  world.run_for(3s);
  EXPECT_FALSE(run_in_shared_zone({"SET", key, "enforced"}));
}

TEST_F(ZoneRepairTest, OnlyMemberOfTheSecondZoneGetsNoMove) {
  for (const Shard* repaired : {&shard, &foreign_shard}) {
    repaired->machines[2]->lose_power();
  }
  ASSERT_TRUE(wait_until_zones(shard, "001", 25s));
  world.run_for(3s);
  std::ignore = client.run_command({"CLUSTER", "FAILOVER"});
  world.run_for(2s);
  bool is_granted = false;
  network.set_message_filter([&](const Endpoint&, PeerChannel channel, std::string& message) {
    is_granted = is_granted || has_gossip_body<GossipMessage::MoveGrant>(channel, message);
    return true;
  });
  const auto request_move = [&](NodeId id) {
    const NodeServices& services = primary.get_services();
    const GossipMessage request{services.cluster_map.get_cluster_id(),
                                GossipMessage::MoveRequest{id, services.now.monotonic}};
    primary.post_peer_input(
        [&, bytes = encode_value(request, kLatestFormatVersion)](PeerReceiver& receiver) {
          receiver.handle_peer_message(replica.get_address().get_peer_endpoint(),
                                       PeerChannel::kGossip, bytes);
        });
    world.run_for(1s);
  };

  request_move(replica.get_services().log.get_node_id());
  EXPECT_FALSE(is_granted);
  request_move(primary.get_services().log.get_node_id());
  EXPECT_TRUE(is_granted);
}

// The shard has been repaired into zones (0, 0, 1), and the member in zone 1 has lost power. The
// parameter says whether that member was the primary.
class LostSecondZoneTest : public ZoneRepairTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    new_machine.lose_power();
    foreign_shard.machines[2]->lose_power();
    ASSERT_TRUE(wait_until_zones(shard, "001", 25s));
    world.run_for(3s);
    cluster.update_shard_of(spare);
    cluster.update_shard_of(other_spare);
    ASSERT_EQ(run_on_primary({"SET", key, "sold"}), "OK");
    std::ignore =
        cluster.connect_to(GetParam() ? replica : primary).run_command({"CLUSTER", "FAILOVER"});
    world.run_for(1s);
    old_id = format_node_id(replica);
    replica.lose_power();
    ASSERT_TRUE(world.run_until([&] { return find_waiting_leader() != nullptr; }, 5s));
    new_machine.get_disk() = MemoryFileSystem(/*random_seed=*/1);
  }

  std::string run_on_primary(const Command& command) {
    Machine* leader = Cluster::find_primary(shard);
    return leader != nullptr ? cluster.connect_to(*leader).run_command(command) : "no primary";
  }
  Machine* find_waiting_leader() {
    for (Machine& machine : cluster.get_machines()) {
      if (machine.is_listening() && machine.get_services().log.describe_zone_wait()) {
        return &machine;
      }
    }
    return nullptr;
  }
  void stage_new_machine(std::string_view zone) {
    new_machine.get_settings().profile.zone = zone;
    new_machine.start_process();
    world.run_for(100ms);
    ASSERT_EQ(cluster.connect_to(*find_waiting_leader())
                  .run_command(append_identity({"CLUSTER", "STAGEMEMBER", old_id}, new_machine)),
              "OK");
  }
  // Starts an automatic repair, whose snapshot messages do not arrive.
  void start_blocked_copy() {
    network.set_message_filter([](const Endpoint&, PeerChannel channel, std::string&) {
      return channel != PeerChannel::kSnapshot;
    });
    new_machine.get_settings().profile.zone = "zone1";
    add_spare(new_machine);
    ASSERT_TRUE(
        world.run_until([&] { return !new_machine.has_role(ServingRole::kUnconfigured); }, 20s));
    world.run_for(1s);
    ASSERT_NE(find_waiting_leader(), nullptr);
  }
  void force_election_and_unblock_copy() {
    const Machine& leader = *find_waiting_leader();
    const Term term = leader.get_services().log.get_term();
    for (Machine& machine : cluster.get_machines()) {
      if (&machine != &leader && find_member_at(get_membership(leader), machine) != nullptr &&
          machine.is_running()) {
        machine.pause_process(2s);
      }
    }
    world.run_for(3s);
    EXPECT_GT(leader.get_services().log.get_term(), term);
    network.set_message_filter({});
  }
  void expect_two_zone_service() {
    ASSERT_TRUE(wait_until_voter(new_machine, shard));
    world.run_for(1s);
    EXPECT_EQ(run_on_primary({"SET", key, "refunded", "GET"}), "sold");
    new_machine.lose_power();
    world.run_for(1s);
    EXPECT_NE(run_on_primary({"SET", key, "in one zone"}), "OK");
  }
  void expect_copy_after_power_loss(bool is_leader_lost) {
    ASSERT_NO_FATAL_FAILURE(start_blocked_copy());
    const Machine* leader = find_waiting_leader();
    const Membership membership = get_membership(*leader);
    for (Machine& machine : cluster.get_machines()) {
      if ((&machine == leader) == is_leader_lost && machine.is_running() &&
          find_member_at(membership, machine) != nullptr) {
        machine.lose_power();
        machine.start_process();
      }
    }
    network.set_message_filter({});
    if (!GetParam()) {
      return expect_two_zone_service();
    }
    // An expected failure if the lost member was the primary: see README.md#known-issues.
    const bool is_promoted = wait_until_voter(new_machine, shard);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_promoted), "is_promoted");
  }

  Machine& new_machine = *shard.machines[2];
  std::string old_id;
};

TEST_P(LostSecondZoneTest, ReplacementRestartsTheShard) {
  ASSERT_NO_FATAL_FAILURE(stage_new_machine("zone1"));
  expect_two_zone_service();
}

TEST_P(LostSecondZoneTest, SpareRestartsTheShard) {
  new_machine.get_settings().profile.zone = "zone1";
  add_spare(new_machine);
  expect_two_zone_service();
}

TEST_P(LostSecondZoneTest, NextTermContinuesWithTheSameSpare) {
  ASSERT_NO_FATAL_FAILURE(start_blocked_copy());
  force_election_and_unblock_copy();
  expect_two_zone_service();
}

TEST_P(LostSecondZoneTest, NextTermContinuesWithARestartedSpare) {
  ASSERT_NO_FATAL_FAILURE(start_blocked_copy());
  new_machine.kill_process();
  new_machine.start_process();
  force_election_and_unblock_copy();
  expect_two_zone_service();
}

TEST_P(LostSecondZoneTest, CopyContinuesAfterAPowerLossOfTheSpare) {
  ASSERT_NO_FATAL_FAILURE(start_blocked_copy());
  new_machine.lose_power();
  new_machine.start_process();
  network.set_message_filter({});
  expect_two_zone_service();
}

TEST_P(LostSecondZoneTest, CopyContinuesAfterAPowerLossOfTheFollower) {
  expect_copy_after_power_loss(/*is_leader_lost=*/false);
}

TEST_P(LostSecondZoneTest, CopyContinuesAfterAPowerLossOfTheLeader) {
  expect_copy_after_power_loss(/*is_leader_lost=*/true);
}

// An expected failure: see README.md#known-issues.
TEST_P(LostSecondZoneTest, CopyContinuesAfterPowerLossesOfBothVotersInTurn) {
  ASSERT_NO_FATAL_FAILURE(start_blocked_copy());
  const Membership membership = get_membership(*find_waiting_leader());
  for (Machine& machine : cluster.get_machines()) {
    if (const Member* member = find_member_at(membership, machine);
        machine.is_running() && member != nullptr && member->is_voter) {
      machine.lose_power();
      machine.start_process();
      world.run_for(4s);
    }
  }
  network.set_message_filter({});
  const bool is_promoted = wait_until_voter(new_machine, shard);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_promoted), "is_promoted");
}

TEST_P(LostSecondZoneTest, LearnerInTheSharedZoneRestartsNothingAndCanBeSuperseded) {
  ASSERT_NO_FATAL_FAILURE(stage_new_machine("zone0"));
  EXPECT_FALSE(world.run_until([&] { return Cluster::find_primary(shard) != nullptr; }, 5s));

  new_machine.lose_power();
  new_machine.get_disk() = MemoryFileSystem(/*random_seed=*/1);
  new_machine.change_address();
  ASSERT_NO_FATAL_FAILURE(stage_new_machine("zone1"));
  expect_two_zone_service();
}

INSTANTIATE_TEST_SUITE_P(All, LostSecondZoneTest, testing::Bool());

TEST_F(ZoneRepairTest, ShardStaysInAZoneThatHasARunningHost) {
  shard.machines[2]->lose_power();
  EXPECT_FALSE(wait_until_zones(shard, "001", 30s));
  EXPECT_THAT(describe_problems(*Cluster::find_primary(shard)), HasSubstr("shares zone zone0"));
}

TEST_F(RepairTest, CanBeTurnedOff) {
  ASSERT_EQ(client.run_command({"CONFIG", "SET", "auto-repair", "no"}), "OK");
  replica.lose_power();
  EXPECT_FALSE(wait_until_voter(spare, shard));
}

TEST_F(ShardTest, CleanRebootBesideADeadVoterKeepsTheShard) {
  other_replica.lose_power();
  for (Machine* machine : {&replica, &primary, &replica}) {
    world.run_for(2s);
    machine->stop_process();
    ASSERT_TRUE(world.run_until([&] { return !machine->is_running(); }, 5s));
    machine->lose_power();
    world.run_for(10s);
    machine->start_process();

    ASSERT_TRUE(world.run_until([&] { return Cluster::find_primary(shard) != nullptr; }, 5s));
    EXPECT_EQ(cluster.connect_to(*Cluster::find_primary(shard)).run_command({"SET", key, "v"}),
              "OK");
  }
}

// Most changes of the map are stored only every two seconds.
TEST_F(ShardTest, NewMemberDoesNotTakeAnOlderRecordForItsRemoval) {
  world.run_for(2500ms);
  Machine& new_machine = *shard.machines.back();
  new_machine.start_process();
  ASSERT_EQ(client.run_command(append_identity(
                {"CLUSTER", "REPLACEMEMBER", format_node_id(other_replica)}, new_machine)),
            "OK");
  world.run_for(500ms);
  for (Machine& machine : cluster.get_machines()) {
    machine.lose_power();
  }
  replica.start_process();
  new_machine.start_process();
  world.run_for(1s);

  EXPECT_EQ(cluster.connect_to(new_machine).run_command({"CLUSTER", "RECOVER"}), "OK");
  EXPECT_TRUE(world.run_until([&] { return new_machine.is_serving(); }, 5s));
}

// The learner gets a snapshot, but no stored map that lists it commits.
TEST_F(ShardTest, LearnerDoesNotTakeAnOlderRecordForItsRemoval) {
  world.run_for(2500ms);
  Machine& new_machine = *shard.machines.back();
  new_machine.start_process();
  network.set_message_filter([](const Endpoint&, PeerChannel channel, std::string&) {
    return channel != PeerChannel::kGossip;
  });
  const std::string old_id = format_node_id(other_replica);
  replica.lose_power();
  other_replica.lose_power();
  client.send_command(append_identity({"CLUSTER", "REPLACEMEMBER", old_id}, new_machine));
  world.run_for(200ms);
  ASSERT_GT(new_machine.get_services().log.get_commit_index(), LogIndex{});
  primary.lose_power();
  new_machine.lose_power();
  new_machine.start_process();
  world.run_for(1s);

  EXPECT_EQ(cluster.connect_to(new_machine).run_command({"CLUSTER", "RECOVER"}), "OK");
}

TEST_F(ShardTest, NodeThatWasReplacedSoonAfterJoiningRefusesARecovery) {
  world.run_for(2500ms);
  Machine& first = *shard.machines.back();
  Machine& second = *cluster.get_shards()[1].machines.back();
  const auto replace_member = [&](Machine& old_machine, Machine& new_machine) {
    const std::string old_id = format_node_id(old_machine);
    old_machine.kill_process();
    new_machine.start_process();
    ASSERT_EQ(
        client.run_command(append_identity({"CLUSTER", "REPLACEMEMBER", old_id}, new_machine)),
        "OK");
    world.run_for(500ms);
  };
  replace_member(other_replica, first);
  replace_member(first, second);

  first.start_process();
  world.run_for(2s);

  EXPECT_THAT(cluster.connect_to(first).run_command({"CLUSTER", "RECOVER"}),
              HasSubstr("was replaced"));
}

class AddressChangeTest : public ShardTest {
 protected:
  AddressChangeTest() { EXPECT_EQ(client.run_command({"SET", key, "value"}), "OK"); }

  static void move_machines(const std::vector<Machine*>& machines) {
    std::ranges::for_each(machines, &Machine::lose_power);
    std::ranges::for_each(machines, &Machine::change_address);
    std::ranges::for_each(machines, &Machine::start_process);
  }
  // Waits until every node serves, and its map has the present address of every other.
  bool wait_until_rejoined() {
    const auto has_rejoined = [&](const Machine& machine) {
      const auto is_current = [&](const NodeRecord& node) {
        return node.address == cluster.get_machine_at(node.address.host).get_address();
      };
      return !machine.is_running() ||
             (machine.get_services().shard.describe_unavailability().empty() &&
              std::ranges::all_of(machine.get_services().cluster_map.list_members(), is_current));
    };
    return world.run_until(
               [&] { return std::ranges::all_of(cluster.get_machines(), has_rejoined); }, 5s) &&
           cluster.connect_to(*Cluster::find_primary(shard)).run_command({"GET", key}) == "value";
  }
};

TEST_F(AddressChangeTest, OneMovedMemberRejoinsByItself) {
  for (Machine* machine : {&replica, &primary}) {
    move_machines({machine});
    ASSERT_TRUE(wait_until_rejoined());
  }
}

TEST_F(AddressChangeTest, SeveralMovedMembersNeedOneSeed) {
  std::vector<Machine*> all_machines = cluster.list_members(foreign_primary);
  all_machines.insert(all_machines.end(), {&primary, &replica, &other_replica});
  for (const std::vector<Machine*>& machines :
       {std::vector{&primary, &replica}, {&primary, &replica, &other_replica}, all_machines}) {
    move_machines(machines);
    ASSERT_FALSE(wait_until_rejoined());
    EXPECT_THAT(replica.get_services().shard.describe_unavailability(),
                testing::HasSubstr("rejoin-seed"));

    const std::string seed =
        format_text("{}:7000@{}", replica.get_name(), replica.get_address().peer_port);
    for (Machine* machine : machines) {
      ASSERT_EQ(cluster.connect_to(*machine).run_command({"CONFIG", "SET", "rejoin-seed", seed}),
                "OK");
    }
    ASSERT_TRUE(wait_until_rejoined()) << "moved_count=" << machines.size();
  }
}

TEST(MovedMemberTest, WithAStoredLogIsNotEligibleForItsFormerAddress) {
  Cluster cluster({.shard_count = 1});
  Machine& moved = *cluster.get_shards()[0].machines[1];
  cluster.get_world().run_for(1s);
  moved.kill_process();
  moved.change_address();
  EXPECT_EQ(moved.find_former_port_of_new_node(), std::nullopt);
}

// With fewer shards, the node's own would be among those that it tells of its move.
TEST(MovedMemberTest, FindsAPrimaryThatHasJoinedMeanwhile) {
  Cluster cluster({.shard_count = 3});
  World& world = cluster.get_world();
  const std::vector<Machine*>& machines = cluster.get_shards()[0].machines;
  Machine& moved = *machines[1];
  Machine& new_machine = *machines[3];
  moved.lose_power();
  moved.change_address();
  new_machine.start_process();
  const std::string old_id = format_identifier(machines[2]->get_services().log.get_node_id());
  ASSERT_EQ(cluster.connect_to(*machines[0])
                .run_command(append_identity({"CLUSTER", "REPLACEMEMBER", old_id}, new_machine)),
            "OK");
  world.run_for(2s);
  machines[2]->kill_process();
  ASSERT_EQ(cluster.connect_to(new_machine).run_command({"CLUSTER", "FAILOVER"}), "OK");
  world.run_for(1s);

  moved.start_process();

  EXPECT_TRUE(world.run_until([&] { return moved.is_serving(); }, 5s));
}

TEST(MovedMemberTest, WithoutALogNamesTheStepThatRecoversIt) {
  Cluster cluster({.shard_count = 1});
  World& world = cluster.get_world();
  Machine& primary = *cluster.get_shards()[0].machines[0];
  Machine& moved = *cluster.get_shards()[0].machines[3];
  moved.start_process();
  cluster.get_network().cut_link(moved, primary);  // So it stores its identity, but no entry.
  ASSERT_EQ(
      cluster.connect_to(primary).run_command(append_identity({"CLUSTER", "ADDLEARNER"}, moved)),
      "OK");
  world.run_for(1s);
  moved.kill_process();
  moved.change_address();
  moved.start_process();
  cluster.get_network().restore_all_links();
  world.run_for(5s);
  ASSERT_THAT(moved.get_services().log.describe_unavailability(),
              HasSubstr("restart it at its former address"));

  RecoveryOperator recovery_operator(cluster);
  recovery_operator.record_damage(cluster.get_shards()[0].id);

  EXPECT_TRUE(world.run_until([&] { return moved.is_serving(); }, 5s));
}

TEST(MovedMemberTest, FindsAPrimaryThatItKnowsAsALearner) {
  Cluster cluster({.shard_count = 3});
  World& world = cluster.get_world();
  const std::vector<Machine*>& machines = cluster.get_shards()[0].machines;
  Machine& moved = *machines[1];
  Machine& learner = *machines[3];
  learner.start_process();
  cluster.get_network().isolate_machine(learner);
  const std::string old_id = format_identifier(machines[2]->get_services().log.get_node_id());
  ASSERT_EQ(cluster.connect_to(*machines[0])
                .run_command(append_identity({"CLUSTER", "REPLACEMEMBER", old_id}, learner)),
            "OK");
  world.run_for(500ms);
  moved.lose_power();
  moved.change_address();
  cluster.get_network().restore_all_links();
  world.run_for(2s);
  ASSERT_EQ(cluster.connect_to(learner).run_command({"CLUSTER", "FAILOVER"}), "OK");
  world.run_for(1s);

  moved.start_process();

  EXPECT_TRUE(world.run_until([&] { return moved.is_serving(); }, 5s));
}

class SplitClusterTest : public AddressChangeTest {
 protected:
  void move_shards_behind_partition() {
    const std::vector<Machine*> members = cluster.list_members(primary);
    const std::vector<Machine*> foreign_members = cluster.list_members(foreign_primary);
    for (const Machine* member : members) {
      for (const Machine* foreign_member : foreign_members) {
        network.cut_link(*member, *foreign_member);
        network.cut_link(*foreign_member, *member);
      }
    }
    for (size_t index = 0; index < members.size(); ++index) {
      move_machines({members[index], foreign_members[index]});
      world.run_for(5s);
    }
    world.run_for(15s);
  }

  void set_seed() {
    const std::string seed = format_text("{}:7000@{}", foreign_primary.get_name(),
                                         foreign_primary.get_address().peer_port);
    ASSERT_EQ(cluster.connect_to(primary).run_command({"CONFIG", "SET", "rejoin-seed", seed}),
              "OK");
  }
};

TEST_F(SplitClusterTest, SeedThatWasUnreachableAtFirstJoinsTheShards) {
  move_shards_behind_partition();
  set_seed();
  world.run_for(15s);
  network.restore_all_links();

  set_seed();

  EXPECT_TRUE(wait_until_rejoined());
}

TEST_F(SplitClusterTest, NewSeedJoinsServingShardsThatHaveLostEachOther) {
  move_shards_behind_partition();
  network.restore_all_links();
  ASSERT_FALSE(wait_until_rejoined());

  set_seed();

  EXPECT_TRUE(wait_until_rejoined());
}

TEST_F(AddressChangeTest, NewNodeThatMovesBeforeItHasALogSaysHowToReuseIt) {
  Machine& new_machine = *shard.machines.back();
  new_machine.start_process();
  network.cut_link(new_machine, primary);
  ASSERT_EQ(client.run_command(append_identity({"CLUSTER", "ADDLEARNER"}, new_machine)), "OK");
  world.run_for(1s);

  move_machines({&new_machine});
  world.run_for(1s);

  EXPECT_THAT(new_machine.get_services().shard.describe_unavailability(),
              testing::HasSubstr("empty its data directory"));
}

TEST_F(AddressChangeTest, DiskFromBeforeAMoveRejoinsAtAThirdAddress) {
  const MemoryFileSystem old_disk = replica.get_disk();
  for (int count = 0; count < 3; ++count) {
    replica.lose_power();
    replica.get_disk() = old_disk;
    move_machines({&replica});
    ASSERT_TRUE(wait_until_rejoined());
  }
}

}  // namespace
}  // namespace slotkv::simulation
