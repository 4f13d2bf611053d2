"""Streams block, fail over, migrate, import and back up with their consumer groups."""

import itertools
import json
import random

import pytest

from checker.resp import convert_to_dict
from harness import compute_slot, get_error_code, run_program, wait_until
from harness.background import repeat_in_background
from harness.datasets import assert_equal_contents, read_cluster_contents, read_contents
from harness.imports import run_import
from harness.keys import execute_in_batches
from harness.reference_servers import REFERENCE_NAMES
from harness.transfers import migrate_slots

pytestmark = pytest.mark.sanitize

STREAM_KEYS = ["orders", "empty", "texts"]
READ_NEW = ["XREADGROUP", "GROUP", "payments", "worker"]


def make_stream_commands():
    """Returns writes that give each of STREAM_KEYS another part of the RDB encodings."""
    generator = random.Random(1)
    integers = [sign * 2**bits + step for bits in range(64) for sign in (1, -1) for step in (-1, 0)]
    texts = ["", "007", "-0", *map(generator.randbytes, (63, 64, 126, 4095, 4096, 70_000))]
    script = """XGROUP CREATE orders payments 0; XGROUP CREATE orders audit $
        XREADGROUP GROUP payments first COUNT 300 STREAMS orders >
        XREADGROUP GROUP payments second COUNT 300 STREAMS orders >
        XACK orders payments 200-0 201-1; XCLAIM orders payments second 0 203-1 RETRYCOUNT 7 TIME 5
        XGROUP CREATECONSUMER orders audit idle; XDEL orders 204-0 900-0; XTRIM orders MAXLEN 990
        XADD empty MAXLEN 0 7-7 a b; XGROUP CREATE empty group 3; PEXPIREAT empty 4000000000123"""
    return [
        *(
            ["XADD", "orders", f"{index}-{index % 2}", "seat", index, f"f{index % 3 // 2}", "text"]
            for index in range(1, 1001)
        ),
        *(["XADD", "texts", "*", value, value] for value in (*integers, *texts)),
        ["XADD", "texts", f"{2**64 - 1}-{2**64 - 1}", "last", "ID"],
        *(text.split() for text in script.replace("\n", ";").split(";")),
    ]


def describe_stream(server, key):
    """Returns all of XINFO STREAM FULL that does not describe Valkey's data structure."""
    fields = convert_to_dict(server.execute("XINFO", "STREAM", key, "FULL", "COUNT", 0))
    return {name: value for name, value in fields.items() if not name.startswith("radix")}


def assert_equal_streams(actual_server, expected_server):
    for key in STREAM_KEYS:
        assert describe_stream(actual_server, key) == describe_stream(expected_server, key), key


def test_entry_wakes_every_reader_and_one_consumer_of_each_group(node_or_proxy, start_waiter):
    server = node_or_proxy
    with server.connect() as client:
        client.execute("XADD", "orders", "1-1", "seat", "A1")
        for group in ("payments", "audit"):
            client.execute("XGROUP", "CREATE", "orders", group, "$")
        readers = [
            start_waiter(server, [*command, "BLOCK", 0, "STREAMS", "orders", position])
            for command, position in (
                (READ_NEW, ">"),
                (["XREADGROUP", "GROUP", "payments", "second"], ">"),
                (["XREADGROUP", "GROUP", "audit", "worker"], ">"),
                (["XREAD"], "$"),
            )
        ]
        second_consumer = readers.pop(1)
        assert len(client.execute("XINFO", "CONSUMERS", "orders", "payments")) == 2

        rolled_back = [["XADD", "orders", "2-1", "seat", "A2"], ["ASSERT", "orders", "ABSENT"]]
        assert get_error_code(client.execute_transaction(*rolled_back)) == "EXECABORT"
        client.execute("XADD", "orders", "2-1", "seat", "A3")

        for reader in readers:
            assert reader.read_reply() == [["orders", [["2-1", ["seat", "A3"]]]]]
        client.execute("XGROUP", "DESTROY", "orders", "payments")
        assert get_error_code(second_consumer.read_reply()) == "NOGROUP"


def test_read_on_a_replica_waits_for_the_commit(shard, start_waiter):
    shard.wait_until_replicated()
    replica = shard.get_replicas()[0]
    reader = start_waiter(replica, ["READONLY"], ["XREAD", "BLOCK", 0, "STREAMS", "orders", "$"])

    entry_id = shard.wait_for_primary().execute("XADD", "orders", "*", "seat", "A1")

    assert reader.read_reply() == "OK"
    assert reader.read_reply() == [["orders", [[entry_id, ["seat", "A1"]]]]]


def test_proxied_reader_misses_no_entry_after_a_failover(start_cluster, start_proxy, start_waiter):
    cluster = start_cluster(1)
    cluster.execute("XADD", "orders", "1-1", "seat", "A1")
    proxy = start_proxy(cluster)
    reader = start_waiter(proxy, ["XREAD", "BLOCK", 0, "STREAMS", "orders", "$"])
    primary = cluster.shards[0].wait_for_primary()
    wait_until(lambda: primary.get_info("clients")["blocked_clients"] == 1, "the node has a waiter")
    # The primary tells the proxy what "$" means before it answers a later request.
    with proxy.connect() as client:
        client.execute("XADD", "other", "*", "f", "v")

    proxy.pause()
    primary.kill()
    cluster.execute("XADD", "orders", "2-1", "seat", "A2")
    proxy.resume()

    assert reader.read_reply() == [["orders", [["2-1", ["seat", "A2"]]]]]


def test_groups_survive_a_failover_and_a_restart_of_all_nodes(shard):
    primary = shard.wait_for_primary()
    with primary.connect() as client:
        execute_in_batches(client, make_stream_commands())
    expected = [describe_stream(primary, key) for key in STREAM_KEYS]

    primary.kill()
    assert [describe_stream(shard.wait_for_primary(), key) for key in STREAM_KEYS] == expected
    primary.start()
    shard.wait_until_replicated()
    for node in shard.nodes:
        node.kill()
    for node in shard.nodes:
        node.start()
    assert [describe_stream(shard.wait_for_primary(), key) for key in STREAM_KEYS] == expected


def test_stream_migrates_while_it_is_written_and_consumed(cluster, start_proxy):
    slot = compute_slot("orders")
    shards = sorted(cluster.shards, key=lambda shard: slot not in shard.get_slots())
    added_ids, delivered_ids, pending_ids = [], [], []
    proxy = start_proxy(cluster)

    def add_entries():
        command = ["XADD", "orders", "*", "seat", "x" * 200]
        added_ids.extend(producer.execute_pipeline([command] * 100))

    def consume_entries():
        reply = consumer.execute(*READ_NEW, "COUNT", 90, "BLOCK", 10, "STREAMS", "orders", ">")
        ids = [entry_id for entry_id, _ in reply[0][1]] if reply else []
        delivered_ids.extend(ids)
        if ids[1:]:
            assert consumer.execute("XACK", "orders", "payments", *ids[1:]) == len(ids) - 1
        pending_ids.extend(ids[:1])

    with proxy.connect() as producer, proxy.connect() as consumer:
        producer.execute("XGROUP", "CREATE", "orders", "payments", 0, "MKSTREAM")
        for _ in range(200):
            add_entries()
        with repeat_in_background(add_entries, consume_entries):
            for source, target in itertools.islice(itertools.cycle([shards, shards[::-1]]), 4):
                migrate_slots(source, target, [slot])

        assert added_ids == sorted(set(added_ids), key=lambda text: [*map(int, text.split("-"))])
        assert producer.execute("XLEN", "orders") == len(added_ids)
        assert delivered_ids == added_ids[: len(delivered_ids)]
        pending = producer.execute("XPENDING", "orders", "payments", "-", "+", len(added_ids))
        assert [entry[0] for entry in pending] == pending_ids


@pytest.mark.parametrize("name", ["valkey", "redis"])
def test_dump_and_backup_keep_every_field(start_cluster, start_reference, tmp_path, name):
    original, restored = start_cluster(1), start_cluster(1)
    primary, reference = original.shards[0].wait_for_primary(), start_reference("valkey")
    reference.execute_all(make_stream_commands())
    for key in STREAM_KEYS:
        primary.execute("RESTORE", key, 0, reference.execute("DUMP", key))
    assert_equal_streams(primary, reference)

    run_program("slotkv", "backup", "--seed", primary.address, "--dir", tmp_path)
    run_import(restored, tmp_path)
    assert_equal_streams(restored.shards[0].wait_for_primary(), reference)

    [file] = json.loads((tmp_path / "manifest.json").read_text())["files"]
    flags = ["--dir", tmp_path, "--dbfilename", file["name"], "--sanitize-dump-payload", "yes"]
    loaded = start_reference(name, *flags)
    assert_equal_contents(read_contents(loaded), read_contents(primary))
    for key in STREAM_KEYS:
        reference.execute("RESTORE", key, 0, primary.execute("DUMP", key), "REPLACE")
    assert_equal_streams(reference, primary)


@pytest.mark.parametrize("method", ["rdb", "aof", "--scan", "--follow"])
@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_streams_are_imported(
    cluster, start_reference, start_following, cutover_path, name, method
):
    flags = ["--appendonly", "yes", "--appendfsync", "always"] if method == "aof" else []
    source = start_reference(name, *flags)
    run = start_following(cluster, source) if method == "--follow" else None
    source.execute_all(make_stream_commands())
    source.execute_all([["XADD", "capped", "MAXLEN", "~", 10, "LIMIT", 500, "*", "f", "v"]] * 350)

    if run:
        cutover_path.touch()
        run.wait_for_exit()
    elif method == "--scan":
        run_import(cluster, source.url, method)
    else:
        run_import(cluster, source.directory if method == "aof" else source.save_snapshot())

    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))
    [[_, consumer, idle_ms, count]] = cluster.execute("XPENDING", "orders", "payments", 203, 203, 1)
    assert (consumer, count) == ("second", 7) and idle_ms > 10**12


def test_first_rdb_encoding_is_imported(cluster, start_reference):
    source = start_reference("redis6")
    source.execute_all(make_stream_commands())
    snapshot_path = source.save_snapshot()

    run_import(cluster, snapshot_path)

    reference = start_reference("valkey", "--dir", snapshot_path.parent)
    for key in ("orders", "texts"):  # Valkey gives the empty stream an impossible first ID.
        assert describe_stream(cluster, key) == describe_stream(reference, key)


def test_entries_that_redis_has_released_can_be_claimed(cluster, start_reference):
    source = start_reference("redis")
    source.execute_script(
        """XADD orders 1-1 f v; XGROUP CREATE orders group 0; XADD orders IDMP producer id * f v;
        XREADGROUP GROUP group consumer COUNT 1 STREAMS orders >;
        XNACK orders group FAIL IDS 1 1-1"""
    )

    run_import(cluster, source.url)

    assert cluster.execute("XLEN", "orders") == 2
    claim = ["XAUTOCLAIM", "orders", "group", "other", 3_600_000, 0, "JUSTID"]
    assert cluster.execute(*claim) == ["0-0", ["1-1"], []]


def test_last_id_below_a_deleted_entry_is_followed(
    cluster, start_reference, start_following, cutover_path
):
    source = start_reference("debian-redis")
    run = start_following(cluster, source)
    source.execute_script(
        "XADD orders 5-0 f v; XDEL orders 5-0; XSETID orders 2; XADD orders 3 f v"
    )

    cutover_path.touch()
    run.wait_for_exit()

    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))
