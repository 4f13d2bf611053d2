"""A restored or promoted state has no write without those before it, whatever the clocks show."""

import itertools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from decimal import Decimal

import pytest

from checker.resp import Client
from harness import make_key
from harness.archives import Follower, restore_values
from harness.background import repeat_in_background
from harness.clocks import ClockFault, NodeClocks
from harness.cluster import Cluster
from harness.mirrors import Mirror
from harness.proxy import Proxy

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
