#include "unit/storage/random_workload.h"
#include "unit/storage/storage_test_support.h"

namespace slotkv {
namespace {

using EffectTest = KeyspaceFixture;
using namespace std::string_view_literals;

TEST_F(EffectTest, KeyEffectsMatchDocumentedFormat) {
  const SlotKey key = make_key("k");
  writer.set_string(key, "v", make_unix_time(300));
  EXPECT_EQ(commit_batch(keyspace), "\x41\xac\x02\x01k\x01v");
  staging_writer.set_string(key, "v", kNoDeadline);
  EXPECT_EQ(commit_batch(keyspace), "\x81\x2a\0\0\0\0\0\0\0\x01k\x01v"sv);
  writer.set_hash_field(key, "n", "v");  // Deletes the expired string first.
  EXPECT_EQ(commit_batch(keyspace), "\x03\x01k\x06\x01k\x01n\x01v\x01");
  writer.copy_key(key, make_key("x"));
  EXPECT_EQ(commit_batch(keyspace), "\x02\x01x\x04\x01\x01nv\x01");
  writer.set_deadline(key, kNoDeadline);
  writer.delete_hash_field(key, "n");
  EXPECT_EQ(commit_batch(keyspace), "\x04\x01k\x07\x01k\x01n\x01");
  writer.insert_list_item(key, 0, "i");
  writer.erase_list_items(key, 0, 1);
  EXPECT_EQ(commit_batch(keyspace), "\x08\x01k\x01i\x04\0\x09\x01k\x04\0\x01"sv);
  writer.set_sorted_set_score(key, "m", 2.0);
  EXPECT_EQ(commit_batch(keyspace), "\x06\x01k\x01m\x08\0\0\0\0\0\0\0\x40\x03"sv);
  writer.set_string(key, "v", kNoDeadline);
  writer.write_string_range(key, 2, "w");
  EXPECT_EQ(commit_batch(keyspace), "\x01\x01k\x01v\x05\x01k\x01w\x02");
}

TEST_F(EffectTest, StructuralEffectsMatchDocumentedFormat) {
  keyspace.set_slot_status(Slot{5}, kMigratingStatus);
  EXPECT_EQ(commit_batch(keyspace), "\x0b\x05\x02\x01\x07\0\0\0\0\0\0\0"sv);
  keyspace.set_record("r", "v");
  keyspace.delete_record("r");
  EXPECT_EQ(commit_batch(keyspace), "\x11\x01r\x01v\x12\x01r");
}

TEST_F(EffectTest, ErrorsNameTheCause) {
  EXPECT_EQ(keyspace.apply_effects("\x03\x01k\x01\x05k").get_error().message,
            "malformed effect at offset 3 of 6 bytes");
  EXPECT_EQ(keyspace.apply_effects("\x3f").get_error().message,
            "malformed effect at offset 0 of 1 bytes");
  EXPECT_EQ(keyspace.apply_effects("\x04\x01k").get_error().message,
            "effect of kind 4 does not apply to the present state of key 'k'");
}

TEST_F(EffectTest, RejectsPackedSetWithDuplicateMembers) {
  EXPECT_TRUE(keyspace.apply_effects("\x02\x01k\x06\x01\0m\x01\0n\x02"sv));
  EXPECT_FALSE(keyspace.apply_effects("\x02\x01k\x06\x01\0m\x01\0m\x02"sv));
}

TEST_F(EffectTest, FailedStagingChangesNothing) {
  SlotSet slots;
  slots.insert_slot(compute_slot("k"));
  const std::string valid_effect = "\x01\x01k\x01v";
  // A key of another slot, a rename to another slot, a control record and a truncated effect.
  for (const char* invalid_effect : {"\x01\x01x\x01v", "\x0a\x01k\x01x\x01", "\x12\x01r", "\x01"}) {
    EXPECT_FALSE(keyspace.stage_effects(kTestStagingId, slots, valid_effect + invalid_effect));
    EXPECT_EQ(keyspace.get_open_effects(), "");
    EXPECT_EQ(keyspace.get_memory_usage().get_total_bytes(), 0);
  }
  EXPECT_TRUE(is_ok(keyspace.stage_effects(kTestStagingId, slots, valid_effect)));
  EXPECT_EQ(keyspace.get_staging_counters(kTestStagingId).key_count, 1);
}

TEST_F(EffectTest, CorruptedEffectsNeverBreakInvariants) {
  Random random(1);
  KeyspaceModel model{.now = kStartTime};
  RandomWorkload workload(
      {.keys_per_slot = 2, .elements_per_key = 6, .structural_probability = 0.05}, keyspace, model,
      random);
  Keyspace replica(/*hash_seed=*/2);
  own_all_slots(replica);
  for (size_t step = 1; step <= 100000; ++step) {
    workload.run_operation();
    std::string effects = commit_batch(keyspace);
    while (!effects.empty() && random.draw_boolean(0.5)) {
      effects[random.draw_below(effects.size())] =
          static_cast<char>(random.draw_below(random.draw_boolean(0.5) ? 20 : 256));
    }
    std::ignore = replica.apply_effects(effects);
    if (step % 500 == 0) {
      ASSERT_TRUE(is_ok(replica.verify_invariants())) << "seed=1 step=" << step;
    }
  }
}

}  // namespace
}  // namespace slotkv
