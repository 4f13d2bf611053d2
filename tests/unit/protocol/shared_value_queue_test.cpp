#include "protocol/shared_value_queue.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

class SplitBytes final : public ByteSnapshot {
 public:
  SplitBytes(std::string_view bytes, size_t part_bytes)
      : ByteSnapshot(bytes.size()), bytes_(bytes), part_bytes_(part_bytes) {}
  std::string_view get_part(size_t offset) const override {
    return bytes_.substr(offset, part_bytes_);
  }

 private:
  std::string_view bytes_;
  size_t part_bytes_;
};

// Adds the value of the buffered reply "<>", which follows `preceding_bytes`.
void append_value(SharedValueQueue& queue, std::string_view value, size_t preceding_bytes,
                  size_t part_bytes = SIZE_MAX) {
  std::vector<SharedValue> values = {{1, std::make_shared<SplitBytes>(value, part_bytes)}};
  queue.append_values(values, preceding_bytes);
}

std::string join_parts(const std::vector<std::string_view>& parts) {
  std::string bytes;
  for (const std::string_view part : parts) {
    bytes += part;
  }
  return bytes;
}

class SharedValueQueueTest : public testing::Test {
 protected:
  SharedValueQueueTest() {
    append_value(queue, "abc", 0);
    append_value(queue, "de", 2);
    append_value(queue, "fghi", 4);
  }

  SharedValueQueue queue;
};

TEST_F(SharedValueQueueTest, ResumesAfterAnyTwoPartialSends) {
  const std::string_view expected = "<abc><de><fghi>";
  for (size_t first_bytes = 0; first_bytes <= expected.size(); ++first_bytes) {
    for (size_t total_bytes = first_bytes; total_bytes <= expected.size(); ++total_bytes) {
      SharedValueQueue copy = queue;
      std::string_view buffered = "<><><>";
      buffered.remove_prefix(copy.consume_front(first_bytes));
      buffered.remove_prefix(copy.consume_front(total_bytes - first_bytes));
      ASSERT_EQ(join_parts(copy.list_parts(buffered, 3)), expected.substr(total_bytes));
    }
  }
}

TEST_F(SharedValueQueueTest, ListsNoValueBeyondTheBufferOrTheLimit) {
  EXPECT_EQ(join_parts(queue.list_parts("<>", 3)), "<abc>");
  EXPECT_EQ(join_parts(queue.list_parts("<><><>", 2)), "<abc><de");
}

TEST_F(SharedValueQueueTest, ResumesWithinAValueOfManyParts) {
  append_value(queue, "jklmnopqr", 6, /*part_bytes=*/2);
  EXPECT_EQ(join_parts(queue.list_parts("<><><><>", 5)), "<abc><de><fghi><jklmno");
  EXPECT_EQ(queue.consume_front(19), 7);
  EXPECT_EQ(join_parts(queue.list_parts(">", 5)), "mnopqr>");
}

TEST_F(SharedValueQueueTest, CountsAValueUntilItsLastByteIsSent) {
  EXPECT_EQ(queue.consume_front(3), 1);
  EXPECT_EQ(queue.get_value_bytes(), 9);
  EXPECT_EQ(queue.consume_front(1), 0);
  EXPECT_EQ(queue.get_value_bytes(), 6);
}

TEST_F(SharedValueQueueTest, ReplacingAReplyDropsItsValueAndShiftsTheLaterOnes) {
  EXPECT_EQ(queue.consume_front(2), 1);
  queue.replace_range(1, 2, 5);
  EXPECT_EQ(join_parts(queue.list_parts(">error<>", 3)), "bc>error<fghi>");
  EXPECT_EQ(queue.get_value_bytes(), 7);
}

}  // namespace
}  // namespace slotkv
