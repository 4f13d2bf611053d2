#include "launch/server_config.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "support/temporary_directory.h"
#include "util/text_file.h"

namespace {

std::vector<std::string> synced_texts;

}  // namespace

// Replaces the C library's function in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  if (const auto text = slotkv::read_text_file("/proc/self/fd/" + std::to_string(descriptor))) {
    synced_texts.push_back(*text);
  }
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}

namespace slotkv {
namespace {

TEST(ServerConfigTest, WrittenSettingsAreSynced) {
  const TemporaryDirectory directory;
  const LocalNode node{directory.get_path(), 7000};
  ASSERT_TRUE(write_node_config(node, {{"maxmemory", "3gb"}}));
  const std::string text = *read_text_file(node.get_config_path());
  EXPECT_THAT(text, testing::HasSubstr("maxmemory = 3gb"));
  EXPECT_THAT(synced_texts, testing::Contains(text));
}

}  // namespace
}  // namespace slotkv
