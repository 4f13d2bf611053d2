"""Transfers finish while the link between the two primaries is broken."""

import pytest

from harness import assert_shard_contents, make_key, make_strings, write_strings
from harness.transfers import (
    ImportSource,
    finish_handoff,
    migrate_slots,
    set_slot_migrating,
    wait_until_transfers_released,
)


@pytest.mark.parametrize("cut_senders", [[0], [1], [0, 1]], ids=["source", "target", "both"])
def test_handoff_migration_and_pull_finish_through_replicas(start_cluster, cut_senders):
    cluster = start_cluster(2, fault_injection=True)
    source, target = cluster.shards
    primaries = [shard.wait_for_primary() for shard in cluster.shards]
    values = make_strings(3000, range(3), value_size=1000)
    write_strings(primaries[0].connect(), values)
    set_slot_migrating(source, target, 0)
    for index in cut_senders:
        cluster.network.cut_links([primaries[index]], [primaries[1 - index]])

    finish_handoff(source, target, 0)
    migrate_slots(source, target, range(1, 2))
    import_source = ImportSource(primaries[1].connect(), range(2, 3))
    imported = {make_key(2, "imported"): "seat"}
    import_source.apply_strings(imported)

    assert import_source.try_commit() == "OK"
    wait_until_transfers_released(cluster)
    assert_shard_contents(target, values | imported)
