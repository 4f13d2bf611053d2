#include "client/reply_parser.h"

#include <gtest/gtest.h>

#include <string>

#include "client/reply.h"
#include "client/request.h"
#include "util/random.h"

namespace slotkv::client {
namespace {

using enum ReplyParseStatus;
using enum ReplyType;

constexpr std::string_view kNestedReply =
    "*4\r\n*2\r\n:1\r\n*0\r\n%1\r\n+state\r\n$4\r\nop\r\n\r\n_\r\n:-7\r\n";

Reply parse_whole_reply(std::string_view input) {
  ReplyParser parser;
  if (parser.parse_reply(input) != kComplete) {
    ADD_FAILURE() << "cannot parse " << input;
    return {};
  }
  EXPECT_EQ(parser.get_reply_size(), input.size());
  return copy_reply(parser.get_reply());
}

TEST(RequestTest, EncodesBinaryAndEmptyArguments) {
  ByteBuffer output;
  append_command(output, {"SET", "a\r\nb", ""});
  EXPECT_EQ(output.get_view(), "*3\r\n$3\r\nSET\r\n$4\r\na\r\nb\r\n$0\r\n\r\n");
}

TEST(ReplyParserTest, ParsesEveryScalarType) {
  EXPECT_EQ(parse_whole_reply("+OK\r\n"), (Reply{kSimpleString, "OK"}));
  EXPECT_EQ(parse_whole_reply("-ERR x\r\n"), (Reply{kError, "ERR x"}));
  EXPECT_EQ(parse_whole_reply("!5\r\nERR x\r\n"), (Reply{kError, "ERR x"}));
  EXPECT_EQ(parse_whole_reply(":-42\r\n"), (Reply{kInteger, "", -42}));
  EXPECT_EQ(parse_whole_reply("#t\r\n"), (Reply{kInteger, "", 1}));
  EXPECT_EQ(parse_whole_reply("$0\r\n\r\n"), (Reply{kBulkString, ""}));
  EXPECT_EQ(parse_whole_reply("=6\r\ntxt:ab\r\n"), (Reply{kBulkString, "ab"}));
  EXPECT_EQ(parse_whole_reply(",1.5\r\n"), (Reply{kBulkString, "1.5"}));
  for (const std::string_view null_reply : {"$-1\r\n", "*-1\r\n", "_\r\n"}) {
    EXPECT_EQ(parse_whole_reply(null_reply), Reply());
  }
}

TEST(ReplyParserTest, NavigatesNestedAggregates) {
  ReplyParser parser;
  ASSERT_EQ(parser.parse_reply(kNestedReply), kComplete);
  const ReplyView reply = parser.get_reply();
  EXPECT_EQ(reply.count_elements(), 4);
  EXPECT_EQ(reply.get_element(0).get_element(0).get_integer(), 1);
  EXPECT_EQ(copy_reply(reply.get_element(1)).get_field("state").text, "op\r\n");
  EXPECT_EQ(reply.get_element(3).get_integer(), -7);
  EXPECT_TRUE(reply.get_element(4).is_null());
}

TEST(ReplyParserTest, ResumesAfterEveryByteInARelocatedBuffer) {
  ReplyParser parser;
  for (size_t size = 0; size < kNestedReply.size(); ++size) {
    ASSERT_EQ(parser.parse_reply(std::string(kNestedReply.substr(0, size))), kIncomplete) << size;
  }
  const std::string input = std::string(kNestedReply) + "+OK\r\n";
  ASSERT_EQ(parser.parse_reply(input), kComplete);
  EXPECT_EQ(copy_reply(parser.get_reply()), parse_whole_reply(kNestedReply));
  ASSERT_EQ(parser.parse_reply(std::string_view(input).substr(parser.get_reply_size())), kComplete);
  EXPECT_TRUE(parser.get_reply().is_ok());
}

TEST(ReplyParserTest, RejectsMalformedReplies) {
  for (const std::string_view input :
       {"HTTP/1.1 400\r\n", ":x\r\n", "$-2\r\n", "$1\r\nab\r\n", "*99999999999\r\n", "+a\rb"}) {
    EXPECT_EQ(ReplyParser().parse_reply(input), kMalformed) << input;
  }
  std::string deep_reply;
  for (size_t depth = 0; depth <= ReplyParser::kMaxDepth; ++depth) {
    deep_reply += "*1\r\n";
  }
  EXPECT_EQ(ReplyParser().parse_reply(deep_reply), kMalformed);
}

TEST(ReplyParserTest, StaysWithinCorruptedInput) {
  constexpr uint64_t kSeed = 1;
  SCOPED_TRACE(testing::Message() << "seed " << kSeed);
  Random random(kSeed);
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    std::string input(kNestedReply);
    for (int change = 0; change < 2; ++change) {
      input[random.draw_below(input.size())] = kNestedReply[random.draw_below(input.size())];
    }
    ReplyParser parser;
    if (parser.parse_reply(input) == kComplete) {
      ASSERT_LE(parser.get_reply_size(), input.size());
      ASSERT_EQ(copy_reply(parser.get_reply()).elements.size(),
                parser.get_reply().count_elements());
    }
  }
}

TEST(InfoFieldTest, MatchesWholeNamesOnly) {
  constexpr std::string_view kInfo = "# CPU\r\nused_cpu_sys_children:9\r\nused_cpu_sys:1.5\r\n";
  EXPECT_EQ(find_info_field(kInfo, "used_cpu_sys"), "1.5");
  EXPECT_EQ(find_info_field(kInfo, "cpu_sys"), std::nullopt);
}

}  // namespace
}  // namespace slotkv::client
