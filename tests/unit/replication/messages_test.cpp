#include "replication/messages.h"

#include <gtest/gtest.h>

#include "util/random.h"

namespace slotkv {
namespace {

constexpr ReplicationHeader kHeader{{1}, {2}, {3}, {4}, {5}, Term{6}};

std::string encode_append(const AppendRequest& request, const LogEntryHeader& entry_header) {
  ByteBuffer output;
  encode_replication_message(kHeader, request, kLatestFormatVersion, output);
  output.append(LogEntry(entry_header, "payload").get_encoded());
  return std::string(output.get_view());
}

TEST(ReplicationMessageTest, AcceptsOnlyEntriesThatCanFollowThePreviousPosition) {
  const auto is_accepted = [](const LogEntryHeader& header) {
    return decode_replication_message(encode_append({.previous = {{5}, {9}}}, header)).has_value();
  };
  EXPECT_TRUE(is_accepted({.position = {{6}, {10}}}));
  EXPECT_FALSE(is_accepted({.position = {{6}, {11}}}));
  EXPECT_FALSE(is_accepted({.position = {{4}, {10}}}));
  EXPECT_FALSE(is_accepted({.position = {{7}, {10}}}));
  EXPECT_FALSE(is_accepted({.position = {{6}, {10}}, .commit_index = {11}}));
  EXPECT_FALSE(is_accepted({.position = {{6}, {10}}, .shard_time = kNoDeadline}));
  EXPECT_FALSE(is_accepted({.position = {{6}, {10}}, .type = LogEntryType::kMembership}));
}

TEST(ReplicationMessageTest, TruncatedMessageYieldsNoEntry) {
  const std::string bytes = encode_append({}, {.position = {{1}, {1}}});
  ASSERT_EQ(decode_replication_message(bytes)->entries.size(), 1);
  for (size_t size = 0; size < bytes.size(); ++size) {
    const auto message = decode_replication_message(std::string_view(bytes).substr(0, size));
    EXPECT_TRUE(!message || message->entries.empty()) << "size=" << size;
  }
}

TEST(ReplicationMessageTest, ArbitraryBodyIsRejectedOrCanBeEncodedAgain) {
  Random random(1);
  int accepted_count = 0;
  for (int count = 0; count < 100'000; ++count) {
    ByteBuffer bytes;
    encode_replication_message(kHeader, ProbeRequest{}, kLatestFormatVersion, bytes);
    bytes.truncate_to(sizeof(ReplicationHeader));
    for (uint64_t size = random.draw_below(24); size > 0; --size) {
      bytes.push_back(static_cast<char>(random.draw_below(uint64_t{2} << random.draw_below(8))));
    }
    if (const auto message = decode_replication_message(bytes.get_view())) {
      ++accepted_count;
      ByteBuffer encoded;
      encode_replication_message(message->header, message->body, kLatestFormatVersion, encoded);
      ASSERT_EQ(decode_replication_message(encoded.get_view())->body.index(),
                message->body.index());
    }
  }
  EXPECT_GT(accepted_count, 100);
}

}  // namespace
}  // namespace slotkv
