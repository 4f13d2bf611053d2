"""The messages that a proxy's subscribers get from a node that has been replaced."""

from collections.abc import Callable

from harness import Cluster, Node, run_program, wait_until
from harness.imports import KnownIssueError, mark_known_issue
from harness.operations import run_operation
from harness.proxy import Proxy


def replace_member(cluster: Cluster, old_address: str, new_address: str) -> None:
    run_program(
        *["slotkv", "cluster", "replace-node", "--seed", cluster.shards[1].nodes[0].address],
        *["--old", old_address, "--new", new_address, "--allow-unsafe-placement"],
    )


def count_deliveries(proxy: Proxy, publisher: Node) -> int:
    """Returns how often a subscriber of `proxy` gets one message of `publisher`, up to twice."""
    with proxy.connect(timeout=5) as subscriber:
        subscriber.execute("SUBSCRIBE", "seats")
        publisher.execute("PUBLISH", "seats", "held")
        for delivery_count in range(2):
            try:
                assert subscriber.read_reply() == ["message", "seats", "held"]
            except TimeoutError:
                return delivery_count
    return 2


def assert_single_delivery(proxy: Proxy, publisher: Node) -> None:
    """Raises KnownIssueError if a message is delivered twice.

    Retries after a missing message or a closed subscriber: a link may still be connecting.
    """

    def check_delivery() -> bool:
        delivery_count = count_deliveries(proxy, publisher)
        if delivery_count == 2:
            raise KnownIssueError(f"delivery_count={delivery_count}")
        return delivery_count == 1

    wait_until(check_delivery, "a message is delivered once")


def test_replaced_node_refuses_a_message_that_no_proxy_would_get(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(2)
    node, [spare] = cluster.shards[0].get_replicas()[0], cluster.start_spare_nodes(1)
    replace_member(cluster, node.address, spare.address)

    with node.connect() as publisher:
        wait_until(
            lambda: "not a member" in str(publisher.try_execute("PUBLISH", "seats", "held")),
            "the replaced node refuses PUBLISH",
        )
    wait_until(lambda: spare.execute("PUBLISH", "seats", "held") == 0, "the new member publishes")


@mark_known_issue("a node without a shard accepts PUBLISH, and no proxy has its feed")
def test_spare_refuses_a_message_that_no_proxy_would_get(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(1)
    [spare] = cluster.start_spare_nodes(1)
    run_operation(cluster, "add-spare", spare.address)

    with spare.connect() as publisher:
        reply = publisher.try_execute("PUBLISH", "seats", "held")
    if reply == 0:
        raise KnownIssueError("the spare has acknowledged PUBLISH")
    assert "not a member" in str(reply)


# Not strict: the test passes if only one of the two links has connected.
