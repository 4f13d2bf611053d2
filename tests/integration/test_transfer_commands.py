"""The arguments and replies of the import and migration commands."""

from checker.resp import convert_to_dict
from harness import ReplyError, make_key
from harness.transfers import (
    ImportSource,
    get_migration_states,
    wait_for_migrations,
    wait_until_transfers_released,
)


def test_invalid_arguments_name_their_cause(shard):
    expected_errors = {
        "IMPORT BEGIN j SLOTS 0 1": "ERR syntax error",
        "IMPORT BEGIN j SLOTSRANGE 0 1 2": "ERR No end slot for final slot range",
        "IMPORT BEGIN j SLOTSRANGE 0 16384": "ERR Invalid or out of range slot",
        "IMPORT BEGIN j SLOTSRANGE 0 1 1 2": "ERR Slot range 1-2 overlaps with a previous range.",
        "IMPORT BEGIN j SLOTSRANGE 0 1 REPLACE 2": "ERR syntax error",
        "IMPORT APPLY j s 0 PING": "ERR sequence must be a positive integer",
        "IMPORT APPLY j s 1 SET k": "ERR wrong number of arguments for 'set' command",
        "IMPORT COMMIT j -1": "ERR command_count must be a non-negative integer",
        "IMPORT STATUS j": "ERR unknown import 'j'",
        "CLUSTER MIGRATESLOTS SLOTSRANGE NODE n": "ERR No slot ranges specified",
        "CLUSTER MIGRATESLOTS SLOTSRANGE 0 1 NODE": "ERR syntax error",
        "CLUSTER MIGRATESLOTS SLOTSRANGE 0 1 NODE n": "ERR Unknown node name: n",
        "CLUSTER SETSLOT 0 NODE n": "ERR I don't know about node n",
    }
    with shard.wait_for_primary().connect() as client:
        errors = {command: str(client.try_execute(*command.split())) for command in expected_errors}
    assert errors == expected_errors


def test_failed_apply_changes_nothing_and_keeps_its_sequence_number(shard):
    key = make_key(0)
    with shard.wait_for_primary().connect() as client:
        source = ImportSource(client, range(1))
        assert source.try_apply("HSET", key, "seat", "A1") == "OK"
        assert source.try_apply("INCR", key) == ReplyError(
            "WRONGTYPE Operation against a key holding the wrong kind of value"
        )
        for command in (["flushall"], ["get", key], ["multi"]):
            assert source.try_apply(*command) == ReplyError(
                f"ERR IMPORT APPLY takes PING or a write command with keys, not '{command[0]}'"
            )
        assert "is in slot 1" in str(source.try_apply("RENAME", key, make_key(1)))
        assert source.try_apply("PING") == "OK"

        assert client.execute("IMPORT", "COMMIT", "job", 2) == "OK"
        assert client.execute("HGETALL", key) == ["seat", "A1"]


def test_each_node_clause_is_one_job(cluster):
    source, target = cluster.shards
    primary, target_id = source.wait_for_primary(), target.wait_for_primary().get_id()
    slots = source.get_slots()[:300]
    clauses = [word for slot in slots for word in ("SLOTSRANGE", slot, slot, "NODE", target_id)]
    primary.execute("CLUSTER", "MIGRATESLOTS", *clauses)
    wait_for_migrations(source, target)

    assert get_migration_states(target) == ["success"] * 300
    jobs = map(convert_to_dict, primary.execute("CLUSTER", "GETSLOTMIGRATIONS"))
    assert {(job["slot_ranges"], job["operation"], job["target_node"]) for job in jobs} == {
        (f"{slot}-{slot}", "EXPORT", target_id) for slot in slots
    }
    wait_until_transfers_released(cluster)


def test_every_member_reports_the_conflicts_of_an_import_after_a_restart(start_cluster):
    [shard] = start_cluster(1).shards
    source = ImportSource(shard.wait_for_primary().connect(), range(1))
    source.client.execute("SET", make_key(0, "seat"), "sold")
    source.apply_strings({make_key(0, "seat"): "free", make_key(0, "other"): "free"})
    assert source.try_commit() == "OK"

    for node in shard.nodes:
        node.restart()
    shard.wait_until_replicated()

    for node in shard.nodes:
        status = convert_to_dict(node.execute("IMPORT", "STATUS", "job"))
        assert (status["conflict_count"], status["conflict_samples"]) == (1, [make_key(0, "seat")])
