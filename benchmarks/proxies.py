"""Runs proxies beside the generators, and counts the packets that would cross a network."""

import re
import subprocess
import time
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from benchmarks.clusters import HOST, LocalCluster, find_free_ports, run_program, wait_until
from checker.resp import Client


@dataclass(frozen=True)
class LocalProxy:
    address: str
    process_id: int


@contextmanager
def run_proxies(
    program_directory: Path,
    cluster: LocalCluster,
    count: int,
    cores: Collection[int],
    flags: Sequence[str] = (),
) -> Iterator[list[LocalProxy]]:
    """Starts `count` proxies on `cores`, and waits until each has a link to every node."""
    with ExitStack() as processes:
        proxies = []
        for port in find_free_ports(cluster.ports.stop, max(count, 1))[:count]:
            command = ["taskset", "--cpu-list", ",".join(map(str, cores))]
            command += [str(program_directory / "slotkv-proxy"), f"--seed={cluster.seed}"]
            process = processes.enter_context(
                subprocess.Popen([*command, f"--port={port}", *flags], stderr=subprocess.DEVNULL)
            )
            processes.callback(process.kill)
            proxies.append(LocalProxy(f"{HOST}:{port}", process.pid))
            wait_until(partial(_has_links, proxies[-1], len(cluster.ports)), "the proxy has links")
        yield proxies


def _has_links(proxy: LocalProxy, count: int) -> bool:
    with suppress(ConnectionError), Client(proxy.address) as client:
        return bool(client.get_info("proxy")["proxy_usable_links"] == count)
    return False


def read_packet_counters(server_process_ids: Collection[int]) -> Counter[str]:
    """Counts the TCP segments of the servers' open connections, pure acknowledgements included."""
    start_time_ns = time.monotonic_ns()
    text = run_program("ss", "-tinpHO", "state", "established")
    sockets = {}
    for line in text.splitlines():
        if (match := re.search(r"pid=(\d+)", line)) and int(match[1]) in server_process_ids:
            local_address, remote_address = line.split()[2:4]
            counts = re.findall(r" segs_(?:in|out):(\d+)", line)
            sockets[local_address, remote_address] = sum(map(int, counts))
    # ss first lists the processes, which takes most of its time.
    counters = Counter(packet_time_ns=(start_time_ns + 3 * time.monotonic_ns()) // 4)
    for (local_address, remote_address), count in sockets.items():
        if (remote_address, local_address) in sockets:
            counters["peer_packets"] += count // 2
        else:
            counters["client_packets"] += count
    return counters
