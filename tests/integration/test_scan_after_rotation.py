"""The members of a shard keep one hash seed across a rotation of the cluster secret."""

import pytest

from harness import wait_until
from harness.keys import make_strings, write_strings
from harness.upgrades import find_previous_release, upgrade_node, wait_for_latest_version


def rotate_cluster_secret(cluster) -> None:
    secret_path = cluster.password_path.with_name("cluster-secret")
    old_secret = secret_path.read_text()
    for secret, accepted_secret in ((old_secret, "new"), ("new", old_secret), ("new", "new")):
        secret_path.write_text(secret)
        secret_path.with_suffix(".accepted").write_text(accepted_secret)
        for node in cluster.nodes:
            node.execute("ACL", "LOAD")


def scan_alternately(shard, *command: str) -> list[str]:
    cursor, elements = "0", []
    for node in shard.nodes * 20:
        with node.connect(readonly=True) as client:
            cursor, page = client.execute(*command, cursor, "COUNT", 100)
        elements += page
        if cursor == "0":
            return sorted(elements)
    pytest.fail(f"60 calls with COUNT 100 returned {len(set(elements))} distinct elements")


@pytest.mark.parametrize("has_checkpoint", [False, True], ids=["log", "checkpoint"])
def test_scan_alternates_between_members_after_a_secret_rotation(start_cluster, has_checkpoint):
    cluster = start_cluster(1, password="password", host_count=0)
    [shard] = cluster.shards
    replica = shard.get_replicas()[0]
    values = make_strings(1000, [0])
    with shard.wait_for_primary().connect() as client:
        client.execute("SADD", "set", *values)
        write_strings(client, values)
    if has_checkpoint:
        wait_until(lambda: replica.execute("DBSIZE") > len(values), "the replica has all keys")
        old_index = replica.get_info()["checkpoint_index"]
        replica.execute("BGSAVE")
        wait_until(
            lambda: replica.get_info()["checkpoint_index"] > old_index, "the checkpoint is written"
        )
    rotate_cluster_secret(cluster)

    replica.restart()
    shard.wait_until_readable()

    assert scan_alternately(shard, "SCAN") == sorted([*values, "set"])
    assert scan_alternately(shard, "SSCAN", "set") == sorted(values)


def test_upgraded_shard_keeps_its_seed_after_a_secret_rotation(start_cluster):
    programs = find_previous_release(4)
    cluster = start_cluster(1, password="password", program_directory=programs, host_count=0)
    [shard] = cluster.shards
    values = make_strings(1000, [0])
    with shard.wait_for_primary().connect() as client:
        write_strings(client, values)
    for node in shard.nodes:
        upgrade_node(shard, node)
    wait_for_latest_version(shard)
    cluster.execute("SET", "upgraded", 1)
    replica = shard.get_replicas()[0]
    wait_until(lambda: replica.execute("DBSIZE") > len(values), "the replica has all keys")
    old_index = replica.get_info()["checkpoint_index"]

    rotate_cluster_secret(cluster)

    wait_until(lambda: replica.get_info()["checkpoint_index"] > old_index, "it has a checkpoint")
    replica.restart()
    shard.wait_until_readable()
    assert scan_alternately(shard, "SCAN") == sorted([*values, "upgraded"])
