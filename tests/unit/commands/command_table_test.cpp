#include "commands/command_table.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "storage/table/entry.h"

namespace slotkv {
namespace {

using Words = std::vector<std::string_view>;

// Returns the command's name followed by its keys, or the error.
std::string describe_resolution(const Words& arguments) {
  std::vector<SlotKey> keys;
  const CommandSpec* command = resolve_command(arguments, KeyHasher(1), keys);
  std::string text =
      command ? std::string(command->name) : describe_invalid_request(arguments).message;
  for (const SlotKey& key : keys) {
    text += format_text(" {}", key.get_name());
  }
  return text;
}

TEST(CommandTableTest, FindsEveryRowInAnyLetterCase) {
  for (const CommandSpec& row : get_command_table()) {
    EXPECT_EQ(find_command(row.name), &row) << row.name;
    EXPECT_EQ(find_command(to_upper_case(row.name)), &row) << row.name;
  }
}

TEST(CommandTableTest, DistinguishesNamesThatDifferInOneByte) {
  for (const CommandSpec& row : get_command_table()) {
    for (size_t index = 0; index < row.name.size(); ++index) {
      std::string name(row.name);
      for (int byte = 0; byte < 256; ++byte) {
        name[index] = static_cast<char>(byte);
        const CommandSpec* command = find_command(name);
        ASSERT_TRUE(command == nullptr || equals_ignoring_case(command->name, name)) << name;
      }
    }
  }
}

TEST(CommandTableTest, ArityOfEveryRowCoversItsKeyPositions) {
  for (const CommandSpec& row : get_command_table()) {
    const int last_read_index =
        row.keys.count_index != 0 ? row.keys.count_index : std::max(row.keys.first, row.keys.last);
    const int optional_key_count = row.name == "sunsubscribe" ? 1 : 0;
    EXPECT_LT(last_read_index - optional_key_count, std::abs(row.arity)) << row.name;
  }
}

TEST(CommandTableTest, ExtractsKeysInArgumentOrder) {
  EXPECT_EQ(describe_resolution({"Set", "a", "1", "NX"}), "set a");
  EXPECT_EQ(describe_resolution({"SUNSUBSCRIBE"}), "sunsubscribe");
  EXPECT_EQ(describe_resolution({"MSET", "a", "1", "b", "2"}), "mset a b");
  EXPECT_EQ(describe_resolution({"MSETEX", "2", "a", "1", "b", "2", "EX", "5"}), "msetex a b");
  EXPECT_EQ(describe_resolution({"ZUNIONSTORE", "a", "1", "b", "WEIGHTS", "2"}), "zunionstore a b");
  EXPECT_EQ(describe_resolution({"memory", "USAGE", "a"}), "memory|usage a");
  EXPECT_EQ(describe_resolution({"COMMAND"}), "command");
  EXPECT_EQ(describe_resolution({"CONFIG", "HELP"}), "config|help");
}

TEST(CommandTableTest, LeavesInvalidKeyCountToTheHandler) {
  for (const char* count : {"0", "-1", "2", "x", "9223372036854775807"}) {
    EXPECT_EQ(describe_resolution({"MSETEX", count, "a", "1", "b"}), "msetex") << count;
  }
}

TEST(CommandTableTest, DescribesInvalidRequests) {
  EXPECT_EQ(describe_resolution({"", "a\r\n"}),
            "ERR unknown command '', with args beginning with: 'a  ' ");
  EXPECT_EQ(describe_resolution({"GET"}), "ERR wrong number of arguments for 'get' command");
  EXPECT_EQ(describe_resolution({"CONFIG"}), "ERR wrong number of arguments for 'config' command");
  EXPECT_EQ(describe_resolution({"config", "x"}), "ERR unknown subcommand 'x'. Try CONFIG HELP.");
  EXPECT_EQ(describe_resolution({"config|help"}),
            "ERR unknown command 'config|help', with args beginning with: ");
  EXPECT_EQ(describe_resolution({"DEL", "a", std::string(kMaxKeyBytes + 1, 'k')}),
            "ERR key exceeds the maximum size of 65535 bytes");
}

}  // namespace
}  // namespace slotkv
