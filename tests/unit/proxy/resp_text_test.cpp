#include "proxy/resp_text.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(ReplyScannerTest, FindsTheSameEndsForEveryPieceSize) {
  const std::vector<std::string> replies = {"+OK\r\n",
                                            "-ERR a-b 12\r\n",
                                            ":-7\r\n",
                                            "$-1\r\n",
                                            "*-1\r\n",
                                            "*0\r\n",
                                            "$0\r\n\r\n",
                                            "$6\r\n\r\n*2\r\n\r\n",
                                            "_\r\n",
                                            ",-1.5\r\n",
                                            "=7\r\ntxt:a\nb\r\n",
                                            "%1\r\n+a\r\n~2\r\n#t\r\n*1\r\n$1\r\nx\r\n"};
  std::string bytes;
  for (const std::string& reply : replies) {
    bytes += reply;
  }
  for (size_t piece_bytes = 1; piece_bytes <= bytes.size(); ++piece_bytes) {
    ReplyScanner scanner;
    std::vector<std::string> actual;
    for (size_t offset = 0; offset < bytes.size();) {
      actual.resize(actual.size() + (scanner.is_between_replies() ? 1 : 0));
      const size_t size = scanner.scan_reply(std::string_view(bytes).substr(offset, piece_bytes));
      actual.back() += bytes.substr(offset, size);
      offset += size;
    }
    EXPECT_EQ(actual, replies) << "piece_bytes=" << piece_bytes;
  }
}

TEST(RespTextTest, SplitsAnArrayIntoEncodedElements) {
  EXPECT_THAT(split_array_reply("*3\r\n:5\r\n*1\r\n$1\r\na\r\n$-1\r\n"),
              testing::ElementsAre(":5\r\n", "*1\r\n$1\r\na\r\n", "$-1\r\n"));
  EXPECT_THAT(split_array_reply(":5\r\n"), testing::IsEmpty());
  EXPECT_EQ(get_bulk_text("$3\r\na\nb\r\n"), "a\nb");
  EXPECT_EQ(get_bulk_text("$-1\r\n"), "");
  EXPECT_EQ(get_reply_integer(":-12\r\n"), -12);
}

}  // namespace
}  // namespace slotkv
