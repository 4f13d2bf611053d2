"""Commands that run at once leave no shard that is only planned."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.operations import assert_healthy, get_shard_values, run_operation


def test_concurrent_add_shard_commands_leave_no_planned_shard(start_cluster):
    cluster = start_cluster(1)
    new_nodes = cluster.start_spare_nodes(9)
    arguments = [cluster, "add-shard", *(node.address for node in new_nodes)]
    new_nodes[-1].pause()
    with ThreadPoolExecutor(max_workers=6) as executor:
        runs = [executor.submit(run_operation, *arguments, check=False) for _ in range(6)]
        wait(runs, timeout=0.5)  # Their first requests wait in the socket.
        new_nodes[-1].resume()

    assert any(run.result().returncode == 0 for run in runs), runs[0].result().stderr
    assert len(get_shard_values(cluster, "nodes")) == 4
    assert_healthy(cluster)


@pytest.mark.xfail(raises=AssertionError, reason="each command founds a part of its own plan")
def test_add_shard_commands_with_overlapping_nodes_leave_no_planned_shard(start_cluster):
    cluster = start_cluster(1)
    new_nodes = cluster.start_spare_nodes(7)
    addresses = [node.address for node in new_nodes]
    arguments = [cluster, "add-shard", "--timeout", 5]
    new_nodes[3].pause()
    with ThreadPoolExecutor(max_workers=2) as executor:
        runs = [
            executor.submit(run_operation, *arguments, *subset, check=False)
            for subset in (addresses[:6], addresses[1:])
        ]
        wait(runs, timeout=0.5)  # Their first requests wait in the socket.
        new_nodes[3].resume()

    run_operation(cluster, "check", "--timeout", 5)
