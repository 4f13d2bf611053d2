"""The HTTP port of a proxy."""

import re
import subprocess

from harness import REPOSITORY_ROOT, find_optional_program, run_program, wait_until
from harness.metrics import fetch_port_path, parse_metrics
from harness.programs import get_program


def test_metrics_are_well_formed_documented_and_count_requests(
    start_cluster, start_proxy, reserve_ports
):
    [port] = reserve_ports(1)
    proxy = start_proxy(start_cluster(2), "--metrics-port", port)
    with proxy.connect() as client:
        for index in range(10):
            client.execute("SET", f"seat:{index}", "held")
    text = fetch_port_path(port, "/metrics")[1]
    metrics = parse_metrics(text)
    assert metrics["slotkv_proxy_request_duration_seconds_count"] == 10
    assert metrics["slotkv_proxy_primary_requests_total"] >= 10
    assert sum(value for name, value in metrics.items() if "proxy_shards{" in name) == 2
    manual = (REPOSITORY_ROOT / "docs/reference/proxy.md").read_text()
    assert set(re.findall(r"`(slotkv_\w+)", manual)) == set(re.findall(r"# TYPE (\w+)", text))
    run_program(
        find_optional_program("prometheus", "promtool"), "check", "metrics", input_text=text
    )


def test_proxy_is_ready_while_it_reaches_a_primary(start_cluster, start_proxy, reserve_ports):
    [port] = reserve_ports(1)
    cluster = start_cluster(2)
    start_proxy(cluster, "--metrics-port", port)
    wait_until(lambda: fetch_port_path(port, "/readyz") == (200, "ok\n"), "the proxy is ready")

    def wait_for_shards(reachable_count: int) -> None:
        def has_shard_count() -> bool:
            metrics = parse_metrics(fetch_port_path(port, "/metrics")[1])
            return metrics['slotkv_proxy_shards{state="reachable"}'] == reachable_count

        wait_until(has_shard_count, f"the proxy reaches {reachable_count} shards")

    wait_for_shards(2)
    for node in cluster.shards[0].nodes:
        node.kill()
    wait_for_shards(1)
    wait_until(lambda: fetch_port_path(port, "/readyz")[0] == 200, "the proxy is ready")
    for node in cluster.shards[1].nodes:
        node.kill()
    wait_for_shards(0)
    assert fetch_port_path(port, "/readyz") == (503, "the proxy reaches no primary\n")
    assert fetch_port_path(port, "/healthz") == (200, "ok\n")


def test_proxy_is_not_ready_while_the_primary_has_stepped_down(
    start_cluster, start_proxy, reserve_ports
):
    [port] = reserve_ports(1)
    cluster = start_cluster(1)
    proxy = start_proxy(cluster, "--metrics-port", port)
    cluster.wait_until_replicated()
    wait_until(lambda: fetch_port_path(port, "/readyz")[0] == 200, "the proxy is ready")

    replicas = cluster.shards[0].get_replicas()
    for replica in replicas:
        replica.kill()

    def reports_outage() -> bool:
        with proxy.connect() as client:
            has_failed = "cluster_state:fail" in client.execute("CLUSTER", "INFO")
        return has_failed and fetch_port_path(port, "/readyz")[0] == 503

    wait_until(reports_outage, "the proxy reports the outage")
    for replica in replicas:
        replica.start()
    wait_until(lambda: fetch_port_path(port, "/readyz")[0] == 200, "the proxy is ready again")


def test_metrics_port_must_differ_from_the_client_port(reserve_ports):
    seed_port, port = reserve_ports(2)
    flags = [f"--seed=127.0.0.1:{seed_port}", f"--port={port}", f"--metrics-port={port}"]
    result = subprocess.run(
        [get_program("slotkv-proxy"), *flags], capture_output=True, text=True, check=False
    )
    assert result.returncode == 1
    assert f"metrics-port={port} must differ from port" in result.stderr
