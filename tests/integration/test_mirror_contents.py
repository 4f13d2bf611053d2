"""What a mirror's target receives, and what happens to the keys and libraries that it refuses."""

import re
from pathlib import Path

import pytest

from harness import get_error_code, make_key, wait_until
from harness.background import repeat_in_background
from harness.datasets import FUTURE_DEADLINE_MS
from harness.imports import run_import
from harness.programs import run_program
from harness.reference_servers import REFERENCE_NAMES


def make_library(name, value=1, prologue=""):
    function = f"redis.register_function('get_{name}', function() return {value} end)"
    return f"#!lua name={name}\n{prologue}\n{function}"


def run_transaction(cluster, *commands):
    with cluster.shards[0].wait_for_primary().connect() as client:
        assert isinstance(client.execute_pipeline([["MULTI"], *commands, ["EXEC"]])[-1], list)


@pytest.mark.parametrize("name", ["redis", "valkey"])
def test_stream_values_of_ambiguous_sizes_are_readable(
    start_cluster, start_reference, start_mirror, name
):
    source, server = start_cluster(1), start_reference(name)
    for size in (2**14 - 6, 2**21 - 6):
        source.execute("XADD", "events", "*", "payload", "x" * size)
        source.execute("XADD", "events", "*", "y" * size, "small")
    start_mirror(source, server).wait_until_current()

    for command in (["XRANGE", "events", "-", "+"], ["XREVRANGE", "events", "+", "-"]):
        assert server.execute(*command) == source.execute(*command)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see README.md#known-issues")
def test_dump_of_an_ambiguous_stream_value_is_readable(start_cluster, start_reference):
    source, server = start_cluster(1), start_reference("valkey", "--sanitize-dump-payload", "yes")
    source.execute("XADD", "events", "*", "payload", "x" * (2**14 - 6))

    with server.connect() as client:  # The validation refuses what XRANGE would abort on.
        assert client.try_execute("RESTORE", "events", 0, source.execute("DUMP", "events")) == "OK"


def test_exported_group_has_read_at_most_the_added_entries(start_cluster, start_reference):
    source, server = start_cluster(1), start_reference("valkey")
    source.execute("XADD", "events", "*", "seat", 1)
    source.execute("XGROUP", "CREATE", "events", "workers", "$", "ENTRIESREAD", 1000)

    server.execute("RESTORE", "events", 0, source.execute("DUMP", "events"))

    [group] = server.execute("XINFO", "GROUPS", "events")
    assert group[group.index("entries-read") + 1] == 1


def test_mirror_memory_follows_the_data_during_an_outage(
    start_cluster, start_reference, start_mirror
):
    source, server = start_cluster(1), start_reference("valkey")
    mirror = start_mirror(source, server)
    mirror.wait_until_current()
    server.kill()
    padding = "x" * 10_000
    for batch in range(300):  # The names have 300 MB together.
        keys = [f"{{holds}}{batch}:{index}{padding}" for index in range(100)]
        run_transaction(source, *(["SET", key, 1] for key in keys), ["DEL", *keys])
    source.execute("SET", "{holds}kept", 1)

    server.restart()

    mirror.wait_until_current()
    assert server.execute("KEYS", "*") == ["{holds}kept"]
    status = Path(f"/proc/{mirror.process.pid}/status").read_text()
    [peak_kib] = re.findall(r"VmHWM:\s*(\d+)", status)
    assert int(peak_kib) < 250 * 1024


def test_distant_field_deadline_keeps_the_hash_whole(start_cluster, start_reference, start_mirror):
    source, server = start_cluster(1), start_reference("redis")
    source.execute("HSET", "seats", "a", 1, "b", 2, "c", 3)
    source.execute("HPEXPIREAT", "seats", 2**46, "FIELDS", 1, "a")
    mirror = start_mirror(source, server)
    mirror.wait_until_current()

    mirror.promote_planned()

    assert server.execute("HPEXPIRETIME", "seats", "FIELDS", 3, "a", "b", "c") == [
        2**46 - 1,
        -1,
        -1,
    ]


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize(
    "refused_command",
    [
        ["XADD", "{order}cart", "*", "seat", 1],
        ["HSETEX", "{order}cart", "PXAT", FUTURE_DEADLINE_MS, "FIELDS", 2, "a", 1, "b", 2],
        ["SETRANGE", "{order}cart", 2**21, "x"],
    ],
    ids=lambda command: command[0],
)
def test_refused_key_blocks_no_other(
    start_cluster, start_reference, start_mirror, refused_command, is_deleted
):
    source, server = (
        start_cluster(1),
        start_reference("debian-redis", "--proto-max-bulk-len", "1mb"),
    )
    source.execute("SET", "{order}cart", "earlier")
    mirror = start_mirror(source, server)
    mirror.wait_until_current()
    keys = ["{order}hold", "{order}paid", "later"]
    run_transaction(
        source, ["SET", keys[0], 1], ["DEL", "{order}cart"], refused_command, ["SET", keys[1], 1]
    )
    wait_until(lambda: "key '{order}cart'" in mirror.read_output(), "the key is refused")
    position_time = mirror.read_position_time()
    source.execute("SET", "later", 1)
    wait_until(lambda: server.execute("MGET", *keys) == ["1"] * 3, "the other keys arrive")
    assert mirror.read_position_time() == position_time
    assert server.execute("GET", "{order}cart") == "earlier"

    if is_deleted:
        source.execute("DEL", "{order}cart")
        mirror.promote_planned()
    else:
        assert "--skip-refused" in mirror.run_promote("--source-fenced", check=False).stderr
        assert "{order}cart" in mirror.run_promote("--source-fenced", "--skip-refused").stderr

    assert sorted(server.execute("KEYS", "*")) == sorted(keys)
    assert server.execute("INCR", "later") == 2


def test_redis_without_memory_keeps_a_hash_whole(start_cluster, start_reference, start_mirror):
    source, server = start_cluster(1), start_reference("valkey", "--maxmemory", "4mb")
    mirror = start_mirror(source, server)
    mirror.wait_until_current()
    fields = [item for index in range(1000) for item in (index, "x" * 8000)]

    source.execute("HSETEX", "seats", "PXAT", FUTURE_DEADLINE_MS, "FIELDS", 1000, *fields)

    wait_until(lambda: server.execute("EXISTS", "seats"), "the hash arrives")
    assert server.execute("HLEN", "seats") == 1000
    source.execute("SET", "order", 1)
    wait_until(lambda: "OOM" in mirror.read_output(), "the target refuses a key")
    source.execute("DEL", "seats")
    mirror.promote_planned()
    assert server.execute("KEYS", "*") == ["order"]


def test_standby_shows_no_half_of_a_transaction(start_cluster, start_mirror):
    source, target = start_cluster(1), start_cluster(1)
    start_mirror(source, target).wait_until_current()
    keys = [f"{{tour}}{index}" for index in range(2000)]
    states = set()

    with (
        repeat_in_background(lambda: run_transaction(source, *(["INCR", key] for key in keys))),
        target.shards[0].wait_for_primary().connect() as client,
    ):

        def read_state():
            replies = client.execute_pipeline([["MGET", *keys[::50]]] * 100)
            states.update(frozenset(reply) for reply in replies)
            return len(states) >= 50

        wait_until(read_state, "the standby has had 50 states")

    assert {len(state) for state in states} == {1}


def test_standby_shows_no_half_of_a_transaction_across_its_shards(start_cluster, start_mirror):
    source, target = start_cluster(1), start_cluster(2)
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    keys = [make_key(0), make_key(16383)]
    for node in target.shards[1].nodes:
        node.execute("CLIENT", "PAUSE", 600_000, "WRITE")

    source.execute("MSET", keys[0], 1, keys[1], 1)

    wait_until(lambda: "timed out" in mirror.read_output(), "the paused shard times out")
    assert target.execute("GET", keys[0]) == target.execute("GET", keys[1])


def test_recreated_source_shard_leaves_its_keys_on_the_target(start_cluster, start_mirror):
    source, target = start_cluster(2, host_count=0), start_cluster(1)
    source.execute("SET", make_key(16383), 1)
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    shard_id = source.shards[1].wait_for_primary().execute("CLUSTER", "MYSHARDID")
    for node in source.shards[1].nodes:
        node.kill()
    arguments = ["--seed", source.get_seed().address, "--shard", shard_id, "--accept-data-loss"]
    addresses = [node.address for node in source.start_spare_nodes(3)]

    run_program("slotkv", "shard", "recreate", *arguments, "--fenced", *addresses)

    assert "was recreated" in mirror.wait_for_failure()
    mirror.start()
    mirror.wait_for_failure()
    mirror.promote_unplanned()
    assert target.execute("GET", make_key(16383)) == "1"


def test_reserved_slots_are_not_promoted_as_empty_ones(start_cluster, start_mirror):
    source, target = start_cluster(0), start_cluster(1)
    addresses = [node.address for node in source.start_spare_nodes(3)]
    run_program("slotkv", "cluster", "create", "--reserve", "0-99", *addresses)
    source.discover_shards()
    mirror = start_mirror(source, target)
    mirror.wait_until_current()

    for flags in ([], ["--source-fenced"]):
        assert "reservation of slots 0-99" in mirror.run_promote(*flags, check=False).stderr

    mirror.run_promote("--source-fenced", "--skip-refused")


def test_promoted_standby_applies_no_import_again(start_cluster, start_reference, start_mirror):
    source, target, server = start_cluster(1), start_cluster(2), start_reference("valkey")
    mirror = start_mirror(source, target)
    mirror.wait_until_current()
    server.execute("MSET", "first", 1, "second", 2)
    run_import(source, server.url, "--merge")
    job = ["IMPORT", "BEGIN", "job", "SLOTSRANGE", 0, 0, 16383, 16383]
    with source.shards[0].wait_for_primary().connect() as client:
        client.execute(*job)
        client.execute("IMPORT", "COMMIT", "job", 0)
    source.execute("DEL", "first")

    mirror.promote_planned()

    result = run_import(target, server.url, "--resume", "--merge", check=False)
    assert "an earlier run has finished all 16384 slots" in result.stderr
    assert target.execute("GET", "first") is None
    for shard in target.shards:
        with shard.wait_for_primary().connect() as client:
            assert "already committed" in str(client.try_execute(*job))


@pytest.mark.parametrize("name", ["slotkv", *REFERENCE_NAMES])
def test_libraries_of_the_target_change_only_with_replace(
    start_cluster, start_reference, start_mirror, name
):
    source = start_cluster(1)
    target = start_cluster(1) if name == "slotkv" else start_reference(name)
    source.execute("FUNCTION", "LOAD", make_library("shared", 2, "--" + "x" * 500_000))
    target.execute("FUNCTION", "LOAD", make_library("shared"))
    target.execute("FUNCTION", "LOAD", make_library("own"))
    mirror = start_mirror(source, target)
    mirror.wait_until_current()

    assert "library 'shared'" in mirror.run_promote(check=False).stderr

    assert source.execute("SET", "order", 1) == "OK"
    names = {library[1] for library in target.execute("FUNCTION", "LIST")}
    assert names - {"slotkv_mirror_marker"} == {"own", "shared"}
    assert "library 'own'" in mirror.run_promote("--source-fenced", "--replace").stdout
    assert len(target.execute("FUNCTION", "LIST")) == 1
    assert target.execute("FCALL", "get_shared", 1, "key") == 2


def test_planned_promotion_passes_replace_to_the_mirror(start_cluster, start_mirror):
    source, target = start_cluster(1), start_cluster(1)
    source.execute("FUNCTION", "LOAD", make_library("shared", 2))
    target.execute("FUNCTION", "LOAD", make_library("shared"))
    mirror = start_mirror(source, target)
    mirror.wait_until_current()

    assert "No write is missing" in mirror.run_promote("--replace").stdout

    assert target.execute("FCALL", "get_shared", 1, "key") == 2


def test_promotion_keeps_a_library_that_the_source_lacks(
    start_cluster, start_reference, start_mirror
):
    source, server = start_cluster(1), start_reference("valkey")
    server.execute("FUNCTION", "LOAD", make_library("own"))
    mirror = start_mirror(source, server)
    mirror.wait_until_current()

    mirror.promote_planned()

    assert server.execute("FCALL", "get_own", 0) == 1


def test_refused_library_leaves_the_source_writable(start_cluster, start_reference, start_mirror):
    source, server = start_cluster(1), start_reference("debian-redis")
    for library in (make_library("accepted"), make_library("refused").replace("redis.", "server.")):
        source.execute("FUNCTION", "LOAD", library)
    mirror = start_mirror(source, server)
    mirror.wait_until_current()

    assert "library 'refused'" in mirror.run_promote(check=False).stderr

    assert source.execute("SET", "order", 1) == "OK"
    with server.connect() as client:
        assert get_error_code(client.try_execute("SET", "order", 2)) == "NOREPLICAS"
    source.execute("FUNCTION", "FLUSH")
    mirror.wait_until_current()
    mirror.promote_planned()
    assert server.execute("FUNCTION", "LIST") == []
