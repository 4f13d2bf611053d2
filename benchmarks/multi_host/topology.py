"""Measures an idle cluster: round trips, CPU time, memory and the convergence of its map."""

import argparse
import math
import socket
import statistics
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from benchmarks.measure_topology import (
    CHANGE_COUNT,
    measure_convergence,
    measure_cpu_percentages,
    migrate_slots,
    print_summary,
    read_resident_megabytes,
)
from benchmarks.multi_host.layout import Layout
from benchmarks.multi_host.servers import get_node_root
from checker.resp import Client
from checker.slots import make_key

CONNECT_THREAD_COUNT = 32
CONNECT_TIMEOUT_SECONDS = 10
HANDSHAKE_COUNT = 360


@contextmanager
def connect_to_nodes(layout: Layout) -> Iterator[dict[str, Client]]:
    password = layout.read_password()
    with ExitStack() as stack, ThreadPoolExecutor(CONNECT_THREAD_COUNT) as executor:
        clients = executor.map(
            lambda item: Client(item, password=password), layout.list_addresses()
        )
        yield {client.address: stack.enter_context(client) for client in clients}


def measure_round_trips(layout: Layout, _options: argparse.Namespace) -> None:
    """Time TCP handshakes with the servers, which involve only the network and the kernels."""
    addresses = [(socket.gethostbyname(host), layout.base_port) for host in layout.servers]
    milliseconds = []
    for address in addresses * math.ceil(HANDSHAKE_COUNT / len(addresses)):
        start_time = time.monotonic()
        socket.create_connection(address, CONNECT_TIMEOUT_SECONDS).close()
        milliseconds.append((time.monotonic() - start_time) * 1000)
    percentiles = statistics.quantiles(milliseconds, n=100)
    print(f"Round trip (ms): median {percentiles[49]:.2f}, p99 {percentiles[98]:.2f}")


def measure_idle_cost(layout: Layout, _options: argparse.Namespace) -> None:
    """Measure the CPU time and memory of this machine's nodes."""
    process_ids = [
        int((get_node_root(layout) / f"{port}/slotkv.pid").read_text())
        for port in layout.node_ports
    ]
    process_ids = sorted(set(process_ids))
    print_summary("CPU (% of a core)", measure_cpu_percentages(process_ids))
    print_summary("RSS (MB)", list(map(read_resident_megabytes, process_ids)))


def measure_handoffs(layout: Layout, _options: argparse.Namespace) -> None:
    """Move single slots away and back, and measure when all nodes redirect correctly."""
    with connect_to_nodes(layout) as clients:
        all_clients = list(clients.values())
        (_, first_primary), *owners = (
            (slot, clients[f"{owner[0]}:{owner[1]}"])
            for slot, _, owner, *_ in all_clients[0].execute("CLUSTER", "SLOTS")
        )
        milliseconds, poll_milliseconds = [], []
        for slot, owner in owners[: CHANGE_COUNT // 2]:
            make_key(slot)  # Fills the table of hash tags outside the measurement.
            for source, target in ((owner, first_primary), (first_primary, owner)):
                migrate_slots(source, target, range(slot, slot + 1))
                milliseconds.append(measure_convergence(all_clients, slot, source.address))
                poll_milliseconds.append(measure_convergence(all_clients, slot, source.address))
    print_summary("MIGRATESLOTS until all nodes redirect correctly (ms)", milliseconds)
    print_summary("One poll of all nodes (ms)", poll_milliseconds)
