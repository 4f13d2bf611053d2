#include "runtime/stderr_log.h"

#include <gtest/gtest.h>

#include "util/log.h"

namespace slotkv {
namespace {

void fail_check_after_log_backlog() {
  constexpr int kBacklogLineCount = 2000;
  SLOTKV_CHECK(start_log_thread());
  for (int index = 0; index < kBacklogLineCount; ++index) {
    log_info("line_index={}", index);
  }
  log_error("cause of the abort");
  SLOTKV_CHECK(false);
}

TEST(StderrLogDeathTest, FailedCheckWritesTheQueuedLines) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(fail_check_after_log_backlog(), "cause of the abort");
}

}  // namespace
}  // namespace slotkv
