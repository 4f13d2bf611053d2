#include <gtest/gtest.h>

#include "bench/driver/routing_table.h"
#include "bench/transfers/transfer_plan.h"
#include "unit/bench/slot_map_builder.h"

namespace slotkv::bench {
namespace {

using Ports = std::vector<uint16_t>;

Ports list_ports(const RoutingTable& routing, uint16_t slot) {
  Ports ports;
  for (const NodeIndex node : routing.get_members(routing.get_slot_shard(Slot{slot}))) {
    ports.push_back(routing.get_endpoint(node).port);
  }
  return ports;
}

client::SlotMap make_two_shards() {
  return make_slot_map({{0, 8191, {1, 2, 3}}, {8192, 16383, {4, 5, 6}}});
}

TEST(RoutingTableTest, RedirectMovesOneSlotToAllMembersOfItsNewShard) {
  RoutingTable routing(make_two_shards());
  routing.apply_redirect({.slot = Slot{7}, .endpoint = {"node", 4}});
  EXPECT_EQ(list_ports(routing, 7), (Ports{4, 5, 6}));
  EXPECT_EQ(list_ports(routing, 8), (Ports{1, 2, 3}));
}

TEST(RoutingTableTest, StaleMapDoesNotUndoAFailover) {
  RoutingTable routing(make_two_shards());
  routing.set_primary(routing.apply_redirect({.slot = Slot{7}, .endpoint = {"node", 3}}));
  routing.apply_map(make_two_shards());
  EXPECT_EQ(list_ports(routing, 8), (Ports{3, 1, 2}));
}

TEST(RoutingTableTest, MapCompletesAShardThatARedirectIntroduced) {
  RoutingTable routing(make_slot_map({{0, 16383, {1, 2, 3}}}));
  routing.apply_redirect({.slot = Slot{9000}, .endpoint = {"node", 4}});
  EXPECT_EQ(list_ports(routing, 9000), Ports{4});
  EXPECT_EQ(routing.find_shard_slot(routing.get_slot_shard(Slot{9000}), Slot{5}), Slot{9000});
  routing.apply_map(make_two_shards());
  EXPECT_EQ(list_ports(routing, 9000), (Ports{4, 5, 6}));
}

TEST(TransferPlanTest, SpreadsSlotsBytesAndConnectionsOverTheShards) {
  const TransferConfig config{
      .moving_slot_count = 301, .import_bytes = 1000, .import_connection_count = 9};
  EXPECT_EQ(
      plan_transfers(make_two_shards(), WorkloadConfig().slots, config),
      (std::vector<TransferRange>{
          {{Slot{0}, Slot{150}}, Slot{8191}, Slot{16383}, 500, 5, {Slot{0}, Slot{8190}}},
          {{Slot{8192}, Slot{8341}}, Slot{16383}, Slot{8191}, 500, 4, {Slot{8192}, Slot{16382}}}}));
}

TEST(TransferPlanTest, MovesOnlyWorkloadSlotsAndNeverAnAnchor) {
  EXPECT_EQ(
      plan_transfers(make_two_shards(), *parse_slot_set("8000-8191"), {.moving_slot_count = 300}),
      (std::vector<TransferRange>{
          {{Slot{8000}, Slot{8190}}, Slot{8191}, Slot{16383}, 0, 17, {Slot{8000}, Slot{8190}}}}));
}

TEST(TransferPlanTest, SweepWrapsAroundWithinTheMovableSlots) {
  TransferRange range{.slots = {Slot{10}, Slot{12}}, .movable_slots = {Slot{10}, Slot{17}}};
  range.advance_slots();
  EXPECT_EQ(range.slots, (SlotRange{Slot{13}, Slot{15}}));
  range.advance_slots();
  EXPECT_EQ(range.slots, (SlotRange{Slot{10}, Slot{12}}));
}

TEST(TransferPlanTest, SingleShardImportsIntoItsOwnSlots) {
  EXPECT_EQ(plan_transfers(make_slot_map({{0, 16383, {1}}}), WorkloadConfig().slots,
                           {.moving_slot_count = 10, .import_bytes = 5}),
            (std::vector<TransferRange>{
                {{Slot{0}, Slot{9}}, Slot{16383}, Slot{16383}, 5, 17, {Slot{0}, Slot{16382}}}}));
}

}  // namespace
}  // namespace slotkv::bench
