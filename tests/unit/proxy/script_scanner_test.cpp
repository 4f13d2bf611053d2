#include "proxy/script_scanner.h"

#include <gtest/gtest.h>

namespace slotkv {
namespace {

TEST(ScriptScannerTest, ReportsPublicationsAndComputedCommandNames) {
  for (const std::string_view source : {
           "redis.call('Publish', 'a', 'b')",
           "server.pcall(\"SPUBLISH\", 'a', 'b')",
           "redis.call('PUB' .. 'LISH', 'a', 'b')",
           "redis.call('\\80UBLISH', 'a', 'b')",
           "redis.call([[PUBLISH]], 'a', 'b')",
           "redis.call(unpack(cjson.decode(ARGV[1])))",
           "redis.call('SET', 'a', redis.call(ARGV[1], 'a', 'b'))",
           "local call = redis.call call(ARGV[1], 'a', 'b')",
           "local library = server library.call(ARGV[1], 'a', 'b')",
           "pcall(redis.call, ARGV[1], 'a', 'b')",
           "redis['call'](ARGV[1], 'a', 'b')",
           "_G[ARGV[1]].call(ARGV[2], 'a', 'b')",
           "loadstring(ARGV[1])()",
           "(redis .. setmetatable({}, {__concat = function(a) return a end})).call(ARGV[1])",
           "local text = '--' redis.call(ARGV[1])",
           "local text = '\\\\' redis.call(ARGV[1])",
           "local text = [=[ ]] ' ]=] redis.call(ARGV[1])",
           "--[[ ' ]] redis.call(ARGV[1])",
           "--[= ' \rredis.call(ARGV[1])",
           "redis.call('",
       }) {
    EXPECT_TRUE(may_script_publish(source)) << source;
  }
}

TEST(ScriptScannerTest, AcceptsLiteralNamesOfOtherCommands) {
  for (const std::string_view source : {
           "",
           "return redis.call('INCR', KEYS[1])",
           "#!lua flags=allow-oom\nreturn server . pcall ( \"TIME\" )",
           "-- The server does not publish.\nreturn redis.error_reply(ARGV[1])",
           "local redis_key = 'redis \\' server' redis.call('SET', redis_key, 'publish')",
           "--[[ redis",
           "return 'redis\\",
       }) {
    EXPECT_FALSE(may_script_publish(source)) << source;
  }
}

}  // namespace
}  // namespace slotkv
