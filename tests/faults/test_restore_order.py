"""A restored state has no write without those that it follows, whatever the shard clocks show."""

import itertools
from collections.abc import Callable
from decimal import Decimal

import pytest

from checker.resp import Client
from harness import make_key
from harness.archives import Follower, restore_values
from harness.background import repeat_in_background
from harness.clocks import ClockFault, NodeClocks
from harness.cluster import Cluster
from harness.proxy import Proxy

HOLD_KEY, SOLD_KEY = make_key(0), make_key(16383)
RESTORE_COUNT = 4


def write_separately(client: Client, value: int) -> None:
    client.execute("SET", SOLD_KEY, value)


def write_with_assertion(client: Client, value: int) -> None:
    client.execute_transaction(["ASSERT", HOLD_KEY, "EQ", value], ["SET", SOLD_KEY, value])


@pytest.mark.parametrize(
    ("write_sold_key", "offset_seconds"), [(write_separately, 0.05), (write_with_assertion, 0.4)]
)
def test_restore_has_no_write_without_the_earlier_one_of_its_client(
    start_cluster: Callable[..., Cluster],
    start_proxy: Callable[..., Proxy],
    start_follower: Callable[..., Follower],
    write_sold_key: Callable[[Client, int], None],
    offset_seconds: float,
) -> None:
    cluster, target = start_cluster(2, host_count=0), start_cluster(1)
    for node in cluster.shards[0].nodes:
        NodeClocks(node).inject_faults(wall=ClockFault(offset_seconds))
        cluster.shards[0].wait_until_replicated()
    follower = start_follower(cluster)
    counter = itertools.count(1)
    with start_proxy(cluster).connect() as client:

        def sell_seat() -> None:
            value = next(counter)
            client.execute("SET", HOLD_KEY, value)
            write_sold_key(client, value)

        sell_seat()
        with repeat_in_background(sell_seat):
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
