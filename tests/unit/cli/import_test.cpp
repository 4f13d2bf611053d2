#include <gtest/gtest.h>

#include <map>

#include "cli/import/command_spool.h"
#include "cli/import/source_replicas.h"
#include "cli/import/source_url.h"
#include "util/random.h"

namespace slotkv::cli {
namespace {

TEST(SourceUrlTest, ParsesCredentialsSchemeAndDefaultPort) {
  EXPECT_EQ(*parse_source_url("redis://host"), (SourceUrl{{"host", 6379}}));
  EXPECT_EQ(*parse_source_url("valkey://secret@[::1]/0"),
            (SourceUrl{{"::1", 6379}, "", "secret", false, 0}));
  EXPECT_EQ(*parse_source_url("REDISS://user:a%25@:/b@host:7/"),
            (SourceUrl{{"host", 7}, "user", "a%@:/b", true}));
}

TEST(SourceUrlTest, RejectsMalformedUrls) {
  for (const char* text :
       {"redis://", "ftp://host", "redis://host:x", "redis://host/-1", "redis://host/x",
        "redis://host?password=a", "redis://:%4@host", "redis://:%@host"}) {
    EXPECT_FALSE(parse_source_url(text)) << text;
  }
}

TEST(CommandSpoolTest, EachPassReturnsNewCommandsOfItsSlotsInOrder) {
  constexpr uint64_t kSeed = 1;
  std::cout << "seed=" << kSeed << '\n';
  Random random(kSeed);
  CommandSpool spool;
  ASSERT_TRUE(spool.open_file(testing::TempDir()));
  ASSERT_TRUE(spool.append_command(Slot{1}, {"SET", "cleared", std::string(9000, 'x')}));
  spool.clear_slot(Slot{1});
  SpoolReader reader(spool, *parse_slot_set("1-3"));

  // The argument count of each command is its slot.
  for (int pass = 0; pass < 2000; ++pass) {
    std::map<size_t, std::vector<std::string>> expected;
    for (size_t count = random.draw_below(8); count > 0; --count) {
      const size_t slot_index = random.draw_below(4);
      const std::string& bytes = expected[slot_index].emplace_back(
          random.draw_below(random.draw_boolean(0.2) ? 10'000 : 50), static_cast<char>(random()));
      ASSERT_TRUE(spool.append_command(make_slot(slot_index), SpooledCommand{slot_index, bytes}));
    }
    expected.erase(0);
    std::map<size_t, std::vector<std::string>> actual;
    for (SpooledCommand command; *reader.read_command(command);) {
      actual[command.argument_count].emplace_back(command.encoded_arguments);
    }
    ASSERT_EQ(actual, expected);
  }
}

TEST(SourceStatisticsTest, ModuleWithUnknownClientsHidesTheLoadOfAnAof) {
  const auto make_info = [](int is_aof_enabled, std::string_view module_name) {
    return format_text(
        "# Server\r\nredis_version:8.8.0\r\naof_enabled:{}\r\nmodule:name={},ver=1\r\n",
        is_aof_enabled, module_name);
  };

  EXPECT_TRUE(may_hide_aof_load(make_info(1, "search")));
  EXPECT_FALSE(may_hide_aof_load(make_info(0, "search")));
  EXPECT_FALSE(may_hide_aof_load(make_info(1, "vectorset")));
}

}  // namespace
}  // namespace slotkv::cli
