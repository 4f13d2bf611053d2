#include "util/byte_buffer.h"

#include <gtest/gtest.h>

#include <string>

#include "util/random.h"

namespace slotkv {
namespace {

TEST(ByteBufferTest, AddsOnlyCommittedBytes) {
  ByteBuffer buffer;
  std::copy_n("abcdef", 6, buffer.prepare_append(6));
  buffer.commit_append(3);
  buffer.push_back('!');
  EXPECT_EQ(buffer.get_view(), "abc!");
}

TEST(ByteBufferTest, ReusesConsumedCapacity) {
  ByteBuffer buffer;
  buffer.append("x");
  const size_t initial_capacity = buffer.capacity();
  for (int index = 0; index < 10'000; ++index) {
    buffer.append("0123456789");
    buffer.consume_front(10);
  }
  EXPECT_EQ(buffer.get_view(), "9");
  EXPECT_EQ(buffer.capacity(), initial_capacity);
}

TEST(ByteBufferTest, KeepsContentsWhenMovedAndShrunk) {
  ByteBuffer source;
  source.append("abcdef");
  source.consume_front(2);
  ByteBuffer buffer;
  buffer = std::move(source);
  buffer.shrink_to_fit();
  EXPECT_EQ(buffer.get_view(), "cdef");
  EXPECT_EQ(buffer.capacity(), 4);
  buffer.clear();
  buffer.shrink_to_fit();
  EXPECT_EQ(buffer.capacity(), 0);
}

TEST(ByteBufferTest, AgreesWithString) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    ByteBuffer buffer;
    std::string expected;
    for (int step = 0; step < 1000; ++step) {
      const size_t offset = random.draw_below(expected.size() + 1);
      if (random.draw_boolean(0.6)) {
        const std::string bytes(random.draw_below(400), static_cast<char>(step));
        buffer.append(bytes);
        expected += bytes;
      } else if (random.draw_boolean(0.8)) {
        buffer.consume_front(offset);
        expected.erase(0, offset);
      } else {
        buffer.truncate_to(offset);
        expected.resize(offset);
      }
      ASSERT_EQ(buffer.get_view(), expected) << "seed=" << seed << " step=" << step;
    }
  }
}

}  // namespace
}  // namespace slotkv
