"""Starts and measures a cluster that spans several machines.

Each subcommand acts on the machine that runs it, or connects to the nodes as a client.
docs/scale.md has the procedure and the results.
"""

import argparse
import math
import resource
import socket
import statistics
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from benchmarks.clusters import SLOTKV_PROGRAM_DIRECTORY, BenchmarkError, run_program, run_script
from benchmarks.measure_topology import (
    CHANGE_COUNT,
    measure_convergence,
    measure_cpu_percentages,
    migrate_slots,
    print_summary,
    read_resident_megabytes,
)
from checker.resp import Client
from checker.slots import make_key

CONNECT_THREAD_COUNT = 32
CONNECT_TIMEOUT_SECONDS = 10
HANDSHAKE_COUNT = 360


def read_hosts(options: argparse.Namespace) -> list[str]:
    return list(options.hosts.read_text().split())


def list_ports(options: argparse.Namespace) -> range:
    return range(options.base_port, options.base_port + options.nodes_per_host)


def list_addresses(options: argparse.Namespace) -> list[str]:
    return [f"{host}:{port}" for host in read_hosts(options) for port in list_ports(options)]


@contextmanager
def connect_to_nodes(options: argparse.Namespace) -> Iterator[dict[str, Client]]:
    password = options.password_file.read_text().rstrip("\r\n")
    with ExitStack() as stack, ThreadPoolExecutor(CONNECT_THREAD_COUNT) as executor:
        clients = executor.map(
            lambda item: Client(item, password=password), list_addresses(options)
        )
        yield {client.address: stack.enter_context(client) for client in clients}


def start_nodes(options: argparse.Namespace) -> None:
    """Start this machine's nodes in the background."""
    hosts = read_hosts(options)
    if options.index not in range(len(hosts)):
        raise BenchmarkError(f"--index {options.index} is not in the range 0 to {len(hosts) - 1}")
    options.data_directory.mkdir(parents=True, exist_ok=True)
    for port in list_ports(options):
        settings = {
            "port": port,
            "bind": options.bind,
            "announce-host": hosts[options.index],
            "data-dir": options.data_directory / str(port),
            "pid-file": options.data_directory / f"{port}.pid",
            "password-file": options.password_file,
            "cluster-secret-file": options.cluster_secret_file,
        }
        flags = [f"--{name}={value}" for name, value in settings.items()]
        with (options.log_directory / f"{port}.log").open("a") as log:
            subprocess.Popen(
                [options.programs / "slotkv-server", *flags, *options.server_flags],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )


def create_cluster(options: argparse.Namespace) -> None:
    """Create the cluster from the nodes of all machines."""
    addresses = list_addresses(options)
    flags = ["--password-file", options.password_file]
    start_time = time.monotonic()
    run_program(options.programs / "slotkv", "cluster", "create", *addresses, *flags)
    print(f"Created a cluster of {len(addresses)} nodes in {time.monotonic() - start_time:.1f} s")


def measure_round_trips(options: argparse.Namespace) -> None:
    """Time TCP handshakes with the servers, which involve only the network and the kernels."""
    addresses = [(socket.gethostbyname(host), options.base_port) for host in read_hosts(options)]
    milliseconds = []
    for address in addresses * math.ceil(HANDSHAKE_COUNT / len(addresses)):
        start_time = time.monotonic()
        socket.create_connection(address, CONNECT_TIMEOUT_SECONDS).close()
        milliseconds.append((time.monotonic() - start_time) * 1000)
    percentiles = statistics.quantiles(milliseconds, n=100)
    print(f"Round trip (ms): median {percentiles[49]:.2f}, p99 {percentiles[98]:.2f}")


def measure_idle_cost(options: argparse.Namespace) -> None:
    """Measure the CPU time and memory of this machine's nodes."""
    process_ids = [
        int((options.data_directory / f"{port}.pid").read_text()) for port in list_ports(options)
    ]
    print_summary("CPU (% of a core)", measure_cpu_percentages(process_ids))
    print_summary("RSS (MB)", list(map(read_resident_megabytes, process_ids)))


def measure_handoffs(options: argparse.Namespace) -> None:
    """Move single slots away and back, and measure when all nodes redirect correctly."""
    with connect_to_nodes(options) as clients:
        all_clients = list(clients.values())
        (_, first_primary), *owners = (
            (slot, clients[f"{owner[0]}:{owner[1]}"])
            for slot, _, owner, *_ in all_clients[0].execute("CLUSTER", "SLOTS")
        )
        milliseconds = []
        for slot, owner in owners[: CHANGE_COUNT // 2]:
            make_key(slot)  # Fills the table of hash tags outside the measurement.
            for source, target in ((owner, first_primary), (first_primary, owner)):
                migrate_slots(source, target, range(slot, slot + 1))
                milliseconds.append(measure_convergence(all_clients, slot, source.address))
    print_summary("MIGRATESLOTS until all nodes redirect correctly (ms)", milliseconds)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.multi_host", description=__doc__)
    parser.add_argument("--hosts", type=Path, required=True, help="file with the servers' names")
    parser.add_argument("--password-file", type=Path, required=True)
    parser.add_argument("--nodes-per-host", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--base-port", type=int, default=7000, help="default: %(default)s")
    parser.add_argument(
        "--programs", type=Path, default=SLOTKV_PROGRAM_DIRECTORY, help="default: %(default)s"
    )
    subparsers = parser.add_subparsers(required=True)
    commands = {}
    for name, function in (
        ("start", start_nodes),
        ("create", create_cluster),
        ("round-trip", measure_round_trips),
        ("idle-cost", measure_idle_cost),
        ("convergence", measure_handoffs),
    ):
        commands[name] = subparsers.add_parser(name, help=function.__doc__)
        commands[name].set_defaults(run_command=function)
    for name in ("start", "idle-cost"):
        commands[name].add_argument("--data-directory", type=Path, required=True)
    start = commands["start"]
    start.add_argument("--index", type=int, required=True, help="of this machine in --hosts")
    start.add_argument("--bind", required=True, help="address to listen on")
    start.add_argument("--cluster-secret-file", type=Path, required=True)
    start.add_argument("--log-directory", type=Path, required=True)
    start.add_argument("server_flags", nargs="*", help="flags for slotkv-server, after --")
    return parser.parse_args()


def main() -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    options = parse_options()
    options.run_command(options)


if __name__ == "__main__":
    run_script(main)
