"""The members of a new shard all write its first entry, so they must run one release."""

from harness import get_program
from harness.operations import assert_healthy, get_status, run_operation
from harness.upgrades import find_previous_release


def test_add_shard_refuses_nodes_of_two_releases(start_cluster):
    cluster = start_cluster(1, program_directory=find_previous_release(4), host_count=0)
    nodes = cluster.start_spare_nodes(3)
    addresses = [node.address for node in nodes]
    nodes[0].program = get_program("slotkv-server")
    nodes[0].restart()

    result = run_operation(cluster, "add-shard", *addresses, "--timeout", 30, check=False)

    assert result.returncode == 1
    assert "must run the same release" in result.stderr
    assert len(get_status(cluster)["shards"]) == 1
    assert_healthy(cluster)
