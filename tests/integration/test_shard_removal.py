"""`slotkv cluster remove-shard` of a shard that has never formed, or that gets slots meanwhile."""

from collections.abc import Callable

import pytest

from harness import Cluster, ReplyError, Shard, make_key, run_program, wait_until
from harness.operations import (
    get_node_state,
    get_shard_values,
    interrupt_operation,
    is_founder,
    run_operation,
    start_command,
)
from harness.transfers import (
    ImportSource,
    get_migration_states,
    migrate_slots,
    start_migration,
    wait_for_migrations,
)


def plan_shards(cluster, shard_count):
    """Interrupts an `add-shard` whose nodes cannot reach each other. Returns them and the IDs."""
    nodes = cluster.start_spare_nodes(3 * shard_count)
    old_nodes = [node for shard in cluster.shards for node in shard.nodes]
    cluster.network.cut_links(nodes, nodes)

    def list_shard_ids():
        return [get_node_state(node)["shard_id"] for node in nodes if is_founder(node)]

    def is_plan_known():
        maps = (node.execute("CLUSTER", "NODES") for node in old_nodes)
        return len(list_shard_ids()) == shard_count and all(nodes[0].address in m for m in maps)

    addresses = [node.address for node in nodes]
    interrupt_operation(cluster, "add-shard", *addresses, condition=is_plan_known)
    return nodes, list_shard_ids()


def test_planned_shards_are_removed_once_their_nodes_are_stopped(start_cluster):
    cluster = start_cluster(2, fault_injection=True)
    nodes, shard_ids = plan_shards(cluster, 2)
    arguments = [cluster, "remove-shard", shard_ids[0]]
    assert "is running" in run_operation(*arguments, "--fenced", check=False).stderr
    for node in nodes:
        node.kill()
    assert "add --fenced" in run_operation(*arguments, check=False).stderr

    for shard_id in [shard_ids[0], *shard_ids]:
        run_operation(cluster, "remove-shard", shard_id, "--fenced")

    for node in set(cluster.nodes) - set(nodes):
        node.kill()
    cluster.network.heal_links()
    for node in cluster.nodes:
        node.start()
    assert len(get_shard_values(cluster, "nodes")) == 2


def test_planned_shard_is_not_removed_while_a_recovered_one_awaits_it(start_cluster):
    cluster = start_cluster(1, fault_injection=True)
    cluster.execute("SET", "seat", "sold")
    nodes, [shard_id] = plan_shards(cluster, 1)
    survivor = cluster.shards[0].wait_for_primary()
    for node in {*nodes, *cluster.shards[0].nodes} - {survivor}:
        node.kill()
    removal = ["slotkv", "cluster", "remove-shard", "--seed", survivor.address, shard_id]
    recovery = run_program(
        "slotkv", "shard", "recover", "--node", survivor.address, "--fenced", check=False
    )
    assert recovery.returncode == 1 and "refuses reads and writes" in recovery.stderr
    assert "--skip-other-shards" in get_node_state(survivor)["reason"]

    # The survivor would have the same state if it had missed the founding and a migration.
    for flag in ("--dry-run", "--fenced"):
        assert "may have formed" in run_program(*removal, flag, check=False).stderr
    with pytest.raises(ReplyError, match="may have formed"):
        survivor.execute("CLUSTER", "CANCELSHARD", shard_id)

    run_program("slotkv", "shard", "recover", "--node", survivor.address, "--skip-other-shards")
    wait_until(lambda: not get_node_state(survivor)["reason"], "the survivor serves")
    run_program(*removal, "--fenced")

    assert survivor.execute("GET", "seat") == "sold"


def test_stopped_shard_that_has_formed_is_not_removed(cluster):
    kept_shard, stopped_shard = cluster.shards
    shard_id = get_node_state(stopped_shard.nodes[0])["shard_id"]
    for node in stopped_shard.nodes:
        node.kill()

    result = run_operation(
        cluster, "remove-shard", shard_id, "--fenced", "--timeout", 1, check=False
    )

    assert result.returncode == 1
    with pytest.raises(ReplyError, match="not the ID of a planned shard"):
        kept_shard.wait_for_primary().execute("CLUSTER", "CANCELSHARD", shard_id)


def test_remove_shard_moves_a_slot_that_an_import_has_added_meanwhile(cluster):
    primary = cluster.shards[1].wait_for_primary()
    command = ["cluster", "remove-shard", "--seed", cluster.get_seed().address, primary.address]
    with primary.connect() as client:
        job = ImportSource(client, range(1))
        job.apply_strings({make_key(0): "sold"})
        with start_command(*command, "--timeout", 20) as run:
            wait_until(
                lambda: not get_node_state(primary)["owned_slots"],
                "the shard is drained",
            )
            assert job.try_commit() == "OK"

            assert run.wait(timeout=60) == 0
    assert cluster.execute("GET", make_key(0)) == "sold"


def test_concurrent_removals_of_different_shards_succeed(start_cluster):
    cluster = start_cluster(4)
    command = ["cluster", "remove-shard", "--seed", cluster.shards[0].nodes[0].address]
    first_id, second_id = (get_node_state(s.nodes[0])["shard_id"] for s in cluster.shards[2:])

    with start_command(*command, first_id) as first_run:
        run_program("slotkv", *command, second_id)

        assert first_run.wait(timeout=120) == 0
    assert len(cluster.shards[0].wait_for_primary().execute("CLUSTER", "SHARDS")) == 2


def interrupt_removal_and_restart(cluster: Cluster, shard: Shard) -> None:
    """Kills a `remove-shard` of `shard` before a slot has moved, and restarts every node."""
    cluster.network.cut_links(shard.nodes, list(set(cluster.nodes) - set(shard.nodes)))
    interrupt_operation(
        cluster,
        "remove-shard",
        shard.nodes[0].address,
        condition=lambda: get_migration_states(shard),
    )
    shard.wait_for_primary().execute("CLUSTER", "CANCELSLOTMIGRATIONS")
    cluster.network.heal_links()
    for node in cluster.nodes:
        node.restart()
    cluster.wait_until_replicated()


def test_retiring_shard_takes_no_slots_after_a_restart(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(3, fault_injection=True)
    kept_shard, first_shard, second_shard = cluster.shards
    first_slots = first_shard.get_slots()
    interrupt_removal_and_restart(cluster, first_shard)
    wait_for_migrations(kept_shard)
    earlier_states = get_migration_states(kept_shard)  # Of the interrupted removal.
    assert set(earlier_states) <= {"cancelled", "failed"}

    start_migration(kept_shard, first_shard, [0])
    wait_for_migrations(kept_shard)
    assert get_migration_states(kept_shard) == ["failed", *earlier_states]
    run_operation(cluster, "remove-shard", second_shard.nodes[0].address)

    assert first_shard.get_slots() == first_slots
    assert "being removed" in str(run_operation(cluster, "check"))
    run_operation(cluster, "remove-shard", first_shard.nodes[0].address)
    assert get_shard_values(cluster, "slots") == ["0-16383"]


def test_last_shard_stays_and_a_removal_can_be_cancelled(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(2, fault_injection=True)
    last_shard, retiring_shard = cluster.shards
    interrupt_removal_and_restart(cluster, retiring_shard)

    result = run_operation(cluster, "remove-shard", last_shard.nodes[0].address, check=False)
    run_operation(cluster, "remove-shard", "--cancel", retiring_shard.nodes[0].address)

    assert result.returncode == 1 and "only shard that is not being removed" in result.stderr
    assert "being removed" not in str(run_operation(cluster, "check"))
    migrate_slots(last_shard, retiring_shard, [0])
