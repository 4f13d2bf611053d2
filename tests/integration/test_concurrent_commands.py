"""Commands that run at once leave no shard that is only planned, or fenced."""

import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import make_key, wait_until
from harness.operations import assert_healthy, get_shard_values, run_operation, start_command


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


def test_add_shard_commands_with_overlapping_nodes_leave_no_planned_shard(start_cluster):
    cluster = start_cluster(1)
    new_nodes = cluster.start_spare_nodes(7)
    addresses = [node.address for node in new_nodes]
    arguments = [cluster, "add-shard"]
    new_nodes[3].pause()
    with ThreadPoolExecutor(max_workers=2) as executor:
        runs = [
            executor.submit(run_operation, *arguments, *subset, check=False)
            for subset in (addresses[:6], addresses[1:])
        ]
        wait(runs, timeout=0.5)  # Their first requests wait in the socket.
        new_nodes[3].resume()

    assert sorted(run.result().returncode for run in runs) == [0, 1]
    assert len(get_shard_values(cluster, "nodes")) == 3


def count_registrations(shard):
    """Each `recreate` sends one ADDSUBSTITUTE before its fences, and one after them."""
    statistics = (node.get_info("commandstats") for node in shard.nodes)
    lines = (entry.get("cmdstat_cluster|addsubstitute", "calls=0") for entry in statistics)
    return sum(int(line.split(",")[0].removeprefix("calls=")) for line in lines)


@pytest.mark.parametrize("has_same_nodes", [True, False])
def test_recreate_does_not_fence_the_substitute_of_a_stalled_one(start_cluster, has_same_nodes):
    cluster = start_cluster(2, fault_injection=True)
    kept_shard, lost_shard = cluster.shards
    addresses = [node.address for node in cluster.start_spare_nodes(3 if has_same_nodes else 6)]
    command = ["shard", "recreate", "--seed", kept_shard.nodes[0].address, "--accept-data-loss"]
    command += ["--fenced", "--shard", lost_shard.nodes[0].execute("CLUSTER", "MYSHARDID")]
    for node in lost_shard.nodes:
        node.kill()
    cluster.network.delay_links(kept_shard.nodes, kept_shard.nodes, 0.05)

    with start_command(*command, *addresses[:3]) as first_run:
        wait_until(lambda: count_registrations(kept_shard) >= 2, "it registers its shard")
        first_run.send_signal(signal.SIGSTOP)
        with start_command(*command, *addresses[-3:], "--timeout", 4) as second_run:
            wait_until(
                lambda: second_run.poll() is not None or count_registrations(kept_shard) >= 4,
                "the second command ends, or has fenced that shard",
            )
            first_run.send_signal(signal.SIGCONT)
            second_run.wait(timeout=60)
        cluster.network.heal_links()

        assert first_run.wait(timeout=60) == 0
    assert cluster.execute("SET", make_key(16383), "sold") == "OK"
    assert len(get_shard_values(cluster, "nodes")) == 2
