#pragma once

#include <string_view>

namespace slotkv::bench {

// The checkout for Valkey and Redis, which have no ASSERT. A script is their only conditional
// transaction that takes one round trip and is safe on a shared connection. It tests the same
// conditions in the same order as the MULTI form, and fails with the same error text.
//
// KEYS: the order, n holds, n sold keys, the sales counter.
// ARGV: n hold tokens, the order's value, the order's token, and optionally "random" or a cursor.
inline constexpr std::string_view kCheckoutScript = R"(
local n = (#KEYS - 2) / 2
local values = redis.call('MGET', unpack(KEYS, 1, 2 * n + 1))
for i = 1, 2 * n + 1 do
  if values[i] ~= (i > 1 and i <= n + 1 and ARGV[i - 1]) then
    return redis.error_reply(
      'EXECABORT Transaction rolled back: command ' .. i .. ' (ASSERT): ASSERTFAILED')
  end
end
local writes = {KEYS[1], ARGV[n + 1]}
for i = 1, n do
  writes[2 * i + 1] = KEYS[n + 1 + i]
  writes[2 * i + 2] = ARGV[n + 2]
end
redis.call('MSET', unpack(writes))
local replies = {redis.call('DEL', unpack(KEYS, 2, n + 1)), redis.call('INCRBY', KEYS[#KEYS], n)}
local sample = ARGV[n + 3]
if sample == 'random' then
  replies[3] = redis.call('RANDOMKEY')
elseif sample then
  replies[3] = redis.call('SCAN', sample, 'MATCH', 'hold:*')
end
return replies
)";

}  // namespace slotkv::bench
