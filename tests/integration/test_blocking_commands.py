"""Blocking commands on a node and through a proxy."""

import socket

import pytest

from harness import ReplyError, compute_slot, get_error_code
from harness.assertions import make_redirect
from harness.transfers import ImportSource, migrate_slots
from harness.waiters import wait_for_waiters

pytestmark = pytest.mark.sanitize


def test_waiters_are_served_in_order_and_their_later_requests_follow(node_or_proxy, start_waiter):
    waiters = [
        start_waiter(node_or_proxy, ["BLPOP", "other", "jobs", 0], ["RPUSH", "done", index])
        for index in range(4)
    ]
    with node_or_proxy.connect() as client:
        assert client.execute("EXISTS", "done") == 0
        assert client.execute("CLIENT", "LIST").count(" flags=b ") == 4
        client.execute("RPUSH", "jobs", "a", "b", "c")

        assert [waiter.read_reply() for waiter in waiters[:3]] == [["jobs", job] for job in "abc"]
        assert sorted(waiter.read_reply() for waiter in waiters[:3]) == [1, 2, 3]
        assert client.execute("EXISTS", "jobs") == 0
    wait_for_waiters(node_or_proxy, 1)


def test_waiter_runs_first_after_a_push_that_fills_the_commit_window(shard, start_waiter):
    primary = shard.wait_for_primary()
    job = "x" * 4_000_000
    waiter = start_waiter(primary, ["BLMOVE", "jobs", "taken", "LEFT", "LEFT", 0])
    with primary.connect() as client:
        client.execute("RPUSH", "source", job)
        filling_write = ["SET", "padding", job]
        push = ["LMOVE", "source", "jobs", "LEFT", "LEFT"]
        replies = client.execute_pipeline(
            [["MULTI"], filling_write, filling_write, push, ["EXEC"], ["LLEN", "jobs"]]
        )

    assert replies[-1] == 0
    assert waiter.read_reply() == job


def test_each_way_of_creating_a_key_wakes_a_waiter(node_or_proxy, start_waiter):
    with node_or_proxy.connect() as client:
        client.execute("RPUSH", "template", "x")
        client.execute("ZADD", "scores", 1, "x")
        payload = client.execute("DUMP", "template")
        for commands in (
            [["COPY", "template", "key"]],
            [["SORT", "template", "ALPHA", "STORE", "key"]],
            [["RESTORE", "key", 0, payload]],
            [["RPUSH", "source", "x"], ["RENAME", "source", "key"]],
            [["RPUSH", "source", *["x"] * 5000], ["RENAME", "source", "key"]],
            [["RPUSH", "source", "x"], ["LMOVE", "source", "key", "LEFT", "LEFT"]],
            [["EVAL", "redis.call('RPUSH', KEYS[1], 'x')", 1, "key"]],
            [["MULTI"], ["RPUSH", "key", "y"], ["LPUSH", "key", "x"], ["EXEC"]],
            [["SET", "key", "text"], ["COPY", "template", "key", "REPLACE"]],
        ):
            waiter = start_waiter(node_or_proxy, ["BLPOP", "key", 0])
            client.execute_pipeline(commands)
            assert waiter.read_reply() == ["key", "x"], commands
            client.execute("DEL", "key")
        for command in (
            ["ZUNIONSTORE", "key", 1, "scores"],
            ["ZRANGESTORE", "key", "scores", 0, 0],
        ):
            waiter = start_waiter(node_or_proxy, ["BZPOPMIN", "key", 0])
            client.execute(*command)
            assert waiter.read_reply() == ["key", "x", "1"], command


def test_rolled_back_push_and_another_type_wake_nobody(node_or_proxy, start_waiter):
    waiter = start_waiter(node_or_proxy, ["BLPOP", "jobs", 0])
    with node_or_proxy.connect() as client:
        reply = client.execute_transaction(["RPUSH", "jobs", "a"], ["ASSERT", "none", "EXISTS"])
        assert get_error_code(reply) == "EXECABORT"
        client.execute_transaction(["RPUSH", "jobs", "b"], ["DEL", "jobs"])
        client.execute_pipeline([["ZADD", "jobs", 1, "c"], ["DEL", "jobs"], ["RPUSH", "jobs", "d"]])

    assert waiter.read_reply() == ["jobs", "d"]


def test_moved_item_wakes_the_next_waiter(node_or_proxy, start_waiter):
    mover = start_waiter(node_or_proxy, ["BLMOVE", "first", "second", "LEFT", "RIGHT", 0])
    consumer = start_waiter(node_or_proxy, ["BLMPOP", 0, 1, "second", "LEFT", "COUNT", 5])
    with node_or_proxy.connect() as client:
        client.execute("RPUSH", "first", "a")

    assert (mover.read_reply(), consumer.read_reply()) == ("a", ["second", ["a"]])


def test_repeated_stream_is_awaited_from_each_of_its_ids(node_or_proxy, start_waiter):
    waiter = start_waiter(node_or_proxy, ["XREAD", "BLOCK", 0, "STREAMS", "log", "log", 5, 0])
    with node_or_proxy.connect() as client:
        client.execute("XADD", "log", "1-1", "seat", "A12")

    assert waiter.read_reply() == [["log", [["1-1", ["seat", "A12"]]]]]


def test_timeout_and_transactions_return_null_and_keep_the_watch(node_or_proxy):
    with node_or_proxy.connect() as client:
        client.execute("WATCH", "seat")
        assert client.execute("BRPOPLPUSH", "jobs", "active", 0.02) is None
        assert (
            client.execute_transaction(["BLPOP", "jobs", 0], ["BZPOPMAX", "jobs", 0]) == [None] * 2
        )
        assert client.execute("EVAL", "return redis.call('BRPOP', KEYS[1], 0)", 1, "jobs") is None
    wait_for_waiters(node_or_proxy, 0)


def test_client_unblock_ends_a_wait(node_or_proxy, cleanup):
    waiter, client = (cleanup.enter_context(node_or_proxy.connect()) for _ in range(2))
    waiter_id = waiter.execute("CLIENT", "ID")
    error = ReplyError("UNBLOCKED client unblocked via CLIENT UNBLOCK")
    for options, expected in ([], None), (["TIMEOUT"], None), (["ERROR"], error):
        assert client.execute("CLIENT", "UNBLOCK", waiter_id) == 0
        waiter.send_commands([["BLPOP", "jobs", 0]])
        wait_for_waiters(node_or_proxy, 1)
        unblock = ["CLIENT", "UNBLOCK", waiter_id, *options]
        assert client.execute_pipeline([unblock, ["RPUSH", "jobs", "a"]]) == [1, 1]
        assert waiter.read_reply() == expected
        assert client.execute("LPOP", "jobs") == "a"


def test_disconnected_waiter_takes_nothing(node_or_proxy, start_waiter):
    closed, half_closed, survivor = (
        start_waiter(node_or_proxy, ["BLPOP", "jobs", 0]) for _ in range(3)
    )
    closed.close()
    half_closed.socket.shutdown(socket.SHUT_WR)
    wait_for_waiters(node_or_proxy, 1)

    with node_or_proxy.connect() as client:
        client.execute("RPUSH", "jobs", "a", "b")
        assert survivor.read_reply() == ["jobs", "a"]
        assert client.execute("LRANGE", "jobs", 0, -1) == ["b"]


def test_pop_behind_a_waiting_request_takes_nothing_after_a_half_close(node_or_proxy):
    with node_or_proxy.connect() as client, node_or_proxy.connect() as waiter:
        client.execute("RPUSH", "jobs", "a")
        transaction = [["MULTI"], ["BLPOP", "other", 0], ["EXEC"]]
        waiter.send_commands([["WAIT", 3, 1000], *transaction, ["BLPOP", "jobs", 0]])
        waiter.socket.shutdown(socket.SHUT_WR)

        assert isinstance(waiter.read_reply(), int)
        assert [waiter.read_reply() for _ in transaction] == ["OK", "QUEUED", [None]]
        with pytest.raises(ConnectionError):
            waiter.read_reply()
        assert client.execute("LLEN", "jobs") == 1


@pytest.mark.parametrize("pipeline_bytes", [3_000_000, 12_000_000])
def test_close_behind_a_long_pipeline_ends_the_wait(node_or_proxy, start_waiter, pipeline_bytes):
    waiter = start_waiter(node_or_proxy, ["BLPOP", "jobs", 0])
    waiter.send_commands([["SET", "padding", "x" * 100_000]] * (pipeline_bytes // 100_000))
    waiter.close()

    wait_for_waiters(node_or_proxy, 0)
    with node_or_proxy.connect() as client:
        assert client.execute_pipeline([["RPUSH", "jobs", "a"], ["LLEN", "jobs"]]) == [1, 1]


def test_blocked_subscriber_gets_its_messages(node_or_proxy):
    with node_or_proxy.connect() as subscriber, node_or_proxy.connect() as client:
        subscriber.execute_pipeline([["HELLO", 3], ["SUBSCRIBE", "news"]])
        subscriber.send_commands([["BZPOPMIN", "scores", 0]])
        wait_for_waiters(node_or_proxy, 1)
        client.execute("PUBLISH", "news", "hello")
        assert subscriber.read_reply() == ["message", "news", "hello"]
        client.execute("ZADD", "scores", 1.5, "a")
        assert subscriber.read_reply() == ["scores", "a", 1.5]


def test_import_commit_wakes_a_waiter(shard, start_waiter, cleanup):
    primary = shard.wait_for_primary()
    waiter = start_waiter(primary, ["BLPOP", "jobs", 0])
    source = ImportSource(cleanup.enter_context(primary.connect()), range(16384))
    source.try_apply("RPUSH", "jobs", "a")
    wait_for_waiters(primary, 1)

    source.try_commit()

    assert waiter.read_reply() == ["jobs", "a"]


def test_deferred_waiter_precedes_other_deferred_writes(shard, start_waiter, cleanup):
    primary = shard.wait_for_primary()
    waiter = start_waiter(primary, ["BLPOP", "jobs", 0])
    primary.execute("CLIENT", "PAUSE", 300_000, "WRITE")
    newcomer = start_waiter(primary, ["LPOP", "jobs"])
    source = ImportSource(cleanup.enter_context(primary.connect()), range(16384))
    source.try_apply("RPUSH", "jobs", "a")
    source.try_commit()

    primary.execute("CLIENT", "UNPAUSE")

    assert newcomer.read_reply() is None
    assert waiter.read_reply() == ["jobs", "a"]


def test_migration_and_failover_redirect_only_direct_waiters(cluster, start_proxy, start_waiter):
    slot = compute_slot("jobs")
    target, source = sorted(cluster.shards, key=lambda shard: slot in shard.get_slots())
    proxy = start_proxy(cluster)
    proxied = start_waiter(proxy, ["BLPOP", "jobs", 0])
    direct = start_waiter(source.wait_for_primary(), ["BLPOP", "jobs", 0])

    migrate_slots(source, target, [slot])
    primary = target.wait_for_primary()
    assert direct.read_reply() == make_redirect("jobs", primary)
    wait_for_waiters(primary, 1)

    direct = start_waiter(primary, ["BLPOP", "jobs", 0])
    successor = target.get_replicas()[0]
    successor.execute("CLUSTER", "FAILOVER")
    assert direct.read_reply() == make_redirect("jobs", successor)
    wait_for_waiters(successor, 1)
    # Until the proxy hears that the request has blocked, a failure leaves its outcome unknown.
    # This reply follows that notice on the same link.
    with proxy.connect() as client:
        assert client.execute("SET", "{jobs}:marker", 1) == "OK"

    successor.kill()
    wait_for_waiters(target.wait_for_primary(excluded=successor), 1)
    cluster.execute("RPUSH", "jobs", "a")
    assert proxied.read_reply() == ["jobs", "a"]
