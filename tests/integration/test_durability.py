"""P1 and P7: a write is acknowledged only once two nodes hold it, and then it survives."""

import pytest

from harness import (
    assert_shard_contents,
    get_error_code,
    has_reply,
    make_strings,
    wait_until,
    write_strings,
)


def test_write_is_not_acknowledged_until_a_replica_holds_it(shard):
    client = shard.wait_for_primary().connect()
    replicas = shard.get_replicas()
    for replica in replicas:
        replica.pause()

    client.send_commands([["SET", "seat", "sold"]])
    assert not has_reply(client, timeout=0.4)

    replicas[1].resume()
    assert client.read_reply() == "OK"


def test_write_is_not_acknowledged_until_two_nodes_have_synced_it(start_cluster):
    [shard] = start_cluster(fault_injection=True).shards
    client = shard.wait_for_primary().connect()
    replicas = shard.get_replicas()
    for replica in replicas:
        replica.set_disk_fault("sync_stalled")

    client.send_commands([["SET", "seat", "sold"]])
    was_acknowledged = has_reply(client, timeout=0.4)
    for replica in replicas:
        replica.clear_disk_fault("sync_stalled")

    assert not was_acknowledged
    assert client.read_reply() == "OK"


def test_write_is_not_acknowledged_until_the_primary_has_synced_it(start_cluster):
    primary = start_cluster(fault_injection=True).shards[0].wait_for_primary()
    client = primary.connect()
    primary.set_disk_fault("sync_stalled")

    client.send_commands([["SET", "seat", "sold"]])
    was_acknowledged = has_reply(client, timeout=0.4)
    primary.clear_disk_fault("sync_stalled")

    assert not was_acknowledged
    assert client.read_reply() == "OK"


def test_replicated_durability_acknowledges_without_a_sync(start_cluster):
    cluster = start_cluster(1, {"durability": "replicated"}, fault_injection=True)
    cluster.execute("SET", "seat", "held")
    for node in cluster.nodes:
        node.set_disk_fault("sync_stalled")

    assert cluster.execute("SET", "seat", "sold") == "OK"

    for node in cluster.nodes:
        node.clear_disk_fault("sync_stalled")


@pytest.mark.sanitize
@pytest.mark.parametrize("durability", ["fsync", "replicated"])
@pytest.mark.parametrize("crashed_role", ["primary", "replica"])
def test_acknowledged_writes_survive_the_crash_of_either_holder(
    start_cluster, durability, crashed_role
):
    cluster = start_cluster(1, {"durability": durability}, fault_injection=True)
    [shard] = cluster.shards
    primary = shard.wait_for_primary()
    current_replica, lagging_replica = shard.get_replicas()
    values = make_strings(2000)
    cluster.network.isolate_nodes(lagging_replica)
    write_strings(primary.connect(), values)

    (primary if crashed_role == "primary" else current_replica).kill()
    cluster.network.heal_links()

    assert_shard_contents(shard, values)


@pytest.mark.sanitize
def test_acknowledged_writes_survive_a_reboot_of_every_node(cluster):
    contents = [make_strings(1000, shard.get_slots()) for shard in cluster.shards]
    for shard, values in zip(cluster.shards, contents, strict=True):
        write_strings(shard.wait_for_primary().connect(), values)

    for node in cluster.nodes:
        node.pause()
    for node in cluster.nodes:
        node.kill()
        node.discard_marker()
    for node in cluster.nodes:
        node.start()

    for shard, values in zip(cluster.shards, contents, strict=True):
        assert_shard_contents(shard, values)


@pytest.mark.parametrize("fault", ["disk_full", "disk_stalled"])
@pytest.mark.parametrize("impaired_count", [2, 3])
@pytest.mark.parametrize("durability", ["fsync", "replicated"])
def test_requests_are_answered_while_no_quorum_can_write(
    start_cluster, fault, impaired_count, durability
):
    settings = {"disk-stall-timeout-ms": 2000, "durability": durability}
    cluster = start_cluster(1, settings, fault_injection=True)
    [shard] = cluster.shards
    primary = shard.wait_for_primary()
    client = primary.connect()
    impaired_nodes = [*shard.get_replicas(), primary][:impaired_count]
    for node in impaired_nodes:
        node.set_disk_fault(fault)

    try:
        assert get_error_code(client.try_execute("SET", "seat", "held")) in (
            "UNKNOWN",
            "CLUSTERDOWN",
        )
        assert get_error_code(client.try_execute("INCR", "sold")) in ("CLUSTERDOWN", "MOVED")
    finally:
        for node in impaired_nodes:
            node.clear_disk_fault(fault)

    assert cluster.execute("SET", "seat", "sold") == "OK"
    assert_shard_contents(shard, {"seat": "sold"})


@pytest.mark.parametrize("durability", ["fsync", "replicated"])
def test_primary_with_a_slow_disk_transfers_leadership_and_loses_no_write(
    start_cluster, durability
):
    settings = {"disk-stall-timeout-ms": 2000, "durability": durability}
    [shard] = start_cluster(1, settings, fault_injection=True).shards
    primary = shard.wait_for_primary()
    client = primary.connect()
    replies = []

    def is_redirected():
        replies.append(client.try_execute("INCR", "sold"))
        return get_error_code(replies[-1]) == "MOVED"

    primary.set_disk_fault("disk_slow")
    wait_until(is_redirected, "the primary has transferred leadership")
    primary.clear_disk_fault("disk_slow")

    assert replies[:-1] == list(range(1, len(replies)))
    assert_shard_contents(shard, {"sold": str(len(replies) - 1)})
