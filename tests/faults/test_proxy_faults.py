"""The promises hold through proxies, while slots move and nodes and proxies fail."""

import itertools
import re
import signal
import time
from collections import Counter

from faults.checked_load import PROXY_ERRORS
from faults.node_faults import NODE_FAULTS, FaultTarget, wait_for_write
from harness import wait_until


def reset_proxy_links(node):
    """Closes each link that has a circuit. CLIENT LIST shows both with the same address."""
    addresses = Counter(re.findall(r" addr=(\S+)", node.execute("CLIENT", "LIST")))
    for address, connection_count in addresses.items():
        if connection_count > 1:
            node.execute("CLIENT", "KILL", "ADDR", address)


def test_history_through_failing_proxies_has_no_violation(
    start_fault_cluster, start_proxy, start_load, choose_size
):
    cluster = start_fault_cluster(fault_injection=True)
    proxies = [start_proxy(cluster), start_proxy(cluster, "--hedge-delay-ms=1")]
    load = start_load(cluster, proxies=proxies)

    faults = choose_size(short=["kill", "pause", "cut_inbound"], full=list(NODE_FAULTS))
    for index, (fault, is_primary) in enumerate(itertools.product(faults, (True, False))):
        shard = cluster.shards[index // 2 % 2]
        node = shard.wait_for_primary() if is_primary else shard.get_replicas()[0]
        paused_proxy, killed_proxy = proxies[:: 1 if index % 3 else -1]
        paused_proxy.pause()  # It resumes with an outdated map.
        with NODE_FAULTS[fault](FaultTarget(cluster, shard, node)):
            wait_for_write(shard, excluded=node)
            paused_proxy.resume()
            time.sleep(choose_size(short=0.4, full=1.5))
        shard.wait_until_replicated()
        killed_proxy.restart()
        time.sleep(0.4)

    # A write in flight on a closed link still commits, so resending it would apply it twice.
    def reset_links_and_count_recovered_replies() -> int:
        for shard in cluster.shards:
            reset_proxy_links(shard.wait_for_primary())
            time.sleep(0.04)
        return sum(proxy.get_info()["proxy_recovered_replies"] for proxy in proxies)

    for _ in range(choose_size(short=25, full=200)):
        reset_links_and_count_recovered_replies()
    # Only about one reset in ten hits a write, so a fixed number of resets can miss them all.
    wait_until(
        lambda: reset_links_and_count_recovered_replies() >= 5,
        "the proxies have recovered five replies",
        timeout=120,
    )

    coverage = load.finish(additional_errors=PROXY_ERRORS).history.coverage
    for name in ("proxy_writes", "proxy_replica_reads", "proxy_unknown", "watched_writes"):
        assert coverage[name] > 0, name


def test_shared_reads_of_a_seat_map_have_no_violation(
    start_fault_cluster, start_proxy, start_onsale, choose_size
):
    cluster = start_fault_cluster(fault_injection=True)
    proxy = start_proxy(cluster)
    onsale = start_onsale(
        cluster,
        *("--proxy", proxy.address, "--seat-map-share=1", "--keys=20000", "--threads=1"),
        *("--rate=0", "--connections=4", "--concurrency=512", "--duration=1200"),
        *("--operation-timeout-ms=120000",),
    )
    onsale.wait_until_started()

    def wait_until_shared() -> None:
        old_count = proxy.get_info("proxy")["proxy_shared_reads"]
        wait_until(
            lambda: proxy.get_info("proxy")["proxy_shared_reads"] > old_count + 1000,
            "the proxy shares reads",
        )

    shard = next(shard for shard in cluster.shards if 0 in shard.get_slots())
    faults = choose_size(short=["kill", "pause"], full=list(NODE_FAULTS))
    for fault, is_primary in itertools.product(faults, (True, False)):
        wait_until_shared()
        node = shard.wait_for_primary() if is_primary else shard.get_replicas()[0]
        with NODE_FAULTS[fault](FaultTarget(cluster, shard, node)):
            wait_for_write(shard, excluded=node)
            wait_until_shared()
        shard.wait_until_replicated()
    wait_until_shared()
    onsale.process.send_signal(signal.SIGINT)
    assert onsale.wait_for_report()["violation_count"] == 0
