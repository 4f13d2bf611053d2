#include "cli/cluster/health.h"

#include <gmock/gmock.h>

namespace slotkv::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class HealthTest : public testing::Test {
 protected:
  HealthTest() {
    for (uint16_t number = 1; number <= kNodesPerShard; ++number) {
      shard.nodes.push_back({NodeId{number}, {"host", number}});
    }
  }

  // Every node confirms what the map says.
  ClusterSnapshot make_snapshot() const {
    ClusterSnapshot snapshot;
    snapshot.map.merge_shard(shard);
    snapshot.map.merge_assignment(slots, {SlotEpoch{1}, shard.id});
    for (const NodeRecord& node : shard.nodes) {
      snapshot.states[node.id] =
          NodeState{.id = node.id,
                    .address = node.address,
                    .role = node.id == shard.primary_id ? NodeRole::kPrimary : NodeRole::kReplica,
                    .map_digest = snapshot.map.get_digest().format_root(),
                    .owned_slots = {{slots}}};
    }
    return snapshot;
  }

  ShardRecord shard{.id = {1}, .term = 2, .primary_id = {1}};
  SlotRange slots{Slot{0}, make_slot(kSlotCount - 1)};
};

TEST_F(HealthTest, AcceptsConsistentCluster) {
  EXPECT_THAT(find_problems(make_snapshot()), ElementsAre());
}

TEST_F(HealthTest, AcceptsADifferingMapOnlyWhileItChanges) {
  const ClusterSnapshot earlier = make_snapshot();
  ClusterSnapshot snapshot = earlier;
  snapshot.states.at(NodeId{2})->map_digest = "other";
  EXPECT_THAT(find_problems(snapshot, &earlier), ElementsAre());
  EXPECT_THAT(find_problems(snapshot, &snapshot), ElementsAre(HasSubstr("map differs")));
}

TEST_F(HealthTest, ReportsUnownedSlots) {
  slots.first = Slot{10};
  EXPECT_THAT(find_problems(make_snapshot()), ElementsAre("slots 0-9 have no owner"));
}

TEST_F(HealthTest, ReportsLaggingReplicaAndMissingVoter) {
  shard.nodes[1].is_serving = false;
  shard.nodes[2].is_voter = false;
  EXPECT_THAT(
      find_problems(make_snapshot()),
      ElementsAre(HasSubstr("host:2 is not in sync"), HasSubstr("voter_count=2 learner_count=1")));
}

TEST_F(HealthTest, ReportsUnreachableAndUnavailableNodes) {
  ClusterSnapshot snapshot = make_snapshot();
  snapshot.states[{1}] = Error{"host:1: connection refused"};
  snapshot.states[{2}]->role = NodeRole::kUnavailable;
  snapshot.states[{2}]->reason = "recovering";
  EXPECT_THAT(find_problems(snapshot), ElementsAre(HasSubstr("host:1: connection refused"),
                                                   HasSubstr("host:2 is unavailable: recovering")));
}

TEST_F(HealthTest, ReportsDisagreementsWithTheMap) {
  ClusterSnapshot snapshot = make_snapshot();
  snapshot.states[{1}]->owned_slots = *parse_slot_set("1-16383");
  snapshot.states[{2}]->role = NodeRole::kPrimary;
  snapshot.states[{3}]->map_digest = "other";
  EXPECT_THAT(find_problems(snapshot),
              ElementsAre(HasSubstr("host:2 is a primary, but the map names host:1"),
                          HasSubstr("its log has slots [1-16383], but the map has [0-16383]"),
                          "the cluster map differs on 1 of 3 nodes, including host:3"));
}

TEST_F(HealthTest, ReportsASmallerMemoryLimitAsAProblemOnceTheDataApproachesIt) {
  ClusterSnapshot snapshot = make_snapshot();
  const auto set_served_bytes = [&](uint64_t served_bytes) {
    for (auto& [id, state] : snapshot.states) {
      state->max_memory_bytes = state->max_served_bytes = id == NodeId{3} ? 100 : 400;
      state->served_bytes = served_bytes;
    }
  };
  set_served_bytes(50);
  EXPECT_THAT(find_problems(snapshot), ElementsAre());
  EXPECT_THAT(find_warnings(snapshot), ElementsAre(HasSubstr("host:3 has maxmemory=100B")));
  set_served_bytes(90);
  EXPECT_THAT(find_problems(snapshot), ElementsAre(HasSubstr("host:3 has maxmemory=100B")));
}

TEST_F(HealthTest, ReportsTwoMembersOfAShardInOneServer) {
  ClusterSnapshot snapshot = make_snapshot();
  snapshot.states[{1}]->server_id = "first";
  snapshot.states[{2}]->server_id = "second";
  EXPECT_THAT(find_problems(snapshot), ElementsAre());
  snapshot.states[{2}]->server_id = "first";
  EXPECT_THAT(find_problems(snapshot), ElementsAre(HasSubstr("host:2 shares its server")));
}

TEST_F(HealthTest, AcceptsAMapWithoutZonesOnANodeOfVersion1) {
  const std::string version1_digest = make_snapshot().map.get_digest().format_root();
  shard.nodes[0].profile.zone = "a";
  ClusterSnapshot snapshot = make_snapshot();
  snapshot.states[{1}]->format_version = kFormatVersion2;
  snapshot.states[{2}]->map_digest = snapshot.states[{3}]->map_digest = version1_digest;
  EXPECT_THAT(find_problems(snapshot), ElementsAre());
}

}  // namespace
}  // namespace slotkv::cli
