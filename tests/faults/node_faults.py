"""Faults of one node. Each is a context manager during which the node is impaired."""

import functools
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass

from harness import Cluster, Node, Shard, make_key, wait_until
from harness.node import DiskFault

# Below the election timeout, so that the lag alone changes no primary.
REPLICA_LAG_SECONDS = 0.15


@dataclass
class FaultTarget:
    cluster: Cluster
    shard: Shard
    node: Node

    def list_peers(self) -> list[Node]:
        return [node for node in self.shard.nodes if node is not self.node]


def wait_for_write(shard: Shard, value: str = "", excluded: Node | None = None) -> None:
    """Waits until a primary other than `excluded` acknowledges a write of `value`."""

    def try_write() -> object:
        primary = shard.wait_for_primary(excluded)
        ranges = primary.execute("CLUSTER", "SLOTS")
        slots = [last_slot for _, last_slot, owner, *_ in ranges if owner[1] == primary.port]
        return slots and primary.execute("SET", make_key(max(slots), "probe"), value)

    wait_until(try_write, f"{shard.nodes} accept a write")


@contextmanager
def kill_node(target: FaultTarget) -> Iterator[None]:
    """Kills the node while its peers lag by different amounts, and drops its data in flight."""
    for peer in target.list_peers():
        target.cluster.network.cut_links([target.node], [peer])
        time.sleep(REPLICA_LAG_SECONDS)
    target.node.kill()
    target.cluster.network.heal_links()
    yield
    target.node.start()


@contextmanager
def reboot_node(target: FaultTarget) -> Iterator[None]:
    """Loses the node's pending disk writes and its marker."""
    target.node.set_disk_fault("disk_stalled")
    with kill_node(target):
        target.node.clear_disk_fault("disk_stalled")
        target.node.discard_marker()
        yield


@contextmanager
def wipe_disk(target: FaultTarget) -> Iterator[None]:
    with kill_node(target):
        target.node.wipe_disk()
        yield


@contextmanager
def restore_old_disk(target: FaultTarget) -> Iterator[None]:
    with pause_node(target):
        target.node.save_disk()
    time.sleep(0.5)
    with reboot_node(target):
        target.node.restore_disk()
        yield


@contextmanager
def corrupt_disk(target: FaultTarget) -> Iterator[None]:
    value = uuid.uuid4().hex
    wait_for_write(target.shard, value)
    target.shard.wait_until_replicated()
    target.node.wait_until_stored(value.encode())
    with kill_node(target):
        target.node.corrupt_disk(value.encode())
        yield


@contextmanager
def pause_node(target: FaultTarget) -> Iterator[None]:
    target.node.pause()
    yield
    target.node.resume()


@contextmanager
def cut_links(target: FaultTarget, *, inbound: bool, outbound: bool) -> Iterator[None]:
    if inbound:
        target.cluster.network.cut_links(target.cluster.nodes, [target.node])
    if outbound:
        target.cluster.network.cut_links([target.node], target.cluster.nodes)
    yield
    target.cluster.network.heal_links()


@contextmanager
def reset_links(target: FaultTarget) -> Iterator[None]:
    """The peers see a reset and elect a successor at once, while the node notices only silence."""
    with cut_links(target, inbound=True, outbound=True):
        target.cluster.network.reset_links(target.node)
        yield


@contextmanager
def impair_disk(target: FaultTarget, *, fault: DiskFault) -> Iterator[None]:
    target.node.set_disk_fault(fault)
    try:
        yield
    finally:
        target.node.clear_disk_fault(fault)


NODE_FAULTS: dict[str, Callable[[FaultTarget], AbstractContextManager[None]]] = {
    "kill": kill_node,
    "reboot": reboot_node,
    "pause": pause_node,
    "isolate": functools.partial(cut_links, inbound=True, outbound=True),
    "cut_inbound": functools.partial(cut_links, inbound=True, outbound=False),
    "cut_outbound": functools.partial(cut_links, inbound=False, outbound=True),
    "reset_links": reset_links,
    "old_disk": restore_old_disk,
    "empty_disk": wipe_disk,
    "corrupt_disk": corrupt_disk,
    "full_disk": functools.partial(impair_disk, fault="disk_full"),
    "stalled_disk": functools.partial(impair_disk, fault="disk_stalled"),
}
