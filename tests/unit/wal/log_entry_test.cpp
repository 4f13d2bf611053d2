#include "wal/log_entry.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

LogEntry make_entry() {
  return {{{Term{3}, LogIndex{9}}, LogIndex{7}, make_unix_time(1234), LogEntryType::kMembership},
          "payload"};
}

TEST(LogEntryTest, DecodesEveryFieldAndLeavesFollowingBytes) {
  const std::string bytes = std::string(make_entry().get_encoded()) + "next";
  ByteReader reader(bytes);
  const Result<LogEntry> entry = LogEntry::read_from(reader);
  ASSERT_TRUE(entry);
  EXPECT_EQ(entry->get_position(), (LogPosition{Term{3}, LogIndex{9}}));
  EXPECT_EQ(entry->get_header().commit_index, LogIndex{7});
  EXPECT_EQ(entry->get_header().shard_time, make_unix_time(1234));
  EXPECT_EQ(entry->get_header().type, LogEntryType::kMembership);
  EXPECT_EQ(entry->get_payload(), "payload");
  EXPECT_EQ(reader.get_remaining(), "next");
}

TEST(LogEntryTest, RejectsEveryTruncationAndChangedByte) {
  const std::string encoded(make_entry().get_encoded());
  for (size_t offset = 0; offset < encoded.size(); ++offset) {
    ByteReader truncated(std::string_view(encoded).substr(0, offset));
    EXPECT_FALSE(LogEntry::read_from(truncated)) << offset;
    std::string bytes = encoded;
    bytes[offset] ^= 1;
    ByteReader changed(bytes);
    EXPECT_FALSE(LogEntry::read_from(changed)) << offset;
  }
}

}  // namespace
}  // namespace slotkv
