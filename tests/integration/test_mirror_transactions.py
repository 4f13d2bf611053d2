"""No reader and no copy of a standby gets part of a transaction that spans its shards."""

import itertools

import pytest

from harness import ReplyError, make_key, wait_until
from harness.archives import read_wall_time, restore_values
from harness.background import repeat_in_background
from harness.imports import run_failing_import, run_import
from harness.programs import run_program
from harness.reference_servers import form_reference_cluster

KEYS = [make_key(0), make_key(16383)]
OVERSIZED_VALUE = "x" * (9 << 20)  # Its position exceeds the limit of one transaction.
INCOMPLETE_TEXT = "mirror-incomplete=yes"


def run_backup(cluster, directory, *flags, check=True):
    arguments = ["--seed", cluster.get_seed().address, "--dir", directory, *flags]
    return run_program("slotkv", "backup", *arguments, check=check)


def read_keys(cluster):
    return [cluster.execute("GET", key) for key in KEYS]


@pytest.fixture
def mirrored_pair(start_cluster, start_mirror):
    """The source, its standby, and a current mirror."""
    source, standby = start_cluster(1), start_cluster(2)
    source.execute("MSET", KEYS[0], 0, KEYS[1], 0)
    mirror = start_mirror(source, standby)
    mirror.wait_until_current()
    return source, standby, mirror


@pytest.mark.parametrize("paused_index", [0, 1])
def test_promoted_copy_of_a_standby_has_whole_transactions(
    mirrored_pair, start_cluster, start_mirror, paused_index
):
    source, standby, mirror = mirrored_pair
    paused_nodes = standby.shards[paused_index].nodes
    for node in paused_nodes:
        node.execute("CLIENT", "PAUSE", 600_000, "WRITE")
    source.execute("MSET", KEYS[0], 1, KEYS[1], 1)
    wait_until(lambda: "timed out" in mirror.read_output(), "the paused shard times out")
    mirror.kill()
    for node in paused_nodes:
        node.execute("CLIENT", "KILL", "TYPE", "normal")
        node.execute("CLIENT", "UNPAUSE")
    target = start_cluster(1)
    second_mirror = start_mirror(standby, target)
    second_mirror.wait_until_current()

    second_mirror.promote_unplanned()

    assert read_keys(target) == read_keys(standby) == ["0", "0"]
    mirror.promote_unplanned()
    assert read_keys(standby) == ["1", "1"]


def test_readers_and_backups_get_whole_transactions_under_load(
    mirrored_pair, start_cluster, start_proxy, tmp_path
):
    source, standby, mirror = mirrored_pair
    target, counter, values = start_cluster(1), itertools.count(1), set()
    delaying_keys = [make_key(16383, index) for index in range(5000)]

    def write_keys():
        value = next(counter)
        source.execute("MSET", *(item for key in KEYS + delaying_keys for item in (key, value)))
        source.execute("SET", make_key(value % 2 * 16383, "hold"), value, "PX", 1 + value % 200)

    with repeat_in_background(write_keys), start_proxy(standby).connect() as client:

        def read_values():
            values.update(tuple(client.execute("MGET", *KEYS)) for _ in range(100))
            return len(values) >= 30

        wait_until(read_values, "the standby has had 30 states")
        assert all(first_value == second_value for first_value, second_value in values)
        for index in range(6):
            run_backup(standby, tmp_path / f"backup-{index}")
            run_import(target, tmp_path / f"backup-{index}", "--replace", "--restart")
            assert len(set(read_keys(target))) == 1

    mirror.wait_until_current()
    assert read_keys(standby) == read_keys(source)


@pytest.mark.parametrize("command", [["DBSIZE"], ["KEYS", "*"]], ids=["DBSIZE", "KEYS"])
def test_listings_of_a_standby_get_whole_transactions(mirrored_pair, start_proxy, command):
    source, standby, mirror = mirrored_pair
    counter, key_counts = itertools.count(), set()

    def write_keys():
        index = next(counter)
        source.execute("MSET", make_key(0, index), 1, make_key(16383, index), 1)

    with start_proxy(standby).connect() as client:

        def count_keys():
            reply = client.execute(*command)
            key_counts.add(reply if isinstance(reply, int) else len(reply))
            return len(key_counts) >= 10

        with repeat_in_background(write_keys):
            wait_until(count_keys, "the standby has had 10 key counts")
        assert [key_count for key_count in key_counts if key_count % 2] == []
        mirror.wait_until_current()
        assert client.execute("DBSIZE") == source.execute("DBSIZE")


def test_part_of_an_oversized_position_is_neither_served_nor_copied(
    mirrored_pair, start_cluster, start_mirror, start_follower, tmp_path
):
    source, standby, mirror = mirrored_pair
    mirrored_copy, restored_copy = start_cluster(1), start_cluster(1)
    second_mirror = start_mirror(standby, mirrored_copy)
    second_mirror.wait_until_current()
    follower = start_follower(standby)
    follower.wait_until_current()
    limited_primary = standby.shards[1].wait_for_primary()
    limited_primary.execute("CONFIG", "SET", "proto-max-bulk-len", "1mb")

    source.execute("MSET", KEYS[0], 1, KEYS[1], OVERSIZED_VALUE)

    wait_until(lambda: "refuses keys" in mirror.read_output(), "half of it is applied")
    wait_until(lambda: INCOMPLETE_TEXT in follower.read_output(), "the follower warns")
    with pytest.raises(ReplyError, match=f"TRYAGAIN.*{INCOMPLETE_TEXT}"):
        standby.shards[0].wait_for_primary().execute("GET", KEYS[0])
    backup = run_backup(standby, tmp_path / "backup", "--timeout", 2, check=False)
    assert backup.returncode == 1 and INCOMPLETE_TEXT in backup.stderr
    until_flag = f"--until={read_wall_time()}"
    assert INCOMPLETE_TEXT in run_failing_import(restored_copy, follower.directory, until_flag)
    assert INCOMPLETE_TEXT in run_import(restored_copy, follower.directory).stderr
    assert read_keys(restored_copy) == ["0", "0"]
    wait_until(lambda: INCOMPLETE_TEXT in second_mirror.read_output(), "the second mirror waits")
    assert read_keys(mirrored_copy) == ["0", "0"]

    limited_primary.execute("CONFIG", "SET", "proto-max-bulk-len", "64mb")
    mirror.wait_until_current()
    second_mirror.wait_until_current()
    assert read_keys(standby) == read_keys(mirrored_copy) == ["1", OVERSIZED_VALUE]


def test_retention_keeps_the_last_complete_time(mirrored_pair, start_cluster, start_follower):
    source, standby, mirror = mirrored_pair
    target = start_cluster(1)
    follower = start_follower(standby, "--retention", 2)
    follower.wait_until_current()
    limited_primary = standby.shards[1].wait_for_primary()
    limited_primary.execute("CONFIG", "SET", "proto-max-bulk-len", "1mb")
    source.execute("MSET", KEYS[0], 1, KEYS[1], OVERSIZED_VALUE)
    wait_until(lambda: "refuses keys" in mirror.read_output(), "half of it is applied")
    incomplete_time = read_wall_time()
    all_names = set()

    def count_stream_files():
        names = {path.name for path in follower.directory.glob("stream-*")}
        all_names.update(names)
        return len(names)

    wait_until(lambda: count_stream_files() and len(all_names) >= 12, "the copies are renewed")
    follower.kill()
    follower.start()
    wait_until(lambda: count_stream_files() and len(all_names) >= 20, "the copies are renewed")

    assert restore_values(target, follower) == dict.fromkeys(KEYS, "0")
    assert follower.list_ranges()[-1][1] < incomplete_time
    wait_until(lambda: count_stream_files() <= 12, "the incomplete streams are deleted")
    limited_primary.execute("CONFIG", "SET", "proto-max-bulk-len", "64mb")
    mirror.wait_until_current()
    follower.wait_until_current()
    assert restore_values(target, follower) == {KEYS[0]: "1", KEYS[1]: OVERSIZED_VALUE}


def test_promotion_of_a_partial_position(mirrored_pair):
    source, standby, mirror = mirrored_pair
    limited_primary = standby.shards[1].wait_for_primary()
    limited_primary.execute("CONFIG", "SET", "maxmemory", "8mb")
    source.execute("MSET", KEYS[0], 1, KEYS[1], OVERSIZED_VALUE)
    wait_until(lambda: "refuses keys" in mirror.read_output(), "half of it is applied")
    mirror.kill()
    assert mirror.run_promote("--source-fenced", check=False).returncode == 1
    limited_primary.execute("CONFIG", "SET", "maxmemory", "1gb")

    mirror.promote_unplanned()

    assert read_keys(standby) == ["1", OVERSIZED_VALUE]


def test_dead_decider_locks_only_the_keys_of_its_position(mirrored_pair):
    source, standby, mirror = mirrored_pair
    unchanged_key, second_key = make_key(0, "unchanged"), make_key(0, "second")
    source.execute("SET", unchanged_key, 0)
    mirror.wait_until_current()
    participant = standby.shards[0].wait_for_primary()
    decider_nodes = standby.shards[1].nodes
    for node in decider_nodes:
        node.execute("CLIENT", "PAUSE", 600_000, "WRITE")
    source.execute("MSET", KEYS[0], 1, second_key, 1, KEYS[1], 1)  # The smaller part decides.
    decider = standby.shards[1].wait_for_primary()
    wait_until(lambda: "cmd=txn" in decider.execute("CLIENT", "LIST"), "the decision is sent")
    for node in decider_nodes:
        node.kill()

    assert participant.execute("GET", unchanged_key) == "0"
    with pytest.raises(ReplyError, match="LOCKED"):
        participant.execute("GET", KEYS[0])

    for node in decider_nodes:
        node.start()
    mirror.wait_until_current()
    assert read_keys(standby) == ["1", "1"]


def test_standalone_redis_shows_no_part_of_a_large_transaction(
    start_cluster, start_reference, start_mirror
):
    source, server = start_cluster(1), start_reference("valkey")
    mirror = start_mirror(source, server)
    mirror.wait_until_current()
    keys = [f"seat:{index}" for index in range(120)]
    key_counts = set()

    with repeat_in_background(lambda: key_counts.add(server.execute("EXISTS", *keys))):
        source.execute("MSET", *(text for key in keys for text in (key, "x" * 100_000)))
        wait_until(lambda: len(keys) in key_counts, "the target has the transaction")

    assert key_counts <= {0, len(keys)}
    assert "cmdstat_eval:calls=2," in server.execute("INFO", "commandstats")  # One for the marker.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see README.md#known-issues")
def test_redis_cluster_shows_no_half_of_a_transaction(start_cluster, start_reference, start_mirror):
    source = start_cluster(1)
    servers = [start_reference("valkey", "--cluster-enabled", "yes") for _ in KEYS]
    form_reference_cluster(servers)
    mirror = start_mirror(source, servers[0])
    mirror.wait_until_current()
    servers[1].execute("CLIENT", "PAUSE", 600_000, "WRITE")

    source.execute("MSET", KEYS[0], 1, KEYS[1], 1)

    wait_until(lambda: "timed out" in mirror.read_output(), "the paused node times out")
    assert servers[0].execute("GET", KEYS[0]) == servers[1].execute("GET", KEYS[1])
