"""P3 and F1: keyspace-wide commands cover exactly the live keys of the owned slots."""

import time
from collections import Counter

import pytest

from harness import (
    SLOT_COUNT,
    compute_slot,
    make_key,
    make_strings,
    scan_keys,
    wait_until,
    write_strings,
)
from harness.transfers import (
    ImportSource,
    finish_handoff,
    migrate_slots,
    set_slot_migrating,
)

pytestmark = pytest.mark.sanitize


def assert_listed_keys(shard, expected_keys):
    """Checks every listing and counting command, alone and in a transaction, on every node."""
    commands = [["KEYS", "*"], ["DBSIZE"], *[["RANDOMKEY"]] * 50]
    expected_counts = Counter(map(compute_slot, expected_keys))
    for node in shard.nodes:
        client = node.connect(readonly=True)
        assert scan_keys(client) == set(expected_keys)
        for replies in (client.execute_pipeline(commands), client.execute_transaction(*commands)):
            keys, key_count, *samples = replies
            assert sorted(keys) == sorted(expected_keys)
            assert key_count == len(expected_keys)
            assert set(samples) <= (set(expected_keys) or {None})
        counts = client.execute_pipeline(
            [["CLUSTER", "COUNTKEYSINSLOT", slot] for slot in range(400)]
        )
        assert counts == [expected_counts[slot] for slot in range(400)]
        first_slot_keys = client.execute("CLUSTER", "GETKEYSINSLOT", 0, 1000)
        assert set(first_slot_keys) == {key for key in expected_keys if compute_slot(key) == 0}


def test_expired_keys_are_never_listed_or_counted(shard):
    client = shard.wait_for_primary().connect()
    live_values = make_strings(20, prefix="cart")
    write_strings(client, live_values)
    deadline = time.time() + 1
    holds = make_strings(20000, range(400), prefix="hold")
    write_strings(client, holds, "PXAT", int(deadline * 1000))

    wait_until(lambda: client.execute("EXISTS", next(iter(holds))) == 0, "one hold has expired")

    assert_listed_keys(shard, live_values)


def test_keys_are_listed_only_by_the_owner_at_each_step_of_a_migration(cluster):
    source, target = cluster.shards
    moving_values, other_values = make_strings(50, [0]), make_strings(5, [1])
    write_strings(source.wait_for_primary().connect(), moving_values | other_values)

    set_slot_migrating(source, target, 0)
    assert_listed_keys(source, moving_values | other_values)
    assert_listed_keys(target, [])

    finish_handoff(source, target, 0)
    assert_listed_keys(source, other_values)
    assert_listed_keys(target, moving_values)


def test_imported_keys_are_not_listed_before_the_commit(shard):
    values = make_strings(100, range(10))
    source = ImportSource(shard.wait_for_primary().connect(), range(10))
    source.apply_strings(values)
    assert_listed_keys(shard, [])

    assert source.try_commit() == "OK"
    assert_listed_keys(shard, values)


def test_keyspace_commands_between_writes_do_not_change_the_slot_of_a_key(cluster):
    source, target = cluster.shards
    client = source.wait_for_primary().connect()
    write_strings(client, make_strings(2000, range(400), prefix="expired"), "PX", 1)
    keys = [make_key(slot, "hold") for slot in range(400)]
    commands = []
    for key in keys:
        commands += [["SET", key, "cart"], ["RANDOMKEY"], ["SCAN", 0], ["EXPIRE", key, 600]]

    assert client.execute_transaction(*commands, ["KEYS", "hold:*"])[3::4] == [1] * 400
    migrate_slots(source, target, range(300))

    assert_listed_keys(source, keys[300:])
    assert_listed_keys(target, keys[:300])


def test_hold_that_expires_during_a_migration_is_not_revived(cluster):
    source, target = cluster.shards
    key = make_key(0, "hold")
    cluster.execute("SET", key, "cart", "PX", 1000)
    set_slot_migrating(source, target, 0)
    wait_until(lambda: cluster.execute("GET", key) is None, "the hold has expired")

    finish_handoff(source, target, 0)

    assert cluster.execute("GET", key) is None
    assert_listed_keys(source, [])
    assert_listed_keys(target, [])


def test_randomkey_match_samples_uniformly_across_unevenly_filled_slots(shard):
    client = shard.wait_for_primary().connect()
    holds = make_strings(9, [0], prefix="hold") | make_strings(1, [9000], prefix="hold")
    write_strings(client, holds | make_strings(300, prefix="cart"))

    counts = Counter(client.execute_pipeline([["RANDOMKEY", "MATCH", "hold:*"]] * 2000))

    assert counts.keys() == holds.keys()
    # The bounds are more than 7 standard deviations from the mean of 200.
    assert all(100 < count < 300 for count in counts.values()), counts
    assert client.execute("RANDOMKEY", "MATCH", "order:*") is None


def test_clusterscan_misses_no_key_across_a_migration_and_a_failover(cluster):
    first_shard, second_shard = cluster.shards
    expected_keys = set()
    for shard in cluster.shards:
        values = make_strings(1000, shard.get_slots()[:10])
        write_strings(shard.wait_for_primary().connect(), values)
        expected_keys.update(values)
    faults_by_page = {
        3: lambda: migrate_slots(first_shard, second_shard, range(5)),
        6: lambda: second_shard.wait_for_primary().kill(),
    }

    cursor, keys = "0", set()
    for page_index in range(2 * SLOT_COUNT):
        cursor, page = cluster.execute("CLUSTERSCAN", cursor, "COUNT", 30)
        keys.update(page)
        if cursor == "0":
            break
        if page_index in faults_by_page:
            faults_by_page.pop(page_index)()

    assert (cursor, faults_by_page) == ("0", {})
    assert keys == expected_keys


@pytest.mark.parametrize("role", ["primary", "replica"])
def test_node_paused_while_receiving_does_not_run_later_requests_at_an_old_time(
    start_cluster, role
):
    # The pauses make the node slow, but it must keep its role.
    shard = start_cluster(1, {"evict-slow-hosts": "no"}).shards[0]
    primary = shard.wait_for_primary()
    node = primary if role == "primary" else shard.get_replicas()[0]
    clients = [node.connect(readonly=True) for _ in range(200)]

    for attempt in range(12):
        primary.execute("SET", "hold", "cart", "PX", 100)
        shard.wait_until_replicated()
        node.pause()
        for client in clients:
            client.send_commands([["PING"]])
        # The second pause is meant to interrupt the iteration that receives the PING requests.
        node.resume()
        time.sleep(attempt * 20e-6)
        node.pause()
        time.sleep(0.2)
        for client in clients:
            client.send_commands([["GET", "hold"], ["KEYS", "*"]])
        node.resume()

        for client in clients:
            assert [client.read_reply() for _ in range(3)] == ["PONG", None, []]


def test_message_delay_does_not_postpone_expiry(start_cluster):
    # The delay is near slow-host-threshold-ms, so it could move the primary.
    cluster = start_cluster(1, {"evict-slow-hosts": "no"}, fault_injection=True)
    [shard] = cluster.shards
    primary = shard.wait_for_primary()
    client = primary.connect()
    client.execute("SET", "hold", "cart", "PX", 4000)

    cluster.network.delay_links(shard.get_replicas(), [primary], 0.15)
    time.sleep(4.025)

    assert client.execute("KEYS", "*") == []
