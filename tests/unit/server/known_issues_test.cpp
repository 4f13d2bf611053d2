// Expected failures: see README.md#known-issues. Move a test to its topic's file with its fix.

#include <gtest/gtest-spi.h>

#include "server/memory_defaults.h"
#include "unit/node/shard_fixture.h"

namespace slotkv::simulation {
namespace {

// Each node has the defaults for a cgroup limit of `kAvailableBytes`.
template <uint64_t kAvailableBytes>
class CgroupFixture : public ShardTest {
 protected:
  CgroupFixture() : ShardTest(fit_defaults_to_memory(kAvailableBytes)) {}
};

constexpr uint64_t kSmallCgroupBytes = 32 * kMiB;
using SmallCgroupTest = CgroupFixture<kSmallCgroupBytes>;

// The log entry repeats the key for each element, so it is far larger than the request and the
// data.
TEST_F(SmallCgroupTest, WriteWhoseLogEntryExceedsTheCgroupLimitIsRefused) {
  constexpr size_t kKeyBytes = 60'000;
  Command command{"RPUSH", make_key(1, std::string(kKeyBytes, 'k'))};
  constexpr size_t kElementCount = kSmallCgroupBytes / kKeyBytes + 1;
  command.resize(command.size() + kElementCount, "1");

  const std::string reply = client.run_command(command);

  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(reply, StartsWith("-OOM ")),
                          format_text("Actual: \"{}\"", kElementCount));
}

using MediumCgroupTest = CgroupFixture<256 * kMiB>;

TEST_F(MediumCgroupTest, ScriptStoresAnArgumentOfLessThanOnePercentOfTheLimit) {
  const std::string reply =
      client.run_command({"EVAL", "return redis.call('SET', KEYS[1], ARGV[1])", "1", key,
                          std::string(1'500'000, 'v')});

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply, "OK"), "max-script-memory");
}

TEST_F(MediumCgroupTest, SortsElementsThatNeedASixteenthOfTheLimit) {
  Command command{"RPUSH", key};
  command.resize(command.size() + 10'000, "1");
  for (int length = 10'000; length <= 150'000; length += 10'000) {
    ASSERT_EQ(client.run_command(command), std::to_string(length));
  }

  const std::string reply = client.run_command({"SORT", key, "LIMIT", "0", "1"});

  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply, "[1]"), "max-command-elements");
}

}  // namespace
}  // namespace slotkv::simulation
