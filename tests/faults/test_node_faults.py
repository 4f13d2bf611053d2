"""One node fails: nothing is lost, its shard keeps serving, and it rejoins by itself."""

import contextlib
import itertools
import random
import time
from datetime import datetime

import pytest

from faults.checked_load import MAX_DURATION_SECONDS
from faults.node_faults import NODE_FAULTS, FaultTarget, wait_for_write
from harness import wait_until
from harness.programs import BUILD_DIRECTORY, LIBFAKETIME_PATH

MARKS_BY_FAULT = {
    "empty_disk": [pytest.mark.sanitize],
    # Each stall doubles the node's hold-off, so the full-size load runs for three minutes.
    "stalled_disk": [pytest.mark.timeout(MAX_DURATION_SECONDS)],
}


@pytest.mark.parametrize(
    "fault", [pytest.param(name, marks=MARKS_BY_FAULT.get(name, [])) for name in NODE_FAULTS]
)
def test_shard_survives_a_fault_of_its_primary_or_a_replica(
    start_fault_cluster, start_load, choose_size, fault
):
    cluster = start_fault_cluster(fault_injection=True)
    load = start_load(cluster)

    for index in range(choose_size(short=2, full=9)):
        shard = cluster.shards[index % 2]
        node = shard.get_replicas()[0] if index % 3 == 1 else shard.wait_for_primary()
        with NODE_FAULTS[fault](FaultTarget(cluster, shard, node)):
            time.sleep(choose_size(short=1, full=2))
            wait_for_write(shard, excluded=node)
        shard.wait_until_replicated()
        time.sleep(0.5)

    load.finish()


@pytest.mark.parametrize("durability", ["fsync", "replicated"])
def test_transfers_survive_overlapping_random_faults_in_both_shards(
    start_fault_cluster, start_load, choose_size, durability
):
    random_seed = choose_size(short=1, full=random.getrandbits(32))
    print(f"fault schedule: {random_seed=}")
    generator = random.Random(random_seed)
    settings = {"durability": durability, "checkpoint-log-size": "1mb", "repl-backlog-size": "64kb"}
    cluster = start_fault_cluster(settings, fault_injection=True)
    load = start_load(cluster)

    for _ in range(choose_size(short=2, full=20)):
        with contextlib.ExitStack() as active_faults:
            for shard in generator.sample(cluster.shards, 2):
                node = generator.choice([shard.wait_for_primary(), *shard.nodes])
                fault = generator.choice(list(NODE_FAULTS.values()))
                active_faults.enter_context(fault(FaultTarget(cluster, shard, node)))
                time.sleep(generator.uniform(0, 0.7))
        cluster.wait_until_replicated()
        time.sleep(generator.uniform(0, 0.5))

    load.finish()


def test_cluster_survives_a_reboot_of_every_node(start_fault_cluster, start_load, choose_size):
    cluster = start_fault_cluster(fault_injection=True)
    load = start_load(cluster)

    for _ in range(choose_size(short=1, full=6)):
        for node in cluster.nodes:
            node.set_disk_fault("disk_stalled")
            time.sleep(0.03)
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.clear_disk_fault("disk_stalled")
            node.discard_marker()
            node.start()
        cluster.wait_until_replicated()
        time.sleep(2)

    load.finish()


@pytest.mark.parametrize("role", ["primary", "replica"])
def test_clock_step_of_one_node_does_not_affect_expiry(
    start_fault_cluster, start_load, choose_size, role
):
    cluster = start_fault_cluster()
    shard = cluster.shards[0]
    node = shard.get_replicas()[0]
    offset_path = node.directory / "clock_offset"

    def set_clock_offset(offset_seconds):
        temporary_path = offset_path.with_suffix(".tmp")
        temporary_path.write_text(f"{offset_seconds:+}\n")
        temporary_path.rename(offset_path)

    set_clock_offset(0)
    node.program = BUILD_DIRECTORY / "tests/harness/slotkv-server-glibc-malloc"
    node.environment |= {
        "LD_PRELOAD": LIBFAKETIME_PATH,
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    node.restart()
    shard.wait_until_replicated()
    load = start_load(cluster)

    for restarts, offset_seconds in itertools.product((False, True), (3600, -3600)):
        set_clock_offset(offset_seconds)
        if restarts:
            node.terminate()  # After SIGKILL, libfaketime would leave files in /dev/shm.
            node.start()
            shard.wait_until_replicated()
            log_time = datetime.fromisoformat(node.read_log().splitlines()[-1].split()[0])
            assert round((log_time.timestamp() - time.time()) / offset_seconds) == 1
        if role == "primary" and shard.wait_for_primary() is not node:
            node.execute("CLUSTER", "FAILOVER")
            wait_until(lambda: shard.wait_for_primary() is node, f"{node} is the primary")
        time.sleep(choose_size(short=1, full=8))

    load.finish()
