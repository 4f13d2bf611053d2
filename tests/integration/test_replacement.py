"""A replacement that the primary drives from its log, and the memory limits of absent members."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (
    ReplyError,
    Shard,
    assert_shard_contents,
    convert_to_dict,
    get_error_code,
    wait_until,
)
from harness.operations import assert_healthy, get_node_state, get_shard_values, run_operation


def get_member_addresses(cluster):
    return {node["address"] for node in get_shard_values(cluster, "nodes")[0]}


@pytest.mark.sanitize
@pytest.mark.parametrize("fault", ["kill", "pause", "disk_full"])
def test_replace_node_finishes_while_the_other_replica_is_faulty(start_cluster, fault):
    cluster = start_cluster(1, fault_injection=True)
    primary = cluster.shards[0].wait_for_primary()
    old_node, faulty_node = cluster.shards[0].get_replicas()
    [new_node] = cluster.start_spare_nodes(1)
    if fault == "disk_full":
        faulty_node.set_disk_fault(fault)
    else:
        getattr(faulty_node, fault)()

    run_operation(cluster, "replace-node", "--old", old_node.address, "--new", new_node.address)

    old_node.kill()
    assert primary.execute("SET", "seat", "sold") == "OK"
    assert_shard_contents(Shard([primary, new_node]), {"seat": "sold"})


def test_next_primary_finishes_a_recorded_replacement(start_cluster):
    cluster = start_cluster(1)
    primary = cluster.shards[0].wait_for_primary()
    old_node, kept_node = cluster.shards[0].get_replicas()
    [new_node] = cluster.start_spare_nodes(1)
    arguments = [old_node.get_id(), new_node.get_id(), new_node.address, new_node.peer_port]
    new_node.pause()
    assert primary.execute("CLUSTER", "REPLACEMEMBER", *arguments) == "OK"
    wait_until(lambda: new_node.address in kept_node.execute("CLUSTER", "NODES"), "it commits")

    primary.kill()
    new_node.resume()

    wait_until(lambda: old_node.address not in kept_node.execute("CLUSTER", "NODES"), "it ends")
    old_node.kill()
    primary.start()
    assert get_member_addresses(cluster) == {primary.address, kept_node.address, new_node.address}


def test_replace_node_supersedes_a_replacement_whose_new_node_died(start_cluster):
    cluster = start_cluster(1)
    primary = cluster.shards[0].wait_for_primary()
    old_node, kept_node = cluster.shards[0].get_replicas()
    dead_node, new_node = cluster.start_spare_nodes(2)
    arguments = [old_node.get_id(), dead_node.get_id(), dead_node.address, dead_node.peer_port]
    dead_node.kill()
    assert primary.execute("CLUSTER", "REPLACEMEMBER", *arguments) == "OK"

    run_operation(cluster, "replace-node", "--old", old_node.address, "--new", new_node.address)

    assert get_member_addresses(cluster) == {primary.address, kept_node.address, new_node.address}


def test_waiting_replace_node_does_not_undo_a_later_change(start_cluster):
    cluster = start_cluster(1, fault_injection=True)
    primary = cluster.shards[0].wait_for_primary()
    old_node, kept_node = cluster.shards[0].get_replicas()
    stalled_node, new_node = cluster.start_spare_nodes(2)
    stalled_node.set_disk_fault("disk_stalled")
    arguments = [cluster, "replace-node", "--timeout", 30, "--old", old_node.address, "--new"]

    with ThreadPoolExecutor() as executor:
        first_run = executor.submit(run_operation, *arguments, stalled_node.address, check=False)
        wait_until(
            lambda: stalled_node.address in primary.execute("CLUSTER", "NODES"), "it commits"
        )
        run_operation(*arguments, new_node.address)
        stalled_node.clear_disk_fault("disk_stalled")

    assert "superseded or canceled" in first_run.result().stderr
    assert get_member_addresses(cluster) == {primary.address, kept_node.address, new_node.address}


def test_replace_node_with_an_outdated_map_removes_no_promoted_learner(start_cluster):
    cluster = start_cluster(2, fault_injection=True)
    seed_shard, shard = cluster.shards
    primary = shard.wait_for_primary()
    first_old_node, second_old_node = shard.get_replicas()
    first_node, second_node = cluster.start_spare_nodes(2)
    first_id = first_node.get_id()
    first_node.pause()
    arguments = [first_old_node.get_id(), first_id, first_node.address, first_node.peer_port]
    assert primary.execute("CLUSTER", "REPLACEMEMBER", *arguments) == "OK"
    wait_until(
        lambda: all(first_id in node.execute("CLUSTER", "NODES") for node in seed_shard.nodes),
        "the seed's shard lists the learner",
    )
    cluster.network.cut_links([*shard.nodes, first_node, second_node], seed_shard.nodes)
    first_node.resume()

    def list_members() -> set[str]:
        members = get_node_state(primary)["members"]
        return {convert_to_dict(member)["endpoint"] for member in members}

    expected_members = {primary.address, second_old_node.address, first_node.address}
    wait_until(lambda: list_members() == expected_members, "the first replacement ends")
    options = ["--old", second_old_node.address, "--new", second_node.address]

    run_operation(cluster, "replace-node", "--timeout", 2, *options, check=False)

    assert list_members() == expected_members
    with pytest.raises(ReplyError, match="min-voters=3"):
        primary.execute("CLUSTER", "REMOVEMEMBER", first_id, 3)
    cluster.network.heal_links()
    run_operation(cluster, "replace-node", *options)
    assert list_members() == {primary.address, first_node.address, second_node.address}


def test_replace_node_accepts_a_new_node_at_the_old_address(start_cluster):
    cluster = start_cluster(1)
    cluster.execute("SET", "seat", "sold")
    node = cluster.shards[0].get_replicas()[0]
    node.kill()
    node.wipe_disk()
    node.start()

    run_operation(cluster, "replace-node", "--old", node.address, "--new", node.address)

    assert get_node_state(node)["role"] == "replica"
    assert node.execute("GET", "seat") == "sold"
    assert_healthy(cluster)


def test_maxmemory_of_a_dead_member_binds_the_shard_again_when_it_returns(start_cluster):
    [shard] = start_cluster(1, {"maxmemory": "16mb"}).shards
    client = shard.wait_for_primary().connect()
    small_node = shard.get_replicas()[0]
    values = {}

    def try_write():
        key, value = f"key{len(values)}", "x" * 500_000
        reply = client.try_execute("SET", key, value)
        if reply == "OK":
            values[key] = value
        else:
            assert get_error_code(reply) == "OOM"
        return reply == "OK"

    while try_write():
        pass
    small_node.kill()
    for node in shard.nodes:
        if node is not small_node:
            node.execute("CONFIG", "SET", "maxmemory", "64mb")
    wait_until(try_write, "writes resume")
    assert all(try_write() for _ in range(20))

    small_node.start()
    assert_shard_contents(shard, values)
    assert not try_write()
    small_node.execute("CONFIG", "SET", "maxmemory", "64mb")
    wait_until(try_write, "writes resume")
