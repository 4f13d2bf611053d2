"""Each state of a continuous backup is a prefix of the history, whatever has failed meanwhile."""

import itertools
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

import pytest

from harness import make_key
from harness.archives import Follower
from harness.background import repeat_in_background
from harness.clocks import ClockFault, NodeClocks
from harness.cluster import Cluster
from harness.imports import run_import
from harness.proxy import Proxy
from harness.restored_prefixes import AppendWorkload, State, Write, find_violations, read_state
from harness.transfers import migrate_slots

KEYS = [make_key(slot) for slot in range(0, 16384, 400)]
MOVING_SLOTS = range(2000)
CLOCK_OFFSET_SECONDS = 0.1
MAX_SKEW_MS = 1000
RESTORE_COUNT = 16


def test_restored_states_are_prefixes_under_faults(
    start_cluster: Callable[..., Cluster],
    start_proxy: Callable[..., Proxy],
    start_follower: Callable[..., Follower],
    tmp_path: Path,
) -> None:
    cluster, target = start_cluster(3, host_count=0), start_cluster(2)
    first, second, third = cluster.shards
    for node in second.nodes:  # A cut by time alone then divides transactions and handoffs.
        NodeClocks(node).inject_faults(wall=ClockFault(CLOCK_OFFSET_SECONDS))
        second.wait_until_replicated()
    proxy = start_proxy(cluster)
    follower = start_follower(cluster)
    workload = AppendWorkload(proxy, KEYS)
    directions = itertools.cycle([(first, second), (second, first)])

    def move_slots() -> None:
        migrate_slots(*next(directions), MOVING_SLOTS)

    def restart_follower() -> None:
        follower.kill()
        follower.start()

    with repeat_in_background(workload.run_transactions, workload.run_transactions):
        with repeat_in_background(move_slots):
            follower.wait_until_current()
            for inject_fault in (restart_follower, third.wait_for_primary().restart):
                follower.wait_until_current()
                inject_fault()
                follower.wait_until_current()
            follower.wait_until_current()
        second.wait_for_primary().restart()
        follower.wait_until_current()
        follower.wait_until_current()
    follower.terminate()

    history = workload.read_history(cluster)
    [(start, end)] = follower.list_ranges()
    write_counts = set()
    for index in range(RESTORE_COUNT):
        restore_time = (end - (end - start) * index / RESTORE_COUNT).quantize(Decimal("0.001"))
        for shard in target.shards:
            shard.wait_for_primary().execute("FLUSHALL")
        run_import(target, follower.directory, "--until", restore_time, "--spool-dir", tmp_path)
        restored = read_state(target, KEYS)
        assert not find_violations(history, restored, int(restore_time * 1000), MAX_SKEW_MS)
        write_counts.add(sum(map(len, restored.values())))
    assert len(write_counts) >= 4


HISTORY = {"a": [Write(10, "1"), Write(20, "2")], "b": [Write(21, "2"), Write(30, "3")]}


@pytest.mark.parametrize(
    ("restored", "time_ms", "expected"),
    [
        ({"a": HISTORY["a"], "b": HISTORY["b"][:1]}, 25, []),
        ({"a": HISTORY["a"], "b": HISTORY["b"][1:]}, 25, ["key=b is not a prefix"]),
        ({"a": HISTORY["a"], "b": []}, 25, ["transaction=2 is partial"]),
        (HISTORY, 25, ["transaction=3 is too late"]),
        ({"a": HISTORY["a"][:1], "b": []}, 29, ["transaction=2 is missing"]),
    ],
)
def test_checker_reports_each_violation(restored: State, time_ms: int, expected: list[str]) -> None:
    assert find_violations(HISTORY, restored, time_ms, max_skew_ms=5) == expected
