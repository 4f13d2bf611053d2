"""Debian's unmodified redis_exporter."""

import subprocess
from contextlib import closing
from http.client import HTTPConnection

from harness import wait_until


def fetch_metrics(port):
    with closing(HTTPConnection("127.0.0.1", port, timeout=30)) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    return dict(line.rsplit(" ", 1) for line in lines if line.startswith("redis_"))


def test_exporter_scrapes_a_primary_and_a_replica(shard, reserve_ports, cleanup):
    def scrape_node(node):
        [port] = reserve_ports(1)
        flags = [f"-redis.addr=redis://{node.address}", f"-web.listen-address=127.0.0.1:{port}"]
        exporter = cleanup.enter_context(subprocess.Popen(["prometheus-redis-exporter", *flags]))
        cleanup.callback(exporter.kill)
        return wait_until(lambda: fetch_metrics(port), "the exporter answers")

    primary = shard.wait_for_primary()
    primary.execute("SET", "hold", "cart", "EX", 600)
    shard.wait_until_replicated()

    primary_metrics, replica_metrics = scrape_node(primary), scrape_node(shard.get_replicas()[0])

    for metrics in (primary_metrics, replica_metrics):
        assert metrics["redis_up"] == metrics["redis_cluster_state"] == "1"
        assert metrics['redis_db_keys_expiring{db="db0"}'] == "1"
        assert metrics['redis_exporter_last_scrape_error{err=""}'] == "0"
        assert float(metrics["redis_mem_fragmentation_ratio"]) >= 1
        assert float(metrics["redis_memory_used_overhead_bytes"]) < float(
            metrics["redis_memory_used_bytes"]
        )
        assert float(metrics["redis_replication_backlog_bytes"]) > 0
        assert metrics["redis_tracking_clients"] == "0"
    assert any("master_last_io_seconds_ago" in name for name in replica_metrics)
    assert primary_metrics["redis_connected_slaves"] == "2"
    assert primary_metrics['redis_commands_total{cmd="set"}'] == "1"
    assert [value for name, value in replica_metrics.items() if "master_link_up" in name] == ["1"]
    assert float(primary_metrics["redis_total_reads_processed"]) > 0
    for quantile in ("50", "99", "99.9"):
        name = f'redis_latency_percentiles_usec{{cmd="set",quantile="{quantile}"}}'
        duration_us = float(primary_metrics['redis_latency_percentiles_usec_sum{cmd="set"}'])
        assert duration_us <= float(primary_metrics[name]) <= max(1, 2 * duration_us)


def test_info_counts_functions_and_libraries(shard):
    primary = shard.wait_for_primary()
    registrations = [f"redis.register_function('{name}', function() end)" for name in ("a", "b")]
    primary.execute("FUNCTION", "LOAD", "\n".join(["#!lua name=shop", *registrations]))

    info = primary.get_info("memory")

    assert (info["number_of_libraries"], info["number_of_functions"]) == (1, 2)
