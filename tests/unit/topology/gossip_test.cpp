#include "topology/gossip.h"

#include <gtest/gtest.h>

#include <bit>
#include <cstdio>
#include <cstdlib>

#include "topology/gossip_messages.h"
#include "unit/topology/gossip_network.h"
#include "util/serialization.h"

namespace slotkv {
namespace {

std::optional<int64_t> read_integer_variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? std::nullopt : parse_int64(value);
}

// SLOTKV_GOSSIP_SHARDS=1000 runs the scenarios with 3,000 nodes.
std::vector<int64_t> list_shard_counts() {
  if (const auto shard_count = read_integer_variable("SLOTKV_GOSSIP_SHARDS")) {
    return {*shard_count};
  }
  return {3, 120};
}

class GossipSimulationTest : public testing::TestWithParam<int64_t> {
 protected:
  void expect_convergence_within(Duration timeout) {
    const std::optional<Duration> elapsed = network.run_until_converged(timeout);
    ASSERT_TRUE(elapsed) << "seed=" << seed;
    network.run_for(2 * kGossipPushInterval);  // Counts the last, redundant pushes too.
    const GossipTraffic traffic = network.take_traffic();
    std::puts(format_text("seed={} node_count={} convergence_ms={} messages_per_node={} "
                          "bytes_per_node={} max_link_count={}",
                          seed, node_count, *elapsed / 1ms, traffic.message_count / node_count,
                          traffic.byte_count / node_count, network.count_max_links())
                  .c_str());
  }

  void run_continuous_handoffs(Duration duration) {
    constexpr Duration kHandoffInterval = 1ms;
    for (Duration elapsed{}; elapsed < duration; elapsed += kHandoffInterval) {
      network.publish_handoff(draw_node_index(), draw_slot());
      network.run_for(kHandoffInterval);
    }
  }

  Slot draw_slot() { return make_slot(network.get_random().draw_below(kSlotCount)); }
  size_t draw_node_index() { return network.get_random().draw_below(node_count); }

  const uint64_t seed = read_integer_variable("SLOTKV_GOSSIP_SEED").value_or(1);
  GossipNetwork network{static_cast<size_t>(GetParam()), seed};
  const size_t node_count = network.count_nodes();
};

INSTANTIATE_TEST_SUITE_P(Shards, GossipSimulationTest, testing::ValuesIn(list_shard_counts()),
                         testing::PrintToStringParamName());

TEST_P(GossipSimulationTest, IdleNodeSendsTwoDigestsAndTimesPerSecondOverLogarithmicLinks) {
  network.run_for(10s);
  const GossipTraffic traffic = network.take_traffic();
  EXPECT_EQ(traffic.message_count, 40 * node_count);
  EXPECT_LE(traffic.byte_count, 21 * traffic.message_count);
  EXPECT_EQ(network.count_max_links(), std::bit_width(node_count - 1));
}

TEST_P(GossipSimulationTest, UnrelatedClocksConvergeAndStayCloseDespiteDrift) {
  for (size_t index = 0; index < node_count; ++index) {
    network.advance_clock(index, Duration(network.get_random().draw_below(100h / 1us)));
  }
  network.run_for(4 * std::bit_width(node_count) * kGossipDigestInterval);
  Duration max_spread{};
  for (int second = 0; second < 60; ++second) {
    for (size_t index = 0; index < node_count; index += 2) {
      network.advance_clock(index, 100us);
    }
    network.run_for(1s);
    max_spread = std::max(max_spread, network.measure_clock_spread());
  }
  std::puts(format_text("seed={} max_spread_us={}", seed, max_spread / 1us).c_str());
  EXPECT_LE(max_spread, 4 * 2ms);  // A message takes up to 2 ms.
}

TEST_P(GossipSimulationTest, SpreadsOneFailover) {
  network.stop_node(0);
  network.publish_promotion(1);
  expect_convergence_within(50ms);
}

TEST_P(GossipSimulationTest, Spreads300SimultaneousHandoffs) {
  for (int count = 0; count < 300; ++count) {
    network.publish_handoff(draw_node_index(), draw_slot());
  }
  expect_convergence_within(250ms);
}

TEST_P(GossipSimulationTest, MessageRateDuringContinuousHandoffsIsIndependentOfTheNodeCount) {
  run_continuous_handoffs(1s);
  network.take_traffic();
  run_continuous_handoffs(1s);
  const GossipTraffic traffic = network.take_traffic();
  std::puts(format_text("per node and second: message_count={} byte_count={}",
                        traffic.message_count / node_count, traffic.byte_count / node_count)
                .c_str());
  const uint64_t push_count = 1s / kGossipPushInterval * kGossipMessagesPerInterval;
  const uint64_t repair_message_count = 4 * (1s / kGossipDigestInterval);
  const uint64_t clock_report_count = 1s / kGossipDigestInterval;
  EXPECT_LE(traffic.message_count,
            (push_count + repair_message_count + clock_report_count) * node_count);
  expect_convergence_within(250ms);
}

TEST_P(GossipSimulationTest, NodesOfOneServerShareTheMessageRateDuringContinuousHandoffs) {
  const size_t group_size = std::min<size_t>(20, node_count);
  network.group_nodes(node_count, group_size);
  run_continuous_handoffs(1s);
  network.take_traffic();
  run_continuous_handoffs(1s);
  const uint64_t push_count = 1s / kGossipPushInterval * kGossipMessagesPerInterval *
                              kMaxGossipRateFactor * (node_count / group_size);
  const uint64_t other_message_count = 5 * (1s / kGossipDigestInterval) * node_count;
  EXPECT_LE(network.take_traffic().message_count, push_count + other_message_count);
  expect_convergence_within(250ms);
}

TEST_P(GossipSimulationTest, ContinuousHandoffsReachSingleNodesAmongLargeServers) {
  network.group_nodes(node_count - 6, /*group_size=*/20);
  run_continuous_handoffs(2s);
  expect_convergence_within(250ms);
}

TEST_P(GossipSimulationTest, SpreadsFailoverBetweenLargeServersDuringContinuousHandoffs) {
  network.group_nodes(node_count, /*group_size=*/20);
  run_continuous_handoffs(2s);
  network.publish_promotion(1);
  expect_convergence_within(100ms);
}

TEST_P(GossipSimulationTest, SpreadsFailoversOfOneThirdOfThePrimaries) {
  for (size_t index = 0; index < node_count; index += 9) {
    network.stop_node(index);
    network.publish_promotion(index + 1);
  }
  expect_convergence_within(250ms);
}

TEST_P(GossipSimulationTest, SpreadsFailoverWhileOneThirdOfTheNodesAreDown) {
  for (size_t index = 0; index < node_count; index += 3) {
    network.stop_node(index);
  }
  network.publish_promotion(1);
  expect_convergence_within(50ms);
}

TEST_P(GossipSimulationTest, MergesBothSidesAfterPartitionHeals) {
  for (size_t index = 0; index < node_count; index += 2) {
    network.set_partition(index, 1);
  }
  for (size_t index = 0; index < node_count; index += 9) {
    network.publish_promotion(index + 1);
    network.publish_handoff(index, draw_slot());
  }
  ASSERT_FALSE(network.run_until_converged(2s));
  network.take_traffic();
  for (size_t index = 0; index < node_count; index += 2) {
    network.set_partition(index, 0);
  }
  expect_convergence_within(1s);
}

TEST_P(GossipSimulationTest, RepairsNodeThatMissedPushes) {
  network.set_partition(0, 1);
  network.publish_handoff(3, draw_slot());
  network.publish_delta(3, {.removed_shard_ids = {network.get_shard_id(2)}});
  network.run_for(2s);
  network.take_traffic();
  network.set_partition(0, 0);
  expect_convergence_within(1s);
}

TEST_P(GossipSimulationTest, AnnouncesAddedShard) {
  network.add_shard();
  expect_convergence_within(250ms);
}

TEST_P(GossipSimulationTest, ConvergesWhenHalfOfTheMessagesAreLost) {
  network.set_loss_probability(0.5);
  for (int count = 0; count < 30; ++count) {
    network.publish_handoff(draw_node_index(), draw_slot());
  }
  expect_convergence_within(60s);
}

struct CountingSender : PeerSender {
  void send_parts(const Endpoint&, PeerChannel, std::span<const std::string_view> parts) override {
    const GossipMessage::Body body = decode_value<GossipMessage>(parts[0]).value().body;
    push_count += std::holds_alternative<MapDelta>(body) ? 1 : 0;
    digest_count += std::holds_alternative<GossipMessage::RootDigest>(body) ? 1 : 0;
  }

  int push_count = 0;
  int digest_count = 0;
};

TEST(GossipTest, StartsWithOneDigestOnlyWhileTheClusterIsBeingCreated) {
  const ClusterMap source = GossipNetwork(/*shard_count=*/8, /*random_seed=*/1).get_expected_map();
  for (const uint64_t term : {0, 2}) {
    ClusterMap map;
    map.set_cluster_id(source.get_cluster_id());
    for (auto [id, shard] : source.get_shards()) {
      shard.term = term;
      map.merge_shard(shard);
    }
    CountingSender sender;
    Gossip(map, sender, /*random_seed=*/1)
        .flush_output(map.get_shards().begin()->second.primary_id, {});
    EXPECT_EQ(sender.digest_count, term == 0 ? 1 : 5);
  }
}

TEST(GossipTest, UnlistedNodeSendsItsDigestToEveryMemberInTurn) {
  struct RecordingSender : PeerSender {
    void send_parts(const Endpoint& recipient, PeerChannel /*channel*/,
                    std::span<const std::string_view> /*parts*/) override {
      ports.insert(recipient.port);
    }
    std::set<uint16_t> ports;
  };
  ClusterMap map = GossipNetwork(/*shard_count=*/3, /*random_seed=*/1).get_expected_map();
  RecordingSender sender;
  Gossip gossip(map, sender, /*random_seed=*/1);
  for (int interval = 0; interval <= 9; ++interval) {
    gossip.flush_output(NodeId{1}, MonotonicTime{} + interval * kGossipDigestInterval);
  }
  EXPECT_EQ(sender.ports.size(), 9);
}

TEST(GossipTest, AfterABurstPushesHandoffsToTwoNeighborsButFailoversToAll) {
  ClusterMap map = GossipNetwork(/*shard_count=*/8, /*random_seed=*/1).get_expected_map();
  ShardRecord shard = map.get_shards().begin()->second;
  CountingSender sender;
  Gossip gossip(map, sender, /*random_seed=*/1);
  MonotonicTime now;
  const auto count_next_pushes = [&] {
    now += kGossipPushInterval;
    gossip.flush_output(shard.primary_id, now);
    return std::exchange(sender.push_count, 0);
  };
  ASSERT_EQ(count_next_pushes(), 0);
  for (uint64_t index = 0; index < 40; ++index) {
    map.merge_assignment({Slot{0}, Slot{0}}, {SlotEpoch{2 + index}, shard.id});
    EXPECT_EQ(count_next_pushes(), index < 32 ? 5 : 2) << "index=" << index;
  }
  for (const int expected_count : {2, 1, 0}) {
    EXPECT_EQ(count_next_pushes(), expected_count);
  }
  ++shard.term;
  map.merge_shard(shard);
  EXPECT_EQ(count_next_pushes(), 5);
}

std::string encode_removal(ClusterId cluster_id) {
  return encode_value(GossipMessage{cluster_id, MapDelta{.removed_shard_ids = {ShardId{5}}}});
}

TEST(GossipTest, SharesAssignmentsOnlyWithMembersOfTheSameCluster) {
  const ClusterMap source = GossipNetwork(/*shard_count=*/2, /*random_seed=*/1).get_expected_map();
  std::array<ClusterMap, 4> maps{source, source, source, ClusterMap()};
  maps[3].set_cluster_id(ClusterId{source.get_cluster_id().value + 1});
  CountingSender sender;
  const auto group = std::make_shared<GossipGroup>();
  std::deque<Gossip> members;
  for (ClusterMap& map : maps) {
    members.emplace_back(map, sender, /*random_seed=*/1).join_group(group);
    members.back().flush_output(NodeId{members.size()}, MonotonicTime{});
  }
  members[2].join_group(std::make_shared<GossipGroup>());

  const SlotAssignment assignment{SlotEpoch{9}, source.get_shards().begin()->first};
  maps[0].merge_assignment({Slot{5}, Slot{5}}, assignment);
  members[0].flush_output(NodeId{1}, MonotonicTime{1s});
  EXPECT_TRUE(group->take_shared_change());
  EXPECT_EQ(maps[1].get_assignment(Slot{5}), assignment);
  EXPECT_NE(maps[2].get_assignment(Slot{5}), assignment);
  EXPECT_NE(maps[3].get_assignment(Slot{5}), assignment);

  const int push_count = sender.push_count;
  members[1].flush_output(NodeId{2}, MonotonicTime{1s});
  EXPECT_EQ(sender.push_count, 2 * push_count);
  EXPECT_FALSE(group->take_shared_change());
}

TEST(GossipTest, DropsForeignAndMalformedMessages) {
  ClusterMap map;
  CountingSender sender;
  Gossip gossip(map, sender, /*random_seed=*/1);
  gossip.handle_message({}, encode_removal(ClusterId{}), {});
  EXPECT_EQ(gossip.get_next_wakeup(), MonotonicTime::max());

  map.set_cluster_id(ClusterId{1});
  const uint64_t version = map.get_version();
  gossip.handle_message({}, encode_removal(ClusterId{2}), {});
  gossip.handle_message({}, encode_removal(ClusterId{1}) + "x", {});
  const MapDelta without_primary{.shards = {{.id = ShardId{5}, .primary_id = NodeId{6}}}};
  gossip.handle_message({}, encode_value(GossipMessage{ClusterId{1}, without_primary}), {});
  const GossipMessage::ClockReport overflowing_report{Duration::max()};
  gossip.handle_message({}, encode_value(GossipMessage{ClusterId{1}, overflowing_report}), {});
  EXPECT_EQ(gossip.get_clock().get_time({}), 0us);
  EXPECT_EQ(map.get_version(), version);

  gossip.handle_message({}, encode_removal(ClusterId{1}), {});
  EXPECT_TRUE(map.is_shard_removed(ShardId{5}));
}

}  // namespace
}  // namespace slotkv
