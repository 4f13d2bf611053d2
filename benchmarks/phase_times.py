"""Measures when the servers finish the preload, their migrations and their imports."""

import math
import re
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path

from benchmarks.clusters import HOST, LocalCluster
from checker.resp import Client

POLL_SECONDS = 0.1
LOG_PATTERNS = {
    "migration": re.compile(r"^(\S+) info: migration of slots .* ended: success", re.MULTILINE),
    "import": re.compile(r"^(\S+) info: import '.*' publishes", re.MULTILINE),
    "checkpoint": re.compile(r"^(\S+) info: wrote a checkpoint", re.MULTILINE),
}


def format_quantiles(values: Iterable[float]) -> str:
    """Returns the median, the 90th percentile and the maximum of `values`."""
    ordered = sorted(values)
    shares = (0.5, 0.9, 1) if ordered else ()
    return "/".join(f"{ordered[math.ceil(share * len(ordered)) - 1]:.2f}" for share in shares)


def measure_preload(cluster: LocalCluster, run_preload: Callable[[], None]) -> list[float]:
    """Returns, for each server, the seconds until the last change of its nodes' key counts."""
    key_counts: dict[int, object] = {}
    finish_times: dict[int, float] = {}
    with ExitStack() as stack, ThreadPoolExecutor(1) as executor:
        clients = {
            port: stack.enter_context(Client(f"{HOST}:{port}", timeout=60))
            for port in cluster.ports
        }
        start_time = time.time()
        preload = executor.submit(run_preload)
        is_done = False
        while not is_done:
            is_done = preload.done()
            time.sleep(POLL_SECONDS)
            for client in clients.values():
                client.send_commands([("INFO", "keyspace")])
            for port, client in clients.items():
                if (reply := client.read_reply()) != key_counts.get(port):
                    key_counts[port] = reply
                    finish_times[cluster.get_process_id(port)] = time.time() - start_time
        preload.result()
    return list(finish_times.values())


def format_logged_phases(cluster: LocalCluster, directory: Path, start_time: float) -> str:
    """Reports when the servers finished each kind of event, in seconds after `start_time`.

    A server has finished the first round once each of its nodes with any such event has had one.
    """
    logs = {port: (directory / str(port) / "slotkv.log").read_text() for port in cluster.ports}
    lines = []
    for kind, pattern in LOG_PATTERNS.items():
        server_times: defaultdict[int, list[float]] = defaultdict(list)
        first_times: defaultdict[int, list[float]] = defaultdict(list)
        for port, text in logs.items():
            times = [datetime.fromisoformat(item).timestamp() for item in pattern.findall(text)]
            if times := [item - start_time for item in times if item >= start_time]:
                server_times[cluster.get_process_id(port)] += times
                first_times[cluster.get_process_id(port)].append(times[0])
        lines.append(
            f"{kind}: {sum(map(len, server_times.values()))} on {len(server_times)} servers, "
            f"first round {format_quantiles(map(max, first_times.values()))} s, "
            f"all {format_quantiles(map(max, server_times.values()))} s"
        )
    return "\n".join(lines)
