"""A node that is not a member refuses to publish."""

from collections.abc import Callable

from harness import Cluster, run_program, wait_until
from harness.operations import run_operation


def replace_member(cluster: Cluster, old_address: str, new_address: str) -> None:
    run_program(
        *["slotkv", "cluster", "replace-node", "--seed", cluster.shards[1].nodes[0].address],
        *["--old", old_address, "--new", new_address, "--allow-unsafe-placement"],
    )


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


def test_spare_refuses_a_message_that_no_proxy_would_get(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(1)
    [spare] = cluster.start_spare_nodes(1)
    run_operation(cluster, "add-spare", spare.address)

    with spare.connect() as publisher:
        reply = publisher.try_execute("PUBLISH", "seats", "held")
    assert "not a member" in str(reply)
