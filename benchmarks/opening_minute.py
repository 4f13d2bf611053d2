"""Runs the opening minute: a ramp from 1% to full load, and then a multiple of the capacity.

The capacity is the closed-loop rate of the same skewed workload. Each generator core runs one
process, and with --proxy-cores each process has its own proxy.
"""

import argparse
import json
import shlex
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from benchmarks.clusters import (
    HOST,
    NODES_PER_SHARD,
    SLOTKV_PROGRAM_DIRECTORY,
    LocalCluster,
    run_program,
    run_script,
)
from benchmarks.options import (
    add_system_options,
    assign_cores,
    parse_cores,
    run_pinned_cluster,
    select_slotkv_systems,
)
from benchmarks.proxies import run_proxies
from benchmarks.systems import System
from checker.resp import Client

BENCH_PROGRAM = SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench"
PRELOAD_SECONDS = 2
OVERLOAD_START_SECONDS = 3
RECOVERY_SECONDS = 2
CHECKOUT_LIMIT_MS = 50
CLOSED_LOOP_CONCURRENCY = 16_000

Report = dict[str, Any]


def sum_terms(cluster: LocalCluster) -> int:
    with ExitStack() as stack:
        nodes = [stack.enter_context(Client(f"{HOST}:{port}")) for port in cluster.ports]
        return sum(node.get_info()["term"] for node in nodes)


def run_generators(options: argparse.Namespace, system: System, *flags: object) -> Report:
    """Returns the merged report of a checked run on a new cluster, with `has_election` added."""
    process_count = len(options.generator_cores)
    with (
        run_pinned_cluster(options, system, options.shards) as cluster,
        run_proxies(
            system.program_directory,
            cluster,
            process_count if options.proxy_cores else 0,
            options.proxy_cores,
        ) as proxies,
        tempfile.TemporaryDirectory() as report_directory,
        ThreadPoolExecutor(process_count) as threads,
    ):
        initial_term_sum = sum_terms(cluster)
        start_time = time.time() + PRELOAD_SECONDS

        def run_generator(index: int) -> Path:
            path = Path(report_directory, f"{index}.json")
            output = run_program(
                *("taskset", "--cpu-list", options.generator_cores[index]),
                *(BENCH_PROGRAM, "onsale", "--json", "--quiet", "--seed", cluster.seed),
                *("--process-count", process_count, "--process-index", index, "--threads", 1),
                *("--start-at", start_time, "--keys", options.keys),
                *("--connections", options.connections),
                *(("--proxy", proxies[index].address) if proxies else ()),
                *flags,
                *options.generator_flags,
            )
            path.write_text(output)
            return path

        paths = list(threads.map(run_generator, range(process_count)))
        report: Report = json.loads(run_program(BENCH_PROGRAM, "merge", "--json", *paths))
        return report | {"has_election": sum_terms(cluster) != initial_term_sum}


def compute_timely_share(intervals: list[Report]) -> float:
    """Returns the share of the checkouts of `intervals` that took at most CHECKOUT_LIMIT_MS."""
    counts: Counter[bool] = Counter()
    for interval in intervals:
        for latency_us, count in interval["checkout_histogram_us"]:
            counts[latency_us <= 1000 * CHECKOUT_LIMIT_MS] += count
    return counts[True] / max(counts.total(), 1)


def print_timeline(timeline: list[Report]) -> None:
    print("second   served/s     shed/s  checkouts/s  p50 ms  p99 ms")
    for interval in timeline:
        latency = interval["checkout_latency_ms"]
        print(
            f"{interval['end_seconds']:6.0f} {interval['operations']:10,}"
            f" {interval['shed_requests']:10,} {interval['checkouts']:12,}"
            f" {latency['p50']:7.1f} {latency['p99']:7.1f}"
        )


def measure_capacity(options: argparse.Namespace, system: System) -> float:
    report = run_generators(
        options,
        system,
        *("--opening-minute", "--ramp", 0, "--overload-factor", 1, "--accept-shedding=false"),
        *("--duration", 3),
        *("--concurrency", CLOSED_LOOP_CONCURRENCY // len(options.generator_cores)),
    )
    return float(report["operations_per_second"])


def measure_opening(options: argparse.Namespace, system: System) -> None:
    capacity = options.capacity or measure_capacity(options, system)
    end_index = OVERLOAD_START_SECONDS + options.duration
    report = run_generators(
        options,
        system,
        *("--opening-minute", "--rate", round(options.utilization * capacity)),
        *("--overload-factor", options.factor / options.utilization),
        *("--overload-start", OVERLOAD_START_SECONDS, "--overload-duration", options.duration),
        *("--duration", end_index + RECOVERY_SECONDS + 1),
    )
    timeline = report["timeline"]
    print_timeline(timeline)
    overload = timeline[OVERLOAD_START_SECONDS:end_index]
    served_rate = sum(interval["operations"] for interval in overload) / options.duration
    shed_rate = sum(interval["shed_requests"] for interval in overload) / options.duration
    first_p99, normal_p99, recovered_p99 = (
        timeline[index]["checkout_latency_ms"]["p99"]
        for index in (0, OVERLOAD_START_SECONDS - 1, -1)
    )
    totals = report["totals"]
    generator_share = (
        totals["generator_cpu_us"] / 1e6 / len(timeline) / len(options.generator_cores)
    )
    print(
        f"{system.name}: capacity {capacity:,.0f}/s; overload: served {served_rate / capacity:.0%},"
        f" shed {shed_rate / capacity:.0%}, {compute_timely_share(overload):.2%} of checkouts"
        f" within {CHECKOUT_LIMIT_MS} ms; checkout p99 {first_p99:.1f} ms in the first second,"
        f" {normal_p99:.1f} before the overload, {recovered_p99:.1f} from {RECOVERY_SECONDS} s"
        f" after it; {totals['failed_operations'] + totals['unknown_operations']} failed,"
        f" generators {generator_share:.0%} busy,"
        f" {totals['unsent_operations']} unsent, {totals['reconnects']} reconnects,"
        f" {'an' if report['has_election'] else 'no'} election",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_system_options(parser)
    parser.set_defaults(systems=["slotkv-fsync"])
    add = parser.add_argument
    add("--shards", type=int, default=1, help="the hot slots start on the first")
    add("--keys", type=int, default=100_000, help="preloaded keys of the cluster")
    add("--duration", type=int, default=60, help="seconds of overload")
    add("--factor", type=float, default=4, help="the overload, as a multiple of the capacity")
    add("--utilization", type=float, default=0.5, help="full load, as a share of the capacity")
    add("--capacity", type=float, help="operations/s (default: measured before each run)")
    add("--connections", type=int, default=2, help="of each process, for each node or proxy")
    add("--proxy-cores", type=parse_cores, default=[], help="send the load through proxies there")
    add("--generator-flags", type=shlex.split, default=[], help="such as =--accept-shedding=false")
    options = parser.parse_args()
    assign_cores(options, options.shards * NODES_PER_SHARD)
    systems = select_slotkv_systems(options)
    for _ in range(options.runs):
        for system in systems:
            measure_opening(options, system)


if __name__ == "__main__":
    run_script(main)
