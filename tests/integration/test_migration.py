"""CLUSTER MIGRATESLOTS, CLUSTER SETSLOT, and the replies for moving slots."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (
    ReplyError,
    assert_shard_contents,
    convert_to_dict,
    get_error_code,
    has_reply,
    make_key,
    make_redirect,
    make_strings,
    wait_until,
    write_strings,
)
from harness.transfers import (
    finish_handoff,
    get_migration_states,
    get_nonzero_gauges,
    migrate_slots,
    run_setslot,
    set_slot_migrating,
    start_migration,
    wait_for_migrations,
    wait_until_transfers_released,
)

pytestmark = pytest.mark.sanitize

KEY = make_key(0)


def test_migration_moves_types_and_deadlines_and_updates_every_map(cluster):
    source, target = cluster.shards
    cart, hold = make_key(0, "cart"), make_key(299, "hold")
    cluster.execute("HSET", cart, "seat", "A1")
    cluster.execute("SET", hold, "cart", "EX", 600)
    deadline = cluster.execute("PEXPIRETIME", hold)

    migrate_slots(source, target, range(300))

    new_owner = target.wait_for_primary()
    assert new_owner.execute("HGETALL", cart) == ["seat", "A1"]
    assert new_owner.execute("PEXPIRETIME", hold) == deadline
    [job] = map(convert_to_dict, source.wait_for_primary().execute("CLUSTER", "GETSLOTMIGRATIONS"))
    assert (job["operation"], job["slot_ranges"], job["state"]) == ("EXPORT", "0-299", "success")
    clients = [node.connect() for node in cluster.nodes if node is not new_owner]
    wait_until(
        lambda: all(
            client.try_execute("GET", hold) == make_redirect(hold, new_owner) for client in clients
        ),
        "every node redirects to the target",
    )
    for client in clients:
        first, last, owner, *_ = min(client.execute("CLUSTER", "SLOTS"))
        assert (first, last, owner[1]) == (0, 299, new_owner.port)
    wait_until_transfers_released(cluster)


def test_writes_during_repeated_migrations_are_applied_exactly_once(cluster):
    source, target = cluster.shards
    values = make_strings(5000, range(300), value_size=200)
    write_strings(source.wait_for_primary().connect(), values)
    counts = Counter()

    def migrate_repeatedly():
        for _ in range(3):
            migrate_slots(source, target, range(300))
            migrate_slots(target, source, range(300))

    with ThreadPoolExecutor() as executor:
        migrations = executor.submit(migrate_repeatedly)
        while not migrations.done():
            key = make_key(counts.total() * 37 % 300, "counter")
            counts[key] += 1
            assert cluster.execute("INCR", key) == counts[key]
        migrations.result()

    assert_shard_contents(source, values | {key: str(count) for key, count in counts.items()})
    assert_shard_contents(target, {})


def test_migrating_slot_serves_single_reads_and_redirects_everything_else(cluster):
    source, target = cluster.shards
    source_primary, target_primary = source.wait_for_primary(), target.wait_for_primary()
    client = source_primary.connect()
    stable_key = make_key(1)
    client.execute("SET", KEY, "held")
    set_slot_migrating(source, target, 0)
    ask = make_redirect(KEY, target_primary, "ASK")

    assert f"[0->-{target_primary.get_id()}]" in client.execute("CLUSTER", "NODES")
    assert source_primary.get_info("import")["migrating_slots"] == 1
    assert client.execute("GET", KEY) == "held"
    assert client.try_execute("SET", KEY, "sold") == ask
    assert client.execute_transaction(["GET", KEY]) == ask
    assert client.execute_transaction(["INCR", stable_key], ["DEL", KEY]) == ask
    assert client.try_execute("FLUSHALL") == ReplyError("CLUSTERDOWN Slot 0 is moving")
    assert client.execute_transaction(["INCR", stable_key], ["DBSIZE"]) == [1, 2]
    assert_shard_contents(source, {KEY: "held", stable_key: "1"})
    assert source.get_replicas()[0].connect(readonly=True).execute_transaction(["GET", KEY]) == ask


def test_importing_slot_redirects_to_the_source_even_after_asking(cluster):
    source, target = cluster.shards
    source_primary, target_primary = source.wait_for_primary(), target.wait_for_primary()
    client = target_primary.connect()
    moved = make_redirect(KEY, source_primary)

    set_slot_migrating(source, target, 0)

    assert f"[0-<-{source_primary.get_id()}]" in client.execute("CLUSTER", "NODES")
    assert target_primary.get_info("import")["importing_slots"] == 1
    assert client.execute_pipeline([["ASKING"], ["SET", KEY, "sold"]]) == ["OK", moved]
    assert client.execute_transaction(["GET", KEY]) == moved


def test_request_for_a_migrating_slot_waits_and_is_routed_again(start_cluster):
    source, target = start_cluster(2, {"slot-move-timeout-ms": 25000}).shards
    client = source.wait_for_primary().connect()
    for slot in (0, 1):
        set_slot_migrating(source, target, slot)

    client.send_commands([["INCR", make_key(0)], ["INCR", make_key(1)], ["PING"]])
    assert not has_reply(client, timeout=0.3)

    run_setslot(source, 0, "STABLE")
    assert client.read_reply() == 1
    finish_handoff(source, target, 1)
    assert client.read_reply() == make_redirect(make_key(1), target.wait_for_primary())
    assert client.read_reply() == "PONG"


def test_setslot_migrating_moves_the_slot_and_node_confirms_it(cluster):
    source, target = cluster.shards
    cluster.execute("SET", KEY, "1")

    run_setslot(target, 0, "IMPORTING", source)
    run_setslot(source, 0, "MIGRATING", target)

    assert target.wait_for_primary().execute("INCR", KEY) == 2
    for shard in cluster.shards:
        run_setslot(shard, 0, "NODE", target)
    wait_until_transfers_released(cluster)
    assert_shard_contents(source, {})
    assert_shard_contents(target, {KEY: "2"})


@pytest.mark.parametrize("shard_index", [0, 1], ids=["source", "target"])
def test_setslot_stable_on_either_side_rolls_back_both(cluster, shard_index):
    source, target = cluster.shards
    cluster.execute("SET", KEY, "1")
    set_slot_migrating(source, target, 0)

    run_setslot(cluster.shards[shard_index], 0, "STABLE")

    wait_until_transfers_released(cluster)
    assert source.wait_for_primary().connect().execute_transaction(["INCR", KEY]) == [2]
    assert_shard_contents(target, {})
    assert not any("[" in node.execute("CLUSTER", "NODES") for node in cluster.nodes)


def test_cancelled_migration_leaves_the_slots_on_the_source(start_cluster):
    cluster = start_cluster(2, fault_injection=True)
    source, target = cluster.shards
    cluster.execute("SET", KEY, "1")
    cluster.network.cut_links(target.nodes, source.nodes)
    start_migration(source, target, range(300))

    assert source.wait_for_primary().execute("CLUSTER", "CANCELSLOTMIGRATIONS") == "OK"
    cluster.network.heal_links()

    wait_for_migrations(source, target)
    assert get_migration_states(source) == ["cancelled"]
    wait_until_transfers_released(cluster)
    assert_shard_contents(source, {KEY: "1"})
    assert_shard_contents(target, {})


def test_migration_larger_than_the_budget_fails_until_the_budget_is_raised(start_cluster):
    cluster = start_cluster(2, {"import-budget": "1mb"})
    source, target = cluster.shards
    values = make_strings(3000, range(10), value_size=1000)
    write_strings(source.wait_for_primary().connect(), values)

    start_migration(source, target, range(10))
    wait_for_migrations(source, target)
    [job] = map(convert_to_dict, source.wait_for_primary().execute("CLUSTER", "GETSLOTMIGRATIONS"))
    assert job["state"] == "failed"
    assert "budget" in job["message"]

    for node in target.nodes:
        node.execute("CONFIG", "SET", "import-budget", "64mb")
    target.wait_until_replicated()
    migrate_slots(source, target, range(10))
    assert_shard_contents(target, values)


def test_invalid_migration_requests_start_no_job(cluster):
    source_id, target_id = (shard.wait_for_primary().get_id() for shard in cluster.shards)
    client = cluster.shards[0].wait_for_primary().connect()

    for arguments in (
        f"MIGRATESLOTS SLOTSRANGE 5 1 NODE {target_id}",
        f"MIGRATESLOTS SLOTSRANGE 0 16384 NODE {target_id}",
        f"MIGRATESLOTS SLOTSRANGE 16000 16001 NODE {target_id}",
        f"MIGRATESLOTS SLOTSRANGE 0 1 NODE {source_id}",
        f"MIGRATESLOTS SLOTSRANGE 0 1 NODE {'f' * 40}",
        f"MIGRATESLOTS SLOTSRANGE 0 5 NODE {target_id} SLOTSRANGE 5 9 NODE {target_id}",
        f"SETSLOT 0 IMPORTING {target_id}",
        f"SETSLOT 16000 MIGRATING {target_id}",
        f"SETSLOT 0 NODE {target_id}",
        "SETSLOT 0 SIDEWAYS",
    ):
        assert get_error_code(client.try_execute("CLUSTER", *arguments.split())) == "ERR", arguments

    assert get_migration_states(cluster.shards[0]) == []
    assert not any(map(get_nonzero_gauges, cluster.nodes))


def test_large_string_that_fits_the_import_budget_migrates(start_cluster):
    cluster = start_cluster(2, {"maxmemory": "256mb"})
    cluster.execute("SET", make_key(0), b"x" * 51 * 2**20)

    migrate_slots(*cluster.shards, [0])
