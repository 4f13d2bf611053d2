"""`slotkv cluster group`, and the operations that must keep a slot group on one shard."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import make_strings, run_program, wait_until, write_strings
from harness.operations import assert_healthy, interrupt_operation, run_operation
from harness.transfers import get_migration_states, migrate_slots

TAG_SLOTS = "3300,15495"  # Of the tags b and a.


def list_groups(cluster):
    return json.loads(run_operation(cluster, "group list", "--json").stdout)


def get_group_slots(cluster):
    return [(group["name"], group["slots"]) for group in list_groups(cluster)]


def run_refused_operation(cluster, name, *arguments):
    result = run_operation(cluster, name, *arguments, check=False)
    assert result.returncode > 0, result
    return result.stderr


def find_owner(cluster, slot):
    [owner] = [shard for shard in cluster.shards if slot in shard.get_slots()]
    return owner


def test_backup_replaces_invalid_utf8_in_a_group_name(cluster, tmp_path):
    cluster.shards[0].wait_for_primary().execute("CLUSTER", "ADDGROUP", b"\xff", "SLOTSRANGE", 1, 5)
    run_program("slotkv", "backup", "--seed", cluster.get_seed().address, "--dir", tmp_path)
    assert json.loads((tmp_path / "manifest.json").read_bytes())["slot_groups"] == {"\ufffd": "1-5"}


def test_group_stays_whole_through_restart_shard_removal_and_rebalance(start_cluster):
    cluster = start_cluster(3)
    for key in ("{a}seat", "{b}order"):
        cluster.execute("SET", key, key)
    for tags in ("a,b", "{b},{a}"):
        run_operation(cluster, "group add", "tour", "--tags", tags)
    owner = find_owner(cluster, 3300)
    for node in owner.nodes:
        node.kill()
    for node in owner.nodes:
        node.start()
    assert_healthy(cluster)

    run_operation(cluster, "remove-shard", owner.nodes[0].address)
    cluster.shards.remove(owner)
    run_operation(cluster, "rebalance", "--keep-together", "0-3300")

    assert get_group_slots(cluster) == [("tour", TAG_SLOTS)]
    owner = find_owner(cluster, 3300)
    [other] = [shard for shard in cluster.shards if shard is not owner]
    client = owner.wait_for_primary().connect()
    assert client.execute("MGET", "{a}seat", "{b}order") == ["{a}seat", "{b}order"]
    target_id = other.wait_for_primary().get_id()
    for command in ("MIGRATESLOTS SLOTSRANGE 3300 3300 NODE", "SETSLOT 3300 MIGRATING"):
        assert "group 'tour'" in str(client.try_execute("CLUSTER", *command.split(), target_id))

    assert "is removed" in run_operation(cluster, "group remove", "tour").stdout
    assert "does not exist" in run_operation(cluster, "group remove", "tour").stdout
    migrate_slots(owner, other, range(3300, 3301))


def test_invalid_or_conflicting_group_moves_no_slot(cluster):
    run_operation(cluster, "group add", "tour", "--slots", "100-199")
    for arguments, expected in [
        (["tour", "--slots", "0,16000"], "'tour' already has slots 100-199"),
        (["other", "--slots", "199,16000"], "'tour' already has slots 100-199"),
        (["two words", "--slots", "0,16000"], "without spaces"),
        (["other", "--tags", "a, b"], "hash tag ' b'"),
        (["other", "--tags", "a,"], "is empty"),
        (["other"], "--tags"),
    ]:
        assert expected in run_refused_operation(cluster, "group add", *arguments)

    assert get_group_slots(cluster) == [("tour", "100-199")]
    assert get_migration_states(cluster.shards[0]) == []


def test_interrupted_add_finishes_when_repeated(cluster):
    arguments = ("group add", "tour", "--slots", "6000-10000")
    interrupt_operation(
        cluster, *arguments, condition=lambda: get_migration_states(cluster.shards[0])
    )

    run_operation(cluster, *arguments)

    assert get_group_slots(cluster) == [("tour", "6000-10000")]
    assert cluster.shards[0].get_slots() == list(range(10001))


def test_concurrent_adds_never_leave_two_groups_of_one_name(cluster):
    def add_group(slot):
        return run_operation(cluster, "group add", "tour", "--slots", slot, check=False).returncode

    slots = ["0", "16000"]
    for _ in range(5):
        with ThreadPoolExecutor() as executor:
            statuses = dict(zip(slots, executor.map(add_group, slots), strict=True))
        expected = [("tour", slot) for slot in slots if statuses[slot] == 0]
        assert len(expected) <= 1
        assert get_group_slots(cluster) == expected
        run_operation(cluster, "group remove", "tour")


def test_list_never_misses_a_moving_group(cluster):
    run_operation(cluster, "group add", "tour", "--slots", "0-9")

    def migrate_repeatedly():
        for _ in range(10):
            migrate_slots(*cluster.shards, range(10))
            migrate_slots(*reversed(cluster.shards), range(10))

    with ThreadPoolExecutor() as executor:
        migrations = executor.submit(migrate_repeatedly)
        while not migrations.done():
            assert get_group_slots(cluster) == [("tour", "0-9")]
        migrations.result()


def test_group_beyond_the_import_budget_is_gathered_and_then_stays(start_cluster):
    cluster = start_cluster(2, {"import-budget": "8mb"})
    for shard, slots in zip(cluster.shards, (range(100), range(9000, 9100)), strict=True):
        write_strings(
            shard.wait_for_primary().connect(), make_strings(1000, slots, value_size=9000)
        )

    run_operation(cluster, "group add", "tour", "--slots", "0-99,9000-9099")

    owner = find_owner(cluster, 0)
    refusal = "slot group 'tour' cannot move"
    assert refusal in run_operation(cluster, "rebalance").stderr
    assert len(owner.get_slots()) == 8192
    assert refusal in run_refused_operation(cluster, "remove-shard", owner.nodes[0].address)
    assert owner.wait_for_primary().execute("DBSIZE") == 2000

    for node in cluster.nodes:
        node.execute("CONFIG", "SET", "import-budget", "64mb")
    primaries = [shard.wait_for_primary() for shard in cluster.shards]
    wait_until(
        lambda: all(node.get_info("import")["import_budget_bytes"] == 2**26 for node in primaries),
        "both shards have the new budget",
    )
    run_operation(cluster, "remove-shard", owner.nodes[0].address)
    assert get_group_slots(cluster) == [("tour", "0-99,9000-9099")]


def test_group_with_reserved_slots_moves_only_with_an_import_of_all_its_slots(start_cluster):
    cluster = start_cluster(0)
    addresses = [node.address for node in cluster.start_spare_nodes(6)]
    run_program("slotkv", "cluster", "create", "--reserve", "0", *addresses)
    cluster.discover_shards()
    source, target = cluster.shards
    run_operation(cluster, "group add", "tour", "--slots", "0,9000-9009")
    client = target.wait_for_primary().connect()

    client.execute("IMPORT", "BEGIN", "part", "SLOTSRANGE", 0, 0)
    assert "slot group 'tour'" in str(client.try_execute("IMPORT", "COMMIT", "part", 0))
    assert 9000 in source.get_slots()
    client.execute("IMPORT", "BEGIN", "whole", "SLOTSRANGE", 0, 0, 9000, 9009)
    assert client.execute("IMPORT", "COMMIT", "whole", 0) == "OK"

    assert find_owner(cluster, 0) is find_owner(cluster, 9000) is target
    assert get_group_slots(cluster) == [("tour", "0,9000-9009")]
