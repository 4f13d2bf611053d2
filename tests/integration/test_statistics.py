"""SLOWLOG, LATENCY and the counters of INFO."""

import time

import pytest

from harness import convert_to_dict, wait_until

pytestmark = pytest.mark.sanitize

# It runs until script-timeout-ms, however fast the machine is.
SLOW_COMMAND = ["EVAL", "while true do end", "0"]
SLOW_COMMAND_US = 20_000


@pytest.fixture
def primary(start_cluster):
    cluster = start_cluster(1, {"script-timeout-ms": SLOW_COMMAND_US // 1000})
    return cluster.shards[0].wait_for_primary()


@pytest.fixture
def client(primary):
    with primary.connect() as client:
        client.execute("CONFIG", "RESETSTAT")
        yield client


def list_logged_commands(client):
    return [entry[3] for entry in reversed(client.execute("SLOWLOG", "GET", -1))]


def test_slow_call_among_many_fast_ones_is_logged(client):
    client.execute("CLIENT", "SETNAME", "checkout")
    fast_commands = [["EVAL", "return 1", 0]] * 1000
    client.execute_pipeline([*fast_commands, SLOW_COMMAND, *fast_commands])

    [entry] = (entry for entry in client.execute("SLOWLOG", "GET", -1) if entry[3] == SLOW_COMMAND)
    assert abs(entry[1] - time.time()) < 600
    assert entry[2] >= SLOW_COMMAND_US
    assert entry[4:] == [f"127.0.0.1:{client.socket.getsockname()[1]}", "checkout"]
    [[event_name, _, _, max_ms, *_]] = client.execute("LATENCY", "LATEST")
    assert event_name == "command"
    assert max_ms >= entry[2] // 1000


def test_slow_transaction_is_logged_with_its_commands(client):
    client.execute_transaction(["SET", "a", "value"], SLOW_COMMAND)
    assert ["EXEC", "SET a", "EVAL"] in list_logged_commands(client)


def test_slow_log_is_bounded_and_can_be_disabled(client):
    client.execute("CONFIG", "SET", "slowlog-log-slower-than", 0, "slowlog-max-len", 3)
    client.execute_pipeline([["GET", "a"], ["SET", "a", "x" * 130], ["DEL", *["a"] * 40]])
    assert list_logged_commands(client) == [
        ["GET", "a"],
        ["SET", "a", "x" * 128 + "... (2 more bytes)"],
        ["DEL", *["a"] * 30, "... (10 more arguments)"],
    ]
    assert len(client.execute("SLOWLOG", "GET", 2)) == 2

    client.execute("CONFIG", "SET", "slowlog-log-slower-than", -1)
    client.execute_pipeline([["SLOWLOG", "RESET"], SLOW_COMMAND])
    assert client.execute_pipeline([["SLOWLOG", "LEN"], ["LATENCY", "LATEST"]]) == [0, []]


def test_commands_are_timed_inside_transactions(primary, client):
    client.execute_transaction(SLOW_COMMAND)
    info = primary.get_info("commandstats")
    for name in ("cmdstat_eval", "cmdstat_exec"):
        fields = dict(field.split("=") for field in info[name].split(","))
        assert int(fields["usec"]) == float(fields["usec_per_call"]) >= SLOW_COMMAND_US
    name, histogram = client.execute("LATENCY", "HISTOGRAM", "EVAL", "get", "unknown")
    bound_us, call_count = convert_to_dict(histogram)["histogram_usec"]
    assert (name, call_count) == ("eval", 1)
    assert bound_us >= SLOW_COMMAND_US


def test_info_counts_lookups_expiries_and_errors(primary, client):
    client.execute_pipeline([["SET", "a", "x"], ["SET", "b", 1, "PX", 1], ["MGET", "a", "c", "d"]])
    client.execute_pipeline([["INCR", "a"], ["NOTHING"], ["LPUSH", "a", 1]])
    wait_until(lambda: primary.get_info()["expired_keys"] == 1, "the key is reclaimed")

    info = primary.get_info()
    assert (info["keyspace_hits"], info["keyspace_misses"]) == (1, 2)
    assert info["total_error_replies"] == 3
    assert "mem_replication_backlog" in info
    expected = {"errorstat_ERR": "count=2", "errorstat_WRONGTYPE": "count=1"}
    assert primary.get_info("errorstats") == expected
