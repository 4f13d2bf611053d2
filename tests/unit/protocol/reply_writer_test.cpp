#include "protocol/reply_writer.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

std::string encode_reply(RespVersion version, const auto& write_reply) {
  ByteBuffer output;
  ReplyWriter reply(output, version);
  write_reply(reply);
  return std::string(output.get_view());
}

TEST(ReplyWriterTest, EncodesIntegers) {
  for (const int64_t value :
       std::initializer_list<int64_t>{0, 9, 10, 99, 100, -1, INT64_MIN, INT64_MAX}) {
    EXPECT_EQ(
        encode_reply(RespVersion::kResp2, [&](ReplyWriter& reply) { reply.write_integer(value); }),
        format_text(":{}\r\n", value));
  }
}

TEST(ReplyWriterTest, UsesResp2EquivalentsOfResp3Types) {
  const auto write_reply = [](ReplyWriter& reply) {
    reply.write_map_header(2);
    reply.write_null();
    reply.write_null_array();
    reply.write_double(1.5);
    reply.write_set_header(1);
    reply.write_verbatim_text("ab");
  };
  EXPECT_EQ(encode_reply(RespVersion::kResp2, write_reply),
            "*4\r\n$-1\r\n*-1\r\n$3\r\n1.5\r\n*1\r\n$2\r\nab\r\n");
  EXPECT_EQ(encode_reply(RespVersion::kResp3, write_reply),
            "%2\r\n_\r\n_\r\n,1.5\r\n~1\r\n=6\r\ntxt:ab\r\n");
}

TEST(ReplyWriterTest, KeepsErrorOnOneLine) {
  ByteBuffer output;
  ReplyWriter reply(output, RespVersion::kResp2);
  reply.write_status({});
  EXPECT_FALSE(reply.has_error());
  reply.write_status(Error{"ERR a\r\n+OK"});
  EXPECT_TRUE(reply.has_error());
  EXPECT_EQ(output.get_view(), "+OK\r\n-ERR a  +OK\r\n");
}

TEST(ReplyWriterTest, DropsStringBeyondOutputLimit) {
  ByteBuffer output;
  ReplyWriter reply(output, RespVersion::kResp2, /*max_output_size=*/16);
  reply.write_bulk_string("12345");
  EXPECT_FALSE(reply.has_overflowed());
  reply.write_bulk_string("123456");
  EXPECT_TRUE(reply.has_overflowed());
  EXPECT_EQ(output.get_view(), "$5\r\n12345\r\n");
}

}  // namespace
}  // namespace slotkv
