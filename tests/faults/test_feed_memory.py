"""A node's memory while it sends one large message to many proxies."""

from faults.memory_monitor import read_peak_rss_bytes

PROXY_COUNT = 24
MESSAGE_BYTES = 16 << 20


def test_message_is_not_copied_for_each_proxy_beyond_the_output_limit(
    start_cluster, start_proxy, cleanup
):
    cluster = start_cluster(1, {"max-output-memory": "64mb"})
    for _ in range(PROXY_COUNT):
        cleanup.enter_context(start_proxy(cluster).connect()).execute("SUBSCRIBE", "seats")
    primary = cluster.shards[0].wait_for_primary()
    initial_bytes = read_peak_rss_bytes(primary)

    primary.execute("PUBLISH", "seats", "x" * MESSAGE_BYTES)

    assert read_peak_rss_bytes(primary) - initial_bytes < PROXY_COUNT * MESSAGE_BYTES * 3 // 4
