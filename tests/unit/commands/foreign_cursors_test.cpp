#include "commands/data/foreign_cursors.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(ForeignCursorsTest, DefersEachCursor32TimesBesideManyOthers) {
  ForeignCursors cursors;
  uint64_t other_hash = 0;
  for (int call_index = 0; call_index < 32; ++call_index) {
    ASSERT_TRUE(cursors.defer_call(0));
    for (int index = 0; index < 10'000; ++index) {
      cursors.defer_call(++other_hash);
    }
  }
  EXPECT_FALSE(cursors.defer_call(0));
  EXPECT_TRUE(cursors.defer_call(0));
}

}  // namespace
}  // namespace slotkv
