"""Compares the CPU time per on-sale operation of two builds that run at the same time.

Consecutive runs on a shared machine differ by more than most changes gain. Here both shards serve
the same traffic at the same rate, and exchange their cores after each round. Needs eight cores.
"""

import argparse
import json
import os
import shlex
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from benchmarks.clusters import (
    NODES_PER_SHARD,
    SLOTKV_PROGRAM_DIRECTORY,
    BenchmarkError,
    LocalCluster,
    find_free_ports,
    run_program,
    run_script,
    run_slotkv_cluster,
)

CORES_PER_BUILD = NODES_PER_SHARD + 1
Figures = dict[str, float]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.paired", description=__doc__)
    add = parser.add_argument
    add("builds", nargs=2, type=shlex.split, metavar="'DIRECTORY [SERVER_FLAG...]'")
    add("--rate", type=int, default=400_000, help="operations/s of each shard")
    add("--pairs", type=int, default=4, help="each is two rounds of 2 s")
    add("--base-port", type=int, default=7000, help="lowest port to use")
    add("--generator-flags", type=shlex.split, default=[], help="as in --generator-flags=--zipf=0")
    return parser.parse_args()


def measure_round(
    options: argparse.Namespace, cluster: LocalCluster, cores: list[int], round_index: int
) -> Figures:
    cluster.pin_nodes(cores[:-1])
    output = run_program(
        *("taskset", "--cpu-list", cores[-1], SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench", "onsale"),
        *("--json", "--quiet", "--seed", cluster.seed, "--threads", 1, "--rate", options.rate),
        *("--duration", 2, "--warmup", 0.5, "--random-seed", round_index + 1),
        *(["--skip-preload"] if round_index > 0 else []),
        *options.generator_flags,
    )
    report = json.loads(output)
    totals = report["totals"]
    user_us, system_us = totals["server_user_cpu_us"], totals["server_system_cpu_us"]
    operation_us = 1e6 / report["operations_per_server_cpu_second"]
    return {
        "CPU µs": operation_us,
        "user CPU µs": operation_us * user_us / (user_us + system_us),
        "checkout p50 ms": report["checkout_latency_ms"]["p50"],
        "checkout p99 ms": report["checkout_latency_ms"]["p99"],
    }


def print_comparison(first_rounds: list[Figures], second_rounds: list[Figures]) -> None:
    print(f"{'':16}{'first':>8}{'second':>8}  ratio: median (range) of the pairs")
    for name in first_rounds[0]:
        first, second = ([item[name] for item in items] for items in (first_rounds, second_rounds))
        ratios = [
            sum(second[index : index + 2]) / sum(first[index : index + 2])
            for index in range(0, len(first), 2)
        ]
        print(
            f"{name:16}{statistics.median(first):8.2f}{statistics.median(second):8.2f}"
            f"  {statistics.median(ratios):.3f} ({min(ratios):.3f}-{max(ratios):.3f})"
        )


def compare_builds(options: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 2 * CORES_PER_BUILD:
        raise BenchmarkError(f"needs {2 * CORES_PER_BUILD} cores, but has {len(cores)}")
    core_sets = [cores[:CORES_PER_BUILD], cores[CORES_PER_BUILD : 2 * CORES_PER_BUILD]]
    rounds: list[list[Figures]] = [[], []]
    with ExitStack() as stack, ThreadPoolExecutor() as executor:
        clusters = []
        for program_directory, *flags in options.builds:
            directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            ports = find_free_ports(options.base_port, 1)
            context = run_slotkv_cluster(Path(program_directory), directory, ports, flags)
            clusters.append(stack.enter_context(context))
        for round_index in range(2 * options.pairs):
            futures = [
                executor.submit(measure_round, options, cluster, core_set, round_index)
                for cluster, core_set in zip(clusters, core_sets, strict=True)
            ]
            for build_rounds, future in zip(rounds, futures, strict=True):
                build_rounds.append(future.result())
            core_sets.reverse()
    print_comparison(*rounds)


if __name__ == "__main__":
    run_script(lambda: compare_builds(parse_options()))
