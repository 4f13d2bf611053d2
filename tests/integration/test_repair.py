"""Spares, automatic repair, and nodes that return at a new address or beside a dead voter."""

import signal
import time
from collections.abc import Callable

import pytest

from harness import Cluster, Shard, assert_shard_contents, run_program, wait_until
from harness.operations import assert_healthy, get_node_state, run_operation


def list_spares(cluster):
    lines = run_operation(cluster, "list-spares").stdout.splitlines()[1:]
    return {line.split()[0]: line.split()[-1] for line in lines}


def move_node(cluster, node, settings):
    """Returns a stopped node with another port and the data directory of `node`."""
    [moved_node] = cluster.start_spare_nodes(1)
    moved_node.kill()
    moved_node.wipe_disk()
    node.kill()
    node.data_directory.rename(moved_node.data_directory)
    moved_node.update_config(settings)
    return moved_node


@pytest.mark.sanitize
def test_spares_replace_a_dead_host(start_cluster):
    cluster = start_cluster(2, {"repair-delay-ms": 1000})
    dead_nodes = cluster.agents[-1].nodes
    spares = cluster.start_spare_nodes(len(dead_nodes))
    cluster.execute("SET", "seat", "sold")
    for node in dead_nodes:
        node.kill()
    wait_until(
        lambda: "has no spare" in run_operation(cluster, "check", check=False).stdout,
        "the check names the blocked repair",
    )

    run_operation(cluster, "add-spare", *(node.address for node in spares))

    assert_healthy(cluster)
    assert list_spares(cluster) == {}
    dead_nodes[0].start()
    wait_until(lambda: "was replaced" in get_node_state(dead_nodes[0])["reason"], "it says so")
    for node in cluster.agents[1].nodes:
        node.kill()
    assert cluster.execute("GET", "seat") == "sold"


def test_spares_are_added_listed_and_removed(cluster):
    running, dead = cluster.start_spare_nodes(2)
    refusal = run_operation(cluster, "add-spare", cluster.nodes[1].address, check=False)
    assert "already belongs to shard" in refusal.stderr
    for _ in range(2):
        run_operation(cluster, "add-spare", running.address, dead.address)
    running.restart()
    dead.kill()
    assert list_spares(cluster) == {running.address: "available", dead.address: "unreachable"}

    run_operation(cluster, "remove-spare", running.address, dead.address)

    assert list_spares(cluster) == {}
    refusal = run_operation(cluster, "remove-spare", dead.address, check=False)
    assert "is not a spare" in refusal.stderr
    dead.start()
    wait_until(lambda: "no longer a spare" in dead.read_log(), "it learns of its removal")
    run_operation(cluster, "add-spare", running.address)
    assert list_spares(cluster) == {running.address: "available"}


def test_add_spare_refuses_the_address_of_an_emptied_voter(start_cluster):
    cluster = start_cluster(2, host_count=0)
    voter, *other_voters = cluster.shards[0].nodes
    seed = ["--seed", cluster.shards[1].wait_for_primary().address]
    voter.kill()
    voter.wipe_disk()
    for node in other_voters:
        node.pause()  # Their first message would give the voter its former ID.
    voter.start()

    result = run_program("slotkv", "cluster", "add-spare", *seed, voter.address, check=False)

    assert result.returncode == 1


@pytest.mark.sanitize
def test_node_rejoins_at_a_new_address(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("SET", "seat", "sold")
    node = cluster.shards[0].wait_for_primary()
    node_id = node.get_id()
    moved_node = move_node(cluster, node, {})

    moved_node.start()

    wait_until(lambda: moved_node.execute("GET", "seat") == "sold", "it serves")
    assert moved_node.get_id() == node_id
    assert_healthy(cluster)


def test_members_exchange_their_addresses_without_a_reboot(start_cluster):
    cluster = start_cluster(1, host_count=0)
    cluster.execute("SET", "seat", "sold")
    first, second = nodes = cluster.shards[0].get_replicas()
    for _ in range(2):
        for node in nodes:
            node.kill()
            node.data_directory.rename(node.directory / "detached")
        (first.directory / "detached").rename(second.data_directory)
        (second.directory / "detached").rename(first.data_directory)

        for node in nodes:
            node.start()
        first.execute("CONFIG", "SET", "rejoin-seed", second.address)

        assert_healthy(cluster)
        assert_shard_contents(cluster.shards[0], {"seat": "sold"})


def test_shard_whose_members_all_moved_rejoins_through_one_seed(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("SET", "seat", "sold")
    first, *others = cluster.shards[0].nodes
    seed = move_node(cluster, first, {})
    nodes = [seed, *(move_node(cluster, node, {"rejoin-seed": seed.address}) for node in others)]

    for node in nodes:
        node.start()

    assert_healthy(cluster)
    assert_shard_contents(Shard(nodes), {"seat": "sold"})


def test_shard_survives_a_clean_reboot_beside_a_dead_node(start_cluster):
    cluster = start_cluster(1, {"repair-delay-ms": 1})
    primary = cluster.shards[0].wait_for_primary()
    cluster.shards[0].get_replicas()[0].kill()
    cluster.execute("SET", "seat", "sold")
    wait_until(lambda: "cannot replace" in primary.read_log(), "the node counts as down")

    primary.send_signal(signal.SIGTERM)
    primary.wait_for_exit()
    primary.discard_marker()
    primary.start()

    assert cluster.execute("GETSET", "seat", "free") == "sold"


def test_member_and_spare_can_exchange_addresses(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(1, host_count=0)
    primary, member = cluster.shards[0].wait_for_primary(), cluster.shards[0].get_replicas()[0]
    [spare] = cluster.start_spare_nodes(1)
    run_operation(cluster, "add-spare", spare.address)
    member.kill()
    spare.kill()
    member_directory = member.data_directory.rename(member.directory / "moved_data")
    spare.data_directory.rename(member.data_directory)
    member_directory.rename(spare.data_directory)
    moved_spare, moved_member = member, spare
    moved_spare.start()
    # This would succeed as soon as the spare served under the member's ID.
    check = ["slotkv", "cluster", "check", "--seed", primary.address, "--timeout", 5]
    assert run_program(*check, check=False).returncode == 1

    moved_member.start()

    def is_move_decided() -> bool:
        state = get_node_state(moved_member)
        return state["role"] == "replica" or "empty its data directory" in state["reason"]

    wait_until(is_move_decided, "the shard accepts or refuses the moved member")
    assert get_node_state(moved_spare)["role"] == "unconfigured"
    assert get_node_state(moved_member)["role"] == "replica"


def test_member_at_the_former_address_of_a_spare_does_not_remove_it(start_cluster):
    cluster = start_cluster(1, host_count=0)
    primary, member = cluster.shards[0].wait_for_primary(), cluster.shards[0].get_replicas()[0]
    [spare] = cluster.start_spare_nodes(1)
    run_operation(cluster, "add-spare", spare.address)
    moved_spare = move_node(cluster, spare, {})
    member.kill()
    member.data_directory.rename(spare.data_directory)
    spare.start()
    run_program("slotkv", "cluster", "check", "--seed", primary.address, "--timeout", 30)
    time.sleep(1)  # Lets the primary look for used spares.

    moved_spare.start()

    command = ["slotkv", "cluster", "list-spares", "--seed", primary.address]
    wait_until(lambda: moved_spare.address in run_program(*command).stdout, "the spare is listed")
