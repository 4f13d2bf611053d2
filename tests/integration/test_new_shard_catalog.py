"""A new shard serves and takes slots only once it has the cluster's settings and libraries."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Node, Shard, get_error_code, make_key, run_program
from harness.operations import run_operation

LIBRARY = (
    "#!lua name=seats\nredis.register_function{function_name='get_answer', "
    "flags={'no-writes'}, callback=function() return 42 end}"
)


def cut_both_directions(cluster: Cluster, first: list[Node], second: list[Node]) -> None:
    cluster.network.cut_links(first, second)
    cluster.network.cut_links(second, first)


def test_catalog_passes_a_broken_link_between_the_primaries(start_cluster):
    cluster = start_cluster(1, fault_injection=True)
    old_primary = cluster.shards[0].wait_for_primary()
    old_primary.execute("FUNCTION", "LOAD", LIBRARY)
    old_primary.execute("CLUSTER", "SETCONFIG", "read-only", "yes")
    new_shard = Shard(cluster.start_spare_nodes(3))
    cut_both_directions(cluster, [old_primary], new_shard.nodes[:1])

    run_operation(cluster, "add-shard", *(node.address for node in new_shard.nodes))
    run_operation(cluster, "remove-shard", old_primary.address)

    with new_shard.wait_for_primary().connect() as client:
        assert get_error_code(client.try_execute("SET", "seat", "sold")) == "READONLY"
        assert client.execute("FCALL", "get_answer", 1, "seat") == 42


def test_recreated_shard_accepts_no_write_of_a_read_only_cluster(start_cluster):
    cluster = start_cluster(2, fault_injection=True)
    survivor, lost_shard = cluster.shards
    seed = survivor.wait_for_primary()
    seed.execute("CLUSTER", "SETCONFIG", "read-only", "yes")
    key = make_key(lost_shard.get_slots()[0], "seat")
    shard_id = lost_shard.wait_for_primary().execute("CLUSTER", "MYSHARDID")
    for node in lost_shard.nodes:
        node.kill()
    new_nodes = cluster.start_spare_nodes(3)

    def recreate_shard() -> subprocess.CompletedProcess[str]:
        flags = ["--seed", seed.address, "--shard", shard_id, "--accept-data-loss", "--fenced"]
        return run_program("slotkv", "shard", "recreate", *flags, *(n.address for n in new_nodes))

    with ThreadPoolExecutor() as executor, new_nodes[0].connect() as client:
        recreation = executor.submit(recreate_shard)
        while not recreation.done():
            assert client.try_execute("SET", key, "sold") != "OK"
        recreation.result()
    assert Shard(new_nodes).wait_for_primary().execute("GET", key) is None
