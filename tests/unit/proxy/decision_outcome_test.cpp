#include "proxy/cross_shard/decision_outcome.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(DecisionOutcomeTest, OnlyAKnownRefusalPermitsARelease) {
  EXPECT_EQ(classify_decision_reply("*1\r\n$0\r\n\r\n"), DecisionOutcome::kCommitted);
  for (const char* reply : {"*-1\r\n", "_\r\n", "-TXFAILED 0 ERR x\r\n", "-OOM x\r\n"}) {
    EXPECT_EQ(classify_decision_reply(reply), DecisionOutcome::kAborted) << reply;
  }
  for (const char* reply : {"", "-", "+OK\r\n", "-UNKNOWN x\r\n", "-ERR the reply is too large\r\n",
                            "-CLUSTERDOWN x\r\n", "-OOMPH x\r\n"}) {
    EXPECT_EQ(classify_decision_reply(reply), DecisionOutcome::kUnknown) << reply;
  }
}

}  // namespace
}  // namespace slotkv
