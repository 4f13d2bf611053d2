// Recovers random shards from survivors that have missed random parts of running migrations.

#include "simulation/cluster_inspector.h"
#include "simulation/recovery_coordinator.h"
#include "transfer/transfer_messages.h"
#include "unit/node/shard_fixture.h"
#include "util/serialization.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kShardCount = 3;
constexpr size_t kMovingSlotCount = 6;

// Migrates the first slots to random shards.
class Migrator final : public Actor {
 public:
  Migrator(Cluster& cluster, Duration end_time) : Actor(cluster, end_time) {}

 private:
  void run_step() override {
    const Slot slot = make_slot(random_.draw_below(kMovingSlotCount));
    const std::string slot_text = std::to_string(slot.value);
    if (const Machine* target =
            Cluster::find_primary(cluster_.get_shards()[random_.draw_below(kShardCount)])) {
      send_admin_command(cluster_.find_owner(slot),
                         {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", slot_text, slot_text, "NODE",
                          format_identifier(target->get_services().log.get_node_id())});
    }
    schedule_step(20ms);
  }
};

class LaggingSurvivorTest : public testing::TestWithParam<uint64_t> {
 protected:
  static const SlotStatus& get_status(const Machine& machine, size_t slot_index) {
    return machine.get_services().keyspace.get_slot_status(make_slot(slot_index));
  }

  // Checks after every event that no slot has two serving owners.
  void run_for(Duration duration) {
    EXPECT_FALSE(world.run_until([this] { return !has_single_owners(); }, duration));
  }

  bool has_single_owners() {
    for (size_t index = 0; index < kMovingSlotCount; ++index) {
      size_t owner_count = 0;
      for (const Shard& shard : cluster.get_shards()) {
        const Machine* primary = Cluster::find_primary(shard);
        if (primary != nullptr && get_status(*primary, index).state != SlotState::kAbsent &&
            primary->get_services().recovery_state == RecoveryState::kCurrent) {
          ++owner_count;
          activation_epochs[{shard.id, index}] = get_status(*primary, index).epoch;
        }
      }
      if (owner_count > 1) {
        return false;
      }
    }
    return true;
  }

  // Leaves `shard` with one disk, which lacks the entries of the last `lag`.
  void lose_two_disks(const Shard& shard, Duration lag) {
    Machine& survivor = *shard.machines[2];
    std::array<SlotEpoch, kMovingSlotCount> known_epochs;
    for (size_t index = 0; index < kMovingSlotCount; ++index) {
      known_epochs[index] = get_status(survivor, index).epoch;
    }
    survivor.kill_process();
    run_for(lag);
    for (Machine* machine : {shard.machines[0], shard.machines[1]}) {
      machine->kill_process();
      machine->get_disk() = MemoryFileSystem(random());
    }
    for (size_t index = 0; index < kMovingSlotCount; ++index) {
      if (activation_epochs[{shard.id, index}] > known_epochs[index]) {
        slots_with_lost_activations.insert_slot(make_slot(index));
      }
    }
  }

  Cluster cluster{{.shard_count = kShardCount, .random_seed = GetParam()}};
  World& world = cluster.get_world();
  Random& random = world.get_random();
  RecoveryCoordinator coordinator{cluster, {.drops_copies = true, .interruption_probability = 0.1}};
  std::map<std::pair<ShardId, size_t>, SlotEpoch> activation_epochs;
  SlotSet slots_with_lost_activations;
};

TEST_P(LaggingSurvivorTest, KeepsEverySlotWhoseActivationHasSurvived) {
  for (size_t index = 0; index < kMovingSlotCount; ++index) {
    ASSERT_EQ(cluster.connect_to(*cluster.find_owner(Slot{0}))
                  .run_command({"SET", get_hash_tag(make_slot(index)), "sold"}),
              "OK");
  }
  run_for(200ms);
  // Lost messages keep each migration in its intermediate states for longer.
  const double decision_probability = GetParam() % 2 == 0 ? 0.4 : 0.005;
  cluster.get_network().set_message_filter([&](const Endpoint&, PeerChannel channel, auto& bytes) {
    if (channel != PeerChannel::kTransfer) {
      return true;
    }
    const bool is_decision =
        std::holds_alternative<DecisionNotice>(decode_value<TransferMessage>(bytes)->body);
    return random.draw_boolean(is_decision ? decision_probability : 0.4);
  });
  const Migrator migrator(cluster, world.get_elapsed() + 3s);
  run_for(world.draw_duration({}, 300ms));
  const size_t victim_count = 1 + random.draw_below(kShardCount);
  for (const Shard& shard : std::span(cluster.get_shards()).last(victim_count)) {
    lose_two_disks(shard, world.draw_duration({}, 300ms));
  }
  for (const Shard& shard : std::span(cluster.get_shards()).last(victim_count)) {
    for (Machine* machine : std::span(shard.machines).first(Cluster::kFounderCount)) {
      machine->start_process();
    }
    run_for(300ms);
    ASSERT_EQ(cluster.connect_to(*shard.machines[2]).run_command({"CLUSTER", "RECOVER"}), "OK");
  }
  run_for(4s);
  cluster.get_network().set_message_filter({});
  run_for(4s);

  for (size_t index = 0; index < kMovingSlotCount; ++index) {
    const Slot slot = make_slot(index);
    if (Machine* owner = cluster.find_owner(slot)) {
      EXPECT_EQ(cluster.connect_to(*owner).run_command({"GET", get_hash_tag(slot)}), "sold");
    } else {
      EXPECT_TRUE(slots_with_lost_activations.contains(slot)) << "slot=" << index;
    }
  }
  coordinator.options.accepts_data_loss = true;
  run_for(2s);
  const Status status = check_convergence(cluster);
  EXPECT_TRUE(status) << status.get_error().message;
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaggingSurvivorTest, testing::Range<uint64_t>(0, 60));

}  // namespace
}  // namespace slotkv::simulation
