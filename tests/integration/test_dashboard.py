"""The Grafana dashboard's queries, evaluated by a Prometheus that scrapes a loaded cluster."""

import json
import math
import subprocess
from pathlib import Path
from urllib.parse import urlencode

import pytest

from harness import REPOSITORY_ROOT, ReplyError, find_optional_program, wait_until
from harness.metrics import fetch_port_path, get_metrics_port
from harness.ports import HOST

DASHBOARD_PATH = REPOSITORY_ROOT / "packaging/grafana/dashboard.json"


def read_panel_queries() -> dict[str, list[str]]:
    return {
        panel["title"]: [target["expr"] for target in panel["targets"]]
        for panel in json.loads(DASHBOARD_PATH.read_text())["panels"]
        if panel["type"] != "row"
    }


def evaluate_query(prometheus_port: int, query: str) -> list[float]:
    """Returns the finite values of the result. A quantile of an empty histogram is NaN."""
    parameters = urlencode({"query": query.replace("$__rate_interval", "5m")})
    status_code, body = fetch_port_path(prometheus_port, f"/api/v1/query?{parameters}")
    assert status_code == 200, f"{query}: {body}"
    values = (float(series["value"][1]) for series in json.loads(body)["data"]["result"])
    return list(filter(math.isfinite, values))


@pytest.fixture
def start_prometheus(tmp_path: Path, reserve_ports, cleanup):
    def start(job_ports: dict[str, list[int]]) -> int:
        jobs = [
            {"job_name": name, "static_configs": [{"targets": [f"{HOST}:{p}" for p in ports]}]}
            for name, ports in job_ports.items()
        ]
        config_path = tmp_path / "prometheus.yml"
        config = {"global": {"scrape_interval": "1s"}, "scrape_configs": jobs}
        config_path.write_text(json.dumps(config))
        [port] = reserve_ports(1)
        command = [
            find_optional_program("prometheus", "prometheus"),
            f"--config.file={config_path}",
            f"--storage.tsdb.path={tmp_path}/tsdb",
            f"--web.listen-address={HOST}:{port}",
        ]
        cleanup.callback(cleanup.enter_context(subprocess.Popen(command)).kill)
        wait_until(lambda: fetch_port_path(port, "/-/ready")[0] == 200, "Prometheus is ready")
        return port

    return start


def test_every_dashboard_query_has_data_during_an_onsale(
    start_cluster, start_proxy, start_onsale, start_prometheus, reserve_ports
):
    cluster = start_cluster(2, {"metrics-port": reserve_ports(6)[0]})
    [proxy_metrics_port] = reserve_ports(1)
    proxy = start_proxy(cluster, "--metrics-port", proxy_metrics_port)
    node_metrics_ports = list(map(get_metrics_port, cluster.nodes))
    port = start_prometheus({"slotkv": node_metrics_ports, "slotkv-proxy": [proxy_metrics_port]})
    load_flags = ["--keys=2000", "--rate=500", "--threads=1", "--duration=240", "--cross-shard"]
    start_onsale(cluster, "--proxy", proxy.address, *load_flags).wait_until_started()
    # The series of an error code exists only after its first error.
    with cluster.get_seed().connect() as client, pytest.raises(ReplyError):
        client.execute("GET")

    panel_queries = read_panel_queries()
    for title, queries in panel_queries.items():
        for query in queries:
            wait_until(
                lambda query=query: evaluate_query(port, query), f"{title}: {query} has data"
            )
    assert evaluate_query(port, "sum(rate(slotkv_missing_total[$__rate_interval]))") == []

    def evaluate_panel(title: str) -> float:
        return sum(evaluate_query(port, panel_queries[title][0]))

    for title in ["Commands", "Busiest shards", "Keys", "Cross-shard requests", "Proxy requests"]:
        wait_until(lambda title=title: evaluate_panel(title) > 0, f"{title} is positive")

    def wait_for_health_panels(expected_values: list[int]) -> None:
        titles = ["Primaries", "Degraded shards", "Unreachable nodes"]
        wait_until(
            lambda: list(map(evaluate_panel, titles)) == expected_values,
            f"{titles} show {expected_values}",
        )

    wait_for_health_panels([2, 0, 0])
    cluster.shards[0].get_replicas()[0].kill()
    wait_for_health_panels([2, 1, 1])
