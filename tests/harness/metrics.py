"""A client of a node's or proxy's HTTP port."""

import contextlib
import http.client
import re

from harness.node import Node
from harness.ports import HOST


def get_metrics_port(node: Node) -> int:
    [port] = re.findall(r"^metrics-port = \"?(\d+)", node.config_path.read_text(), re.MULTILINE)
    return int(port)


def fetch_path(node: Node, path: str, method: str = "GET") -> tuple[int, str]:
    return fetch_port_path(get_metrics_port(node), path, method)


def fetch_port_path(port: int, path: str, method: str = "GET") -> tuple[int, str]:
    """Returns the status code and the body."""
    connection = http.client.HTTPConnection(HOST, port, timeout=30)
    with contextlib.closing(connection):
        connection.request(method, path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def fetch_metrics(node: Node) -> dict[str, float]:
    status_code, text = fetch_path(node, "/metrics")
    assert status_code == 200, text
    return parse_metrics(text)


def parse_metrics(text: str) -> dict[str, float]:
    """Maps each series, with its labels, to its value."""
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return {series: float(value) for series, value in samples}
