"""Measures the throughput of a hot event on one shard, before and after `rebalance --by load`.

The three nodes of a shard share one core. journal/rebalance.md has the results.
"""

import argparse
import json
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.clusters import (
    SLOTKV_PROGRAM_DIRECTORY,
    LocalCluster,
    find_free_ports,
    run_program,
    run_script,
    run_slotkv_cluster,
)
from benchmarks.options import parse_cores

DURATION_SECONDS = 5
CONCURRENCY = 16384  # Enough to saturate the shards despite the sync latency.
# The event's keys are in slots that the first shard owns, and its hot spot does not move.
EVENT_FLAGS = ("--slots", "0-299", "--keys", 500_000, "--hot-spot-period-ms", 3_600_000)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.measure_rebalance",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument("--shard-cores", type=parse_cores, default="0-1", help="one for each shard")
    parser.add_argument("--generator-cores", default="2", help="one for each generator thread")
    parser.add_argument("--by", default="load", help="the quantity to balance")
    parser.add_argument("--runs", type=int, default=3, help="number of fresh clusters")
    parser.add_argument("--base-port", type=int, default=7000, help="lowest port to use")
    return parser.parse_args()


def run_event(options: argparse.Namespace, cluster: LocalCluster, *flags: object) -> str:
    """Runs the checked closed-loop on-sale, and returns a summary."""
    output = run_program(
        *("taskset", "--cpu-list", options.generator_cores),
        *(SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench", "onsale", "--json", "--seed", cluster.seed),
        *("--threads", len(parse_cores(options.generator_cores)), "--duration", DURATION_SECONDS),
        *("--concurrency", CONCURRENCY),
        *EVENT_FLAGS,
        *flags,
    )
    report = json.loads(output)
    return (
        f"{report['operations_per_second']:,.0f} operations/s,"
        f" checkout p99 {report['checkout_latency_ms']['p99']:.1f} ms,"
        f" longest stall {report['longest_stall_ms']:.0f} ms,"
        f" servers {report['server_cpu_seconds'] / DURATION_SECONDS:.2f} cores,"
        f" generator {report['totals']['generator_cpu_us'] / 1e6 / DURATION_SECONDS:.2f} cores"
    )


def measure_rebalance(options: argparse.Namespace, cluster: LocalCluster) -> None:
    print("Before:", run_event(options, cluster))
    with ThreadPoolExecutor() as executor:
        summary = executor.submit(run_event, options, cluster, "--skip-preload")
        time.sleep(1)  # The generator's warm-up.
        output = run_program(
            *(SLOTKV_PROGRAM_DIRECTORY / "slotkv", "cluster", "rebalance", "--seed", cluster.seed),
            *("--by", options.by, "--sample-seconds", 2),
        )
        print(f"{output}During: {summary.result()}")
    print("After:", run_event(options, cluster, "--skip-preload"), "\n", flush=True)


def run_measurements(options: argparse.Namespace) -> None:
    for _ in range(options.runs):
        ports = find_free_ports(options.base_port, len(options.shard_cores))
        with (
            tempfile.TemporaryDirectory(prefix="slotkv-rebalance-") as directory,
            run_slotkv_cluster(SLOTKV_PROGRAM_DIRECTORY, Path(directory), ports) as cluster,
        ):
            cluster.pin_nodes(options.shard_cores)
            measure_rebalance(options, cluster)


if __name__ == "__main__":
    run_script(lambda: run_measurements(parse_options()))
