#include "topology/cluster_map.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "util/random.h"

namespace slotkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

ShardRecord make_shard(uint64_t id, uint64_t term, uint64_t sequence, uint64_t primary_index = 0) {
  ShardRecord shard{ShardId{id}, term, sequence, NodeId{id * 10 + primary_index}};
  for (uint16_t index = 0; index < 3; ++index) {
    shard.nodes.push_back({NodeId{id * 10 + index}, {format_text("host{}", id), index, index}});
  }
  return shard;
}

SlotRange make_range(size_t first, size_t last) { return {make_slot(first), make_slot(last)}; }

SlotAssignment make_assignment(uint64_t epoch, uint64_t owner) {
  return {SlotEpoch{epoch}, ShardId{owner}};
}

MapDelta draw_delta(Random& random) {
  const size_t first = random.draw_below(kSlotCount);
  const size_t length = random.draw_below(size_t{1} << random.draw_below(13));
  MapDelta delta;
  delta.assignments.push_back(
      {make_range(first - std::min(first, length), std::min(first + length, kSlotCount - 1)),
       make_assignment(1 + random.draw_below(20), 1 + random.draw_below(3))});
  delta.shards.push_back(make_shard(1 + random.draw_below(30), random.draw_below(3),
                                    random.draw_below(3), random.draw_below(3)));
  if (random.draw_boolean(0.05)) {
    delta.removed_shard_ids.push_back(ShardId{1 + random.draw_below(30)});
  }
  return delta;
}

TEST(ClusterMapTest, KeepsTheHigherEpochOfEachSlot) {
  ClusterMap map;
  map.merge_assignment(make_range(10, 19), make_assignment(3, 1));
  map.merge_assignment(make_range(5, 24), make_assignment(2, 2));
  map.merge_assignment(make_range(20, 21), make_assignment(4, 1));

  EXPECT_EQ(map.get_assignment(Slot{4}), SlotAssignment{});
  EXPECT_EQ(map.get_assignment(Slot{19}), make_assignment(3, 1));
  EXPECT_THAT(map.list_owned_ranges(), ElementsAre(OwnedRange{make_range(5, 9), ShardId{2}},
                                                   OwnedRange{make_range(10, 21), ShardId{1}},
                                                   OwnedRange{make_range(22, 24), ShardId{2}}));
  EXPECT_EQ(format_slot_set(map.group_slots_by_owner().at(ShardId{2})), "5-9,22-24");
}

TEST(ClusterMapTest, OrdersShardRecordsByTermThenSequence) {
  ClusterMap map;
  map.merge_shard(make_shard(1, /*term=*/2, /*sequence=*/1, /*primary_index=*/1));
  map.merge_shard(make_shard(1, /*term=*/1, /*sequence=*/9, /*primary_index=*/2));
  EXPECT_EQ(map.find_shard(ShardId{1})->get_primary().id, NodeId{11});
  map.merge_shard(make_shard(1, /*term=*/2, /*sequence=*/2, /*primary_index=*/0));
  EXPECT_EQ(map.find_shard_of_node(NodeId{12})->get_primary().id, NodeId{10});
  EXPECT_EQ(map.find_shard_of_node(NodeId{13}), nullptr);
  EXPECT_EQ(map.get_membership_version(), 1);
}

TEST(ClusterMapTest, TombstoneWinsOverEveryRecord) {
  ClusterMap map;
  map.merge_shard(make_shard(1, 1, 1));
  map.merge_shard_removal(ShardId{1});
  map.merge_shard(make_shard(1, 9, 9));
  EXPECT_TRUE(map.get_shards().empty());
  EXPECT_THAT(map.take_changes().removed_shard_ids, ElementsAre(ShardId{1}));
}

TEST(ClusterMapTest, ReportsOnlyNewRecordsAsChanges) {
  ClusterMap map;
  map.merge_shard(make_shard(1, 1, 1));
  map.merge_assignment(make_range(0, 99), make_assignment(2, 1));
  map.take_changes();
  const uint64_t version = map.get_version();

  ASSERT_TRUE(map.merge_encoded(map.encode_map()));
  EXPECT_EQ(map.get_version(), version);
  EXPECT_FALSE(map.has_changes());

  map.merge_assignment(make_range(90, 109), make_assignment(1, 2));
  EXPECT_THAT(map.take_changes().assignments,
              ElementsAre(AssignedRange{make_range(100, 109), make_assignment(1, 2)}));
}

TEST(ClusterMapTest, RejectsTruncatedAndForeignMaps) {
  ClusterMap source;
  source.set_cluster_id(ClusterId{7});
  source.merge_shard(make_shard(1, 1, 1));
  source.merge_assignment(make_range(0, 99), make_assignment(1, 1));
  const std::string encoded = source.encode_map();

  ClusterMap map;
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(map.merge_encoded(encoded.substr(0, size))) << "size=" << size;
  }
  EXPECT_EQ(map.get_version(), 0);
  map.set_cluster_id(ClusterId{8});
  EXPECT_THAT(map.merge_encoded(encoded).get_error().message, HasSubstr("belongs to cluster"));
  EXPECT_TRUE(map.get_shards().empty());
}

TEST(ClusterMapTest, MatchesPerSlotModelInAnyMergeOrder) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    SCOPED_TRACE(format_text("seed={}", seed));
    Random random(seed);
    std::vector<MapDelta> deltas(200);
    std::ranges::generate(deltas, [&] { return draw_delta(random); });

    std::vector<SlotAssignment> expected(kSlotCount);
    ClusterMap map;
    ClusterMap change_recipient;
    for (const MapDelta& delta : deltas) {
      const uint64_t previous_root = map.get_digest().get_root();
      map.merge_delta(delta);
      ASSERT_EQ(map.get_digest().get_root() != previous_root, map.has_changes());
      change_recipient.merge_delta(map.take_changes());
      const auto& [slots, assignment] = delta.assignments.front();
      for (size_t index = slots.first.value; index <= slots.last.value; ++index) {
        expected[index] = std::max(expected[index], assignment);
      }
    }
    for (size_t index = 0; index < kSlotCount; ++index) {
      ASSERT_EQ(map.get_assignment(make_slot(index)), expected[index]) << "slot=" << index;
    }

    ClusterMap reversed;
    std::for_each(deltas.rbegin(), deltas.rend(),
                  [&](auto& delta) { reversed.merge_delta(delta); });
    ClusterMap decoded;
    ASSERT_TRUE(decoded.merge_encoded(map.encode_map()));
    for (const ClusterMap* copy : {&change_recipient, &reversed, &decoded}) {
      EXPECT_EQ(copy->encode_map(), map.encode_map());
      EXPECT_EQ(copy->get_digest().get_root(), map.get_digest().get_root());
    }
  }
}

}  // namespace
}  // namespace slotkv
