// Recovers random shards from survivors that have missed random parts of running migrations.

#include "simulation/cluster_inspector.h"
#include "simulation/recovery_coordinator.h"
#include "transaction/outcome_messages.h"
#include "transfer/slot_recovery.h"
#include "transfer/transfer_manager.h"
#include "transfer/transfer_messages.h"
#include "unit/node/shard_fixture.h"
#include "util/serialization.h"

namespace slotkv::simulation {
namespace {

constexpr size_t kShardCount = 3;
constexpr size_t kMovingSlotCount = 6;

// Migrates the first slots to random shards, and cancels some of these migrations.
class Migrator final : public Actor {
 public:
  Migrator(Cluster& cluster, Duration end_time) : Actor(cluster, end_time) {}

 private:
  void run_step() override {
    const Slot slot = make_slot(random_.draw_below(kMovingSlotCount));
    const size_t last_index =
        std::min<size_t>(slot.value + random_.draw_below(2), kMovingSlotCount - 1);
    if (const Machine* target =
            Cluster::find_primary(cluster_.get_shards()[random_.draw_below(kShardCount)])) {
      send_admin_command(cluster_.find_owner(slot),
                         {"CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", std::to_string(slot.value),
                          std::to_string(last_index), "NODE",
                          format_identifier(target->get_services().log.get_node_id())});
    }
    // The recipient can be a primary that is cut off.
    Machine& machine = cluster_.get_machines()[random_.draw_below(cluster_.get_machines().size())];
    if (machine.has_role(ServingRole::kPrimary) && random_.draw_boolean(0.2)) {
      send_admin_command(&machine, {"CLUSTER", "CANCELSLOTMIGRATIONS"});
    }
    schedule_step(20ms);
  }
};

std::string make_numbered_key(Slot slot, size_t number) {
  return get_hash_tag(slot) + std::to_string(number);
}

// Adds numbered keys to one slot, and repeats each write until it is acknowledged. So the key count
// of a copy identifies its writes.
class SequentialWriter final : public Actor {
 public:
  SequentialWriter(Cluster& cluster, Slot slot) : Actor(cluster, Duration::max()), slot_(slot) {}

  // Returns the number of acknowledged writes in a copy with `key_count` keys. If its last key was
  // written twice, the copy may have only the attempt that never committed.
  size_t count_acknowledged_writes(size_t key_count) const {
    return std::min(acknowledged_count_, key_count - repeated_numbers_.count(key_count - 1));
  }

  bool is_stopped = false;

 private:
  void run_step() override {
    if (is_stopped) {
      return;
    }
    Machine* owner = cluster_.find_owner(slot_);
    if (owner == nullptr) {
      return schedule_step(20ms);
    }
    const auto handle_reply = [this](const Reply& reply) {
      if (reply.is_error()) {
        repeated_numbers_.insert(acknowledged_count_);
      } else {
        ++acknowledged_count_;
      }
      schedule_step(20ms);
    };
    send_with_redirects(*owner, {"SET", make_numbered_key(slot_, acknowledged_count_), "sold"},
                        handle_reply, 0);
  }

  Slot slot_;
  size_t acknowledged_count_ = 0;
  std::set<size_t> repeated_numbers_;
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

  // Leaves `shard` with the disk of `survivor`, which lacks the entries of the last `lag`. A
  // primary also keeps entries that never commit.
  void lose_two_disks(const Shard& shard, Machine& survivor, Duration lag) {
    std::array<SlotEpoch, kMovingSlotCount> known_epochs;
    for (size_t index = 0; index < kMovingSlotCount; ++index) {
      known_epochs[index] = get_status(survivor, index).epoch;
    }
    if (survivor.has_role(ServingRole::kPrimary)) {
      cluster.get_network().isolate_machine(survivor);
      run_for(world.draw_duration({}, 300ms));
    }
    survivor.kill_process();
    cluster.get_network().restore_all_links();
    run_for(lag);
    for (Machine* machine : cluster.list_running_peers(survivor)) {
      machine->kill_process();
      machine->get_disk() = MemoryFileSystem(random());
    }
    for (size_t index = 0; index < kMovingSlotCount; ++index) {
      if (activation_epochs[{shard.id, index}] > known_epochs[index]) {
        slots_with_lost_activations.insert_slot(make_slot(index));
      }
    }
  }

  // Returns the highest key count of any served, prepared or retained copy of `slot`.
  size_t count_surviving_keys(Slot slot) {
    size_t key_count = 0;
    for (const Shard& shard : cluster.get_shards()) {
      const NodeServices& services = Cluster::find_primary(shard)->get_services();
      key_count = std::max(key_count, services.keyspace.get_slot_counters(slot).key_count);
      for (const SlotCopy& copy : services.transfers.get_recovery().make_report().copies) {
        for (const StagingId id : {get_staging_id({copy.number}), get_retained_id({copy.number})}) {
          key_count = std::max(key_count, services.keyspace.get_slot_counters(slot, id).key_count);
        }
      }
    }
    return key_count;
  }

  Cluster cluster{{.shard_count = kShardCount, .random_seed = GetParam()}};
  World& world = cluster.get_world();
  Random& random = world.get_random();
  // It abandons every plan until the surviving copies have been counted.
  RecoveryCoordinator coordinator{cluster, {.drops_copies = true, .interruption_probability = 1}};
  std::map<std::pair<ShardId, size_t>, SlotEpoch> activation_epochs;
  SlotSet slots_with_lost_activations;
};

TEST_P(LaggingSurvivorTest, KeepsEveryAcknowledgedWriteOfASurvivingCopy) {
  std::deque<SequentialWriter> writers;
  for (size_t index = 0; index < kMovingSlotCount; ++index) {
    writers.emplace_back(cluster, make_slot(index));
  }
  run_for(400ms);
  // Lost messages keep each migration in its intermediate states for longer.
  const double decision_probability = GetParam() % 2 == 0 ? 0.4 : 0.005;
  cluster.get_network().set_message_filter([&](const Endpoint&, PeerChannel channel, auto& bytes) {
    if (channel != PeerChannel::kTransfer || bytes.starts_with(kOutcomeMessagePrefix)) {
      return true;
    }
    const bool is_decision =
        std::holds_alternative<DecisionNotice>(decode_value<TransferMessage>(bytes).value().body);
    return random.draw_boolean(is_decision ? decision_probability : 0.4);
  });
  const Migrator migrator(cluster, world.get_elapsed() + 10s);
  run_for(world.draw_duration({}, 300ms));
  const size_t victim_count = 1 + random.draw_below(kShardCount);
  const std::span<const Shard> victims = std::span(cluster.get_shards()).last(victim_count);
  std::vector<Machine*> survivors;
  for (const Shard& shard : victims) {
    const bool is_primary_lost = random.draw_boolean(0.5);
    survivors.push_back(shard.machines[is_primary_lost ? 2 : 0]);
    lose_two_disks(shard, *survivors.back(), world.draw_duration({}, is_primary_lost ? 300ms : 2s));
  }
  for (Machine* survivor : survivors) {
    for (Machine* machine :
         std::span(cluster.get_shard_of(*survivor).machines).first(Cluster::kFounderCount)) {
      machine->start_process();
    }
    run_for(300ms);
    ASSERT_EQ(cluster.connect_to(*survivor).run_command({"CLUSTER", "RECOVER"}), "OK");
  }
  for (SequentialWriter& writer : writers) {
    writer.is_stopped = true;
  }
  ASSERT_TRUE(world.run_until(
      [this] { return std::ranges::all_of(cluster.get_shards(), Cluster::find_primary); }, 10s));
  std::array<size_t, kMovingSlotCount> expected_key_counts{};
  for (size_t index = 0; index < kMovingSlotCount; ++index) {
    expected_key_counts[index] =
        writers[index].count_acknowledged_writes(count_surviving_keys(make_slot(index)));
  }
  coordinator.options.interruption_probability = 0.1;
  run_for(8s);
  cluster.get_network().set_message_filter({});
  run_for(4s);

  for (size_t index = 0; index < kMovingSlotCount; ++index) {
    const Slot slot = make_slot(index);
    if (Machine* owner = cluster.find_owner(slot)) {
      ASSERT_GT(expected_key_counts[index], 0) << "slot=" << index;
      Command command{"EXISTS"};
      for (size_t number = 0; number < expected_key_counts[index]; ++number) {
        command.push_back(make_numbered_key(slot, number));
      }
      EXPECT_EQ(cluster.connect_to(*owner).run_command(command),
                std::to_string(expected_key_counts[index]))
          << "slot=" << index;
    } else {
      EXPECT_EQ(expected_key_counts[index], 0) << "slot=" << index;
      EXPECT_TRUE(slots_with_lost_activations.contains(slot)) << "slot=" << index;
    }
  }
  coordinator.options.accepts_data_loss = true;
  run_for(2s);
  const Status status = check_convergence(cluster);
  EXPECT_TRUE(status) << status.get_error().message;
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaggingSurvivorTest, testing::Range<uint64_t>(0, 60));
// These lose writes if copies are ordered by handoff epochs and job progress.
INSTANTIATE_TEST_SUITE_P(Regressions, LaggingSurvivorTest,
                         testing::Values<uint64_t>(932000004, 932000219, 932000242));

}  // namespace
}  // namespace slotkv::simulation
