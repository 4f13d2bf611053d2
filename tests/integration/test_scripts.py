"""Scripts are atomic, admitted like transactions, sandboxed and limited."""

import contextlib
import time

import pytest

from harness import (
    SLOT_COUNT,
    ReplyError,
    assert_shard_contents,
    get_error_code,
    make_key,
    make_redirect,
    wait_until,
)
from harness.transfers import run_setslot, set_slot_migrating

pytestmark = pytest.mark.sanitize

FIRST_KEY, SECOND_KEY = make_key(0, "first"), make_key(1, "second")
FOREIGN_KEY = make_key(SLOT_COUNT - 1, "foreign")
INCREMENT_KEYS = "for _, key in ipairs(KEYS) do redis.call('INCR', key) end "
CALL_ARGUMENTS = "return redis.call(unpack(ARGV))"
# Each runs the function `work` and tries to suppress its error.
ERROR_SUPPRESSORS = [
    "pcall(work)",
    "xpcall(work, function() return 1 end)",
    "xpcall(error, work)",
    "coroutine.resume(coroutine.create(work))",
    "pcall(coroutine.wrap(work))",
]
LARGE_STRING = "local s = ('1'):rep(2^12) for i = 1, 10 do s = s .. s end "
SHARED_SUBTABLES = "local t = {} for i = 1, 60 do t = {t, t} end "
UNBOUNDED_SCRIPTS = [
    "while true do end",
    "while true do redis.call('INCR', KEYS[1]) end",
    *(
        f"local function work() while true do end end while true do {suppressor} end"
        for suppressor in [*ERROR_SUPPRESSORS, "xpcall(work, work)"]
    ),
    "local f = coroutine.wrap(function() while 1 do coroutine.yield() end end) while 1 do f() end",
    "local t = {} while true do t = {t} end",
    "local t = {} for i = 1, 1e5 do t = {t} end while true do collectgarbage() end",
    "return ('x'):rep(2^31 - 1)",
    "while true do (''):rep(2^31 - 1) end",
    "table.insert({}, -2^31, 1)",
    "return ('a'):rep(100):find(('a*'):rep(50) .. 'b')",
    "return ('a'):rep(1e5):gsub('.-b', '')",
    "for _ in ('('):rep(1e6):gmatch('%b()') do end",
    "while true do loadstring('local a return a' .. (' or a'):rep(6e4)) end",
    LARGE_STRING + "while true do s:upper() end",
    LARGE_STRING + "while true do local _ = s + 1 end",
    LARGE_STRING + "local u = s .. 'x' while true do local _ = s < u end",
    LARGE_STRING + "local u = s:sub(2^21) .. 'x' while true do s:find(u, 1, true) end",
    *(
        LARGE_STRING + f"local t = {{}} for i = 1, 7000 do t[i] = s end while true do {call} end"
        for call in (
            "table.sort(t)",
            "table.concat(t)",
            "math.max(unpack(t))",
            "cjson.encode(t)",
            "cmsgpack.pack(t)",
            "struct.pack(('s'):rep(#t), unpack(t))",
            "struct.pack(('d'):rep(#t), unpack(t))",
            "redis.sha1hex(s)",
            "redis.pcall('RPUSH', 'list', unpack(t))",
        )
    ),
    "return cjson.decode('[' .. ('[],'):rep(2e6) .. '1]')",
    SHARED_SUBTABLES + "return cjson.encode(t)",
    SHARED_SUBTABLES + "return t",
    "local t = {} for i = 1, 9 do t[i] = t end return cmsgpack.pack(t)",
    LARGE_STRING + r"return cmsgpack.unpack('\221\255\255\255\255' .. s)",
]


def test_multi_slot_script_applies_all_changes_or_none(shard):
    keys = [2, FIRST_KEY, SECOND_KEY]
    with shard.wait_for_primary().connect() as client:
        assert client.execute("EVAL", INCREMENT_KEYS + "return 7", *keys) == 7
        for failure in ("error('x')", "redis.call('LPOP', KEYS[1])", "return {err = 'SOLD out'}"):
            assert get_error_code(client.try_execute("EVAL", INCREMENT_KEYS + failure, *keys))
        handled_failure = INCREMENT_KEYS + "return {redis.pcall('LPOP', KEYS[1])}"
        [nested_error] = client.execute("EVAL", handled_failure, *keys)

    assert nested_error.code == "WRONGTYPE"
    assert_shard_contents(shard, {FIRST_KEY: "2", SECOND_KEY: "2"})


def test_script_and_its_transaction_roll_back_together(shard):
    increment = ["EVAL", CALL_ARGUMENTS, 0, "INCR", FIRST_KEY]
    with shard.wait_for_primary().connect() as client:
        assert client.execute_transaction(increment, ["INCR", FIRST_KEY], increment) == [1, 2, 3]
        reply = client.execute_transaction(increment, ["ASSERT", FIRST_KEY, "ABSENT"])
        assert reply.code == "EXECABORT"
        reply = client.execute_transaction(increment, ["EVAL", "return {err = 'SOLD out'}", 0])
        assert reply == ReplyError("EXECABORT Transaction rolled back: command 2 (EVAL): SOLD out")

    assert_shard_contents(shard, {FIRST_KEY: "3"})


def test_script_cannot_suppress_the_refusal_of_an_undeclared_key(cluster):
    primary, other_primary = (shard.wait_for_primary() for shard in cluster.shards)
    redirect = make_redirect(FOREIGN_KEY, other_primary)
    refusal = ReplyError("CROSSSLOT Keys in request don't hash to the same slot")
    prefix = INCREMENT_KEYS + "local function work() redis.pcall('GET', ARGV[1]) end "

    with primary.connect() as client:
        assert client.try_execute("EVAL", "return 1", 2, FIRST_KEY, FOREIGN_KEY) == refusal
        for suppressor in ERROR_SUPPRESSORS:
            command = ["EVAL", prefix + suppressor, 1, FIRST_KEY, FOREIGN_KEY]
            assert client.try_execute(*command) == refusal, suppressor
            assert client.execute_transaction(["INCR", SECOND_KEY], command) == redirect

    assert_shard_contents(cluster.shards[0], {})


def test_script_waits_for_a_migrating_slot_and_then_runs_once(cluster):
    source, target = cluster.shards
    primary = source.wait_for_primary()
    script = ["EVAL", INCREMENT_KEYS + CALL_ARGUMENTS, 1, FIRST_KEY]
    redirect = make_redirect(SECOND_KEY, target.wait_for_primary(), "ASK")
    set_slot_migrating(source, target, 1)

    with primary.connect() as client:
        for call in (["GET", SECOND_KEY], ["INCR", SECOND_KEY]):
            assert client.try_execute(*script, *call) == redirect
        assert client.try_execute(*script, "FLUSHALL") == ReplyError("CLUSTERDOWN Slot 1 is moving")
        client.execute("CONFIG", "SET", "slot-move-timeout-ms", 30_000)
        client.send_commands([[*script, "INCR", SECOND_KEY]])
        wait_until(lambda: primary.get_info("clients")["blocked_clients"], "the script waits")
        run_setslot(source, 1, "STABLE")
        assert client.read_reply() == 1

    assert_shard_contents(source, {FIRST_KEY: "1", SECOND_KEY: "1"})


def test_replica_runs_scripts_that_read_and_redirects_those_that_write(shard):
    primary, replica = shard.wait_for_primary(), shard.get_replicas()[0]
    primary.execute("SET", FIRST_KEY, "1")
    shard.wait_until_replicated()
    redirect = make_redirect(FIRST_KEY, primary)

    with replica.connect() as client:
        assert client.try_execute("EVAL", CALL_ARGUMENTS, 0, "GET", FIRST_KEY) == redirect
        client.execute("READONLY")
        for keys in ([0], [1, FIRST_KEY]):
            script = [CALL_ARGUMENTS, *keys]
            assert client.try_execute("EVAL", *script, "INCR", FIRST_KEY) == redirect
            assert client.try_execute("EVAL", *script, "FLUSHALL").code == "READONLY"
            assert client.execute("EVAL", *script, "GET", FIRST_KEY) == "1"
            assert client.execute_transaction(["EVAL_RO", *script, "KEYS", "*"]) == [[FIRST_KEY]]
        assert client.try_execute("EVAL", "#!lua\nreturn 1", 1, FIRST_KEY) == redirect
        assert client.execute("EVAL", "#!lua flags=no-writes\nreturn 1", 1, FIRST_KEY) == 1


@pytest.mark.parametrize("call", [["GET", FIRST_KEY], ["RANDOMKEY"]])
def test_isolated_replica_refuses_a_script_that_needs_a_barrier(start_cluster, call):
    settings = {"replica-read-timeout-ms": 120_000, "election-timeout-ms": 60_000}
    [shard] = start_cluster(1, settings).shards
    primary, (replica, _) = shard.wait_for_primary(), shard.get_replicas()
    primary.execute("SET", SECOND_KEY, "persistent")
    primary.execute("SET", FIRST_KEY, "hold", "PX", 2000)
    shard.wait_until_replicated()
    primary.pause()

    with replica.connect(readonly=True) as client:
        script = ["EVAL", CALL_ARGUMENTS, 0]
        code = wait_until(lambda: get_error_code(client.try_execute(*script, *call)), "it refuses")
        assert code == "MOVED"
        assert client.execute(*script, "GET", SECOND_KEY) == "persistent"


def test_unbounded_scripts_roll_back_without_an_election(shard):
    primary = shard.wait_for_primary()
    term = primary.get_info("replication")["term"]

    with primary.connect() as client:
        client.execute("CONFIG", "SET", "script-timeout-ms", 100)
        commands = [["EVAL", INCREMENT_KEYS + code, 1, FIRST_KEY] for code in UNBOUNDED_SCRIPTS]
        for code, reply in zip(UNBOUNDED_SCRIPTS, client.execute_pipeline(commands), strict=True):
            assert str(reply).startswith("ERR Script rolled back: it exceeded the"), code

    assert_shard_contents(shard, {})
    assert primary.get_info("replication")["term"] == term


def test_limit_inside_a_message_handler_of_the_json_parser_rolls_back(start_cluster):
    [shard] = start_cluster(1, {"max-script-memory": "8mb"}).shards
    calls = [
        "xpcall(function() cjson.decode('[' .. ('[],'):rep(5e5) .. '1]') end, tostring)",
        "xpcall(function() cjson.decode('[x') end, function() while true do end end)",
        "xpcall(function() cjson.decode('[x') end, function() return ('x'):rep(2^26) end)",
    ]

    with shard.wait_for_primary().connect() as client:
        for call in calls:
            reply = client.try_execute("EVAL", INCREMENT_KEYS + call, 1, FIRST_KEY)
            assert str(reply).startswith("ERR Script rolled back: it exceeded the"), call

    assert_shard_contents(shard, {})


@pytest.mark.parametrize(
    "call",
    [
        "cjson.encode(cycle)",
        "cjson.decode(('['):rep(2000))",
        r"cmsgpack.unpack(('\145'):rep(2000))",
        "('a'):rep(2000):find(('a?'):rep(2000))",
    ],
)
def test_nesting_error_that_repeats_in_its_message_handler_gets_a_reply(shard, call):
    code = f"local cycle = {{}} cycle[1] = cycle local function f() {call} end xpcall(f, f) error()"

    with shard.wait_for_primary().connect() as client:
        assert client.try_execute("EVAL", INCREMENT_KEYS + code, 1, FIRST_KEY).code == "ERR"

    assert_shard_contents(shard, {})


@pytest.mark.parametrize("value", ["ARGV[1]", "ARGV[2] .. ARGV[2]"])
def test_time_limit_holds_for_a_string_that_an_earlier_script_has_left(shard, value):
    # Comparing zero bytes is slow. 300 comparisons take seconds, but under 1,024 instructions.
    arguments = [0, bytes(2_000_000), bytes(1_000_000)][: 2 if value == "ARGV[1]" else 3]
    comparisons = f"local s = {value} " + "if s < s then end " * 300

    with shard.wait_for_primary().connect(timeout=120) as client:
        client.execute("SCRIPT", "LOAD", comparisons)
        assert client.execute("EVAL", f"return #({value})", *arguments) == 2_000_000
        client.execute("CONFIG", "SET", "script-timeout-ms", 50)
        assert "exceeded the time limit" in str(client.try_execute("EVAL", comparisons, *arguments))


def test_known_memory_errors_of_lua_are_unreachable(shard):
    expected_replies = {
        "return bit.tohex(255, -2^31)": "000000FF",
        "return {pcall(unpack, {1}, -2^31, 2^31 - 1)}": [None, "too many results to unpack"],
        "return select('#', unpack({1}, -2^31, -2^31 + 1))": 2,
        "return select('#', unpack({1}, 2^31 - 2, 2^31 - 1))": 2,
        "for i = 1, 200 do loadstring('return ' .. i, 'n' .. i) collectgarbage() end return 1": 1,
        "return {getmetatable(''), getmetatable(cjson.null) == nil}": [None, 1],
    }

    with shard.wait_for_primary().connect() as client:
        for code, expected in expected_replies.items():
            assert client.execute("EVAL", code, 0) == expected, code


def test_script_runs_until_the_execution_timeout_without_an_election(start_cluster):
    [shard] = start_cluster(1, {"script-timeout-ms": 5000, "execution-timeout-ms": 3000}).shards
    primary = shard.wait_for_primary()
    term = primary.get_info("replication")["term"]

    with primary.connect() as client:
        [reply] = client.execute_pipeline(
            [["EVAL", INCREMENT_KEYS + "while true do end", 1, FIRST_KEY]]
        )

    assert str(reply).endswith("exceeded the time limit of 3000 ms (execution-timeout-ms)")
    assert_shard_contents(shard, {})
    assert primary.get_info("replication")["term"] == term


def test_scripts_of_a_transaction_share_one_time_limit(shard):
    script = "local start = os.clock() while os.clock() < start + 0.05 do end"

    with shard.wait_for_primary().connect() as client:
        client.execute("CONFIG", "SET", "script-timeout-ms", 666)
        reply = client.execute_transaction(*[["EVAL", script, 0]] * 100)

    assert reply.code == "EXECABORT"
    assert str(reply).endswith("exceeded the time limit of 666 ms (script-timeout-ms)")


def test_size_limits_roll_the_script_back(start_cluster):
    settings = {"maxmemory": "16mb", "max-script-memory": "8mb", "proto-max-bulk-len": "128kb"}
    [shard] = start_cluster(1, settings).shards
    expected_errors = {
        "redis.call('GET', ('k'):rep(65536))": "ERR key exceeds the maximum size of 65535 bytes",
        "redis.call('SET', 'k', ('v'):rep(131073))": "ERR argument 3 has 131073 bytes",
        "for i = 1, 99 do redis.pcall('SETRANGE', i, 1e6, 'v') end": "OOM command not allowed",
        "redis.call('SETRANGE', 1, 9e6, 'v') redis.pcall('GET', 1)": "limit of 8388608 bytes",
        "pcall(string.rep, 'v', 3e6)": "limit of 8388608 bytes",
        "local t = {} t[1] = t return t": "ERR reached lua stack limit",
        "local function f() return 1 + f() end f()": "stack overflow",
        "string.find(('a'):rep(3e5), ('a?'):rep(3e5))": "pattern too complex",
    }

    with shard.wait_for_primary().connect() as client:
        for code, expected in expected_errors.items():
            assert expected in str(client.try_execute("EVAL", INCREMENT_KEYS + code, 1, FIRST_KEY))

    assert_shard_contents(shard, {})


def test_script_leaves_no_state_for_the_next(shard):
    refused_scripts = [
        "_G.leak = 1",
        "rawset(_G, 'leak', 1)",
        "rawset(math, 'leak', 1)",
        "table.insert(math, 1)",
        "setmetatable(_G, nil)",
        "getmetatable('').__index.leak = 1",
        "loadstring('leak = 1')()",
        "coroutine.wrap(function() loadstring('leak = 1')() end)()",
        "assert(loadstring(string.dump(function() end)))",
        *(f"return {name}" for name in ("getfenv", "newproxy", "debug", "io", "require", "load")),
    ]
    probe = "return {#KEYS, cjson.encode(1.25), redis.call('GET', 'x') == false, math.random(1e9)}"

    with shard.wait_for_primary().connect() as client:
        for script in refused_scripts:
            assert get_error_code(client.try_execute("EVAL", script, 0)) == "ERR", script
        random_numbers = set()
        for script in ("KEYS[1] = 1", "cjson.encode_number_precision(1)", "redis.setresp(3)"):
            client.execute("EVAL", f"math.randomseed(1) {script}", 0)
            *values, random_number = client.execute("EVAL", probe, 0)
            assert values == [0, "1.25", 1]
            random_numbers.add(random_number)
    assert len(random_numbers) == 3


def test_cache_is_bounded_and_evicts_loaded_scripts_last(start_cluster):
    [node] = start_cluster(0, {"script-cache-size": "64kb"}).start_spare_nodes(1)
    assert node.get_info("memory")["used_memory_lua"] == 0
    scripts = [f"return '{index}{'x' * 10_000}'" for index in range(2000)]

    with node.connect() as client:
        digest = client.execute("SCRIPT", "LOAD", "return 1")
        for script in scripts:
            client.execute("EVAL", script, 0)
        assert client.execute("EVALSHA", digest, 0) == 1
        for script in scripts[:10]:
            client.execute("SCRIPT", "LOAD", script)
        assert client.try_execute("EVALSHA", digest, 0).code == "NOSCRIPT"
        assert "limit of 1048576 bytes" in str(client.try_execute("EVAL", " " * 2**21, 0))

    info = node.get_info("memory")
    assert info["number_of_cached_scripts"] == 6
    assert info["used_memory_lua"] <= 8 * 2**20


def test_unknown_command_of_a_script_is_named(shard):
    with shard.wait_for_primary().connect() as client:
        for call, name in ((["NOSUCH", "key"], "NOSUCH"), (["CLUSTER", "NO"], "CLUSTER NO")):
            reply = client.try_execute("EVAL", CALL_ARGUMENTS, 0, *call)
            assert f"Unknown command called from script: '{name}'" in str(reply)


def test_rehash_of_colliding_numeric_keys_obeys_the_time_limit(start_cluster):
    # Lua hashes a number as the sum of its 32-bit halves, modulo the node count minus 1, so these
    # keys collide only at 131,072 nodes.
    script = """
        local entries = {}
        for high = 0, 2 do
          for low = 1, 22000 do entries[2^52 + high * 2^32 + low * 131071 - high] = 1 end
        end
    """
    cluster = start_cluster(1, {"script-timeout-ms": 500, "election-timeout-ms": 1500})
    primary = cluster.shards[0].wait_for_primary()
    start_time = time.monotonic()
    with primary.connect(timeout=120) as client, contextlib.suppress(ReplyError):
        client.execute("EVAL_RO", script, 0)
    assert time.monotonic() - start_time < 1
