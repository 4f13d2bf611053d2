"""CLIENT TRACKING on a node and through a proxy."""

import pytest

from checker.slots import make_key
from harness import get_error_code, wait_until
from harness.transfers import ImportSource, migrate_slots

pytestmark = pytest.mark.sanitize

ALL_KEYS_INVALIDATED = ["invalidate", None]


@pytest.fixture
def start_tracking(cleanup):
    def start(server, *options, readonly=False):
        client = cleanup.enter_context(server.connect(readonly=readonly))
        client.execute("HELLO", 3)
        client.execute("CLIENT", "TRACKING", "ON", *options)
        return client

    return start


@pytest.fixture
def writer(node_or_proxy):
    with node_or_proxy.connect() as client:
        yield client


def make_invalidation(*keys):
    return ["invalidate", list(keys)]


def test_each_kind_of_read_and_write_invalidates_once(node_or_proxy, writer, start_tracking):
    reader = start_tracking(node_or_proxy)
    for reads, write in (
        ([["GET", "key"]], ["SET", "key", 1]),
        ([["MGET", "other", "key"]], ["APPEND", "key", 1]),
        ([["MULTI"], ["STRLEN", "key"], ["EXEC"]], ["EXPIRE", "key", 1000]),
        ([["EVAL", "return redis.call('GET', 'key')", 1, "declared"]], ["DEL", "key"]),
        ([["HGETALL", "key"]], ["HSET", "key", "field", 1]),
        ([["SET", "source", 1], ["TYPE", "key"]], ["RENAME", "source", "key"]),
    ):
        reader.execute_pipeline(reads)
        writer.execute_pipeline([["SET", "declared", 1], write])
        assert reader.read_reply() == make_invalidation("key"), write
    writer.execute("SET", "key", "unread")
    writer.execute("FLUSHALL")
    assert reader.read_reply() == ALL_KEYS_INVALIDATED


def test_rolled_back_write_invalidates_nothing(node_or_proxy, writer, start_tracking):
    reader = start_tracking(node_or_proxy)
    reader.execute("MGET", "first", "second")
    writer.execute_pipeline([["MULTI"], ["SET", "first", "x"], ["INCR", "first"], ["EXEC"]])
    writer.execute("SET", "second", 1)
    assert reader.read_reply() == make_invalidation("second")


def test_invalidation_follows_the_reply_that_it_concerns(node_or_proxy, start_tracking):
    client = start_tracking(node_or_proxy)
    client.send_commands([["SET", "key", 1], ["GET", "key"], ["SET", "key", 2]])
    assert [client.read_reply() for _ in range(4)] == ["OK", "1", "OK", make_invalidation("key")]


def test_invalidation_behind_two_slow_replies_is_overtaken_twice(
    start_cluster, start_proxy, start_tracking
):
    cluster = start_cluster(3)
    keys = [make_key(shard.get_slots()[0]) for shard in cluster.shards]
    first, second, third = (shard.wait_for_primary() for shard in cluster.shards)
    second.execute("SET", keys[1], "free")
    reader = start_tracking(start_proxy(cluster))
    for primary in (first, third):
        primary.execute("CLIENT", "PAUSE", 600_000, "WRITE")
    reader.send_commands([["SET", keys[0], 1], ["GET", keys[1]], ["SET", keys[2], 1]])
    wait_until(lambda: second.get_info()["tracking_total_keys"] == 1, "the GET has run")
    second.execute("SET", keys[1], "sold")
    assert reader.read_reply() == ALL_KEYS_INVALIDATED

    first.execute("CLIENT", "UNPAUSE")
    while (reply := reader.read_reply()) == ALL_KEYS_INVALIDATED:
        pass

    assert [reply, reader.read_reply(), reader.read_reply()] == ["OK", "free", ALL_KEYS_INVALIDATED]


def test_key_of_a_blocking_read_is_invalidated_after_its_reply(
    node_or_proxy, writer, start_tracking
):
    reader = start_tracking(node_or_proxy)
    reader.send_commands([["XREAD", "BLOCK", 0, "STREAMS", "orders", 0]])
    writer.execute_pipeline([["XADD", "orders", "*", "seat", seat] for seat in range(2)])
    while reader.read_reply() == make_invalidation("orders"):
        pass
    writer.execute("DEL", "orders")
    assert reader.read_reply() == make_invalidation("orders")


@pytest.mark.parametrize("options", [[], ["BCAST"]])
def test_expiry_of_a_key_or_field_invalidates(node_or_proxy, start_tracking, options):
    client = start_tracking(node_or_proxy, "NOLOOP", *options)
    for commands in (
        [["SET", "hold", 1, "PX", 200], ["GET", "hold"]],
        [
            ["HSET", "map", "a", 1, "b", 1],
            ["HLEN", "map"],
            ["HPEXPIRE", "map", 200, "FIELDS", 1, "a"],
        ],
    ):
        client.send_commands([["MULTI"], *commands, ["EXEC"]])
        expected_push = make_invalidation(commands[0][1])
        while client.read_reply() != expected_push:
            pass


@pytest.mark.parametrize(("mode", "value"), [("OPTIN", "YES"), ("OPTOUT", "NO")])
def test_caching_applies_to_one_command_or_transaction(
    node_or_proxy, writer, start_tracking, mode, value
):
    reader = start_tracking(node_or_proxy, mode)
    caching = ["CLIENT", "CACHING", value]
    reader.execute_pipeline([caching, ["GET", "a"], ["GET", "b"]])
    reader.execute_pipeline(
        [caching, ["MULTI"], ["GET", "c"], ["GET", "d"], ["EXEC"], ["GET", "e"]]
    )
    writer.execute("MSET", *(argument for key in "abcde" for argument in (key, 1)))
    for key in "acd" if mode == "OPTIN" else "be":
        assert reader.read_reply() == make_invalidation(key)
    assert reader.execute("PING") == "PONG"


def test_broadcast_covers_prefixes_and_skips_own_writes(node_or_proxy, writer, start_tracking):
    reader = start_tracking(node_or_proxy, "BCAST", "PREFIX", "a:", "PREFIX", "b:", "NOLOOP")
    reader.execute("SET", "a:own", 1)
    writer.execute("MSET", "b:1", 1, "a:2", 1, "c:1", 1, "a:1", 1)
    assert reader.read_reply() == make_invalidation("a:1", "a:2")
    assert reader.read_reply() == make_invalidation("b:1")
    overlap = reader.try_execute("CLIENT", "TRACKING", "ON", "BCAST", "PREFIX", "a")
    assert "overlaps with an existing prefix 'a:'" in str(overlap)


def test_redirect_reaches_a_resp2_subscriber(node_or_proxy, writer, start_tracking):
    with node_or_proxy.connect() as subscriber:
        subscriber_id = subscriber.execute("CLIENT", "ID")
        subscriber.execute("SUBSCRIBE", "__redis__:invalidate")
        reader = start_tracking(node_or_proxy, "REDIRECT", subscriber_id)
        assert reader.execute("CLIENT", "GETREDIR") == subscriber_id
        reader.execute("MGET", "first", "second")
        writer.execute("SET", "first", 1)
        assert subscriber.read_reply() == ["message", "__redis__:invalidate", ["first"]]
        subscriber.execute("QUIT")
    writer.execute("SET", "second", 1)
    assert reader.read_reply() == ["tracking-redir-broken", subscriber_id]


def test_invalid_options_leave_tracking_off(writer):
    for options in (
        ["PREFIX", "a"],
        ["BCAST", "OPTIN"],
        ["OPTIN", "OPTOUT"],
        ["REDIRECT", 2**62],
        ["REDIRECT"],
        ["BCAST", "PREFIX", "ab", "PREFIX", "x", "PREFIX", "a"],
    ):
        assert get_error_code(writer.try_execute("CLIENT", "TRACKING", "ON", *options)) == "ERR"
    assert get_error_code(writer.try_execute("CLIENT", "CACHING", "YES")) == "ERR"
    assert get_error_code(writer.try_execute("CLIENT", "RELAY", "x")) == "ERR"
    expected_info = ["flags", ["off"], "redirect", -1, "prefixes", []]
    assert writer.execute("CLIENT", "TRACKINGINFO") == expected_info


def test_full_table_invalidates_its_oldest_keys(shard, start_tracking):
    primary = shard.wait_for_primary()
    reader = start_tracking(primary)
    reader.execute("MGET", "a", "b", "c", "a")
    primary.execute("CONFIG", "SET", "tracking-table-max-keys", 2)
    assert reader.read_reply() == make_invalidation("b")
    primary.execute("CONFIG", "SET", "max-tracking-memory", 1024)
    assert reader.execute("GET", "x" * 500) is None
    assert [reader.read_reply() for _ in "ca"] == [make_invalidation(key) for key in "ca"]
    with primary.connect() as client:
        refusal = client.try_execute("CLIENT", "TRACKING", "ON", "BCAST", "PREFIX", "x" * 500)
    assert get_error_code(refusal) == "OOM"


def test_node_releases_the_reads_of_a_proxy_client(start_cluster, start_proxy, start_tracking):
    cluster = start_cluster(1)
    primary, proxy = cluster.shards[0].wait_for_primary(), start_proxy(cluster)
    readers = [start_tracking(proxy) for _ in range(2)]
    for reader in readers:
        reader.execute("GET", "key")
    assert primary.get_info()["tracking_total_items"] == 2
    readers[0].execute("RESET")
    wait_until(lambda: primary.get_info()["tracking_total_items"] == 1, "one read is released")
    proxy.restart()
    wait_until(lambda: primary.get_info()["tracking_total_keys"] == 0, "the table is empty")


@pytest.mark.parametrize("route", ["primary", "replica", "proxy"])
def test_import_and_migration_invalidate(cluster, start_proxy, start_tracking, route):
    source, target = cluster.shards
    primary, slot = source.wait_for_primary(), source.get_slots()[0]
    key = make_key(slot, "map")
    source.wait_until_readable()
    server = {"primary": primary, "replica": source.get_replicas()[0]}.get(route)
    reader = start_tracking(server or start_proxy(cluster), readonly=True)
    assert reader.execute("GET", key) is None
    with primary.connect() as client:
        job = ImportSource(client, range(slot, slot + 1))
        job.apply_strings({key: "imported"})
        job.try_commit()
    assert reader.read_reply() == make_invalidation(key)
    assert reader.execute("GET", key) == "imported"
    migrate_slots(source, target, [slot])
    assert reader.read_reply() == make_invalidation(key)
