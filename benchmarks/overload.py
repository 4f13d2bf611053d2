"""Offers one shard more than its capacity, with tools/ in PYTHONPATH.

The offered rates are multiples of the closed-loop rate. The generator sends every request that its
connections accept, so only the servers' backpressure bounds their memory. All reads go to the
primary, because replicas that keep up with theirs would hide its loss.
"""

import argparse
import json
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from benchmarks.clusters import (
    HOST,
    NODES_PER_SHARD,
    SLOTKV_PROGRAM_DIRECTORY,
    find_free_ports,
    run_program,
    run_script,
)
from benchmarks.options import add_system_options, assign_cores, select_systems
from benchmarks.systems import System
from checker.resp import Client

MAX_CONCURRENCY = 1 << 24
# A checkout or renewal needs the reply to a hold, so a backlog would shift the default mix toward
# cheaper operations. This mix has the same share of writes, and no such dependency.
INDEPENDENT_MIX = (
    "read-catalog=135,read-hold=0,read-order=0,hold=67,renew=0,release=0,write-cart=0,checkout=0"
)
# Profile, connections, and operations in progress in the closed loop, over all generator threads.
CLIENTS = (("multiplexed", 16, 32_000), ("multiplexed", 256, 32_000), ("pooled", 4096, 4096))


@dataclass(frozen=True)
class Outcome:
    operations_per_second: float
    failed_count: int
    election_count: int
    max_client_buffer_bytes: int
    max_overhead_bytes: int  # A node's RSS without its keys.


def run_onsale(options: argparse.Namespace, system: System, *flags: object) -> Outcome:
    """Runs a checked on-sale on a new shard, and samples the memory of its nodes."""
    with ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(dir=options.output_directory))
        ports = find_free_ports(options.base_port, shard_count=1)
        cluster = stack.enter_context(system.run_cluster(Path(directory).absolute(), ports))
        cluster.pin_nodes(options.server_cores)
        nodes = [stack.enter_context(Client(f"{HOST}:{port}")) for port in ports]
        samples = [node.get_info() for node in nodes]
        initial_term = max(sample["term"] for sample in samples)
        generator = stack.enter_context(ThreadPoolExecutor()).submit(
            run_program,
            *("taskset", "--cpu-list", ",".join(map(str, options.generator_cores))),
            *(SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench", "onsale", "--json", "--quiet"),
            *("--seed", cluster.seed, "--threads", len(options.generator_cores)),
            *("--duration", options.duration, "--burst-factor", 1, "--mix", INDEPENDENT_MIX),
            *("--replica-read-share", 0, *flags),
        )
        while wait([generator], timeout=0.1).not_done:
            samples += [node.get_info() for node in nodes]
    report = json.loads(generator.result())
    totals = report["totals"]
    return Outcome(
        operations_per_second=report["operations_per_second"],
        failed_count=totals["failed_operations"] + totals["unknown_operations"],
        election_count=max(sample["term"] for sample in samples) - initial_term,
        max_client_buffer_bytes=max(sample["mem_clients_normal"] for sample in samples),
        max_overhead_bytes=max(
            sample["used_memory_rss"] - sample["used_memory_dataset"] for sample in samples
        ),
    )


def measure_overload(
    options: argparse.Namespace, system: System, clients: tuple[str, int, int]
) -> None:
    profile, connection_count, concurrency = clients
    thread_count = len(options.generator_cores)
    flags = ("--profile", profile, "--connections", max(1, connection_count // thread_count))
    print(f"{system.name}, {profile}, {connection_count} connections")
    closed_loop = run_onsale(options, system, *flags, "--concurrency", concurrency // thread_count)
    print_outcome("closed", closed_loop)
    for factor in options.factors:
        rate = round(factor * closed_loop.operations_per_second)
        load_flags = ("--rate", rate, "--concurrency", MAX_CONCURRENCY)
        print_outcome(str(rate // 1000), run_onsale(options, system, *flags, *load_flags))


def print_outcome(offered_rate: str, outcome: Outcome) -> None:
    print(
        f"{offered_rate:>7} {outcome.operations_per_second / 1000:6.0f}"
        f" {outcome.failed_count:6} {outcome.election_count:9}"
        f" {outcome.max_client_buffer_bytes >> 20:7} {outcome.max_overhead_bytes >> 20:8}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_system_options(parser)
    parser.set_defaults(systems=["slotkv-fsync"])
    parser.add_argument("--duration", type=int, default=8, help="seconds of each measurement")
    parser.add_argument(
        "--factors", nargs="+", type=float, default=[1, 2, 3], help="of the closed-loop rate"
    )
    options = parser.parse_args()
    assign_cores(options, NODES_PER_SHARD)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    systems = select_systems(options)
    if any(system.peer for system in systems):
        parser.error("--systems must select only builds of slotkv")
    print("Rates in thousands per second. Client buffers and RSS without keys in MiB.")
    print("offered served failed elections buffers overhead")
    for _ in range(options.runs):
        for clients in CLIENTS:
            for system in systems:
                measure_overload(options, system, clients)


if __name__ == "__main__":
    run_script(main)
