"""The requests and replies of `mirror` and `promote` make no Redis target evict a key."""

import os
import re

import pytest

from harness import wait_until
from harness.imports import KnownIssueError, mark_known_issue
from harness.keys import execute_in_batches

MIB = 2**20
HOLD_COUNT = 300


def get_info_number(server, name):
    return int(re.search(rf"\b{name}:(\d+)", server.execute("INFO"))[1])


def limit_free_memory(server, byte_count):
    """Waits until the server has released the mirror's buffers."""
    wait_until(lambda: get_info_number(server, "mem_clients_normal") < MIB, "the buffers are free")
    max_memory = get_info_number(server, "used_memory") + byte_count
    server.execute("CONFIG", "SET", "maxmemory", max_memory, "maxmemory-policy", "volatile-lru")


def write_commands(source, commands):
    with source.shards[0].wait_for_primary().connect() as client:
        execute_in_batches(client, commands)


@pytest.fixture
def source(start_cluster):
    """Has 40 MB that do not compress, a field deadline, and keys that a target may evict."""
    cluster = start_cluster(1)
    commands = [["HSET", f"blob:{index}", "a", os.urandom(500_000).hex()] for index in range(40)]
    commands += [["SET", f"hold:{index}", "fan", "EX", 3600] for index in range(HOLD_COUNT)]
    write_commands(cluster, [*commands, ["HEXPIRE", "blob:0", 3600, "FIELDS", 1, "a"]])
    return cluster


@pytest.mark.parametrize("name", ["redis", "valkey"])
def test_unplanned_promotion_evicts_no_key(source, start_reference, start_mirror, name):
    server = start_reference(name)
    mirror = start_mirror(source, server)
    mirror.wait_until_current()
    mirror.wait_until_current()  # The last position changes no key.
    mirror.terminate()
    limit_free_memory(server, 4 * MIB)

    mirror.promote_unplanned()

    assert get_info_number(server, "evicted_keys") == 0
    assert "cmdstat_dump" not in server.execute("INFO", "commandstats")


@pytest.mark.parametrize("name", ["redis", "valkey"])
def test_planned_promotion_sends_no_intact_key_again(source, start_reference, start_mirror, name):
    server = start_reference(name)
    mirror = start_mirror(source, server)
    mirror.wait_until_current()
    mirror.wait_until_current()
    old_byte_count = get_info_number(server, "total_net_input_bytes")

    mirror.promote_planned()

    assert get_info_number(server, "total_net_input_bytes") - old_byte_count < 500_000


def fail_over(primary, replica):
    primary.execute("PUBLISH", "news", 1)  # The replica passes the offset that the mirror has seen.
    min_offset = primary.execute("ROLE")[1]
    wait_until(lambda: replica.execute("ROLE")[4] >= min_offset, "the replica is current")
    primary.kill()
    replica.execute("REPLICAOF", "NO", "ONE")


@pytest.mark.parametrize(
    ("limit", "other_write"),
    [
        ("maxmemory", None),
        ("output_buffer", None),
        ("output_buffer", "SET order 1"),
        ("output_buffer", "SET hold sold KEEPTTL"),
        pytest.param(
            *("output_buffer", "SET seat sold"),
            marks=mark_known_issue("the bucket of an oversized key has no comparable digest"),
        ),
    ],
)
def test_comparison_after_a_failover_dumps_no_oversized_key(
    start_cluster, start_reference, start_mirror, limit, other_write
):
    source = start_cluster(1)
    commands = [["RPUSH", "queue", os.urandom(250_000).hex()] for _ in range(16)]
    write_commands(source, [*commands, ["SET", "seat", "free"], ["SET", "hold", "fan", "EX", 3600]])
    primary, replica = start_reference("valkey"), start_reference("valkey")
    replica.replicate_from(primary)
    mirror = start_mirror(source, primary)
    mirror.wait_until_current()
    mirror.wait_until_current()
    mirror.terminate()
    if other_write:
        primary.execute_script(f"CONFIG SET min-replicas-to-write 0; {other_write}")
    fail_over(primary, replica)
    if limit == "maxmemory":
        limit_free_memory(replica, 24 * MIB)
    else:
        replica.execute("CONFIG", "SET", "client-output-buffer-limit", "normal 2mb 0 0")
    mirror.set_target_address(replica.address)
    source.execute("SET", "probe", 1)

    mirror.start()

    wait_until(lambda: "cmdstat_dump" in replica.execute("INFO", "all"), "the comparison runs")
    replica.execute("CONFIG", "SET", "maxmemory", 0)  # The copy that follows sends the whole list.
    wait_until(
        lambda: mirror.process.poll() or replica.execute("GET", "probe"),
        "the mirror exits or continues",
    )
    if other_write == "SET seat sold" and replica.execute("GET", "probe"):
        raise KnownIssueError(mirror.read_output())
    if other_write:
        assert "newer writes" in mirror.wait_for_failure()
    else:
        mirror.wait_until_current()
        assert "cmdstat_dump:calls=2," in replica.execute("INFO", "commandstats")
        assert replica.execute("LLEN", "queue") == 16


@pytest.mark.parametrize("memory_rule", ["+memory", "-memory"])
def test_comparison_after_a_failover_evicts_no_key(
    source, start_reference, start_mirror, memory_rule
):
    primary, replica = start_reference("valkey"), start_reference("valkey")
    replica.replicate_from(primary)
    mirror = start_mirror(source, primary)
    mirror.wait_until_current()
    mirror.wait_until_current()
    mirror.terminate()
    fail_over(primary, replica)
    replica.execute_script(f"ACL SETUSER default {memory_rule}")
    limit_free_memory(replica, 20 * MIB)
    mirror.set_target_address(replica.address)

    mirror.start()

    mirror.wait_until_current()
    assert "cmdstat_dump" in replica.execute("INFO", "commandstats")
    assert get_info_number(replica, "evicted_keys") == 0


def test_transaction_size_depends_on_the_free_memory(start_cluster, start_reference, start_mirror):
    source, server = start_cluster(1), start_reference("valkey")
    write_commands(source, [["SETRANGE", f"blob:{index}", 10**6, "x"] for index in range(80)])
    mirror = start_mirror(source, server)
    mirror.wait_until_current()
    mirror.terminate()
    limit_free_memory(server, 24 * MIB)
    mirror.start()
    mirror.wait_until_current()
    server.execute("CONFIG", "SET", "slowlog-log-slower-than", 0, "slowlog-max-len", 100_000)

    source.execute("MSET", *(text for index in range(50) for text in (index, "x" * 100_000)))

    mirror.wait_until_current()
    scripts = [entry for entry in server.execute("SLOWLOG", "GET", -1) if entry[3][0] == "EVAL"]
    assert len(scripts) > 1
