"""CLIENT REPLY, CLIENT PAUSE and the idle timeout, on a node and through a proxy."""

import pytest

from harness import get_error_code
from harness.waiters import wait_for_waiters
from harness.waiting import has_reply

pytestmark = pytest.mark.sanitize


def test_reply_modes_discard_exactly_their_replies(node_or_proxy):
    with node_or_proxy.connect() as client:
        client.execute("SET", "large", "x" * 500_000)
        client.send_commands(
            [
                ["CLIENT", "REPLY", "SKIP"],
                ["INCR", "count"],
                ["INCR", "count"],
                ["CLIENT", "REPLY", "OFF"],
                *[["GET", "large"], ["PING"], ["DBSIZE"], ["NOTHING"], ["BLPOP", "jobs", 0.01]],
                *[["MULTI"], ["INCR", "count"], ["EXEC"], ["CLIENT", "REPLY", "SKIP"]],
                ["INCR", "count"],
                ["CLIENT", "REPLY", "ON"],
                ["CLIENT", "REPLY", "SKIP"],
                ["DBSIZE"],
                ["GET", "count"],
                ["CLIENT", "REPLY", "OFF"],
                ["SUBSCRIBE", "news"],
                ["RESET"],
            ]
        )
        expected = [2, "OK", "4", ["subscribe", "news", 1], "RESET"]
        assert [client.read_reply() for _ in expected] == expected


def test_client_reply_also_discards_reset_and_a_refused_subscription(node_or_proxy):
    skip = ["CLIENT", "REPLY", "SKIP"]
    with node_or_proxy.connect() as client:
        client.send_commands([skip, ["RESET"], ["CLIENT", "REPLY", "OFF"]])
        client.send_commands([["MULTI"], ["SUBSCRIBE", "news"], ["DISCARD"], ["RESET"]])
        client.send_commands([["ECHO", "end"]])
        assert [client.read_reply(), client.read_reply()] == ["RESET", "end"]


def test_pause_holds_back_data_commands_until_it_ends(cluster, start_proxy, cleanup):
    proxy = start_proxy(cluster)
    operator = cleanup.enter_context(proxy.connect())
    primaries = [shard.wait_for_primary() for shard in cluster.shards]
    writer, reader = (cleanup.enter_context(proxy.connect()) for _ in range(2))
    direct = cleanup.enter_context(primaries[1].connect())

    operator.execute("CLIENT", "PAUSE", 10**13, "WRITE")
    writer.send_commands([["MULTI"], ["SET", "b", 1], ["EXEC"]])
    direct.send_commands([["EVAL", "return redis.call('SET', KEYS[1], 1)", 1, "a"]])
    assert [writer.read_reply(), writer.read_reply()] == ["OK", "QUEUED"]
    for primary in primaries:
        wait_for_waiters(primary, 1)
    assert reader.execute_transaction(["GET", "b"]) == [None]

    operator.execute("CLIENT", "PAUSE", 1, "ALL")
    reader.send_commands([["EXISTS", "absent{b}"]])
    wait_for_waiters(primaries[0], 2)
    assert not any(has_reply(client, 0) for client in (writer, direct, reader))

    operator.execute("CLIENT", "UNPAUSE")
    assert [client.read_reply() for client in (writer, direct, reader)] == [["OK"], "OK", 0]
    operator.execute("CLIENT", "PAUSE", 50)
    assert writer.execute("INCR", "b") == 2
    assert get_error_code(operator.try_execute("CLIENT", "PAUSE", 1, "READ")) == "ERR"


def test_timeout_closes_only_idle_clients(start_cluster, start_proxy, cleanup):
    cluster = start_cluster(1)
    primary = cluster.shards[0].wait_for_primary()
    servers = [primary, start_proxy(cluster, "--timeout", 2)]
    waiters, subscribers = (
        [cleanup.enter_context(server.connect()) for server in servers] for _ in range(2)
    )
    for waiter, subscriber in zip(waiters, subscribers, strict=True):
        waiter.send_commands([["BLPOP", "jobs", 0]])
        subscriber.execute("SUBSCRIBE", "news")
    idle_clients = [cleanup.enter_context(server.connect()) for server in servers]

    primary.execute("CONFIG", "SET", "timeout", 1)

    for client in idle_clients:
        with pytest.raises(ConnectionError):
            client.read_reply()
    primary.execute("CONFIG", "SET", "timeout", 0)
    primary.execute("RPUSH", "jobs", "a", "a")
    primary.execute("PUBLISH", "news", "hello")
    assert [waiter.read_reply() for waiter in waiters] == [["jobs", "a"]] * 2
    assert [client.read_reply() for client in subscribers] == [["message", "news", "hello"]] * 2
