#include "proxy/parsed_requests.h"

#include <gtest/gtest.h>

#include "proxy/resp_text.h"

namespace slotkv {
namespace {

// Returns the number of requests that are parsed together from the start of `input`.
size_t count_parsed_requests(std::string_view input) {
  ParsedRequests requests;
  RequestParser parser;
  EXPECT_EQ(requests.parse_first_request(parser, input, {}), ParseStatus::kComplete);
  requests.parse_further_requests(input, {});
  return requests.get_list().size();
}

TEST(ParsedRequestsTest, ParsesATransactionAndStopsAtItsCapacity) {
  const std::string get = encode_command({"GET", "a"});
  EXPECT_EQ(count_parsed_requests(encode_command({"MULTI"}) + get + encode_command({"EXEC"}) + get),
            4);
  std::string input;
  for (size_t index = 0; index < 2 * kMaxPrefetchCount; ++index) {
    input += get;
  }
  EXPECT_EQ(count_parsed_requests(input), kMaxPrefetchCount);
}

TEST(ParsedRequestsTest, StopsAfterARequestThatCanChangeTheLimits) {
  const std::string get = encode_command({"GET", "a"});
  for (const std::string& request : {encode_command({"AUTH", "a"}), encode_command({"RESET"}),
                                     encode_command({"HELLO", "3"}), std::string("*0\r\n")}) {
    EXPECT_EQ(count_parsed_requests(format_text("{0}{1}{0}", get, request)), 2) << request;
  }
}

TEST(ParsedRequestsTest, LeavesOtherInputToTheParserOfTheConnection) {
  const std::string get = encode_command({"GET", "a"});
  for (const std::string& rest :
       {get.substr(0, get.size() - 1), std::string("*1\r\n:1\r\n"), std::string("GET a\r\n"),
        encode_command({"SET", "a", std::string(5000, 'v')})}) {
    EXPECT_EQ(count_parsed_requests(get + rest), 1) << rest;
  }
}

}  // namespace
}  // namespace slotkv
