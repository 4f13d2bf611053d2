"""P4 and F3: replicas serve a growing committed prefix and refuse writes without disconnecting."""

import time

import pytest

from harness import (
    SLOT_COUNT,
    assert_shard_contents,
    get_error_code,
    has_reply,
    make_key,
    make_redirect,
    make_strings,
    wait_until,
    write_strings,
)
from harness.transfers import get_nonzero_gauges

pytestmark = pytest.mark.sanitize


def test_replica_serves_keyed_reads_only_after_readonly(shard):
    primary = shard.wait_for_primary()
    primary.execute("MSET", "seat", "sold", "cart", "paid")
    shard.wait_until_replicated()
    client = shard.get_replicas()[0].connect()
    redirect = make_redirect("seat", primary)

    assert client.try_execute("GET", "seat") == redirect
    assert client.execute_transaction(["GET", "seat"]) == redirect
    client.execute("READONLY")
    assert client.execute_transaction(
        ["GET", "seat"], ["DBSIZE"], ["ASSERT", "cart", "EQ", "paid"], ["RANDOMKEY", "MATCH", "c*"]
    ) == ["sold", 2, "OK", "cart"]
    client.execute("READWRITE")
    assert client.try_execute("GET", "seat") == redirect


def test_replica_refuses_every_write_command_and_keeps_the_connection_usable(shard):
    primary = shard.wait_for_primary()
    primary.execute("SET", "1", "1")
    shard.wait_until_replicated()
    client = shard.get_replicas()[0].connect(readonly=True)
    # "1" is valid as a key, a value, a duration and a key count.
    commands = [
        [name, *["1"] * (abs(arity) - 1)]
        for name, arity, flags, *_ in client.execute("COMMAND")
        if "write" in flags and name != "xreadgroup"
    ]
    commands += [
        ["xreadgroup", "GROUP", "group", "consumer", "STREAMS", "1", ">"],
        ["xgroup", "DESTROY", "1", "group"],
    ]
    assert {"set", "del", "getex", "hset", "msetex", "flushall"} <= {name for name, *_ in commands}

    for command in commands:
        refusal = client.try_execute(*command)
        if len(command) > 1:
            assert refusal == make_redirect("1", primary), command
        else:
            assert get_error_code(refusal) == "READONLY", command
        replies = client.execute_pipeline([["MULTI"], ["DBSIZE"], command, ["EXEC"], ["GET", "1"]])
        assert replies == ["OK", "QUEUED", "QUEUED", refusal, "1"], command

    assert_shard_contents(shard, {"1": "1"})


def test_replica_refuses_transfer_commands(cluster):
    client = cluster.shards[0].get_replicas()[0].connect(readonly=True)
    target_id = cluster.shards[1].wait_for_primary().get_id()

    for command in (
        ["IMPORT", "BEGIN", "job", "SLOTSRANGE", 0, 0],
        ["CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 0, 0, "NODE", target_id],
        ["CLUSTER", "SETSLOT", SLOT_COUNT - 1, "IMPORTING", target_id],
    ):
        assert get_error_code(client.try_execute(*command)) == "READONLY", command

    assert not any(map(get_nonzero_gauges, cluster.nodes))


def test_replica_does_not_show_an_entry_before_it_commits(start_cluster):
    cluster = start_cluster(fault_injection=True)
    [shard] = cluster.shards
    primary, replicas = shard.wait_for_primary(), shard.get_replicas()
    writer = primary.connect()
    cluster.network.cut_links(replicas, [primary])

    writer.send_commands([["SET", "seat", "sold"]])
    assert not has_reply(writer, timeout=0.3)

    assert [replica.execute("GET", "seat") for replica in replicas] == [None, None]
    cluster.network.heal_links()
    assert writer.read_reply() == "OK"


def test_lagging_replica_waits_for_a_renewal_instead_of_hiding_the_hold(start_cluster):
    cluster = start_cluster(fault_injection=True)
    [shard] = cluster.shards
    writer = shard.wait_for_primary().connect()
    replica = shard.get_replicas()[0]
    reader = replica.connect(readonly=True)
    writer.execute("SET", "hold", "cart", "PX", 1200)
    shard.wait_until_replicated()
    cluster.network.isolate_nodes(replica)
    writer.execute("SET", "hold", "renewed", "EX", 600)
    time.sleep(1.25)

    reader.send_commands([["GET", "hold"]])
    assert not has_reply(reader, timeout=0.1)
    cluster.network.heal_links()

    assert reader.read_reply() == "renewed"


def test_isolated_replica_lists_nothing_and_stops_serving_until_it_reconnects(start_cluster):
    cluster = start_cluster(fault_injection=True)
    [shard] = cluster.shards
    cluster.execute("SET", "seat", "held")
    shard.wait_until_replicated()
    replica = shard.get_replicas()[0]
    client = replica.connect(readonly=True)
    refusal_codes = ("MOVED", "CLUSTERDOWN")

    cluster.network.isolate_nodes(replica)
    assert get_error_code(client.try_execute("KEYS", "*")) in refusal_codes
    wait_until(
        lambda: get_error_code(client.try_execute("GET", "seat")) in refusal_codes,
        "the replica refuses reads",
    )

    cluster.network.heal_links()
    assert wait_until(lambda: client.execute("GET", "seat"), "the replica serves") == "held"


def test_connection_never_reads_backward_while_its_replica_installs_a_snapshot(start_cluster):
    [shard] = start_cluster(1, {"repl-backlog-size": "64kb", "snapshot-chunk-size": "16kb"}).shards
    writer = shard.wait_for_primary().connect()
    replica = shard.get_replicas()[0]
    reader = replica.connect(readonly=True)
    counters = [make_key(0, "counter"), make_key(SLOT_COUNT - 1, "counter")]
    increments = [["INCR", key] for key in counters]
    writer.execute_transaction(*increments)
    shard.wait_until_replicated()
    replica.pause()
    write_strings(writer, make_strings(10000, value_size=5000))
    replica.resume()
    observed_counts = [1]

    def has_replica_caught_up():
        writer.execute_transaction(*increments)
        first_count, second_count = map(int, reader.execute("MGET", *counters))
        assert first_count == second_count >= observed_counts[-1]
        observed_counts.append(first_count)
        return first_count > 20

    wait_until(has_replica_caught_up, "the replica has caught up", timeout=90)
