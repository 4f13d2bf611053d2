"""Pub/sub and keyspace notifications between real processes."""

import contextlib
import time
from collections import Counter

import pytest

from harness import (
    Client,
    ReplyError,
    Shard,
    get_error_code,
    has_reply,
    make_key,
    make_strings,
    wait_until,
)
from harness.keys import execute_in_batches
from harness.operations import run_operation
from harness.subscribers import read_payloads, read_until_pong
from harness.transfers import ImportSource, migrate_slots

pytestmark = pytest.mark.sanitize

EXPIRY_CHANNEL = "__keyevent@0__:expired"
EXPIRY_SETTINGS = {"notify-keyspace-events": "Ex"}


@pytest.fixture
def subscribe(cleanup):
    def connect_subscriber(node, *command):
        subscriber = cleanup.enter_context(node.connect())
        subscriber.execute(*command)
        return subscriber

    return connect_subscriber


def test_pipelined_messages_from_each_node_reach_all_nodes_in_order(cluster, subscribe):
    subscribers = [subscribe(node, "SUBSCRIBE", "news") for node in cluster.nodes]
    payloads = [*map(str, range(1000)), "\0\r\n" * 1_000_000, "last"]
    for node in cluster.nodes:
        with node.connect() as client:
            execute_in_batches(client, [["PUBLISH", "news", payload] for payload in payloads])
        for subscriber in subscribers:
            assert read_payloads(subscriber, len(payloads)) == payloads


def test_message_right_after_a_subscription_on_another_node_arrives(cluster):
    with cluster.nodes[0].connect() as publisher, cluster.nodes[-1].connect() as subscriber:
        for index in range(200):
            subscriber.execute("SUBSCRIBE", f"lock:{index}")
            publisher.execute("PUBLISH", f"lock:{index}", "released")
            assert subscriber.read_reply() == ["message", f"lock:{index}", "released"]


def test_each_hold_is_announced_once_through_a_migration_and_a_crash(start_cluster, subscribe):
    source, target = start_cluster(2, EXPIRY_SETTINGS).shards
    subscribers = [
        subscribe(shard.get_replicas()[0], "SUBSCRIBE", EXPIRY_CHANNEL)
        for shard in (source, target)
    ]
    keys = list(make_strings(3000, range(200)))
    with source.wait_for_primary().connect() as client:
        execute_in_batches(
            client, [["SET", key, "cart", "PX", 1 + index // 2] for index, key in enumerate(keys)]
        )
    migrate_slots(source, target, range(100))
    source.wait_for_primary().kill()
    announced_keys = []

    def has_all_events():
        announced_keys.extend(
            event[-1] for subscriber in subscribers for event in read_until_pong(subscriber)
        )
        return len(announced_keys) >= len(keys)

    wait_until(has_all_events, "every hold is announced")
    assert Counter(announced_keys) == Counter(keys)


def test_key_that_expires_while_staged_is_never_announced(start_cluster, subscribe):
    primary = start_cluster(1, {"notify-keyspace-events": "EAn"}).shards[0].wait_for_primary()
    subscriber = subscribe(primary, "PSUBSCRIBE", "*")
    with primary.connect() as client:
        source = ImportSource(client, range(16384))
        source.try_apply("SET", "stale", "cart", "PX", 1)
        source.try_apply("SET", "live", "cart", "EX", 600)
        time.sleep(0.1)
        assert not get_error_code(source.try_commit())
        wait_until(lambda: client.get_info("stats")["expired_keys"] == 1, "the key is reclaimed")
        client.execute("PEXPIRE", "live", 1)
    events = [subscriber.read_reply()[2:] for _ in range(2)]
    assert events == [["__keyevent@0__:expire", "live"], [EXPIRY_CHANNEL, "live"]]


def test_setting_applies_to_the_writes_pipelined_behind_it(shard, subscribe):
    subscriber = subscribe(shard.wait_for_primary(), "SUBSCRIBE", "__keyspace@0__:key")
    with shard.wait_for_primary().connect() as client:
        client.execute_pipeline(
            [["CONFIG", "SET", "notify-keyspace-events", "K$"], ["SET", "key", 1]]
        )
    assert read_until_pong(subscriber) == [["message", "__keyspace@0__:key", "set"]]


def test_proxy_subscriber_gets_each_expiry_once_through_a_migration_and_a_crash(
    cluster, start_proxy, subscribe
):
    proxy = start_proxy(cluster)
    subscriber = subscribe(proxy, "SUBSCRIBE", EXPIRY_CHANNEL)
    keys = list(make_strings(3000))
    with proxy.connect() as client:
        client.execute("CONFIG", "SET", "notify-keyspace-events", "Ex")
        execute_in_batches(
            client, [["SET", key, "cart", "PX", 1 + index // 2] for index, key in enumerate(keys)]
        )
    migrate_slots(*cluster.shards, range(1000))
    cluster.shards[1].wait_for_primary().kill()
    assert Counter(read_payloads(subscriber, len(keys))) == Counter(keys)
    assert read_until_pong(subscriber) == []


@pytest.mark.parametrize("server_name", ["primary", "replica", "proxy"])
def test_mass_expiry_slows_down_for_a_subscriber(
    start_cluster, start_proxy, subscribe, server_name
):
    cluster = start_cluster(1, EXPIRY_SETTINGS | {"max-subscriber-output": "8mb"})
    primary = cluster.shards[0].wait_for_primary()
    nodes = {"primary": primary, "replica": cluster.shards[0].get_replicas()[0]}
    server = nodes.get(server_name) or start_proxy(cluster, "--max-subscriber-output", "8mb")
    subscriber = subscribe(server, "SUBSCRIBE", EXPIRY_CHANNEL)
    # One command, so that the subscriber reads from the first expiry on, however slow the write is.
    pairs = [word for index in range(250_000) for word in (f"{index:044}", "1")]
    primary.execute("MSETEX", 250_000, *pairs, "PX", 500)
    assert len(set(read_payloads(subscriber, 250_000))) == 250_000


def test_misses_of_each_member_reach_every_member(start_cluster, subscribe):
    shard = start_cluster(1, {"notify-keyspace-events": "Em"}).shards[0]
    subscribers = [subscribe(node, "SUBSCRIBE", "__keyevent@0__:keymiss") for node in shard.nodes]
    for node in shard.nodes:
        node.execute("GET", node.port)
    for subscriber in subscribers:
        assert sorted(read_payloads(subscriber, 3)) == sorted(
            str(node.port) for node in shard.nodes
        )


def test_subscribers_that_do_not_read_are_closed_and_a_reading_one_stays(start_cluster, subscribe):
    primary = (
        start_cluster(1, {"max-output-memory": "16mb", "max-subscriber-output": "2mb"})
        .shards[0]
        .wait_for_primary()
    )
    reader, *_ = (subscribe(primary, "SUBSCRIBE", "news") for _ in range(20))
    with primary.connect() as client:
        for _ in range(600):
            client.execute("PUBLISH", "news", "x" * 50_000)
            assert read_payloads(reader, 1) == ["x" * 50_000]
            assert client.get_info("memory")["mem_clients_normal"] < 18 * 2**20
        assert client.execute("PUBSUB", "NUMSUB", "news") == ["news", 1]
        assert " flags=P db=0 sub=1 " in client.execute("CLIENT", "LIST", "TYPE", "pubsub")


def test_only_members_keep_subscribers_through_a_replacement(start_cluster, subscribe):
    cluster = start_cluster(1)
    old_node = cluster.shards[0].get_replicas()[0]
    [new_node] = cluster.start_spare_nodes(1)
    old_subscriber = subscribe(old_node, "SUBSCRIBE", "news")
    with pytest.raises(ReplyError, match="not a member of a shard"):
        new_node.execute("SUBSCRIBE", "news")
    run_operation(cluster, "replace-node", "--old", old_node.address, "--new", new_node.address)
    with pytest.raises(ConnectionError):
        old_subscriber.read_reply()
    new_subscriber = subscribe(new_node, "SUBSCRIBE", "news")
    cluster.shards[0].wait_for_primary().execute("PUBLISH", "news", "a")
    assert read_payloads(new_subscriber, 1) == ["a"]


def test_subscribers_of_a_removed_shard_are_disconnected(cluster, subscribe):
    node = cluster.shards[1].get_replicas()[0]
    subscriber = subscribe(node, "SUBSCRIBE", "news")
    run_operation(cluster, "remove-shard", "--shard", node.address)
    with pytest.raises(ConnectionError):
        subscriber.read_reply()


def test_subscribing_needs_the_read_permission_and_publishing_the_write_permission(
    start_cluster, tmp_path
):
    expected_codes = {
        "application": [None] * 4,
        "read-only": ["NOPERM", "NOPERM", "ERR", None],
        "monitor": ["NOPERM"] * 4,
    }
    (tmp_path / "users").write_text(
        "".join(f"{role} = {role} secret-{role}\n" for role in expected_codes)
    )
    cluster = start_cluster(1, {"users-file": tmp_path / "users"}, password="admin")
    commands = [
        ["PUBLISH", "a", 1],
        ["SPUBLISH", "a", 1],
        ["EVAL", "redis.call('PUBLISH', 'a', 1)", 0],
        ["PSUBSCRIBE", "*"],
    ]
    for role, codes in expected_codes.items():
        with Client(cluster.shards[0].wait_for_primary().address) as client:
            client.execute("AUTH", role, f"secret-{role}")
            assert list(map(get_error_code, client.execute_pipeline(commands))) == codes


def subscribe_to_unindexed_patterns(subscriber: Client) -> None:
    """Subscribes to patterns without a literal, all of which each message must evaluate."""
    patterns = [f"*[#{index}][#]" for index in range(20_000)]
    subscriber.execute("PSUBSCRIBE", *patterns)
    for _ in patterns[1:]:
        subscriber.read_reply()


def test_writes_commit_while_the_events_of_an_entry_are_matched(start_cluster, subscribe):
    cluster = start_cluster(1, {"notify-keyspace-events": "K$"})
    subscribers = [subscribe(node, "SUBSCRIBE", "__keyspace@0__:last") for node in cluster.nodes]
    pattern_subscribers = [subscribe(node, "PING") for node in cluster.nodes]
    for subscriber in pattern_subscribers:
        subscribe_to_unindexed_patterns(subscriber)
    with cluster.shards[0].wait_for_primary().connect() as client:
        assert client.execute("MSET", *range(100_000)) == "OK"
        assert client.execute("SET", "last", 1) == "OK"
    for subscriber, pattern_subscriber in zip(subscribers, pattern_subscribers, strict=True):
        assert not read_until_pong(subscriber)
        pattern_subscriber.close()
        assert read_payloads(subscriber, 1) == ["set"]


def test_overflow_of_forwarded_messages_closes_only_pattern_subscribers(start_cluster, subscribe):
    sender, receiver = (shard.wait_for_primary() for shard in start_cluster(2).shards)
    subscriber = subscribe(receiver, "SUBSCRIBE", "news")
    pattern_subscriber = subscribe(receiver, "PING")
    subscribe_to_unindexed_patterns(pattern_subscriber)
    payloads = list(map(str, range(50_000)))
    with sender.connect() as client, receiver.connect() as observer:
        execute_in_batches(client, [["PUBLISH", "news", payload] for payload in payloads])

        def publish_and_check_patterns() -> bool:
            client.execute("PUBLISH", "other", "x" * 2**21)
            return observer.execute("PUBSUB", "NUMPAT") == 0

        wait_until(publish_and_check_patterns, "the pattern subscriber is closed")
    assert read_payloads(subscriber, len(payloads)) == payloads


def test_publish_is_refused_if_matching_its_channel_would_block(
    start_cluster, start_proxy, subscribe
):
    cluster = start_cluster(1)
    for server in start_proxy(cluster), cluster.shards[0].wait_for_primary():
        subscribe_to_unindexed_patterns(subscribe(server, "PING"))
        with server.connect() as client:
            # The primary's counts of a proxy's patterns lag after one of its responses was late.
            wait_until(
                lambda: client.execute("PUBSUB", "NUMPAT") == 20_000, "all patterns are counted"
            )
            with pytest.raises(ReplyError, match="channel_bytes=5000"):
                client.execute("PUBLISH", "x" * 5000, "message")


def test_node_serves_while_one_long_channel_is_matched(start_cluster, subscribe):
    primary = start_cluster(1, {"notify-keyspace-events": "K$"}).shards[0].wait_for_primary()
    pattern_subscriber = subscribe(primary, "PING")
    subscribe_to_unindexed_patterns(pattern_subscriber)
    subscriber = subscribe(primary, "PSUBSCRIBE", "*[x]")
    later_subscriber = subscribe(primary, "SUBSCRIBE", "__keyspace@0__:x")
    keys = ["x" * 65_000, "x"]
    for key in keys:
        assert primary.execute("SET", key, 1) == "OK"
    assert not read_until_pong(later_subscriber)
    pattern_subscriber.close()
    channels = [subscriber.read_reply()[2] for _ in keys]
    assert channels == [f"__keyspace@0__:{key}" for key in keys]


@pytest.mark.parametrize("delay_seconds", [0, 61])
def test_messages_of_a_proxy_connection_keep_their_order_across_a_migration(
    start_cluster, start_proxy, subscribe, delay_seconds
):
    cluster = start_cluster(2, fault_injection=True)
    source, target = cluster.shards
    replica = source.get_replicas()[0]
    subscriber = subscribe(replica, "SUBSCRIBE", "orders")
    script = "redis.call('SET', KEYS[1], ARGV[1]) redis.call('PUBLISH', 'orders', ARGV[1])"
    with start_proxy(cluster).connect() as client:
        cluster.network.cut_links([source.wait_for_primary()], [replica])
        client.execute("EVAL", script, 1, make_key(0, "order"), "held")
        migrate_slots(source, target, range(1))
        time.sleep(delay_seconds)
        client.execute("EVAL", script, 1, make_key(0, "order"), "sold")
    has_reply(subscriber, timeout=5)
    cluster.network.heal_links()
    assert read_payloads(subscriber, 2) == ["held", "sold"]


@pytest.mark.parametrize("later_migration_count", [32, 33])
def test_messages_of_a_slot_keep_their_order_on_a_node_that_misses_many_migrations(
    start_cluster, subscribe, later_migration_count
):
    cluster = start_cluster(2, host_count=0, fault_injection=True)
    source, target = cluster.shards
    replica = source.get_replicas()[0]
    subscriber = subscribe(replica, "SUBSCRIBE", "orders")
    command = ["EVAL", "redis.call('PUBLISH', 'orders', ARGV[1])", 1, make_key(0, "order")]
    cluster.network.cut_links([node for node in source.nodes if node is not replica], [replica])
    replica.pause()
    # This answers the replica's pending request for the target's messages.
    target.wait_for_primary().execute("PUBLISH", "orders", "opened")
    source.wait_for_primary().execute(*command, "held")
    migrate_slots(source, target, range(1))
    target.wait_for_primary().execute(*command, "sold")
    for slot in range(1, later_migration_count + 1):
        migrate_slots(source, target, range(slot, slot + 1))

    replica.resume()
    payloads = read_payloads(subscriber, 1)
    has_reply(subscriber, timeout=5)
    cluster.network.heal_links()

    assert payloads + read_payloads(subscriber, 2) == ["opened", "held", "sold"]


def test_each_proxy_counts_the_subscribers_and_keys_of_the_cluster(
    start_cluster, start_proxy, subscribe
):
    cluster = start_cluster(2)
    proxies = [start_proxy(cluster) for _ in range(3)]
    for proxy in proxies:
        subscribe(proxy, "SUBSCRIBE", "requests")
    with proxies[0].connect() as client:
        client.execute("SET", make_key(0, "seat"), "held")
        client.execute("SET", make_key(16383, "seat"), "held")
    for proxy in proxies:
        with proxy.connect() as client:
            assert client.execute("PUBSUB", "NUMSUB", "requests") == ["requests", 3]
            assert client.execute("PUBLISH", "requests", "list") == 3
            assert client.get_info("keyspace")["db0"].startswith("keys=2,")


def test_subscription_after_a_pause_of_its_proxy_is_counted(start_cluster, start_proxy, subscribe):
    proxy = start_proxy(start_cluster(1))
    subscribe(proxy, "SUBSCRIBE", "orders")
    proxy.pause()
    time.sleep(1.5)  # It exceeds the timeout of a feed request.
    proxy.resume()
    subscribe(proxy, "SUBSCRIBE", "requests")
    with proxy.connect() as client:
        assert client.execute("PUBLISH", "requests", "list") == 1


def test_message_of_an_assembled_command_name_follows_a_write_on_another_shard(
    start_cluster, start_proxy, subscribe
):
    cluster = start_cluster(2, fault_injection=True)
    stalled_shard, other_shard = cluster.shards
    subscriber = subscribe(other_shard.wait_for_primary(), "SUBSCRIBE", "orders")
    script = "redis.call('PUB' .. 'LISH', 'orders', 'sold')"
    with start_proxy(cluster).connect() as client:
        client.execute("DBSIZE")
        cluster.network.cut_links([stalled_shard.wait_for_primary()], stalled_shard.get_replicas())
        client.send_commands(
            [["SET", make_key(0, "seat"), "sold"], ["EVAL", script, 1, make_key(16383, "order")]]
        )
        assert not has_reply(subscriber, timeout=0.3) or has_reply(client, timeout=0.1)


def test_proxy_subscriber_learns_of_the_lost_messages_of_a_removed_shard(
    start_cluster, start_proxy, subscribe
):
    cluster = start_cluster(2)
    removed_shard, kept_shard = cluster.shards
    proxy = start_proxy(cluster)
    subscriber = subscribe(proxy, "SUBSCRIBE", "orders")
    script = "for i = 1, 100 do redis.call('PUBLISH', 'orders', ARGV[1]) end"
    proxy.pause()
    removed_shard.wait_for_primary().execute("EVAL", script, 0, "x" * 10_000)
    run_operation(cluster, "remove-shard", "--shard", removed_shard.nodes[0].address)
    for node in removed_shard.nodes:
        node.terminate()
    proxy.resume()
    with contextlib.suppress(ConnectionError):
        kept_shard.wait_for_primary().execute("EVAL", "redis.call('PUBLISH', 'orders', 'end')", 0)
        payloads = list(iter(lambda: subscriber.read_reply()[-1], "end"))
        assert len(payloads) == 100


def test_subscribers_get_the_messages_of_an_added_shard(start_cluster, start_proxy, subscribe):
    cluster = start_cluster(1)
    servers = [start_proxy(cluster), *cluster.nodes]
    subscribers = [subscribe(server, "SUBSCRIBE", "orders") for server in servers]
    new_shard = Shard(cluster.start_spare_nodes(3))
    run_operation(cluster, "add-shard", *(node.address for node in new_shard.nodes))
    new_shard.wait_for_primary().execute("PUBLISH", "orders", "sold")
    for subscriber in subscribers:
        assert read_payloads(subscriber, 1) == ["sold"]


def test_subscriber_gets_the_messages_of_shards_that_witness_each_other(
    start_cluster, start_proxy, subscribe
):
    cluster = start_cluster(1)
    proxy = start_proxy(cluster)
    subscriber = subscribe(proxy, "SUBSCRIBE", "orders")
    new_shards = [Shard(cluster.start_spare_nodes(3)) for _ in range(4)]
    proxy.pause()
    for shard in new_shards:
        run_operation(cluster, "add-shard", *(node.address for node in shard.nodes))
        shard.wait_for_primary().execute("PUBLISH", "orders", "sold")
    proxy.resume()
    assert read_payloads(subscriber, len(new_shards)) == ["sold"] * len(new_shards)


def test_proxy_subscriber_outlasts_the_removal_of_a_shard(start_cluster, start_proxy, subscribe):
    cluster = start_cluster(2)
    removed_shard, kept_shard = cluster.shards
    subscriber = subscribe(start_proxy(cluster), "SUBSCRIBE", "orders")
    command = ["EVAL", "redis.call('PUBLISH', 'orders', ARGV[1])", 1, make_key(0, "order")]
    removed_shard.wait_for_primary().execute(*command, "held")
    run_operation(cluster, "remove-shard", "--shard", removed_shard.nodes[0].address)
    for node in removed_shard.nodes:
        node.terminate()
    kept_shard.wait_for_primary().execute(*command, "sold")
    assert read_payloads(subscriber, 2) == ["held", "sold"]
    assert read_until_pong(subscriber) == []


@pytest.mark.parametrize("is_removed", [False, True])
@pytest.mark.parametrize("server_kind", ["proxy", "node"])
def test_shard_that_is_added_during_a_pause_causes_no_gap(
    start_cluster, start_proxy, subscribe, server_kind, is_removed
):
    cluster = start_cluster(3)
    source, target, other_shard = cluster.shards
    server = start_proxy(cluster) if server_kind == "proxy" else other_shard.get_replicas()[0]
    subscriber = subscribe(server, "SUBSCRIBE", "orders")
    command = ["EVAL", "redis.call('PUBLISH', 'orders', ARGV[1])", 1, make_key(0, "order")]
    server.pause()
    new_shard = Shard(cluster.start_spare_nodes(3))
    run_operation(cluster, "add-shard", *(node.address for node in new_shard.nodes))
    migrate_slots(source, new_shard, [0])
    cluster.execute(*command, "held")
    migrate_slots(new_shard, target, [0])
    cluster.execute(*command, "sold")
    if is_removed:
        run_operation(cluster, "remove-shard", new_shard.nodes[0].address)
    server.resume()
    # The server can still read a removed shard if it receives the shard's record first.
    with contextlib.suppress(ConnectionError):
        assert read_payloads(subscriber, 1) == ["held"]
        assert read_payloads(subscriber, 1) == ["sold"]
