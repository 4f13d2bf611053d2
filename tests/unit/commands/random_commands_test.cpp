#include <gtest/gtest.h>

#include <array>

#include "unit/commands/data_command_fixture.h"

namespace slotkv {
namespace {

constexpr auto kKeys =
    std::to_array<std::string_view>({"string", "hash", "list", "set", "zset", ""});
constexpr auto kNumbers = std::to_array<std::string_view>(
    {"0", "1", "1", "2", "2", "3", "-1", "-2", "200", "1.5", "inf", "-inf", "(1", "4294967296",
     "9223372036854775807", "-9223372036854775808", "18446744073709551615"});
constexpr auto kKeywords = std::to_array<std::string_view>(
    {"NX",      "XX",    "GT",      "GET",   "PX",      "PXAT",       "KEEPTTL",
     "IFEQ",    "COUNT", "MATCH",   "LIMIT", "LEFT",    "RIGHT",      "BEFORE",
     "MIN",     "REV",   "BYSCORE", "BYLEX", "WEIGHTS", "WITHSCORES", "FIELDS",
     "REPLACE", "INCR",  "RANK",    "*",     "-",       "+",          "[1"});

std::vector<std::string_view> draw_request(const CommandSpec& command, Random& random) {
  const auto draw_word = [&random](std::span<const std::string_view> words) {
    return words[random.draw_below(words.size())];
  };
  std::vector<std::string_view> arguments = {command.get_top_level_name()};
  if (command.is_subcommand()) {
    arguments.push_back(command.name.substr(arguments[0].size() + 1));
  }
  const size_t argument_count =
      std::abs(command.arity) + (command.arity < 0 ? random.draw_below(4) : 0);
  while (arguments.size() < argument_count) {
    if (std::ssize(arguments) == command.keys.first || random.draw_boolean(0.2)) {
      arguments.push_back(draw_word(kKeys));
    } else {
      arguments.push_back(random.draw_boolean(0.7) ? draw_word(kNumbers) : draw_word(kKeywords));
    }
  }
  return arguments;
}

// The parameter is the seed. Odd seeds run against a staging area.
class RandomCommandsTest : public DataCommandTest, public testing::WithParamInterface<int> {
 protected:
  void populate_keys() {
    run_command("DEL hash list set zset");
    run_command("SET string 1");
    for (uint64_t index = random.draw_boolean(0.1) ? 300 : 3; index > 0; --index) {
      run_command(format_text("HSET hash {0} {0}", index));
      run_command(format_text("RPUSH list {}", index));
      run_command(format_text("SADD set {}", index));
      run_command(format_text("ZADD zset {0} {0}", index));
    }
  }
};

// The fixture checks each reply's framing, that errors change nothing, and the replica's digest.
TEST_P(RandomCommandsTest, ArbitraryArgumentsPreserveStorageInvariants) {
  SCOPED_TRACE(testing::Message() << "seed=" << GetParam());
  random = Random(GetParam());
  staging_id = StagingId{static_cast<uint64_t>(GetParam() % 2)};
  const std::span<const CommandSpec> table = get_command_table();
  for (int step = 0; step < 100'000 && !HasFailure(); ++step) {
    if (step % 200 == 0) {
      populate_keys();
    }
    const CommandSpec& command = table[random.draw_below(table.size())];
    const bool is_data_command = std::holds_alternative<ReadHandler>(command.handler) ||
                                 std::holds_alternative<WriteHandler>(command.handler);
    if (is_data_command && !(staging_id && command.flags.is_keyspace_wide)) {
      now += Milliseconds(random.draw_below(2));
      version = random.draw_boolean(0.5) ? RespVersion::kResp2 : RespVersion::kResp3;
      run_arguments(draw_request(command, random));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCommandsTest, testing::Range(0, 4));

}  // namespace
}  // namespace slotkv
