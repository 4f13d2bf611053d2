"""Power losses that discard unsynced data and tear writes break no promise."""

import random
import re
import time

import pytest

from faults.checked_load import PROXY_ERRORS
from faults.delivery_recorder import DeliveryRecorder
from faults.node_faults import wait_for_write
from harness import Client
from harness.power_loss import PowerLossInjector
from harness.transactions import assert_no_broken_transaction, wait_until_transactions_released

MOVING_SLOT = 5  # The history recorder migrates it back and forth.
# The number of hosts that lose power, and the probability that an unsynced sector is lost.
POWER_LOSSES = [(3, 1.0), (1, 0.5), (3, 0.5), (2, 1.0)]


@pytest.fixture
def cluster(start_fault_cluster):
    """Two shards on three hosts, each with one server."""
    return start_fault_cluster(host_count=3, server_count=1, fault_injection=True)


@pytest.fixture
def proxies(cluster, start_proxy):
    return [start_proxy(cluster), start_proxy(cluster)]


@pytest.fixture
def deliveries(proxies, cleanup):
    recorder = DeliveryRecorder(proxies, MOVING_SLOT)
    cleanup.callback(recorder.close)
    recorder.wait_for_progress()
    return recorder


def restore_power(cluster, servers):
    for server in servers:
        server.start()
    cluster.wait_until_replicated()
    for shard in cluster.shards:
        wait_for_write(shard)


def test_history_under_power_losses_has_no_violation(
    cluster, proxies, deliveries, start_load, choose_size
):
    random_seed = choose_size(short=1, full=random.getrandbits(32))
    print(f"fault schedule: {random_seed=}")
    generator = random.Random(random_seed)
    injector = PowerLossInjector(cluster.servers, generator)
    onsale_flags = ["--proxy", proxies[0].address, "--cross-shard", "--operation-timeout-ms=120000"]
    load = start_load(
        cluster,
        *onsale_flags,
        rate=choose_size(short=1000, full=10_000),
        recorder_rate=choose_size(short=500, full=2000),
        proxies=proxies,
    )

    for host_count, loss_probability in POWER_LOSSES * choose_size(short=1, full=8):
        time.sleep(generator.uniform(0.2, 1))
        primary_server = generator.choice(cluster.shards).wait_for_primary().server
        other_servers = [server for server in cluster.servers if server is not primary_server]
        servers = [primary_server, *generator.sample(other_servers, host_count - 1)]
        injector.cut_power(servers, loss_probability)
        proxies[1].restart()  # The other proxy keeps its subscribers, waiters and tracked keys.
        restore_power(cluster, generator.sample(servers, len(servers)))
        deliveries.wait_for_progress()
    load.wait_for_coverage(
        "cross_shard_writes",
        "cross_shard_script_writes",
        "watched_writes",
        "replica_reads",
        "proxy_replica_reads",
        "listed_holds",
        "slot_moves",
    )

    print(f"discarded: {dict(injector.loss_counts)}")
    assert injector.loss_counts["sectors"] > 0
    assert deliveries.finish() == []
    load.finish(additional_errors=PROXY_ERRORS)
    wait_until_transactions_released(cluster)
    assert_no_broken_transaction(cluster)
    assert not [path for node in cluster.nodes for path in node.data_directory.glob("quarantine-*")]


def test_checkers_report_the_loss_of_synced_data(cluster, proxies, deliveries, start_load, capsys):
    injector = PowerLossInjector(cluster.servers, random.Random(1))
    sync_cutoff_ns = time.monotonic_ns()
    load = start_load(cluster, rate=1000, recorder_rate=500, transfers=False)
    load.wait_for_coverage("writes", min_count=100)
    deliveries.wait_for_progress()

    injector.cut_power(cluster.servers, 1.0, sync_cutoff_ns)
    for proxy in proxies:
        proxy.restart()
    restore_power(cluster, cluster.servers)

    kinds = {violation.kind for violation in deliveries.finish()}
    assert kinds >= {"lost_push", "lost_pop", "uncommitted_message", "uncommitted_read"}
    with pytest.raises(AssertionError, match="violations in"):
        load.check_replies()
    # A lost write shows as a stale read until another write takes its version.
    assert re.search("lost_write|order_cycle", capsys.readouterr().out)


@pytest.fixture
def replicated_cluster(start_fault_cluster):
    return start_fault_cluster(
        {"durability": "replicated"}, host_count=3, server_count=1, fault_injection=True
    )


def publish_until_power_loss(cluster, publish_message):
    """Makes `cluster` lose the entries of the calls of `publish_message`."""
    injector = PowerLossInjector(cluster.servers, random.Random(1))
    for server in cluster.servers:
        server.set_disk_fault("sync_stalled")
    for _ in range(200):
        publish_message()
    injector.cut_power(cluster.servers, 1.0)
    restore_power(cluster, cluster.servers)


def test_subscriber_is_closed_if_a_replicated_shard_reuses_indexes(
    replicated_cluster, start_proxy, cleanup
):
    proxy = start_proxy(replicated_cluster)
    publisher, subscriber, next_subscriber = (
        cleanup.enter_context(Client(proxy.address)) for _ in range(3)
    )
    subscriber.execute("SSUBSCRIBE", "channel")

    def publish_message():
        publisher.execute("SPUBLISH", "channel", "lost")
        assert subscriber.read_reply()[-1] == "lost"

    publish_until_power_loss(replicated_cluster, publish_message)

    assert subscriber.socket.recv(1) == b""
    next_subscriber.execute("SSUBSCRIBE", "channel")
    publisher.execute("SPUBLISH", "channel", "next")
    assert next_subscriber.read_reply()[-1] == "next"


@pytest.mark.xfail(strict=True, raises=OSError, reason="see README.md#known-issues")
def test_publisher_forgets_the_positions_of_lost_entries(replicated_cluster, start_proxy, cleanup):
    proxy = start_proxy(replicated_cluster)
    publisher, subscriber = (cleanup.enter_context(Client(proxy.address)) for _ in range(2))
    channels = ["a", "b"]  # Of different shards.
    publish_until_power_loss(replicated_cluster, lambda: publisher.execute("SPUBLISH", "a", "lost"))

    for channel in channels:
        subscriber.execute("SSUBSCRIBE", channel)
    for channel in channels * 2:
        publisher.execute("SPUBLISH", channel, "next")
        assert subscriber.read_reply()[1:] == [channel, "next"]


def test_subscriber_outlasts_the_failovers_of_a_replicated_shard(
    start_fault_cluster, start_proxy, cleanup
):
    cluster = start_fault_cluster({"durability": "replicated"}, 1)
    proxy = start_proxy(cluster)
    publisher, subscriber = (cleanup.enter_context(Client(proxy.address)) for _ in range(2))
    subscriber.execute("SSUBSCRIBE", "channel")
    for message in ("first", "second", "third"):
        primary = cluster.shards[0].wait_for_primary()
        primary.kill()
        wait_for_write(cluster.shards[0])
        publisher.execute("SPUBLISH", "channel", message)
        assert subscriber.read_reply()[-1] == message
        primary.start()
        cluster.wait_until_replicated()
