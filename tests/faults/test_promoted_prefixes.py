"""Each promoted state of a standby is a prefix of the history, whatever has failed on each side."""

import itertools
from collections.abc import Callable

from harness import make_key
from harness.background import repeat_in_background
from harness.clocks import ClockFault, NodeClocks
from harness.cluster import Cluster, Shard
from harness.mirrors import Mirror
from harness.programs import run_program
from harness.proxy import Proxy
from harness.restored_prefixes import AppendWorkload, find_violations, read_state
from harness.transfers import migrate_slots

KEYS = [make_key(slot) for slot in range(0, 16384, 200)]
MOVING_SLOTS = range(2000)
CLOCK_OFFSET_SECONDS = 0.1
# A state may include writes after the reported time, by as much as one shard may wait for another.
MAX_LEAD_MS = 5000


def make_slot_mover(first: Shard, second: Shard) -> Callable[[], object]:
    directions = itertools.cycle([(first, second), (second, first)])
    return lambda: migrate_slots(*next(directions), MOVING_SLOTS)


def test_promoted_states_are_prefixes_under_faults(
    start_cluster: Callable[..., Cluster],
    start_proxy: Callable[..., Proxy],
    start_mirror: Callable[..., Mirror],
) -> None:
    source, target = start_cluster(3, host_count=0), start_cluster(2, host_count=0)
    for node in source.shards[1].nodes:
        NodeClocks(node).inject_faults(wall=ClockFault(CLOCK_OFFSET_SECONDS))
        source.shards[1].wait_until_replicated()
    workload = AppendWorkload(start_proxy(source), KEYS)
    move_target_slots = make_slot_mover(*target.shards)

    def start_current_mirror() -> Mirror:
        seed = target.get_seed().address
        run_program("slotkv", "config", "set", "--seed", seed, "read-only", "yes")
        mirror = start_mirror(source, target, "--replace")
        mirror.wait_until_current()
        return mirror

    def restart_mirror() -> None:
        mirror.kill()
        mirror.start()

    faults = [
        restart_mirror,
        lambda: source.shards[2].wait_for_primary().restart(),
        lambda: target.shards[0].wait_for_primary().restart(),
        move_target_slots,
    ]
    promotions = []
    with repeat_in_background(workload.run_transactions, workload.run_transactions):
        with repeat_in_background(make_slot_mover(*source.shards[:2])):
            for inject_fault in faults:
                mirror = start_current_mirror()
                inject_fault()
                mirror.wait_until_current()
                inject_fault()
                mirror.kill()
                promotions.append((mirror.promote_unplanned(), read_state(target, KEYS)))
        mirror = start_current_mirror()
        source.shards[1].wait_for_primary().restart()
        mirror.promote_planned()

    history = workload.read_history(source)
    assert read_state(target, KEYS) == history
    for position_time, state in promotions:
        latest_time_ms = int(position_time * 1000) + MAX_LEAD_MS
        assert not find_violations(history, state, latest_time_ms, MAX_LEAD_MS)
    assert len({sum(map(len, state.values())) for _, state in promotions}) > 1
