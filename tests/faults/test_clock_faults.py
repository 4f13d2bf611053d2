"""No fault of one node's clocks moves the shard time, or stops a shard whose members all run."""

import re
import time

import pytest

from checker.resp import ReplyError
from harness import Shard, wait_until
from harness.clocks import ClockFault, NodeClocks
from harness.transfers import migrate_slots

HOLD_KEY = "{b}:hold"
HOLD_SLOT = 3300
HOLD_SECONDS = 600
MAX_ERROR_SECONDS = 0.1

JUMP = ClockFault(step_seconds=3600)
BACKWARD_STEP = ClockFault(step_seconds=-3600)
FAST = ClockFault(rate=1.083)
SLOW = ClockFault(rate=0.917)
FROZEN = ClockFault(rate=0)
FAULTS = {
    "monotonic_jumps": {"monotonic": JUMP},
    "monotonic_frozen": {"monotonic": FROZEN},
    "both_jump": {"wall": JUMP, "monotonic": JUMP},
    "both_step_backward": {"wall": BACKWARD_STEP, "monotonic": BACKWARD_STEP},
    "both_fast": {"wall": FAST, "monotonic": FAST},
    "both_slow": {"wall": SLOW, "monotonic": SLOW},
    "both_frozen": {"wall": FROZEN, "monotonic": FROZEN},
}


class Hold:
    """A key whose remaining time to live reveals the shard time."""

    def __init__(self, primary):
        self._earliest_deadline = time.monotonic() + HOLD_SECONDS
        primary.execute("SET", HOLD_KEY, "held", "EX", HOLD_SECONDS)
        self._latest_deadline = time.monotonic() + HOLD_SECONDS

    def check_deadline(self, node, duration_seconds):
        end_time = time.monotonic() + duration_seconds
        while (start_time := time.monotonic()) < end_time:
            remaining_seconds = node.execute("PTTL", HOLD_KEY) / 1000
            assert start_time + remaining_seconds <= self._latest_deadline + MAX_ERROR_SECONDS
            assert (
                time.monotonic() + remaining_seconds >= self._earliest_deadline - MAX_ERROR_SECONDS
            )
            time.sleep(0.03)


def make_primary(shard, node):
    def try_failover():
        if shard.wait_for_primary() is node:
            return True
        with node.connect() as client:
            client.try_execute("CLUSTER", "FAILOVER")
        return False

    wait_until(try_failover, f"{node} is the primary")


def control_replica_clocks(shard):
    node = shard.get_replicas()[0]
    clocks = NodeClocks(node)
    shard.wait_until_replicated()
    return node, clocks


@pytest.mark.parametrize(
    ("fault", "is_member_down"),
    [(name, False) for name in FAULTS] + [("both_frozen", True)],
)
def test_clock_fault_of_the_primary_does_not_move_a_deadline(
    start_fault_cluster, choose_size, fault, is_member_down
):
    shard = start_fault_cluster(shard_count=1).shards[0]
    node, clocks = control_replica_clocks(shard)
    make_primary(shard, node)
    hold = Hold(node)
    if is_member_down:
        shard.get_replicas()[0].kill()

    clocks.inject_faults(**FAULTS[fault])

    hold.check_deadline(node, choose_size(short=4, full=45))
    assert node.execute("INCR", "counter") == 1


@pytest.mark.parametrize("fault", ["both_jump", "both_fast", "both_slow"])
def test_two_members_whose_clocks_disagree_wait_for_the_third(start_fault_cluster, fault):
    shard = start_fault_cluster(shard_count=1).shards[0]
    node, clocks = control_replica_clocks(shard)
    make_primary(shard, node)
    hold = Hold(node)
    other_node, stopped_node = shard.get_replicas()
    stopped_node.kill()

    clocks.inject_faults(**FAULTS[fault])

    def is_waiting():
        try:
            hold.check_deadline(node, 0.03)
        except ReplyError as error:
            if error.code not in ("CLUSTERDOWN", "MOVED"):
                raise
        return "wall clocks of two members agree" in node.read_log() + other_node.read_log()

    wait_until(is_waiting, "the shard waits for the third member")
    stopped_node.start()
    shard.wait_until_replicated()
    primary = shard.wait_for_primary()
    hold.check_deadline(primary, 0.5)
    assert primary.execute("INCR", "counter") == 1


@pytest.mark.parametrize("fault", ["monotonic_jumps", "both_jump", "both_frozen"])
def test_clock_fault_of_a_replica_spreads_through_neither_failover_nor_migration(
    start_fault_cluster, fault
):
    source, target = start_fault_cluster().shards
    node, clocks = control_replica_clocks(source)
    hold = Hold(source.wait_for_primary())

    clocks.inject_faults(**FAULTS[fault])

    make_primary(source, node)
    hold.check_deadline(node, 1)
    migrate_slots(source, target, range(HOLD_SLOT, HOLD_SLOT + 1))
    hold.check_deadline(target.wait_for_primary(), 0.3)


def run_checkout_after_missed_pause(shard: Shard) -> object:
    """Pauses all members and the primary's clocks past a deadline. Returns the EXEC reply."""
    primary, clocks = control_replica_clocks(shard)
    make_primary(shard, primary)
    client = primary.connect()
    client.execute("SET", HOLD_KEY, "cart", "PX", 200)
    for node in shard.nodes:
        node.pause()
    clocks.inject_faults(**FAULTS["both_frozen"])
    time.sleep(1.5)

    client.send_commands(
        [["MULTI"], ["ASSERT", HOLD_KEY, "EQ", "cart"], ["SET", "{b}:sold", 1], ["EXEC"]]
    )
    clocks.inject_faults(wall=ClockFault(), monotonic=ClockFault())
    for node in shard.nodes:
        node.resume()
    return [client.read_reply() for _ in range(4)][-1]


def test_checkout_fails_after_a_pause_of_all_members_that_the_primary_missed(start_fault_cluster):
    shard = start_fault_cluster(shard_count=1).shards[0]

    assert isinstance(run_checkout_after_missed_pause(shard), ReplyError)


def has_succeeded_itself(log: str) -> bool:
    terms = re.findall(r"primary of term (\d+): its clocks have missed a pause", log)
    return any(f"serving as the primary in term {int(term) + 1}:" in log for term in terms)


def test_checkout_after_a_missed_pause_has_no_effect(start_fault_cluster):
    """Repeats the run if a new primary commits the write, which the fault model allows."""
    for _ in range(3):
        shard = start_fault_cluster(shard_count=1).shards[0]

        run_checkout_after_missed_pause(shard)

        shard.wait_until_replicated()
        if shard.wait_for_primary().execute("EXISTS", "{b}:sold") == 0:
            return
        assert not any(has_succeeded_itself(node.read_log()) for node in shard.nodes)
    pytest.fail("another node has committed the write in each run")
