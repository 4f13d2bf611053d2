"""Scripts get the same replies, error texts included, as from Valkey."""

import hashlib
import random

import pytest

from clients.differential.typed_client import TypedClient

pytestmark = pytest.mark.sanitize

# One script for each line. Each runs with KEYS = {"a", "b"} and ARGV = {"1", "x"}.
SCRIPTS = r"""
return {KEYS, ARGV, #KEYS, _VERSION, _G.ARGV[2], redis == server, type(redis), type(cjson)}
return {1, -3.99, 'x', true, false, {}, {{2}}, nil, 5}
return {2^53, -2^63, 2^64, 0/0, type, cjson.null}
return
return 1, 2
return {ok = 'a\r\nb\tc'}
return {err = 'CODE text'}
return {1, {err = 'CODE nested'}, {ok = 'fine'}, {err = 1}, {ok = 1}}
return {{double = 1.5}, {double = 1/0}, {big_number = '123'}, {map = {a = {1}}}, {set = {b = 0}}}
return {{verbatim_string = {format = 'mkd', string = 'text'}}, {verbatim_string = {}}}
return {{double = 0/0}, {double = -(0/0)}}
redis.setresp(3) return {true, false}
return {redis.error_reply('word'), redis.error_reply('CODE a b\n'), redis.error_reply('-A b')}
return {redis.error_reply(1), redis.status_reply('PONG'), redis.status_reply()}
return {redis.sha1hex(''), redis.sha1hex('abc'), redis.REDIS_VERSION, redis.REDIS_VERSION_NUM}
return {redis.replicate_commands(), redis.set_repl(redis.REPL_ALL), redis.LOG_WARNING}
return redis.sha1hex()
return redis.setresp(4)
return redis.setresp()
return redis.log(redis.LOG_NOTICE, 'text', 1)
return redis.log(1)
return redis.log('x', 'y')
return redis.log(9, 'y')
return {redis.call('SET', KEYS[1], ARGV[1]), redis.call('INCR', 'a'), redis.call('GET', 'a')}
return {redis.call('GET', 'b') == false, redis.call('LPOP', 'b', 1) == false}
return {redis.call('PING').ok, redis.call('ECHO', 'a\0\r\n'), #redis.call('TIME')}
redis.call('RPUSH', 'l', 0.1, 1e15, 2^62, 1e300, -0, 1/3) return redis.call('LRANGE', 'l', 0, -1)
return {redis.call('HSET', 'h', 'f', 1), redis.call('SADD', 's', 1), redis.call('ZADD', 'z', .5, 1)}
return {redis.call('HGETALL', 'h'), redis.call('SMEMBERS', 's'), redis.call('ZSCORE', 'z', 1)}
redis.setresp(3) return {redis.call('HGETALL', 'h'), redis.call('SMEMBERS', 's')}
redis.setresp(3) return {redis.call('ZSCORE', 'z', 1), redis.call('GET', 'b') == nil}
redis.setresp(3) return redis.call('ZRANGE', 'z', 0, 1, 'WITHSCORES')
redis.setresp(3) return redis.call('INFO').verbatim_string.format
return redis.call('MGET', 'a', 'b', 'a')
return redis.call('INCR', 'h')
return redis.pcall('INCR', 'h')
return {redis.pcall('INCR', 'h').err, pcall(redis.call, 'INCR', 'h')}
return {xpcall(function() redis.call('INCR', 'h') end, function(e) return type(e) end)}
return redis.call()
return redis.call('GET', {})
return redis.call('GET')
return redis.call('MULTI')
return {redis.pcall('EVAL', 'return 1', 0), redis.pcall('SCRIPT', 'FLUSH'), redis.pcall('QUIT')}
return {redis.pcall('UNWATCH'), redis.pcall('CONFIG', 'GET', 'x'), redis.pcall('AUTH', 'x')}
error('text')
error({err = 'CODE text'})
error({})
error()
error(5)
return nil + 1
return (
return undefined
return print
return {pcall(function() return newproxy end)}
value = 1
redis = 1
string.rep = nil
cjson.encode = nil
return {loadstring('return KEYS[1]')(), select(2, loadstring('('))}
return {unpack({1, 2, 3}, 2)}
return unpack({}, -2^31, 2^31 - 1)
local t = {3, 1} table.insert(t, 2) table.insert(t, 1, 9) table.insert(t, 5, 0) return t
local t = {3, 1, 2} return {table.remove(t, 1), table.remove(t), t, table.remove(t, 5)}
local t = {3, 1, 2} table.sort(t) return table.concat(t, ',')
local t = {'a', 'c', 'b'} table.sort(t, function(x, y) return x > y end) return t
table.sort({1, 'a'})
table.insert({})
local f = coroutine.wrap(function(x) return coroutine.yield(x + 1) end) return {f(1), f(5)}
return {coroutine.resume(coroutine.create(function() return redis.call('GET', 'a') end))}
return {coroutine.resume(coroutine.create(function() error('text') end))}
return {bit.band(12, 10), bit.bxor(1, 2, 4), bit.tohex(255), bit.tohex(255, -2^31), math.max(1, 2)}
return {math.random(1), math.random(7, 7), math.random() < 1, pcall(math.random, 0)}
return cjson.encode({1, 'a/"', {b = 1.5}, true, cjson.null, {}})
return cjson.decode('{"a": [1, "\\u00e9", {"b": null}]}').a
return cjson.decode('{')
return cjson.encode({[100] = 1})
local t = {} t[1] = t return cjson.encode(t)
return {(''):rep(5), ('ab'):rep(2), ('%5s|%d|%q'):format('a', 2, 'b'), ('a'):upper()}
return {('abc'):gsub('%w', {a = 1, b = false})}
return {('abc'):gsub('(%w)()', function(c, i) return c .. i end, 2)}
return ('abc'):gsub('.', {a = {}})
return ('abc'):gsub('.', true)
return ('a'):find(('('):rep(33))
local t = {} for i = 0, 64 do t[i + 1] = cmsgpack.pack(2^i - 1, 2^i, -2^i, -2^i - 1) end return t
return cmsgpack.pack(0.5, 0.1, 1e300, 1/0, -1/0, true, false, nil, type, cjson.null)
return cmsgpack.pack({}, {{1}}, {a = {b = 1}}, {[2] = 1}, {[0] = 1}, {[1.5] = 1}, {1, nil, 3})
local t = {} t[1] = t return cmsgpack.pack(t)
return {cmsgpack.unpack_limit('\1\2\3', 0)}
return {{cmsgpack.unpack_one('\1\2')}, {cmsgpack.unpack_one('\1\2', 1)}, {cmsgpack.unpack('')}}
return {(pcall(cmsgpack.unpack_one, '\1', -1)), (pcall(cmsgpack.unpack, ('\145'):rep(1e5)))}
return cmsgpack.unpack(('\1'):rep(9000))
return cmsgpack.pack()
return cmsgpack.unpack()
cmsgpack.pack = nil
return {struct.unpack('dLc0', struct.pack('dLc0', 1700000000000, 5, 'value'))}
return {struct.size('!bdhic5'), struct.size('>I3x'), struct.size(''), struct.pack('>i12', -2)}
return {{pcall(struct.size, 's')}, {pcall(struct.size, 'c0')}, {pcall(struct.size, '?')}}
return struct.pack('I2147483648', 1)
return struct.unpack('b', 'a', 0)
return struct.unpack(('b'):rep(9000), ('a'):rep(9000))
"""

MSGPACK_LENGTH_SCRIPT = """
local length, array, map = tonumber(ARGV[1]), {}, {}
for index = 1, length do array[index], map[-index] = true, false end
local results = {}
for _, value in ipairs({('x'):rep(length), array, map}) do
  local packed = cmsgpack.pack(value)
  table.insert(results, {packed:sub(1, 3), #packed, #cmsgpack.pack(cmsgpack.unpack(packed))})
end
return results
"""
# Packing each scalar again preserves fractions. The order of a table's keys is unspecified.
MSGPACK_INPUT_SCRIPT = """
local function describe_value(value)
  if type(value) ~= 'table' then return cmsgpack.pack(value) end
  local entries = {}
  for k, v in pairs(value) do table.insert(entries, describe_value(k) .. describe_value(v)) end
  table.sort(entries, function(a, b) return redis.sha1hex(a) < redis.sha1hex(b) end)
  return '{' .. table.concat(entries) .. '}'
end
return {describe_value({pcall(cmsgpack.unpack, ARGV[1])}),
        describe_value({pcall(cmsgpack.unpack_limit, unpack(ARGV))})}
"""
STRUCT_SCRIPT = """
local is_packed, data = pcall(struct.pack, unpack(ARGV, 2))
return {is_packed, data, cmsgpack.pack(pcall(struct.unpack, ARGV[2], data, ARGV[1]))}
"""
STRUCT_OPTIONS = [
    *"bBhHlLTiIfdxcs<>!" * 3,
    *("i1", "i3", "I5", "i7", "I12", "i33", "Bc0", "c3", "!2", "!4", "!3", " ", "z", "\0"),
]
STRUCT_VALUES = [0, 1, 2, -1, 2.75, -0.1, 255, -32769, 2**31, 2**53, -(2**63), 2**63, "text"]

PATTERN_SCRIPT = """
local subject, pattern, replacement, start = unpack(ARGV)
local function collect_matches()
  local matches = {}
  for first, second in subject:gmatch(pattern) do matches[#matches + 1] = {first, second} end
  return matches
end
return {{pcall(string.find, subject, pattern, start)},
        {pcall(string.find, subject, pattern, start, true)},
        {pcall(string.match, subject, pattern, start)},
        {pcall(string.gsub, subject, pattern, replacement)},
        {pcall(collect_matches)}}
"""
PATTERN_TOKENS = [
    *"aaabb..**++--??()^$[]%\0",
    *("%a", "%D", "%s", "%z", "%p", "%1", "%2", "%b()", "%baa", "%f[%w]", "%f", "%b", "%]", "()"),
    *("(.)", "(a*)", "[^a]", "[a-c]", "[%d-]", "[]a]", "[^]", "[é]"),
]


@pytest.fixture(params=[2, 3], ids=["resp2", "resp3"])
def assert_same_replies(request, shard, start_oracle, cleanup):
    addresses = shard.wait_for_primary().address, start_oracle("valkey")
    clients = [cleanup.enter_context(TypedClient(address)) for address in addresses]
    for client in clients:
        client.execute("HELLO", request.param)

    def compare_replies(commands):
        differences = []
        for command in commands:
            actual, expected = (client.execute(*command) for client in clients)
            if actual != expected:
                differences.append(f"{command}\n  actual:   {actual}\n  expected: {expected}")
        assert not differences, "\n".join(differences[:40])

    return compare_replies


def test_scripts_match_valkey(assert_same_replies):
    assert_same_replies(["EVAL", script, 2, "a", "b", 1, "x"] for script in SCRIPTS.splitlines())


def test_script_commands_match_valkey(assert_same_replies):
    script = "return redis.call('INCR', KEYS[1])"
    digest = hashlib.sha1(script.encode()).hexdigest()
    queries = [
        ["EVALSHA", digest, 1, "a"],
        ["EVALSHA", digest.upper(), 1, "a"],
        ["EVALSHA_RO", digest, 1, "a"],
        ["EVALSHA", "x", 0],
        ["SCRIPT", "EXISTS", digest, "x"],
        ["SCRIPT", "SHOW", digest],
    ]
    changes = [
        ["SCRIPT", "LOAD", "("],
        ["SCRIPT", "LOAD", script],
        ["SCRIPT", "FLUSH", "x"],
        ["SCRIPT", "FLUSH", "ASYNC"],
        ["SCRIPT", "KILL"],
        *(["EVAL", script, key_count, "a"] for key_count in (-1, 2, "x", 1)),
        ["EVAL_RO", "return redis.call('GET', KEYS[1])", 1, "a"],
    ]

    assert_same_replies(command for change in changes for command in (change, *queries))


def test_shebangs_match_valkey(assert_same_replies):
    shebangs = ["#!lua", "#!other", "#!lua x=1", "#!lua flags=", "#!lua flags=x", "#!lua\r"]
    shebangs += [
        "#!lua flags=no-writes",
        "#!lua  flags=allow-oom,allow-stale,allow-cross-slot-keys",
    ]
    bodies = ["", "\nreturn redis.call('INCR', KEYS[1])", "\n\nerror('line 3')"]

    assert_same_replies(
        [name, shebang + body, 1, "a"]
        for name in ("EVAL", "EVAL_RO")
        for shebang in shebangs
        for body in bodies
    )


def test_random_patterns_match_valkey(assert_same_replies):
    generator = random.Random(1)

    def generate_text(tokens, max_count):
        return "".join(generator.choices(tokens, k=generator.randint(0, max_count)))

    def generate_command():
        subject = generate_text("aaabbc1 ()]-^\0é", 10)
        pattern = generate_text(PATTERN_TOKENS, 6)
        replacement = generate_text(["x", "%0", "%1", "%2", "%%", "%"], 2)
        return ["EVAL", PATTERN_SCRIPT, 0, subject, pattern, replacement, generator.randint(-9, 9)]

    assert_same_replies(generate_command() for _ in range(20_000))


def test_every_msgpack_length_format_matches_valkey(shard, assert_same_replies):
    shard.wait_for_primary().execute("CONFIG", "SET", "script-timeout-ms", 60_000)
    lengths = [2**exponent + offset for exponent in (4, 5, 8, 16) for offset in (-1, 0)]

    assert_same_replies(["EVAL", MSGPACK_LENGTH_SCRIPT, 0, length] for length in lengths)


def test_random_msgpack_input_matches_valkey(assert_same_replies):
    generator = random.Random(1)
    byte_values = [*range(256), *range(0xC0, 0xE0), *b"\0\0\0\1\2\x81\x91\x92\xa1" * 30]

    def generate_command():
        data = bytes(generator.choices(byte_values, k=generator.randint(0, 14)))
        return ["EVAL", MSGPACK_INPUT_SCRIPT, 0, data, *generator.choices(range(3), k=2)]

    assert_same_replies(generate_command() for _ in range(5000))


def test_random_struct_formats_match_valkey(assert_same_replies):
    generator = random.Random(1)

    def generate_command():
        layout = "".join(generator.choices(STRUCT_OPTIONS, k=generator.randint(0, 6)))
        values = generator.choices(STRUCT_VALUES, k=5)
        return ["EVAL", STRUCT_SCRIPT, 0, generator.choice([1, 1, 1, 2, 9]), layout, *values]

    assert_same_replies(generate_command() for _ in range(5000))
