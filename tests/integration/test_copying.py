"""Checkpoints, backups, snapshots and migrations end beside heavy writers, or log why not."""

from functools import partial

import pytest

from harness import make_key, make_strings, run_program, wait_until, write_strings
from harness.background import repeat_in_background
from harness.transfers import migrate_slots, start_migration, wait_for_migrations

SOURCE_KEY, RESULT_KEY, FOREIGN_KEY = make_key(0, "source"), make_key(0, "result"), make_key(1)
MEMBER_COUNT = 50_000
TRANSACTIONS = {
    "store": [["ZUNIONSTORE", RESULT_KEY, 1, SOURCE_KEY]],
    "rename": [["RENAME", SOURCE_KEY, FOREIGN_KEY], ["RENAME", FOREIGN_KEY, SOURCE_KEY]],
}


@pytest.mark.parametrize("load", TRANSACTIONS)
def test_every_copy_ends_at_its_first_attempt(cluster, cleanup, tmp_path, load):
    source, target = cluster.shards
    primary, replica = source.wait_for_primary(), source.get_replicas()[0]
    clients = [cleanup.enter_context(primary.connect(timeout=120)) for _ in range(3)]
    write_strings(clients[0], make_strings(10_000, [0], value_size=1000))
    members = (text for index in range(MEMBER_COUNT) for text in (index, f"{index:0100}"))
    primary.execute("ZADD", SOURCE_KEY, *members)

    with repeat_in_background(
        *(partial(client.execute_transaction, *TRANSACTIONS[load]) for client in clients)
    ):
        primary.execute("BGSAVE")
        wait_until(lambda: "wrote a checkpoint" in primary.read_log(), "the checkpoint ends", 60)
        run_program("slotkv", "backup", "--seed", primary.address, "--dir", tmp_path)
        replica.kill()
        replica.wipe_disk()
        replica.start()
        wait_until(lambda: "installed a snapshot" in replica.read_log(), "the snapshot ends", 60)
        migrate_slots(source, target, range(1))

    assert cluster.execute("ZCARD", SOURCE_KEY) == MEMBER_COUNT
    assert "read too slowly" not in primary.read_log()


def test_migration_finishes_beside_temporary_bitmaps(cluster, cleanup):
    source, target = cluster.shards
    primary = source.wait_for_primary()
    clients = [cleanup.enter_context(primary.connect(timeout=120)) for _ in range(4)]
    values = make_strings(30_000, [1], value_size=1000)
    write_strings(clients[0], values)
    commands = [["SETBIT", RESULT_KEY, str(2**20), "1"], ["DEL", RESULT_KEY]] * 100

    with repeat_in_background(
        *(partial(client.execute_transaction, *commands) for client in clients)
    ):
        migrate_slots(source, target, range(2))

    assert target.wait_for_primary().execute("DBSIZE") == len(values)


def test_restarted_migration_logs_the_cause(start_cluster):
    cluster = start_cluster(2, {"migration-timeout-ms": 60_000}, fault_injection=True)
    source, target = cluster.shards
    cluster.network.cut_links(source.nodes, target.nodes)
    start_migration(source, target, range(1))

    source.wait_for_primary().kill()
    cluster.network.heal_links()
    wait_for_migrations(source, target)

    assert "failed: the source shard has a new primary" in source.wait_for_primary().read_log()
