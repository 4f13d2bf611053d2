"""A client exhausts a resource: memory stays bounded, errors are clear, replication continues."""

import contextlib
import time

import pytest

from faults.checked_load import audit_cluster
from faults.memory_monitor import read_peak_rss_bytes
from harness import SLOT_COUNT, ReplyError, get_error_code, make_key, wait_until

MIB = 2**20
KEY = make_key(SLOT_COUNT - 1, "blob")
VALUE = "x" * (64 * 1024)
CLIENT_LIMITS = {
    "max-input-memory": "32mb",
    "max-output-memory": "32mb",
    "max-transaction-memory": "32mb",
    "repl-backlog-size": "8mb",
}
# Each scenario offers at least 500 MiB.
MAX_RSS_BYTES = 200 * MIB


def test_clients_that_never_read_use_bounded_memory(start_fault_cluster, start_load, choose_size):
    cluster = start_fault_cluster(CLIENT_LIMITS)
    shard = cluster.shards[1]
    cluster.execute("SET", KEY, VALUE)
    load = start_load(cluster)

    with contextlib.ExitStack() as clients:
        for node in shard.nodes * choose_size(short=20, full=300):
            clients.enter_context(node.connect(readonly=True)).send_commands([["GET", KEY]] * 1000)
        time.sleep(choose_size(short=4, full=20))
        peak_rss_bytes = max(map(read_peak_rss_bytes, shard.nodes))

    print(f"{peak_rss_bytes=}")
    assert load.finish().onsale_totals["failed_operations"] == 0
    assert peak_rss_bytes < MAX_RSS_BYTES


def test_huge_transaction_queues_are_refused(start_fault_cluster, start_load, choose_size):
    cluster = start_fault_cluster(CLIENT_LIMITS)
    primary = cluster.shards[1].wait_for_primary()
    load = start_load(cluster)
    clients = [primary.connect() for _ in range(4)]
    errors = set()

    for client in clients:
        client.execute("MULTI")
    for client in clients * choose_size(short=125, full=2500):
        errors.update(filter(get_error_code, client.execute_pipeline([["SET", KEY, VALUE]] * 16)))
    peak_rss_bytes = read_peak_rss_bytes(primary)

    print(f"{peak_rss_bytes=}")
    assert any(str(32 * MIB) in str(error) for error in errors), errors
    assert {get_error_code(client.try_execute("EXEC")) for client in clients} == {"EXECABORT"}
    assert cluster.execute("GET", KEY) is None
    assert load.check_replies().onsale_totals["failed_operations"] == 0
    assert peak_rss_bytes < MAX_RSS_BYTES
    # After minutes of load, the audit's list of all keys exceeds the reduced limit.
    for shard in cluster.shards:
        for node in shard.nodes:
            node.execute("CONFIG", "SET", "max-output-memory", "256mb")
    audit_cluster(cluster)


def test_shard_at_maxmemory_keeps_replicating_and_fails_over(
    start_fault_cluster, start_load, choose_size
):
    cluster = start_fault_cluster(CLIENT_LIMITS | {"maxmemory": "64mb"})
    shard = cluster.shards[1]
    load = start_load(cluster)
    keys = []

    for value in (VALUE, VALUE[:1000]):
        with pytest.raises(ReplyError, match="OOM"):
            for _ in range(8000):
                keys.append(make_key(SLOT_COUNT - 1, len(keys)))
                cluster.execute("SET", keys[-1], value)
    time.sleep(choose_size(short=1, full=10))
    peak_rss_bytes = max(map(read_peak_rss_bytes, shard.nodes))
    shard.wait_for_primary().restart()
    shard.wait_until_replicated()

    print(f"{peak_rss_bytes=}")
    assert cluster.execute("DEL", *keys) == len(keys) - 2
    load.finish(additional_errors={"OOM"})
    assert peak_rss_bytes < MAX_RSS_BYTES


def test_primary_without_free_client_descriptors_still_checkpoints_and_replicates(
    start_fault_cluster, start_load, choose_size
):
    cluster = start_fault_cluster()
    shard = cluster.shards[1]
    node, replica = shard.get_replicas()
    node.kill()
    node.start(descriptor_limit=256)
    shard.wait_until_replicated()
    node.execute("CLUSTER", "FAILOVER")
    wait_until(lambda: shard.wait_for_primary() is node, f"{node} is the primary")
    load = start_load(cluster)
    writers = [member.connect() for member in shard.nodes if member is not replica]

    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(node.connect()) for _ in range(300)]
        assert "max number of clients" in str(clients[-1].read_reply())
        checkpoint_count = node.read_log().count("wrote a checkpoint")
        replica.kill()
        replica.wipe_disk()
        replica.start()
        for writer in writers * 200:
            writer.try_execute("SET", KEY, VALUE)
        wait_until(lambda: replica.execute("GET", KEY) == VALUE, f"{replica} has caught up")
        wait_until(
            lambda: node.read_log().count("wrote a checkpoint") > checkpoint_count,
            f"{node} has written a checkpoint",
        )
        time.sleep(choose_size(short=0, full=10))

    load.finish(additional_errors={"ERR"})
