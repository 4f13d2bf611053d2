#include "protocol/request_parser.h"

#include <gtest/gtest.h>

#include "util/random.h"

namespace slotkv {
namespace {

using namespace std::string_literals;
using Words = std::vector<std::string>;

struct ParsedStream {
  std::vector<Words> requests;
  std::string error;

  friend bool operator==(const ParsedStream&, const ParsedStream&) = default;
};

// Delivers `stream` in pieces of `piece_bytes`. Each call gets a new allocation of the exact size,
// so that ASan detects a stale pointer or a read past the input.
ParsedStream parse_stream(std::string_view stream, const RequestLimits& limits = {},
                          size_t piece_bytes = kGiB) {
  ParsedStream parsed;
  RequestParser parser;
  for (size_t available_bytes = piece_bytes;;) {
    const std::string_view available = stream.substr(0, available_bytes);
    const std::vector<char> input(available.begin(), available.end());
    std::vector<std::string_view> arguments = {"earlier"};
    const ParseResult result =
        parser.parse_request({input.data(), input.size()}, limits, arguments);
    if (result.status == ParseStatus::kComplete) {
      parsed.requests.emplace_back(arguments.begin() + 1, arguments.end());
      parser.release_arguments();
      stream.remove_prefix(result.request_bytes);
      available_bytes -= result.request_bytes;
      continue;
    }
    EXPECT_EQ(arguments.size(), 1);
    if (result.status == ParseStatus::kInvalid || available_bytes >= stream.size()) {
      parsed.error = parser.get_error();
      return parsed;
    }
    available_bytes += piece_bytes;
  }
}

std::string get_reason(std::string_view stream, const RequestLimits& limits = {}) {
  constexpr std::string_view kPrefix = "ERR Protocol error: ";
  const std::string error = parse_stream(stream, limits).error;
  return error.starts_with(kPrefix) ? error.substr(kPrefix.size()) : "accepted";
}

TEST(RequestParserTest, ParsesPipelinedBinaryRequests) {
  EXPECT_EQ(parse_stream("*2\r\n$3\r\nGET\r\n$4\r\n\r\n\0*\r\n*1\r\n$0\r\n\r\nPING\r\n*1\r\n$4"s),
            (ParsedStream{{{"GET", "\r\n\0*"s}, {""}, {"PING"}}}));
}

TEST(RequestParserTest, ParsesLengthsOfEveryDigitCount) {
  for (const size_t length : {0, 9, 10, 99, 100, 999, 1000, 123'456}) {
    const std::string value(length, 'x');
    EXPECT_EQ(parse_stream(format_text("*1\r\n${}\r\n{}\r\n", length, value)).requests,
              std::vector<Words>{{value}})
        << length;
  }
}

TEST(RequestParserTest, CompletesEmptyRequestsWithoutArguments) {
  EXPECT_EQ(parse_stream("*0\r\n*-1\r\n\r\n \t\n").requests, std::vector<Words>(4));
}

TEST(RequestParserTest, UnescapesQuotedInlineArguments) {
  EXPECT_EQ(parse_stream(R"(  SET  "a b\x41\n\"\xZ" 'it\'s\n' "" x"y z")"
                         "\n")
                .requests,
            (std::vector<Words>{{"SET", "a bA\n\"xZ", "it's\\n", "", "xy z"}}));
}

TEST(RequestParserTest, KeepsVerticalTabAndFormFeedInsideInlineArguments) {
  EXPECT_EQ(parse_stream("\fECHO \va\vb 'c'\f\n").requests,
            (std::vector<Words>{{"ECHO", "a\vb", "c\f"}}));
}

TEST(RequestParserTest, NamesTheCauseOfMalformedRequest) {
  for (const char* stream :
       {"*x\r\n", "*\r\n", "*01\r\n$1\r\n", "*+1\r\n", "*11111111111111111111111"}) {
    EXPECT_EQ(get_reason(stream), "invalid multibulk length") << stream;
  }
  for (const char* stream :
       {"*1\r\n$-1\r\n", "*1\r\n$1x\r\n", "*1\r\n$01\r\na\r\n", "*1\r\n$9223372036854775807\r\n"}) {
    EXPECT_EQ(get_reason(stream), "invalid bulk length") << stream;
  }
  EXPECT_EQ(get_reason("*1\r\n:1\r\n"), "expected '$', got ':'");
  EXPECT_EQ(get_reason("*1\r\n$1\r\nabc"), "invalid CRLF in request");
  EXPECT_EQ(get_reason("GET \"a\\\"\r\n"), "unbalanced quotes in request");
}

TEST(RequestParserTest, RejectsHttpRequestBeforeItsBody) {
  EXPECT_EQ(get_reason("POST / HTTP/1.1\r\n"), "this port does not serve HTTP");
  EXPECT_EQ(get_reason("PUT / HTTP/1.1\r\nHost: localhost\r\n"), "this port does not serve HTTP");
}

TEST(RequestParserTest, EnforcesLimitsBeforeTheBytesArrive) {
  const RequestLimits limits{.max_argument_count = 2,
                             .max_argument_bytes = 9,
                             .max_request_bytes = 30,
                             .max_inline_bytes = 8};
  EXPECT_EQ(get_reason("*2\r\n$9\r\n123456789\r\n$5\r\n12345\r\n", limits), "accepted");
  EXPECT_EQ(get_reason("*2\r\n$9\r\n123456789\r\n$6\r\n", limits), "request exceeds 30 bytes");
  EXPECT_EQ(get_reason("*3\r\n", limits), "invalid multibulk length");
  EXPECT_EQ(get_reason("*1\r\n$10\r\n", limits), "invalid bulk length");
  EXPECT_EQ(get_reason("1234567\n", limits), "accepted");
  EXPECT_EQ(get_reason("12345678", limits), "too big inline request");
  EXPECT_EQ(get_reason("a b c\n", limits), "too big inline request");
}

TEST(RequestParserTest, ForgetsIncompleteRequestOnReset) {
  RequestParser parser;
  std::vector<std::string_view> arguments;
  ASSERT_EQ(parser.parse_request("*3\r\n$3\r\nSET\r\n", {}, arguments).status,
            ParseStatus::kIncomplete);
  parser.reset();
  EXPECT_EQ(parser.parse_request("*1\r\n$1\r\na\r\n", {}, arguments).request_bytes, 11);
  EXPECT_EQ(arguments, std::vector<std::string_view>{"a"});
}

TEST(RequestParserTest, GivesSameResultForAnySegmentationOfCorruptedStream) {
  constexpr std::string_view kAlphabet = "*$\r\n-0129 \"'\\x";
  for (uint64_t seed = 0; seed < 20'000; ++seed) {
    Random random(seed);
    std::string stream =
        "*2\r\n$3\r\nGET\r\n$10\r\n0123456789\r\nSET 'a b' \"\\x41\"\r\n*1\r\n$0\r\n\r\n";
    for (uint64_t count = random.draw_below(4); count > 0; --count) {
      stream[random.draw_below(stream.size())] = kAlphabet[random.draw_below(kAlphabet.size())];
    }
    ASSERT_EQ(parse_stream(stream, {}, 1 + random.draw_below(9)), parse_stream(stream))
        << "seed=" << seed;
  }
}

}  // namespace
}  // namespace slotkv
