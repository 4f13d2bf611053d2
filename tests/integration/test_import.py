"""P5 and F2: an import publishes everything or nothing, within its budget and its lease."""

import time

import pytest

from harness import (
    SLOT_COUNT,
    ReplyError,
    assert_shard_contents,
    get_error_code,
    has_reply,
    make_key,
    make_strings,
    read_strings,
    run_program,
    wait_until,
    write_strings,
)
from harness.operations import run_operation
from harness.transfers import (
    ImportSource,
    finish_handoff,
    get_import_status,
    migrate_slots,
    run_setslot,
    set_slot_migrating,
    start_migration,
    wait_for_import_state,
    wait_until_transfers_released,
)

pytestmark = pytest.mark.sanitize

MIB = 2**20
SLOTS = range(10)
KEY = make_key(0)


def test_commit_publishes_the_keys_and_transfers_the_slots(cluster):
    owner, target = cluster.shards
    live_values, imported_values = (make_strings(500, SLOTS, prefix) for prefix in ("live", "old"))
    source = ImportSource(target.wait_for_primary().connect(), SLOTS)
    source.apply_strings(imported_values)
    write_strings(owner.wait_for_primary().connect(), live_values)
    status = get_import_status(target)
    assert (
        status.items()
        >= {"state": "open", "command_count": 500, "key_count": 500, "source_count": 1}.items()
    )
    assert status["bytes"] > 0

    assert source.try_commit() == "OK"

    assert read_strings(source.client, imported_values) == imported_values
    assert source.try_commit() == "OK"
    assert get_import_status(target)["state"] == "committed"
    assert len(source.client.execute("IMPORT", "LIST")) == 1
    assert_shard_contents(target, live_values | imported_values)
    assert_shard_contents(owner, {})
    wait_until_transfers_released(cluster)


@pytest.mark.parametrize("shard_index", [0, 1], ids=["owned_slots", "pulled_slots"])
@pytest.mark.parametrize(("options", "expected_value"), [([], "live"), (["REPLACE"], "imported")])
def test_live_key_wins_unless_replace_is_given(cluster, shard_index, options, expected_value):
    target = cluster.shards[shard_index]
    source = ImportSource(target.wait_for_primary().connect(), SLOTS, *options)
    source.apply_strings({KEY: "imported"})
    cluster.execute("SET", KEY, "live")

    assert source.try_commit() == "OK"

    assert_shard_contents(target, {KEY: expected_value})


def test_sequence_numbers_apply_each_command_exactly_once(shard):
    client = ImportSource(shard.wait_for_primary().connect(), SLOTS).client

    def try_apply(source_name, sequence, *command):
        reply = client.try_execute("IMPORT", "APPLY", "job", source_name, sequence, *command)
        return get_error_code(reply) or reply

    assert try_apply("first", 1, "INCR", KEY) == "OK"
    assert try_apply("first", 1, "INCR", KEY) == "OK"
    assert try_apply("first", 3, "INCR", KEY) == "ERR"
    assert try_apply("first", 2, "HSET", KEY, "field", "value") == "WRONGTYPE"
    assert try_apply("first", 2, "MSET", KEY, 100, make_key(10), 100) == "ERR"
    assert try_apply("first", 2, "GET", KEY) == "ERR"
    assert try_apply("first", 2, "FLUSHALL") == "ERR"
    assert try_apply("first", 2, "PING") == "OK"
    assert try_apply("second", 1, "INCR", KEY) == "OK"

    assert get_error_code(client.try_execute("IMPORT", "COMMIT", "job", 4)) == "ERR"
    assert client.execute("GET", KEY) is None
    assert client.execute("IMPORT", "COMMIT", "job", 3) == "OK"
    assert_shard_contents(shard, {KEY: "2"})


def test_abort_rolls_back_only_the_staged_commands_of_a_source_connection(start_cluster):
    cluster = start_cluster()
    [shard] = cluster.shards
    client = shard.wait_for_primary().connect()
    source = ImportSource(client, SLOTS)
    source.apply_strings(make_strings(1000, SLOTS))
    begin_command = ["IMPORT", "BEGIN", "job", "SLOTSRANGE", 0, 9]
    assert client.execute(*begin_command) == "OK"
    client.execute("SET", KEY, "live")

    assert client.execute("IMPORT", "ABORT", "job") == "OK"

    assert get_import_status(shard)["state"] == "aborted"
    assert get_error_code(client.try_execute(*begin_command)) == "ERR"
    assert get_error_code(source.try_apply("SET", KEY, "late")) == "ERR"
    assert get_error_code(source.try_commit()) == "ERR"
    assert_shard_contents(shard, {KEY: "live"})
    wait_until_transfers_released(cluster)


def test_job_rolls_back_only_after_its_last_source_leaves(start_cluster):
    cluster = start_cluster(1, {"import-grace-ms": 300})
    [shard] = cluster.shards
    first, second = (ImportSource(shard.wait_for_primary().connect(), SLOTS) for _ in range(2))
    first.apply_strings(make_strings(100, SLOTS))

    first.client.close()
    time.sleep(1)
    assert get_import_status(shard)["state"] == "open"
    second.client.close()

    wait_for_import_state(shard, "aborted")
    assert get_import_status(shard)["reason"]
    wait_until_transfers_released(cluster)
    assert_shard_contents(shard, {})


def test_reconnecting_and_repeating_commands_does_not_renew_the_lease(start_cluster):
    cluster = start_cluster(1, {"import-idle-timeout-ms": 2000})
    [shard] = cluster.shards
    primary = shard.wait_for_primary()
    source = ImportSource(primary.connect(), SLOTS)
    for _ in range(30):
        assert source.try_apply("PING") == "OK"
        time.sleep(0.1)

    def is_repeat_refused():
        with primary.connect() as client:
            client.try_execute("IMPORT", "BEGIN", "job", "SLOTSRANGE", 0, 9)
            return client.try_execute("IMPORT", "APPLY", "job", "source", 1, "PING") != "OK"

    wait_until(is_repeat_refused, "the job has ended")
    assert get_import_status(shard)["state"] == "aborted"
    wait_until_transfers_released(cluster)


def test_full_budget_refuses_imports_but_not_serving_traffic(start_cluster):
    cluster = start_cluster(1, {"maxmemory": "64mb", "import-budget": "8mb"})
    [shard] = cluster.shards
    source = ImportSource(shard.wait_for_primary().connect(), SLOTS)

    for index in range(1000):
        reply = source.try_apply("SET", make_key(0, index), "x" * 32768)
        if reply != "OK":
            break

    assert get_error_code(reply) == "IMPORTFULL"
    assert str(8 * MIB) in str(reply)
    shard.wait_until_replicated()
    for node in shard.nodes:
        info = node.get_info("import")
        assert 4 * MIB < info["import_memory_bytes"] <= info["import_budget_bytes"] == 8 * MIB
    values = make_strings(3000, value_size=10000)
    write_strings(shard.wait_for_primary().connect(), values)
    assert source.client.execute("IMPORT", "ABORT", "job") == "OK"
    wait_until_transfers_released(cluster)
    assert_shard_contents(shard, values)


def test_commit_waits_for_an_overlapping_migration(cluster):
    owner, target = cluster.shards
    cluster.execute("SET", KEY, "live")
    set_slot_migrating(owner, target, 0)
    values = make_strings(10, [0])
    source = ImportSource(target.wait_for_primary().connect(), range(1))
    source.apply_strings(values)

    source.client.send_commands([["IMPORT", "COMMIT", "job", 10]])
    assert not has_reply(source.client, timeout=0.3)
    finish_handoff(owner, target, 0)

    assert source.client.read_reply() == "OK"
    assert_shard_contents(target, values | {KEY: "live"})


def test_slots_with_an_open_import_cannot_leave(cluster):
    owner, other_shard = cluster.shards
    source = ImportSource(owner.wait_for_primary().connect(), SLOTS)

    with pytest.raises(ReplyError, match="import"):
        start_migration(owner, other_shard, SLOTS)

    assert source.try_commit() == "OK"
    migrate_slots(owner, other_shard, SLOTS)


def test_begin_refuses_slots_with_several_owners(cluster):
    with pytest.raises(ReplyError, match="owner"):
        ImportSource(cluster.shards[0].wait_for_primary().connect(), range(SLOT_COUNT))


def test_commit_fails_the_watchers_of_imported_keys(shard):
    watcher = shard.wait_for_primary().connect()
    source = ImportSource(shard.wait_for_primary().connect(), SLOTS)
    source.apply_strings({KEY: "imported"})
    watcher.execute("WATCH", KEY)

    assert source.try_commit() == "OK"

    assert watcher.execute_transaction(["SET", KEY, "sold"]) is None


def test_reserved_slots_are_served_only_after_an_import(start_cluster):
    cluster = start_cluster(0)
    addresses = [node.address for node in cluster.start_spare_nodes(3)]
    run_program("slotkv", "cluster", "create", *addresses, "--reserve", "0-9")
    cluster.discover_shards()
    client = cluster.shards[0].wait_for_primary().connect()
    for command in (["GET", KEY], ["SET", KEY, "early"]):
        assert get_error_code(client.try_execute(*command)) == "CLUSTERDOWN"

    source = ImportSource(client, SLOTS)
    source.apply_strings({KEY: "imported"})
    assert source.try_commit() == "OK"

    assert client.execute("GET", KEY) == "imported"


@pytest.mark.parametrize("has_open_import", [False, True])
def test_reserved_slot_moves_only_with_the_import_that_fills_it(start_cluster, has_open_import):
    cluster = start_cluster(0)
    addresses = [node.address for node in cluster.start_spare_nodes(6)]
    run_program("slotkv", "cluster", "create", *addresses, "--reserve", "0-9")
    cluster.discover_shards()
    owner, target = cluster.shards
    if has_open_import:
        source = ImportSource(owner.wait_for_primary().connect(), SLOTS)

    with pytest.raises(ReplyError, match="Slot 0 is reserved"):
        run_setslot(owner, 0, "MIGRATING", target)
    with pytest.raises(ReplyError, match="Slot 0 is reserved"):
        start_migration(owner, target, SLOTS)
    removal = run_operation(cluster, "remove-shard", owner.nodes[0].address, check=False)
    assert "reserved" in removal.stderr
    with pytest.raises(ReplyError, match="CLUSTERDOWN"):
        owner.wait_for_primary().execute("GET", KEY)

    if not has_open_import:
        source = ImportSource(target.wait_for_primary().connect(), SLOTS)
    source.apply_strings({KEY: "imported"})
    assert source.try_commit() == "OK"
    assert_shard_contents(owner if has_open_import else target, {KEY: "imported"})
    wait_until_transfers_released(cluster)


def test_silent_source_with_a_partial_request_holds_no_import_memory_after_the_job(start_cluster):
    cluster = start_cluster(1, {"import-idle-timeout-ms": 500})
    source = ImportSource(cluster.shards[0].wait_for_primary().connect(), SLOTS)

    source.client.socket.sendall(b"*8\r\n$6\r\nIMPORT\r\n$5\r\nAPP")

    wait_for_import_state(cluster.shards[0], "aborted")
    wait_until_transfers_released(cluster, timeout=20)


def test_command_above_the_effect_limit_does_not_advance_the_sequence(start_cluster):
    [shard] = start_cluster(1, {"durability": "replicated"}).shards
    client = shard.wait_for_primary().connect()
    source = ImportSource(client, range(16384))
    assert source.try_apply("SADD", "seats", *range(5000)) == "OK"

    # The effect for each member repeats the key, so the copy needs 300 MB of effects.
    reply = source.try_apply("COPY", "seats", "k" * 60000)

    assert str(reply) == "ERR the changes exceed the limit of 268435456 bytes"
    assert source.try_apply("SET", "order", "paid") == "OK"
    assert source.try_commit() == "OK"
    assert sorted(client.execute("KEYS", "*")) == ["order", "seats"]
