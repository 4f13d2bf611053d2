"""A forced recovery lists the cross-shard transactions that it could not keep whole."""

import re

import pytest

from harness import make_key, run_program, wait_until
from harness.operations import run_operation
from harness.transactions import get_transaction_gauges, wait_until_transactions_released

ORDER_KEY, SEAT_KEY = make_key(0, "order"), make_key(16000, "seat")  # The first shard decides.


def recover_from(shard, survivor):
    """Returns the command's output. `survivor` is stopped, and the other nodes are lost."""
    for node in shard.nodes:
        if node is not survivor:
            node.kill()
    survivor.start()
    result = run_program("slotkv", "shard", "recover", "--fenced", "--node", survivor.address)
    return result.stdout


def stop_replica(shard):
    shard.wait_until_replicated()
    replica = shard.get_replicas()[0]
    replica.kill()
    return replica


@pytest.mark.parametrize(
    ("lost_index", "expected_entry"),
    [(0, r"transaction \S+: lost-decision"), (1, "at most 1 transactions: lost-outcomes")],
)
def test_recovery_lists_a_transaction_that_one_shard_has_lost(
    cluster, start_proxy, lost_index, expected_entry
):
    with start_proxy(cluster).connect() as client:
        client.execute("MSET", ORDER_KEY, "old", SEAT_KEY, "old")
        wait_until_transactions_released(cluster)
        survivor = stop_replica(cluster.shards[lost_index])
        client.execute("MSET", ORDER_KEY, "new", SEAT_KEY, "new")
        wait_until_transactions_released(cluster)

    output = recover_from(cluster.shards[lost_index], survivor)

    assert {cluster.execute("GET", key) for key in (ORDER_KEY, SEAT_KEY)} == {"old", "new"}
    [entry] = re.findall(r"^  .*participant=.*", output, re.MULTILINE)
    assert re.search(expected_entry, entry)
    participant_id = entry.split("participant=")[1].split()[0]
    removal = run_operation(cluster, "remove-shard", participant_id, "--timeout", 2, check=False)
    # A recovered participant has one voter, and so refuses every change.
    assert ["broken-transactions --clear", "NOREPLICAS"][lost_index] in removal.stderr
    assert entry in run_operation(cluster, "broken-transactions").stdout
    assert entry in run_operation(cluster, "broken-transactions", "--clear").stdout
    assert "No shard lists" in run_operation(cluster, "broken-transactions").stdout


def test_recovery_lists_the_keys_of_a_prepare_whose_commit_is_lost(start_cluster, start_proxy):
    cluster = start_cluster(2, fault_injection=True)
    decider, participant = cluster.shards
    with start_proxy(cluster).connect() as client:
        client.execute("MSET", ORDER_KEY, "old", SEAT_KEY, "old")
        wait_until_transactions_released(cluster)
        cluster.network.cut_links(decider.nodes, participant.nodes)
        cluster.network.cut_links(participant.nodes, decider.nodes)
        client.execute("MSET", ORDER_KEY, "new", SEAT_KEY, "newer")
    survivor = participant.get_replicas()[0]
    survivor.wait_until_stored(b"newer")
    wait_until(lambda: get_transaction_gauges(survivor), "the replica has the prepare")
    survivor.kill()
    cluster.network.heal_links()
    wait_until_transactions_released(cluster)

    output = recover_from(participant, survivor)

    assert [cluster.execute("GET", key) for key in (ORDER_KEY, SEAT_KEY)] == ["new", "old"]
    assert re.search(rf'unknown-decision .* key="{re.escape(SEAT_KEY)}"', output), output
    wait_until_transactions_released(cluster)


@pytest.mark.parametrize("lost_index", [0, 1])
def test_recovery_that_loses_no_transaction_lists_none(cluster, start_proxy, lost_index):
    with start_proxy(cluster).connect() as client:
        client.execute("MSET", ORDER_KEY, "new", SEAT_KEY, "new")
    wait_until_transactions_released(cluster)
    shard = cluster.shards[lost_index]

    output = recover_from(shard, stop_replica(shard))

    assert "transaction" not in output
    assert [cluster.execute("GET", key) for key in (ORDER_KEY, SEAT_KEY)] == ["new", "new"]


@pytest.mark.parametrize("lost_shard_count", [1, 2])
def test_listing_fails_while_a_shard_has_no_quorum(cluster, lost_shard_count):
    seed = cluster.shards[0].nodes[0]
    for shard in cluster.shards[:lost_shard_count]:
        for node in shard.nodes[1:]:
            node.kill()

    result = run_program(
        "slotkv", "cluster", "broken-transactions", "--seed", seed.address, check=False
    )

    assert result.returncode == 1
    assert "the list is incomplete" in result.stderr
    assert "No shard lists" not in result.stdout
