#include "agent/message_ring.h"

#include <gtest/gtest.h>

#include <memory>
#include <thread>

namespace slotkv {
namespace {

class MessageRingTest : public testing::Test {
 protected:
  bool write_message(std::string_view message) { return writer.write_message({&message, 1}); }
  // Returns nullopt if the ring is corrupt.
  std::optional<std::vector<std::string>> read_messages() {
    std::vector<std::string> messages;
    const bool is_valid = reader.read_messages([&](std::string_view message) {
      messages.emplace_back(message);
      return true;
    });
    return is_valid ? std::optional(messages) : std::nullopt;
  }

  std::unique_ptr<RingMemory> memory = std::make_unique<RingMemory>();
  RingWriter writer{*memory};
  RingReader reader{*memory};
};

TEST_F(MessageRingTest, DeliversWholeMessagesInOrderBetweenThreads) {
  constexpr size_t kMessageCount = 5000;  // About 20 times the size of the ring.
  const auto make_message = [](size_t number) {
    return std::string(number * 37 % 4001, static_cast<char>(number));
  };
  const std::jthread writer_thread([&](const std::stop_token& stop_token) {
    for (size_t number = 0; number < kMessageCount && !stop_token.stop_requested();) {
      write_message(make_message(number)) ? static_cast<void>(++number) : std::this_thread::yield();
    }
  });
  for (size_t number = 0; number < kMessageCount; std::this_thread::yield()) {
    const std::optional<std::vector<std::string>> messages = read_messages();
    ASSERT_TRUE(messages);
    for (const std::string& message : *messages) {
      ASSERT_EQ(message, make_message(number++));
    }
  }
}

TEST_F(MessageRingTest, RefusesMessagesUntilTheReaderMakesRoom) {
  const std::string message(kRingBytes / 4, 'm');
  ASSERT_TRUE(write_message(message) && write_message(message) && write_message(message));
  EXPECT_FALSE(write_message(message));
  EXPECT_EQ(read_messages(), std::vector(3, message));
  EXPECT_TRUE(write_message(message));
  EXPECT_EQ(read_messages(), std::vector(1, message));
}

TEST_F(MessageRingTest, HidesTheMessageOfAWriterThatDiesBeforePublishingIt) {
  ASSERT_TRUE(write_message("whole"));
  const uint64_t published_offset = memory->write_offset;
  ASSERT_TRUE(write_message("unpublished"));
  memory->write_offset = published_offset;
  EXPECT_EQ(read_messages(), std::vector<std::string>{"whole"});
}

TEST_F(MessageRingTest, RejectsCorruptOffsetsAndSizes) {
  ASSERT_TRUE(write_message("message"));
  for (const uint64_t write_offset : {uint64_t{3}, kRingBytes + 4, UINT64_MAX}) {
    memory->write_offset = write_offset;
    EXPECT_EQ(read_messages(), std::nullopt) << "write_offset=" << write_offset;
  }
  memory->write_offset = kRingBytes;
  memory->bytes.fill('\xff');
  EXPECT_EQ(read_messages(), std::nullopt);
  memory->read_offset = kRingBytes;
  EXPECT_FALSE(write_message("message"));
}

}  // namespace
}  // namespace slotkv
