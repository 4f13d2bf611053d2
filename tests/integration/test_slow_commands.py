"""A slow command deposes no primary, and is rolled back at the execution timeout."""

import select
import signal
import struct
import time

import pytest

from checker.resp import encode_command
from harness import wait_until

pytestmark = pytest.mark.sanitize

MEMBER_COUNT = 20_000
ELECTION_TIMEOUT_MS = 1000
# Above two election timeouts, after which a primary with silent replicas steps down.
MIN_DURATION_SECONDS = 2.4


@pytest.fixture
def primary(start_cluster):
    settings = {"election-timeout-ms": ELECTION_TIMEOUT_MS, "execution-timeout-ms": 600_000}
    [shard] = start_cluster(1, settings).shards
    return shard.wait_for_primary()


def create_sorted_set(client):
    arguments = (item for index in range(MEMBER_COUNT) for item in (index, index))
    assert client.execute("ZADD", "z", *arguments) == MEMBER_COUNT


def run_with_growing_size(run_request):
    """Calls `run_request` with growing sizes until one call takes MIN_DURATION_SECONDS."""
    size = 1
    while True:
        start_time = time.monotonic()
        run_request(size)
        if time.monotonic() - start_time >= MIN_DURATION_SECONDS:
            return
        size += (size + 1) // 2


def test_slow_read_keeps_the_primary(primary):
    client = primary.connect()
    create_sorted_set(client)
    term = primary.get_info()["term"]

    def count_intersection(key_count):
        assert client.execute("ZINTERCARD", key_count, *["z"] * key_count) == MEMBER_COUNT

    run_with_growing_size(count_intersection)

    assert primary.get_info()["term"] == term


def test_write_that_is_slow_on_every_member_keeps_the_primary(primary):
    client = primary.connect()
    create_sorted_set(client)
    term = primary.get_info()["term"]

    def copy_sorted_set(copy_count):
        commands = [["COPY", "z", "y", "REPLACE"]] * copy_count
        assert client.execute_transaction(*commands) == [1] * copy_count
        # The first write makes the replicas apply the copies, and the second waits for them.
        assert client.execute("SET", "marker", 1) == "OK"
        assert client.execute("SET", "marker", 2) == "OK"

    run_with_growing_size(copy_sorted_set)

    assert primary.get_info()["term"] == term


def test_primary_whose_event_loop_stays_blocked_is_replaced(start_cluster):
    [shard] = start_cluster(1, fault_injection=True).shards
    primary = shard.wait_for_primary()
    primary.set_disk_fault("accept_stalled")
    try:
        with primary.connect():
            assert shard.wait_for_primary(excluded=primary).execute("SET", "seat", "held") == "OK"
    finally:
        primary.clear_disk_fault("accept_stalled")


def test_stalled_log_file_does_not_block_the_event_loop(start_cluster):
    [shard] = start_cluster(1, fault_injection=True).shards
    primary = shard.wait_for_primary()
    client = primary.connect()
    primary.set_disk_fault("stderr_stalled")
    try:
        client.execute("EVAL", "redis.log(redis.LOG_WARNING, 'text')", 0)
    finally:
        primary.clear_disk_fault("stderr_stalled")
    wait_until(lambda: "Script: text" in primary.read_log(), "the line is written")


def test_script_cannot_fill_the_disk_with_log_lines(start_cluster):
    primary = start_cluster(1).shards[0].wait_for_primary()
    script = "for _ = 1, 10000 do redis.log(redis.LOG_WARNING, ARGV[1]) end"

    primary.execute("EVAL_RO", script, 0, "x" * 1000)

    wait_until(lambda: "dropping the lines" in primary.read_log(), "the limit is reported")
    assert len(primary.read_log()) < 2_000_000


def test_commands_collect_no_more_than_the_configured_elements(shard):
    client = shard.wait_for_primary().connect()
    client.execute("RPUSH", "{s}list", *[1] * 1025)
    client.execute("SADD", "{s}set", *range(1025))
    client.execute("ZADD", "{s}sorted", *(part for index in range(1025) for part in (1, index)))
    commands = [
        ["SORT_RO", "{s}list"],
        ["LPOS", "{s}list", 1, "COUNT", 0],
        ["SUNION", "{s}set", "{s}set"],
        ["SINTER", "{s}set", "{s}set"],
        ["SDIFF", "{s}set", "{s}absent"],
        ["SRANDMEMBER", "{s}set", 1000],
        ["ZRANDMEMBER", "{s}sorted", 1000],
        ["ZRANGESTORE", "{s}copy", "{s}sorted", 0, -1],
    ]

    client.execute("CONFIG", "SET", "max-command-elements", 1024)
    for command in commands:
        assert "1024 elements (max-command-elements)" in str(client.try_execute(*command)), command
    client.execute("CONFIG", "SET", "max-command-elements", 1025)
    for command in commands:
        assert client.execute(*command)


def test_sort_whose_nulls_exceed_the_reply_limit_is_refused(shard):
    client = shard.wait_for_primary().connect()
    client.execute("RPUSH", "{s}list", *range(1000))
    client.execute("CONFIG", "SET", "max-output-memory", "1mb")

    reply = client.execute_transaction(["SORT_RO", "{s}list", *["GET", "{s}absent*"] * 150])

    assert "exceeds the limit" in str(reply)[:200]


def test_primary_that_computes_beyond_the_busy_timeout_is_replaced(start_cluster):
    [shard] = start_cluster(1, {"busy-timeout-ms": 200}).shards
    primary = shard.wait_for_primary()
    client = primary.connect()
    create_sorted_set(client)

    key_count = 500_000  # Minutes of work.
    client.send_commands([["ZINTERCARD", key_count, *["z"] * key_count]])

    assert shard.wait_for_primary(excluded=primary).execute("ZCARD", "z") == MEMBER_COUNT
    primary.kill()


def test_second_termination_signal_ends_a_computing_node(primary):
    client = primary.connect()
    create_sorted_set(client)
    key_count = 500_000  # Minutes of work.
    client.send_commands([["ZINTERCARD", key_count, *["z"] * key_count]])
    probe = primary.connect(timeout=0.5)
    with pytest.raises(TimeoutError):
        while True:
            probe.execute("PING")

    primary.send_signal(signal.SIGINT)
    primary.terminate()

    with pytest.raises(ConnectionError):
        client.execute("PING")


def test_requests_are_rolled_back_at_the_execution_timeout(shard):
    client = shard.wait_for_primary().connect()
    create_sorted_set(client)
    long_names = [f"{'a' * 50_000}{index}" for index in range(400)]
    client.execute_pipeline([["SET", name, 1] for name in long_names])
    client.execute_pipeline([["SADD", "names", name] for name in long_names])
    client.execute("SET", "text", "ab" * 1000)
    client.execute("SETBIT", "bits", 80_000_000, 1)
    client.execute("PFADD", "sketch", *range(1500))
    client.execute("IMPORT", "BEGIN", "job", "SLOTSRANGE", 0, 16383)
    client.execute("IMPORT", "APPLY", "job", "source", 1, "SADD", "z", *range(MEMBER_COUNT))
    operands = [100_000, *["z"] * 100_000]
    pattern = f"*{'a' * 500}7"
    client.execute("CONFIG", "SET", "execution-timeout-ms", 10)

    replies = client.execute_pipeline(
        [
            ["IMPORT", "APPLY", "job", "source", 2, "ZUNIONSTORE", "changed", *operands],
            ["ZUNIONSTORE", "changed", *operands],
            ["ZINTERCARD", *operands],
            ["BITOP", "XOR", "changed", *["bits"] * 100_000],
            ["PFMERGE", "changed", *["sketch"] * 100_000],
            ["PFCOUNT", *["sketch"] * 100_000],
            ["PFADD", "changed", *list(range(1500)) * 100],
            ["CONFIG", "GET", *["*a*b*c"] * 100_000],
            ["KEYS", pattern],
            ["SCAN", 0, "MATCH", pattern, "COUNT", 1000],
            ["SSCAN", "names", 0, "MATCH", pattern, "COUNT", 1000],
            ["RANDOMKEY", "MATCH", pattern + "x"],
            ["EVAL", "redis.call('INCR', 'changed') redis.pcall('KEYS', ARGV[1])", 0, pattern],
        ]
    )
    subsequences = [["LCS", "text", "text", "LEN"]] * 20_000
    replies.append(client.execute_transaction(["INCR", "changed"], *subsequences))

    error = "ERR Request rolled back: it exceeded the time limit of 10 ms (execution-timeout-ms)"
    assert [str(reply)[:100] for reply in replies] == [error] * len(replies)
    client.execute("CONFIG", "SET", "execution-timeout-ms", 600_000)
    assert client.execute("EXISTS", "changed") == 0
    assert client.execute("KEYS", pattern) == [long_names[7]]


def make_payload_of_deleted_stream_entries() -> bytes:
    """Returns a DUMP payload of an empty stream, whose 8 compressed nodes have 13 MB each."""

    def encode_items(*numbers: int) -> bytes:
        return b"".join(bytes([number, 1]) for number in numbers)

    header, entry, copy_count = encode_items(0, 0, 1, 5, 0), encode_items(3, 0, 0, 7, 4), 50_000
    size = 6 + len(header) + len(entry) * (1 + 26 * copy_count) + 1
    literal = struct.pack("<IH", size, 65535) + header + entry
    compressed = bytes([len(literal) - 1]) + literal + b"\xe0\xfb\x09" * copy_count + b"\0\xff"
    sizes = struct.pack(">BIBI", 0x80, len(compressed), 0x80, size)
    nodes = [
        b"\x10" + struct.pack(">QQ", n + 1, 0) + b"\xc3" + sizes + compressed for n in range(8)
    ]
    # A payload of Redis 8 needs no checksum.
    return b"\x15\x08" + b"".join(nodes) + b"\0\x01" + bytes(7) + struct.pack("<HQ", 12, 0)


def test_repeated_arguments_and_compression_do_not_evade_the_execution_timeout(shard):
    client = shard.wait_for_primary().connect()
    client.execute_pipeline([["XADD", "trimmed", "*", "f", "v"]] * 20_000)
    client.execute("XGROUP", "CREATE", "trimmed", "g", 0)
    client.execute("XREADGROUP", "GROUP", "g", "c", "STREAMS", "trimmed", ">")
    client.execute("XTRIM", "trimmed", "MAXLEN", 0)
    client.execute("XADD", "wide", "1-1", *["f", 1] * 100_000)
    client.execute("XGROUP", "CREATE", "wide", "g", 0)
    client.execute("SET", "{s}weight", "0" * 1_000_000 + "1")
    client.execute("RPUSH", "{s}list", *["t"] * 2000)
    client.execute("CONFIG", "SET", "execution-timeout-ms", 10, "max-output-memory", "64mb")

    for command in [
        ["XREADGROUP", "GROUP", "g", "c", "STREAMS", *["trimmed"] * 50, *[0] * 50],
        ["SORT_RO", "{s}list", "BY", "{s}weigh*", "LIMIT", 0, 1],
        ["RESTORE", "restored", 0, make_payload_of_deleted_stream_entries()],
    ]:
        assert "exceeded the time limit" in str(client.execute_transaction(command))[:200]
    # These end with their replies. Otherwise they would outlast the client's timeout.
    for command in [
        ["XREAD", "STREAMS", *["wide"] * 200_000, *[0] * 200_000],
        ["XCLAIM", "wide", "g", "c", 0, *["1-1"] * 200_000, "FORCE"],
    ]:
        assert "exceed" in str(client.execute_transaction(command))[:200]


def test_publishing_does_not_restart_the_timeout_of_a_transaction(primary):
    with primary.connect() as subscriber, primary.connect() as client:
        for length in range(20, 120):
            subscriber.execute("PSUBSCRIBE", "*" + "?" * length)
        client.execute("SADD", "names", *(f"name:{index}" for index in range(20_000)))
        client.execute("CONFIG", "SET", "execution-timeout-ms", 50)
        commands = [["SINTERCARD", 2, "names", "names"], ["PUBLISH", "progress", "x"]] * 5000
        reply = client.execute_transaction(["INCR", "changed"], *commands)
        assert "it exceeded the time limit of 50 ms" in str(reply)[:200]
        assert client.execute("EXISTS", "changed") == 0


def test_concurrent_requests_that_are_slow_to_parse_are_all_answered(primary):
    request = encode_command(["EXISTS", *range(200_000)])
    clients = [primary.connect(timeout=120) for _ in range(40)]
    for client in clients:
        client.socket.sendall(request[:-1])
    for client in clients:  # A socket that is still full would block while the primary is paused.
        assert select.select([], [client.socket], [], 120)[1]
    primary.pause()
    for client in clients:
        client.socket.sendall(request[-1:])
    primary.resume()

    assert [client.read_reply() for client in clients] == [0] * len(clients)
    assert primary.execute("SET", "seat", "sold") == "OK"
