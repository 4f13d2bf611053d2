"""Compares slotkv with Valkey and Redis on the on-sale workload.

Each run starts a fresh cluster for every system and profile in turn, and searches for the highest
open-loop rate whose checkout p99 meets the limit. docs/performance.md describes the method.
"""

import argparse
import dataclasses
import json
import os
import shlex
import tempfile
from fnmatch import fnmatch
from pathlib import Path

from benchmarks.clusters import (
    BUILD_DIRECTORY,
    NODES_PER_SHARD,
    SLOTKV_PROGRAM_DIRECTORY,
    BenchmarkError,
    find_free_ports,
    run_program,
    run_script,
)
from benchmarks.plot import draw_plot
from benchmarks.results import Series, format_table
from benchmarks.search import Measurement, search_rates, select_best
from benchmarks.systems import PEERS, System, list_peer_systems, list_slotkv_systems

PROFILES = ("multiplexed", "pooled")
# Bursts exceed the mean rate, so the first search starts well below the closed-loop rate.
INITIAL_RATE_SHARE = 0.55


def parse_cores(text: str) -> list[int]:
    """Parses a list such as "0-2,8"."""
    bounds = [item.split("-") for item in text.split(",")]
    return [core for item in bounds for core in range(int(item[0]), int(item[-1]) + 1)]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.compare",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add(
        "--systems",
        nargs="+",
        default=["*"],
        metavar="PATTERN",
        help="{slotkv,valkey,redis,LABEL}-{fsync,replicated}, with wildcards",
    )
    add("--profiles", nargs="+", default=PROFILES, choices=PROFILES, help="client profiles")
    add(
        "--variant",
        action="append",
        default=[],
        metavar="'LABEL=DIRECTORY [SERVER_FLAG...]'",
        help="adds the slotkv programs in DIRECTORY as systems; may be repeated",
    )
    add("--runs", type=int, default=3, help="repetitions of each configuration")
    add("--steps", type=int, default=6, help="most open-loop measurements in one search")
    add("--rates", nargs="+", type=float, help="measure these operations/s instead of searching")
    add("--duration", type=int, default=2, help="seconds of each measurement")
    add("--p99-limit-ms", type=float, default=5.25, help="5 ms plus three loopback round trips")
    add("--shards", type=int, default=1, help="each has three nodes")
    add("--server-cores", type=parse_cores, help="such as 0-2; each node is pinned to one")
    add("--generator-cores", type=parse_cores, help="such as 3-5; one thread runs on each")
    add("--generator-flags", type=shlex.split, default=[], help="as in --generator-flags=--zipf=0")
    add("--base-port", type=int, default=7000, help="lowest port to use")
    add(
        "--peer-directory",
        type=Path,
        default=BUILD_DIRECTORY / "environments",
        help="contains valkey/bin and redis/bin",
    )
    add(
        "--output-directory",
        type=Path,
        default=BUILD_DIRECTORY / "benchmark",
        help="receives the results, and holds the servers' data during a run",
    )
    options = parser.parse_args()
    if min(options.runs, options.steps, options.duration, options.shards) < 1:
        parser.error("--runs, --steps, --duration and --shards must be at least 1")

    cores = sorted(os.sched_getaffinity(0))
    node_count = options.shards * NODES_PER_SHARD
    options.server_cores = options.server_cores or cores[:-1][:node_count] or cores
    spare_cores = [core for core in cores if core not in options.server_cores]
    options.generator_cores = options.generator_cores or spare_cores[:node_count] or cores
    return options


def select_systems(options: argparse.Namespace) -> list[System]:
    systems = list_slotkv_systems("slotkv", SLOTKV_PROGRAM_DIRECTORY, [])
    for variant in options.variant:
        label, _, value = variant.partition("=")
        if not value.strip():
            raise BenchmarkError(f"--variant '{variant}' is not LABEL=DIRECTORY")
        directory, *flags = shlex.split(value)
        systems += list_slotkv_systems(label, Path(directory), flags)
    for peer in PEERS:
        systems += list_peer_systems(peer, options.peer_directory / peer / "bin")
    names = [system.name for system in systems]
    for pattern in options.systems:
        if not any(fnmatch(name, pattern) for name in names):
            raise BenchmarkError(f"--systems '{pattern}' matches none of {', '.join(names)}")
    return [item for item in systems if any(fnmatch(item.name, glob) for glob in options.systems)]


def run_generator(options: argparse.Namespace, rate: float, *flags: object) -> Measurement:
    """Runs one checked measurement. A `rate` of 0 selects the closed loop."""
    output = run_program(
        *("taskset", "--cpu-list", ",".join(map(str, options.generator_cores))),
        *(SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench", "onsale", "--json", "--quiet"),
        *("--rate", round(rate), "--duration", options.duration, "--warmup", 0.5),
        *("--threads", len(options.generator_cores), *flags, *options.generator_flags),
    )
    report = json.loads(output)
    totals = report["totals"]
    if totals["failed_operations"] > 0:
        raise BenchmarkError(f"operations failed: {report['error_examples']}")
    result = Measurement(
        offered_rate=rate,
        operations_per_second=report["operations_per_second"],
        operations_per_cpu_second=report["operations_per_server_cpu_second"],
        checkout_p50_ms=report["checkout_latency_ms"]["p50"],
        checkout_p99_ms=report["checkout_latency_ms"]["p99"],
        requests_per_batch=totals["requests"] / totals["batches"],
        generator_cores=totals["generator_cpu_us"] / 1e6 / options.duration,
    )
    print(
        f"  {f'{rate:,.0f}' if rate else 'closed loop':>11}:"
        f" {result.operations_per_second:9,.0f} operations/s,"
        f" {result.operations_per_cpu_second:9,.0f} per server CPU-second,"
        f" checkout p50 {result.checkout_p50_ms:5.2f} ms, p99 {result.checkout_p99_ms:6.2f} ms,"
        f" generator {result.generator_cores:.1f} cores",
        flush=True,
    )
    return result


def measure_system(options: argparse.Namespace, system: System, series: Series) -> None:
    """Adds one run on a fresh cluster to `series`."""
    ports = find_free_ports(options.base_port, options.shards)
    with (
        tempfile.TemporaryDirectory(dir=options.output_directory) as directory,
        system.run_cluster(Path(directory).absolute(), ports) as cluster,
    ):
        cluster.pin_nodes(options.server_cores)
        flags = ["--seed", cluster.seed, *system.list_generator_flags(series.profile)]
        flags += ["--random-seed", str(1 + len(series.searches))]
        closed_loop = run_generator(options, 0, *flags)

        def measure(rate: float) -> Measurement:
            return run_generator(options, rate, *flags, "--skip-preload")

        initial_rate = INITIAL_RATE_SHARE * closed_loop.operations_per_second
        if series.searches and (best := select_best(series.searches[-1], options.p99_limit_ms)):
            initial_rate = best.offered_rate
        series.closed_loops.append(closed_loop)
        series.searches.append(
            [measure(rate) for rate in options.rates]
            if options.rates
            else search_rates(measure, initial_rate, options.p99_limit_ms, options.steps)
        )


def write_results(options: argparse.Namespace, all_series: list[Series]) -> None:
    directory = options.output_directory
    table = format_table(all_series, options.p99_limit_ms)
    (directory / "results.md").write_text(table)
    document = {"options": vars(options), "series": list(map(dataclasses.asdict, all_series))}
    (directory / "results.json").write_text(json.dumps(document, indent=1, default=str) + "\n")
    for profile in options.profiles:
        profile_series = [series for series in all_series if series.profile == profile]
        plot = draw_plot(f"On-sale, {profile} clients", profile_series, options.p99_limit_ms)
        (directory / f"latency_{profile}.svg").write_text(plot)
    print(f"\nHighest rate with checkout p99 within {options.p99_limit_ms} ms: median (range)\n")
    print(f"{table}\nAll measurements and plots are in {directory}")


def run_comparison(options: argparse.Namespace) -> None:
    options.output_directory.mkdir(parents=True, exist_ok=True)
    configurations = [
        (system, Series(system.name, profile))
        for profile in options.profiles
        for system in select_systems(options)
    ]
    for run_number in range(1, options.runs + 1):
        for system, series in configurations:
            print(f"Run {run_number}/{options.runs}: {system.name}, {series.profile}", flush=True)
            measure_system(options, system, series)
    write_results(options, [series for _, series in configurations])


if __name__ == "__main__":
    run_script(lambda: run_comparison(parse_options()))
