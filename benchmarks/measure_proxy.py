"""Measures what a proxy adds to the latency of a lone request, and to the stall of a failover."""

import argparse
import os
import signal
import statistics
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path
from threading import Event

from benchmarks.clusters import (
    HOST,
    SLOTKV_PROGRAM_DIRECTORY,
    LocalCluster,
    find_free_ports,
    run_script,
    run_slotkv_cluster,
)
from benchmarks.proxies import run_proxies
from checker.resp import Client

REQUEST_COUNT = 2000


@contextmanager
def run_proxied_shard(base_port: int) -> Iterator[tuple[LocalCluster, str]]:
    """Yields a new cluster of one shard, and the address of its proxy."""
    ports = find_free_ports(base_port, shard_count=1)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_slotkv_cluster(SLOTKV_PROGRAM_DIRECTORY, Path(directory), ports) as cluster,
        run_proxies(SLOTKV_PROGRAM_DIRECTORY, cluster, 1, os.sched_getaffinity(0)) as [proxy],
    ):
        yield cluster, proxy.address


def measure_latencies_us(addresses: list[str], mode: str, command: list[str]) -> list[float]:
    """Returns the median for each address, to which it sends `command` in turn."""
    samples: dict[Client, list[float]] = {Client(address): [] for address in addresses}
    for client in samples:
        client.execute(mode)
    for _ in range(REQUEST_COUNT):
        for client, durations in samples.items():
            start_time = time.perf_counter()
            client.execute(*command)
            durations.append((time.perf_counter() - start_time) * 1e6)
    for client in samples:
        client.close()
    return [statistics.median(durations) for durations in samples.values()]


def report_latencies(cluster: LocalCluster, proxy_address: str) -> None:
    [primary_port] = cluster.wait_for_primaries()
    replica_port = next(port for port in cluster.ports if port != primary_port)
    for port, mode, command in (
        (primary_port, "READWRITE", ["SET", "key", "1"]),
        (primary_port, "READWRITE", ["GET", "key"]),
        (replica_port, "READONLY", ["GET", "key"]),
    ):
        direct, proxied = measure_latencies_us([f"{HOST}:{port}", proxy_address], mode, command)
        print(f"{mode} {command[0]}: {direct:.0f} µs, and {proxied - direct:+.0f} µs by proxy")


def measure_stalls_ms(
    cluster: LocalCluster, proxy_address: str, fault: signal.Signals
) -> tuple[float, float]:
    """Returns the times to the first write on any survivor, and to the first through the proxy."""
    [primary_port] = cluster.wait_for_primaries()
    is_finished = Event()

    def wait_for_write(address: str) -> float:
        with Client(address) as client:
            while client.try_execute("SET", "key", 1) != "OK" and not is_finished.wait(0.0005):
                pass
        return (time.perf_counter() - start_time) * 1000

    time.sleep(1)  # The members measure their round trips.
    with ThreadPoolExecutor() as executor:
        start_time = time.perf_counter()
        os.kill(cluster.get_process_id(primary_port), fault)
        time.sleep(0.005)
        try:
            survivors = [f"{HOST}:{port}" for port in cluster.ports if port != primary_port]
            futures = [executor.submit(wait_for_write, address) for address in survivors]
            proxied_ms = wait_for_write(proxy_address)
            return wait(futures, return_when=FIRST_COMPLETED).done.pop().result(), proxied_ms
        finally:
            is_finished.set()
            if fault == signal.SIGSTOP:
                os.kill(cluster.get_process_id(primary_port), signal.SIGCONT)


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.measure_proxy", description=__doc__
    )
    parser.add_argument("--repeats", type=int, default=5, help="runs of each fault")
    parser.add_argument("--base-port", type=int, default=7000, help="lowest port to use")
    options = parser.parse_args()
    with run_proxied_shard(options.base_port) as shard:
        report_latencies(*shard)
    for fault in (signal.SIGKILL, signal.SIGSTOP):
        runs = []
        for _ in range(options.repeats):
            with run_proxied_shard(options.base_port) as shard:
                direct_ms, proxied_ms = measure_stalls_ms(*shard, fault)
            runs.append(f"{direct_ms:.0f}{proxied_ms - direct_ms:+.1f}")
        print(f"{fault.name}, ms of the servers and added by the proxy: {' '.join(runs)}")


if __name__ == "__main__":
    run_script(main)
