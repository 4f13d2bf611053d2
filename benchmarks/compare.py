"""Compares slotkv with Valkey and Redis on the on-sale workload.

Each run starts a fresh cluster for every system and profile in turn, and searches for the highest
open-loop rate whose checkout p99 meets the limit. docs/reference/performance.md has the method.
"""

import argparse
import dataclasses
import json
import shlex

from benchmarks.clusters import (
    NODES_PER_SHARD,
    SLOTKV_PROGRAM_DIRECTORY,
    BenchmarkError,
    run_program,
    run_script,
)
from benchmarks.options import (
    add_system_options,
    assign_cores,
    rotate_systems,
    run_pinned_cluster,
    select_systems,
)
from benchmarks.plot import draw_plot
from benchmarks.results import Series, format_table
from benchmarks.search import Measurement, search_rates, select_best
from benchmarks.systems import System

PROFILES = ("multiplexed", "pooled")
# Bursts exceed the mean rate, so the first search starts well below the closed-loop rate.
INITIAL_RATE_SHARE = 0.55


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.compare",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add_system_options(parser)
    add = parser.add_argument
    add("--profiles", nargs="+", default=PROFILES, choices=PROFILES, help="client profiles")
    add("--steps", type=int, default=6, help="most open-loop measurements in one search")
    add("--rates", nargs="+", type=float, help="measure these operations/s instead of searching")
    add("--duration", type=int, default=2, help="seconds of each measurement")
    add("--p99-limit-ms", type=float, default=5.25, help="5 ms plus three loopback round trips")
    add("--shards", type=int, default=1, help="each has three nodes")
    add("--generator-flags", type=shlex.split, default=[], help="as in --generator-flags=--zipf=0")
    options = parser.parse_args()
    if min(options.runs, options.steps, options.duration, options.shards) < 1:
        parser.error("--runs, --steps, --duration and --shards must be at least 1")
    assign_cores(options, options.shards * NODES_PER_SHARD)
    return options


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
    with run_pinned_cluster(options, system, options.shards) as cluster:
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
    systems = select_systems(options)
    all_series = {
        (profile, system.name): Series(system.name, profile)
        for profile in options.profiles
        for system in systems
    }
    for run_index in range(options.runs):
        for profile in options.profiles:
            for system in rotate_systems(systems, run_index):
                print(f"Run {run_index + 1}/{options.runs}: {system.name}, {profile}", flush=True)
                measure_system(options, system, all_series[profile, system.name])
    write_results(options, list(all_series.values()))


if __name__ == "__main__":
    run_script(lambda: run_comparison(parse_options()))
