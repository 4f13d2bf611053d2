#include "util/endpoint.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(EndpointTest, ParsesHostAndPort) {
  EXPECT_EQ(*parse_endpoint("localhost:1"), (Endpoint{"localhost", 1}));
  EXPECT_EQ(*parse_endpoint("[::1]:65535"), (Endpoint{"::1", 65535}));
  EXPECT_EQ(*parse_endpoint("::1:7000"), (Endpoint{"::1", 7000}));
}

TEST(EndpointTest, RefusesAUrlWithoutRepeatingItsPassword) {
  for (const char* text : {"redis://ops:hunter2@db1:7000", "redis://ops:hunter2@db1"}) {
    const Result<Endpoint> endpoint = parse_endpoint(text);
    ASSERT_FALSE(endpoint);
    EXPECT_EQ(endpoint.get_error().message.find("hunter2"), std::string::npos);
  }
}

TEST(EndpointTest, RejectsMissingHostAndInvalidPort) {
  for (const char* text :
       {"", "host", ":7000", "[]:7000", "host:", "host:0", "host:65536", "host:x"}) {
    EXPECT_FALSE(parse_endpoint(text)) << text;
  }
}

TEST(EndpointTest, FormatsWithoutBrackets) {
  EXPECT_EQ(format_endpoint({"::1", 7000}), "::1:7000");
}

}  // namespace
}  // namespace slotkv
