// Hot slots that saturate an event loop, and the leases with which hot nodes move.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "commands/server_context.h"
#include "simulation/cluster.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kHotSlotCount = 3;

// Slots 0 to 2 are hot, and start on the first of four shards.
class HotSlotsTest : public testing::Test {
 protected:
  explicit HotSlotsTest(size_t shared_host_count = 0)
      : cluster({.shard_count = 4,
                 .settings = make_settings(),
                 .shared_host_count = shared_host_count}) {}

  // A low threshold lets few requests be hot.
  static NodeSettings make_settings() {
    NodeSettings settings;
    settings.health.saturation_percent = 1;
    settings.health.balances_primaries = false;
    return settings;
  }
  static std::string make_key(size_t slot_index) { return get_hash_tag(make_slot(slot_index)); }

  void SetUp() override { set_cpu_busy(true); }
  void TearDown() override { EXPECT_THAT(world.get_violations(), testing::IsEmpty()); }

  void set_cpu_busy(bool is_busy) {
    for (Machine& machine : cluster.get_machines()) {
      machine.set_cpu_busy(is_busy);
    }
  }
  Machine& get_primary(size_t shard_index) {
    return *Cluster::find_primary(cluster.get_shards()[shard_index]);
  }
  // Returns the number of replies that are no error.
  int64_t run_pipeline(Machine& machine, const Command& command) {
    constexpr int kRequestCount = 600;
    BlockingClient& client = clients.try_emplace(&machine, world, machine).first->second;
    client.send_command({"READONLY"});
    for (int count = 0; count < kRequestCount; ++count) {
      client.send_command(command);
    }
    client.receive_reply();
    int64_t success_count = 0;
    for (int count = 0; count < kRequestCount; ++count) {
      success_count += client.receive_text().starts_with('-') ? 0 : 1;
    }
    return success_count;
  }
  void run_load(Duration duration) {
    for (const auto end_time = world.get_elapsed() + duration; world.get_elapsed() < end_time;) {
      for (size_t index = 0; index < kHotSlotCount; ++index) {
        if (Machine* owner = cluster.find_owner(make_slot(index))) {
          acknowledged_counts[index] += run_pipeline(*owner, {"INCR", make_key(index)});
        }
      }
      world.run_for(100ms);
    }
  }
  std::vector<Machine*> list_owners() {
    return {cluster.find_owner(Slot{0}), cluster.find_owner(Slot{1}), cluster.find_owner(Slot{2})};
  }
  size_t count_owners() {
    const std::vector<Machine*> owners = list_owners();
    return std::set(owners.begin(), owners.end()).size();
  }
  std::string run_on_primary(size_t shard_index, const Command& command) {
    return cluster.connect_to(get_primary(shard_index)).run_command(command);
  }

  Cluster cluster;
  World& world = cluster.get_world();
  std::map<Machine*, BlockingClient> clients;
  std::array<int64_t, kHotSlotCount> acknowledged_counts{};
};

TEST_F(HotSlotsTest, EachGetsItsOwnShardAndStaysThere) {
  ASSERT_EQ(run_on_primary(0, {"SET", make_key(1) + "large", std::string(100'000, 'v')}), "OK");
  run_load(4s);
  ASSERT_EQ(count_owners(), 3);
  const std::vector<Machine*> owners = list_owners();
  EXPECT_EQ(owners[1], &get_primary(0));

  for (Machine* owner : owners) {
    ASSERT_EQ(
        cluster.connect_to(*owner).run_command({"CONFIG", "SET", "hot-slot-hold-off-ms", "1"}),
        "OK");
  }
  run_load(10s);
  EXPECT_EQ(list_owners(), owners);
  for (size_t index = 0; index < kHotSlotCount; ++index) {
    EXPECT_EQ(cluster.connect_to(*owners[index]).run_command({"GET", make_key(index)}),
              std::to_string(acknowledged_counts[index]));
  }
}

TEST_F(HotSlotsTest, StayWhileTheLoopIsNotSaturated) {
  set_cpu_busy(false);
  run_load(6s);
  EXPECT_EQ(count_owners(), 1);
}

TEST_F(HotSlotsTest, StayWhileTheSettingIsOff) {
  ASSERT_EQ(run_on_primary(0, {"CONFIG", "SET", "spread-hot-slots", "no"}), "OK");
  run_load(6s);
  EXPECT_EQ(count_owners(), 1);
  ASSERT_EQ(run_on_primary(0, {"CONFIG", "SET", "spread-hot-slots", "yes"}), "OK");
  run_load(3s);
  EXPECT_EQ(count_owners(), 3);
}

TEST_F(HotSlotsTest, StayIfARequestHasSpannedThem) {
  ASSERT_EQ(run_on_primary(0, {"MSET", make_key(0) + "a", "1", make_key(2) + "b", "1"}), "OK");
  run_load(6s);
  EXPECT_EQ(count_owners(), 2);
  EXPECT_EQ(list_owners()[0], list_owners()[2]);

  ASSERT_EQ(run_on_primary(
                0, {"CONFIG", "SET", "spread-spanned-slots", "yes", "hot-slot-hold-off-ms", "1"}),
            "OK");
  run_load(6s);
  EXPECT_EQ(count_owners(), 3);
}

TEST_F(HotSlotsTest, StayIfARequestHasSpannedThemOnAFormerPrimary) {
  ASSERT_EQ(run_on_primary(0, {"MSET", make_key(0) + "a", "1", make_key(2) + "b", "1"}), "OK");
  Machine& successor = *cluster.get_shards()[0].machines[1];
  ASSERT_EQ(cluster.connect_to(successor).run_command({"CLUSTER", "FAILOVER"}), "OK");
  ASSERT_TRUE(world.run_until([&] { return successor.has_role(ServingRole::kPrimary); }, 5s));
  run_load(6s);
  ASSERT_GE(count_owners(), 2);
  EXPECT_EQ(list_owners()[0], list_owners()[2]);
}

TEST_F(HotSlotsTest, StayIfATransactionHasWatchedAnotherSlot) {
  BlockingClient client(world, get_primary(0));
  ASSERT_EQ(client.run_command({"WATCH", make_key(0)}), "OK");
  ASSERT_EQ(client.run_command({"MULTI"}), "OK");
  ASSERT_EQ(client.run_command({"SET", make_key(2) + "b", "1"}), "QUEUED");
  ASSERT_THAT(client.run_command({"EXEC"}), testing::HasSubstr("OK"));
  run_load(6s);
  EXPECT_EQ(count_owners(), 2);
  EXPECT_EQ(list_owners()[0], list_owners()[2]);
}

TEST_F(HotSlotsTest, StayIfAScriptHasUsedAnUndeclaredKeyOfAnotherSlot) {
  ASSERT_EQ(run_on_primary(0, {"EVAL", "return redis.call('SET', ARGV[1], 1)", "1", make_key(0),
                               make_key(2) + "b"}),
            "OK");
  run_load(6s);
  EXPECT_EQ(count_owners(), 2);
  EXPECT_EQ(list_owners()[0], list_owners()[2]);
}

TEST_F(HotSlotsTest, WaitForAnImportIntoTheirShard) {
  BlockingClient source = cluster.connect_to(get_primary(0));
  ASSERT_FALSE(
      source.run_command({"IMPORT", "BEGIN", "job", "SLOTSRANGE", "9", "9"}).starts_with('-'));
  run_load(6s);
  EXPECT_EQ(count_owners(), 1);
  ASSERT_EQ(source.run_command({"IMPORT", "ABORT", "job"}), "OK");
  run_load(8s);
  EXPECT_EQ(count_owners(), 3);
}

TEST_F(HotSlotsTest, WaitAfterAnOperatorsMigration) {
  ASSERT_EQ(run_on_primary(0, {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", "9", "9", "NODE",
                               format_identifier(get_primary(1).get_services().log.get_node_id())}),
            "OK");
  run_load(10s);
  EXPECT_EQ(count_owners(), 1);
}

TEST_F(HotSlotsTest, WaitForABackupOfAnyShard) {
  BlockingClient reader = cluster.connect_to(get_primary(3));
  ASSERT_FALSE(reader.run_command({"BACKUP", "BEGIN"}).starts_with('-'));
  run_load(4s);
  EXPECT_EQ(count_owners(), 1);
}

TEST_F(HotSlotsTest, AvoidADrainingShard) {
  cluster.get_shards()[1].machines[2]->get_services().settings.profile.is_draining = true;
  cluster.get_shards()[2].machines[2]->get_services().settings.profile.is_draining = true;
  run_load(6s);
  EXPECT_THAT(list_owners(), testing::Each(testing::AnyOf(&get_primary(0), &get_primary(3))));
  EXPECT_EQ(count_owners(), 2);
}

class HotNodesTest : public HotSlotsTest {
 protected:
  HotNodesTest() : HotSlotsTest(/*shared_host_count=*/3) {}
};

// No agent moves a node here, so the lease must also pass on from a member that stays.
TEST_F(HotNodesTest, MembersGetTheLeaseOneAtATime) {
  const std::span members(cluster.get_shards()[0].machines.data(), Cluster::kFounderCount);
  const auto list_holders_during = [&](Duration duration) {
    std::set<Machine*> holders;
    for (const auto end_time = world.get_elapsed() + duration; world.get_elapsed() < end_time;) {
      size_t holder_count = 0;
      for (Machine* member : members) {
        if (member->is_running() && member->get_services().shard.get_move_advice().has_move_lease) {
          holders.insert(member);
          ++holder_count;
          EXPECT_EQ(members[0]->get_services().shard.get_move_advice().must_stay,
                    member != members[0]);
        }
      }
      EXPECT_LE(holder_count, 1);
      for (Machine* member : members) {
        if (member->is_running()) {
          run_pipeline(*member, {"GET", make_key(0)});
        }
      }
      world.run_for(50ms);
    }
    return holders;
  };
  EXPECT_EQ(list_holders_during(12s).size(), 3);
  members[2]->get_services().settings.profile.is_draining = true;
  list_holders_during(2s);
  EXPECT_THAT(list_holders_during(5s), testing::Each(members[2]));
}

}  // namespace
}  // namespace slotkv::simulation
