#include <bit>

#include "commands/data/bit_operations.h"
#include "storage/effects/slot_copier.h"
#include "unit/commands/data_command_fixture.h"

namespace slotkv {
namespace {

class BitmapCommandTest : public DataCommandTest {
 protected:
  // Returns the bytes of effects and of undo data that `line` adds.
  std::pair<size_t, size_t> measure_write(std::string_view line) {
    const size_t effect_bytes = keyspace.get_open_effects().size();
    const size_t undo_bytes = keyspace.get_undo_bytes();
    run_command(line);
    return {keyspace.get_open_effects().size() - effect_bytes,
            keyspace.get_undo_bytes() - undo_bytes};
  }
};

TEST(BitOperationsTest, EveryInstructionSetCountsAlike) {
  Random random(1);
  std::string bytes;
  for (size_t expected = 0; bytes.size() < 300;) {
    using enum PopcountInstructions;
    for (const PopcountInstructions instructions : {kPortable, kPopcnt, kAvx512}) {
      ASSERT_EQ(count_set_bits(bytes, instructions), expected) << bytes.size();
    }
    bytes.push_back(static_cast<char>(random()));
    expected += std::popcount(static_cast<uint8_t>(bytes.back()));
  }
}

TEST_F(BitmapCommandTest, ChangeOfALargeBitmapLogsAndRetainsOnlyItsBytes) {
  ASSERT_EQ(run_command("SETBIT seats 8000000 1"), "0");
  for (const char* line : {"SETBIT seats 12345 1", "BITFIELD seats INCRBY i64 77 -1"}) {
    const auto [effect_bytes, undo_bytes] = measure_write(line);
    EXPECT_GT(effect_bytes, 0) << line;
    EXPECT_LE(effect_bytes, 20) << line;
    EXPECT_LE(undo_bytes, 200) << line;
  }
  EXPECT_EQ(measure_write("SETBIT seats 12345 1").first, 0);
  EXPECT_EQ(run_command("BITCOUNT seats"), "66");
}

TEST_F(BitmapCommandTest, RecomputedResultLogsOnlyItsChanges) {
  for (const char* line : {"SETBIT seats 79999 1", "BITOP NOT free seats", "EXPIRE free 9",
                           "SETBIT seats 5 1", "SETBIT seats 70000 1"}) {
    run_command(line);
  }
  EXPECT_LE(measure_write("BITOP NOT free seats").first, 30);
  EXPECT_EQ(run_command("BITCOUNT free"), "79997");
  EXPECT_EQ(run_command("TTL free"), "-1");

  for (size_t offset = 1000; offset < 80'000; offset += 1200) {
    run_command(format_text("SETBIT seats {} 1", offset));
  }
  EXPECT_GT(measure_write("BITOP NOT free seats").first, 10'000);  // One effect instead of 66.
  EXPECT_EQ(run_command("BITCOUNT free"), "79931");
}

TEST_F(BitmapCommandTest, ChangeOfARegisterLogsAndRetainsOnlyItsBytes) {
  for (size_t element = 0; element < 3000; ++element) {
    const size_t old_size = std::stoul(run_command("STRLEN a"));
    const auto [effect_bytes, undo_bytes] = measure_write(format_text("PFADD a {}", element));
    const bool has_become_dense = old_size != 12304 && run_command("STRLEN a") == "12304";
    if (element > 0 && !has_become_dense) {
      ASSERT_LE(effect_bytes, 20) << element;
      // An entry of up to 512 bytes is replaced by a copy.
      ASSERT_LE(undo_bytes, 250 + (old_size <= 512 ? 600 : 0)) << element;
    }
  }
  EXPECT_EQ(run_command("STRLEN a"), "12304");
}

TEST(SparseHyperLogLogTest, GrowsBySplices) {
  Keyspace keyspace(/*hash_seed=*/1);
  keyspace.set_slot_status(compute_slot("a"), {SlotState::kStable});
  KeyWriter writer(keyspace, {});
  Random random(1);
  ByteBuffer output;
  ReplyWriter reply(output, RespVersion::kResp2);
  for (size_t number = 0; number < 1500; ++number) {
    const std::string element = std::to_string(number);
    const auto arguments = std::to_array<std::string_view>({"PFADD", "a", element});
    std::vector<SlotKey> keys;
    const CommandSpec* command = resolve_command(arguments, keyspace.get_hasher(), keys);
    WriteContext context{{arguments, keys, {}, random}, writer};
    std::get<WriteHandler>(command->handler)(context, reply);
  }
  size_t splice_count = 0;
  visit_effects(keyspace.get_open_effects(), [&](const Effect& effect) {
    splice_count += effect.kind == EffectKind::kSpliceString ? 1 : 0;
  });
  EXPECT_GT(splice_count, 1000);
}

TEST_F(BitmapCommandTest, OnlyReadsMayPassTheSizeLimit) {
  for (const char* line : {"SETBIT a 536870912 0", "BITFIELD a SET u8 0 1 SET u2 536870911 1"}) {
    EXPECT_EQ(run_command(line), "ERR string exceeds maximum allowed size (proto-max-bulk-len)");
  }
  EXPECT_EQ(run_command("GETBIT a 4294967295"), "0");
  EXPECT_EQ(run_command("BITFIELD a GET i64 4294967295"), "[0]");
  EXPECT_EQ(run_command("BITFIELD a GET i64 #288230376151711744"),
            "ERR bit offset is not an integer or out of range");
  EXPECT_EQ(run_command("EXISTS a"), "0");
}

TEST_F(BitmapCommandTest, WritesKeepADeadlineAndIgnoreAnExpiredValue) {
  for (const char* line : {"SETBIT a 9 1", "PFADD b x", "PFADD c y", "PEXPIRE a 5", "PEXPIRE b 5",
                           "BITFIELD a SET u8 9000 1", "PFADD b z", "PFMERGE b c"}) {
    run_command(line);
  }
  EXPECT_EQ(run_command("PFCOUNT b"), "3");
  now += 5ms;
  EXPECT_EQ(run_command("SETBIT a 1 1"), "0");
  EXPECT_EQ(run_command("GET a"), "'@'");
  EXPECT_EQ(run_command("PFADD b x"), "1");
  EXPECT_EQ(run_command("PFCOUNT b"), "1");
}

}  // namespace
}  // namespace slotkv
