#include "config/settings_table.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

// Returns the new value as text, or the error.
std::string assign_and_format(NodeSettings& settings, std::string_view name,
                              std::string_view text) {
  const SettingSpec& setting = *find_setting(name);
  const Status status = setting.assign_value(settings, text);
  return status ? setting.format_value(settings) : status.get_error().message;
}

TEST(SettingsTableTest, EverySettingAcceptsItsOwnValueAndRevealsNoSecret) {
  NodeSettings settings = {.address = {"host", 1, 2},
                           .credentials = {{"default", &get_admin_role(), "s3cr3t"}},
                           .cluster_secret = "s3cr3t"};
  for (const SettingSpec& setting : get_settings_table()) {
    const std::string text = setting.format_value(settings);
    EXPECT_EQ(find_setting(to_upper_case(setting.name)), &setting);
    EXPECT_EQ(assign_and_format(settings, setting.name, text), text);
    EXPECT_EQ(text.find("s3cr3t"), std::string::npos) << setting.name;
  }
  EXPECT_TRUE(validate_settings(settings));
}

TEST(SettingsTableTest, HeartbeatIntervalRaisesOnlyADefaultElectionTimeout) {
  NodeSettings settings;
  assign_and_format(settings, "heartbeat-interval-ms", "200");
  EXPECT_EQ(settings.replication.election_timeout, 750ms);
  assign_and_format(settings, "election-timeout-ms", "500");
  assign_and_format(settings, "heartbeat-interval-ms", "100");
  EXPECT_EQ(settings.replication.election_timeout, 500ms);
}

TEST(SettingsTableTest, InvalidValueIsNamedAndChangesNothing) {
  NodeSettings settings;
  EXPECT_EQ(assign_and_format(settings, "port", "65536"),
            "'65536' is not an integer from 1 to 65535");
  EXPECT_EQ(assign_and_format(settings, "durability", "none"),
            "'none' is neither 'fsync' nor 'replicated'");
  EXPECT_EQ(assign_and_format(settings, "announce-host", "a\nb"),
            "'a b' is not a host name or an IP address");
  EXPECT_EQ(assign_and_format(settings, "maxmemory", "0"),
            "'0' is below the minimum of 1048576 bytes");
  EXPECT_EQ(settings.memory, MemoryLimits{});
}

TEST(SettingsTableTest, ImportBudgetFollowsMaxmemoryUntilAssigned) {
  NodeSettings settings;
  assign_and_format(settings, "maxmemory", "8MB");
  EXPECT_EQ(settings.memory, (MemoryLimits{8 * kMiB, 2 * kMiB}));
  assign_and_format(settings, "import-budget", "3mb");
  assign_and_format(settings, "maxmemory", "3mb");
  EXPECT_EQ(validate_settings(settings).get_error().message,
            "import-budget=3145728 must be less than maxmemory=3145728, which includes it");
}

}  // namespace
}  // namespace slotkv
