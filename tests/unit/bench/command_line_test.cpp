#include "bench/command_line.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace slotkv::bench {
namespace {

using testing::HasSubstr;

Result<CommandLine> parse_onsale(std::vector<std::string> flags) {
  flags.insert(flags.begin(), {"onsale", "--seed", "a:1,b:2"});
  return parse_command_line(flags);
}

std::string get_error(const std::string& flag) { return parse_onsale({flag}).get_error().message; }

TEST(CommandLineTest, ParsesListsUnitsAndTheLastOfRepeatedOptions) {
  const OnsaleConfig config =
      *parse_onsale({"--duration=9", "--duration=0.25", "--import-bytes=2GB",
                     "--mix=checkout=7,read-catalog=0"})
           ->onsale;
  EXPECT_EQ(config.seeds, (std::vector<Endpoint>{{"a", 1}, {"b", 2}}));
  EXPECT_EQ(config.load.duration, 250ms);
  EXPECT_EQ(config.transfers.import_bytes, uint64_t{2} << 30);
  EXPECT_EQ(config.workload.mix, (OperationMix{0, 60, 45, 30, 10, 0, 38, 3, 1, 15, 8, 7}));
}

TEST(CommandLineTest, PeerModeUsesOneSlotAndWaitsUnlessToldOtherwise) {
  const OnsaleConfig config = *parse_onsale({"--peer=valkey"})->onsale;
  EXPECT_TRUE(config.workload.is_same_slot);
  EXPECT_EQ(config.client.wait_mode, WaitMode::kReplica);
  EXPECT_EQ(parse_onsale({"--peer=redis", "--wait=none"})->onsale->client.wait_mode,
            WaitMode::kNone);
}

TEST(CommandLineTest, NamesTheCauseOfEachRejection) {
  EXPECT_THAT(get_error("--scan-share=1.5"),
              HasSubstr("--scan-share: '1.5' is not a number from 0 to 1"));
  EXPECT_THAT(get_error("--rate=nan"), HasSubstr("--rate: 'nan' is not a number"));
  EXPECT_THAT(get_error("--threads=-1"), HasSubstr("--threads: '-1' is not a number"));
  EXPECT_THAT(get_error("--mix=buy=1"), HasSubstr("'buy=1' is not NAME=WEIGHT"));
  EXPECT_THAT(get_error("--profile=x"), HasSubstr("'x' is not one of multiplexed|pooled"));
  EXPECT_EQ(get_error("--cross-shard"), "--cross-shard needs --proxy");
  EXPECT_EQ(get_error("--hot-keys=1"), "--hot-keys needs --cross-shard");
  EXPECT_EQ(get_error("--process-count=2"), "--process-count needs --start-at");
  EXPECT_EQ(get_error("--partitions=2"), "--process-count 1 is not a multiple of --partitions 2");
  EXPECT_EQ(get_error("--min-value-bytes=300"),
            "--min-value-bytes 300 exceeds --max-value-bytes 256");
}

}  // namespace
}  // namespace slotkv::bench
