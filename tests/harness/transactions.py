"""Observes the state of cross-shard transactions on the nodes."""

from harness.cluster import Cluster
from harness.node import Node
from harness.waiting import wait_until

TRANSACTION_GAUGES = ("prepared_transactions", "outbox_records")


def get_transaction_gauges(node: Node) -> dict[str, int]:
    """Returns those that are not zero."""
    info = node.get_info()
    return {name: info[name] for name in TRANSACTION_GAUGES if info[name] != 0}


def assert_no_broken_transaction(cluster: Cluster) -> None:
    """Only a forced recovery may leave one."""
    for shard in cluster.shards:
        report = shard.wait_for_primary().execute("CLUSTER", "TRANSACTIONS")
        assert report[-2:] == ["broken", []], f"a shard lists broken transactions: {report}"


def wait_until_transactions_released(cluster: Cluster) -> None:
    """Waits until no running node has a lock or a decision record."""
    nodes = [node for node in cluster.nodes if node.is_running()]
    try:
        wait_until(lambda: not any(map(get_transaction_gauges, nodes)), "no transaction is open")
    except AssertionError as error:
        error.add_note(str({node: get_transaction_gauges(node) for node in nodes}))
        raise
