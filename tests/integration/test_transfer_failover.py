"""A transfer finishes or rolls back completely if either primary fails at any step."""

import pytest

from harness import assert_shard_contents, make_key, make_strings, wait_until, write_strings
from harness.transfers import (
    ImportSource,
    get_import_status,
    get_migration_states,
    resume_handoffs,
    run_setslot,
    set_slot_migrating,
    start_migration,
    wait_for_import_state,
    wait_for_migrations,
    wait_until_transfers_released,
)

SLOTS = range(10)


@pytest.fixture
def cluster(start_cluster):
    # The grace period must outlast an election with the harness's extended timeout.
    return start_cluster(2, {"import-grace-ms": 20000}, fault_injection=True)


@pytest.fixture(
    params=[
        pytest.param((0, "kill"), id="kill_source", marks=pytest.mark.sanitize),
        pytest.param((1, "kill"), id="kill_target", marks=pytest.mark.sanitize),
        pytest.param((0, "isolate"), id="isolate_source"),
        pytest.param((1, "isolate"), id="isolate_target"),
    ]
)
def fail_primary(request, cluster):
    """A function that replaces one side's primary, and then ends all faults."""
    shard_index, fault = request.param
    shard = cluster.shards[shard_index]

    def inject_fault():
        primary = shard.wait_for_primary()
        if fault == "kill":
            primary.kill()
        else:
            cluster.network.isolate_nodes(primary)
        shard.wait_for_primary(excluded=primary)
        cluster.network.heal_links()
        if fault == "kill":
            primary.start()
        cluster.wait_until_replicated()

    return inject_fault


def write_live_keys(cluster, slots):
    values = make_strings(2000, slots, prefix="live", value_size=1000)
    write_strings(cluster.shards[0].wait_for_primary().connect(), values)
    return values


def assert_only_owner(cluster, owner, values):
    wait_until_transfers_released(cluster)
    for shard in cluster.shards:
        assert (0 in shard.get_slots()) == (shard is owner)
        assert_shard_contents(shard, values if shard is owner else {})
    assert owner.wait_for_primary().connect().execute_transaction(["INCR", make_key(0)]) == [1]


def test_failover_while_copying(cluster, fail_primary):
    source, target = cluster.shards
    values = write_live_keys(cluster, SLOTS)
    target_primary = target.wait_for_primary()
    cluster.network.delay_links(source.nodes, target.nodes, 0.3)
    start_migration(source, target, SLOTS)
    wait_until(lambda: target_primary.get_info("import")["importing_slots"], "the copy has begun")

    fail_primary()

    wait_for_migrations(source, target)
    owner = target if get_migration_states(source) == ["success"] else source
    assert_only_owner(cluster, owner, values)


def test_failover_after_the_importing_step(cluster, fail_primary):
    source, target = cluster.shards
    values = write_live_keys(cluster, [0])
    run_setslot(target, 0, "IMPORTING", source)

    fail_primary()

    run_setslot(source, 0, "MIGRATING", target)
    run_setslot(source, 0, "NODE", target)
    assert_only_owner(cluster, target, values)


@pytest.mark.parametrize("decision", ["NODE", "STABLE"])
def test_failover_while_the_target_is_prepared(cluster, fail_primary, decision):
    source, target = cluster.shards
    values = write_live_keys(cluster, [0])
    set_slot_migrating(source, target, 0)

    fail_primary()

    if decision == "NODE":
        resume_handoffs(source)
    run_setslot(target, 0, decision, target if decision == "NODE" else None)
    assert_only_owner(cluster, target if decision == "NODE" else source, values)


def test_failover_before_the_target_learns_of_the_handoff(cluster, fail_primary):
    source, target = cluster.shards
    values = write_live_keys(cluster, [0])
    set_slot_migrating(source, target, 0)
    reader = source.wait_for_primary().connect()
    cluster.network.isolate_nodes(*source.nodes)
    resume_handoffs(source)
    wait_until(lambda: reader.execute("DBSIZE") == 0, "the source has committed the handoff")

    fail_primary()

    assert_only_owner(cluster, target, values)


def test_source_resumes_an_open_import_exactly_after_a_failover(cluster, fail_primary):
    target = cluster.shards[1]
    values = write_live_keys(cluster, SLOTS)
    counter = make_key(0, "counter")
    commands = [
        ["IMPORT", "APPLY", "job", "source", sequence, "INCR", counter]
        for sequence in range(1, 201)
    ]
    client = ImportSource(target.wait_for_primary().connect(), SLOTS).client
    assert client.execute_pipeline(commands[:100]) == ["OK"] * 100
    client.send_commands(commands[100:150])

    fail_primary()

    client = target.wait_for_primary().connect()
    assert client.execute_pipeline(commands[90:]) == ["OK"] * 110
    assert client.execute("IMPORT", "COMMIT", "job", 200) == "OK"
    assert_only_owner(cluster, target, values | {counter: "200"})


@pytest.mark.parametrize("step", ["committing", "migrating"])
def test_failover_during_an_import_commit(cluster, fail_primary, step):
    owner, target = cluster.shards
    live_values, imported_values = write_live_keys(cluster, SLOTS), make_strings(500, SLOTS)
    owner_primary = owner.wait_for_primary()
    source = ImportSource(target.wait_for_primary().connect(), SLOTS)
    source.apply_strings(imported_values)
    cluster.network.delay_links(target.nodes, owner.nodes, 0.7)
    source.client.send_commands([["IMPORT", "COMMIT", "job", 500]])
    wait_for_import_state(target, "committing")
    if step == "migrating":
        wait_until(
            lambda: owner_primary.get_info("import")["migrating_slots"], "writes have stopped"
        )

    fail_primary()

    wait_until(lambda: get_import_status(target)["state"] != "committing", "the job has ended", 60)
    if get_import_status(target)["state"] == "committed":
        assert_only_owner(cluster, target, live_values | imported_values)
    else:
        assert_only_owner(cluster, owner, live_values)
