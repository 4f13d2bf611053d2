"""F1 to F3 under load."""

import resource
import time

import pytest

from faults.checked_load import CONNECTION_ERRORS, MAX_DURATION_SECONDS
from faults.flapping_sources import FlappingSources
from faults.memory_monitor import monitor_memory
from faults.retrying_sources import RetryingSources
from harness import make_key, wait_until
from harness.cluster import is_advertised
from harness.transfers import wait_until_transfers_released

pytestmark = pytest.mark.timeout(MAX_DURATION_SECONDS)

MIB = 2**20
# One operation in ten is a checkout, since a checkout without holds becomes a hold. So 540,000
# operations/s are over 50,000 checkouts/s.
CHECKOUT_FLAGS = [
    "--mix=checkout=10,hold=38,renew=8,release=1,read-hold=15,read-order=4,sample=4,"
    "read-catalog=0,read-cart=0,read-counter=0,write-cart=0,increment=0",
    "--scan-share=1",
    "--short-hold-share=0.5",
    "--threads=4",
]
REPLICA_READ_FLAGS = [
    "--mix=read-catalog=1500,read-order=100,sample=2",
    "--replica-read-share=1",
    "--replica-write-share=0.2",
    "--threads=4",
]


def test_multi_slot_transactions_revive_no_hold_while_300_slots_move(
    start_fault_cluster, start_load, choose_size
):
    cluster = start_fault_cluster({})
    load = start_load(cluster, *CHECKOUT_FLAGS, rate=choose_size(short=5000, full=540_000))

    time.sleep(choose_size(short=5, full=30))
    load.wait_for_coverage("slot_moves", "listed_holds", min_count=2)

    result = load.finish()
    assert result.history.coverage["slot_moves"] >= 2
    assert result.history.coverage["listed_holds"] > 0
    assert result.onsale_totals["holds_renewed"] > 0
    assert result.onsale_totals["expired_hold_checks"] > 0


def test_flapping_import_sources_stay_within_the_budget(
    start_fault_cluster, start_load, choose_size, cleanup
):
    budget_bytes = choose_size(short=4, full=64) * MIB
    max_memory_bytes = choose_size(short=32, full=256) * MIB
    backlog_bytes = 16 * MIB
    cluster = start_fault_cluster(
        {
            "maxmemory": max_memory_bytes,
            "import-budget": budget_bytes,
            "repl-backlog-size": backlog_bytes,
            "import-idle-timeout-ms": choose_size(short=5000, full=30_000),
        }
    )
    shard = cluster.shards[1]
    load = start_load(
        cluster, rate=choose_size(short=3000, full=25_000), recorder_rate=500, transfers=False
    )

    with monitor_memory(shard.nodes) as peaks:
        sources = FlappingSources(
            shard.wait_for_primary(), range(300), choose_size(short=200, full=2000), random_seed=1
        )
        cleanup.callback(sources.close)
        sources.flap_connections(
            choose_size(short=5, full=600), rate=choose_size(short=200, full=500)
        )
        sources.close_flapping_connections()
        wait_until_transfers_released(cluster)
    print(f"offered_bytes={sources.offered_bytes} refusal_count={sources.refusal_count}")

    result = load.finish()
    assert sources.offered_bytes >= 10 * budget_bytes
    assert sources.refusal_count > 0
    assert budget_bytes / 2 < peaks["import_memory_bytes"] <= budget_bytes
    assert peaks["rss_bytes"] <= max_memory_bytes + backlog_bytes + 64 * MIB
    assert result.onsale_totals["failed_operations"] == 0
    assert not result.history.error_counts.keys() & CONNECTION_ERRORS
    assert shard.wait_for_primary().execute("KEYS", "staged:*") == []


def test_retrying_import_sources_under_agents_leave_serving_clients_their_share(
    start_fault_cluster, start_load, choose_size, cleanup
):
    source_count = 2000
    budget_bytes = 32 * MIB
    max_client_count = 4 * (source_count + 100)
    descriptor_limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limits[1], descriptor_limits[1]))
    cleanup.callback(resource.setrlimit, resource.RLIMIT_NOFILE, descriptor_limits)
    settings = {
        "maxmemory": 4 * budget_bytes,
        "import-budget": budget_bytes,
        "maxclients": max_client_count,
        "max-input-memory": "4mb",
        "repl-backlog-size": "16mb",
        # Only the departure of the sources can end the job.
        "import-idle-timeout-ms": 1000 * MAX_DURATION_SECONDS,
    }
    cluster = start_fault_cluster(settings, host_count=3)
    shard = cluster.shards[0]
    load = start_load(
        cluster, rate=choose_size(short=3000, full=25_000), recorder_rate=500, transfers=False
    )
    primary = shard.wait_for_primary()
    slots = range(shard.get_slots()[0], shard.get_slots()[0] + 300)

    with monitor_memory(shard.nodes) as peaks:
        sources = RetryingSources(primary, slots, source_count)
        cleanup.callback(sources.close)
        for _ in range(choose_size(short=4, full=100)):
            sources.reconnect_sources(source_count, rate=2000)
            # Each needs a new connection, and more input memory than a small request.
            shard.wait_for_primary().execute("SET", make_key(slots[0], "seat-map"), "v" * 200_000)
        sources.close()
        wait_until_transfers_released(cluster)

    result = load.finish()
    assert sources.refusal_count > 0
    assert budget_bytes / 2 < peaks["import_memory_bytes"] <= budget_bytes
    assert peaks["import_sources"] <= max_client_count / 4
    assert result.onsale_totals["failed_operations"] == 0
    assert not result.history.error_counts.keys() & CONNECTION_ERRORS
    assert shard.wait_for_primary().execute("KEYS", "*staged:*") == []


def test_replica_that_was_judged_slow_refuses_no_read(start_fault_cluster):
    shard = start_fault_cluster(shard_count=1).shards[0]
    shard.wait_for_primary().execute("SET", "seat", "free")
    shard.wait_until_replicated()
    replica = shard.get_replicas()[0]
    client = replica.connect(readonly=True)

    def pause_and_read():
        replica.pause()
        time.sleep(0.2)
        replica.resume()
        time.sleep(0.05)
        is_withdrawn = not is_advertised(replica)
        assert client.try_execute("GET", "seat") == "free"
        return is_withdrawn

    wait_until(pause_and_read, f"{replica} has left the map", 60)
    for _ in range(20):
        assert client.execute_transaction(("GET", "seat")) == ["free"]
        time.sleep(0.05)


def test_replicas_refuse_writes_without_refusing_reads_or_disconnecting(
    start_cluster, start_load, choose_size
):
    cluster = start_cluster(3, default_timeouts=True)
    load = start_load(
        cluster,
        *REPLICA_READ_FLAGS,
        rate=choose_size(short=20_000, full=1_100_000),
        transfers=False,
    )

    time.sleep(choose_size(short=4, full=30))

    result = load.finish()
    assert result.onsale_totals["replica_writes_refused"] > 0
    for name in ("replica_writes_accepted", "replica_reads_refused", "reconnects"):
        assert result.onsale_totals[name] == 0, name
    assert not result.history.error_counts.keys() & CONNECTION_ERRORS
