"""A restored or promoted state has no write without those before it, whatever the clocks show."""

import itertools
import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from decimal import Decimal

import pytest

from checker.resp import Client
from harness import make_key
from harness.archives import Follower, read_wall_time, restore_values
from harness.background import repeat_in_background
from harness.clocks import ClockFault, NodeClocks
from harness.cluster import Cluster
from harness.mirrors import Mirror
from harness.proxy import Proxy
from harness.waiting import wait_until

HOLD_KEY, SOLD_KEY = make_key(0), make_key(16383)
RESTORE_COUNT = 4


def write_separately(client: Client, value: int) -> None:
    client.execute("SET", SOLD_KEY, value)


def write_with_assertion(client: Client, value: int) -> None:
    client.execute_transaction(["ASSERT", HOLD_KEY, "EQ", value], ["SET", SOLD_KEY, value])


with_wrong_clocks = pytest.mark.parametrize(
    ("write_sold_key", "offset_seconds"), [(write_separately, 0.05), (write_with_assertion, 0.4)]
)


@pytest.fixture
def skewed_cluster(start_cluster: Callable[..., Cluster], offset_seconds: float) -> Cluster:
    """The clocks of HOLD_KEY's shard are `offset_seconds` ahead."""
    cluster = start_cluster(2, host_count=0)
    for node in cluster.shards[0].nodes:
        NodeClocks(node).inject_faults(wall=ClockFault(offset_seconds))
        cluster.shards[0].wait_until_replicated()
    return cluster


@contextmanager
def sell_seats(proxy: Proxy, write_sold_key: Callable[[Client, int], None]) -> Iterator[None]:
    counter = itertools.count(1)
    with proxy.connect() as client:

        def sell_seat() -> None:
            value = next(counter)
            client.execute("SET", HOLD_KEY, value)
            write_sold_key(client, value)

        sell_seat()
        with repeat_in_background(sell_seat):
            yield


@with_wrong_clocks
def test_promotion_has_no_write_without_the_earlier_one_of_its_client(
    skewed_cluster: Cluster,
    start_cluster: Callable[..., Cluster],
    start_proxy: Callable[..., Proxy],
    start_mirror: Callable[..., Mirror],
    write_sold_key: Callable[[Client, int], None],
) -> None:
    target = start_cluster(1)
    mirror = start_mirror(skewed_cluster, target)
    with sell_seats(start_proxy(skewed_cluster), write_sold_key):
        mirror.wait_until_current()
        mirror.wait_until_current()
        mirror.kill()

    mirror.promote_unplanned()

    hold_value, sold_value = (int(str(target.execute("GET", key))) for key in (HOLD_KEY, SOLD_KEY))
    assert hold_value - 1 <= sold_value <= hold_value


@with_wrong_clocks
def test_restore_has_no_write_without_the_earlier_one_of_its_client(
    skewed_cluster: Cluster,
    start_cluster: Callable[..., Cluster],
    start_proxy: Callable[..., Proxy],
    start_follower: Callable[..., Follower],
    write_sold_key: Callable[[Client, int], None],
) -> None:
    target = start_cluster(1)
    follower = start_follower(skewed_cluster)
    with sell_seats(start_proxy(skewed_cluster), write_sold_key):
        follower.wait_until_current()
        start = follower.wait_until_current()
        end = follower.wait_until_current()
        follower.kill()

    hold_values = set()
    for index in range(RESTORE_COUNT):
        restore_time = (end - (end - start) * index / RESTORE_COUNT).quantize(Decimal("0.001"))
        values = restore_values(target, follower, "--until", restore_time)
        hold_value, sold_value = int(str(values[HOLD_KEY])), int(str(values[SOLD_KEY]))
        assert hold_value - 1 <= sold_value <= hold_value
        hold_values.add(hold_value)
    assert len(hold_values) > 1


@pytest.mark.parametrize("is_killed", [True, False])
def test_shards_end_together_after_a_wrong_clock_rate_in_the_downtime_of_a_follower(
    start_cluster: Callable[..., Cluster], start_follower: Callable[..., Follower], is_killed: bool
) -> None:
    cluster = start_cluster(2, host_count=0)
    clocks_by_port = {}
    for node in cluster.shards[0].nodes:
        clocks_by_port[node.port] = NodeClocks(node)
        cluster.shards[0].wait_until_replicated()
    clocks = clocks_by_port[cluster.shards[0].wait_for_primary().port]
    follower = start_follower(cluster)
    acknowledgement_times: list[Decimal] = []

    def write_next_number() -> None:
        number = len(acknowledgement_times)
        cluster.execute("SET", (HOLD_KEY, SOLD_KEY)[number % 2], number)
        acknowledgement_times.append(read_wall_time())

    def wait_for_writes(seconds: int) -> None:
        end_time = read_wall_time() + seconds
        wait_until(lambda: acknowledgement_times[-1] > end_time, "later writes are acknowledged")

    write_next_number()
    write_next_number()
    with repeat_in_background(write_next_number):
        follower.wait_until_current()
        follower.kill() if is_killed else follower.process.send_signal(signal.SIGSTOP)
        wait_for_writes(2)
        restore_time = acknowledgement_times[-1]
        clocks.inject_faults(monotonic=ClockFault(rate=1.5))
        wait_for_writes(3)
        clocks.inject_faults()
    follower.start() if is_killed else follower.process.send_signal(signal.SIGCONT)
    follower.wait_until_current()

    values = restore_values(start_cluster(1), follower, "--until", restore_time)

    # Each key's next write is the first that its shard lacks.
    numbers = sorted(int(str(values[key])) for key in (HOLD_KEY, SOLD_KEY))
    spread = acknowledgement_times[numbers[1] - 1] - acknowledgement_times[numbers[0] + 2]
    assert spread < Decimal("0.13")
