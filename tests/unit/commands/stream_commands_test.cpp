// What the comparison with Valkey cannot check: clocks, limits, memory and rollbacks.

#include "rdb/stream_parts.h"
#include "unit/commands/data_command_fixture.h"
#include "util/features.h"

namespace slotkv {
namespace {

class StreamCommandsTest : public DataCommandTest {
 protected:
  void add_entries(size_t count, std::string_view fields = "seat A12") {
    for (size_t index = 0; index < count; ++index) {
      now += 1ms;
      ASSERT_TRUE(run_command(format_text("XADD s * {}", fields)).starts_with('\''));
    }
  }
  size_t measure_stream_bytes() {
    return KeyReader(keyspace, now)
        .find_key(keyspace.get_hasher().make_key("s"))
        ->get_memory_bytes();
  }
};

TEST_F(StreamCommandsTest, IdsAscendWhenTheClockGoesBackAndAfterTheLastEntryIsRemoved) {
  EXPECT_EQ(run_command("XADD s * f v"), "'1000000-0'");
  now -= 500s;
  EXPECT_EQ(run_command("XADD s * f v"), "'1000000-1'");
  EXPECT_EQ(run_command("XDEL s 1000000-1"), "1");
  EXPECT_EQ(run_command("XADD s MAXLEN 0 * f v"), "'1000000-2'");
  EXPECT_EQ(run_command("XADD s * f v"), "'1000000-3'");
  EXPECT_EQ(run_command("XADD s 1000000-18446744073709551615 f v"),
            "'1000000-18446744073709551615'");
  EXPECT_EQ(run_command("XADD s * f v"), "'1000001-0'");
}

TEST_F(StreamCommandsTest, ClaimsOnlyEntriesThatAreIdleForLongEnough) {
  add_entries(2);
  run_command("XGROUP CREATE s g 0");
  run_command("XREADGROUP GROUP g first COUNT 1 STREAMS s >");
  now += 100ms;
  run_command("XREADGROUP GROUP g first COUNT 1 STREAMS s >");
  now += 50ms;
  EXPECT_EQ(run_command("XPENDING s g IDLE 51 - + 10"), "[['1000001-0' 'first' 150 1]]");
  EXPECT_EQ(run_command("XCLAIM s g second 151 1000001-0 JUSTID"), "[]");
  EXPECT_EQ(run_command("XAUTOCLAIM s g second 150 0 JUSTID"), "['0-0' ['1000001-0'] []]");
  now += 7ms;
  run_command("XREADGROUP GROUP g first STREAMS s >");
  EXPECT_EQ(run_command("XINFO CONSUMERS s g"),
            "[['name' 'first' 'pending' 1 'idle' 0 'inactive' 57] "
            "['name' 'second' 'pending' 1 'idle' 7 'inactive' 7]]");
}

TEST_F(StreamCommandsTest, ApproximateTrimRemovesWholeBatchesUpToTheLimit) {
  add_entries(1050);
  EXPECT_EQ(run_command("XTRIM s MAXLEN ~ 951"), "0");
  EXPECT_EQ(run_command("XTRIM s MAXLEN ~ 0 LIMIT 250"), "200");
  EXPECT_EQ(run_command("XTRIM s MAXLEN ~ 555"), "200");
  EXPECT_EQ(run_command("XTRIM s MAXLEN ~ 0"), "650");
  add_entries(5, "f " + std::string(5000, 'x'));
  EXPECT_EQ(run_command("XTRIM s MAXLEN ~ 2"), "3");
}

TEST_F(StreamCommandsTest, EntriesShareFieldNamesThatAlternate) {
  constexpr size_t kRoundCount = 5000;
  for (size_t round = 0; round < kRoundCount; ++round) {
    add_entries(1, "event added job-identifier 1234567");
    add_entries(1, "event added job-identifier 1234567 previous-state 1");
  }
  EXPECT_LT(measure_stream_bytes(), 2 * kRoundCount * 20);
}

TEST_F(StreamCommandsTest, KeepsFieldNamesBeyondTheSchemaLimit) {
  for (size_t index = 0; index < 3 * kMaxStreamSchemaCount; ++index) {
    add_entries(2, format_text("name{} {}", index, index));
  }
  for (size_t index = 0; index < 3 * kMaxStreamSchemaCount; ++index) {
    const size_t time_ms = 1'000'002 + 2 * index;
    EXPECT_EQ(run_command(format_text("XRANGE s {0} {0}", time_ms)),
              format_text("[['{0}-0' ['name{1}' '{1}']]]", time_ms, index));
  }
}

TEST_F(StreamCommandsTest, LargePendingListKeepsItsOwners) {
  add_entries(20'000);
  run_command("XGROUP CREATE s g 0");
  run_command("XREADGROUP GROUP g first COUNT 9000 STREAMS s >");
  run_command("XREADGROUP GROUP g second STREAMS s >");
  run_command("XGROUP SETID s g 1008000");
  run_command("XREADGROUP GROUP g third COUNT 5000 STREAMS s >");
  EXPECT_EQ(run_command("XACK s g 1008000 1008001 1008001 1007999 1 1020000"), "4");
  EXPECT_EQ(run_command("XPENDING s g"),
            "[19996 '1000001-0' '1019999-0' "
            "[['first' '7998'] ['second' '6999'] ['third' '4999']]]");
  EXPECT_EQ(run_command("XGROUP DELCONSUMER s g third"), "4999");
  EXPECT_EQ(run_command("XPENDING s g 1007998 + 2"),
            "[['1007998-0' 'first' 0 1] ['1013001-0' 'second' 0 1]]");
  EXPECT_EQ(run_command("XGROUP DESTROY s g"), "1");
  EXPECT_LT(measure_stream_bytes(), 20'000 * 13);
}

TEST_F(StreamCommandsTest, ErrorForTheSecondStreamPrecedesTheFirstDelivery) {
  add_entries(500);
  run_command("XGROUP CREATE s g 0");
  const uint64_t digest = keyspace.compute_digest();
  EXPECT_TRUE(run_command("XREADGROUP GROUP g c STREAMS s absent > >").starts_with("NOGROUP"));
  EXPECT_EQ(keyspace.compute_digest(), digest);
}

TEST_F(StreamCommandsTest, RefusesOversizedNamesAndEntries) {
  const std::string name(kMaxStreamNameBytes + 1, 'n');
  const std::string value(kMaxValueBytes, 'v');
  const auto run_words = [this](std::initializer_list<std::string_view> words) {
    return run_arguments(words);
  };
  EXPECT_EQ(run_words({"XGROUP", "CREATE", "s", name, "0", "MKSTREAM"}),
            "ERR the name of a group or consumer exceeds the maximum size of 65535 bytes");
  EXPECT_EQ(run_words({"XADD", "s", "*", "f", value}),
            "ERR Elements are too large to be stored: an entry has at most 67108864 bytes");
  EXPECT_EQ(run_command("XRESTORE s x"), "ERR XRESTORE is only allowed in IMPORT APPLY");
  EXPECT_EQ(run_command("EXISTS s"), "0");
}

TEST_F(StreamCommandsTest, StreamOfCorruptPartsRemainsReadable) {
  add_entries(20);
  run_command("XGROUP CREATE s g 0");
  run_command("XREADGROUP GROUP g c COUNT 5 STREAMS s >");
  KeyWriter writer(keyspace, now);
  std::vector<std::string> parts;
  visit_stream_parts(StreamView(*writer.find_key(keyspace.get_hasher().make_key("s"))),
                     [&](const RdbElement& part) { parts.emplace_back(part.text); });
  size_t refused_count = 0;
  for (int round = 0; round < 300; ++round) {
    run_command("DEL copy");
    for (std::string part : parts) {
      if (random.draw_boolean(0.2)) {
        part[random.draw_below(part.size())] = static_cast<char>(random.draw_below(6));
      }
      refused_count +=
          restore_stream_part(writer, keyspace.get_hasher().make_key("copy"), part) ? 0 : 1;
    }
    ASSERT_TRUE(run_command("XINFO STREAM copy FULL COUNT 0").starts_with("['length'"));
  }
  EXPECT_GT(refused_count, 0);
}

TEST_F(StreamCommandsTest, ShardOfThePreviousVersionCreatesNoStream) {
  add_entries(1);
  const std::string payload = run_command("DUMP s");
  format_version = kMinPeerFormatVersion;
  const std::string expected = kStreamsFeature.check_enabled(format_version).get_error().message;
  EXPECT_EQ(run_command("XADD new * f v"), expected);
  EXPECT_EQ(run_command("XGROUP CREATE new g 0 MKSTREAM"), expected);
  const std::string_view bytes = std::string_view(payload).substr(1, payload.size() - 2);
  EXPECT_EQ(run_arguments(std::to_array<std::string_view>({"RESTORE", "new", "0", bytes})),
            expected);
}

}  // namespace
}  // namespace slotkv
