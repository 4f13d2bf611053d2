"""Nodes that `slotkv shard recover` or `recreate` discards never serve beside their successors."""

import socket
import time

import pytest

from harness import (
    Shard,
    assert_shard_contents,
    get_error_code,
    make_key,
    make_redirect,
    run_program,
    wait_until,
)
from harness.operations import get_node_state
from harness.ports import HOST
from harness.transfers import finish_handoff, set_slot_migrating

KEY = make_key(16383)


def kill_nodes_for_repair(cluster, repair):
    """Returns the killed nodes of the last shard, and the arguments that discard them."""
    shard = cluster.shards[-1]
    primary = shard.wait_for_primary()
    lost_nodes = shard.get_replicas() if repair == "recover" else shard.nodes
    for node in lost_nodes:
        node.kill()
    if repair == "recover":
        wait_until(lambda: not get_node_state(primary)["has_primary"], "the quorum is lost")
        return lost_nodes, ["shard", "recover", "--fenced", "--node", primary.address]
    return lost_nodes, [
        *("shard", "recreate", "--seed", cluster.get_seed().address, "--accept-data-loss"),
        "--fenced",
        *("--shard", primary.address, *(node.address for node in cluster.start_spare_nodes(3))),
    ]


@pytest.mark.parametrize("repair", ["recover", "recreate"])
@pytest.mark.parametrize("unreachable_count", [0, 1, 2])
def test_repair_refuses_unreachable_members_unless_they_are_fenced(
    cluster, cleanup, repair, unreachable_count
):
    lost_nodes, arguments = kill_nodes_for_repair(cluster, repair)
    for node in lost_nodes[:unreachable_count]:
        # A listener with a full accept queue drops connection attempts, as a partition does.
        cleanup.enter_context(socket.create_server((HOST, node.port), backlog=0))
        cleanup.enter_context(socket.create_connection((HOST, node.port)))

    # A firewall also refuses connections, so the other members need the flag too.
    unfenced_arguments = [argument for argument in arguments if argument != "--fenced"]
    assert "may still be serving" in run_program("slotkv", *unfenced_arguments, check=False).stderr

    run_program("slotkv", *arguments)
    assert cluster.execute("GET", KEY) is None


@pytest.mark.sanitize
@pytest.mark.parametrize(
    ("repair", "shard_count"), [("recover", 1), ("recover", 2), ("recreate", 2)]
)
def test_discarded_quorum_acknowledges_nothing_after_a_restart(start_cluster, repair, shard_count):
    cluster = start_cluster(shard_count, {"unavailable-timeout-ms": 10_000}, fault_injection=True)
    cluster.execute("SET", KEY, "old")
    cluster.wait_until_replicated()
    lost_nodes, arguments = kill_nodes_for_repair(cluster, repair)
    run_program("slotkv", *arguments)
    kept_nodes = [node for node in cluster.nodes if node not in lost_nodes]
    [successor] = [
        node
        for node in kept_nodes
        if get_node_state(node)["role"] == "primary"
        if get_node_state(node)["owned_slots"].endswith("16383")
    ]
    term = get_node_state(successor)["term"]

    # The discarded nodes elect a primary before they hear from any other node.
    cluster.network.cut_links(kept_nodes, lost_nodes)
    for node in lost_nodes:
        node.update_config({"election-timeout-ms": 450})
        node.start()
    [old_primary] = wait_until(
        lambda: [node for node in lost_nodes if get_node_state(node)["role"] == "primary"],
        "the discarded nodes have a primary",
    )
    with old_primary.connect() as client:
        client.send_commands([["SET", KEY, "lost"]])
        time.sleep(0.3)
        cluster.network.heal_links()
        # The tombstone can arrive before the new owner of the slot is known.
        assert get_error_code(client.read_reply()) in ("MOVED", "CLUSTERDOWN")

        time.sleep(2)
        assert client.try_execute("GET", KEY) == make_redirect(KEY, successor)
        assert "removed" in str(
            client.try_execute("IMPORT", "BEGIN", "job", "SLOTSRANGE", 16383, 16383)
        )
    assert get_node_state(successor)["term"] == term


def wait_until_discarded(node):
    wait_until(lambda: "was removed" in get_node_state(node)["reason"], f"{node} is discarded")


@pytest.mark.sanitize
@pytest.mark.parametrize("repair", ["recover", "recreate"])
def test_discarded_node_stays_discarded_behind_a_partition(start_cluster, repair):
    cluster = start_cluster(2, {"unavailable-timeout-ms": 200}, fault_injection=True)
    lost_nodes, arguments = kill_nodes_for_repair(cluster, repair)
    run_program("slotkv", *arguments)
    # Without a quorum, this node cannot write what it hears to its log.
    informed_node, uninformed_node = lost_nodes[:2]
    informed_node.start()
    wait_until_discarded(informed_node)
    informed_node.terminate()

    cluster.network.isolate_nodes(*lost_nodes)
    for node in (informed_node, uninformed_node):
        node.update_config({"election-timeout-ms": 450})
        node.start()

    wait_until_discarded(uninformed_node)
    for node in (informed_node, uninformed_node):
        with node.connect() as client:
            reply = client.try_execute("SET", KEY, "lost")
        assert get_error_code(reply) == ("MOVED" if repair == "recover" else "CLUSTERDOWN")


@pytest.mark.parametrize(
    ("repair", "shard_count"), [("recover", 1), ("recover", 2), ("recreate", 2)]
)
def test_discarded_quorum_that_reaches_nobody_else_never_serves(start_cluster, repair, shard_count):
    cluster = start_cluster(shard_count, {"unavailable-timeout-ms": 200}, fault_injection=True)
    lost_nodes, arguments = kill_nodes_for_repair(cluster, repair)
    run_program("slotkv", *arguments)
    cluster.network.isolate_nodes(*lost_nodes)
    for node in lost_nodes:
        node.start()

    with Shard(lost_nodes).wait_for_primary().connect() as client:
        for command in [["SET", KEY, "lost"], ["GET", KEY]] * 4:
            assert get_error_code(client.try_execute(*command)) == "CLUSTERDOWN"
        assert "slotkv shard recover" in client.get_info("replication")["unavailable_reason"]

    cluster.network.heal_links()
    for node in lost_nodes:
        wait_until_discarded(node)


def test_shard_that_missed_the_tombstone_confirms_no_discarded_node(start_cluster):
    cluster = start_cluster(2, {"unavailable-timeout-ms": 200}, fault_injection=True)
    old_nodes = list(cluster.nodes)
    lost_nodes, arguments = kill_nodes_for_repair(cluster, "recreate")
    new_nodes = [node for node in cluster.nodes if node not in old_nodes]
    cluster.network.isolate_nodes(*new_nodes)
    assert run_program("slotkv", *arguments, "--timeout", 3, check=False).returncode == 1
    for node in lost_nodes:
        node.start()

    for nodes in (lost_nodes, new_nodes):
        with Shard(nodes).wait_for_primary().connect() as client:
            for _ in range(5):
                assert get_error_code(client.try_execute("SET", KEY, "lost")) == "CLUSTERDOWN"


def test_recover_confirms_two_restarted_nodes_and_keeps_the_third(shard):
    shard.wait_for_primary().execute("SET", KEY, "sold")
    for node in shard.nodes:
        node.kill()
    for node in shard.nodes[:2]:
        node.start()
    primary = shard.wait_for_primary()
    wait_until(lambda: shard.nodes[2].address in get_node_state(primary)["reason"], "it waits")

    run_program("slotkv", "shard", "recover", "--node", primary.address)

    assert primary.execute("APPEND", KEY, "!") == 5
    shard.nodes[2].start()
    assert_shard_contents(shard, {KEY: "sold!"})


def test_recover_refuses_a_node_that_is_cut_off_from_a_serving_primary(start_cluster):
    cluster = start_cluster(1, fault_injection=True)
    node = cluster.shards[0].get_replicas()[0]
    cluster.network.isolate_nodes(node)
    wait_until(lambda: not get_node_state(node)["has_primary"], "the replica is cut off")

    result = run_program("slotkv", "shard", "recover", "--node", node.address, check=False)

    assert "is serving as the primary" in result.stderr


def test_discarded_node_rejoins_only_with_an_empty_data_directory(cluster):
    [node, _], arguments = kill_nodes_for_repair(cluster, "recover")
    run_program("slotkv", *arguments)
    node.start()
    wait_until_discarded(node)
    survivor = arguments[-1]
    join = ["cluster", "replace-node", "--seed", survivor, "--shard", survivor]
    join += ["--new", node.address]

    recovery = run_program("slotkv", "shard", "recover", "--node", node.address, check=False)
    assert "second owner" in recovery.stderr
    assert "needs an empty data directory" in run_program("slotkv", *join, check=False).stderr

    node.kill()
    node.wipe_disk()
    node.start()
    run_program("slotkv", *join)
    assert cluster.execute("SET", KEY, "new") == "OK"


@pytest.mark.sanitize
@pytest.mark.parametrize("knows_job", [False, True])
def test_recovered_shard_gives_up_a_slot_whose_handoff_it_lost(cluster, knows_job):
    target, source = cluster.shards
    cluster.execute("SET", KEY, "old")
    if knows_job:
        set_slot_migrating(source, target, 16383)
    source.wait_until_replicated()
    survivor = source.get_replicas()[0]
    survivor.kill()
    if not knows_job:
        set_slot_migrating(source, target, 16383)
    finish_handoff(source, target, 16383)
    cluster.execute("SET", KEY, "new")
    for node in source.nodes:
        if node is not survivor:
            node.kill()
    survivor.start()

    run_program("slotkv", "shard", "recover", "--fenced", "--node", survivor.address)

    with survivor.connect() as client:
        assert client.try_execute("GET", KEY) == make_redirect(KEY, target.wait_for_primary())
        assert client.execute("DBSIZE") == 0
    assert cluster.execute("GET", KEY) == "new"
