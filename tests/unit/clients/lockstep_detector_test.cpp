#include "clients/lockstep_detector.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

// Returns the requests that count as in lockstep among 100 inputs.
uint32_t count_lockstep_requests(const std::function<int(int)>& get_request_count,
                                 const std::function<bool(int)>& follows_reply) {
  LockstepDetector detector;
  uint32_t lockstep_count = 0;
  for (int index = 0; index < 100; ++index) {
    lockstep_count += detector.record_input(follows_reply(index));
    for (int count = 0; count < get_request_count(index); ++count) {
      detector.record_request();
    }
  }
  return lockstep_count;
}

TEST(LockstepDetectorTest, RecognizesAFixedPipelineDepthAfter32Repetitions) {
  for (const int depth : {1, 16}) {
    EXPECT_EQ(count_lockstep_requests([=](int) { return depth; }, [](int) { return true; }),
              67 * depth);
  }
}

TEST(LockstepDetectorTest, IgnoresAConnectionThatSometimesPauses) {
  EXPECT_EQ(
      count_lockstep_requests([](int) { return 1; }, [](int index) { return index % 20 != 0; }), 0);
}

TEST(LockstepDetectorTest, IgnoresAVaryingPipelineDepth) {
  EXPECT_EQ(
      count_lockstep_requests([](int index) { return 1 + index % 3; }, [](int) { return true; }),
      0);
}

}  // namespace
}  // namespace slotkv
