"""Measures pub/sub throughput and latency, and the delay of expired events, beside Valkey."""

import argparse
import subprocess
from contextlib import ExitStack
from fnmatch import fnmatch

from benchmarks.clusters import (
    HOST,
    SLOTKV_PROGRAM_DIRECTORY,
    LocalCluster,
    run_program,
    run_script,
    wait_until,
)
from benchmarks.options import (
    add_system_options,
    assign_cores,
    rotate_systems,
    run_pinned_cluster,
    select_systems,
)
from benchmarks.systems import System
from checker.resp import Client

# For each case, whether it subscribes on a replica, and the flags of slotkv-pubsub-bench.
CASES = {
    "rate/1": (False, "--count 1000000"),
    "rate/1-replica": (True, "--count 1000000"),
    "rate/1-sharded": (False, "--count 1000000 --mode spublish"),
    "rate/100": (False, "--count 100000 --subscribers 100"),
    "rate/1000": (False, "--count 10000 --subscribers 1000"),
    "latency/1": (False, "--count 4000 --rate 2000"),
    "latency/1-replica": (True, "--count 4000 --rate 2000"),
    "latency/1-script": (False, "--count 1000 --rate 500 --mode script"),
    "latency/100": (False, "--count 400 --rate 200 --subscribers 100"),
    "expiry/idle": (False, "--mode expire --count 2000 --rate 500"),
    "expiry/million": (False, "--mode expire --count 1000000 --lifetime-ms 10000"),
    "expiry/onsale": (False, "--mode expire --count 5000 --rate 500"),
    "expiry/onsale-replica": (True, "--mode expire --count 5000 --rate 500"),
}
ONSALE_KEY_COUNT = 500_000


def make_generator_command(options: argparse.Namespace, program_name: str) -> list[str]:
    cores = ",".join(map(str, options.generator_cores))
    return ["taskset", "-c", cores, str(SLOTKV_PROGRAM_DIRECTORY / program_name)]


def start_onsale(
    options: argparse.Namespace, system: System, cluster: LocalCluster, stack: ExitStack
) -> None:
    """Returns once one shard's share of the on-sale is running."""
    flags = f"onsale --seed {cluster.seed} --keys {ONSALE_KEY_COUNT} --rate 12500 --duration 600"
    command = [
        *make_generator_command(options, "slotkv-bench"),
        *flags.split(),
        *system.list_generator_flags("multiplexed"),
    ]
    process = stack.enter_context(
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    stack.callback(process.kill)
    with Client(cluster.seed) as client:
        wait_until(lambda: "cmdstat_exec" in client.get_info("commandstats"), "the on-sale runs")


def run_cases(options: argparse.Namespace, system: System, cluster: LocalCluster) -> None:
    [primary_port] = cluster.wait_for_primaries()
    replica_port = next(port for port in cluster.ports if port != primary_port)
    names = [name for name in CASES if any(fnmatch(name, pattern) for pattern in options.cases)]
    with ExitStack() as stack:
        for name in names:
            for port in cluster.ports if name.startswith("expiry") else ():
                with Client(f"{HOST}:{port}") as client:
                    client.execute("CONFIG", "SET", "notify-keyspace-events", "Ex")
                    if system.peer:  # Its most aggressive expiry.
                        client.execute("CONFIG", "SET", "hz", 500, "active-expire-effort", 10)
                        client.execute(
                            "CONFIG", "SET", "client-output-buffer-limit", "pubsub 0 0 0"
                        )
            if name == next((other for other in names if "onsale" in other), None):
                start_onsale(options, system, cluster, stack)
            is_on_replica, flags = CASES[name]
            subscriber_port = replica_port if is_on_replica else primary_port
            flags += f" --publisher-port {primary_port} --subscriber-port {subscriber_port}"
            result = run_program(
                *make_generator_command(options, "slotkv-pubsub-bench"), *flags.split()
            )
            print(f"{name:22} {system.name:18} {result}", end="", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_system_options(parser)
    parser.set_defaults(systems=["slotkv-fsync", "valkey-replicated"])
    parser.add_argument(
        "--cases", nargs="+", default=["*"], help=f"patterns for {', '.join(CASES)}"
    )
    options = parser.parse_args()
    assign_cores(options, 3)
    for run_index in range(options.runs):
        for system in rotate_systems(select_systems(options), run_index):
            with run_pinned_cluster(options, system) as cluster:
                run_cases(options, system, cluster)


if __name__ == "__main__":
    run_script(main)
