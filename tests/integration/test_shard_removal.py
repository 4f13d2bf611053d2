"""`slotkv cluster remove-shard` of a shard that has never formed, or that gets slots meanwhile."""

import signal
from collections.abc import Callable

import pytest

from harness import Cluster, ReplyError, make_key, run_program, wait_until
from harness.operations import (
    assert_healthy,
    get_node_state,
    get_shard_values,
    interrupt_operation,
    run_operation,
    start_command,
)
from harness.transfers import ImportSource, get_migration_states


def plan_shards(cluster, shard_count):
    """Interrupts an `add-shard` whose nodes cannot reach each other. Returns them and the IDs."""
    nodes = cluster.start_spare_nodes(3 * shard_count)
    old_nodes = [node for shard in cluster.shards for node in shard.nodes]
    cluster.network.cut_links(nodes, nodes)

    def list_shard_ids():
        return [state["shard_id"] for state in map(get_node_state, nodes) if state["commit_index"]]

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
    run_program("slotkv", "shard", "recover", "--node", survivor.address, "--fenced")
    assert "--skip-other-shards" in get_node_state(survivor)["reason"]

    # The survivor would have the same state if it had missed the founding and a migration.
    for flag in ("--dry-run", "--fenced"):
        assert "may have formed" in run_program(*removal, flag, check=False).stderr
    with pytest.raises(ReplyError, match="may have formed"):
        survivor.execute("CLUSTER", "CANCELSHARD", shard_id)

    survivor.execute("CLUSTER", "RECOVER", "SKIPSHARDS")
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
                lambda: "cmdstat_cluster|retireshard" in primary.get_info("commandstats"),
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


def test_removal_waits_for_a_lock_on_a_former_primary(cluster):
    replica = next(n for n in cluster.shards[0].nodes if get_node_state(n)["role"] == "replica")
    removal = ["remove-shard", cluster.shards[1].nodes[0].address]
    with replica.connect() as client:
        client.execute("CLIENT", "SETNAME", "slotkv-removal-lock-other")
        result = run_operation(cluster, *removal, "--timeout", 2, check=False)

    assert f"has locked {replica.address}" in result.stderr
    assert get_shard_values(cluster, "slots") == ["0-8191", "8192-16383"]
    run_operation(cluster, *removal)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restart ends a node's lock")
def test_removal_lock_outlasts_a_restart_of_the_locked_nodes(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(3, fault_injection=True)
    seed, first_node, second_node = (shard.nodes[0] for shard in cluster.shards)
    command = ["cluster", "remove-shard", "--seed", seed.address]
    cluster.network.isolate_nodes(*cluster.shards[1].nodes)

    with start_command(*command, first_node.address) as first_run:
        wait_until(lambda: get_migration_states(cluster.shards[1]), "the first drain starts")
        first_run.send_signal(signal.SIGSTOP)
        cluster.network.heal_links()
        for node in cluster.nodes:
            node.restart()
        assert_healthy(cluster)

        result = run_program("slotkv", *command, second_node.address, "--timeout", 5, check=False)

    assert "has locked" in result.stderr
