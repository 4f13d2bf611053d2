// Runs random writes, migrations, manual steps and imports under failovers and message faults, and
// compares the committed state with a model.

#include <gtest/gtest.h>

#include "transfer/transfer_scheduler.h"
#include "unit/transfer/test_cluster.h"

namespace slotkv::transfer_test {
namespace {

constexpr size_t kShardCount = 3;
constexpr size_t kUsedSlotCount = kShardCount * kSlotsPerShard;

struct ModelValue {
  std::string value;
  UnixTime deadline = kNoDeadline;
};

// A source that appends one letter per command to keys that only its import writes.
struct ModelImport {
  std::string id;
  size_t shard_index = 0;
  SlotSet slots;
  uint64_t command_count = 0;
  uint64_t next_sequence = 1;

  std::string get_key(uint64_t sequence) const {
    const std::vector<Slot> candidates = slots.list_slots();
    return make_key(candidates[sequence % candidates.size()].value,
                    format_text("{}:{}", id, sequence % 5));
  }
  static std::string get_value(uint64_t sequence) {
    return std::string(150, static_cast<char>('a' + sequence % 26));
  }
};

struct Coverage {
  size_t handoff_count = 0;
  size_t committed_import_count = 0;
  size_t aborted_import_count = 0;
};

class RandomizedRun {
 public:
  RandomizedRun(uint64_t seed, Coverage& coverage)
      : random_(seed), cluster_(kShardCount, ~seed), coverage_(coverage) {
    cluster_.config = {.import_grace = 200ms,
                       .import_idle_timeout = 600ms,
                       .migration_timeout = 700ms,
                       .freeze_timeout = Milliseconds(2 + random_.draw_below(60)),
                       .max_unfrozen_seal_count = static_cast<unsigned>(seed % 3 * 4),
                       .max_window_bytes = size_t{512} << random_.draw_below(6),
                       .max_bytes_per_iteration = size_t{256} << random_.draw_below(5)};
    for (size_t index = 0; index < kShardCount; ++index) {
      cluster_.get_shard(index).clock_offset = Milliseconds(random_.draw_below(80));
      cluster_.get_shard(index).memory_limits.import_budget_bytes = (24 * kKiB)
                                                                    << random_.draw_below(4);
    }
    cluster_.run_step();
  }

  // Puts the first two shards on one busy server, which admits a turn about every 2 ms.
  void share_server() {
    cluster_.config.host_bytes_per_second = 1500 * cluster_.config.max_bytes_per_iteration;
    for (size_t index = 0; index < 2; ++index) {
      cluster_.get_shard(index).scheduler = &scheduler_;
      cluster_.get_shard(index).requests_per_iteration = 10;
    }
  }

  void run_scenario() {
    for (size_t step = 0; step < 6000 && !testing::Test::HasFailure(); ++step) {
      if (step % 1000 == 0) {
        cluster_.faults = {
            .loss_probability = random_.draw_boolean(0.1) ? 1 : 0.3 * random_.draw_fraction(),
            .duplicate_probability = 0.3 * random_.draw_fraction(),
            .max_delay = Milliseconds(random_.draw_below(15)),
            .commit_probability = 0.4 + 0.6 * random_.draw_fraction()};
      }
      run_random_operations();
      cluster_.run_step();
      check_committed_state();
    }
    cluster_.faults = {};
    cluster_.run_for(2s);
    // Only an operator ends a manual migration.
    for (size_t index = 0; index < kShardCount; ++index) {
      std::ignore = cluster_.get_shard(index).get_migrations().cancel_migrations();
    }
    ASSERT_TRUE(cluster_.run_until_idle());
    check_final_state();
  }

 private:
  TestShard& draw_shard() { return cluster_.get_shard(random_.draw_below(kShardCount)); }

  SlotSet draw_slots() {
    const size_t first = random_.draw_below(kUsedSlotCount - 1);
    return make_slots(first, first + random_.draw_below(2));
  }

  // Many of the operations are invalid when they run. Refusing them must change nothing.
  void run_random_operations() {
    write_random_key();
    if (random_.draw_boolean(0.04)) {
      const MigrationRequest request{draw_slots(), draw_shard().get_id()};
      std::ignore = draw_shard().get_migrations().start_migrations({&request, 1});
    }
    if (random_.draw_boolean(0.1)) {
      run_random_setslot();
    }
    if (random_.draw_boolean(0.001)) {
      std::ignore = draw_shard().get_migrations().cancel_migrations();
    }
    if (random_.draw_boolean(0.006)) {
      begin_random_import();
    }
    if (!imports_.empty()) {
      advance_import(imports_[random_.draw_below(imports_.size())]);
    }
    if (random_.draw_boolean(0.006)) {
      TestShard& shard = draw_shard();
      shard.fail_over(random_.draw_below(shard.count_pending_batches() + 1));
    }
  }

  void write_random_key() {
    TestShard& shard = draw_shard();
    const size_t slot_index = random_.draw_below(kUsedSlotCount);
    if (shard.get_slot_state(slot_index) != SlotState::kStable) {
      return;
    }
    const std::string key = make_key(slot_index, std::to_string(random_.draw_below(30)));
    if (random_.draw_boolean(0.2)) {
      shard.delete_key(key);
      return shard.add_commit_callback([this, key] { model_.erase(key); });
    }
    ModelValue written{std::to_string(random_())};
    written.value.resize(random_.draw_below(200), 'v');
    if (random_.draw_boolean(0.3)) {
      written.deadline = shard.get_shard_time() + Milliseconds(random_.draw_below(300));
    }
    shard.set_string(key, written.value, written.deadline);
    shard.add_commit_callback([this, key, written] { model_[key] = written; });
  }

  void run_random_setslot() {
    MigrationControl& control = draw_shard().get_migrations();
    const Slot slot = make_slot(random_.draw_below(kUsedSlotCount));
    const ShardId peer = draw_shard().get_id();
    const uint64_t choice = random_.draw_below(20);
    std::ignore = choice < 1   ? control.set_slot_importing(slot, peer, std::nullopt)
                  : choice < 4 ? control.set_slot_migrating(slot, peer, std::nullopt)
                  : choice < 7 ? control.set_slot_stable(slot, std::nullopt)
                               : control.set_slot_owner(slot, peer, std::nullopt);
  }

  void begin_random_import() {
    ModelImport job{format_text("job{}", random_()), random_.draw_below(kShardCount), draw_slots(),
                    1 + random_.draw_below(40)};
    TestShard& shard = cluster_.get_shard(job.shard_index);
    if (shard.get_imports().begin_import(ClientId{1}, job.id, job.slots,
                                         MergePolicy::kKeepLiveKeys)) {
      shard.add_commit_callback([this, job] { imports_.push_back(job); });
    }
  }

  void advance_import(ModelImport& job) {
    TestShard& shard = cluster_.get_shard(job.shard_index);
    const ClientId client_id{1 + random_.draw_below(3)};
    const uint64_t sequence = job.next_sequence;
    if (random_.draw_boolean(0.002)) {
      std::ignore = shard.get_imports().abort_import(job.id);
    } else if (random_.draw_boolean(0.1)) {
      shard.get_transfers().handle_client_closed(client_id);
    } else if (sequence <= job.command_count) {
      const Status status = shard.apply_append(client_id, job.id, sequence, job.get_key(sequence),
                                               ModelImport::get_value(sequence));
      job.next_sequence = status ? sequence + 1 : 1;
    } else if (!shard.get_imports().commit_import(job.id, job.command_count)) {
      job.next_sequence = 1;
    }
  }

  // Returns whether the import has ended, after adding its keys to the model if it has committed.
  bool collect_import(const ModelImport& job) {
    const std::string_view state = cluster_.get_shard(job.shard_index)
                                       .get_replica_transfers()
                                       .get_imports()
                                       .describe_import(job.id)
                                       ->state;
    if (state == "committed") {
      ++coverage_.committed_import_count;
      for (uint64_t sequence = 1; sequence <= job.command_count; ++sequence) {
        model_[job.get_key(sequence)].value += ModelImport::get_value(sequence);
      }
    }
    coverage_.aborted_import_count += state == "aborted";
    return state == "committed" || state == "aborted";
  }

  TestShard* find_committed_owner(Slot slot) {
    TestShard* owner = nullptr;
    for (size_t index = 0; index < kShardCount; ++index) {
      TestShard& shard = cluster_.get_shard(index);
      if (shard.get_replica_keyspace().get_slot_status(slot).state != SlotState::kAbsent) {
        EXPECT_EQ(owner, nullptr) << "slot " << slot.value << " has two owners";
        owner = &shard;
      }
    }
    return owner;
  }

  void check_committed_state() {
    const bool has_import_ended =
        std::erase_if(imports_, [this](const ModelImport& job) { return collect_import(job); }) > 0;
    for (size_t index = 0; index < kUsedSlotCount; ++index) {
      TestShard* owner = find_committed_owner(make_slot(index));
      if (!owner) {
        continue;
      }
      const bool has_moved = std::exchange(owners_[index], owner) != owner;
      coverage_.handoff_count += has_moved;
      if (has_moved || has_import_ended) {
        check_slot_contents(*owner, make_slot(index));
      }
      if (owner->get_slot_state(index) != SlotState::kAbsent) {
        EXPECT_GE(owner->get_shard_time(), served_times_[index])
            << "slot " << index << " went back in time";
        served_times_[index] = owner->get_shard_time();
      }
    }
  }

  void check_slot_contents(TestShard& owner, Slot slot) {
    using Contents = std::map<std::string_view, std::pair<std::string_view, int64_t>>;
    Contents expected;
    for (const auto& [key, written] : model_) {
      if (written.deadline > owner.get_shard_time() && compute_slot(key) == slot) {
        expected[key] = {written.value, to_unix_ms(written.deadline)};
      }
    }
    std::vector<const Entry*> entries;
    KeyReader(owner.get_replica_keyspace(), owner.get_shard_time())
        .scan_slot(slot, 0, SIZE_MAX, {}, entries);
    Contents actual;
    for (const Entry* entry : entries) {
      actual[entry->get_key()] = {entry->get_string(), to_unix_ms(entry->get_deadline())};
    }
    EXPECT_EQ(actual, expected) << "slot " << slot.value;
  }

  void check_final_state() {
    check_committed_state();
    EXPECT_EQ(imports_.size(), 0);
    for (size_t index = 0; index < kUsedSlotCount; ++index) {
      TestShard* owner = find_committed_owner(make_slot(index));
      ASSERT_NE(owner, nullptr) << "slot " << index << " has no owner";
      EXPECT_EQ(owner->get_slot_state(index), SlotState::kStable);
      check_slot_contents(*owner, make_slot(index));
    }
    for (size_t index = 0; index < kShardCount; ++index) {
      TestShard& shard = cluster_.get_shard(index);
      EXPECT_EQ(describe_result(shard.get_keyspace().verify_invariants()), "OK");
      EXPECT_EQ(shard.get_keyspace().compute_digest(),
                shard.get_replica_keyspace().compute_digest());
    }
  }

  Random random_;
  TransferScheduler scheduler_;
  TestCluster cluster_;
  Coverage& coverage_;
  std::map<std::string, ModelValue> model_;
  std::vector<ModelImport> imports_;
  std::array<TestShard*, kUsedSlotCount> owners_{};
  std::array<UnixTime, kUsedSlotCount> served_times_{};
};

// --gtest_random_seed=N selects the Nth block of seeds.
TEST(RandomizedTransferTest, KeepsOneOwnerAndEveryKeyUnderFaults) {
  constexpr uint64_t kSeedCount = 100;
  const uint64_t first_seed = kSeedCount * GTEST_FLAG_GET(random_seed);
  Coverage coverage;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    SCOPED_TRACE(format_text("seed={}", seed));
    RandomizedRun run(seed, coverage);
    if (seed % 2 == 1) {
      run.share_server();
    }
    run.run_scenario();
    ASSERT_FALSE(testing::Test::HasFailure());
  }
  EXPECT_GT(coverage.handoff_count, (kUsedSlotCount + 5) * kSeedCount);
  EXPECT_GT(coverage.committed_import_count, 3 * kSeedCount);
  EXPECT_GT(coverage.aborted_import_count, 3 * kSeedCount);
}

}  // namespace
}  // namespace slotkv::transfer_test
