"""P6 and the replies of a shard whose primary is dead, deposed or without a quorum."""

import pytest

from harness import (
    assert_shard_contents,
    get_error_code,
    has_reply,
    make_key,
    make_redirect,
    make_strings,
    wait_until,
    write_strings,
)

pytestmark = pytest.mark.sanitize


def test_killed_primary_rejoins_as_a_replica_and_every_node_redirects_to_its_successor(cluster):
    shard = cluster.shards[0]
    key = make_key(0)
    old_primary = shard.wait_for_primary()
    old_primary.execute("SET", key, "1")

    old_primary.kill()
    assert cluster.execute("INCR", key) == 2
    new_primary = shard.wait_for_primary()
    old_primary.start()

    assert_shard_contents(shard, {key: "2"})
    clients = [node.connect() for node in cluster.nodes if node is not new_primary]
    expected = make_redirect(key, new_primary)
    wait_until(
        lambda: all(client.try_execute("GET", key) == expected for client in clients),
        "every node names the new primary",
    )


def test_uncommitted_write_is_invisible_to_other_connections(shard):
    primary = shard.wait_for_primary()
    writer, reader, asserter = (primary.connect() for _ in range(3))
    replicas = shard.get_replicas()
    for replica in replicas:
        replica.pause()

    writer.send_commands([["SET", "seat", "sold"]])
    assert not has_reply(writer, timeout=0.2)
    reader.send_commands([["GET", "seat"]])
    asserter.send_commands([["ASSERT", "seat", "ABSENT"]])
    assert not has_reply(reader, timeout=0.2)
    assert not has_reply(asserter, timeout=0)

    replicas[0].resume()
    assert writer.read_reply() == "OK"
    assert reader.read_reply() == "sold"
    assert get_error_code(asserter.read_reply()) == "ASSERTFAILED"


def test_paused_primary_serves_no_stale_read_after_it_resumes(start_cluster):
    cluster = start_cluster(fault_injection=True)
    old_primary = cluster.shards[0].wait_for_primary()
    client = old_primary.connect()
    client.execute("SET", "seat", "free")
    old_primary.pause()
    cluster.network.isolate_nodes(old_primary)
    cluster.execute("SET", "seat", "sold")

    client.send_commands([["GET", "seat"]])
    old_primary.resume()

    assert get_error_code(client.read_reply()) == "CLUSTERDOWN"
    assert client.execute("PING") == "PONG"


def test_primary_that_has_not_noticed_its_successor_serves_no_stale_read(start_cluster):
    cluster = start_cluster(fault_injection=True)
    [shard] = cluster.shards
    old_primary = shard.wait_for_primary()
    client = old_primary.connect()
    client.execute("SET", "seat", "free")
    cluster.network.isolate_nodes(old_primary)
    cluster.network.reset_links(old_primary)

    shard.wait_for_primary(excluded=old_primary).execute("SET", "seat", "sold")

    assert get_error_code(client.try_execute("GET", "seat")) == "CLUSTERDOWN"


def test_write_that_replicated_without_acknowledgement_is_answered_unknown(start_cluster):
    cluster = start_cluster(fault_injection=True)
    [shard] = cluster.shards
    primary = shard.wait_for_primary()
    client = primary.connect()
    cluster.network.cut_links(shard.get_replicas(), [primary])

    assert get_error_code(client.try_execute("INCR", "sold")) == "UNKNOWN"

    assert client.execute("PING") == "PONG"
    cluster.network.heal_links()
    assert_shard_contents(shard, {"sold": "1"})


def test_deposed_primary_rolls_back_its_unreplicated_writes(start_cluster):
    cluster = start_cluster(1, {"unknown-outcome-timeout-ms": 25000}, fault_injection=True)
    [shard] = cluster.shards
    old_primary = shard.wait_for_primary()
    client = old_primary.connect()
    client.execute("MSET", "seat", "free", "cart", "open")
    cluster.network.isolate_nodes(old_primary)
    client.send_commands([["SET", "seat", "sold"], ["DEL", "cart"], ["SET", "order", "paid"]])

    new_primary = shard.wait_for_primary(excluded=old_primary)
    new_primary.execute("SET", "visits", "1")
    cluster.network.heal_links()

    for key in ("seat", "cart", "order"):
        assert client.read_reply() == make_redirect(key, new_primary)
    assert_shard_contents(shard, {"seat": "free", "cart": "open", "visits": "1"})


def test_node_without_a_quorum_answers_clusterdown_and_applies_nothing(shard):
    primary = shard.wait_for_primary()
    survivor, other_replica = shard.get_replicas()
    other_replica.kill()
    primary.kill()
    client = survivor.connect()

    wait_until(
        lambda: get_error_code(client.try_execute("SET", "seat", "sold")) == "CLUSTERDOWN",
        "the survivor answers CLUSTERDOWN",
    )
    replies = client.execute_pipeline([["MULTI"], ["SET", "seat", "sold"], ["EXEC"], ["PING"]])

    assert [get_error_code(reply) or reply for reply in replies] == [
        "OK",
        "QUEUED",
        "CLUSTERDOWN",
        "PONG",
    ]
    other_replica.start()
    assert_shard_contents(shard, {})


def test_cluster_failover_promotes_the_replica_that_receives_it(shard):
    values = make_strings(100)
    write_strings(shard.wait_for_primary().connect(), values)
    replica = shard.get_replicas()[1]

    assert replica.execute("CLUSTER", "FAILOVER") == "OK"

    wait_until(lambda: shard.wait_for_primary() is replica, "the replica is the primary")
    assert_shard_contents(shard, values)


def test_counter_is_exact_after_repeated_failovers(start_cluster):
    cluster = start_cluster()
    [shard] = cluster.shards
    for expected_count in range(1, 7):
        assert cluster.execute("INCR", "sold") == expected_count
        primary = shard.wait_for_primary()
        if expected_count % 2 == 0:
            primary.kill()
        else:
            primary.terminate()
        primary.start()

    assert_shard_contents(shard, {"sold": "6"})


def test_wait_counts_the_replicas_that_hold_the_write(shard):
    client = shard.wait_for_primary().connect()
    client.execute("SET", "seat", "held")
    assert client.execute("WAIT", 2, 0) == 2

    shard.get_replicas()[0].pause()
    client.execute("SET", "seat", "sold")
    assert client.execute("WAIT", 2, 200) == 1
