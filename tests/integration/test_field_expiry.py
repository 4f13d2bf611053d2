"""The deadlines of hash fields survive every way in which a value is copied."""

import itertools
import time

import pytest

from harness import make_key, run_program, wait_until
from harness.datasets import (
    FUTURE_DEADLINE_MS,
    assert_equal_contents,
    read_cluster_contents,
    read_contents,
)
from harness.imports import run_failing_import, run_import
from harness.keys import execute_in_batches
from harness.transfers import migrate_slots


def write_expiring_hashes(server):
    """Writes every encoding with some or only expiring fields, and returns the contents."""
    commands = []
    shapes = itertools.product((1, 5, 100, 1500), (1, 300), (1, 2))
    for number, (field_count, value_size, step) in enumerate([*shapes, (2, 300_000, 2)]):
        key = make_key(number, "hash")
        for index in range(field_count):
            commands.append(["HSET", key, index or "", "7" * value_size])
            if index % step == 0:
                deadline_ms = FUTURE_DEADLINE_MS + index % 7 * 10**10
                commands.append(["HPEXPIREAT", key, deadline_ms, "FIELDS", 1, index or ""])
        if number % 3 == 0:
            commands.append(["PEXPIREAT", key, 2 * FUTURE_DEADLINE_MS])
    with server.connect() as client:
        execute_in_batches(client, commands)
    return read_contents(server)


@pytest.mark.sanitize
@pytest.mark.parametrize("name", ["redis", "valkey"])
def test_deadlines_arrive_from_a_server_a_file_and_dump_payloads(
    start_cluster, start_reference, name
):
    cluster, source = start_cluster(1), start_reference(name)
    primary = cluster.shards[0].wait_for_primary()
    expected = write_expiring_hashes(source)
    source.execute("SAVE")

    for location in (source.url, source.directory / "dump.rdb"):
        run_import(cluster, location)
        assert_equal_contents(read_contents(primary), expected)
        primary.execute("FLUSHALL")

    for key, (_, _, deadline_ms) in expected.items():
        primary.execute("RESTORE", key, max(deadline_ms, 0), source.execute("DUMP", key), "ABSTTL")
    assert_equal_contents(read_contents(primary), expected)


def test_log_of_redis_may_have_options_after_the_fields(start_cluster, start_reference):
    cluster = start_cluster(1)
    source = start_reference("redis", "--appendonly", "yes", "--appendfsync", "always")
    source.execute("HSETEX", "cart", "FIELDS", 2, "EX", 1, "FIELDS", 2, "EX", 5000, "FNX")
    source.execute("HEXPIRE", "cart", 9000, "FIELDS", 1, "EX", "GT")

    run_import(cluster, source.directory)

    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


@pytest.mark.parametrize("name", ["redis", "valkey"])
def test_logged_hpersist_never_revives_an_expired_field(start_cluster, start_reference, name):
    cluster = start_cluster(1)
    source = start_reference(
        name, "--appendonly", "yes", "--appendfsync", "always", "--enable-debug-command", "yes"
    )
    source.execute("DEBUG", "SET-ACTIVE-EXPIRE", 0)
    source.execute("HSETEX", "future", "EX", 5000, "FIELDS", 1, "a", 1)
    source.execute("HSETEX", "future", "EX", 9000, "FIELDS", 1, "b", 2)
    source.execute("HPERSIST", "future", "FIELDS", 2, "a", "b")
    with source.connect() as client:
        client.execute_transaction(
            ["HSETEX", "equal", "PX", 200, "FIELDS", 2, "a", 1, "b", 2],
            ["HSET", "equal", "c", 3],
            ["HPERSIST", "equal", "FIELDS", 4, "a", "b", "c", "absent"],
        )
    time.sleep(0.21)
    run_import(cluster, source.directory)
    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))
    cluster.shards[0].wait_for_primary().execute("FLUSHALL")

    source.execute("HSETEX", "cart", "EX", 5000, "FIELDS", 1, "live", 1)
    source.execute("HSETEX", "cart", "PX", 50, "FIELDS", 1, "expired", 2)
    time.sleep(0.06)
    assert source.execute("HPERSIST", "cart", "FIELDS", 2, "expired", "live") == [-2, 1]

    assert "HPERSIST" in run_failing_import(cluster, source.directory)
    assert not read_cluster_contents(cluster)


def test_deadlines_survive_migration_restart_snapshot_and_backup(
    cluster, start_reference, tmp_path
):
    source, target = cluster.shards[:2]
    expected = write_expiring_hashes(source.wait_for_primary())

    migrate_slots(source, target, range(100))
    target.wait_until_replicated()
    for node in target.nodes:
        node.terminate()
    for node in target.nodes:
        node.start()
    target.wait_until_replicated()
    target.nodes[2].terminate()
    target.nodes[2].wipe_disk()
    target.nodes[2].start()
    target.wait_until_replicated()
    assert_equal_contents(read_cluster_contents(cluster), expected)

    directory = tmp_path / "backup"
    run_program("slotkv", "backup", "--seed", cluster.get_seed().address, "--dir", directory)
    servers = [
        start_reference("valkey", "--dir", directory, "--dbfilename", path.name)
        for path in directory.glob("*.rdb")
    ]
    assert_equal_contents(read_contents(*servers), expected)
    target.wait_for_primary().execute("FLUSHALL")
    run_import(cluster, directory)
    assert_equal_contents(read_cluster_contents(cluster), expected)


def test_failed_transaction_and_script_restore_deadlines(shard):
    primary = shard.wait_for_primary()
    expected = write_expiring_hashes(primary)
    script = "redis.call('HPERSIST', KEYS[1], 'FIELDS', 1, ''); redis.call('INCR', KEYS[1])"
    with primary.connect() as client:
        for key in expected:
            client.execute("MULTI")
            client.execute("HEXPIRE", key, 100, "FIELDS", 2, "", 1)
            client.execute("HGETEX", key, "PX", 0, "FIELDS", 1, 2)
            client.execute("HSETEX", key, "EX", 5, "FIELDS", 1, "new", "x" * 2000)
            client.execute("INCR", key)
            assert str(client.try_execute("EXEC")).startswith("EXECABORT")
            assert "WRONGTYPE" in str(client.try_execute("EVAL", script, 1, key))

    assert_equal_contents(read_contents(primary), expected)


def test_expired_fields_are_reclaimed_on_every_member(shard):
    primary = shard.wait_for_primary()
    primary.execute("HSET", "seats", "event", 7)
    primary.execute("HSETEX", "seats", "PX", 100, "FIELDS", 20_000, *range(40_000))
    shard.wait_until_replicated()
    time.sleep(0.11)

    for node in shard.nodes:
        with node.connect() as client:
            client.execute("READONLY")
            assert client.execute("HGETALL", "seats") == ["event", "7"]
            wait_until(
                lambda client=client: client.execute("MEMORY", "USAGE", "seats") < 2000,
                "the expired fields are freed",
            )
    assert primary.get_info()["expired_fields"] == 20_000

    primary.execute("HSETEX", "cart", "PX", 1, "FIELDS", 2, "a", 1, "b", 2)
    wait_until(lambda: primary.get_info()["expired_keys"] == 1, "the hash is reclaimed")
    assert primary.get_info()["expired_fields"] == 20_002
